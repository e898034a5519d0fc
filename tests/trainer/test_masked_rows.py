"""The trial of standardising, on rows that the loss leaves out."""

import math

import pytest

from skerry.errors import BadInput
from skerry.tasks.loading import SiteInfo, load_task
from skerry.tasks.model import initial_model
from skerry.trainer.proof import is_better_unscaled, sampled

TASK = """
import torch
from torch import nn

def build_model():
    return nn.Sequential(nn.Linear(2, 32), nn.ReLU(), nn.Linear(32, 1))

def site_data(site):
    z = torch.randn(4000, 2, generator=torch.Generator().manual_seed(0))
    x = torch.tensor([8.0, 1400]) + torch.tensor([3.0, 200]) * z
    x[::5, 0] = 65535
    return x, 1500 + 600 * z.sum(1, keepdim=True)

def loss(model, batch):
    x, y = batch
    known = (x != 65535).all(1)
    return nn.functional.mse_loss(model(x)[known], y[known])
"""


@pytest.mark.xfail(strict=True, raises=BadInput, reason="the trial's R² counts rows that the loss never trains on")
def test_a_loss_that_leaves_out_rows_with_a_code_is_not_refused(tmp_path):
    (path := tmp_path / "task.py").write_text(TASK)
    model = initial_model(task := load_task(path), 0)
    data = task.site_data(SiteInfo(0, 1, "site-0", "", 0))
    assert not is_better_unscaled(task, model, task.objective(model, data), sampled(data), math.inf)
