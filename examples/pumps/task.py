"""Six states of a pump, from 32 made-up sensors in raw units. Each site sees mostly one state."""

import os

import torch
from torch import nn
from torch.utils.data import DataLoader, TensorDataset

STATES, SENSORS = 6, 32


def build_model():
    return nn.Sequential(nn.Linear(SENSORS, 128), nn.ReLU(), nn.Linear(128, STATES))


def rows(count, mix, seed):
    signatures = 0.6 * torch.randn(STATES, SENSORS, generator=torch.Generator().manual_seed(99))
    random = torch.Generator().manual_seed(seed)
    states = torch.multinomial(mix, count, replacement=True, generator=random)
    return 20 + 10 * (signatures[states] + torch.randn(count, SENSORS, generator=random)), states


def site_rows(index):
    return rows(2000, 1.0 + 9 * (torch.arange(STATES) == index % STATES), 1 + index)


def site_data(site):
    return site_rows(site.index)


def heldout():
    return rows(2000, torch.ones(STATES), 0)


def loader():
    """For the loops. `skerry local --loop` sets the variable, and a real site would read its own files."""
    return DataLoader(TensorDataset(*site_rows(int(os.environ["SKERRY_INDEX"]))), 32, shuffle=True)
