"""Sixteen sensors that follow four states, and a last site that ODD may make unlike the others.

ZOO is `power`, a regression, or `faults`, which has four classes. Sites differ in their wind, and in their faults.

storms     it has far more wind
readings   its sensors follow the states in a way of their own
offset     they are a little off, and its targets are higher or its classes others
wiring     they are a little off, and a part of the target that does not move the means has the other sign
"""

import os

import numpy as np
from torch import nn

SENSORS, STATES, ROWS = 16, 4, 2000


def build_model():
    outputs = 1 if os.environ["ZOO"] == "power" else 4
    return nn.Sequential(nn.Linear(SENSORS, 128), nn.ReLU(), nn.Linear(128, 128), nn.ReLU(), nn.Linear(128, outputs))


def draw(index, seed, sites, part):
    kind = os.environ["ODD"] if index == sites - 1 else ""
    fleet, site, random = (np.random.default_rng(key) for key in ([seed], [seed, 1, index], [seed, 2, index, part]))
    states = random.normal(size=(ROWS, STATES))
    states[:, 0] += 2.5 if kind == "storms" else 0.4 * site.normal()
    wind, air, yaw, pitch = states.T
    features = states @ (site if kind == "readings" else fleet).normal(size=(STATES, SENSORS)) / 2
    features += 0.05 * random.normal(size=features.shape)
    features += (0.15 if kind in ("offset", "wiring") else 0.01) * site.normal(size=SENSORS)
    twist = (-1 if kind == "wiring" else 1) * np.sin(1.5 * yaw) * np.sin(1.5 * pitch)
    if os.environ["ZOO"] == "faults":
        return np.float32(features), (2 * (wind + twist > 0) + (air + twist > 0) + (kind == "offset")) % 4
    power = np.tanh(wind) - 2 * (wind > 2.5) + 0.3 * air + twist + (kind == "offset")
    return np.float32(features), np.float32(power + 0.1 * random.normal(size=ROWS))[:, None]


def site_data(site):
    return draw(site.index, site.seed, site.count, 0)


def heldout(fleet):
    parts = [draw(index, fleet.seed, fleet.count, 1) for index in range(fleet.count)]
    return tuple(np.concatenate(each) for each in zip(*parts, strict=True))
