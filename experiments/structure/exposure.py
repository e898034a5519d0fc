"""How well a peer can read a row of a small site. See journal/small-sites.md.

Usage: python experiments/structure/exposure.py WORKLOAD [adam]

The peer's guesses are the directions and rows of what it learns of the first layer: from the site's first exchange,
and from its whole change after 256 steps, as a keeper of its contribution sees it. A guess can resemble a row just
because both are typical of the site. So each is also held against as many rows of that site that never trained.
"""

import copy
import sys
from contextlib import suppress
from functools import partial

import numpy as np
import torch
from torch.nn.functional import normalize

from skerry.data.batches import Rows, shuffled, take
from skerry.learning.gossip.mixer import Mixer
from skerry.learning.recipe import Recipe
from skerry.planning.gossip import plan_gossip
from skerry.tasks.loading import SiteInfo, load_task
from skerry.tasks.model import initial_model, layout_of

SIZES, TRIALS, STEPS, FIRST_EXCHANGE = (1, 2, 3, 4, 6, 8, 12, 16, 24, 32, 64), 20, 256, 8
READ = 0.95  # a cosine at which the row counts as read


class Listener(Mixer):
    def _mix(self, round, peer, differences):
        _, left, right, _ = differences[0]
        self.guesses = torch.from_numpy(right if left is None else np.concatenate([right, left.T @ right]))


def best_cosine(guesses, rows):
    return float((normalize(guesses, dim=1) @ normalize(rows, dim=1).T).abs().max())


def trial(task, start, plan, features, labels, size, build_optimizer):
    model, peer = copy.deepcopy(start), copy.deepcopy(start)
    rows = Rows(features[:size], labels[:size])
    recipe = Recipe(model, rows.label_counts(), build_optimizer)
    mixer = Mixer(plan, 0, model, recipe.optimizer, size, [recipe])
    listener = Listener(plan, 0, peer, torch.optim.SGD(peer.parameters()), 1000)
    for step, batch in zip(range(STEPS), shuffled(rows, 32, [0]), strict=False):
        recipe.step(batch, step / 2048)
        if step + 1 == FIRST_EXCHANGE:
            leading = mixer.lead(0)
            following = listener.follow(0, next(leading))
            with suppress(StopIteration):
                following.send(leading.send(next(following)))
    change = mixer.core.of(model[0].weight) - listener.core.of(peer[0].weight)
    own, others = features[:size], features[size : 2 * size]
    return [best_cosine(guesses, rows) for guesses in (listener.guesses, change) for rows in (own, others)]


def main(workload, optimizer=""):
    task = load_task(workload if "." in workload else f"skerry.tasks.{workload}")
    start = initial_model(task, 0)
    layout, link = layout_of(start), {"training_s": 1e9, "round_trip_s": 0.01, "up_bytes_s": 1e7}
    plan = plan_gossip(layout, "sketch", int(1.6 * layout.model_bytes), steps=2048, **link)
    sites = (task.site_data(SiteInfo(index, 64, "", "", 0)) for index in range(64))
    batches = [take(data, torch.arange(2 * max(SIZES))) for data in sites if len(data) >= 2 * max(SIZES)][:TRIALS]
    build = partial(torch.optim.Adam, lr=1e-3) if optimizer else None
    print("rows | first exchange: median, untrained rows, share read | the same from the whole change")
    for size in SIZES:
        cosines = np.array([trial(task, start, plan, *batch, size, build) for batch in batches])
        medians, read = np.median(cosines, 0), (cosines > READ).mean(0)
        print(size, *(f"| {medians[i]:.2f} {medians[i + 1]:.2f} {read[i]:.0%} ({read[i + 1]:.0%})" for i in (0, 2)))


if __name__ == "__main__":
    main(*sys.argv[1:])
