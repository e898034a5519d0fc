"""Schedulers that a loop steps with every batch, where an update has three batches."""

import math

import pytest
import torch
from torch.optim import lr_scheduler as lr

from skerry.trainer.schedules import Schedules, children, length_of

UPDATES = 200
KINDS = {
    "cosine": lambda o: [lr.CosineAnnealingLR(o, 50)],
    "polynomial": lambda o: [lr.PolynomialLR(o, 50)],
    "linear decay": lambda o: [lr.LinearLR(o, 1.0, 0.0, 50)],
    "function": lambda o: [lr.LambdaLR(o, lambda step: min(step / 5, max(0, (50 - step) / 45)))],
    "floor": lambda o: [lr.LambdaLR(o, lambda step: min(step / 5, 0.1 + 0.9 * max(0, 50 - step) / 45))],
    "plateau": lambda o: [lr.LambdaLR(o, lambda step: min(max(0.5, 1 - step / 20), (50 - step) / 20))],
    "table": lambda o: [lr.LambdaLR(o, [1 - step / 100 for step in range(51)].__getitem__)],
    "cosine to a floor": lambda o: [lr.LambdaLR(o, lambda step: 0.55 + 0.45 * math.cos(math.pi * step / 50))],
    "restarts": lambda o: [lr.LambdaLR(o, lambda step: (step < 50) * (1 - step % 25 / 25))],
    "one cycle": lambda o: [lr.OneCycleLR(o, 1.0, 50)],
    "chained": lambda o: [lr.ChainedScheduler([lr.LinearLR(o, 0.01, total_iters=5), lr.CosineAnnealingLR(o, 50)])],
    "sequential": lambda o: [lr.SequentialLR(o, [lr.LinearLR(o, 0.01, total_iters=5), lr.PolynomialLR(o, 45)], [5])],
}


def rates_of(build, after_batch=lambda optimizer, number: None):
    optimizer = torch.optim.SGD([torch.zeros(1)], 1.0)
    stepped, rates = build(optimizer), []
    schedules = Schedules([*(child for each in stepped for child in children(each)), *stepped])
    for number in range(1, 3 * UPDATES + 1):
        schedules.before_batch()
        optimizer.step()
        for each in stepped:
            each.step()
        after_batch(optimizer, number)
        schedules.after_batch(number % 3 == 0, number / 3 / UPDATES)
        rates.append(optimizer.param_groups[0]["lr"])
    return rates[2::3]


def plain_rates(build, steps):
    optimizer = torch.optim.SGD([torch.zeros(1)], 1.0)
    stepped, rates = build(optimizer), []
    for _ in range(steps):
        optimizer.step()
        for each in stepped:
            each.step()
        rates.append(optimizer.param_groups[0]["lr"])
    return rates


@pytest.mark.parametrize("kind", KINDS)
def test_a_schedule_with_an_end_is_stretched_over_the_run(kind):
    assert rates_of(KINDS[kind])[4:-1:4] == pytest.approx(plain_rates(KINDS[kind], 49))


@pytest.mark.parametrize("length", [750_000, 10**8])
def test_a_long_function_is_stretched_too(length):
    def factor(step):
        return max(0, min(10 * step / length, (1 - step / length) / 0.9))

    expected = [factor(length * update / UPDATES) for update in range(1, UPDATES + 1)]
    assert rates_of(lambda o: [lr.LambdaLR(o, factor)]) == pytest.approx(expected, abs=1e-3)


def test_other_schedules_move_once_an_update_also_side_by_side():
    def build(optimizer):
        return [lr.LinearLR(optimizer, 0.01, total_iters=20), lr.ExponentialLR(optimizer, 0.99)]

    assert rates_of(build) == pytest.approx(plain_rates(build, UPDATES))


