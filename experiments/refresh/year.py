"""Twelve monthly refreshes on the learning simulator, beside centralized retraining: journal/refresh.md.

    python -m experiments.refresh.year central FOLDER
    python -m experiments.refresh.year fleet FOLDER ["settings of the trial"]
    python -m experiments.refresh.year table FOLDER ["settings of the trial"]

Each goes on from the months that FOLDER has. The fleet starts from the centralized model of month 0.
The model is small, so that a month takes minutes. It gets the passes, the cells and the precision that the planner
gives a model of 50M parameters for 1 M a site, since fixed costs would take most of its own 1 M.
"""

import argparse
import copy
import dataclasses
import json
import math
import shutil
import time
from pathlib import Path
from unittest.mock import patch

import numpy as np
import torch
from blake3 import blake3
from msgspec.structs import replace
from safetensors.torch import load_file, save_file
from torch.nn import functional

from experiments.refresh import farms
from skerry.formats.layout import Layout, TensorSpec
from skerry.formats.plan import SitePlan
from skerry.lab.simulate.run import run_stages
from skerry.lab.simulate.site import with_kept
from skerry.lab.simulate.sweep import grid, trial_of
from skerry.lab.simulate.trial import set_up
from skerry.planning.planner import plan_for
from skerry.planning.request import PlanRequest
from skerry.tasks.model import load_tensors, restore

EPOCHS, BATCH, RATE, DECAY = 4, 512, 3e-3, 0.1
AMPLE = 80  # models, which leaves the number of passes to end the small model's run
SCORED, SITE_SCORED, NEW_SCORED = 80, 400, 2000  # fresh rows of a site: for each month, in the last, of the new fault


def real_size(sites, models):
    """The request of a refresh at 50M parameters, in 72 hours on links of 2 Mbit/s."""
    layout = Layout(tuple(TensorSpec(f"w{each}", (2500, 2500), "float32") for each in range(8)))
    site = SitePlan("", "", round(models * layout.model_bytes), 250_000, 250_000)
    times = {"duration_s": 72 * 3600, "round_trip_s": 1.2}
    return PlanRequest(
        name="", sites=(site,) * sites, layout=layout, initial_digest="", parent="last", steps=0, **times
    )


