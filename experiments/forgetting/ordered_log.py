"""A log that warms all month and is read once: journal/bug-stream-measured-by-its-first-rows.md.

    ORDER=time SCALES=own skerry local FLEET --out FOLDER  # with this task, 4 sites and `steps = 600`

ORDER=shuffled shuffles it, and SCALES=exact standardises it by the whole month beforehand.
"""

import os

import torch
from torch import nn


def rows(seed):
    random = torch.Generator().manual_seed(seed)
    x = torch.randn(19_200, 4, generator=random)
    x[:, 0] = torch.linspace(-1.7, 1.7, len(x)) + 0.03 * x[:, 0]
    y = (x[:, :1] + x[:, 1:2].sin() + x[:, :1] * x[:, 2:3]) / 1.6
    order = torch.randperm(len(x), generator=random) if os.environ["ORDER"] == "shuffled" else slice(None)
    return (x[order], y[order]) if os.environ["SCALES"] == "exact" else (500 + 290 * x[order], 900 + 400 * y[order])


class Log(torch.utils.data.IterableDataset):
    def __init__(self, seed):
        self.rows = rows(seed)

    def __len__(self):
        return len(self.rows[0])

    def __iter__(self):
        return zip(*self.rows, strict=True)


def build_model():
    return nn.Sequential(nn.Linear(4, 256), nn.ReLU(), nn.Linear(256, 256), nn.ReLU(), nn.Linear(256, 1))


def site_data(site):
    return Log(site.index)


def heldout(fleet):
    return rows(99)
