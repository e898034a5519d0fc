"""The root of a squared error weighs it more as it falls. That must not change how the gradient is scaled."""

import pytest
import torch
from torch import nn
from torch.nn import functional as F

from skerry.tasks.conversion import convert, in_spreads, measure_scales
from skerry.tasks.model import layout_of
from skerry.tasks.tracing.layout import traced
from tests.tasks.test_scaling import converted, mlp, rows, train, worst_r2

ROOTS = {
    "plain": lambda outputs, y: F.mse_loss(outputs, y).sqrt(),
    "by hand": lambda outputs, y: ((outputs - y) ** 2).mean() ** 0.5,
    "guarded": lambda outputs, y: torch.sqrt(F.mse_loss(outputs, y) + 1e-6),
    "accumulated": lambda outputs, y: F.mse_loss(outputs, y).sqrt() / 4,
}


def trained_r2(loss, spreads):
    def data(count, seed):
        x, y = rows(count, seed)
        return x, (y - torch.tensor([2000.0, 0.004])) / torch.tensor([800.0, 0.001]) * torch.tensor(spreads)

    torch.manual_seed(0)
    model, (x, y) = train(converted(mlp()), lambda model, x, y: loss(model(x), y), 200, data), data(500, 999)
    return worst_r2(model(x), y)


@pytest.mark.parametrize("spreads", [(20.0, 20.0), (70.0, 70.0), (1e7, 1e7), (300.0, 0.01)], ids=str)
@pytest.mark.parametrize("name", ROOTS)
def test_a_root_trains_in_any_units(name, spreads):
    assert trained_r2(ROOTS[name], spreads) > 0.99


@pytest.mark.parametrize("spreads", [(600.0, 600.0), (600.0, 30.0)], ids=str)
def test_a_roots_gradient_is_that_of_standardised_targets_so_weight_decay_keeps_its_strength(spreads):
    def loss(model, batch):
        return ROOTS["plain"](model(batch[0]), batch[1])

    torch.manual_seed(0)
    model, x, y = nn.Linear(2, 2), torch.randn(4000, 2), torch.randn(4000, 2)
    (wanted,) = torch.autograd.grad(loss(model, (x, y)), model.weight)
    measure_scales(convert(model, traced(layout_of(model), model)), loss, [batch := (x, y * torch.tensor(spreads))] * 3)
    (found,) = torch.autograd.grad(loss(model, batch), model.weight)
    torch.testing.assert_close(found, wanted, rtol=0.2, atol=0.01)


def test_so_does_a_root_beside_an_absolute_error():
    assert trained_r2(lambda outputs, y: ROOTS["plain"](outputs, y) + F.l1_loss(outputs, y), (70.0, 70.0)) > 0.99


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a mean's root, or a whole part of it, is known")
def test_so_does_a_root_with_any_weight():
    assert trained_r2(lambda outputs, y: 0.7 * F.mse_loss(outputs, y).sqrt(), (50.0, 50.0)) > 0.99


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a batch without a masked row shows a square")
def test_so_does_a_square_by_hand_that_masks_rare_rows():
    def loss(outputs, y):
        return ((outputs - y) ** 2 * (y[:, :1] < 900)).mean()

    assert trained_r2(loss, (300.0, 300.0)) > 0.99


@pytest.mark.parametrize("name", ROOTS)
def test_aligning_gets_one_value_and_one_gradient_of_a_root_in_any_units(name):
    def loss(model, batch):
        return ROOTS[name](model(batch[0]), batch[1])

    found = []
    for unit in (30, 10_000):
        torch.manual_seed(0)
        model, batch = nn.Linear(2, 2), (torch.randn(400, 2), torch.randn(400, 2) * torch.tensor([unit, 10]))
        measure_scales(convert(model, traced(layout_of(model), model)), loss, [batch] * 3)
        with in_spreads(model):
            found.append((value := loss(model, batch), *torch.autograd.grad(value, model.weight)))
    torch.testing.assert_close(*found, rtol=1e-3, atol=1e-5)
