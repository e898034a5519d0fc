"""Made-up turbine readings for `raw_units.py`, as a task. MODEL names the model, and UNITS is raw or standard.

Sites differ in their wind and climate. Every score is taken after undoing the units, so the two can be compared.
"""

import itertools
import os

import torch
from torch import nn
from torch.nn import functional as F

MODEL, IS_RAW = os.environ.get("MODEL", "mlp"), os.environ.get("UNITS", "raw") == "raw"
# rpm, gearbox °C, kW, m/s, volts, pitch, vibration in g, Hz; and the targets kW, °C, mm/s
MEAN = torch.tensor([1500.0, 60, 3000, 9, 690, 5, 0, 50])
SPREAD = torch.tensor([200.0, 8, 900, 3, 6, 4, 0.002, 0.05])
TARGET_MEAN, TARGET_SPREAD = torch.tensor([2000.0, 70, 0.004]), torch.tensor([800.0, 5, 0.001])
WINDOW = 12


class Sequence(nn.Module):
    def __init__(self, reader, pool):
        super().__init__()
        self.reader, self.pool, self.head = reader, pool, nn.Sequential(nn.Linear(48, 64), nn.ReLU(), nn.Linear(64, 3))

    def forward(self, x):
        return self.head(self.pool(self.reader, x))


def convolved(reader, x):
    return reader(x.transpose(1, 2)).relu().mean(2)


def mlp(*widths):
    layers = [m for a, b in itertools.pairwise(widths) for m in (nn.Linear(a, b), nn.ReLU())]
    return nn.Sequential(nn.Flatten(), *layers[:-1])


def build_model():
    return {
        "mlp": lambda: mlp(8 * WINDOW, 128, 64, 3),
        "conv": lambda: Sequence(nn.Conv1d(8, 48, 3), convolved),
        "padded": lambda: Sequence(nn.Conv1d(8, 48, 3, padding=1), convolved),
        "normed": lambda: Sequence(nn.Sequential(nn.Conv1d(8, 48, 3, bias=False), nn.BatchNorm1d(48)), convolved),
        "lstm": lambda: Sequence(nn.LSTM(8, 48, batch_first=True), lambda reader, x: reader(x)[0][:, -1]),
        "autoencoder": lambda: nn.Sequential(*mlp(8 * WINDOW, 128, 12, 128, 8 * WINDOW), nn.Unflatten(1, (WINDOW, 8))),
    }[MODEL]()


def standard_rows(count, seed, sites):
    shared, random = torch.Generator().manual_seed(7), torch.Generator().manual_seed(seed)
    first, second, climates = (torch.randn(*shape, generator=shared) for shape in ((8, 16), (16, 3), (64, 8)))
    level = 0.85 * torch.randn(count, 8, generator=random) + 0.45 * climates[sites]
    x = level[:, None] + 0.2 * torch.randn(count, WINDOW, 8, generator=random)
    return x, x if MODEL == "autoencoder" else torch.tanh(level @ first / 2) @ second / 3


def in_units(x, y):
    mean, spread = (MEAN, SPREAD) if MODEL == "autoencoder" else (TARGET_MEAN, TARGET_SPREAD)
    return (MEAN + SPREAD * x, mean + spread * y) if IS_RAW else (x, y)


def site_data(site):
    count = 300 * (1 + site.index % 8)
    return in_units(*standard_rows(count, 1000 * site.seed + site.index + 1, torch.full([count], site.index % 64)))


def heldout(fleet):
    return in_units(*standard_rows(4000, 0, torch.arange(4000) % min(64, fleet.count)))


def metrics(model, data):
    x, y = data[:] if not hasattr(data, "take") else data.take(torch.arange(len(data)))
    errors = F.mse_loss(model(x).double(), y.double(), reduction="none").mean(0) / y.double().var(0)
    return {"mean_r2": 100 * (1 - errors.mean()), "worst_r2": 100 * (1 - errors.max())}
