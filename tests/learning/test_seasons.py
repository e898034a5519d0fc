"""The parent has met all weathers, and this month only the warm. In the cold, healthy machines shake more."""

import pytest
import torch
from safetensors.torch import save_file
from torch import nn

from skerry.learning.simulate.run import run
from skerry.learning.simulate.trial import Trial


def build_model():
    return nn.Sequential(nn.Linear(6, 64), nn.ReLU(), nn.Linear(64, 64), nn.ReLU(), nn.Linear(64, 3))


def rows(seed, count, coldest=-2.0):
    random = torch.Generator().manual_seed(seed)
    labels = torch.multinomial(torch.tensor([0.9, 0.05, 0.05]), count, True, generator=random)
    readings = torch.randn(count, 6, generator=random)
    readings[:, 0] = coldest + (2 - coldest) * torch.rand(count, generator=random)
    readings[:, 1:3] += 2 * (-readings[:, :1]).relu() + 3 * (labels == 1)[:, None]
    readings[:, 3:5] += 3 * (labels == 2)[:, None]
    return readings, labels


def site_data(site):
    return rows(site.index, 4000, coldest=0.3)


def heldout():
    return rows(99, 10_000)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only scarce classes are kept")
def test_a_warm_month_keeps_what_the_parent_knew_of_the_cold(tmp_path):
    torch.manual_seed(0)
    optimizer = torch.optim.Adam((parent := build_model()).parameters(), 0.003)
    for step in range(1000):
        readings, labels = rows(1000 + step, 128)
        optimizer.zero_grad()
        nn.functional.cross_entropy(parent(readings), labels).backward()
        optimizer.step()
    save_file(parent.state_dict(), path := tmp_path / "parent.safetensors")
    readings, labels = heldout()
    found = run(Trial(task=__file__, init_from=str(path), steps=1024, sites=4, budget=12))
    assert found["accuracy"] > 100 * (parent(readings).argmax(1) == labels).float().mean() - 2
