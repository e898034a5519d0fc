"""The rows of `site_heldout()` overrule a gain that only twins of the training rows show, and nothing else."""

import copy
import itertools
from types import SimpleNamespace
from unittest.mock import MagicMock, Mock

import msgspec
import numpy as np
import pytest
import torch
from torch import nn

from skerry.data.batches import Rows, in_order
from skerry.formats.plan import TrainingPlan
from skerry.formats.withheld import Withheld, pool
from skerry.learning.align.task_gradients import TaskGradients
from skerry.tasks.loading import SiteInfo, Task
from skerry.tasks.model import state_of
from skerry.trainer.aligning import judging
from tests.trainer.test_judging import Stream, linear, one_class
from tests.trainer.test_loop_gradients import drive, gradients_of

SITES, RULE = 4, np.random.default_rng(0).normal(size=(12, 4))


def slow_log(form, rows, seed):
    """A state lasts 8 readings, and has one noisy label."""
    random, line = np.random.default_rng(seed), np.arange(rows + (form == "windows"))
    states, which = random.normal(size=(rows, 32)), line // 8 if form == "windows" else line // 48 * 6 + line % 6
    labels = (states[:, :12] @ RULE + 2.5 * random.normal(size=(rows, 4))).argmax(1)
    which = random.permutation(which) if form == "shuffled" else which
    readings = states[which] + random.normal(0, 0.3 if form == "shuffled" else 0.1, (len(which), 32))
    if form == "fast":
        readings[:, 12:] = random.normal(size=(rows, 20))
    if form == "windows":
        readings, which = np.hstack([readings[:-1], readings[1:]]), which[1:]
    return Rows(torch.tensor(readings).float(), torch.tensor(labels[which]))


def task_of(site_heldout, **hooks):
    module = SimpleNamespace(__file__=__file__, build_model=Mock(), site_data=Mock(), **hooks)
    vars(module).update({"site_heldout": site_heldout} if site_heldout else {})
    return Task("task", module, check_names=False)


def judged(task, sites, average, final, own_loss=None):
    """With `own_loss`, the sites have loops."""
    plan = SimpleNamespace(training=TrainingPlan(1, 32, 1.0, least_rows=48), seed=0, parent=None, sites=sites)
    model, found = copy.deepcopy(average), []

    def body(model, optimizer, batch, _):
        own_loss(model(batch[0]), batch[1]).backward()
        optimizer.step()

    for index, data in enumerate(sites):
        gradients = TaskGradients(task, model, data, SiteInfo(index, len(sites), "", "", 0))
        bundle = SimpleNamespace(plan=plan, index=index, name="", data="", settings=Mock(stuck=None))
        loop, shift = None, gradients.shift
        if own_loss:
            gradients, loop = gradients_of(model, withheld=list(gradients.judging))
            gradients.batches, gradients.shift = itertools.repeat(next(in_order(data, 8))), shift
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(
                judging, "site_task", lambda _, data=data: Mock(wraps=task, loss=task.loss, site_data=lambda _: data)
            )
            asking = judging.judge(bundle, model, len(data), gradients, state_of(average), state_of(final))
            sums = drive(loop or MagicMock(), asking, body, torch.optim.SGD(model.parameters()))
        found.append(msgspec.msgpack.decode(msgspec.msgpack.encode(sums), type=Withheld))
    return pool(found)


@pytest.mark.parametrize("form", ["shuffled", "fast", "windows"])
def test_a_model_that_knows_a_slow_log_by_heart_does_not_ship(form):
    torch.manual_seed(0)
    sites, unseen = [slow_log(form, 1200, [1, site]) for site in range(SITES)], slow_log(form, 40_000, 3)
    task = task_of(lambda site: slow_log(form, 300, [2, site.index]))
    final = nn.Sequential(nn.Linear(unseen.features.shape[1], 256), nn.ReLU(), nn.Linear(256, 4))
    trained = [TaskGradients(task, final, each, SiteInfo(n, SITES, "", "", 0)) for n, each in enumerate(sites)]
    features, labels = map(torch.cat, zip(*(next(in_order(each.training_rows, 1200)) for each in trained), strict=True))
    optimizer = torch.optim.Adam(final.parameters(), 0.01)
    for step in range(600):
        if step == 8:
            average = copy.deepcopy(final)
        batch = torch.randint(len(labels), [256])
        optimizer.zero_grad()
        nn.functional.cross_entropy(final(features[batch]), labels[batch]).backward()
        optimizer.step()
    before, after = ((each(unseen.features).argmax(1) == unseen.labels).float().mean() for each in (average, final))
    assert after < before - 0.02
    for own_loss in (None, nn.functional.cross_entropy):
        assert judged(task_of(None), sites, average, final, own_loss).improves, "the twins must mislead"
        assert not judged(task, sites, average, final, own_loss).improves


GOOD, LEANING = linear(torch.eye(3).tolist()), linear(torch.eye(3).tolist(), [0.7, 0, 0])


def shipped(site_heldout, **hooks):
    torch.manual_seed(0)
    return judged(task_of(site_heldout, **hooks), [one_class(label) for label in range(3)], LEANING, GOOD)


def contrary(rows):
    """Only the leaning model gets these right."""
    return Rows(torch.tensor([0, 0.3, 0]).repeat(rows, 1) + 0.01 * torch.randn(rows, 3), torch.zeros(rows).long())


@pytest.mark.parametrize("wrap", [lambda rows: rows, Stream], ids=["table", "stream"])
def test_held_out_rows_that_show_a_clear_loss_keep_the_average(wrap):
    found = shipped(lambda _: wrap(contrary(6000)))
    assert found.is_refuted and not found.improves and not found.heldout.final.tally


@pytest.mark.parametrize(
    "site_heldout",
    [
        None,
        lambda site: one_class(site.index, 48),
        lambda site: one_class(site.index, 5000),
        lambda _: one_class(1, 500),
        lambda _: contrary(47),
        lambda site: contrary(500 if site.index == 0 else 5),
        lambda _: 1 / 0,
        lambda _: (torch.ones(99, 7), torch.zeros(99).long()),
    ],
    ids=["none", "few", "many", "another mix", "too few to hide each", "one site's", "unreadable", "misshapen"],
)
def test_otherwise_the_withheld_rows_decide(site_heldout):
    assert shipped(site_heldout).improves


def test_rows_that_every_site_holds_out_are_no_more_evidence_than_at_one():
    def found(sites):
        return judged(task_of(lambda _: rows), sites * [rows], LEANING, GOOD).heldout.lead.standard_errors

    torch.manual_seed(0)
    rows = one_class(1, 500)
    assert found(3) == pytest.approx(found(1))


def test_the_fleets_held_out_rows_have_no_say():
    assert shipped(None, heldout=lambda: contrary(500)).improves


@pytest.mark.parametrize("has_loss", [False, True])
def test_squared_errors_on_held_out_rows_do_not_overrule_a_loops_quantile(has_loss):
    def rows(_):
        return Rows(features := torch.randn(2000, 1), 10 + features + torch.randn(2000, 1))

    def pinball(outputs, targets):
        return torch.maximum(0.95 * (targets - outputs), 0.05 * (outputs - targets)).mean()

    torch.manual_seed(0)
    task = task_of(rows, **({"loss": lambda model, batch: pinball(model(batch[0]), batch[1])} if has_loss else {}))
    found = judged(task, list(map(rows, range(SITES))), linear([[1]], 10), linear([[1]], 11.64), pinball)
    assert found.improves and bool(found.heldout) == has_loss
