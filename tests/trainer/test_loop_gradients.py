"""Users' loops, as they run while the fleet aligns."""

import contextlib
import copy
import itertools
import math
from dataclasses import make_dataclass
from unittest.mock import MagicMock

import pytest
import torch
from torch import nn

from skerry.learning.align.task_gradients import MOST_FAILURES
from skerry.tasks.objective import Objective
from skerry.trainer.aligning.loop_gradients import Loop, LoopGradients
from skerry.trainer.aligning.loop_guesses import loop_guesses
from skerry.trainer.aligning.loop_losses import FIRST_COMPARED, LossWatch, StandIn
from skerry.trainer.optimizers import OptimizerWatch
from tests.trainer.loops import (
    Lookahead,
    SharpnessAware,
    Subclass,
    Wrapper,
    accumulating,
    back_in_training_mode,
    loss_of,
    plain,
    scaled,
    with_closure,
)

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
        return bool(self.added[-1][1].isfinite().all())

    def unscored_passes(self):
        return [0, 8]

    def add_withheld_loss(self, of_pass, total, rows):
        self.withheld[of_pass] = total / rows


def new_model():
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(2, 4), nn.BatchNorm1d(4), nn.Linear(4, 1))
    model[1].eval()
    return model


def trained(model, optimizer, body):
    """The watch of a loop that has trained for a while, with the model as it was before."""
    watch, before = OptimizerWatch(model), copy.deepcopy(model.state_dict())
    with watch.watching():
        for number, batch in enumerate(BATCHES):
            watch.begin_batch(number, True)
            body(model, optimizer, batch, number)
            watch.end_batch()
    model.load_state_dict(before)
    return watch


def gradients_of(model, watch=None, withheld=(), schedulers=(), errors=None, **loop):
    loop = Loop(model, watch or OptimizerWatch(model), **loop)
    on_error = pytest.fail if errors is None else errors.append
    withheld = MagicMock(__iter__=lambda _, batches=withheld: iter(batches), judging=withheld.__iter__)
    shift = MagicMock(trouble=None)
    return LoopGradients(loop, itertools.cycle(BATCHES), withheld, schedulers, shift, on_error), loop


def drive(loop, batches, body, optimizer):
    """Returns what the generator returns."""
    with loop.watch.watching():
        for number in itertools.count():
            try:
                batch = next(batches)
            except StopIteration as stop:
                return stop.value
            body(loop.model, optimizer, batch, number)


def mean_gradient(aligner):
    return sum(rows * gradient for rows, gradient in aligner.added) / sum(rows for rows, _ in aligner.added)


def true_gradient(model):
    (sum(loss_of(model, batch) for batch in BATCHES) / 4).backward()
    return torch.cat([p.grad.flatten() for p in model.parameters()])


def clamping(model, optimizer, batch, number):
    plain(model, optimizer, batch, number)
    model[2].weight.data.clamp_(min=0)


@pytest.mark.filterwarnings("ignore:Detected call of")
@pytest.mark.parametrize("fused", [False, True])
@pytest.mark.parametrize("body", [plain, scaled, with_closure, back_in_training_mode, accumulating])
def test_a_pass_gets_the_true_gradient_and_moves_nothing(body, fused):
    model, twin = new_model(), new_model()
    optimizer = torch.optim.AdamW(model.parameters(), weight_decay=0.5, fused=fused)
    scheduler = torch.optim.lr_scheduler.OneCycleLR(optimizer, 0.1, total_steps=2)  # raises if stepped much further
    before = copy.deepcopy((model.state_dict(), optimizer.state_dict(), scheduler.state_dict()))
    aligner = Recorder(model, wanted_rows=32)
    gradients, loop = gradients_of(model, schedulers=[scheduler])
    drive(loop, gradients.add_to(aligner, lambda: True), lambda *each: (body(*each), scheduler.step()), optimizer)

    torch.testing.assert_close(mean_gradient(aligner), true_gradient(twin))
    torch.testing.assert_close(model.state_dict(), before[0], rtol=0, atol=0)
    assert (optimizer.state_dict(), scheduler.state_dict()) == before[1:]
    plain(model, optimizer, BATCHES[0], 0)
    scheduler.step()
    assert optimizer.state and scheduler.last_epoch == 1


@pytest.mark.parametrize("body", [plain, scaled, with_closure, back_in_training_mode, accumulating])
def test_withheld_rows_give_their_loss_without_dropout_and_no_gradient(body):
    model, withheld = new_model().append(nn.Dropout()), [(features, targets + 3) for features, targets in BATCHES[:2]]
    optimizer, aligner = torch.optim.SGD(model.parameters()), Recorder(model, wanted_rows=16)
    gradients, loop = gradients_of(model, withheld=withheld)
    drive(loop, gradients.add_to(aligner, lambda: True), body, optimizer)

    wanted = sum(loss_of(new_model(), batch).item() for batch in withheld) / (4 if body is accumulating else 2)
    assert aligner.withheld == pytest.approx({0: wanted, 8: wanted})
    assert sum(rows for rows, _ in aligner.added) == 16 and 0 < max(aligner.losses) < wanted
    assert all(parameter.grad is None for parameter in model.parameters())


