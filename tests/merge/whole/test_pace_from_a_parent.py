import pytest

from skerry.formats.whole import PaceSettings, WholeSettings
from skerry.merge.align.whole.pace import Attempt
from skerry.merge.align.whole.steering import Loss, Reading, Steering, steer

FIRST, NEXT = PaceSettings(), PaceSettings(has_parent=True)
VISITS = 400


def retreats(settings, overfit, since=0.0):
    """The average lacks a new class, so its loss is far above any other."""
    steering = Steering()
    for visit in range(VISITS):
        withheld = 8.0 * (overfit if visit / VISITS >= since else 1)
        reading = Reading(880, {}, Loss(80.0, 800), Loss(withheld, 80), Loss(800.0, 80), visit=steering.visits)
        readings = dict.fromkeys(range(visit % 10, 300, 10), reading)
        steering = steer(WholeSettings(pace=settings), steering, readings, visit / VISITS, 1 / VISITS)
    return steering.attempt.number


def test_rate_and_decay_begin_at_a_third_and_a_retreat_leaves_enough_to_learn():
    usual, gentle = (Attempt().pace(settings, 6.0, 0.05, 1 / VISITS) for settings in (FIRST, NEXT))
    assert (gentle.rate, gentle.decay) == pytest.approx((usual.rate / 3, usual.decay / 3))
    assert Attempt(1, visits=9).pace(NEXT, 6.0, 0.05, 1 / VISITS).rate == pytest.approx(usual.rate / 9)


def test_passes_that_soon_know_a_months_rows_by_heart_go_back_once():
    assert retreats(NEXT, overfit=10) == 1
    assert retreats(NEXT, overfit=2) == retreats(NEXT, overfit=10, since=0.3) == retreats(FIRST, overfit=10) == 0


def test_half_of_a_few_passes_still_go_as_far_as_all_would_at_a_third_of_the_rate():
    """A slow fleet makes as few as half of its passes. At the same rate, those left a new class half learned."""

    def distance(settings, visits):
        return sum(Attempt().pace(settings, 0.0, visit / visits, 1 / visits).rate for visit in range(visits))

    assert distance(FIRST, 114) / 3 < distance(NEXT, 57) < distance(FIRST, 57)
