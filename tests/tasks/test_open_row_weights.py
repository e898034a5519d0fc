"""Open bugs: rows count otherwise than the task's loss and contract say."""

import pytest
import torch
from torch import nn
from torch.nn import functional as F

import skerry
from skerry.data.batches import IGNORED, Rows, as_data, take
from skerry.errors import BadInput
from skerry.formats.class_shares import FleetMix
from skerry.learning.recipe import Recipe
from skerry.merge.align.whole.steering import Steering
from skerry.passes.source.task_gradients import TaskGradients
from skerry.passes.whole.choosing import POOL
from skerry.passes.whole.task_source import TaskSource
from skerry.trainer.stepper import Stepper
from tests.tasks.test_ranges import SITES, planned, task_of


def open_case(value, reason):
    return pytest.param(value, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


def gradient(model, loss):
    return torch.cat([each.flatten() for each in torch.autograd.grad(loss, [*model.parameters()])])


@pytest.mark.parametrize("is_spread", [True, open_case(False, "each site divides by its own batch's weights")])
def test_class_weights_count_as_on_the_pooled_rows_wherever_a_fault_is(is_spread):
    torch.manual_seed(0)
    y = (torch.arange(6000) % 30 == 0).long() if is_spread else (torch.arange(6000) < 200).long()
    x, model = torch.randn(6000, 3) + 2 * y[:, None], nn.Linear(3, 2)
    nn.init.zeros_(model.weight), nn.init.zeros_(model.bias)
    loss, of_sites = nn.CrossEntropyLoss(torch.tensor([1.0, 29])), []
    task = task_of(loss=loss, CONTRACT=skerry.Contract(skerry.Classes()))
    task.fleet_mix = lambda: FleetMix((29 / 30, 1 / 30))
    for site, batch in zip(SITES, zip(x.chunk(6), y.chunk(6), strict=True), strict=False):
        model.zero_grad()
        TaskGradients(task, model, Rows(*batch), site).backward(batch)
        of_sites.append(torch.cat([each.grad.flatten() for each in model.parameters()]))
    assert F.cosine_similarity(sum(of_sites), gradient(model, loss(model(x), y)), 0) > 0.95


class OverTime(nn.Linear):
    def __init__(self, axis):
        super().__init__(3, 1)
        self.axis = axis

    def forward(self, windows):
        return super().forward(windows.mean(self.axis))


@pytest.mark.parametrize("time_axis", [1, open_case(0, "the length of the windows is taken for the batch's rows")])
def test_chosen_rows_keep_their_weights_whichever_axis_comes_first(time_axis):
    """The model guesses the mean of targets that are skewed, so its bias has no gradient."""

    def collate(rows):
        return torch.stack([x for x, _ in rows], 1 - time_axis), torch.stack([y for _, y in rows])

    torch.manual_seed(0)
    x, y, model = torch.randn(2000, 5, 3), 10.0 * (torch.arange(2000)[:, None] % 20 == 0), OverTime(time_axis)
    task = task_of(loss=nn.MSELoss(), collate=collate, site_data=lambda _: [*zip(x, y, strict=True)])
    gradients = TaskGradients(task, model, task.site_data(SITES[0]), SITES[0], 64)
    trained = gradients.training_rows
    nn.init.zeros_(model.weight), nn.init.constant_(model.bias, take(trained, torch.arange(len(trained)))[1].mean())
    source, found = TaskSource(gradients, model, 0, None), []
    for visit in range(40):
        source.begin_pass(Steering(visits=visit, furthest=1.0), 64)
        source.backward()
        found.append(model.bias.grad.item())
        source.choose(64, POOL, lambda: True)
    assert abs(sum(found) / len(found)) < 0.8


@pytest.mark.parametrize("loss", [None, open_case(nn.BCEWithLogitsLoss(), "torch's loss gets the targets as written")])
def test_a_missing_flag_pulls_at_no_output_or_the_loss_is_refused(loss):
    torch.manual_seed(0)
    x, flags = torch.randn(2000, 3), torch.randint(-1, 2, (2000, 2)).float()
    hooks = {"build_model": lambda: nn.Linear(3, 2), "site_data": lambda _: (x, flags)}
    try:
        task, model = planned(CONTRACT=skerry.Contract(skerry.Flags()), **hooks, **({"loss": loss} if loss else {}))
    except BadInput:
        assert loss
    else:
        task.meaning.loss(model, (x[:1], torch.tensor([[1.0, -1]]))).backward()
        assert model.bias.grad[0] < 0 and model.bias.grad[1] == 0


@pytest.mark.parametrize("labelled", [1, open_case(0, "its loss is NaN, so each of its rows is tried alone")])
def test_a_batch_without_a_label_costs_no_more_than_another(labelled):
    model, calls = nn.Linear(3, 2), []
    model.register_forward_hook(lambda *_: calls.append(1))
    data = as_data((torch.ones(32, 3), torch.where(torch.arange(32) < labelled, 1, IGNORED)), "site_data()")
    stepper = Stepper(model, Recipe(model, None, None, None), data)
    calls.clear()
    stepper.add(rows := torch.arange(32), take(data, rows))
    assert len(calls) <= 2
