"""Simulated months that the seal must not misjudge: the same readings call for other outputs, or a fault has 8 rows."""

import runpy

import pytest
import torch

from skerry.lab.simulate.trial import Aligning
from tests.learning.months import month

FAULTS = """
import skerry, torch
from torch import nn

MONTH, SHARES, LABELS, NEW_ROWS, NOISE = 0, (0.05, 0.05, 0), (0, 1, 2, 3), 0, 1

def build_model():
    return nn.Sequential(nn.Linear(12, 64), nn.ReLU(), nn.Linear(64, 4))

def rows(seed, shares, new_rows=0, count=4000):
    random = torch.Generator().manual_seed(seed)
    faults = torch.multinomial(torch.tensor([1 - sum(shares), *shares]), count, True, generator=random)
    faults[torch.randperm(count, generator=random)[:new_rows]] = 3
    noise = NOISE * torch.randn(count, 12, generator=random)
    return noise + 4 * (torch.arange(12) // 4 + 1 == faults[:, None]), torch.tensor(LABELS)[faults]

def site_data(site):
    return rows(site.index + 10 * MONTH, SHARES, NEW_ROWS)

def heldout():
    return rows(99, (0.2, 0.2, 0.2))
"""
POWER = """
import skerry, torch
from torch import nn

MONTH, WEAR, COLD = 0, 0, 0

def build_model():
    return nn.Sequential(nn.Linear(4, 64), nn.ReLU(), nn.Linear(64, 1))

def rows(seed):
    x = torch.randn(4000, 4, generator=torch.Generator().manual_seed(seed))
    x[:, 3] -= COLD
    return x, (x[:, :1] + x[:, 1:2].abs() + x[:, 3:].sin() + WEAR * x[:, 2:3])

def site_data(site):
    return rows(site.index + 10 * MONTH)

def heldout():
    return rows(99)
"""
STATED = "CONTRACT = skerry.Contract(earlier_rows=False)"
SETTINGS = {"steps": 384, "budget": 400, "align": Aligning(most_passes=24)}


def after(parent, folder, *lines, **settings):
    source = (parent.path / "task.py").read_text()
    return month(folder / "second", "\n".join([source, "MONTH = 1", *lines]), parent, **SETTINGS | settings)


def recall(run, label):
    features, labels = runpy.run_path(str(run.path / "task.py"))["heldout"]()
    with torch.no_grad():
        return 100 * float((run.model(features[labels == label]).argmax(1) == label).float().mean())


@pytest.fixture(scope="module")
def faults(tmp_path_factory):
    return month(tmp_path_factory.mktemp("faults") / "first", FAULTS, **SETTINGS | {"steps": 1500})


@pytest.fixture(scope="module")
def power(tmp_path_factory):
    return month(tmp_path_factory.mktemp("power") / "first", POWER, **SETTINGS)


@pytest.mark.parametrize("shares", [(0.05, 0.05, 0), (0.01, 0.01, 0)])
def test_faults_that_have_swapped_their_signs_are_found_to_conflict_with_the_kept_rows(tmp_path, faults, shares):
    run = after(faults, tmp_path, f"SHARES, LABELS = {shares}, (0, 2, 1, 3)")
    assert run.figures["conflicts"]


HALVED = """
def site_data(site):
    features, labels = rows(site.index + 10 * MONTH, SHARES, count=2000)
    return features, torch.where((labels == 1) & (features[:, 11] > 0), 2, labels)
"""


@pytest.mark.parametrize("number", [1, 2, 3])
def test_half_of_a_fault_under_another_label_is_found_although_few_rows_judge(tmp_path, faults, number):
    run = after(faults, tmp_path, f"MONTH = {number}", HALVED, steps=0)
    assert run.figures["conflicts"]


def test_swapped_faults_are_learned_once_that_is_stated(tmp_path, faults):
    run = after(faults, tmp_path, "LABELS = 0, 2, 1, 3", STATED)
    assert not run.figures["conflicts"] and min(recall(run, 1), recall(run, 2)) > 98


def test_a_quantity_that_has_drifted_conflicts_with_the_kept_rows(tmp_path, power):
    run = after(power, tmp_path, "WEAR = 1")
    assert run.figures["conflicts"] and not run.figures["keeps_parent"]


@pytest.mark.parametrize("change", ["COLD = 3", "WEAR = 0.1"])
def test_another_season_or_a_slight_drift_is_no_conflict(tmp_path, power, change):
    run = after(power, tmp_path, change)
    assert not run.figures["conflicts"] and run.figures["r2"] > 98


@pytest.mark.parametrize("change", ["SHARES = 0, 0.2, 0.05", "NOISE = 1.5"])
def test_other_faults_or_more_noise_are_no_conflict(tmp_path, faults, change):
    assert not after(faults, tmp_path, change).figures["conflicts"]


def test_a_new_fault_of_eight_rows_ships(tmp_path, faults):
    """None of them is withheld in this month."""
    run = after(faults, tmp_path, "MONTH, NEW_ROWS = 3, 2")
    assert not run.figures["keeps_parent"] and recall(run, 3) > 50


FEW_PASSES = pytest.mark.xfail(strict=True, reason="so few passes cannot raise an output that the parent never gave")


@pytest.mark.parametrize("passes", [100, pytest.param(40, marks=FEW_PASSES)])
def test_a_refresh_learns_a_new_fault_of_eight_rows(tmp_path, faults, passes):
    run = after(faults, tmp_path, "MONTH, NEW_ROWS = 2, 2", steps=0, align=Aligning(most_passes=passes))
    assert recall(run, 3) > 73 and recall(run, 0) > 99.5


def test_a_loop_learns_a_rare_new_fault_as_well_as_a_task(tmp_path, faults):
    settings = {"align": Aligning(on=False)}
    (tmp_path / "task").mkdir()
    task = after(faults, tmp_path / "task", "NEW_ROWS = 8", **settings)
    loop = after(faults, tmp_path, "NEW_ROWS = 8", own_loop=True, **settings)
    assert recall(loop, 3) > recall(task, 3) - 5 > 80 and recall(loop, 0) > 99.5
