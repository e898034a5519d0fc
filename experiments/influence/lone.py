"""The hardest sound fleet: most sites have only easy normal rows, and site 0 alone has two faults, which overlap."""

import torch
from torch import nn

CENTRES = 1.2 * torch.randn(3, 16, generator=torch.Generator().manual_seed(0))
CENTRES[2] = CENTRES[1] + 0.7 * (CENTRES[2] - CENTRES[1]) / 1.7


def build_model():
    return nn.Sequential(nn.Linear(16, 128), nn.ReLU(), nn.Linear(128, 128), nn.ReLU(), nn.Linear(128, 3))


def rows(count, classes, seed):
    random = torch.Generator().manual_seed(seed)
    labels = torch.randint(classes, (count,), generator=random)
    return CENTRES[labels] + torch.randn(count, 16, generator=random), labels


def site_data(site):
    return rows(1500, 1 if site.index else 3, 1000 * site.seed + site.index)


def heldout():
    return rows(6000, 3, 999_999)
