"""Known issues of raw targets. Each has a row in the README."""

import pytest
import torch
from torch import nn
from torch.nn import functional as F

import skerry
from skerry.errors import BadInput
from skerry.tasks.conversion import scalers_of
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it feeds no last layer, so its gradient is divided")
def test_a_learned_weight_of_a_term_gets_the_plain_programs_gradient():
    def build():
        model = Net(lambda m, x: m.net(x), net=mlp())
        model.log_weight = nn.Parameter(torch.zeros(()))
        return model

    def loss(model, batch):
        return F.mse_loss(model(batch[0]), batch[1]) + (model.log_weight - 1).square()

    task, model = planned(build_model=build, site_data=lambda site: rows(site.index), loss=loss)
    task.meaning.loss(model, rows(0)).backward()
    assert float(model.log_weight.grad) == pytest.approx(-2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the wrapper's outputs show which head is which")
def test_a_wrapped_second_head_that_the_loss_calls_gets_the_plain_programs_gradient():
    def build():
        return skerry.Standardized(Net(lambda m, x: m.a(x), a=mlp(), b=L(3, 1)), targets=[(100, 700)])

    def loss(model, batch):
        return F.mse_loss(model(batch[0]), batch[1]) + model.model.b(model.inputs(batch[0])).mean()

    task, model = planned(build_model=build, site_data=lambda site: rows(site.index), loss=loss)
    task.meaning.loss(model, rows(0)).backward()
    assert float(model.model.b.bias.grad) == pytest.approx(1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="flat windows pass for a table")
def test_the_padding_of_flat_windows_sets_no_scale():
    def windows(site):
        z = torch.randn(2000, 4, 2, generator=torch.Generator().manual_seed(site.index))
        is_real = torch.arange(4) >= torch.arange(2000)[:, None] % 3
        return ((torch.tensor([690, 50]) + torch.tensor([6, 0.03]) * z) * is_real[..., None]).flatten(1), z[:, -1, 1:]

    def forward(m, x):
        return m.head(sum(m.cell(step) * step.any(1, keepdim=True) for step in x.split(2, 1)))

    _, model = planned(build_model=lambda: Net(forward, cell=L(2, 8), head=L(8, 1)), site_data=windows)
    assert scalers_of(model)[0].values[1, 1] < 1
