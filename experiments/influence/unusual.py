"""A sound fleet of quantities. Site 0 has a climate of its own, 1 far more noise, 2 few rows, and 3 stands still."""

import torch
from torch import nn


def build_model():
    return nn.Sequential(nn.Linear(8, 96), nn.ReLU(), nn.Linear(96, 96), nn.ReLU(), nn.Linear(96, 1))


def rows(count, kind, seed):
    random = torch.Generator().manual_seed(seed)
    features = torch.randn(count, 8, generator=random) * {0: 2.0, 3: 0.05}.get(kind, 1.0)
    features[:, 0] += 6 * (kind == 0)
    noise = torch.randn(count, 1, generator=random) * {1: 1.0, 3: 0.001}.get(kind, 0.03)
    return features, features[:, :1] + features[:, 1:2].sin() * features[:, 2:3].tanh() + noise


def site_data(site):
    return rows(64 if site.index == 2 else 3000, site.index, 1000 * site.seed + site.index)


def heldout():
    return tuple(map(torch.cat, zip(*(rows(500, kind, 999_000 + kind) for kind in range(8)), strict=True)))