def test_a_withheld_batch_with_a_gap_is_left_out_as_it_is_in_training():
    model, (features, targets) = new_model(), BATCHES[1]
    optimizer, aligner = torch.optim.SGD(model.parameters()), Recorder(model, wanted_rows=16)
    gradients, loop = gradients_of(
        model, withheld=[BATCHES[0], (features, targets.index_fill(0, torch.tensor(3), math.nan))]
    )
    drive(loop, gradients.add_to(aligner, lambda: True), plain, optimizer)

    wanted = loss_of(new_model(), BATCHES[0]).item()
    assert aligner.withheld == pytest.approx({0: wanted, 8: wanted})


def test_a_scaler_that_changes_its_factor_does_not_change_the_loss():
    model, scaler = new_model(), torch.amp.GradScaler("cpu", growth_interval=1, init_scale=4.0)

    def body(model, optimizer, batch, _):
        optimizer.zero_grad()
        scaler.scale(loss_of(model, batch)).backward()
        scaler.step(optimizer)
        scaler.update()

    gradients, loop = gradients_of(model, withheld=BATCHES)
    losses = drive(loop, gradients.score(gradients.judging), body, torch.optim.SGD(model.parameters()))
    assert (sum(losses), len(losses)) == (pytest.approx(sum(loss_of(model, batch).item() for batch in BATCHES)), 4)


@pytest.mark.parametrize(
    ("kind", "body"),
    [(Wrapper, plain), (Subclass, with_closure), (SharpnessAware, with_closure), (Lookahead, plain)],
)
def test_optimizers_of_ones_own_give_gradients_and_leave_the_weights(kind, body):
    model = new_model()
    optimizer, aligner = kind(model.parameters(), 0.1), Recorder(model, wanted_rows=32)
    gradients, loop = gradients_of(model, trained(model, optimizer, body), BATCHES)
    drive(loop, gradients.add_to(aligner, lambda: True), body, optimizer)

    torch.testing.assert_close(mean_gradient(aligner), true_gradient(new_model()), atol=1e-3, rtol=1e-2)
    scores = [drive(loop, gradients.score(gradients.judging), body, optimizer) for _ in range(3)]
    assert scores == [pytest.approx(scores[0])] * 3 and math.isfinite(scores[0][0])
    torch.testing.assert_close(model.state_dict(), new_model().state_dict())


def test_a_loop_that_writes_to_the_weights_leaves_the_shared_ones_as_they_are():
    model = new_model()
    aligner, (gradients, loop) = Recorder(model, wanted_rows=32), gradients_of(model)
    assert model[2].weight.min() < 0
    drive(loop, gradients.add_to(aligner, lambda: True), clamping, torch.optim.SGD(model.parameters()))
    torch.testing.assert_close(mean_gradient(aligner), true_gradient(new_model()))
    torch.testing.assert_close(model.state_dict(), new_model().state_dict(), rtol=0, atol=0)


@pytest.mark.parametrize("is_running", [False, True])
def test_with_a_loss_the_loop_gets_no_batch_for_gradients(is_running):
    model = new_model()
    watch, aligner = trained(model, torch.optim.SGD(model.parameters()), plain), Recorder(model, wanted_rows=32)
    gradients, _ = gradients_of(model, watch, BATCHES, loss=loss_of, is_running=is_running)
    assert not [*gradients.add_to(aligner, lambda: True)]
    assert not [*gradients.score(gradients.judging)]
    torch.testing.assert_close(mean_gradient(aligner), true_gradient(new_model()))
    assert aligner.withheld.keys() == {0, 8}


def test_a_loop_that_has_left_takes_no_part_if_it_is_needed():
    model, aligner = new_model(), Recorder(None, wanted_rows=32)
    watch = trained(model, torch.optim.SGD(model.parameters()), plain)
    gradients, _ = gradients_of(model, watch, BATCHES, is_running=False)
    assert not [*gradients.add_to(aligner, lambda: True), *aligner.added] and "left early" in gradients.absence


def test_a_gradient_that_is_not_finite_is_an_error():
    model, errors = new_model(), []
    gradients, _ = gradients_of(model, errors=errors, loss=lambda *each: loss_of(*each) / 0, is_running=False)
    list(gradients.add_to(Recorder(model, wanted_rows=16), lambda: True))
    assert len(errors) == 2 * MOST_FAILURES


