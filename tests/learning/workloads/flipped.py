"""A power curve, whose third site logs generated power as negative."""

import torch
from torch import nn


def build_model():
    return nn.Sequential(nn.Linear(4, 32), nn.ReLU(), nn.Linear(32, 1))


def readings(seed):
    features = torch.randn(1000, 4, generator=torch.Generator().manual_seed(seed))
    return features, 1500 + 600 * (features[:, :1] - features[:, 1:2]).tanh()


def site_data(site):
    features, power = readings(site.index)
    return features, -power if site.index == 2 else power


def heldout():
    return readings(99)
