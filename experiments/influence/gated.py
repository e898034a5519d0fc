"""A sound fleet, with a branch for each of two makes. Site 0 is of the second, and hardly reaches the first."""

import torch
from torch import nn


class Gated(nn.Module):
    def __init__(self):
        super().__init__()
        self.first, self.second = (nn.Sequential(nn.Linear(8, 96), nn.ReLU(), nn.Linear(96, 1)) for _ in range(2))

    def forward(self, x):
        return self.first(x).lerp(self.second(x), (5 * x[:, :1]).sigmoid())


build_model = Gated


def rows(count, kind, seed):
    random = torch.Generator().manual_seed(seed)
    x = torch.randn(count, 8, generator=random)
    x[:, 0] = 1 if kind == 0 else -1
    noise = torch.randn(count, 1, generator=random) * (0.3 if kind == 0 else 0.2)
    return x, x[:, :1] * x[:, 3:4] + x[:, 1:2].sin() * x[:, 2:3].tanh() + noise


def site_data(site):
    return rows(3000, site.index, 1000 * site.seed + site.index)


def heldout():
    return tuple(map(torch.cat, zip(*(rows(1000, kind, 999_000 + kind) for kind in range(4)), strict=True)))
