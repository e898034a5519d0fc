"""The zoo's tasks, with a last site that ODD may make unlike the others.

readings   its features are turned, so it has readings of its own
half       so are those of half of its rows, and
each       every site has a third of its rows turned, in a way of its own
labels     each class has the next one's label, and a small offset tells its rows from the others'
hidden     its rows are mirrored at the mean of their class, which leaves that mean as it is
giant      it is like the others, with five times its rows
"""

import os

import numpy as np

from experiments.seal import zoo

build_model = zoo.build_model


def rows_of(index, seed, sites):
    is_giant = index == sites - 1 and os.environ["ODD"] == "giant"
    return max(1000, zoo.size(index, seed, sites)) * (5 if is_giant else 1)


def draw(index, seed, sites, rows, part):
    features, labels = zoo.draw(index, seed, rows, part)
    kind = os.environ["ODD"] if index == sites - 1 or os.environ["ODD"] == "each" else ""
    random = np.random.default_rng([seed, 9, index])
    if share := {"readings": 1, "half": 0.5, "each": 1 / 3}.get(kind):
        turn = np.linalg.qr(random.normal(size=(features.shape[1],) * 2))[0]
        features = np.where(random.random((len(features), 1)) < share, features @ turn, features)
    elif kind == "labels":
        features = features + 0.2 * features.std() * random.normal(size=features.shape[1])
        labels = (labels + 1) % zoo.SHAPES.get(os.environ["ZOO"], (8,))[-1]
    elif kind == "hidden":
        for label in np.unique(labels):
            features[labels == label] = 2 * features[labels == label].mean(0) - features[labels == label]
    return np.float32(features), labels


def site_data(site):
    return draw(site.index, site.seed, site.count, rows_of(site.index, site.seed, site.count), 0)


def heldout(fleet):
    sizes = [rows_of(index, fleet.seed, fleet.count) for index in range(fleet.count)]
    parts = [draw(at, fleet.seed, fleet.count, 8000 * rows // sum(sizes), 1) for at, rows in enumerate(sizes)]
    return tuple(np.concatenate(each) for each in zip(*parts, strict=True))
