"""A task with few, noisy rows, on which training flat out learns the noise. See journal/compute.md."""

import torch
from torch import nn


def rows(count, seed, shift=0.0):
    random = torch.Generator().manual_seed(seed)
    features = torch.randn(count, 16, generator=random) + shift
    signal = features[:, 0].tanh() + 0.5 * features[:, 1] * features[:, 2].sigmoid()
    return features, signal + 0.4 * torch.randn(count, generator=random)


def build_model():
    return nn.Sequential(nn.Linear(16, 128), nn.ReLU(), nn.Linear(128, 128), nn.ReLU(), nn.Linear(128, 1))


def build_optimizer(parameters):
    return torch.optim.AdamW(parameters, 1e-3)


def site_data(site):
    return rows(3000, 1 + site.index, 0.3 * (site.index - 1.5))


def heldout():
    return rows(4000, 0)


def metrics(model, data):
    return {"rmse": (model(data.features).flatten() - data.labels).square().mean().sqrt()}
