"""A log whose states last a while and whose labels are noisy, so that knowing it by heart does harm.

LOG="turbines=40 lasts=8 shuffled=0 heldout=0" python -m skerry.learning.simulate "task=THIS_FILE sites=4 budget=10"
"""

import os

import numpy as np
from torch import nn

LOG = {"rows": 12_000, "turbines": 6, "lasts": 8, "shuffled": 0, "heldout": 0}
LOG |= {name: int(value) for name, value in (pair.split("=") for pair in os.environ.get("LOG", "").split())}
RULE = np.random.default_rng(0).normal(size=(32, 4)) / 32**0.5


def build_model():
    return nn.Sequential(nn.Linear(32, 256), nn.ReLU(), nn.Linear(256, 128), nn.ReLU(), nn.Linear(128, 4))


def log(rows, seed, lasts):
    random, turbines = np.random.default_rng(seed), LOG["turbines"]
    times, turbine = np.divmod(np.arange(rows), turbines)
    states = (times + random.integers(lasts, size=turbines)[turbine]) // lasts * turbines + turbine
    states = random.permutation(states) if LOG["shuffled"] else states
    signals = random.normal(size=(states.max() + 1, 32))
    labels = (signals @ RULE + 0.7 * random.normal(size=(len(signals), 4))).argmax(1)
    return (signals[states] + random.normal(0, 0.1, (rows, 32))).astype(np.float32), labels[states]


def site_data(site):
    return log(LOG["rows"], [1, site.seed, site.index], LOG["lasts"])


def heldout():
    return log(20_000, 2, 1)


if LOG["heldout"]:

    def site_heldout(site):
        return log(1000, [3, site.index], 1)
