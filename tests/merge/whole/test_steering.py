import math

import msgspec
import numpy as np
import pytest

from skerry.formats.whole import WholeSettings
from skerry.merge.align.contradiction import Fit
from skerry.merge.align.whole.steering import Loss, Reading, Steering, steer
from skerry.passes.source.class_mix import ClassMix

SETTINGS, CELLS, MEMBERS, VISITS = WholeSettings(), 10, 8, 700


def visits(reading_of):
    """`reading_of` is given a site, and the progress and steering of its last visit, if it has had one."""
    steerings = [Steering()]
    for visit in range(VISITS):
        last = ((visit - CELLS) / VISITS, steerings[-CELLS]) if visit >= CELLS else None
        readings = {site: reading_of(site, last) for site in range(visit % CELLS, CELLS * MEMBERS, CELLS)}
        written = msgspec.msgpack.encode(steer(SETTINGS, steerings[-1], readings, visit / VISITS, 1 / VISITS))
        steerings.append(msgspec.msgpack.decode(written, type=Steering))
    return steerings[1:]


def with_losses(trained_at, overfit=1.0, wild=None, average=30, harder=0):
    def reading_of(site, last):
        if not last:
            return Reading(100)
        loss = trained_at(last[0], last[1].pace.rate) * (1 + site % 3)
        withheld = wild if wild and site == 7 else (overfit if last[0] > 0.1 else 1) * loss + harder
        losses = Loss(90 * loss, 90), Loss(10 * withheld, 10), Loss(10 * average, 10)
        return Reading(100, {}, *losses, visit=last[1].visits)

    return visits(reading_of)


def falling(progress, _):
    return math.exp(-3 * progress)


def decay_of(steerings):
    return sum(each.pace.decay for each in steerings)


def test_the_rate_rises_and_falls_and_only_overfitting_brings_much_decay():
    sound, overfit = with_losses(falling), with_losses(falling, overfit=1.3)
    rates = [each.pace.rate for each in sound]
    assert rates[0] < 0.1 and max(rates) == 1 and 0 < rates[-1] < 0.01
    assert decay_of(sound) < 0.5 and decay_of(overfit) > 4
    assert decay_of(with_losses(falling, overfit=1.03)) == decay_of(sound)
    assert sound[-1].is_falling and sound[-1].loss < 0.2 and sound[-1].average_loss == pytest.approx(30)
    assert not with_losses(lambda *_: 1.0)[-1].is_falling


def test_withheld_rows_that_were_always_harder_bring_no_decay():
    assert decay_of(with_losses(falling, harder=0.8)) < 1


@pytest.mark.parametrize("wild", [math.nan, math.inf, 1e30])
def test_one_sites_absurd_loss_does_not_drown_the_others(wild):
    assert with_losses(falling, wild=wild)[-1].loss < 1.5 * with_losses(falling)[-1].loss < 10


def test_a_rate_that_harms_a_good_start_is_undone_and_lowered():
    steerings = with_losses(lambda _, rate: 0.1 + rate**2, average=0.2)
    last = max(at for at, each in enumerate(steerings) if each.pace.retreats)
    assert last < 0.1 * VISITS and steerings[-1].attempt.number == 1
    assert max(each.pace.rate for each in steerings[last:]) == SETTINGS.pace.caution


LONG_SWING = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it outlasts a model's time to settle")


@pytest.mark.parametrize("until", [0.05, pytest.param(0.1, marks=LONG_SWING)])
def test_a_swing_in_the_first_passes_does_not_cost_most_of_the_rate(until):
    assert with_losses(lambda progress, _: 2.0 if progress < until else 0.2, average=1.0)[-1].attempt.number < 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is a fading mean over the latest cells")
def test_the_averages_loss_stays_the_same_once_every_cell_has_told_it():
    def reading_of(site, last):
        return Reading(100, {}, Loss(9, 90), Loss(1, 10), Loss(10 * (1 + site % CELLS), 10)) if last else Reading(100)

    losses = [each.average_loss for each in visits(reading_of)[2 * CELLS :]]
    assert max(losses) < 1.02 * min(losses)


