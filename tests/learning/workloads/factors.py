"""Ratings from hidden tastes of rank 4, for a model that is nothing but two embedding tables."""

import torch
from torch import nn

USERS = ITEMS = 300


class Factors(nn.Module):
    def __init__(self):
        super().__init__()
        self.users, self.items = nn.Embedding(USERS, 32), nn.Embedding(ITEMS, 32)
        nn.init.normal_(self.users.weight, std=0.1)
        nn.init.normal_(self.items.weight, std=0.1)

    def forward(self, pairs):
        return (self.users(pairs[:, 0]) * self.items(pairs[:, 1])).sum(1)


def build_model():
    return Factors()


def ratings(count, seed):
    truth, random = torch.Generator().manual_seed(7), torch.Generator().manual_seed(seed)
    users, items = torch.randn(USERS, 4, generator=truth), torch.randn(ITEMS, 4, generator=truth)
    pairs = torch.randint(USERS, (count, 2), generator=random)
    return pairs, (users[pairs[:, 0]] * items[pairs[:, 1]]).sum(1) / 2 + 0.1 * torch.randn(count, generator=random)


def site_data(site):
    return ratings(20_000, 1 + site.index)


def heldout():
    return ratings(5000, 0)
