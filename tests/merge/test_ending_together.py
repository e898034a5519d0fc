"""However the cells' bytes differ, no part of the fleet makes the last whole passes alone."""

from itertools import count, pairwise
from random import Random

import pytest

from skerry.formats.visits import VisitPlan
from skerry.merge.align.visits import course as rules

LAPS, VISIT_BYTES = 40, 1000
PLAN = VisitPlan(LAPS, 600, 250, 4000, VISIT_BYTES, 0, visit_s=10, gradient_s=1, duration_s=1e9, rows=256)


def laps_of(purses, is_away=lambda cell, lap: False, has_no_trainers=False):
    """The cells that step in each lap, and the last course. A purse is in visits."""
    purses, course, laps = list(purses), rules.first(PLAN, len(purses)), []
    for lap in count():
        laps.append([])
        for cell in range(len(purses)):
            if is_away(cell, lap):
                course = rules.counted(course, cell, [], []) if has_no_trainers else rules.darkened(course, cell, 0)
                continue
            course = rules.counted(course, cell, [(purses[cell] + 0.75) * VISIT_BYTES], [])
            if rules.is_over(PLAN, course):
                return [each for each in laps if each], course
            if purses[cell] and not rules.sits_out(PLAN, course, cell, lap * len(purses) + cell + 1):
                course = rules.ended(rules.begun(PLAN, course, cell), PLAN.visit_s)
                purses[cell] -= 1
                laps[-1].append(cell)


@pytest.mark.parametrize("seed", range(60))
def test_most_cells_step_in_every_lap_and_all_in_the_last_ones(seed):
    random = Random(seed)
    cells = random.choice([2, 3, 4, 5, 9, 18])
    purses = [random.choice([LAPS, LAPS, random.randint(4, LAPS)]) for _ in range(cells)]
    absent, back_in = random.sample(range(cells), random.randint(0, (cells - 1) // 2)), random.randint(3, LAPS)
    paid_laps = sorted(purses)[(cells - 1) // 2]  # which most cells can pay for
    back_in = min(back_in, paid_laps - 3)
    laps, course = laps_of(purses, lambda cell, lap: cell in absent and 1 <= lap < back_in, random.random() < 0.5)
    assert all(2 * len(lap) > cells for lap in laps[back_in:-1])
    assert {cell for lap in laps[-3:] for cell in lap} == set(range(cells))
    assert len(laps) >= paid_laps and course.progress > 0.95


def test_a_cell_that_returns_late_leaves_its_bytes_unspent():
    laps, _ = laps_of([LAPS] * 3, lambda cell, lap: cell == 2 and 2 <= lap < 25)
    assert laps[25:] == [[0, 1, 2]] * (LAPS - 25)


@pytest.mark.parametrize("is_away", [lambda *_: False, lambda cell, lap: cell == 2 and 5 < lap < 20])
def test_a_poor_cell_spreads_its_visits_and_ends_nobody_elses(is_away):
    laps, _ = laps_of([10, LAPS, LAPS], is_away)
    own = [number for number, lap in enumerate(laps) if 0 in lap]
    assert sum(1 in lap for lap in laps) == LAPS and len(own) == 10 and own[-1] >= LAPS - 2
    assert max(later - earlier for earlier, later in pairwise(own)) <= 2 * LAPS / 10
