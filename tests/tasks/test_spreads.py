"""The loss that aligning steers by must not depend on the targets' units."""

import pytest
import torch
from msgspec.structs import replace
from torch import nn
from torch.nn import functional as F

import skerry
from skerry.data.batches import Rows
from skerry.formats.plan import TrainingPlan
from skerry.passes.judge.judging import Judging
from skerry.passes.source.task_gradients import TaskGradients
from skerry.tasks.conversion import convert, in_spreads, release, scalers_of
from skerry.tasks.loading import SiteInfo, load_task
from skerry.tasks.model import initial_model, layout_of, load_state, note_loss, state_of
from skerry.tasks.objective import Objective
from skerry.trainer.tree import flatten, unflatten
from tests.merge import verdicts
from tests.tasks.test_ranges import task_of

LOSSES = {"default": {}, "squared": {"loss": nn.MSELoss()}, "absolute": {"loss": F.l1_loss}}


def as_earlier(task, model):
    """The model as a site has it that goes on with a plan of 0.14.0."""
    layout, state = layout_of(model), state_of(model)
    task.planned = layout.with_scalings(replace(each, raw_loss=False, gain=0.0) for each in layout.scalings)
    release(model)
    load_state(convert(model, task.planned), state)
    note_loss(task, model)
    return model


def measured(unit, name="default", other=1):
    """The first target is noise. The second is the second feature. Only an earlier run balances torch's losses."""
    torch.manual_seed(0)
    features = torch.randn(4000, 2)
    batch = features, torch.stack([unit * torch.randn(4000), other * features[:, 1]], 1)
    task = task_of(build_model=lambda: nn.Linear(2, 2), site_data=lambda _: batch, **LOSSES[name])
    model = initial_model(task_of(build_model=lambda: nn.Linear(2, 2), site_data=lambda _: batch), 0)
    return model if name == "default" else as_earlier(task, model), batch, task.meaning


@pytest.mark.parametrize("name", LOSSES)
def test_a_loss_has_one_value_and_one_gradient_in_any_units(name):
    values, gradients = [], []
    for unit in (100, 10_000):
        model, batch, objective = measured(unit, name)
        gradients += torch.autograd.grad(objective.loss(model, batch), model.weight)
        with in_spreads(model):
            gradients += torch.autograd.grad(value := objective.loss(model, batch), model.weight)
            with torch.no_grad():
                values += [value.item(), objective.loss(model.eval(), batch).item()]
                values += [objective.row_losses(model, batch).mean().item()] if name == "default" else []
        assert objective.loss(model, batch).item() > 10
    assert values == pytest.approx([values[0]] * len(values), rel=1e-3) and values[0] < 5
    torch.testing.assert_close(gradients, gradients[:1] * 4, rtol=1e-3, atol=1e-5)


@pytest.mark.parametrize(("slopes", "loss"), [((1.0, 1.0), F.l1_loss), ((0.0, 50.0), lambda *x: F.mse_loss(*x).sqrt())])
def test_a_run_of_an_earlier_release_keeps_the_slopes_that_it_found(slopes, loss):
    (model, (x, y), _), plain = measured(1000, other=1000), nn.Linear(2, 2)
    model.weight.data.zero_(), model.bias.data.zero_()
    plain.load_state_dict(model.state_dict())
    scaler = scalers_of(model)[-1]
    scaler.load_state_dict(unflatten(flatten({"slopes": slopes, "batches": 9, "has_target": True, "by_hand": []})))
    wanted = torch.autograd.grad(loss(plain(x), (y - scaler.values[0]) / scaler.values[1]), plain.weight)
    found = Objective("quantities", lambda model, _: loss(model(x), y)).loss(model, None)
    torch.testing.assert_close(torch.autograd.grad(found, model.weight), wanted, rtol=0.2, atol=0.02)


def test_a_run_of_an_earlier_release_goes_on_giving_its_loss_the_inner_model_and_standardised_rows():
    def build_model():
        return skerry.Standardized(nn.Linear(2, 2), [(0, 400)], [(0, 4000)])

    x, y = 400 * torch.rand(64, 2), 4000 * torch.rand(64, 2)
    model = initial_model(task_of(build_model=build_model, site_data=lambda _: (x, y)), 0)
    task = task_of(build_model=build_model, loss=lambda inner, rows: F.l1_loss(rows[0] @ inner.weight.T, rows[1]))
    weight = as_earlier(task, model).model.weight
    found, wanted = task.meaning.loss(model, (x, y)), F.l1_loss((x / 100 - 2) @ weight.T, y / 1000 - 2)
    torch.testing.assert_close(*([each, *torch.autograd.grad(each, weight)] for each in (found, wanted)))
    assert task.meaning.loss(task.build_model(), (x, y)) < 10


@pytest.mark.parametrize(("slope", "improves"), [(1.0, True), (0.0, False)])
def test_the_seal_sees_a_small_target_beside_a_large_one(slope, improves):
    model, batch, _ = measured(1000)
    states, (noise, other) = {}, (0.1, 0.15) if improves else (0.15, 0.1)
    for name, weight in {"average": [[noise, 0], [0, 0.5]], "final": [[other, 0], [0, slope]]}.items():
        model.weight.data, model.bias.data = torch.tensor(weight), torch.zeros(2)
        states[name] = state_of(model)
    site = SiteInfo(0, 4, "a", "", 0)
    gradients = TaskGradients(load_task("skerry.tasks.tiny"), model, Rows(*batch), site)
    withheld = Judging(site, 4000, TrainingPlan(1, 32, 1.0, least_rows=16), model, states).by_task(gradients)
    assert verdicts.improves(withheld) == improves and (withheld.saving > 0.05 if improves else withheld.saving < -0.05)


def test_a_derivative_that_a_loss_takes_in_eval_mode_is_in_raw_units():
    model, (features, _), _ = measured(10_000)
    row = features[:1].clone().requires_grad_()
    (slopes,) = torch.autograd.grad(model.eval()(row)[0, 0], row)
    assert float(slopes.sum()) == pytest.approx(float((model(row + 1) - model(row))[0, 0].detach()), rel=1e-3)


def test_a_loop_that_stays_in_eval_mode_gets_the_same_gradient():
    model, batch, objective = measured(10_000)
    training, evaluating = (
        torch.autograd.grad(objective.loss(model.train(mode), batch), model.weight) for mode in (True, False)
    )
    torch.testing.assert_close(evaluating, training)
