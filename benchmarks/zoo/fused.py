"""A transformer whose queries, keys and values come from one matrix, with a learned token and learned places."""

import torch
from torch import nn

from benchmarks.zoo.rows import SENSORS, STATES, STEPS, source, window

site_data, heldout = source(window, STATES)
WIDTH = 32


class Net(nn.Module):
    def __init__(self):
        super().__init__()
        self.first, self.norm, self.head = nn.Linear(2 * SENSORS, WIDTH), nn.LayerNorm(WIDTH), nn.Linear(WIDTH, STATES)
        self.token = nn.Parameter(torch.zeros(1, 1, WIDTH))
        self.places = nn.Parameter(0.02 * torch.randn(1, STEPS // 2 + 1, WIDTH))
        options = {"dropout": 0.0, "activation": "gelu", "batch_first": True, "norm_first": True}
        self.layers = nn.Sequential(*(nn.TransformerEncoderLayer(WIDTH, 2, 3 * WIDTH, **options) for _ in range(2)))

    def forward(self, windows):
        patches = self.first(windows.reshape(len(windows), STEPS // 2, -1))
        tokens = torch.cat([self.token.expand(len(windows), -1, -1), patches], 1) + self.places
        return self.head(self.norm(self.layers(tokens)[:, 0]))


def build_model():
    return Net()
