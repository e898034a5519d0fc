"""A fleet's learning in one process, for telling the causes of a gap apart. Gossip and recipe are the shipped ones.

`gossip=0` exchanges whole models for free, and `split` deals the rows again (see models.py).
Usage: python trial.py "task=bearing split=own,even,pooled variants.KIND=shipped,batch"   (commas make a grid)
"""

import copy
import sys
import time
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import torch
import variants
from models import STAND_INS, deal_again

from skerry.data import batches as data
from skerry.fleet.cells import deal
from skerry.formats.gossip import GossipPlan
from skerry.learning import recipe
from skerry.learning.gossip import mixer
from skerry.learning.gossip.mixer import Mixer
from skerry.learning.recipe import Recipe, norms
from skerry.planning import gossip as schedule
from skerry.tasks import turbine, vibration
from skerry.tasks.loading import FleetInfo, SiteInfo, load_task
from skerry.tasks.model import initial_model, layout_of
from skerry.tasks.scoring import score

sys.path.append(str(Path(__file__).parents[1] / "learning"))
from sweep import OPTIMIZERS, main, set_constants


@dataclass(frozen=True)
class Trial:
    task: str = "bearing"
    sites: int = 16
    seed: int = 1
    steps: int = 768
    batch: int = 32
    gossip: float = 0.0  # in models
    split: str = "own"
    optimizer: str = ""
    constants: tuple = ()


class Site:
    def __init__(self, t, start, plan, rows, index):
        self.model, self.rows = copy.deepcopy(start), len(rows)
        self.batches = data.shuffled(rows, t.batch, (t.seed, index))
        self.norms = variants.Norms(self.model)
        self.recipe = Recipe(self.model, data.label_counts(rows), OPTIMIZERS[t.optimizer], None, t.sites)
        self.mixer = Mixer(plan, t.seed, self.model, self.recipe.optimizer, self.rows, [self.recipe])
        self.losses, self.spikes = [], 0

    def train(self, progress):
        self.losses.append(self.recipe.step(next(self.batches), progress))
        self.mixer.after_step(progress)
        self.spikes = max(self.spikes, getattr(self.recipe.optimizer, "_spikes", 0))


def exchange(round, leader, follower, is_free):
    rows_ratio = leader.rows / follower.rows
    ours, theirs = leader.norms.tell(), follower.norms.tell()
    leader.norms.hear(theirs, rows_ratio)
    follower.norms.hear(ours, 1 / rows_ratio)
    leading = leader.mixer.lead(round)
    try:
        following = follower.mixer.follow(round, next(leading))
        said = next(following)
        while True:
            said = following.send(leading.send(said))
    except StopIteration:
        pass
    if is_free:  # a whole exchange leaves little room for news
        for tellers in zip(*((site.recipe, site.recipe.optimizer) for site in (leader, follower)), strict=True):
            if hasattr(tellers[0], "tell"):
                told = [teller.tell(1e5, np.random.default_rng(round)) for teller in tellers]
                for teller, news, ratio in zip(tellers, reversed(told), (rows_ratio, 1 / rows_ratio), strict=True):
                    teller.hear(news, 1 / (1 + ratio**mixer.INERTIA))


def run(t):
    began = time.process_time()
    set_constants(t.constants)
    if variants.KIND != "shipped":
        recipe.FleetNorms = lambda model: norms.FleetNorms(torch.nn.Identity())
    name, build = STAND_INS.get(t.task, (t.task, None))
    task = load_task(f"skerry.tasks.{name}")
    if t.split != "own":  # or what marks a site's rows would give their labels away
        turbine.LABEL_ALPHA = vibration.LABEL_ALPHA = 1e4
    torch.manual_seed(t.seed)
    model = build() if build else initial_model(task, t.seed)
    rows = [task.site_data(SiteInfo(index, t.sites, "", None, t.seed)) for index in range(t.sites)]
    rows = rows if t.split == "own" else deal_again(rows, t.split)
    layout, link = layout_of(model), {"training_s": 1e9, "round_trip_s": 0.01, "up_bytes_s": 1e7}
    allowance = int((t.gossip or 1e4) * layout.model_bytes)
    plan = schedule.plan_gossip(layout, "sketch" if t.gossip else "whole", allowance, steps=8 * (t.steps // 8), **link)
    plan = GossipPlan() if t.split == "pooled" else plan
    sites, cells = [Site(t, model, plan, each, index) for index, each in enumerate(rows)], deal([""] * len(rows))

    round = 0
    for step in range(t.steps):
        for site in sites:
            site.train(step / t.steps)
        if t.split == "pooled" and step % 8 == 7 and not t.optimizer:
            sites[0].recipe.optimizer.hear(sites[0].recipe.optimizer.tell(1e5, np.random.default_rng(step)), 0.5)
        while round < plan.rounds and schedule.round_progress(plan, round) * t.steps <= step + 1:
            for index, site in enumerate(sites):
                peer = schedule.partner_in(cells, t.seed, round, index)
                if peer is not None and schedule.leads(round, index, peer):
                    exchange(round, site, sites[peer], not t.gossip)
            round += 1

    states, total = [(site.rows, site.model.state_dict()) for site in sites], sum(site.rows for site in sites)
    model.load_state_dict({key: sum(n * state[key].double() for n, state in states) / total for key in states[0][1]})
    heldout = task.heldout(FleetInfo(t.sites, t.seed))
    merged = score(task, model, heldout)
    pooled = data.shuffled(deal_again(rows, "pooled")[0], 256, (0,))
    torch.optim.swa_utils.update_bn([next(pooled) for _ in range(12)], model)
    return {
        "accuracy": f"{merged['accuracy']:.2f}",
        "balanced": f"{merged['balanced_accuracy']:.2f}",
        "recalibrated": f"{score(task, model, heldout)['accuracy']:.1f}",
        "site": f"{score(task, sites[-1].model, heldout)['accuracy']:.1f}",
        "loss": f"{np.mean([site.losses[-t.steps // 8 :] for site in sites]):.3f}",
        "spikes": f"{np.median([site.spikes for site in sites]):.1f}",
        "drift": f"{np.median([site.mixer.report().drift or 0 for site in sites]):.2f}",
        "s": int(time.process_time() - began),
    }


if __name__ == "__main__":
    main(Trial, run)
