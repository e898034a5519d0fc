"""The loss that aligning steers by must not depend on the targets' units."""

import pytest
import torch
from torch import nn
from torch.nn import functional as F

from skerry.data.batches import Rows
from skerry.formats.plan import TrainingPlan
from skerry.learning.align.judging import Judging
from skerry.learning.align.task_gradients import TaskGradients
from skerry.tasks.conversion import convert, in_spreads, measure_scales, scalers_of
from skerry.tasks.loading import SiteInfo, load_task
from skerry.tasks.model import layout_of, load_state, state_of
from skerry.tasks.tracing.layout import traced
from skerry.trainer.tree import flatten, unflatten
from tests.merge import verdicts

LOSSES = {
    "squared": lambda model, batch: F.mse_loss(model(batch[0]), batch[1]),
    "absolute": lambda model, batch: F.l1_loss(batch[1], model(batch[0])),
    "squared by hand": lambda model, batch: (batch[1] - model(batch[0])).square().mean(),
    "absolute by hand": lambda model, batch: (model(batch[0]) - batch[1]).abs().mean(),
    "one by one": lambda model, batch: sum(map(F.mse_loss, model(batch[0]).unbind(1), batch[1].unbind(1))),
}


def measured(unit, loss):
    """The first target is noise. The second is the second feature."""
    torch.manual_seed(0)
    model, features = nn.Linear(2, 2), torch.randn(4000, 2)
    batch = features, torch.stack([unit * torch.randn(4000), features[:, 1]], 1)
    measure_scales(convert(model, traced(layout_of(model), model)), loss, [batch] * 3)
    return model, batch


@pytest.mark.parametrize("name", LOSSES)
def test_a_loss_has_one_value_in_any_units_and_keeps_its_gradient(name):
    loss, values = LOSSES[name], []
    for unit in (100, 10_000):
        model, batch = measured(unit, loss)
        if unit > 100:  # as after a restart
            seen, state = flatten(scalers_of(model)[-1].state_dict()), state_of(model)
            model = convert(nn.Linear(2, 2), layout_of(model))
            load_state(model, state)
            scalers_of(model)[-1].load_state_dict(unflatten(seen))
        expected = torch.autograd.grad(loss(model, batch), model.weight)
        with in_spreads(model):
            torch.testing.assert_close(torch.autograd.grad(value := loss(model, batch), model.weight), expected)
            with torch.no_grad():
                values += [value.item(), loss(model.eval(), batch).item()]
        assert loss(model, batch).item() > 10
    assert values == pytest.approx([values[0]] * 4, rel=1e-3) and values[0] < 5


@pytest.mark.parametrize("error", ["squared", "squared by hand"])
def test_a_penalty_beside_the_error_keeps_its_gradient(error):
    def loss(model, batch):
        return LOSSES[error](model, batch) + 1000 * (model(batch[0]) - batch[0]).relu().mean()

    model, batch = measured(1000, loss)
    expected = torch.autograd.grad(loss(model, batch), model.weight)
    with in_spreads(model):
        torch.testing.assert_close(torch.autograd.grad(loss(model, batch), model.weight), expected)


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize(("slope", "improves"), [(1.0, True), (0.0, False)])
def test_the_seal_sees_a_small_target_beside_a_large_one(slope, improves, is_restarted):
    model, batch = measured(1000, LOSSES["squared"])
    if is_restarted:
        scalers_of(model)[-1].slopes, scalers_of(model)[-1].trained_batches = None, 0
    states, (noise, other) = {}, (0.1, 0.15) if improves else (0.15, 0.1)
    for name, weight in {"average": [[noise, 0], [0, 0.5]], "final": [[other, 0], [0, slope]]}.items():
        model.weight.data, model.bias.data = torch.tensor(weight), torch.zeros(2)
        states[name] = state_of(model)
    site = SiteInfo(0, 4, "a", "", 0)
    gradients = TaskGradients(load_task("skerry.tasks.tiny"), model, Rows(*batch), site)
    withheld = Judging(site, 4000, TrainingPlan(1, 32, 1.0, least_rows=16), model, states).by_task(gradients)
    assert verdicts.improves(withheld) == improves and (withheld.saving > 0.05 if improves else withheld.saving < -0.05)


def test_a_derivative_that_a_loss_takes_in_eval_mode_is_in_raw_units():
    model, (features, _) = measured(10_000, LOSSES["squared"])
    row = features[:1].clone().requires_grad_()
    (slopes,) = torch.autograd.grad(model.eval()(row)[0, 0], row)
    assert float(slopes.sum()) == pytest.approx(float((model(row + 1) - model(row))[0, 0].detach()), rel=1e-3)


def test_a_loop_that_stays_in_eval_mode_gets_the_same_gradient():
    model, batch = measured(10_000, loss := LOSSES["squared"])
    training, evaluating = (torch.autograd.grad(loss(model.train(mode), batch), model.weight) for mode in (True, False))
    torch.testing.assert_close(evaluating, training)
