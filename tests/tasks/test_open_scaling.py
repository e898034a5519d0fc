"""Known issues of raw targets. Each has a row in the README."""

import pytest
import torch
from torch import nn
from torch.nn import functional as F

from skerry.errors import BadInput
from tests.tasks.test_exact_scaling import r2
from tests.tasks.test_ranges import mended, planned, shipped
from tests.tasks.test_tracing import Net

L = nn.Linear


def mlp(depth=1):
    return nn.Sequential(L(3, 32), nn.ReLU(), *(x for _ in range(depth) for x in (L(32, 32), nn.ReLU())), L(32, 1))


def rows(seed, mean=400, spread=150):
    x = torch.randn(2000, 3, generator=torch.Generator().manual_seed(seed))
    return x, mean + spread * (x[:, :1].tanh() + 0.4 * x[:, 1:2])


def score_with_any_printed_line(build, data):
    hooks = {"build_model": build, "site_data": lambda site: data(site.index)}
    try:
        built = planned(**hooks)
    except BadInput:
        built = planned(**mended(**hooks))
    return r2(shipped(*built, data=data)(data(99)[0]), data(99)[1])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the printed range shifts the masked zeros")
def test_a_model_that_masks_its_output_trains_with_the_printed_line():
    def data(seed):
        x, y = rows(seed)
        return x, y * (x[:, 2:] > -0.7)

    assert score_with_any_printed_line(lambda: Net(lambda m, x: m.net(x) * (x[:, 2:] > -0.7), net=mlp()), data) > 0.95


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the printed range scales the output a second time")
def test_a_deep_model_that_scales_its_own_output_trains():
    assert score_with_any_printed_line(lambda: Net(lambda m, x: m.net(x) * 150 + 400, net=mlp(4)), rows) > 0.95


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the constant also takes out the loss's own factor")
def test_a_sum_takes_the_same_step_on_raw_targets_as_on_standard_ones():
    def length(spread):
        task, model = planned(
            build_model=mlp,
            site_data=lambda site: rows(site.index, 0, spread),
            loss=lambda model, batch: F.mse_loss(model(batch[0]), batch[1], reduction="sum"),
        )
        task.meaning.loss(model, [each[:32] for each in rows(0, 0, spread)]).backward()
        return float(torch.cat([each.grad.flatten() for each in model.parameters()]).norm())

    assert length(200) > length(1) / 3


@pytest.mark.xfail(strict=True, raises=BadInput, reason="the part meets the far values before the clamp does")
def test_the_printed_clamp_is_accepted_when_the_loss_also_calls_a_part():
    def data(site):
        x, y = rows(site.index, 0, 1)
        return (1000 + 10 * x).index_put((torch.arange(0, 2000, 40), torch.tensor(2)), torch.tensor(-9999.0)), y

    def loss(model, batch):
        return 0.01 * model[0](batch[0]).square().mean() + F.mse_loss(model(batch[0]), batch[1])

    planned(**mended(build_model=mlp, site_data=data, loss=loss))
