"""Schedulers that a loop steps with every batch, where an update has three batches."""

import math

import pytest
import torch
from torch.optim import lr_scheduler as lr
from torch.utils.data import DataLoader, TensorDataset

import skerry
from skerry.errors import BadInput
from skerry.trainer.daemon_link import Stopped
from skerry.trainer.effort import Effort
from skerry.trainer.pace import Pace
from skerry.trainer.schedules import Schedules, all_lengths, stated_lengths
from tests.trainer import task
from tests.trainer.lone_site import LoneSite

UPDATES = 200


def own_class(formula, **attributes):
    class Own(lr.LRScheduler):
        def __init__(self, optimizer):
            vars(self).update(attributes)
            super().__init__(optimizer)

        def get_lr(self):
            return [rate * formula(self, self.last_epoch) for rate in self.base_lrs]

    return Own


def function(factor):
    return lambda optimizer: lr.LambdaLR(optimizer, factor)


def counting(scheduler, _):
    scheduler.calls += 1
    return max(0.5, 1 - scheduler.calls / 50)


class Gradual(lr.LRScheduler):
    """It has a `step` of its own, counts by itself, and holds another scheduler."""

    def __init__(self, optimizer):
        self.optimizer, self.after, self.calls = optimizer, lr.CosineAnnealingLR(optimizer, 45), []

    def step(self):
        self.calls.append(None)
        if len(self.calls) <= 5:
            self.optimizer.param_groups[0]["lr"] = len(self.calls) / 5
        else:
            self.after.step()


