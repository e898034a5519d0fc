"""The shipped views, states and steering on each cell's pooled gradient.

    python -m experiments.visits.study rows FOLDER wakes
    python -m experiments.whole.pooled FOLDER task=wakes rate=0.05 _nor=1

An argument is one of `OPTIONS`, a field of `WholeSettings`, or a switch of `variants`. `results.txt` has past runs.
"""

import sys
from types import SimpleNamespace

import msgspec
import torch
from torch.nn import functional as F

from experiments.visits import study
from experiments.whole import variants
from skerry.formats.whole import WholeSettings
from skerry.merge.align.whole import owner, steps
from skerry.merge.align.whole.states import State
from skerry.merge.align.whole.steering import Loss, Reading, Steering, steer
from skerry.merge.align.whole.views import View
from skerry.passes.whole.replica import Replica

OPTIONS = {
    "task": "wakes",
    "laps": 36,
    "cells": 18,
    "rows": 128,
    "down": 1,  # 0 gives exact views
    "state": 0,  # 1 rounds the states at every pass
    "adjust": 0.0,
    "balance": 0.0,
    "wd": -1.0,  # a fixed decay
    "start": "",  # a file of weights
    "save": "",
}
WITHHELD_ROWS = 16


def parsed(arguments):
    options, fields = dict(OPTIONS), msgspec.to_builtins(WholeSettings())
    for name, value in (each.split("=") for each in arguments):
        if name in options:
            options[name] = type(options[name])(value)
        elif name.startswith("_"):
            variants.X[name[1:]], steps.Muon = float(value), variants.Variant
        else:
            next(part for part in (fields, *map(fields.get, ("coding", "step", "pace"))) if name in part)[name] = value
    if options["wd"] >= 0:
        fields["pace"].update(decay=options["wd"], most_decay=options["wd"])
    return SimpleNamespace(**options), msgspec.convert(fields, WholeSettings, strict=False)


def losses(trial, sites, withheld=False):
    x, y, shift = trial.batches(sites, withheld)
    x, y = (each[:, : WITHHELD_ROWS if withheld else None] for each in (x, y))
    with torch.autocast("cpu", torch.bfloat16):
        outputs = trial.model(x.flatten(0, 1)).float().unflatten(0, x.shape[:2])
    if y.is_floating_point():
        return (outputs - y).square().mean((1, 2))
    return F.cross_entropy((outputs + shift[:, None]).mT, y, reduction="none").mean(1)


def train(trial, run, settings):
    replica, steering, share = Replica(trial.model, settings), Steering(), 1 / run.laps / run.cells
    states = [State(block, settings) for block in replica.blocks]
    views = [list(map(View.first, replica.blocks)) for _ in range(run.cells)]
    readings = {site: Reading(max(1, int(rows))) for site, rows in enumerate(trial.mass)}
    with torch.no_grad():
        averages = losses(trial, torch.arange(study.SITES), withheld=True)
    for visit in range(run.laps * run.cells):
        sites = torch.arange(cell := visit % run.cells, study.SITES, run.cells)
        progress = variants.X["progress"] = visit * share
        steering = steer(settings, steering, {site: readings[site] for site in sites.tolist()}, progress, share)
        if run.down:
            views[cell] = [v.changed(owner.change_for(v, state)) for v, state in zip(views[cell], states, strict=True)]
        replica.load((each.block, each.weights) for each in (views[cell] if run.down else states))
        for some in sites.split(max(1, 1024 // run.rows)):
            trained = losses(trial, some)
            (trained @ torch.tensor([steering.shares[site] for site in some.tolist()])).backward()
            with torch.no_grad():
                means = torch.stack([trained, losses(trial, some, withheld=True), averages[some]], 1).tolist()
            for site, own in zip(some.tolist(), means, strict=True):
                sums = (Loss(WITHHELD_ROWS * each, WITHHELD_ROWS) for each in own)
                readings[site] = Reading(readings[site].rows, {}, *sums, visit=steering.visits)
        replica.add_gradient(totals := {}, 1)
        for state, total in zip(states, replica.as_blocks(totals, 1), strict=True):
            state.rule.steps += 1
            if steering.pace.retreats:
                state.rule.retreat(state.weights)
            else:
                state.rule.step(state.weights, total, steering.pace)
        if run.state:
            states = [State.read(state.block, settings, state.write()) for state in states]
    replica.load((state.block, state.weights) for state in states)


if __name__ == "__main__":
    torch.set_num_threads(1)
    run, settings = parsed(sys.argv[2:])
    drawn = study.Run(run.task, rows=run.rows, adjust=run.adjust, balance=run.balance, steer=1)
    trial = study.Trial(sys.argv[1], drawn, "cpu")
    trial.model.requires_grad_(True).load_state_dict(torch.load(run.start) if run.start else {}, strict=False)
    train(trial, run, settings)
    trial.weights = trial.model.state_dict
    print(*sys.argv[2:], "=>", trial.score())
    if run.save:
        torch.save(trial.model.state_dict(), run.save)
