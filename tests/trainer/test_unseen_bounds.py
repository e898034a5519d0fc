"""A bound on a standardised layer must be refused, or hold for the weights that users get."""

import pytest
import torch

import skerry
from skerry.errors import BadInput
from skerry.tensors.scales import fold
from skerry.trainer import jobs
from skerry.trainer.daemon_link import Stopped
from skerry.trainer.initial import site_task
from tests.trainer.lone_site import LoneSite

BOUND = 0.05
TASK = f"""
import torch

def build_model():
    model = torch.nn.Linear(4, 1)
    torch.nn.init.zeros_(model.weight)
    return model

def site_data(site):
    x = torch.randn(640, 4, generator=torch.Generator().manual_seed(0))
    return x, 300 * (x[:, :1] - x[:, 1:2])

def build_optimizer(parameters):
    optimizer = torch.optim.Adam(parameters, lr=0.001)
    optimizer.register_step_post_hook(lambda *_: parameters[0].data.clamp_(-{BOUND}, {BOUND}))
    return optimizer
"""


def by_the_task(bundle):
    jobs.train(bundle, "cpu")


def by_a_loop_that_reaches_it_after_fifty_batches(bundle):
    task = site_task(bundle)
    model, rows = task.build_model(), task._module.site_data(None)
    optimizer, batches = torch.optim.Adam(model.parameters()), list(zip(*(p.split(16) for p in rows), strict=True))
    with skerry.join(bundle, model, optimizer, rows=640) as run:
        for features, targets in run.batches(batches):
            optimizer.zero_grad()
            torch.nn.functional.mse_loss(model(features), targets).backward()
            optimizer.step()
            model.weight.data.clamp_(-BOUND, BOUND)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bounds are looked for only in a loop's first 31 batches")
@pytest.mark.parametrize("train", [by_the_task, by_a_loop_that_reaches_it_after_fifty_batches])
def test_a_bound_on_a_standardised_layer_is_refused_or_holds_in_raw_units(tmp_path, monkeypatch, train):
    (tmp_path / "task.py").write_text(TASK)
    monkeypatch.setattr(torch, "set_flush_denormal", bool)
    site = LoneSite(tmp_path, monkeypatch, tmp_path / "task.py", steps=400)
    site.stop_at = 120
    with pytest.raises((BadInput, Stopped)) as ending:
        train(site.bundle)
    if "to a bound" not in str(ending.value):
        shipped, _ = fold(site.bundle.plan.layout, site.last().weights)
        assert abs(shipped["weight"]).max() <= 1.01 * BOUND
