"""A member chooses the rows of its next pass by their errors, and its gradient stays that of all its rows."""

import math

import numpy as np
import pytest
import torch
from torch import nn

from skerry.data.batches import IGNORED, Rows, as_data, take
from skerry.data.sifting import shuffled_draws
from skerry.formats.class_shares import FleetMix
from skerry.formats.whole import CodingSettings, WholeSettings
from skerry.merge.align.whole.gradients import read
from skerry.merge.align.whole.steering import Steering
from skerry.passes.source.task_gradients import TaskGradients
from skerry.passes.whole.choosing import POOL, Pool
from skerry.passes.whole.member import Member
from skerry.passes.whole.replica import Replica
from skerry.passes.whole.task_source import TaskSource
from skerry.tasks.loading import SiteInfo
from tests.trainer.test_bad_rows import task_with

ROWS, VISIT = 4000, 128


def rare_faults(every=50, wrong=0.0, unknown=0.0):
    torch.manual_seed(0)
    labels = (torch.arange(ROWS) % every == 0) * torch.randint(1, 3, (ROWS,))
    features = torch.randn(ROWS, 3) + 2 * labels[:, None]
    labels = torch.where(torch.rand(ROWS) < wrong, torch.randint(3, (ROWS,)), labels)
    return features, labels.masked_fill(torch.rand(ROWS) < unknown, IGNORED)


def cautious(kind=nn.Linear):
    """It takes every row for a healthy one."""
    model = kind(3, 3)
    model.weight.data *= 0.1
    model.bias.data = torch.tensor([5.0, 0, 0])
    return model


def source_of(data, model, loss=None):
    task = task_with(loss)
    task.kind = "classes" if loss else task.kind
    task.fleet_mix = lambda: FleetMix((0.9, 0.05, 0.05))
    gradients = TaskGradients(task, model, data, SiteInfo(0, 600, "a", "", 0), VISIT)
    return gradients, TaskSource(gradients, model, 0, None)


def errors(data, model, pool=POOL, progress=1.0, loss=None):
    """Of 300 passes' gradients, against the length of the one on all rows that train. And that of their mean loss."""
    gradients, source = source_of(data, model, loss)
    model.zero_grad()
    true_loss = gradients.backward(take(gradients.training_rows, torch.arange(len(gradients.training_rows))))
    true, found, losses = model.weight.grad.clone(), [], []
    for visit in range(301):
        assert source.begin_pass(Steering(visits=visit, furthest=progress), VISIT) == VISIT
        loss = source.backward()
        found.append((model.weight.grad - true).flatten() / true.norm())
        pooled = source.choose(VISIT, pool, lambda: True)
        losses.append((pooled if pooled.rows else loss).mean)
    return torch.stack(found[1:]), sum(losses) / len(losses) / true_loss - 1


@pytest.mark.parametrize(
    "faults", [{}, {"every": 7}, {"wrong": 0.05}, {"unknown": 0.5}], ids=["rare", "common", "wrong", "unknown"]
)
def test_a_last_pass_has_the_plain_gradient_and_loss_with_far_less_noise(faults):
    data, model = Rows(*rare_faults(**faults)), cautious()
    (found, loss), (plain, _) = errors(data, model), errors(data, model, pool=1)
    assert found.mean(0).norm() < 0.01 and abs(loss) < 0.01
    assert found.norm() < plain.norm() / 2


def test_so_has_any_pass_of_a_regression_with_outliers_to_one_side():
    features, labels = rare_faults()
    data, model = Rows(features, 0.1 * torch.randn(ROWS, 3) + 10 * labels[:, None]), nn.Linear(3, 3)
    model.weight.data *= 0.1
    model.bias.data *= 0.1
    (found, loss), (plain, _) = errors(data, model, progress=0.0), errors(data, model, pool=1)
    assert found.mean(0).norm() < 0.01 and abs(loss) < 0.01 and found.norm() < plain.norm() / 2


def test_rows_that_cannot_be_read_are_never_chosen_and_spoil_no_others():
    features, labels = rare_faults()
    features[3::40] = math.nan
    data, model = as_data((features, labels), "rows"), cautious()
    draws, row_losses = shuffled_draws(data, VISIT, [0]), source_of(data, model)[0].row_losses
    pool = Pool.scored(data, draws, torch.no_grad()(row_losses), POOL, lambda: True)
    assert 0.95 * POOL * VISIT < len(pool.numbers) < POOL * VISIT
    losses = nn.functional.cross_entropy(model(features[pool.numbers]), labels[pool.numbers], reduction="none")
    assert pool.losses == pytest.approx(losses.tolist(), rel=1e-4)


def test_no_row_is_chosen_twice_and_every_one_can_be():
    losses = np.r_[np.full(10, 9.0), np.zeros(590)]
    chosen = [Pool(torch.arange(600), losses).chosen(2, 50, (seed,), "classes", 1.0) for seed in range(200)]
    numbers = [{*first.numbers.tolist(), *second.numbers.tolist()} for first, second in chosen]
    assert all(len(each) == 100 and each >= {*range(10)} for each in numbers) and len(set().union(*numbers)) == 600


