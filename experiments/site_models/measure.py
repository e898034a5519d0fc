"""What sites' own models gain and forget, among 600 sites of seed 701: journal/site-models.md.

    python -m experiments.site_models.measure narrow_gearbox final.pt --design shipped --design plain

The file holds a final model's tensors. If it is missing, `--steps` of Muon on the pooled rows make a stand-in.
Each line has the change in points on new rows: the site's own, the fleet's of the classes that the site lacks, and the
site's own of those classes, where the workload can make them. `designs.py` has the designs that lost.
"""

import copy
import importlib
from pathlib import Path
from unittest.mock import patch

import click
import numpy as np
import torch

from benchmarks.converged import SITES, Pooled, attempt
from experiments.site_models.designs import DESIGNS
from skerry.data.batches import Rows
from skerry.formats.plan import TrainingPlan
from skerry.formats.score import Metric
from skerry.tasks.loading import FleetInfo, SiteInfo, load_task
from skerry.tasks.model import initial_model, load_state, load_tensors, tensors_of
from skerry.tasks.scoring import score
from skerry.trainer.personal.choosing import personalised

SEED, NEW_STREAM, FLEET_ROWS = 701, 9, 6000
FLEET = FleetInfo(SITES, SEED)


def train_on_pooled_rows(name, model, steps):
    """The model has the plan's scales, so the rows stay in raw units."""
    with patch("torch.std_mean", lambda *_: (1, 0)):
        pooled = Pooled(name, SEED)
    with patch.object(pooled.workload, "build_model", lambda: model):
        print(attempt(pooled, steps, 1024, 0.004, 4e-4).score)


def rows_of(name, workload, site, fleets):
    """Those that the site has, and the sets to score. `provinces` can make no more, so it gives up a quarter."""
    (x, y), random, at_site = workload.site_data(site), np.random.default_rng(site.index), []
    if name == "provinces":
        is_new = random.random(len(y)) < 0.25
        own, x, y = (x[is_new], y[is_new]), x[~is_new], y[~is_new]
    elif name == "pumps":
        readings, faults = workload.Station(site.index, FLEET).heldout_rows(60_000, NEW_STREAM)
        some = (faults > 0) | (np.arange(len(faults)) < 800)
        at_site = [own := (readings[some], faults[some])]
    else:
        farm = (workload.Farm if name == "loads" else workload.NarrowFarm)(site.index, FLEET)
        own = farm.heldout_rows(2000, NEW_STREAM)
        at_site = [] if name == "loads" else [workload.gearbox.Farm.draw_rows(farm, 2000, random, True)]
    lacking = [[part[~np.isin(each[1], y)] for part in each] for each in (fleets, *at_site) if y.ndim == 1] or [fleets]
    thinned = [[part[:: max(1, len(part) // FLEET_ROWS)] for part in each] for each in lacking]
    return [Rows(*map(torch.tensor, each)) for each in ((x, y), own, *thinned)]


@click.command()
@click.argument("name", type=click.Choice(["loads", "narrow_gearbox", "provinces", "pumps"]))
@click.argument("file", type=Path)
@click.option("--design", "designs", type=click.Choice(["shipped", *DESIGNS]), multiple=True, default=["shipped"])
@click.option("--sites", default=12)
@click.option("--steps", default=2000)
def main(name, file, designs, sites, steps):
    torch.set_flush_denormal(True)
    task, workload = load_task(f"skerry.tasks.{name}"), importlib.import_module(f"skerry.workloads.{name}")
    final, fleets = initial_model(task, SEED, None), workload.heldout(FLEET)
    if not file.exists():
        train_on_pooled_rows(name, final, steps)
        torch.save(tensors_of(final), file)
    load_tensors(final.eval(), torch.load(file))
    metric = Metric.named({"pumps": "balanced_accuracy", "loads": "r2"}.get(name, "accuracy"))
    for design in designs:
        changes = []
        for index in range(11, SITES, SITES // sites):
            site, model, outcome = SiteInfo(index, SITES, "", "", SEED), copy.deepcopy(final), None
            data, *scored = rows_of(name, workload, site, fleets)
            if design in DESIGNS:
                DESIGNS[design](model, final, data)
            else:
                training = TrainingPlan(None, 32, 1, metric=metric)
                outcome, state = personalised(task, copy.deepcopy(final), data, site, training)
                if state:
                    load_state(model, state)
            before, after = (np.array([metric.of(score(task, m, rows)) for rows in scored]) for m in (final, model))
            changes.append(after - before)
            print(index, before.round(1), changes[-1].round(2), outcome.words if outcome else "", flush=True)
        print(design, "mean", np.mean(changes, 0).round(2), "worst", np.min(changes, 0).round(2))


if __name__ == "__main__":
    main()
