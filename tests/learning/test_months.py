"""Classes of many patterns each, of which a parent may have met only some."""

import pytest
import torch
from safetensors.torch import save_file
from torch import nn

from skerry.lab.simulate.run import run
from skerry.lab.simulate.trial import Trial
from tests.learning.months import month

PATTERNS = torch.randn(4, 8, 16, generator=torch.Generator().manual_seed(0))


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


def parent_of():
    torch.manual_seed(0)
    optimizer = torch.optim.Adam((model := build_model()).parameters())
    for step in range(400):
        features, labels = rows(1000 + step, 256)
        optimizer.param_groups[0]["lr"] = 0.01 * (1 - step / 400)
        optimizer.zero_grad()
        nn.functional.cross_entropy(model(features), labels).backward()
        optimizer.step()
    return model


def recalls(model):
    features, labels = heldout()
    return 100 * labels[model(features).argmax(1) == labels].bincount(minlength=4) / labels.bincount()


MONTH = """
from tests.learning.test_months import build_model, heldout, rows

def site_data(site):
    return rows(site.index + {0}, 8000, {1}, {2})
"""


def test_a_new_healthy_way_of_running_costs_no_fault_five_points(tmp_path):
    """It overlaps the faults, which have also become five times rarer."""
    parent = month(tmp_path / "first", MONTH.format(0, (85.0, 5, 5, 5), 5), steps=512)
    second = month(tmp_path / "second", MONTH.format(10, (97.0, 1, 1, 1), 8), parent, steps=300)
    before, after = recalls(parent.model), recalls(second.model)
    assert before[0] < 90 and after[0] > 93 and all(after > before - 5), (before, after)


@pytest.mark.parametrize("turns", ["sketch", "whole"])
def test_a_month_with_few_rows_and_nothing_new_does_not_end_below_its_parent(tmp_path, turns):
    save_file((parent := parent_of()).state_dict(), path := tmp_path / "parent.safetensors")
    fleet = {"sites": 8, "cell_size": 4, "budget": 20} if turns == "whole" else {"sites": 4, "budget": 12}
    found = run(Trial(task=__file__, init_from=str(path), steps=96, turns=turns, **fleet))
    assert found["balanced_accuracy"] > recalls(parent).mean() - 0.2
