"""The task of docs/scada.md. Each month's copy ends with its own COLUMNS."""

from torch import nn

import skerry

COLUMNS = {}


def build_model():
    inputs, outputs = len(COLUMNS["features"]), len(COLUMNS.get("classes") or COLUMNS["label"])
    return nn.Sequential(nn.Linear(inputs, 64), nn.ReLU(), nn.Linear(64, 32), nn.ReLU(), nn.Linear(32, outputs))


def earlier_and_later(site):
    return skerry.read_rows(site.data, time="Time", group="Turbine", **COLUMNS).split(0.2)


def site_data(site):
    return earlier_and_later(site)[0]


def site_heldout(site):
    return earlier_and_later(site)[1]
