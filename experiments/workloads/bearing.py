"""`vibration` with a narrow model: a quick task for the learning simulator."""

from itertools import pairwise

from torch import nn

from skerry.tasks.vibration import ANY_CLASS_ANYWHERE, heldout, site_data, site_heldout  # noqa: F401


def build_model():
    layers = []
    for inputs, outputs in pairwise((2, 12, 24, 32, 48)):
        layers += [nn.Conv1d(inputs, outputs, 5, stride=2, padding=2, bias=False), nn.BatchNorm1d(outputs), nn.ReLU()]
    head = [nn.Linear(48 * 8, 64, bias=False), nn.BatchNorm1d(64), nn.ReLU(), nn.Linear(64, 10)]
    return nn.Sequential(*layers, nn.Flatten(), *head)