@pytest.mark.parametrize(("progress", "near"), [(0.0, 2.5), (0.8, 1.5), (1.0, 1.0)])
def test_near_misses_count_for_more_until_the_end_and_far_ones_never(progress, near):
    """A row that stays wrong is chosen in every pass, and must not count for more than if it came in turn."""
    losses = np.r_[np.full(10, 9.0), np.full(10, 1.0), np.full(580, 0.01)]
    (batch,) = Pool(torch.arange(600), losses).chosen(1, 100, (0,), "classes", progress)
    counts = torch.zeros(600).index_add(0, batch.numbers, batch.weights) * 600 / 100
    assert counts[:10].tolist() == pytest.approx([1.0] * 10)
    assert counts[10:20].min() >= 0.999 * near and counts[10:20].max() <= near**1.5 * 1.25


@pytest.mark.parametrize("pool_rows", [100, 150, 300])
def test_a_near_miss_counts_the_same_however_many_rows_a_site_can_score(pool_rows):
    """Or a quick site with many rows would count for more than its share."""

    def counts(rows):
        losses = np.tile(np.r_[1.0, np.full(9, 0.01)], rows // 10)
        chosen = (Pool(torch.arange(rows), losses).chosen(1, 100, (seed,), "classes", 0.0)[0] for seed in range(200))
        return sum(torch.zeros(2).index_add(0, (each.numbers % 10 == 0).long(), each.weights) for each in chosen)

    assert counts(pool_rows).tolist() == pytest.approx(counts(POOL * 100).tolist(), rel=0.02)


def focal(model, batch):
    """With a penalty on the weights, and a term that the labels say nothing of."""
    losses = nn.functional.cross_entropy(outputs := model(batch[0]), batch[1], reduction="none")
    return (
        (losses * -torch.expm1(-losses)).mean() + 0.01 * model.weight.square().sum() + 0.001 * outputs.square().mean()
    )


def test_any_pass_has_the_gradient_of_a_tasks_own_loss_with_far_less_noise():
    data, model = Rows(*rare_faults()), cautious()
    (found, loss), (plain, _) = errors(data, model, progress=0.0, loss=focal), errors(data, model, 1, loss=focal)
    assert found.mean(0).norm() < 0.03 and abs(loss) < 0.08 and found.norm() < plain.norm() / 2


class Centred(nn.Linear):
    def forward(self, rows):
        return super().forward(rows - rows.mean(0))


def by_class_weights(model, batch):
    return nn.functional.cross_entropy(model(batch[0]), batch[1], torch.tensor([1.0, 9, 9]))


def root(model, batch):
    return nn.functional.cross_entropy(model(batch[0]), batch[1]).sqrt()


def member_of(data, model, loss=None):
    gradients, source = source_of(data, model, loss)
    return gradients, Member(Replica(model, WholeSettings()), source, CodingSettings(), ROWS, 48, cells=2)


@pytest.mark.parametrize(
    ("model", "loss", "chooses"),
    [
        (cautious, None, True),
        (cautious, focal, True),
        (lambda: nn.Sequential(nn.BatchNorm1d(3), cautious()), None, True),
        (cautious, by_class_weights, False),
        (cautious, root, False),
        (lambda: cautious(Centred), None, False),
    ],
    ids=["plain", "own loss", "BatchNorm", "class weights", "root", "centred"],
)
def test_only_what_mixes_the_rows_of_a_batch_gets_them_in_turn(model, loss, chooses):
    (gradients, member), shares = member_of(Rows(*rare_faults()), model(), loss), []
    backward = gradients.backward
    gradients.backward = lambda batch: shares.append(float((batch[1] > 0).float().mean())) or backward(batch)
    for visit in range(20):
        assert member.send(Steering(visits=visit), VISIT)
        member.choose_rows()
        assert member.reading().trained.rows
    assert (np.mean(shares) > 0.08) if chooses else (np.mean(shares) < 0.03)


def test_batchnorm_measures_the_sites_own_mix_while_rows_are_chosen():
    """The chosen faults would raise the mean by 0.3."""
    data, model = Rows(*rare_faults()), nn.Sequential(nn.BatchNorm1d(3), cautious())
    (_, member), block, found = member_of(data, model), Replica(model, WholeSettings()).blocks[-1], []
    for visit in range(30):
        found.append(read(block, member.send(Steering(visits=visit), VISIT)[-1])[0, :3])
        member.choose_rows()
    assert -np.mean(found, 0) == pytest.approx(data.features.mean(0).tolist(), abs=0.06)


def test_a_slow_member_chooses_only_as_many_as_it_had_time_for_and_stops_in_time():
    _, member = member_of(Rows(*rare_faults()), cautious())
    member.send(Steering(), 8 * VISIT, has_time=lambda: False)
    member.choose_rows(iter([True, True, False]).__next__)
    assert member.reading().trained.rows == 3 * VISIT


@pytest.mark.parametrize(("size", "wants_larger"), [(0.3, True), (30.0, False)])
def test_a_member_tries_larger_matrices_and_leaves_its_model_as_it_was(size, wants_larger):
    torch.manual_seed(0)
    labels, model = torch.arange(ROWS) % 3, nn.Linear(3, 3)
    model.weight.data = size * torch.eye(3)
    _, member = member_of(Rows(torch.eye(3)[labels] + torch.randn(ROWS, 3), labels), model)
    member.send(Steering(), VISIT, present=((2, 0.01),) * wants_larger)
    member.score_view()
    said = member.reading()
    assert said.enlarged.rows == said.withheld.rows and (said.enlarged.sum < said.withheld.sum) == wants_larger
    assert model.weight.equal(size * torch.eye(3)) and said.has_classes and said.lacks_a_class == wants_larger
