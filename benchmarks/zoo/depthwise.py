"""Depthwise convolutions, each of which has one short filter for each channel."""

from torch import nn

from benchmarks.zoo.rows import TONES, source, tone

site_data, heldout = source(tone, TONES)
WIDTH = 32


class Net(nn.Module):
    def __init__(self):
        super().__init__()
        self.first, self.head = nn.Conv1d(1, WIDTH, 4, stride=4), nn.Linear(WIDTH, TONES)
        self.filters = nn.ModuleList(nn.Conv1d(WIDTH, WIDTH, 7, padding=3, groups=WIDTH) for _ in range(2))
        self.mixers = nn.ModuleList(
            nn.Sequential(nn.LayerNorm(WIDTH), nn.Linear(WIDTH, 2 * WIDTH), nn.GELU(), nn.Linear(2 * WIDTH, WIDTH))
            for _ in range(2)
        )

    def forward(self, signals):
        states = self.first(signals.mT)
        for filters, mixer in zip(self.filters, self.mixers, strict=True):
            states = states + mixer(filters(states).mT).mT
        return self.head(states.mean(2))


def build_model():
    return Net()
