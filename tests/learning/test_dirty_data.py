"""Dirty but ordinary data sets. The model that a fleet ships is scored on raw rows, beside centralized training."""

from functools import partial
from types import SimpleNamespace
from typing import NamedTuple

import pytest
import torch
from torch import nn

import skerry
from skerry.errors import BadInput
from skerry.lab.simulate import trial as trials
from skerry.lab.simulate.fleet import Fleet
from skerry.lab.simulate.training import average, train
from skerry.tasks.data_check import far_targets
from skerry.tasks.loading import SiteInfo, Task
from skerry.tasks.model import load_tensors, restore

SITES, ROWS, STEPS = 4, 4000, 768
WIND, RPM, SET_POINT = 0, 1, 2


def some(share):
    return torch.rand(ROWS) < share


def sound():
    """Wind, rpm and a set point, and the kW that they give."""
    z = torch.randn(ROWS, 3)
    x = torch.tensor([8.0, 1400, 3600]) + torch.tensor([3.0, 200, 3]) * z
    return x, (1200 + 400 * z[:, WIND] + 500 * z[:, RPM].abs())[:, None]


def coded(code, share, sites=range(SITES), column=WIND):
    def rows(site):
        x, y = sound()
        x[some(share * (site in sites)), column] = code
        return x, y

    return rows


def spikes(site):
    x, y = sound()
    x[:, WIND] = torch.where(some(0.02), 6553.5 * torch.rand(ROWS), x[:, WIND])
    return x, y


def set_points(shares):
    def rows(site):
        x, y = sound()
        x[:, SET_POINT] = torch.where(some(shares[site]), 300 + 1500 * torch.rand(ROWS), x[:, SET_POINT])
        return x, y.minimum(x[:, SET_POINT, None])

    return rows


def stops(site):
    """The target is the production that was lost, which is next to nothing unless the rotor stands still."""
    x, is_stopped = sound()[0], some(0.02)
    x[is_stopped, RPM] = 0
    return x, torch.where(is_stopped[:, None], 100 * x[:, :1], 2 * torch.randn(ROWS, 1))


def faulty_targets(fault, share, sites=range(SITES)):
    def rows(site):
        x, y = sound()
        return x, torch.where(some(share * (site in sites))[:, None], fault(), y)

    return rows


def watts(site):
    x, y = sound()
    return x, y * (1000 if site == 3 else 1)


def counter_resets():
    return -50_000 - 400_000 * torch.rand(ROWS, 1)


class Case(NamedTuple):
    rows: object
    target_range: object = None
    refusal: str = ""  # before the run; with `target_range`, if that is left out
    excluded: tuple = ()
    widened: tuple = ()  # a column whose far values are real, and its range


IN_KW, NO_RANGE = ((-50, 5000),), r"target_range = \[low, high\]"
CASES = {
    "sound": Case(lambda site: sound()),
    "one wild cell in a thousand": Case(coded(999999, 0.001)),
    "a far code in 2%": Case(coded(-9999, 0.02)),
    "a near code in a tenth": Case(coded(999, 0.1)),
    "a near code in most rows": Case(coded(9999, 0.8, column=RPM)),
    "a far code in a fifth": Case(coded(-9999, 0.2)),
    "a far code in most rows": Case(coded(-9999, 0.8)),
    "spikes": Case(spikes),
    "rare real set points": Case(set_points([0.02] * 4), widened=(SET_POINT, (300, 3610))),
    "more set points at one site": Case(set_points([0.02, 0.02, 0.02, 0.08]), widened=(SET_POINT, (300, 3610))),
    "rare real targets": Case(stops, "any", NO_RANGE),
    "a code in the targets": Case(faulty_targets(lambda: -9999, 0.2), IN_KW, NO_RANGE),
    "faulty targets in 4%": Case(faulty_targets(counter_resets, 0.04), IN_KW, NO_RANGE),
    "faulty targets at one site": Case(faulty_targets(counter_resets, 0.04, [0]), IN_KW, NO_RANGE),
    "a dead sensor that matters little": Case(coded(-9999, 0.7, [3], SET_POINT)),
    "a dead sensor": Case(coded(-9999, 0.1, [3])),
    "a site in watts": Case(watts, excluded=(3,)),
}


def build_model():
    return nn.Sequential(nn.Linear(3, 32), nn.ReLU(), nn.Linear(32, 32), nn.ReLU(), nn.Linear(32, 1))


def drawn(case, site, seed=0):
    with torch.random.fork_rng():
        torch.manual_seed(100 * seed + site)
        return case.rows(site)


def task_of(case, target_range, build=build_model):
    hooks = SimpleNamespace(__file__="task.py", build_model=build, site_data=lambda site: drawn(case, site.index))
    task = Task("task.py", hooks, False)
    task.targets.real = target_range
    return task


def pooled(case, seed):
    """The rows of the sites that are not excluded, as they are, but for those outside the range."""
    x, y = map(torch.cat, zip(*(drawn(case, s, seed) for s in range(SITES) if s not in case.excluded), strict=True))
    [(low, high)] = case.target_range if isinstance(case.target_range, tuple) else [(-torch.inf, torch.inf)]
    return x[kept := ((y >= low) & (y <= high))[:, 0]], y[kept]


