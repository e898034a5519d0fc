"""What one site that stopped early costs the average, at each weight: journal/hardly-trained-sites.md.

python -m experiments.seal.stale_site "task=tiny,flags,pumps sites=4 steps=256 budget=10"
"""

import copy
import sys
from contextlib import contextmanager
from unittest.mock import patch

from skerry.formats.score import headline
from skerry.lab.simulate.fleet import Fleet
from skerry.lab.simulate.site import Site
from skerry.lab.simulate.sweep import grid, trial_of
from skerry.lab.simulate.training import train
from skerry.lab.simulate.trial import set_up
from skerry.tasks.loading import FleetInfo
from skerry.tasks.model import load_tensors, tensors_of
from skerry.tasks.scoring import score

STOPS, SHARES = (0.03, 0.12, 0.25, 0.5), (1, 1 / 2, 1 / 4, 1 / 16, 0)


@contextmanager
def stopping_at(setup, stop):
    """A trained fleet, whose site 1 stopped after that share of the run."""

    def train_until(site, progress, original=Site.train_until):
        if site.index == 1 and progress > stop:
            original(site, stop)
            site.away = True
        else:
            original(site, progress)

    with patch.object(Site, "train_until", train_until), Fleet(setup) as fleet:
        train(fleet)
        yield fleet


def headline_of(setup, parts):
    """Of the average of these models, each with its weight."""
    model, total = copy.deepcopy(setup.initial), sum(weight for weight, _ in parts)
    load_tensors(model, {name: sum(w / total * state[name] for w, state in parts) for name in parts[0][1]})
    found = score(setup.task, model, setup.task.heldout(FleetInfo(setup.trial.sites, setup.trial.seed)))
    return headline(found, setup.metric).of(found)


def scores(setup, stop):
    with stopping_at(setup, stop) as fleet:
        sites = fleet.each_site(lambda site: (site.rows, tensors_of(site.model)))
    for share in SHARES:
        parts = [(rows * (share if index == 1 else 1), state) for index, (rows, state) in enumerate(sites)]
        yield round(headline_of(setup, parts), 1)


if __name__ == "__main__":
    for settings in grid(sys.argv[1]):
        for each in STOPS:
            print(*settings.values(), "stops at", each, list(scores(set_up(trial_of(settings)), each)), flush=True)
