"""Classes of many patterns each, of which a parent may have met only some."""

import copy
from functools import cache

import pytest
import torch
from safetensors.torch import save_file
from torch import nn

from skerry.formats.lineage import Taught
from skerry.learning.recipe import Recipe
from skerry.learning.retention import keeper
from skerry.learning.retention.census import Census
from skerry.learning.simulate.run import run
from skerry.learning.simulate.trial import Trial
from tests.contracts import CLASSES

PATTERNS = torch.randn(4, 8, 16, generator=torch.Generator().manual_seed(0))
RECORD = Taught((0.85, 0.05, 0.05, 0.05), (9000,) * 4)


def build_model():
    return nn.Sequential(nn.Linear(16, 96), nn.ReLU(), nn.Linear(96, 64), nn.ReLU(), nn.Linear(64, 4))


def rows(seed, count, mix=(1.0, 1, 1, 1), healthy_patterns=8):
    random = torch.Generator().manual_seed(seed)
    labels = torch.multinomial(torch.tensor(mix), count, True, generator=random)
    patterns = torch.randint(40, (count,), generator=random) % torch.where(labels == 0, healthy_patterns, 8)
    return PATTERNS[labels, patterns] + 0.8 * torch.randn(count, 16, generator=random), labels


def site_data(site):
    return rows(site.index, 400)


def heldout():
    return rows(99, 10_000)


def parent_of(healthy_patterns=8):
    torch.manual_seed(0)
    optimizer = torch.optim.Adam((model := build_model()).parameters())
    for step in range(400):
        features, labels = rows(1000 + step, 256, healthy_patterns=healthy_patterns)
        optimizer.param_groups[0]["lr"] = 0.01 * (1 - step / 400)
        optimizer.zero_grad()
        nn.functional.cross_entropy(model(features), labels).backward()
        optimizer.step()
    return model


def recalls(model):
    features, labels = heldout()
    return 100 * labels[model(features).argmax(1) == labels].bincount(minlength=4) / labels.bincount()


@cache
def new_healthy_patterns(taught):
    """The recalls before and after a month in which the faults are also five times rarer."""
    model = copy.deepcopy(parent := parent_of(healthy_patterns=5))
    keeper.keep(model, lambda: copy.deepcopy(parent), lambda _: CLASSES, 8000, 4).census = Census(8000, 4, taught)
    recipe = Recipe(model, None, pretrained=True)
    for step in range(300):
        recipe.step(rows(step, 32, (97.0, 1, 1, 1)), step / 300)
    return recalls(parent), recalls(model)


@pytest.mark.parametrize("taught", [Taught(), RECORD], ids=["plain", "recorded"])
def test_a_new_healthy_way_of_running_is_learned_while_scarce_faults_are_kept(taught):
    before, after = new_healthy_patterns(taught)
    assert before[0] < 80 and after[0] > 93 and all(after[1:] > before[1:] - 10), (before, after)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the two overlap")
def test_a_new_healthy_way_of_running_costs_no_fault_five_points():
    before, after = new_healthy_patterns(RECORD)
    assert all(after > before - 5)


@pytest.mark.parametrize("turns", ["sketch", "whole"])
def test_a_month_with_few_rows_and_nothing_new_does_not_end_below_its_parent(tmp_path, turns):
    save_file((parent := parent_of()).state_dict(), path := tmp_path / "parent.safetensors")
    fleet = {"sites": 8, "cell_size": 4, "budget": 20} if turns == "whole" else {"sites": 4, "budget": 12}
    found = run(Trial(task=__file__, init_from=str(path), steps=96, turns=turns, **fleet))
    assert found["balanced_accuracy"] > recalls(parent).mean() - 0.2
