"""Eight experts, stacked in tensors of three axes. Each row takes two of them, and their outputs start at zero."""

import torch
from torch import nn

from benchmarks.zoo.rows import SENSORS, STATES, STEPS, source, window

site_data, heldout = source(window, STATES)
EXPERTS, WIDTH, INNER = 8, 48, 32


class Experts(nn.Module):
    def __init__(self):
        super().__init__()
        self.norm, self.router = nn.LayerNorm(WIDTH), nn.Linear(WIDTH, EXPERTS)
        self.up = nn.Parameter(0.02 * torch.randn(EXPERTS, INNER, WIDTH))
        self.down = nn.Parameter(torch.zeros(EXPERTS, WIDTH, INNER))

    def forward(self, states):
        shares = self.router(inputs := self.norm(states)).softmax(1)
        shares = shares.where(shares >= shares.topk(2).values[:, 1:], 0)
        inner = nn.functional.gelu(torch.einsum("bw,eiw->bei", inputs, self.up)) * shares[..., None]
        return states + torch.einsum("bei,ewi->bw", inner, self.down)


def build_model():
    first = nn.Linear(STEPS * SENSORS, WIDTH)
    return nn.Sequential(nn.Flatten(), first, Experts(), nn.LayerNorm(WIDTH), nn.Linear(WIDTH, STATES))
