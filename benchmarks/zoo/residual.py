"""Two residual branches, which several models of the zoo start in different ways."""

import torch
from torch import nn

from benchmarks.zoo.rows import SENSORS, STATES, STEPS

WIDTH = 48


class Branch(nn.Module):
    def __init__(self, inner, outer, gain):
        super().__init__()
        self.norm, self.up, self.down = nn.LayerNorm(WIDTH), nn.Linear(WIDTH, 3 * WIDTH), nn.Linear(3 * WIDTH, WIDTH)
        self.gain = nn.Parameter(torch.full([WIDTH], gain)) if gain else 1.0
        for layer, spread in (self.up, inner), (self.down, outer):
            nn.init.normal_(layer.weight, std=spread)
            nn.init.zeros_(layer.bias)

    def forward(self, states):
        return states + self.gain * self.down(nn.functional.gelu(self.up(self.norm(states))))


def residual(inner, outer, head=0.1, gain=None):
    """With these spreads of the initial weights."""
    branches, last = [Branch(inner, outer, gain) for _ in range(2)], nn.Linear(WIDTH, STATES)
    nn.init.normal_(last.weight, std=head)
    return nn.Sequential(nn.Flatten(), nn.Linear(STEPS * SENSORS, WIDTH), *branches, nn.LayerNorm(WIDTH), last)
