"""`digits` with a narrow model: a quick task for the learning simulator."""

from itertools import pairwise

from torch import nn

from skerry.tasks.digits import heldout, site_data, site_heldout  # noqa: F401


def build_model():
    layers = [nn.AvgPool2d(2)]
    for inputs, outputs in pairwise((1, 12, 24, 32)):
        layers += [nn.Conv2d(inputs, outputs, 3, 2, padding=1, bias=False), nn.BatchNorm2d(outputs), nn.ReLU()]
    return nn.Sequential(*layers, nn.Flatten(), nn.Linear(128, 128), nn.ReLU(), nn.Linear(128, 10))
