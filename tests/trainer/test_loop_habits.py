"""What a loop or a model does besides descending its loss holds in the passes, also after a restart."""

import copy
import itertools
from unittest.mock import MagicMock

import pytest
import torch

import skerry
from skerry.learning.align.modes import set_modes
from skerry.tasks.conversion import convert
from skerry.tasks.model import layout_of
from skerry.tasks.tracing.layout import traced
from tests.trainer import task
from tests.trainer.lone_site import LoneSite
from tests.trainer.loops import loss_of, plain
from tests.trainer.test_loop_gradients import BATCHES, Recorder, drive, gradients_of, new_model, trained


def clamps(least, every):
    def body(model, optimizer, batch, number):
        plain(model, optimizer, batch, number)
        if number % every == 0:
            model[2].weight.data.clamp_(min=least)

    return body


class Projected(torch.optim.Optimizer):
    def __init__(self, parameters):
        super().__init__(parameters, {"lr": 1e-3})

    def step(self):
        for weight in self.param_groups[0]["params"]:
            if weight.grad is not None:
                self.state[weight]["steps"] = self.state[weight].get("steps", 0) + 1
                weight.data.copy_(self.moved(weight, weight.data - self.param_groups[0]["lr"] * weight.grad))

    def moved(self, weight, values):
        return values.clamp(min=-5)


class Averaging(Projected):
    def moved(self, weight, values):
        return values.lerp(self.state[weight].setdefault("anchor", values.clone()), 0.01)


@pytest.mark.parametrize(
    ("kind", "body", "loss", "least"),
    [
        (torch.optim.SGD, clamps(-5, every=1), loss_of, -5),
        (torch.optim.SGD, clamps(-5, every=2), None, -5),
        (torch.optim.SGD, clamps(0, every=3), None, 0),
        (Projected, plain, None, -5),
        (Projected, plain, loss_of, -5),
        (Averaging, plain, None, -9),
    ],
    ids=["never reached", "every second step", "every third step", "in step", "in step with a loss", "no constraint"],
)
def test_what_is_handed_on_keeps_to_the_constraints(kind, body, loss, least):
    model = new_model()
    optimizer = kind(model.parameters())
    gradients, loop = gradients_of(model, trained(model, optimizer, body), loss=loss)
    before = copy.deepcopy(optimizer.state_dict())
    model[2].weight.data[0, 0] = -9
    drive(loop, gradients.settle(), body, optimizer)
    assert model[2].weight.min() == least
    assert repr(optimizer.state_dict()) == repr(before)


@pytest.mark.xfail(strict=True, reason="a loop is tried for two periods of at most 16 batches")
def test_a_clamp_that_runs_rarely_holds_too():
    model, body = new_model(), clamps(0, every=100)
    optimizer = torch.optim.SGD(model.parameters())
    gradients, loop = gradients_of(model, trained(model, optimizer, body))
    drive(loop, gradients.settle(), body, optimizer)
    assert model[2].weight.min() >= 0


def test_a_single_write_to_the_weights_is_not_waited_for_again():
    model = new_model()
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    gradients, loop = gradients_of(model)
    with loop.watch.watching():
        for number in range(100):
            loop.watch.begin_batch(number, True)
            plain(model, optimizer, BATCHES[0], number)
            if number == 85:
                model.load_state_dict({name: 0.9 * each for name, each in model.state_dict().items()})
            loop.watch.end_batch()
    drive(loop, gradients.settle(), plain, optimizer)
    assert loop.watch.constraints.batches <= 100 + 2 * loop.watch.constraints.period < 120


def test_a_loop_that_goes_back_to_its_best_weights_does_not_undo_the_correction():
    def body(model, optimizer, batch, _):
        plain(model, optimizer, batch, number := next(numbers))
        if number % 150 == 0:
            model.load_state_dict(best)

    model, numbers = new_model(), itertools.count(1)
    optimizer, best = torch.optim.SGD(model.parameters(), 0.01), copy.deepcopy(model.state_dict())
    gradients, loop = gradients_of(model)
    with loop.watch.watching():
        for number in range(320):
            loop.watch.begin_batch(number, True)
            body(model, optimizer, BATCHES[0], number)
            loop.watch.end_batch()
    model[2].weight.data.fill_(3)
    drive(loop, gradients.settle(), body, optimizer)
    assert model[2].weight.eq(3).all()


def test_a_validation_leaves_batchnorm_in_eval_mode():
    def body(model, optimizer, batch, number):
        plain(model, optimizer, batch, number)
        model.train()

    model = new_model()
    gradients, loop = gradients_of(model)
    drive(loop, gradients.add_to(Recorder(model, 32), lambda: True), body, torch.optim.SGD(model.parameters()))
    torch.testing.assert_close(model.state_dict(), new_model().state_dict())


def test_a_constant_buffer_leaves_a_model_in_training_mode():
    model = new_model().train()
    model.register_buffer("class_weights", torch.ones(3))
    set_modes(convert(model, traced(layout_of(model), model).unscaled), dropout=True)
    assert model.training and not model[1].training


def test_a_loop_that_is_run_again_after_the_cutoff_knows_its_loss_and_judges_by_the_same_batches(tmp_path, monkeypatch):
    site, seen = LoneSite(tmp_path, monkeypatch, task.__file__, steps=400), []
    site.cutoff_at = 40
    loader = torch.utils.data.DataLoader(range(20), None, shuffle=True, collate_fn=lambda seed: task.rows(seed, 16))
    monkeypatch.setattr("skerry.trainer.run.Follower", MagicMock())
    for seed in range(2):
        torch.manual_seed(seed)
        model = task.build_model()
        optimizer = torch.optim.SGD(model.parameters())
        with skerry.join(site.bundle, model, optimizer, rows=320) as run:
            for batch in run.batches(loader):
                task.loss(model, batch).backward()
                optimizer.step()
            gradients = run._source.gradients(loop_is_running=False)
            assert gradients.absence is None
            seen.append(gradients.judging)
    assert seen[0]
    torch.testing.assert_close(*seen)
