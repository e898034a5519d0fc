"""Two public data sets in their own units, as a task for `raw_units.py`. FILES names the folder that holds them.

MODEL=engines: NASA's C-MAPSS FD001, remaining life from 30 cycles of 14 sensors, with engines dealt by lifetime.
MODEL=power: Kaggle's T1.csv, a year of one turbine, power from the wind's speed and direction, with a site a season.
"""

import os
from functools import cache
from pathlib import Path

import numpy as np
from torch import nn

MODEL, IS_RAW = os.environ["MODEL"], os.environ.get("UNITS", "raw") == "raw"
FILES = Path(os.environ["FILES"])
SENSORS = [4 + sensor for sensor in (2, 3, 4, 7, 8, 9, 11, 12, 13, 14, 15, 17, 20, 21)]


class Reader(nn.Module):
    def __init__(self):
        super().__init__()
        self.memory, self.head = nn.LSTM(14, 48, batch_first=True), nn.Linear(48, 1)

    def forward(self, x):
        return self.head(self.memory(x)[0][:, -1]).squeeze(1)


def build_model():
    if MODEL == "engines":
        return Reader()
    return nn.Sequential(nn.Linear(2, 128), nn.ReLU(), nn.Linear(128, 64), nn.ReLU(), nn.Linear(64, 1))


@cache
def groups():
    """Features and targets of each engine, or of each day. Every fifth is held out."""
    if MODEL == "power":
        table = np.loadtxt(FILES / "T1.csv", delimiter=",", skiprows=1, usecols=(1, 2, 4), encoding="latin1")
        parts = [(day[:, 1:], day[:, 0]) for day in np.array_split(table, 350)]
    else:
        table = np.loadtxt(FILES / "train_FD001.txt")
        engines = sorted((table[table[:, 0] == number][:, SENSORS] for number in range(1, 101)), key=len)
        windows = (np.lib.stride_tricks.sliding_window_view(engine, 30, 0).transpose(0, 2, 1) for engine in engines)
        parts = [(each, np.minimum(np.arange(len(each))[::-1], 125.0)) for each in windows]
    if IS_RAW:
        return parts
    x, y = joined(parts)
    x = x.reshape(-1, x.shape[-1]).astype(np.float64)
    return [((features - x.mean(0)) / x.std(0), (target - y.mean()) / y.std()) for features, target in parts]


def joined(parts):
    return tuple(np.concatenate(each).astype(np.float32) for each in zip(*parts, strict=True))


def site_data(site):
    trained = [part for at, part in enumerate(groups()) if at % 5]
    return joined([trained[at] for at in np.array_split(range(len(trained)), site.count)[site.index]])


def heldout():
    return joined(groups()[::5])
