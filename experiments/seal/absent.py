"""The seal's verdict with and without a dead site's class means, beside the true gain: journal/bug-98-seal-gives-up.md.

python -m experiments.seal.absent "zoo=mix,skewed odd=none,readings,labels sites=4,6 seed=1,2 steps=64 budget=8 death=0"

The last site dies when the share `death` of aligning is done. `shaped` is the gain of the last model that it shaped.
It needs commit 8d57c1e6.
"""

import json
import os
import sys
from unittest.mock import patch

import numpy as np

from experiments.seal.watching import watched_run
from skerry.learning.simulate import aligning, members
from skerry.learning.simulate.sweep import grid
from skerry.merge.seal import hearing
from skerry.merge.seal.verdict import _by_likeness, verdict
from skerry.tasks.model import tensors_of


def compare(settings):
    found, settings = dict(settings), {"task": "experiments.seal.odd_site", **settings, "align.dead": 0.25}
    os.environ.update(ZOO=settings.pop("zoo"), ODD=settings.pop("odd"))
    death, models, hear, apply = float(settings.pop("death")), {}, aligning._Run.hear, members.Members.apply

    def deaths(trial, _):
        return {trial.sites - 1: death}

    def step(self, totals, progress):
        apply(self, totals, progress)
        if progress <= death:
            models["shaped"] = {name: each.clone() for name, each in tensors_of(self.shared.model).items()}

    def listen(self, correction, **others):
        models.setdefault("gain", self.own.corrected(correction))
        return hear(self, correction, **others)

    def decide(sums, metric, sites, retired):
        found.setdefault("shipped", verdict(sums, metric, [each._replace(class_means=b"") for each in sites]).ships)
        found.setdefault("ships", (decided := verdict(sums, metric, sites, retired)).ships)
        away = [not each.has_scored for each in sites]
        found.setdefault("at_risk", round(_by_likeness(sums, sites, away, np.ones(len(sites)))[-1], 2))
        return decided

    def align(setup, averaged, scores):
        result = aligning.align(setup, averaged, scores)
        headline = "accuracy" if "accuracy" in scores(averaged) else "r2"
        found["average"] = round(before := scores(averaged)[headline], 1)
        found.update({name: round(scores(each)[headline] - before, 1) for name, each in models.items()})
        return result

    with patch.object(hearing, "verdict", decide):
        watched_run(settings, deaths, step, listen, align)
    print(json.dumps(found), flush=True)


if __name__ == "__main__":
    for each in grid(sys.argv[1]):
        compare(each)
