"""A task that leaves each site with a million random values of its own: the hardest input for the merge's coding."""

import torch
from torch import nn

import skerry

SIDE = 1000


def build_model():
    model = nn.Linear(SIDE, SIDE, bias=False)
    nn.init.zeros_(model.weight)
    return model


def site_data(site):
    return torch.zeros(32, SIDE), torch.zeros(32, SIDE)


CONTRACT = skerry.Contract(skerry.Other())


def loss(model, batch):
    return (model.weight * torch.randn_like(model.weight)).sum()


def build_optimizer(parameters):
    return torch.optim.SGD(parameters, lr=0.1)
