from collections import Counter
from itertools import pairwise
from random import Random
from typing import NamedTuple

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from skerry.formats.visit_messages import Baton
from skerry.formats.visits import VisitPlan, cell_of
from skerry.merge.align.visits import course as rules
from skerry.merge.align.visits import shifts

LAPS = 42
PLAN = VisitPlan(LAPS, 100, 80, 1400, 250, 0, 10.0, 1.0, 1e9, 128, shift_cells=4)


class Turn(NamedTuple):
    cell: int
    baton: Baton


def turns(cells, plan=PLAN, forgetting=1.1, learning=0.0, is_dark=lambda cell, visit: False):
    """A cell's loss is `forgetting` times as high after a rest. It reports that in its next visit."""
    baton, made, losses = Baton(0, rules.first(plan, cells)), [], {}
    left = [plan.laps] * cells
    while not rules.is_over(plan, baton.course):
        baton = shifts.following(plan, baton)
        cell, course = cell_of(baton.number, cells), baton.course
        if is_dark(cell, len(made)) or not left[cell]:
            baton = replace(baton, course=rules.skipped(course, cell))
            continue
        course = replace(course, affords=(*course.affords[:cell], left[cell], *course.affords[cell + 1 :]))
        baton = replace(baton, course=shifts.taken(rules.begun(plan, course, cell), cell, losses.get(cell)))
        made.append(Turn(cell, baton))
        left[cell] -= 1
        losses[cell] = (forgetting if shifts.grain(baton) is shifts.JOINING else 1) * (1 - learning) ** len(made)
        baton = replace(baton, course=rules.ended(baton.course, plan.visit_s))
    return made


def order(made):
    return [turn.cell for turn in made]


def gaps(made):
    """For each visit but a cell's last: the visits until that cell's next."""
    places = {cell: [at for at, turn in enumerate(made) if turn.cell == cell] for cell in set(order(made))}
    return {at: later - at for each in places.values() for at, later in pairwise(each)}


@pytest.mark.parametrize("cells", [8, 11, 18, 20, 61])
@pytest.mark.parametrize("laps", [12, 20, LAPS])
def test_shifts_shorten_most_laps_begin_and_end_wide_and_give_every_cell_the_same_visits(cells, laps):
    made = turns(cells, replace(PLAN, laps=laps))
    assert Counter(order(made)) == dict.fromkeys(range(cells), laps)
    assert order(made)[: 2 * cells] == order(made)[-2 * cells :] == [*range(cells)] * 2
    assert sum(gap <= 7 for gap in gaps(made).values()) >= (0.6 if laps == LAPS else 0.3) * len(made)
    assert all(turn.baton.course.rota.lap == () for turn in made if turn.baton.course.is_finishing)
    assert all(a.baton.number < b.baton.number for a, b in pairwise(made))


def test_a_change_is_fine_exactly_after_a_rest_and_all_together_cost_what_the_plan_says():
    made = turns(18)
    rested = {at + gap for at, gap in gaps(made).items() if gap > 18}
    assert rested == {at for at, turn in enumerate(made) if shifts.grain(turn.baton) is shifts.JOINING}
    sent_bytes = sum(shifts.sized(PLAN, turn.baton).change_bytes for turn in made)
    assert sent_bytes == pytest.approx(len(made) * PLAN.change_bytes, rel=0.04)


def test_a_cell_knows_when_its_next_visit_is_due():
    made = turns(18)
    for at, gap in gaps(made).items():
        cell, baton = made[at]
        assert gap <= 1.2 * shifts.visits_until(PLAN, baton, cell)
        assert gap <= shifts.longest_lap(PLAN, made[at + gap].baton.course)
        assert shifts.turns_since(PLAN, baton, made[at + gap].baton.number) == 1
        assert gap > 7 or shifts.visits_until(PLAN, baton, cell) <= 18


def test_a_fleet_that_forgets_its_resting_cells_goes_wide_after_one_round():
    made = turns(20, forgetting=2.0)
    assert made[-1].baton.course.rota.forgetting == pytest.approx(2.0)
    assert order(made)[200:] == [*range(20)] * 32 != order(turns(20))[200:]


def test_a_fleet_that_cannot_measure_its_forgetting_takes_no_shifts():
    assert order(turns(20, learning=1.0)) == [*range(20)] * LAPS


def test_a_loss_that_falls_quickly_for_all_is_no_forgetting():
    assert turns(20, learning=0.02)[-1].baton.course.rota.rounds == 4


def test_without_shifts_all_cells_rotate():
    assert order(turns(20, replace(PLAN, shift_cells=UNSET))) == [*range(20)] * LAPS


def test_a_dark_cell_is_replaced_within_a_lap_and_makes_its_visits_in_a_later_shift():
    made = turns(18, is_dark=lambda cell, visit: cell == 5 and 76 <= visit < 90)
    assert {*order(made)[80:90]} == {4, 6, 7, 8}
    last = max(at for at, turn in enumerate(made) if turn.baton.course.rota.lap)
    counts = Counter(order(made)[: last + 1])
    assert max(counts.values()) - min(counts.values()) <= 1


@pytest.mark.parametrize("seed", range(20))
def test_whichever_cells_are_dark_no_lap_is_too_narrow_and_each_cell_makes_its_share(seed):
    random, cells = Random(seed), 8 + seed
    starts = {cell: random.randrange(25 * cells) for cell in random.sample(range(cells), (cells - 1) // 2)}
    spells = {cell: range(start, start + random.randrange(1, 8 * cells)) for cell, start in starts.items()}
    made = turns(cells, is_dark=lambda cell, visit: visit in spells.get(cell, ()))
    shifting = [at for at, turn in enumerate(made) if turn.baton.course.rota.lap]
    assert len(shifting) > len(made) / 3 and all(len({*order(made)[at : at + 6]}) >= 3 for at in shifting)
    assert Counter(order(made)) == dict.fromkeys(range(cells), LAPS)


@pytest.mark.parametrize("ending", [rules.ordered, lambda course: replace(course, progress=0.9)])
def test_all_cells_rotate_within_a_lap_once_the_end_is_near(ending):
    baton = turns(18)[80].baton
    baton, cells = replace(baton, course=ending(baton.course)), set()
    for _ in range(4 + 18):
        cells.add(cell_of((baton := shifts.following(PLAN, baton)).number, 18))
    assert len(cells) == 18