@pytest.mark.parametrize("second", ["one loss", "rival", "takes over"])
def test_two_optimizers_take_part_only_if_they_follow_one_loss(second):
    model = new_model()
    parts = (model, model) if second == "takes over" else (model[:2], model[2:])
    optimizers = [torch.optim.SGD(part.parameters()) for part in parts]

    def body(model, _, batch, number):
        loss_of(model, batch).backward()
        optimizers[0].step()
        if second != "one loss":
            (-loss_of(model, batch)).backward()
        optimizers[1].step()

    gradients, _ = gradients_of(model, trained(model, None, body))
    assert bool(gradients.absence) == (second == "rival")
    assert not any(parameter._post_accumulate_grad_hooks for parameter in model.parameters())


def test_a_slow_loop_gives_one_batch_when_time_is_up():
    model = new_model()
    optimizer, aligner = torch.optim.SGD(model.parameters()), Recorder(model, wanted_rows=1000)
    gradients, loop = gradients_of(model)
    drive(loop, gradients.add_to(aligner, lambda: False), plain, optimizer)
    assert [rows for rows, _ in aligner.added] == [8]


def test_a_compiled_model_shows_its_loss():
    model = new_model()
    compiled = torch.compile(model, backend="aot_eager")
    gradients, loop = gradients_of(model, withheld=BATCHES)
    optimizer = torch.optim.SGD(model.parameters())
    losses = drive(loop, gradients.score(gradients.judging), lambda _, *rest: plain(compiled, *rest), optimizer)
    assert sorted(losses) == pytest.approx(sorted(loss_of(model, batch).item() for batch in BATCHES))


def test_a_loss_shows_in_autograd_grad_too():
    model = new_model()
    with (watch := LossWatch()):
        torch.autograd.grad(loss_of(model, BATCHES[0]), list(model.parameters()))
    assert watch.take() == pytest.approx(loss_of(model, BATCHES[0]).item())


@pytest.mark.parametrize("own", [nn.functional.mse_loss, nn.functional.l1_loss])
def test_the_tasks_loss_stands_in_only_for_the_same_loss_and_leaves_no_trace(own):
    def train(comparing):
        for batch in itertools.islice(itertools.cycle(BATCHES), FIRST_COMPARED):
            with comparing(batch):
                own(model(batch[0]), batch[1]).backward()
        return model.state_dict(), model[0].weight.grad

    model = new_model().append(nn.Dropout()).train()
    wanted = train(contextlib.nullcontext)
    model = new_model().append(nn.Dropout()).train()
    stand_in = StandIn(lambda: MagicMock(loss=None, objective=lambda *_: Objective(None)), model)
    torch.testing.assert_close(train(stand_in.comparing), wanted, rtol=0, atol=0)
    assert bool(stand_in.loss(())) == (own is nn.functional.mse_loss)


def test_a_loop_may_multiply_by_keyword():
    with LossWatch() as watch:
        torch.ones((), requires_grad=True).mul(other=3.0).backward()
    assert watch.take() == 3


def mixed(model, features, targets):
    outputs = model((features + features.roll(1, 0)) / 2)
    return (nn.functional.mse_loss(outputs, targets) + nn.functional.mse_loss(outputs, targets.roll(1, 0))) / 2


@pytest.mark.parametrize(
    ("gain", "loss", "is_known"),
    [
        (1, lambda model, x, y: nn.functional.l1_loss(model(x), y), True),
        (1, mixed, False),
        (10, lambda model, x, y: nn.functional.mse_loss(model(x / 10), y), True),
        (10, lambda model, x, y: mixed(model, x / 10, y), False),
        (0.1, lambda model, x, y: nn.functional.l1_loss(model(x), y / 10), False),
    ],
    ids=["unchanged", "mixed", "scaled features", "scaled and mixed", "scaled targets"],
)
def test_a_loops_guesses_are_right_or_there_are_none(gain, loss, is_known):
    def body(model, optimizer, batch, _):
        loss(model, *batch).backward()
        optimizer.step()

    model, withheld = nn.Linear(2, 1, bias=False), [(x, x.sum(1, keepdim=True) + 0.1 * y) for x, y in BATCHES]
    nn.init.constant_(model.weight, gain)
    gradients, loop = gradients_of(model, withheld=withheld)
    guessing = loop_guesses(model, gradients, Objective("quantities"), gradients.judging)
    _, losses, guesses = drive(loop, guessing, body, torch.optim.SGD(model.parameters()))
    assert len(losses) == 4 and len(guesses) == 4 * is_known
    assert all((each.guesses - each.targets).abs().max() < 0.4 for each in guesses)