@pytest.mark.parametrize(
    "factor",
    [
        lambda step: min(1, step / 20),
        lambda step: 0.1 ** min(2, step // 30),
        lambda step: 0.1 + 0.9 * 0.9**step,
        lambda step: 1 - step % 20 / 40,
        lambda step: 0.1 + abs(step % 20 - 10) / 20,
    ],
    ids=["warm-up", "stairs", "dwindling", "restarts", "cycles"],
)
def test_a_function_without_an_end_moves_once_an_update(factor):
    def build(optimizer):
        return [lr.LambdaLR(optimizer, factor)]

    assert rates_of(build) == pytest.approx(plain_rates(build, UPDATES))


def test_a_rate_that_something_else_lowers_stays_lowered():
    def halve(optimizer, number):
        optimizer.param_groups[0]["lr"] /= 2 if number == 100 else 1

    assert rates_of(lambda o: [lr.LinearLR(o, 0.01, total_iters=20)], halve)[-1] == pytest.approx(0.5)


@pytest.mark.parametrize("batch", [10, 11, 12])
def test_a_group_that_is_added_moves_once_an_update_like_the_others(batch):
    def add(optimizer, number):
        if number == batch:
            optimizer.add_param_group(added)

    added = {"params": [torch.zeros(1)], "lr": 0.99**4}
    assert rates_of(lambda o: [lr.ExponentialLR(o, 0.99)], add)[-1] == pytest.approx(added["lr"])


@pytest.mark.parametrize("first", [lambda _: 1.0, lambda at: max(0, 1 - at / 20), lambda at: 1 - at / 80])
def test_each_groups_function_bears_on_the_end(first):
    optimizer = torch.optim.SGD([{"params": [torch.zeros(1)]} for _ in range(2)])
    assert length_of(lr.LambdaLR(optimizer, [first, lambda at: 1 - at / 50])) == 50


@pytest.mark.parametrize("floor", range(1, 90, 3))
def test_any_floor_is_an_end(floor):
    optimizer = torch.optim.SGD([torch.zeros(1)])
    assert length_of(lr.LambdaLR(optimizer, lambda at: max(floor / 100, 1 - at / 100))) == 100 - floor


def rates_of_groups(factors, updates=2048):
    optimizer = torch.optim.SGD([{"params": [torch.zeros(1)]} for _ in factors], 1.0)
    schedules, rates = Schedules([scheduler := lr.LambdaLR(optimizer, factors)]), []
    for number in range(updates):
        rates.append(scheduler.get_last_lr())
        schedules.before_batch()
        optimizer.step()
        scheduler.step()
        schedules.after_batch(True, (number + 1) / updates)
    return torch.tensor(rates).T


@pytest.mark.parametrize("scale", [1, 100])
@pytest.mark.parametrize(
    ("late", "early"),
    [
        (lambda at: float(at >= 100), lambda at: max(0.25, 1 - at / 100)),
        (lambda at: float(at >= 70), lambda at: max(0.3, 1 - at / 100)),
        (lambda at: 1 if at >= 100 else 0.001, lambda at: float(at < 100)),
        (lambda at: min(1, at / 400), lambda at: max(0, 1 - at / 100)),
    ],
)
def test_one_groups_short_schedule_holds_back_no_other(late, early, scale):
    rates = rates_of_groups([lambda at: late(at / scale), lambda at: early(at / scale)])
    assert (rates[0] >= 0.5).float().mean() > 0.6 and (rates[1] > 0).sum() >= 100


def test_a_late_group_trains_also_on_a_machine_that_makes_few_updates():
    late, _ = rates_of_groups([lambda at: float(at >= 100), lambda at: max(0.25, 1 - at / 100)], updates=60)
    assert late.mean() == pytest.approx(0.75, abs=0.02)


def test_one_groups_long_schedule_hurries_no_other():
    short, long = rates_of_groups([lambda at: max(0, 1 - at / 300), lambda at: 1 - at / 200_000])
    assert (short > 0).sum() == pytest.approx(300, abs=1) and 0 < long[-1] < 0.001


def test_a_group_that_would_start_long_after_all_others_have_stopped_stays_frozen():
    frozen, other = rates_of_groups([lambda at: float(at >= 10_000), lambda at: max(0, 1 - at / 1000)], updates=50)
    assert not frozen.any() and other.all()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the floor passes for the end of both")
def test_one_groups_early_floor_cuts_off_no_other_groups_decay():
    decaying, _ = rates_of_groups([lambda at: 0.1 ** (at // 800), lambda at: max(0.25, 1 - at / 100)])
    assert decaying[-1] < 0.5


@pytest.mark.parametrize("batches", [1, 63])
@pytest.mark.parametrize("decay", [lambda done: (1 - done) ** 2, lambda done: 0.5 + 0.5 * math.cos(math.pi * done)])
def test_a_decay_by_epochs_ends_at_its_zero_though_its_formula_rises_again(decay, batches):
    optimizer = torch.optim.SGD([torch.zeros(1)])
    assert length_of(lr.LambdaLR(optimizer, lambda at: decay(at // batches / 3))) == 3 * batches


@pytest.mark.parametrize("floor", [0, 0.1])
def test_a_late_group_takes_no_cosine_past_its_end(floor):
    def cosine(at):
        return floor + (1 - floor) * (0.5 + 0.5 * math.cos(math.pi * at / 1000))

    late, rates = rates_of_groups([lambda at: float(at >= 700), cosine], updates=100)
    assert late[-1] and (rates.diff() < 0).all()


@pytest.mark.parametrize(("epochs", "batches"), [(3, 1), (3, 63), (5, 63), (40, 25)])
@pytest.mark.parametrize("decay", [lambda done: (1 - done) ** 2, lambda done: 0.5 + 0.5 * math.cos(math.pi * done)])
def test_a_decay_by_epochs_ends_at_its_floor_too(decay, epochs, batches):
    scheduler = lr.LambdaLR(torch.optim.SGD([torch.zeros(1)]), lambda at: 0.01 + 0.99 * decay(at // batches / epochs))
    assert length_of(scheduler) == epochs * batches


@pytest.mark.parametrize(("epochs", "lowest"), [(4.3, 4), (4.8, 5), (30.2, 30)])
@pytest.mark.parametrize("power", [0.9, 2, 4])
def test_a_decay_that_turns_between_two_epochs_ends_at_its_floor(power, epochs, lowest):
    scheduler = lr.LambdaLR(torch.optim.SGD([torch.zeros(1)]), lambda at: abs(1 - at // 63 / epochs) ** power)
    assert length_of(scheduler) == lowest * 63


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it climbs back as a cycle with a warm-up does")
def test_a_cosine_that_turns_between_two_epochs_ends_at_its_floor():
    scheduler = lr.LambdaLR(torch.optim.SGD([torch.zeros(1)]), lambda at: 1 + math.cos(math.pi * (at // 63) / 4.3))
    assert length_of(scheduler) == 4 * 63


@pytest.mark.parametrize("period", [40_000, 50_000, 100_000])
def test_nor_do_very_long_restarts_run_away(period):
    def restarts(at):
        return 0.01 + 0.99 * (1 + math.cos(math.pi * (at % period) / period)) / 2

    assert length_of(lr.LambdaLR(torch.optim.SGD([torch.zeros(1)]), restarts)) is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it restarts only once before the strides")
def test_endless_restarts_in_very_long_cycles_have_no_end():
    def restarts(at):
        return 0.01 + 0.99 * (1 + math.cos(math.pi * (at // 5005 % 50) / 50)) / 2

    assert length_of(lr.LambdaLR(torch.optim.SGD([torch.zeros(1)]), restarts)) is None


def test_very_long_restarts_under_a_cosine_end_with_it():
    def factor(at):
        epoch = at // 1563
        return (1 + math.cos(math.pi * (epoch % 50) / 50)) * (1 + math.cos(math.pi * epoch / 250)) / 4

    assert length_of(lr.LambdaLR(torch.optim.SGD([torch.zeros(1)]), factor)) == pytest.approx(250 * 1563, rel=1e-3)


@pytest.mark.parametrize("batches", [63, 390, 782, 1563])
@pytest.mark.parametrize("period", [10, 30])
def test_endless_restarts_by_epochs_have_no_end(period, batches):
    def restarts(at):
        return 0.01 + 0.99 * (1 + math.cos(math.pi * (at // batches % period) / period)) / 2

    assert length_of(lr.LambdaLR(torch.optim.SGD([torch.zeros(1)]), restarts)) is None


@pytest.mark.parametrize(
    ("of_epoch", "length"),
    [
        (lambda epoch: 0.01 + 0.99 * (1 + math.cos(math.pi * (epoch % 3) / 3)) / 2, None),
        ([0.1, 1, 1, 0.1, 0.01, 0.1, 1, 1, 0.1, 0.01, 0.001].__getitem__, 11 * 63 - 1),
    ],
    ids=["restarts", "a second warm-up"],
)
def test_no_other_climb_ends_a_schedule_by_epochs(of_epoch, length):
    assert length_of(lr.LambdaLR(torch.optim.SGD([torch.zeros(1)]), lambda at: of_epoch(at // 63))) == length


@pytest.mark.parametrize("as_rate", [float, torch.tensor])
@pytest.mark.parametrize(
    "by_hand",
    [{number: (number - 1) / 9 for number in range(1, 11)}, {3: 0.0, 10: 1.0}],
    ids=["a warm-up from 0", "a thaw"],
)
@pytest.mark.parametrize(
    "build",
    [
        lambda o: lr.CosineAnnealingLR(o, 50),
        lambda o: lr.ExponentialLR(o, 0.9),
        lambda o: lr.StepLR(o, 10, 0.5),
        lambda o: lr.PolynomialLR(o, 50),
        lambda o: lr.LambdaLR(o, lambda at: min(at / 20, 1)),
    ],
    ids=["cosine", "exponential", "stairs", "polynomial", "function"],
)
def test_a_rate_that_is_set_by_hand_rises_from_0(build, by_hand, as_rate):
    def rates(is_held):
        optimizer = torch.optim.SGD([{"params": [torch.zeros(1)]} for _ in range(2)], 1.0)
        for group in optimizer.param_groups:
            group["lr"] = as_rate(1.0)
        schedules = Schedules([scheduler] if (scheduler := build(optimizer)) and is_held else [])
        for number in range(1, 41):
            schedules.before_batch()
            if number in by_hand:
                optimizer.param_groups[0]["lr"] = as_rate(by_hand[number])
            optimizer.step()
            yield from (float(group["lr"]) for group in optimizer.param_groups)
            scheduler.step()
            schedules.after_batch(True, (number + 1e-6) / 50)

    assert list(rates(is_held=True)) == pytest.approx(list(rates(is_held=False)), rel=1e-4)


def own_class(formula, **attributes):
    class Own(lr.LRScheduler):
        def __init__(self, optimizer):
            vars(self).update(attributes)
            super().__init__(optimizer)

        def get_lr(self):
            return [rate * formula(self, self.last_epoch) for rate in self.base_lrs]

    return lambda optimizer: [Own(optimizer)]


@pytest.mark.parametrize(
    "build",
    [
        own_class(lambda s, at: 1 - at / s.max_steps, max_steps=50),
        own_class(lambda s, at: 1 - (s._step_count - 1) / 50),
        own_class(lambda s, at: min(at / 5, 0.55 + 0.45 * math.cos(math.pi * at / 50))),
        own_class(lambda s, at: min(at / s.total_iters, (50 - at) / 45), total_iters=5),
        own_class(lambda s, at: s.rates[at], rates=[1 - at / 100 for at in range(51)]),
    ],
    ids=["linear", "by its count", "cosine", "a named warm-up", "table"],
)
def test_a_class_of_ones_own_is_stretched_too(build):
    assert rates_of(build)[4:-1:4] == pytest.approx(plain_rates(build, 49))


def counting(scheduler, _):
    scheduler.calls += 1
    return max(0.5, 1 - scheduler.calls / 50)


def cutting(scheduler, at):
    scheduler.share /= 2 if at == 20 else 1
    return scheduler.share * max(0.5, 1 - at / 50)


@pytest.mark.parametrize(
    "build",
    [
        own_class(lambda s, at: min(1, at / s.total_iters), total_iters=20),
        own_class(lambda s, at: min(at / 20, (20 / max(at, 1)) ** 0.5)),
        own_class(lambda s, at: (at + 1) / 20 if at < 20 else 0.99 * s.optimizer.param_groups[0]["lr"]),
        own_class(counting, calls=0),
        own_class(cutting, share=1),
    ],
    ids=["a named warm-up", "dwindling", "from the last rate", "with a count of its own", "with a state"],
)
def test_one_that_shows_no_end_moves_once_an_update(build):
    assert rates_of(build) == pytest.approx(plain_rates(build, UPDATES))


def test_a_long_one_is_not_walked_step_by_step():
    assert rates_of(own_class(lambda s, at: 1 - at / 10**9))[UPDATES // 2 - 1] == pytest.approx(0.5, abs=1e-3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it cannot be read as a function of its step")
def test_one_that_computes_from_the_last_rate_ends_too():
    assert min(rates_of(own_class(lambda s, at: s.optimizer.param_groups[0]["lr"] - 1 / 50))) >= 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the loop counts batches, and the warm-up updates")
def test_a_warm_up_that_is_stepped_for_so_many_batches_reaches_its_peak():
    optimizer = torch.optim.SGD([torch.zeros(1)], 1.0)
    schedules = Schedules([warm_up := lr.LinearLR(optimizer, 0.01, total_iters=30)])
    for number in range(1, 121):
        schedules.before_batch()
        optimizer.step()
        if number <= 30:
            warm_up.step()
        schedules.after_batch(number % 3 == 0, number / 120)
    assert optimizer.param_groups[0]["lr"] == pytest.approx(1)
