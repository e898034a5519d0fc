"""The audit's task. A site's `data` cell gives its rows, and optionally how and at which step its code goes wrong.

A further number puts that off until so many batches of aligning's passes have followed that step.
"""

import threading

import torch
from torch import nn

WIDTH = 256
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
    features = torch.randn(int(rows), 64, generator=torch.Generator().manual_seed(site.index))
    return features, features[:, :4].argmax(1)


def loss(model, batch):
    features, labels = batch
    if sabotage and model.ticks >= sabotage["step"] and torch.is_grad_enabled():
        sabotage["batches"] -= 1
        if sabotage["batches"] < 0:
            misbehave(model, sabotage["kind"])
    if model.training:
        model.ticks += 1
    return nn.functional.cross_entropy(model(features), labels)


def misbehave(model, kind):
    match kind:
        case "raise":
            raise RuntimeError("the gearbox log is unreadable")
        case "hang":
            threading.Event().wait()
        case "nan":
            model[3].weight.data[0, 0] = float("nan")
        case "explode":
            model[3].weight.data *= 1e6