def test_harm_that_outlasts_a_retreat_brings_another():
    steerings = with_losses(lambda _, rate: 0.1 + 20 * rate**2, average=0.2)
    assert steerings[-1].attempt.number == 2 and not any(each.pace.retreats for each in steerings[VISITS // 8 :])


def test_passes_that_only_learn_their_rows_by_heart_go_back_to_a_better_average():
    assert with_losses(lambda *_: 0.01, overfit=50, average=0.5)[-1].attempt.number
    assert not with_losses(lambda *_: 0.01, overfit=50, average=0.9)[-1].attempt.number


@pytest.mark.parametrize(
    "loss_at",
    [
        lambda progress, _: max(0.001, 1 - 10 * progress) * (2 + math.sin(99 * progress)) ** (progress > 0.1),
        lambda progress, _: -1 - progress,
        lambda progress, _: 1 + 9 * (0.4 < progress < 0.45),
    ],
    ids=["noisy near 0", "negative", "a late spike"],
)
def test_other_losses_bring_no_retreat(loss_at):
    assert not with_losses(loss_at)[-1].attempt.number


def test_members_count_by_rows_or_else_by_the_rarity_of_their_classes():
    first, *_, last = visits(lambda site, _: Reading(100 + 200 * (site == 9)))[9::CELLS]
    assert [each.shares[9] / each.shares[19] for each in (first, last)] == pytest.approx([math.sqrt(3), 3], rel=0.005)
    last = visits(lambda site, _: Reading(100, classes={0: 90, 2: 10} if site == 9 else {0: 100}))[-1]
    assert last.classes == (7990, 0, 10) and last.shares[9] > 50 * last.shares[19]


@pytest.mark.parametrize("reading", [Reading(0), Reading(9, classes={1 << 30: 1})])
def test_an_unsound_reading_has_no_share(reading):
    assert list(steer(SETTINGS, Steering(), {0: reading, 1: Reading(9)}, 0, 0.1).shares) == [1]


@pytest.mark.parametrize("knows_sites", [True, False])
@pytest.mark.parametrize("asks", [True, False])
def test_the_loss_is_adjusted_once_the_model_knows_the_sites_of_a_task_that_asks(asks, knows_sites):
    """The model is right on every row. Once the loss is adjusted, nobody measures it any more."""

    def reading_of(site, last):
        own = np.array([700, *np.roll([280, 10, 10], site)])
        mix = ClassMix(own, np.array([0.7, 0.1, 0.1, 0.1]))
        outputs = 9 * np.eye(4).repeat(own // 10, 0) + knows_sites * 0.3 * np.log(own)
        leaning = mix.leaning(outputs) if asks and last and not last[1].adjusts else None
        return Reading(1000, leaning=leaning)

    assert {each.adjusts for each in visits(reading_of)[50:]} == {asks and knows_sites}


def test_withheld_rows_do_not_judge_passes_that_draw_rare_classes_more_often():
    """An average that calls every row healthy has the lower loss on those."""
    reading = Reading(100, {0: 97, 1: 3}, Loss(45.0, 90), Loss(9.0, 10), Loss(1.0, 10))
    assert not visits(lambda *_: reading)[-1].attempt.number


def test_uneven_sites_get_a_lower_rate():
    def highest(rows_of):
        return max(each.pace.rate for each in visits(lambda site, _: Reading(rows_of(site // CELLS)))[VISITS // 4 :])

    even = highest(lambda _: 100)
    assert highest(lambda seat: 10_000 if seat % 2 else 10) == pytest.approx(even / math.sqrt(2), rel=0.01)
    assert highest(lambda seat: 10 if seat else 10_000) == pytest.approx(0.6 * even, rel=0.01)


def with_sureness(sureness_at, loss=1.0):
    """Of the members' slopes, in standard errors, given a site and the steering of its last visit."""
    random = np.random.default_rng(0)

    def reading_of(site, last):
        if not last:
            return Reading(100)
        slope = 0.01 * (sureness_at(site, last[1]) + random.normal())
        fit, losses = Fit(256, 1.0, 1.0, slope, 0.01, 0.0, 0.0, 0.0), (Loss(10 * each, 10) for each in (loss, loss, 1))
        return Reading(100, {}, *losses, fit=fit, visit=last[1].visits)

    return visits(reading_of)


def test_passes_that_learn_nothing_say_so_early_and_then_try_a_lower_rate():
    found = with_sureness(lambda _, steering: 10 * steering.attempt.number)
    assert not found[VISITS // 20].is_idle and found[VISITS // 10].is_idle and not found[VISITS // 10].attempt.number
    assert found[VISITS // 4].attempt.number == found[-1].attempt.number == 1
    assert max(each.pace.rate for each in found[VISITS // 4 :]) < 0.2 and not found[VISITS // 3].is_idle
    assert with_sureness(lambda *_: 0)[-1].is_idle


@pytest.mark.parametrize(
    "sureness_at",
    [lambda *_: 1.5, lambda site, _: -50 if site % 7 == 0 else 4, lambda _, steering: 9 * (steering.furthest > 0.15)],
    ids=["a weak signal", "some wrong signs", "a slow start"],
)
def test_passes_that_learn_little_or_late_keep_their_rate(sureness_at):
    last = with_sureness(sureness_at)[-1]
    assert not last.attempt.number and not last.is_idle


def test_passes_that_gain_only_by_telling_sites_apart_keep_their_rate():
    assert not with_sureness(lambda *_: 0, loss=0.4)[-1].attempt.number


def test_the_floor_is_that_of_the_median_member_and_only_rises():
    def reading_of(site, last):
        usual = 0.1 if not last else 0.25 if 0.3 < last[0] < 0.5 else 0.05
        return Reading(100, floor={0: 1.0, 10: math.nan, 20: 1e-9}.get(site, usual))

    floors = [each.pace.floor for each in visits(reading_of)]
    assert set(floors[: VISITS // 4]) == {0.1} and set(floors[VISITS // 2 :]) == {0.25}