def r2(predict, x, y):
    with torch.no_grad():
        return 100 * float(1 - (predict(x) - y).square().mean() / y.var())


def shipped(case, monkeypatch, **settings):
    """A model with the average's weights, and the sites that were left out. A printed line is added to the task."""
    trial, build = (
        trials.Trial(sites=SITES, steps=STEPS, gossip=60, align=trials.Aligning(on=False), **settings),
        build_model,
    )
    monkeypatch.setattr(trials, "load_task", lambda _: task_of(case, case.target_range, build))
    try:
        setup = trials.set_up(trial)
    except BadInput as refusal:
        wrapper, _, arguments = str(refusal).rpartition("return skerry.")[2].partition("(model, ")
        ranges = eval(f"dict({arguments}")
        ranges["features"] = [
            case.widened[1] if case.widened[:1] == (at,) else x for at, x in enumerate(ranges["features"])
        ]
        build = lambda: getattr(skerry, wrapper)(build_model(), **ranges)  # noqa: E731
        setup = trials.set_up(trial)
    with Fleet(setup) as fleet:
        train(fleet)
        load_tensors(setup.initial, average(fleet))
        refusals = fleet.each_site(lambda site: site.refusal)
    restore(setup.initial)
    (model := build()).load_state_dict(setup.initial.state_dict())
    return model, tuple(site for site, refusal in enumerate(refusals) if refusal)


def centralized(x, y, centre, spread):
    """Plain PyTorch, on as many rows as the whole fleet meets."""
    torch.manual_seed(0)
    model, inputs, targets = build_model(), (x - centre) / spread, (y - y.mean()) / y.std()
    optimizer = torch.optim.AdamW(model.parameters(), 0.01, fused=True)
    schedule = torch.optim.lr_scheduler.LinearLR(optimizer, 1, 0, STEPS)
    for rows in torch.randint(len(x), (STEPS, 32 * SITES)):
        optimizer.zero_grad()
        nn.functional.mse_loss(model(inputs[rows]), targets[rows]).backward()
        nn.utils.clip_grad_norm_(model.parameters(), 1)
        optimizer.step()
        schedule.step()
    return lambda raw: model((raw - centre) / spread) * y.std() + y.mean()


def best_centralized(case):
    """Standardised as usual, or by the median and the quartiles of each column's distinct values."""
    x, y = pooled(case, 0)
    low, median, high = torch.stack([column.unique().quantile(torch.tensor([0.25, 0.5, 0.75])) for column in x.T], 1)
    models = map(partial(centralized, x, y), (x.mean(0), median), (x.std(0), high - low))
    return max(r2(model, *pooled(case, 1)) for model in models)


def refusal_of(case, target_range):
    task = task_of(case, target_range)
    sites = [task.site_data(SiteInfo(site, SITES, f"site-{site}", "", 0)) for site in range(SITES)]
    for far in (far_targets(task, data) for data in sites):
        if far.far_rows:
            raise far.refusal("a site")


@pytest.mark.parametrize("name", CASES)
def test_a_fleet_is_refused_or_ships_a_model_within_two_points_of_centralized_training(name, monkeypatch):
    if (case := CASES[name]).refusal:
        with pytest.raises(BadInput, match=case.refusal):
            refusal_of(case, None)
    if case.target_range or not case.refusal:
        refusal_of(case, case.target_range)
        model, excluded = shipped(case, monkeypatch)
        ours, theirs = r2(model, *pooled(case, 1)), best_centralized(case)
        print(f"{name}: {ours:.1f} against {theirs:.1f}")
        assert excluded == case.excluded and ours > theirs - 2


def test_a_dead_sensor_at_one_site_costs_the_rows_without_its_code_nothing(monkeypatch):
    assert r2(shipped(CASES["a dead sensor that matters little"], monkeypatch)[0], *pooled(CASES["sound"], 1)) > 98


def huge_spikes(site):
    x, y = sound()
    x[:, WIND] = torch.where(some(0.01), 1e6 * torch.rand(ROWS), x[:, WIND])
    return x, y


LOOP = {"own_loop": True, "rate": 0.003}


@pytest.mark.parametrize("settings", [{}, {"batch": 256}, {"batch": 1024}, LOOP], ids=["32", "256", "1024", "loop"])
def test_huge_spikes_in_one_row_of_a_hundred_cost_the_clean_rows_under_two_points(monkeypatch, settings):
    """Centralized training on clean rows scores over 99.9."""
    assert r2(shipped(Case(huge_spikes), monkeypatch, **settings)[0], *pooled(CASES["sound"], 1)) > 98


def test_a_site_whose_dead_sensor_gives_a_very_far_code_trains_with_the_others(monkeypatch):
    """Without that site, the model's error on its rows would be a billion times a constant's."""
    model, excluded = shipped(case := Case(coded(-999999, 0.75, [3])), monkeypatch)
    assert not excluded and r2(model, *pooled(CASES["sound"], 1)) > 98 and r2(model, *pooled(case, 1)) > 75
