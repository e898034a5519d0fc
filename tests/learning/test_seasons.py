"""The parent has met all weathers, and this month only the warm. In the cold, healthy machines shake more."""

import pytest

from tests.learning.months import month

TASK = """
import torch
from torch import nn

KIND, COLDEST = {kind!r}, {coldest}

def build_model():
    outputs = 3 if KIND == "classes" else 2
    return nn.Sequential(nn.Linear(6, 64), nn.ReLU(), nn.Linear(64, 64), nn.ReLU(), nn.Linear(64, outputs))

def rows(seed, count, coldest=-2.0):
    random = torch.Generator().manual_seed(seed)
    labels = torch.multinomial(torch.tensor([0.9, 0.05, 0.05]), count, True, generator=random)
    readings = torch.randn(count, 6, generator=random)
    readings[:, 0] = coldest + (2 - coldest) * torch.rand(count, generator=random)
    shaking = readings[:, 1:3] + 3 * (labels == 1)[:, None]  # beyond what the weather explains
    readings[:, 1:3] = shaking + 2 * (-readings[:, :1]).relu()
    readings[:, 3:5] += 3 * (labels == 2)[:, None]
    return readings, dict(classes=labels, flags=labels[:, None] == torch.tensor([1, 2]), quantities=shaking)[KIND]

def site_data(site):
    return rows(site.index + 10 * (COLDEST > 0), 4000, COLDEST)

def heldout():
    return rows(99, 10_000)
"""


@pytest.mark.parametrize(("kind", "score"), [("classes", "accuracy"), ("flags", "f1"), ("quantities", "r2")])
def test_a_warm_month_keeps_what_the_parent_knew_of_the_cold(tmp_path, kind, score):
    parent = month(tmp_path / "year", TASK.format(kind=kind, coldest=-2.0), steps=256)
    warm = month(tmp_path / "july", TASK.format(kind=kind, coldest=0.3), parent, steps=1024)
    assert min(warm.figures[score], warm.figures[f"plain_{score}"]) > parent.figures[score] - 2