@pytest.mark.parametrize("form", [dict, make_dataclass("Batch", ["y", "x", "weights"])])
def test_a_loop_whose_batches_name_their_parts_gives_guesses_to_set_beside_a_constant(form):
    def body(model, optimizer, batch, _):
        parts = dict(zip("xy", batch, strict=True)) if isinstance(batch, tuple) else getattr(batch, "__dict__", batch)
        nn.functional.mse_loss(model(parts["x"]), parts["y"]).backward()
        optimizer.step()

    withheld = [form(y=y, x=x, weights=torch.ones_like(y)) for x, y in BATCHES]
    gradients, loop = gradients_of(model := nn.Linear(2, 1), withheld=withheld)
    guessing = loop_guesses(model, gradients, Objective("quantities"), gradients.judging)
    *_, guesses = drive(loop, guessing, body, torch.optim.SGD(model.parameters()))
    assert [each.targets.tolist() for each in guesses] == [y.tolist() for _, y in BATCHES[: len(guesses)]] != []


def test_a_loop_with_a_quantile_loss_gives_no_guesses_for_squared_errors_to_judge():
    def body(model, optimizer, batch, _):
        errors = batch[1] - model(batch[0])
        torch.maximum(0.95 * errors, -0.05 * errors).mean().backward()
        optimizer.step()

    model, withheld = nn.Linear(2, 1), [(x, 10 + x.sum(1, keepdim=True) + y) for x, y in BATCHES]
    nn.init.ones_(model.weight)
    nn.init.constant_(model.bias, 11.64)  # the 95% quantile
    gradients, loop = gradients_of(model, withheld=withheld)
    guessing = loop_guesses(model, gradients, Objective("quantities"), gradients.judging)
    *_, guesses = drive(loop, guessing, body, torch.optim.SGD(model.parameters()))
    assert not guesses


def test_a_loop_with_a_hinge_gives_no_guesses():
    def body(model, optimizer, batch, _):
        (1 - model(batch[0]) * batch[1]).relu().mean().backward()
        optimizer.step()

    gradients, loop = gradients_of(model := nn.Linear(2, 1), withheld=[(x, y.sign()) for x, y in BATCHES])
    guessing = loop_guesses(model, gradients, Objective("quantities"), gradients.judging)
    assert not drive(loop, guessing, body, torch.optim.SGD(model.parameters()))[2]


def pinball(errors):
    return torch.maximum(0.9 * errors, -0.1 * errors).mean()


@pytest.mark.parametrize("noise", [0, 0.01], ids=["unchanged", "noised"])
@pytest.mark.parametrize(
    ("loss", "is_known"),
    [
        (lambda outputs, y: pinball(y - outputs), False),
        (lambda outputs, y: pinball(outputs - y), False),
        (lambda outputs, y: (y - outputs).relu().square().mean() + 0.1 * (y - outputs).square().mean(), False),
        (nn.functional.huber_loss, True),
        (lambda outputs, y: ((y - outputs).abs() - 3).relu().mean(), False),
        (lambda outputs, y: (outputs - y * outputs.log()).mean(), False),
        (lambda outputs, y: (outputs.log() - y.log()).square().mean(), False),
        (lambda outputs, y: ((outputs - y) / y).abs().mean(), False),
    ],
    ids=["high", "low", "expectile", "huber", "tube", "poisson", "logarithms", "percent"],
)
def test_a_loop_gives_guesses_only_if_a_loss_of_torchs_compares_them(loss, is_known, noise):
    def body(model, optimizer, batch, _):
        loss(model(batch[0] + noise * torch.randn_like(batch[0])), batch[1]).backward()
        optimizer.step()

    model, withheld = nn.Linear(2, 1), [(x, 10 + x.sum(1, keepdim=True) + 0.1 * y) for x, y in BATCHES]
    nn.init.ones_(model.weight)
    nn.init.constant_(model.bias, 10.1)
    gradients, loop = gradients_of(model, withheld=withheld)
    guessing = loop_guesses(model, gradients, Objective("quantities"), gradients.judging)
    *_, guesses = drive(loop, guessing, body, torch.optim.SGD(model.parameters()))
    assert bool(guesses) == is_known


@pytest.mark.parametrize(
    ("kind", "constrain", "is_found"),
    [
        (torch.optim.SGD, lambda weight: weight.mul_(torch.tensor([1, 0])), True),
        (torch.optim.SGD, lambda weight: weight.abs_(), True),
        (SharpnessAware, lambda weight: None, False),
    ],
)
def test_a_constraint_is_found_although_it_leaves_the_norm_as_it_is(kind, constrain, is_found):
    def body(model, optimizer, batch, number):
        with_closure(model, optimizer, batch, number)
        constrain(model[0].weight.data)

    model = new_model()
    model[0].weight.data.abs_()[:, 1] = 0
    assert bool(trained(model, kind(model.parameters(), 1e-4), body).constraints.changes) == is_found
