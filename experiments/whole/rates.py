"""A quick copy of whole passes for small models: python -m experiments.whole.rates task=recurrent decay=4 auto=1

It takes a minute, for the simulator's five. See journal/finding-the-rate.md. `rates.txt` has the runs of an earlier
form of this script with more options. There `rad` is the slope, and `hill` the signal that lost.
"""

import importlib
import math
import sys
from types import SimpleNamespace

import numpy as np
import torch
from torch.nn import functional as F

from benchmarks.zoo import rows as zoo_rows
from skerry.formats.whole import WholeSettings
from skerry.merge.align.whole import gradients, pace, steps
from skerry.merge.align.whole.losses import Loss, Losses
from skerry.passes.whole.choosing import Pool
from skerry.passes.whole.replica import Replica
from skerry.tasks.loading import SiteInfo

OPTIONS = {"task": "recurrent", "seed": 1, "passes": 700, "rows": 256, "pool": 6, "site": 4000, "makes": 2}
OPTIONS |= {"rate": 1.0, "decay": 4.0, "coded": 1, "wrong": 0.0, "flipped": 0}  # the last counts sites
OPTIONS |= {"auto": 0}  # 1 finds the rate, and 2 the decay too
SITES, CELLS, WITHHELD, SETTINGS = 16, 4, 128, WholeSettings()


def problem(run):
    """The model, each site's rows, and the rows to score on."""
    sites = [SiteInfo(index, SITES, "", "", run.seed) for index in range(SITES)]
    if run.task == "provinces":
        task = importlib.import_module("skerry.workloads.provinces")
        x, y = map(torch.from_numpy, task._rows(np.random.default_rng(0).permutation(len(task._places()[1]))))
        data = list(zip(x[15_000:].chunk(SITES), y[15_000:].chunk(SITES), strict=True))
        return task.build_model(64, 3), data, (x[:15_000], y[:15_000])
    if run.task not in ("gearbox", "wakes", "loads"):
        task, zoo_rows.SITE_ROWS = importlib.import_module(f"benchmarks.zoo.{run.task}"), run.site
        return task.build_model(), [*map(task.site_data, sites)], task.heldout()
    task = importlib.import_module(f"skerry.workloads.{run.task}")
    task.MEDIAN_ROWS, task.DESIGNS = 8000, 12
    if run.task == "gearbox":
        task.Farm.makes, task.Farm.label_alpha, task.Farm.median_rows = run.makes, 5.0, run.site
    data, held = ([_pair(rows(site)) for site in sites] for rows in (task.site_data, task.site_heldout))
    return task.build_model(64, 2), data, joined(held)


def _pair(rows):
    return (rows.features, rows.labels) if hasattr(rows, "labels") else tuple(map(torch.as_tensor, rows))


def joined(pairs):
    return tuple(map(torch.cat, zip(*pairs, strict=True)))


def losses(model, x, y):
    return (model(x) - y).square().mean(1) if y.is_floating_point() else F.cross_entropy(model(x), y, reduction="none")


def train(run, model, data):
    replica, share, growth = Replica(model, SETTINGS), 1 / run.passes, Losses()
    blocks, boost, decay, chosen = replica.blocks, run.rate, run.decay, {}
    weights, rules = [each.base.copy() for each in blocks], [steps.rule_for(each, SETTINGS.step) for each in blocks]
    senders = [[gradients.Sender(each, SETTINGS.coding) for each in blocks] for _ in data]
    for visit in range(run.passes):
        progress, cell, totals = (visit + 0.5) * share, range(visit % CELLS, SITES, CELLS), [0] * len(blocks)
        replica.load(zip(blocks, weights, strict=True))
        for site in cell:
            x, y = (each[WITHHELD:] for each in data[site])
            rows, counts = chosen.get(site) or (torch.randperm(len(y))[: run.rows], 1)
            (counts * losses(model, x[rows], y[rows])).mean().backward()
            replica.add_gradient(sums := {}, 1)
            for at, each in enumerate(replica.as_blocks(sums, 1)):
                totals[at] += gradients.read(blocks[at], senders[site][at].send(each)) if run.coded else each
            if run.pool > 1:
                rows, kind = torch.randperm(len(y))[: run.rows * run.pool], "quantities" if y.ndim > 1 else "classes"
                pool = Pool(rows, losses(model, x[rows], y[rows]).detach().double().numpy() + 1e-12)
                (chosen[site],) = pool.chosen(1, run.rows, (visit, site), kind, progress)
        if run.auto and progress < pace.LAST_BOOST:
            withheld = joined([each[:WITHHELD] for each in data[site]] for site in cell)
            with replica.enlarged(pace.ENLARGED):
                enlarged = Loss(losses(model, *withheld).mean().item(), 1)
            pair = enlarged, Loss(losses(model, *withheld).mean().item(), 1)
            slope = pace.slope_of(growth := growth.plus(math.exp(-share / 0.04), {0: pair}))
            boost = pace.boost_for(boost, slope, share)
            decay = max(0.3, pace.classifiers_decay(SETTINGS.pace, slope)) if run.auto == 2 else decay
        rate = min(1, progress / 0.03, (1 - progress) / 0.9)
        vectors = 1 if run.auto else run.rate
        for rule, values, total in zip(rules, weights, totals, strict=True):
            rule.steps += 1
            rule.step(values, total, steps.Pace(vectors * rate, decay * rate * share / 0.535, boost=boost / vectors))
    replica.load(zip(blocks, weights, strict=True))
    return boost


@torch.no_grad()
def score(model, x, y):
    if y.is_floating_point():
        return f"{100 * (1 - ((model(x) - y).square().mean(0) / y.var(0)).mean()):.2f}"
    hits, counts = (model(x).argmax(1) == y).float(), y.bincount()
    return f"{100 * hits.mean():.2f} ({100 * (y.bincount(hits) / counts)[counts > 0].mean():.1f})"


def main():
    given = dict(each.split("=") for each in sys.argv[1:])
    run = SimpleNamespace(**OPTIONS | {name: type(OPTIONS[name])(value) for name, value in given.items()})
    torch.set_num_threads(1)
    torch.manual_seed(run.seed)
    model, data, held = problem(run)
    for site, (x, y) in enumerate(data):
        are_wrong = torch.rand(len(y)) < run.wrong
        y[are_wrong] = y[torch.randperm(len(y))][are_wrong]
        x[:, : x.shape[1] // 2] *= -1 if site < run.flipped else 1
    boost = train(run, model, data)
    print(*sys.argv[1:], "=>", score(model, *held), f"with steps {boost:.1f} times as long")


if __name__ == "__main__":
    main()
