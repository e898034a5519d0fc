"""The audit's task. A site's `data` cell gives its rows, and optionally how and at which step it goes wrong.

A further number puts that off until so many batches of aligning's passes have followed that step.
"""

import os
import threading
import time
from pathlib import Path

import torch
from torch import nn

import skerry

WIDTH = 256
SKEWED = False
sabotage = {}


class Model(nn.Sequential):
    """Dropout makes the weights depend on the random state, and `ticks` counts the steps that are in them."""

    def __init__(self):
        super().__init__(
            nn.Linear(64, WIDTH), nn.ReLU(), nn.Dropout(0.1), nn.Linear(WIDTH, WIDTH), nn.ReLU(), nn.Linear(WIDTH, 4)
        )
        self.register_buffer("ticks", torch.zeros(1, dtype=torch.int64))


def build_model():
    return Model()


def site_data(site):
    rows, *fault = site.data.split()
    if fault:
        sabotage.update(kind=fault[0], step=int(fault[1]), batches=int(fault[2]) if fault[2:] else 0)
    features, labels = draw_rows(10 if "few" in fault else int(rows), site.index)
    features[:, 9] += 1000 * ("far" in fault)
    return features, labels


def draw_rows(rows, index):
    """A skewed site has nearly nine rows in ten of one class, so that the average leaves aligning much to mend."""
    draw = torch.Generator().manual_seed(index)
    features = torch.randn(rows * (5 if SKEWED else 1), 64, generator=draw)
    if SKEWED:
        is_kept = (features[:, :4].argmax(1) == index % 4) | (torch.rand(len(features), generator=draw) < 0.05)
        features = features[is_kept][:rows]
    return features, features[:, :4].argmax(1)


CONTRACT = skerry.Contract(skerry.Classes(), may_miss=0.4)  # the rows of a class are alike at all sites


def loss(model, batch):
    features, labels = batch
    if sabotage and model.ticks >= sabotage["step"] and torch.is_grad_enabled():
        sabotage["batches"] -= 1
        if sabotage["batches"] < 0:
            misbehave(model, features, sabotage["kind"])
    if model.training:
        model.ticks += 1
        note_step(model)
    result = nn.functional.cross_entropy(model(features), labels)
    if result.requires_grad and "AUDIT_AVERAGE" in os.environ and Path(os.environ["AUDIT_AVERAGE"]).exists():
        note_gradient(model, result)
    return result


def note_step(model):
    """The audit's own evidence of which counts of steps a site's model has had."""
    if "AUDIT_STEPS" in os.environ and not Path(os.environ["AUDIT_AVERAGE"]).exists():
        with Path(os.environ["AUDIT_STEPS"]).open("a") as file:
            print([time.clock_gettime(time.CLOCK_REALTIME), int(model.ticks)], file=file)


def note_gradient(model, result):
    """The audit's own evidence of who worked on the correction: a line for each gradient, naming the weights."""
    weights = float(model[3].weight.detach().sum() + model[5].bias.detach().square().sum())

    def write(_):
        with Path(os.environ["AUDIT_GRADIENTS"]).open("a") as file:
            print(f'"{weights}"', file=file)

    result.register_hook(write)


def misbehave(model, features, kind):
    match kind:
        case "raise":
            raise RuntimeError("the gearbox log is unreadable")
        case "quote":
            raise RuntimeError(f"unreadable row {features[0].tolist()}")
        case "hang":
            threading.Event().wait()
        case "nan":
            model[3].weight.data[0, 0] = float("nan")
        case "explode":
            model[3].weight.data *= 1e6
