"""A diagonal state-space layer. Its frequencies and dampings have two axes, though they are no linear maps."""

import math

import torch
from torch import nn

from benchmarks.zoo.rows import LENGTH, TONES, source, tone

site_data, heldout = source(tone, TONES)
CHANNELS, POLES = 12, 8


class Net(nn.Module):
    def __init__(self):
        super().__init__()
        self.log_tick = nn.Parameter(torch.linspace(math.log(0.01), math.log(0.1), CHANNELS)[:, None])
        self.log_damping = nn.Parameter(torch.full([CHANNELS, POLES], -0.7))
        self.frequency = nn.Parameter(math.pi * torch.arange(POLES).expand(CHANNELS, -1))
        self.parts = nn.Parameter(0.7 * torch.randn(2, CHANNELS, POLES))
        self.head = nn.Sequential(
            nn.LayerNorm(CHANNELS),
            nn.Linear(CHANNELS, 96),
            nn.GELU(),
            nn.Linear(96, 96),
            nn.GELU(),
            nn.Linear(96, TONES),
        )

    def forward(self, signals):
        tick = self.log_tick.exp()
        times = tick[..., None] * torch.arange(LENGTH)
        angles, fading = self.frequency[..., None] * times, (-self.log_damping.exp()[..., None] * times).exp()
        kernels = tick * (fading * (self.parts[..., None] * torch.stack([angles.cos(), angles.sin()])).sum(0)).sum(1)
        lags = torch.arange(LENGTH)[:, None] - torch.arange(LENGTH)
        responses = torch.einsum("bs,cts->bct", signals[..., 0], kernels[:, lags] * (lags >= 0))
        return self.head(nn.functional.gelu(responses).mean(2))


def build_model():
    return Net()
