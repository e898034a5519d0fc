from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from skerry.formats.align import BACK_TOO_LATE, ORDERED, SHORT_OF_BYTES, bitmap
from skerry.formats.manifest import Record
from skerry.formats.visits import VisitPlan
from skerry.merge.align.holding import Waits
from skerry.merge.align.visits import absences
from skerry.merge.align.visits import course as rules

CELLS, LAPS, VISIT_BYTES = 6, 30, 1000
ENDING_S, MERGE_S = 50, 4100
PLAN = VisitPlan(LAPS, 600, 250, 4000, VISIT_BYTES, 0, visit_s=10, gradient_s=1, duration_s=4000, rows=256)


def run(
    cost=VISIT_BYTES,
    took_s=lambda _: 10,
    is_dark=lambda *_: False,
    plan=PLAN,
    unseen_s=lambda _: 0,
    merge_s=1e9,
    finishers=None,
    is_calm=lambda _: True,
    missed=b"",
    missed_from=0,
):
    """Returns the last course, the bytes that each cell's members have left, and each visit's share.

    `unseen_s` is the time since the cutoff that no visit has counted, by the clock of a visit's caller.
    """
    course, left, shares = rules.first(plan, CELLS), [(LAPS + 1) * VISIT_BYTES] * CELLS, []
    for number in range(10_000):
        course = replace(course, missed=missed * (number >= missed_from))
        if is_dark(cell := number % CELLS, number // CELLS):
            course = rules.darkened(course, cell, 0)
            continue
        course = rules.counted(course, cell, [left[cell]] * 5, [cost] * 5 * (number >= CELLS))
        course = rules.timed(plan, course, course.elapsed_s + unseen_s(number), merge_s, ENDING_S)
        if rules.is_over(plan, course):
            return course, left, shares
        if course.affords[cell] >= 1:
            before, course = course.progress, rules.begun(plan, course, cell)
            course = rules.ended(course, took_s(number), is_calm=is_calm(number))
            left[cell] -= cost
            if finishers is not None and course.is_finishing:
                finishers.setdefault(cell, course.progress)
            shares.append(course.progress - before)
    pytest.fail("the visits never ended")


@pytest.mark.parametrize("cost", [900, 1000, 1100, 1500])
def test_the_rate_has_fallen_when_the_bytes_are_spent_whatever_a_visit_costs(cost):
    course, left, shares = run(cost, finishers=(finishers := {}))
    assert course.progress > 0.99
    assert all(0 <= each < 1.6 * cost for each in left)
    assert max(shares) < 1.6 * min(shares)
    assert sorted(finishers) == list(range(CELLS))
    assert rules.cut_short(PLAN, course) == (SHORT_OF_BYTES if cost == 1500 else None)


def test_an_outage_costs_no_passes():
    assert run(took_s=lambda number: 1e5 if number == 40 else 10)[0].passes == run()[0].passes


@pytest.mark.parametrize(("missed", "passes"), [(b"", 200), (b"\1", LAPS * CELLS)])
def test_waits_for_absent_sites_are_made_up_and_while_one_is_away_as_far_as_was_planned(missed, passes):
    struck = {"took_s": lambda number: 50 if number % 2 else 20, "is_calm": lambda number: not number % 2}
    course, _, shares = run(cost=500, missed=missed, **struck)
    assert course.passes == pytest.approx(passes, abs=2) and course.progress > 0.99 and max(shares) < 0.01


def test_a_cell_that_was_dark_costs_the_others_no_visit_and_makes_only_one_after_their_last():
    course, left, _ = run(is_dark=lambda cell, lap: cell == 2 and 5 < lap < 15)
    calm, calmly_left, _ = run()
    assert (course.passes, course.progress) == (calm.passes - 8, 1)
    assert left == [each + 8 * VISIT_BYTES * (cell == 2) for cell, each in enumerate(calmly_left)]


@pytest.mark.parametrize(("took_s", "passes"), [(30, 133), (300, 90)])
def test_slow_visits_are_made_fewer_but_no_fewer_than_half(took_s, passes):
    course = run(took_s=lambda _: took_s)[0]
    assert (course.passes, course.progress, rules.cut_short(PLAN, course)) == (passes, 1, rules.LATE)


@pytest.mark.parametrize("unseen_s", [lambda _: 20, lambda _: 200, lambda number: 200 + 2 * number])
def test_slow_visits_leave_time_for_an_ending_that_is_as_slow(unseen_s):
    course, _, shares = run(took_s=lambda _: 30, unseen_s=unseen_s, merge_s=MERGE_S)
    left_s = MERGE_S - course.elapsed_s - unseen_s(course.tries)
    assert left_s == pytest.approx(1.25 * max(3 * ENDING_S, unseen_s(0)), abs=30)
    assert course.progress > 0.99 and max(shares) < 0.02


@pytest.mark.parametrize("error_s", [-1e6, 1e6])
@pytest.mark.parametrize("first", [0, 60, 115])
def test_no_clock_or_pause_costs_a_slow_fleet_over_a_fifth_of_its_passes_or_a_calm_one_any(error_s, first):
    wrong = {"unseen_s": lambda number: error_s * (number >= first), "merge_s": MERGE_S}
    course = run(took_s=lambda _: 30, **wrong)[0]
    assert 106 <= course.passes <= 133 and course.progress > 0.9
    assert run(**wrong)[0].passes == run()[0].passes


@pytest.mark.parametrize(("departures", "cause"), [(0, SHORT_OF_BYTES), (100, rules.CHURN)])
def test_a_cell_that_was_dark_once_is_not_blamed_for_what_else_has_cost_passes(departures, cause):
    course = run(cost=1500, is_dark=lambda cell, lap: (cell, lap) == (2, 5))[0]
    assert rules.cut_short(PLAN, replace(course, departures=departures)) == cause


def test_an_order_ends_the_visits_and_is_named():
    course = rules.ordered(rules.first(PLAN, CELLS))
    assert rules.is_over(PLAN, rules.counted(course, 0, [], []))
    assert rules.cut_short(PLAN, rules.skipped(course, 1)) == ORDERED


def test_visits_whose_steps_are_lost_still_end_and_say_so():
    course = rules.first(PLAN, CELLS)
    for number in range(2 * LAPS * CELLS):
        course = rules.counted(course, number % CELLS, [LAPS * VISIT_BYTES], [])
        if rules.is_over(PLAN, course):
            break
        course = rules.ended(rules.begun(PLAN, course, number % CELLS), 10, steps=number / 2)
    assert (course.tries, rules.cut_short(PLAN, course)) == (225, rules.LOST_STEPS)


@pytest.mark.parametrize(("laps", "duration_s"), [(1, 4000), (2, 4000), (4, 4000), (4, 150)])
def test_the_last_lap_of_a_short_run_with_bytes_to_spare_finishes_it(laps, duration_s):
    run(plan=replace(PLAN, laps=laps, duration_s=duration_s), finishers=(finishers := {}))
    assert sorted(finishers) == list(range(CELLS))


@pytest.mark.parametrize("missed_from", range(LAPS * CELLS - CELLS, LAPS * CELLS + CELLS))
def test_a_site_that_leaves_near_the_planned_end_leaves_every_cell_a_last_visit(missed_from):
    struck = {"took_s": lambda number: 10 + 30 * (number % 2), "is_calm": lambda number: not number % 2}
    course, _, shares = run(500, missed=b"\1", missed_from=missed_from, finishers=(finishers := {}), **struck)
    assert sorted(finishers) == list(range(CELLS)) and course.progress > 0.99 and shares[-1] < 0.05


def test_a_cell_that_is_dark_for_two_laps_makes_nobody_a_finisher():
    run(is_dark=lambda cell, lap: cell == 2 and lap in (17, 18), finishers=(finishers := {}))
    assert min(finishers.values()) > rules.FINISHING


def test_a_visit_without_a_step_is_made_up_until_the_deadline():
    begun = rules.begun(PLAN, rules.first(PLAN, CELLS), 0)
    early, late = (rules.ended(replace(begun, is_overdue=each), 10, 0, has_stepped=False) for each in (False, True))
    assert (early.tries, early.progress, late.tries, late.progress) == (0, 0, 1, begun.progress)


def course_after(*turnouts, visits=30):
    """Among 100 sites without classes. So many are away for each so many visits in turn."""
    waits = Waits(SimpleNamespace(duration_s=3600), [Record(site, b"", 10, 1) for site in range(100)], 0.1)
    course = rules.first(PLAN, CELLS)
    for number, away in enumerate(each for each in turnouts for _ in range(visits)):
        if not rules.is_over(PLAN, course):
            course = rules.ended(rules.begun(PLAN, course, number % CELLS), 10)
            course = absences.made_up(PLAN, waits, replace(course, away=bitmap(range(away))))
    return course


@pytest.mark.parametrize(("away", "trouble"), [(24, None), (35, BACK_TOO_LATE)])
def test_a_region_that_returns_too_late_to_be_learned_is_reported(away, trouble):
    assert rules.cut_short(PLAN, course_after(*[30] * away, *[0] * 20, visits=5)) == trouble


def test_a_region_that_returns_sets_the_schedule_back_and_ordinary_weather_does_not():
    calm = course_after(0, 0, 0, 0).progress
    assert course_after(5, 13, 6, 12).progress == calm and course_after(5, 30, 30, 8).progress < calm - 0.2


@pytest.mark.parametrize(("visit_s", "gradient_s"), [(6, 2), (12, 3), (40, 4)])
def test_a_fleet_that_is_late_in_bad_weather_shortens_only_a_gradient_that_is_much_of_a_visit(visit_s, gradient_s):
    course = replace(rules.first(PLAN, CELLS), visit_s=visit_s, trouble=rules.LATE, tries=10, departures=10)
    assert rules.gradient_s(replace(PLAN, gradient_s=4), course) == gradient_s
