"""Few rows with noisy labels, on which the last whole pass loses to the average: journal/seal-rows-tried.md."""

import numpy as np
from torch import nn


def build_model():
    return nn.Sequential(nn.Linear(32, 128), nn.ReLU(), nn.Linear(128, 128), nn.ReLU(), nn.Linear(128, 4))


def draw(seed, rows):
    random, weights = np.random.default_rng(seed), np.random.default_rng(0).normal(size=(32, 4))
    features = random.normal(size=(rows, 32))
    return np.float32(features), (features @ weights + 4 * random.normal(size=(rows, 4))).argmax(1)


def site_data(site):
    return draw([site.seed, site.index], 400)


def heldout(fleet):
    return draw(999, 20_000)
