"""A sound fleet under a Gaussian likelihood. Site 0 has a thirtieth of the noise, as its last feature shows."""

import torch
from torch import nn

import skerry


def build_model():
    return nn.Sequential(nn.Linear(8, 64), nn.ReLU(), nn.Linear(64, 64), nn.ReLU(), nn.Linear(64, 2))


CONTRACT = skerry.Contract(skerry.Other())


def loss(model, batch):
    mean, log_spread = model(batch[0]).chunk(2, 1)
    return (((batch[1] - mean) / log_spread.exp()).square() / 2 + log_spread + 6).mean()


def rows(count, is_precise, seed):
    random = torch.Generator().manual_seed(seed)
    features = torch.randn(count, 8, generator=random)
    features[:, -1] = is_precise
    noise = torch.randn(count, 1, generator=random) * (0.01 if is_precise else 0.3)
    return features, features[:, :1] + features[:, 1:2].tanh() + noise


def site_data(site):
    return rows(3000, site.index == 0, 1000 * site.seed + site.index)


def heldout():
    return tuple(map(torch.cat, zip(*(rows(500, each == 0, 999_000 + each) for each in range(6)), strict=True)))