STATE_THEIR_LENGTH = {
    "cosine": lambda o: lr.CosineAnnealingLR(o, 50),
    "polynomial": lambda o: lr.PolynomialLR(o, 50),
    "linear decay": lambda o: lr.LinearLR(o, 1.0, 0.0, 50),
    "one cycle": lambda o: lr.OneCycleLR(o, 1.0, 50),
    "chained": lambda o: lr.ChainedScheduler([lr.LinearLR(o, 0.01, total_iters=5), lr.CosineAnnealingLR(o, 50)]),
    "sequential": lambda o: lr.SequentialLR(o, [lr.LinearLR(o, 0.01, total_iters=5), lr.PolynomialLR(o, 45)], [5]),
}
NEED_A_LENGTH = {
    "function": function(lambda step: min(step / 5, max(0, (50 - step) / 45))),
    "plateau": function(lambda step: min(max(0.5, 1 - step / 20), (50 - step) / 20)),
    "table": function([1 - step / 100 for step in range(50)].__getitem__),
    "restarts": function(lambda step: 1 - step % 20 / 40),
    "a cosine that turns between two epochs": function(lambda at: 1 + math.cos(math.pi * (at // 10) / 4.3)),
    "a warm-up": lambda o: lr.LinearLR(o, 0.01, total_iters=20),
    "exponential": lambda o: lr.ExponentialLR(o, 0.99),
    "stairs": lambda o: lr.StepLR(o, 10, 0.5),
    "warm restarts": lambda o: lr.CosineAnnealingWarmRestarts(o, 20),
    "a function beside a cosine": lambda o: lr.ChainedScheduler([function(float)(o), lr.CosineAnnealingLR(o, 20)]),
    "a subclass": lambda o: type("Longer", (lr.CosineAnnealingLR,), {})(o, 60),
    "a warm-up that holds": own_class(lambda s, at: min(1, 10 * at / s.total_steps), total_steps=50),
    "an inverse root with a floor": own_class(lambda s, at: max(1e-3, min(at / 20, (20 / max(at, 1)) ** 0.5))),
    "from the last rate": own_class(lambda s, at: s.optimizer.param_groups[0]["lr"] - 1 / 50),
    "with a count of its own": own_class(counting, calls=0),
    "with a step of its own": Gradual,
}


def sgd(groups=1):
    return torch.optim.SGD([{"params": [torch.zeros(1)]} for _ in range(groups)], 1.0)


def rates_of(build, length=None, after_batch=lambda optimizer, number: None, groups=1, problems=None):
    """Those of the first group, in each update."""
    scheduler, rates = build(optimizer := sgd(groups)), []
    lengths = all_lengths([scheduler], stated_lengths(length and (scheduler, length)), UPDATES)
    schedules = Schedules(lengths, ([] if problems is None else problems).append)
    with schedules.held():
        schedules.begin()
        for number in range(3 * UPDATES):
            schedules.follow(number // 3 / UPDATES)
            rates.append(optimizer.param_groups[0]["lr"])
            optimizer.step()
            scheduler.step()
            after_batch(optimizer, number)
    return rates[2::3]


def plain_rates(build, steps):
    scheduler, rates = build(optimizer := sgd()), []
    for step in range(steps):
        optimizer.step()
        if step:
            scheduler.step()
        rates.append(optimizer.param_groups[0]["lr"])
    return rates


@pytest.mark.parametrize("build", STATE_THEIR_LENGTH.values(), ids=STATE_THEIR_LENGTH)
def test_a_schedule_of_torchs_with_a_length_is_spread_over_the_run(build):
    assert rates_of(build)[::4] == pytest.approx(plain_rates(build, 50))


@pytest.mark.parametrize("build", NEED_A_LENGTH.values(), ids=NEED_A_LENGTH)
def test_any_other_is_refused_with_the_line_to_add_and_is_spread_with_it(build):
    with pytest.raises(BadInput, match=r"dd schedule=\(scheduler, (200|100|50|60)\) to skerry.join"):
        rates_of(build)
    assert rates_of(build, 50)[::4] == pytest.approx(plain_rates(build, 50))


def test_a_refusal_offers_the_length_that_a_scheduler_names():
    with pytest.raises(BadInput, match=r"If its total_steps is that number, add schedule=\(scheduler, 500000\)"):
        rates_of(own_class(lambda *_: 1, total_steps=500_000))


def test_a_schedule_is_called_only_at_its_own_steps():
    asked = []
    rates_of(own_class(lambda _, at: asked.append(at) or 1), 50)
    assert asked == list(range(50))


@pytest.mark.parametrize("length", [750_000, 10**9])
def test_a_long_function_is_not_walked_step_by_step(length):
    def factor(step):
        return max(0, min(10 * step / length, (1 - step / length) / 0.9))

    expected = [factor(length * update / UPDATES) for update in range(UPDATES)]
    assert rates_of(function(factor), length) == pytest.approx(expected, abs=1e-3)


def test_one_groups_early_floor_cuts_off_no_other_groups_decay():
    factors = [lambda at: 0.1 ** (at // 800), lambda at: max(0.25, 1 - at / 100)]
    assert rates_of(function(factors), 2048, groups=2)[-1] == pytest.approx(0.01)


def test_two_schedulers_of_one_optimizer_are_refused_until_each_has_its_length():
    both = lr.LinearLR(optimizer := sgd(), 0.01, total_iters=30), lr.CosineAnnealingLR(optimizer, 50)
    with pytest.raises(BadInput, match=r"\(CosineAnnealingLR, LinearLR\).* SequentialLR"):
        all_lengths(both, {both[0]: 50}, UPDATES)
    assert all_lengths(both, stated := dict.fromkeys(both, 50), UPDATES) == stated


def test_a_plateau_stays_the_loops_to_step():
    plateau = lr.ReduceLROnPlateau(sgd())
    assert all_lengths([plateau], {}, UPDATES) == {}
    with pytest.raises(BadInput, match="step it yourself"):
        stated_lengths((plateau, 50))


@pytest.mark.parametrize("form", [lambda s: s, lambda s: (s,), lambda s: (s, 0), lambda s: (50, s), lambda s: (s, 0.5)])
def test_a_schedule_in_another_form_is_refused(form):
    with pytest.raises(BadInput, match=r"Write schedule=\(scheduler, length\)"):
        stated_lengths(form(lr.StepLR(sgd(), 1)))


def test_a_rate_that_something_else_lowers_stays_lowered():
    def halve(optimizer, number):
        optimizer.param_groups[0]["lr"] /= 2 if number == 100 else 1

    assert rates_of(NEED_A_LENGTH["a warm-up"], UPDATES, halve)[-1] == pytest.approx(0.5)


@pytest.mark.parametrize("batch", [9, 10, 11])
def test_a_group_that_is_added_moves_like_the_others(batch):
    def add(optimizer, number):
        if number == batch:
            optimizer.add_param_group(added)

    added = {"params": [torch.zeros(1)], "lr": 0.99**3}
    assert rates_of(NEED_A_LENGTH["exponential"], UPDATES, add)[-1] == pytest.approx(added["lr"])


def test_a_length_that_is_far_too_long_is_named_or_refused():
    rates_of(NEED_A_LENGTH["function"], 50, problems=(problems := []))
    assert not problems
    with pytest.warns(UserWarning, match="Check its schedule's length"):
        rates_of(NEED_A_LENGTH["function"], 200, problems=problems)
    assert len(problems) == 1 and "more like 50" in problems[0]
    with pytest.raises(BadInput, match=r"schedule=\(scheduler, 52\)"):
        rates_of(NEED_A_LENGTH["function"], 2048)
    with pytest.raises(BadInput, match="negative rate"):
        rates_of(NEED_A_LENGTH["from the last rate"], 100)


def test_a_rate_that_only_touches_zero_is_no_problem():
    rates_of(lambda o: lr.CosineAnnealingWarmRestarts(o, 50), 2000, problems=(problems := []))
    assert not problems


def test_the_line_that_is_printed_for_a_decay_by_epochs_does_not_spend_its_rate():
    with pytest.raises(BadInput, match=r"Add schedule=\(scheduler, 20\)"):
        rates_of(lambda o: lr.StepLR(o, 1, 0.7))
    assert min(rates_of(lambda o: lr.StepLR(o, 1, 0.7), 20)) > 1e-3


def test_other_schedulers_step_meanwhile_and_so_does_this_one_afterwards():
    ours, other = (lr.ExponentialLR(sgd(), 0.5) for _ in range(2))
    with Schedules({ours: 9}).held():
        for each in ours, other:
            each.optimizer.step()
            each.step()
    ours.step()
    assert ours.last_epoch == other.last_epoch == 1 and "step" not in ours.state_dict()


@pytest.fixture
def site(tmp_path, monkeypatch):
    monkeypatch.setattr(Pace, "due_s", lambda *_: 0.0)
    monkeypatch.setattr(Pace, "progress", lambda _, done, __: done / 50)
    monkeypatch.setattr(Effort, "ends_update", lambda *_: True)
    return LoneSite(tmp_path, monkeypatch, task.__file__, steps=None, updates=50, align=False)


def rates_until(stop_at, site, build, length):
    site.stop_at, model, rates = stop_at, task.build_model(), []
    scheduler = build(optimizer := torch.optim.SGD(model.parameters(), 1.0))
    schedule, loader = length and (scheduler, length), DataLoader(TensorDataset(*task.rows(0, 100)), 50)
    with pytest.raises(Stopped), skerry.join(site.bundle, model, optimizer, rows=100, schedule=schedule) as run:
        for batch in run.batches(loader):
            rates.append(optimizer.param_groups[0]["lr"])
            optimizer.zero_grad()
            (1e-3 * task.loss(model, batch)).backward()
            optimizer.step()
            scheduler.step()
    return rates


@pytest.mark.parametrize(
    "kind", ["cosine", "chained", "function", "stairs", "from the last rate", "with a step of its own"]
)
def test_a_schedule_goes_on_after_restarts_as_if_there_had_been_none(site, kind):
    build, length = (STATE_THEIR_LENGTH | NEED_A_LENGTH)[kind], 50 if kind in NEED_A_LENGTH else None
    rates = [rate for stop_at in (3, 20, 45) for rate in rates_until(stop_at, site, build, length)]
    assert rates == pytest.approx(plain_rates(build, 45))


@pytest.mark.parametrize("first_length", [5, 200])
@pytest.mark.parametrize("kind", ["an inverse root with a floor", "stairs", "restarts"])
def test_a_checkpoint_that_was_stepped_by_another_length_takes_the_stated_one(site, kind, first_length):
    """As after a mend, or where an earlier release had taken a floor for the end, or found no end."""
    rates_until(20, site, NEED_A_LENGTH[kind], first_length)
    assert rates_until(30, site, NEED_A_LENGTH[kind], 50) == pytest.approx(plain_rates(NEED_A_LENGTH[kind], 30)[20:])


def test_a_scheduler_that_is_built_in_mid_run_is_named(site):
    def staged(optimizer):
        optimizer.register_step_post_hook(lambda *_: lr.ExponentialLR(optimizer, 0.9) and None)
        return lr.CosineAnnealingLR(optimizer, 50)

    with pytest.warns(UserWarning, match="in one SequentialLR"):
        rates_until(5, site, staged, None)
    assert "in mid-run (ExponentialLR)" in site.statuses[-1].problem


def test_a_loop_is_refused_before_its_first_batch_and_its_status_has_the_line(site):
    with pytest.raises(BadInput, match="LambdaLR"):
        rates_until(5, site, NEED_A_LENGTH["function"], None)
    assert site.last() is None and "Add schedule=(scheduler, 50)" in site.statuses[-1].problem
