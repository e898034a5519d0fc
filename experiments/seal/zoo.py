"""Small tasks of the kind that users bring. ZOO names one, and the seed draws its difficulty, its size and its skew.

even, skewed   the audit's task: the largest of four features among 64
mix            clusters with noisy labels, a Dirichlet mix of classes at each site, scored on the pool
rare           the same, with one class that has most rows
mnist          real digits, with a Dirichlet mix
curve          a regression, whose sites differ in their inputs
"""

import os
from functools import cache

import numpy as np
from torch import nn

from skerry.workloads.digits import _images

SHAPES = {"even": (64, 256, 4), "skewed": (64, 256, 4), "mnist": (196, 96, 10), "curve": (32, 128, 1)}
HELDOUT_ROWS = 20_000


def build_model():
    inputs, width, outputs = SHAPES.get(os.environ["ZOO"], (32, 128, 8))
    first = [nn.Linear(inputs, width), nn.ReLU(), nn.Dropout(0.1 * (width == 256))]
    return nn.Sequential(*first, nn.Linear(width, width), nn.ReLU(), nn.Linear(width, outputs))


def site_data(site):
    return draw(site.index, site.seed, size(site.index, site.seed, site.count), 0)


def heldout(fleet):
    sizes = [size(index, fleet.seed, fleet.count) for index in range(fleet.count)]
    parts = [draw(index, fleet.seed, 1 + HELDOUT_ROWS * rows // sum(sizes), 1) for index, rows in enumerate(sizes)]
    return tuple(np.concatenate(each) for each in zip(*parts, strict=True))


def size(index, seed, sites):
    if (kind := os.environ["ZOO"]) in ("even", "skewed"):
        return (100 + 37 * index) * (10 if kind == "skewed" else 1)
    median = 3000 / sites / 1.3 if kind == "mnist" else 120 * 16 ** np.random.default_rng([seed, 1]).random()
    return max(30, int(np.random.default_rng([seed, 2, index]).lognormal(np.log(median), 0.7)))


def draw(index, seed, rows, part):
    kind = os.environ["ZOO"]
    fleet, site, random = (np.random.default_rng(key) for key in ([seed], [seed, 3, index], [seed, 4, index, part]))
    if kind in ("even", "skewed"):
        features = random.standard_normal((5 * rows + 50, 64), np.float32)
        if kind == "skewed" and not part:
            features = features[(features[:, :4].argmax(1) == index % 4) | (random.random(len(features)) < 0.05)]
        return features[:rows], features[:rows, :4].argmax(1)
    if kind == "curve":
        features = random.normal(size=(rows, 32)) + site.normal(size=32) * fleet.uniform(0.2, 1)
        hidden = np.tanh(features @ fleet.normal(size=(32, 12)) / 5)
        targets = hidden[:, :6] * hidden[:, 6:] @ fleet.normal(size=(6, 1)) + hidden[:, :1]
        return np.float32(features), np.float32(targets + fleet.uniform(0.1, 0.7) * random.normal(size=(rows, 1)))
    classes = 10 if kind == "mnist" else 8
    mix = site.dirichlet(np.full(classes, fleet.choice([0.1, 0.3, 1.0])))
    labels = random.choice(classes, rows, p=0.2 * mix + 0.8 * np.eye(classes)[0] if kind == "rare" else mix)
    if kind == "mnist":
        places = random.integers(350, 500, rows) if part else random.integers(350, size=rows)
        return digits()[labels, fleet.permutation(500)[places]], labels
    centres = fleet.normal(size=(classes, 3, 12)) * fleet.uniform(0.7, 1.3)
    state = centres[labels, random.integers(3, size=rows)] + random.normal(size=(rows, 12)) + 0.2 * site.normal(size=12)
    features = np.tanh(state @ fleet.normal(size=(12, 32)) / 4) + 0.1 * random.normal(size=(rows, 32))
    is_wrong = random.random(rows) < fleet.choice([0, 0.03, 0.1])
    return np.float32(features), np.where(is_wrong, random.integers(classes, size=rows), labels)


@cache
def digits():
    images, labels = _images()
    return images[np.argsort(labels, kind="stable")].reshape(10, 500, 14, 2, 14, 2).mean((3, 5)).reshape(10, 500, 196)
