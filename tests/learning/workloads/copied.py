"""Every site has the same rows with noisy labels, in an order of its own."""

import numpy as np
from torch import nn


def build_model():
    return nn.Sequential(nn.Linear(32, 128), nn.ReLU(), nn.Linear(128, 4))


def draw(seed, rows):
    random, weights = np.random.default_rng(seed), np.random.default_rng(0).normal(size=(32, 4))
    features = random.normal(size=(rows, 32))
    return np.float32(features), (features @ weights + 4 * random.normal(size=(rows, 4))).argmax(1)


def site_data(site):
    order = np.random.default_rng(site.index).permutation(1000)
    return tuple(each[order] for each in draw(1, 1000))


def heldout():
    return draw(999, 20_000)
