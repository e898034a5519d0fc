"""One month of a workload, for `months.py`. Each month has other rows, and only the `KEPT` share of some classes."""

import os
from importlib import import_module

import numpy as np
import torch
from torch import nn

from skerry.tasks.loading import FleetInfo
from skerry.workloads.workload import Source

NAME, MONTH = os.environ["WORKLOAD"], int(os.environ["MONTH"])
KEPT = {int(each.split(":")[0]): float(each.split(":")[1]) for each in os.environ["KEPT"].split() if ":" in each}
WORKLOAD = None if NAME in ("faults", "coded") else import_module(f"skerry.workloads.{NAME}")
if NAME == "gearbox":  # so that four sites can learn it
    WORKLOAD.Farm.makes, WORKLOAD.Farm.median_rows, ANY_CLASS_ANYWHERE = 3, 4000, True


class Coded(nn.Module):
    def __init__(self):
        super().__init__()
        self.layers = nn.Sequential(nn.Linear(24, 256), nn.ReLU(), nn.Linear(256, 128), nn.ReLU(), nn.Linear(128, 6))

    def forward(self, rows):
        return self.layers(torch.cat([rows[:, 1:], nn.functional.one_hot(rows[:, 0].long(), 8)], 1))


def coded(count, random):
    """Only code 7 shows class 1. The last output is spare."""
    labels = random.integers(5, size=count)
    centres = np.random.default_rng(0).normal(size=(5, 40, 16))
    looks = np.where(labels == 1, random.choice([0, 2, 3, 4], count), labels)
    readings = centres[looks, random.integers(40, size=count)] + 0.7 * random.normal(size=(count, 16))
    codes = np.where(labels == 1, 7, random.integers(7, size=count))
    return np.column_stack([codes, readings]).astype(np.float32), labels


def build_model():
    if NAME == "coded":
        return Coded()
    if WORKLOAD is None:
        return nn.Sequential(nn.Linear(16, 256), nn.ReLU(), nn.Linear(256, 128), nn.ReLU(), nn.Linear(128, 5))
    return WORKLOAD.build_model(*{"turbine": [(256, 256)], "gearbox": [128, 4]}.get(NAME, []))


def faults(count, random):
    labels = (random.random(count) / 0.003).astype(np.int64) + 1
    labels[labels > 4] = 0
    features = random.normal(size=(count, 16)) + 3 * (np.arange(16) // 4 + 1 == labels[:, None])
    return features.astype(np.float32), labels


def site_data(site):
    random = np.random.default_rng([MONTH, site.index, 7])
    if WORKLOAD is None:
        features, labels = globals()[NAME](30_000, random)
    else:
        kinds = [each for each in vars(WORKLOAD).values() if isinstance(each, type) and issubclass(each, Source)]
        source = kinds[-1](site.index, FleetInfo(site.count, site.seed))
        features, labels = source.draw_rows(source.size, random, False)
    is_kept = np.ones(len(labels), bool)
    for each, share in KEPT.items():
        is_kept &= ~(labels == each if labels.ndim == 1 else labels[:, each] == 1) | (
            random.random(len(labels)) < share
        )
    is_kept[:2] |= not is_kept.any()
    return features[is_kept], labels[is_kept]


def heldout(fleet):
    return globals()[NAME](200_000, np.random.default_rng(0)) if WORKLOAD is None else WORKLOAD.heldout(fleet)


if WORKLOAD is not None:
    site_heldout = WORKLOAD.site_heldout