def central(year, month, path, least_steps=4000):
    """From scratch, on all months so far, with a loss that counts the classes alike."""
    torch.manual_seed(year.seed)
    (features, labels), model = map(torch.from_numpy, year.pooled(year.so_far(month))), farms.build_model()
    counts = labels.bincount(minlength=farms.CLASSES)
    shift = counts.where(counts > 0, counts.max()).log()
    steps = max(EPOCHS * len(labels) // BATCH, least_steps)
    optimizer = torch.optim.AdamW(model.parameters(), RATE, weight_decay=DECAY, fused=True)
    schedule = torch.optim.lr_scheduler.OneCycleLR(optimizer, RATE, steps, pct_start=0.05)
    for _ in range(steps):
        rows = torch.randint(len(labels), (BATCH,))
        optimizer.zero_grad()
        functional.cross_entropy(model(features[rows]) + shift, labels[rows]).backward()
        optimizer.step()
        schedule.step()
    save_file(model.state_dict(), path)
    return {}


def write_task(year, month, folder):
    (task := folder / f"month_{month}.py").write_text(
        f"{Path(farms.__file__).read_text()}\n\nglobals().update(Year({year.first}, {year.seed}).task({month}))\n"
    )
    return task


def trial_for(year, month, folder, settings):
    if month == farms.RETIRED_FROM:
        shutil.rmtree(folder / f"kept-{month - 1}/site-{farms.RETIRED}", ignore_errors=True)
    fixed = {"task": str(write_task(year, month, folder)), "sites": year.sites(month), "seed": year.seed}
    kept = {"kept": str(folder / f"kept-{month}"), "parents_kept": str(folder / f"kept-{month - 1}")}
    return trial_of({"steps": 0, "metric": "balanced_accuracy", "whole.fits": False} | fixed | kept | settings)


def refresh(year, month, path, settings):
    settings = settings | {"init_from": str(path.with_stem(str(month - 1)))}
    trial = trial_for(year, month, path.parent, settings)
    asked = {"split": trial.split, "cell_size": trial.cell_size, "turns": trial.turns}
    plan = plan_for(dataclasses.replace(real_size(trial.sites, trial.budget or 1), **asked))
    small = {"budget": AMPLE, "turns": "whole", "align.most_passes": plan.align.visits.laps}
    small["cell_size"] = min(map(len, plan.cells))
    setup = set_up(trial_for(year, month, path.parent, settings | small))
    assert (len(setup.cells), setup.visits.laps) == (len(plan.cells), plan.align.visits.laps)
    sums = replace(setup.align.sums, correction_bits=plan.align.sums.correction_bits)
    align = replace(setup.align, sums=sums, allowance_bytes=100 * setup.align.allowance_bytes)

    def save(setup, weights, _):
        load_tensors(model := copy.deepcopy(setup.initial), weights)
        restore(model)
        return save_file(model.state_dict(), path) or {}

    with patch("skerry.merge.align.visits.course.MOST_SHARE", 1):  # so that spare bytes buy no more passes
        return run_stages(dataclasses.replace(setup, align=align), save)


def take_over(year, month, path, model):
    """The centralized model stands in for the fleet's, and sites only keep their rows."""
    setup = set_up(trial_for(year, month, path.parent, {"align.on": False}))
    for site in map(setup.info, range(year.sites(month))):
        with_kept(setup, site, setup.data(site))
    shutil.copy(model, path)
    return {}


@torch.no_grad()
def scores(year, month, path, scored=SCORED):
    """On fresh rows. A class's recall is over all months so far."""
    (model := farms.build_model()).load_state_dict(load_file(path))

    def recalls(features, labels):
        found = model(torch.from_numpy(features)).argmax(1).numpy() == labels
        with np.errstate(invalid="ignore"):
            return 100 * np.bincount(labels, found, farms.CLASSES) / np.bincount(labels, minlength=farms.CLASSES)

    def with_new_fault(months, count):
        parts = [year.rows(site, each, NEW_SCORED, 2) for site in farms.NEW_AT for each in months]
        more = [(x[y == farms.NEW_FAULT], y[y == farms.NEW_FAULT]) for x, y in parts]
        return map(np.concatenate, zip(year.pooled(months, count, 1), *more, strict=True))

    every, last = recalls(*with_new_fault(year.so_far(month), scored)), recalls(*with_new_fault([month], scored))
    sites = [year.rows(site, month, SITE_SCORED, 1) for site in range(year.sites(month))]
    right = sorted(100 * np.mean(model(torch.from_numpy(x)).argmax(1).numpy() == y) for x, y in sites)
    worst = np.mean(right[: math.ceil(len(right) / 10)])
    return {"all": np.nanmean(every), "last": np.nanmean(last), "worst_tenth": worst, "recalls": every.tolist()}


def table(fleets, centrals):
    print("| Month | All months | This month | Worst tenth | Largest fall of a fault | New fault | Passes | Seal |")
    print("| --- | --- | --- | --- | --- | --- | --- | --- |")
    for month in range(1, 13):
        paths = fleets / f"{month}.json", centrals / f"{month}.json"
        ours, theirs = (json.loads(each.read_text()) if each.exists() else {} for each in paths)
        if not (theirs and "fall" in ours):
            continue
        pairs = [f"{ours[name]:.1f} ({theirs[name]:.1f})" for name in ("all", "last", "worst_tenth")]
        new = f"{ours['recalls'][-1]:.0f} ({theirs['recalls'][-1]:.0f})" * (month >= farms.NEW_FROM)
        seal = "parent" if ours["keeps_parent"] else "conflict" if ours["conflicts"] else "ships"
        print(f"| {month} | {' | '.join(pairs)} | {ours['fall']:.1f} | {new} | {ours['whole_passes']} | {seal} |")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("job", choices=["central", "fleet", "table"])
    parser.add_argument("folder", type=Path)
    parser.add_argument("settings", nargs="?", default="")
    parser.add_argument("--sites", type=int, default=600)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--months", type=int, nargs="+", default=range(13))
    parser.add_argument("--parent", type=int, default=0, help="the month whose centralized model the fleet starts from")
    parser.add_argument("--workers", type=int, default=1)
    given = parser.parse_args()
    torch.set_flush_denormal(True)
    year, home = farms.Year(given.sites, given.seed), given.folder.absolute() / f"{given.sites}-{given.seed}"
    centrals, fleets = home / "central", home / blake3(f"{given.parent} {given.settings}".encode()).hexdigest(4)
    if given.job == "table":
        return table(fleets, centrals)
    (folder := centrals if given.job == "central" else fleets).mkdir(parents=True, exist_ok=True)
    for month in (each for each in given.months if not (folder / f"{each}.json").exists()):
        path, began_s = folder / f"{month}.safetensors", time.process_time()
        if given.job == "central":
            found = central(year, month, path)
        elif month <= given.parent:
            found = take_over(year, month, path, centrals / path.name)
        else:
            found = refresh(year, month, path, next(grid(given.settings)) | {"workers": given.workers})
        found |= {"cpu_s": round(time.process_time() - began_s)} | scores(year, month, path)
        if month > given.parent and given.job == "fleet":  # both on the rows of the months before
            before = json.loads((folder / f"{month - 1}.json").read_text())["recalls"]
            found["fall"] = np.nanmax((np.array(before) - scores(year, month - 1, path)["recalls"])[1:])
        path.with_suffix(".json").write_text(json.dumps(found))
        print(month, {name: np.round(np.float64(each), 2).tolist() for name, each in found.items()}, flush=True)
    return None


if __name__ == "__main__":
    main()
