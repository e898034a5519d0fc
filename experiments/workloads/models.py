"""Narrow stand-ins for the workloads that defaults are tuned on, and other ways to deal their rows to sites."""

from itertools import pairwise

import torch
from torch import nn

from skerry.data.batches import Rows
from skerry.tasks import alarms, places, turbine


def bearing():
    layers = []
    for inputs, outputs in pairwise((2, 12, 24, 32, 48)):
        layers += [nn.Conv1d(inputs, outputs, 5, stride=2, padding=2, bias=False), nn.BatchNorm1d(outputs), nn.ReLU()]
    head = [nn.Linear(48 * 8, 64, bias=False), nn.BatchNorm1d(64), nn.ReLU(), nn.Linear(64, 10)]
    return nn.Sequential(*layers, nn.Flatten(), *head)


def logs():
    model = alarms.LogReader()
    model.embedding, model.memory = nn.Embedding(4096, 32), nn.GRU(32, 48, batch_first=True)
    model.head = nn.Sequential(nn.Linear(48, 128), nn.ReLU(), nn.Linear(128, 96), nn.ReLU(), nn.Linear(96, 8))
    return model


def normed():
    first, second = ([nn.Linear(*shape), nn.BatchNorm1d(shape[1]), nn.ReLU()] for shape in ((96, 128), (128, 96)))
    return nn.Sequential(*first, *second, nn.Linear(96, turbine.CLASSES))


def names():
    places.WIDTH = 32
    model = places.NameReader()
    model.layers = nn.ModuleList([nn.TransformerEncoderLayer(32, 2, 64, 0.0, batch_first=True, norm_first=True)])
    model.head = nn.Sequential(nn.LayerNorm(32), nn.Linear(32, 256), nn.GELU(), nn.Linear(256, places.COUNTRIES))
    return model


def figures():
    layers = [nn.AvgPool2d(2)]
    for inputs, outputs in pairwise((1, 12, 24, 32)):
        layers += [nn.Conv2d(inputs, outputs, 3, 2, padding=1, bias=False), nn.BatchNorm2d(outputs), nn.ReLU()]
    return nn.Sequential(*layers, nn.Flatten(), nn.Linear(128, 128), nn.ReLU(), nn.Linear(128, 10))


class Residual(nn.Sequential):
    def forward(self, values):
        return (values + super().forward(values)).relu()


def deep():
    def normalised(inputs, outputs, taps=3, stride=1):
        return [nn.Conv1d(inputs, outputs, taps, stride, taps // 2, bias=False), nn.BatchNorm1d(outputs)]

    layers = []
    for inputs, outputs, stride in ((2, 16, 4), (16, 24, 2), (24, 32, 2)):
        layers += [*normalised(inputs, outputs, 9, stride), nn.ReLU()]
        layers += [Residual(*normalised(outputs, outputs), nn.ReLU(), *normalised(outputs, outputs)) for _ in range(2)]
    return nn.Sequential(*layers, nn.AdaptiveAvgPool1d(1), nn.Flatten(), nn.Linear(32, 10))


STAND_INS = {
    "deep": ("vibration", deep),
    "figures": ("digits", figures),
    "names": ("places", names),
    "bearing": ("vibration", bearing),
    "logs": ("alarms", logs),
    "normed": ("turbine", normed),
}


def deal_again(sites, split):
    """`pooled`: one site. `even`: shuffled. `sorted`: by label, so that few classes meet. Sizes are kept."""
    features, labels = torch.cat([site.features for site in sites]), torch.cat([site.labels for site in sites])
    order = torch.randperm(len(labels), generator=torch.Generator().manual_seed(0))
    if split == "pooled":
        parts = [order]
    elif split == "single":  # one class a site
        classes = int(labels.max()) + 1
        piles = [order[labels[order] == c].chunk(len(range(c, len(sites), classes))) for c in range(classes)]
        parts = [part for pile in piles for part in pile]
    else:
        order = order if split == "even" else order[labels[order].argsort(stable=True)]
        parts = order.split([len(site) for site in sites])
    return [Rows(features[part], labels[part]) for part in parts]
