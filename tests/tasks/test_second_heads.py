"""A head that no raw target reaches learns as it does in the plain program, whatever the targets' unit."""

from contextlib import nullcontext

import pytest
import torch
from torch.nn import functional as F

import skerry
from skerry.tasks.scaling.loss_scale import LossScale
from tests.tasks.test_exact_scaling import first, mlp, plain_twin, r2
from tests.tasks.test_ranges import planned, shipped
from tests.tasks.test_tracing import Net


def rows(seed, unit):
    x = torch.randn(2000, 3, generator=torch.Generator().manual_seed(seed))
    return x, unit * (2 + x[:, :1].tanh() + 0.4 * x[:, 1:2])


def with_faults(model, batch):
    level, fault = model(batch[0])
    return F.mse_loss(level, batch[1]) + F.binary_cross_entropy_with_logits(fault, (batch[0][:, 2:] > 0).to(fault))


def apart():
    return Net(lambda m, x: (m.a(x), m.b(x)), a=mlp(), b=mlp())


def two_headed(unit, build=apart, **hooks):
    hooks |= {"CONTRACT": skerry.Contract(skerry.Quantities(), outputs=first), "loss": with_faults}
    return planned(build_model=build, site_data=lambda site: rows(site.index, unit), **hooks)


@pytest.mark.parametrize(
    ("unit", "hooks"),
    [
        (6e5, {}),
        (200, {"build_optimizer": lambda x: torch.optim.Adam(x, 3e-3, weight_decay=1e-4)}),
        (0.01, {"build_optimizer": lambda x: torch.optim.SGD(x, 0.02, 0.9)}),
    ],
    ids=["watts", "kilowatts and weight decay", "small targets and SGD"],
)
def test_a_head_that_no_target_reaches_learns_in_any_unit_of_the_targets(unit, hooks):
    x, y = rows(99, unit)
    level, fault = shipped(*two_headed(unit, **hooks), data=lambda seed: rows(seed, unit))(x)
    assert r2(level, y) > 0.9 and ((fault > 0) == (x[:, 2:] > 0)).float().mean() > 0.9


def wrapped():
    return skerry.Standardized(apart(), targets=[(0, 2400)])


@pytest.mark.parametrize("is_loop", [False, True])
@pytest.mark.parametrize("build", [apart, wrapped])
def test_such_a_head_gets_the_plain_programs_gradient(build, is_loop):
    (task, model), batch = two_headed(600, build), rows(50, 600)
    with LossScale.of(model).in_loop(model, None) if is_loop else nullcontext():
        task.meaning.loss(model, batch).backward()
    with_faults(plain := plain_twin(task, model), [each.double() for each in batch]).backward()
    for ours, theirs in zip(*(getattr(x, "model", x).b.parameters() for x in (model, plain)), strict=True):
        torch.testing.assert_close(ours.grad, theirs.grad.float(), rtol=1e-2, atol=1e-5)


def test_a_head_for_a_standard_target_beside_a_raw_one_is_divided_like_it():
    def data(seed):
        return rows(seed, 1)[0], torch.cat([rows(seed, 600)[1], rows(seed, 1)[1] - 2], 1)

    task, model = planned(
        build_model=lambda: Net(lambda m, x: torch.cat([m.a(x), m.b(x)], 1), a=mlp(), b=mlp()),
        site_data=lambda site: data(site.index),
    )
    task.meaning.loss(model, data(50)).backward()
    assert max(each.grad.abs().max() for each in model.parameters()) < 10
