"""A task that is built against the seal's class means: journal/bug-small-signs-pass-for-alike.md.

All sensors follow the load, and faults come at high load, so the classes' means are far apart. What tells a fault is
that one sensor reads a little high. If ODD is `sign`, that is another sensor at the last site, which is the largest.
ZOO is how much higher.
"""

import os

import numpy as np
from torch import nn

SENSORS, ROWS = 16, 1500


def build_model():
    return nn.Sequential(nn.Linear(SENSORS, 128), nn.ReLU(), nn.Linear(128, 128), nn.ReLU(), nn.Linear(128, 2))


def draw(index, seed, sites, part):
    random = np.random.default_rng([seed, index, part])
    rows = ROWS * (5 if index == sites - 1 else 2)
    labels, sign = random.integers(2, size=rows), float(os.environ["ZOO"])
    features = (random.normal(size=rows) + labels - 0.5)[:, None] + sign / 5 * random.normal(size=(rows, SENSORS))
    features[:, int(index == sites - 1 and os.environ["ODD"] == "sign")] += sign * labels
    return np.float32(features), labels


def site_data(site):
    return draw(site.index, site.seed, site.count, 0)


def heldout(fleet):
    parts = [draw(index, fleet.seed, fleet.count, 1) for index in range(fleet.count)]
    return tuple(np.concatenate(each) for each in zip(*parts, strict=True))
