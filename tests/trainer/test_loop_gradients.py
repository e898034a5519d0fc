"""Users' loops, as they run while the fleet aligns."""

import copy
import itertools
from unittest.mock import MagicMock

import pytest
import torch
from torch import nn

from skerry.trainer.aligning.loop_gradients import LoopGradients
from skerry.trainer.graphs import GraphWatch
from skerry.trainer.optimizers import OptimizerWatch

FEATURES, TARGETS = torch.randn(4, 8, 3, generator=torch.Generator().manual_seed(0)).split(2, dim=2)
BATCHES = list(zip(FEATURES, TARGETS, strict=True))


class Recorder:
    """In place of an aligner."""

    def __init__(self, model, wanted_rows):
        self.model, self.wanted_rows, self.added = model, wanted_rows, []
        self.losses, self.withheld = [], {}

    def add_gradient(self, rows, loss):
        self.added.append((rows, torch.cat([p.grad.flatten() for p in self.model.parameters()])))
        self.losses.append(loss)
        self.model.zero_grad()

    def unscored_passes(self):
        return [0, 8]

    def add_withheld_loss(self, of_pass, total, rows):
        self.withheld[of_pass] = total / rows


def new_model():
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(2, 4), nn.BatchNorm1d(4), nn.Linear(4, 1))
    model[1].eval()
    return model


def loss_of(model, batch):
    return nn.functional.mse_loss(model(batch[0]), batch[1])


def plain(model, optimizer, batch, _):
    optimizer.zero_grad()
    loss_of(model, batch).backward()
    optimizer.step()


def scaled(model, optimizer, batch, _):
    scaler = torch.amp.GradScaler("cpu")
    scaler.scale(loss_of(model, batch)).backward()
    scaler.step(optimizer)
    scaler.update()
    optimizer.zero_grad()


def with_closure(model, optimizer, batch, _):
    def closure():
        optimizer.zero_grad()
        (loss := loss_of(model, batch)).backward()
        return loss

    assert optimizer.step(closure) > 0


def back_in_training_mode(model, optimizer, batch, number):
    plain(model.train(), optimizer, batch, number)


def accumulating(model, optimizer, batch, number):
    (loss_of(model, batch) / 2).backward()
    if number % 2:
        optimizer.step()
        optimizer.zero_grad()


@pytest.mark.parametrize("fused", [False, True])
@pytest.mark.parametrize("body", [plain, scaled, with_closure, back_in_training_mode, accumulating])
def test_a_pass_gets_the_true_gradient_and_moves_nothing(body, fused):
    model, twin = new_model(), new_model()
    optimizer = torch.optim.AdamW(model.parameters(), weight_decay=0.5, fused=fused)
    scheduler = torch.optim.lr_scheduler.OneCycleLR(optimizer, 0.1, total_steps=2)  # raises if stepped much further
    before = copy.deepcopy((model.state_dict(), optimizer.state_dict(), scheduler.state_dict()))
    aligner = Recorder(model, wanted_rows=32)
    for number, batch in enumerate(
        LoopGradients(model, itertools.cycle(BATCHES), [scheduler], GraphWatch(model), MagicMock()).add_to(
            aligner, lambda: True
        )
    ):
        body(model, optimizer, batch, number)
        scheduler.step()

    (sum(loss_of(twin, batch) for batch in BATCHES) / 4).backward()
    wanted = torch.cat([p.grad.flatten() for p in twin.parameters()])
    torch.testing.assert_close(sum(rows * gradient for rows, gradient in aligner.added) / 32, wanted)
    torch.testing.assert_close(model.state_dict(), before[0], rtol=0, atol=0)
    assert (optimizer.state_dict(), scheduler.state_dict()) == before[1:]
    plain(model, optimizer, BATCHES[0], 0)
    scheduler.step()
    assert optimizer.state and scheduler.last_epoch == 1


@pytest.mark.parametrize("body", [plain, scaled, with_closure, back_in_training_mode, accumulating])
def test_withheld_rows_give_their_loss_without_dropout_and_no_gradient(body):
    model, withheld = new_model().append(nn.Dropout()), [(features, targets + 3) for features, targets in BATCHES[:2]]
    optimizer, aligner = torch.optim.SGD(model.parameters()), Recorder(model, wanted_rows=16)
    gradients = LoopGradients(model, itertools.cycle(BATCHES), [], GraphWatch(model), MagicMock(), withheld)
    backward = torch.autograd.backward
    for number, batch in enumerate(gradients.add_to(aligner, lambda: True)):
        body(model, optimizer, batch, number)

    wanted = sum(loss_of(new_model(), batch).item() for batch in withheld) / (4 if body is accumulating else 2)
    assert aligner.withheld == pytest.approx({0: wanted, 8: wanted})
    assert sum(rows for rows, _ in aligner.added) == 16 and 0 < max(aligner.losses) < wanted
    assert all(parameter.grad is None for parameter in model.parameters())
    assert torch.autograd.backward is backward


@pytest.mark.parametrize("rivals", [False, True])
def test_two_optimizers_take_part_only_if_they_follow_one_loss(rivals):
    model = new_model()
    first, second = torch.optim.SGD(model[:2].parameters()), torch.optim.SGD(model[2:].parameters())
    watch = OptimizerWatch(model)
    with watch.watching(lambda _: None):
        for batch in BATCHES:
            loss_of(model, batch).backward()
            first.step()
            if rivals:
                (-loss_of(model, batch)).backward()
            second.step()
    gradients = LoopGradients(model, iter(BATCHES), [], GraphWatch(model), MagicMock(), (), watch.rivalry)
    assert len(list(gradients.add_to(MagicMock(wanted_rows=32), lambda: True))) == (0 if rivals else 4)
    assert not any(parameter._post_accumulate_grad_hooks for parameter in model.parameters())


def test_a_slow_loop_gives_one_batch_when_time_is_up():
    model = new_model()
    optimizer, aligner = torch.optim.SGD(model.parameters()), Recorder(model, wanted_rows=1000)
    for batch in LoopGradients(model, itertools.cycle(BATCHES), [], GraphWatch(model), MagicMock()).add_to(
        aligner, lambda: False
    ):
        plain(model, optimizer, batch, 0)
    assert [rows for rows, _ in aligner.added] == [8]
