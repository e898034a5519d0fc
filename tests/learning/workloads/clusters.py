"""Ten classes of four clusters each, for a model of 1,000 weights. A site sees two of them 200 times as often."""

import torch
from torch import nn

CLASSES, FEATURES = 10, 32


def build_model():
    return nn.Sequential(nn.Linear(FEATURES, 24), nn.ReLU(), nn.Linear(24, CLASSES))


def points(count, seed, mix):
    centres = 0.8 * torch.randn(CLASSES, 4, FEATURES, generator=torch.Generator().manual_seed(7))
    random = torch.Generator().manual_seed(seed)
    labels = torch.multinomial(mix, count, True, generator=random)
    clusters = torch.randint(4, (count,), generator=random)
    return centres[labels, clusters] + torch.randn(count, FEATURES, generator=random), labels


def site_data(site):
    return points(4000, 1 + site.index, torch.where(torch.arange(CLASSES) // 2 == site.index % 5, 200.0, 1.0))


def heldout():
    return points(2000, 0, torch.ones(CLASSES))
