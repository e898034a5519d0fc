import random

import pytest
from msgspec.structs import replace

from skerry.formats.align import AlignPlan, Course, SumSize, TurnReport
from skerry.formats.align_messages import Handover
from skerry.merge.align.turns import steering
from skerry.merge.align.turns.course import after, next_turn, passes_left

CELLS = 8
PLAN = AlignPlan(SumSize(1, 2000, 2000), 3, 60, 40, 1, 5.0, 100_000, handover_passes=25.0)


def improving(turn):
    loss = 2 / (1 + turn.number)
    return TurnReport(turn.passes, 1000.0, 2.0, loss, 0.95 * loss)


def followed(report=improving, dark=lambda course: (), plan=PLAN, cells=CELLS):
    course, turns = Course(), []
    while turn := next_turn(plan, course, cells, dark(course)):
        course, turns = after(plan, course, turn, report(turn), cells), [*turns, turn]
    return course, turns


def test_cells_take_their_turns_in_order_and_then_all_close():
    course, (*turns, last) = followed()
    assert [turn.cells for turn in turns] == [(cell,) for cell in range(CELLS)] * PLAN.laps
    assert (last.cells, last.passes, last.is_closing) == (tuple(range(CELLS)), PLAN.closing_passes, True)
    assert course.passes == PLAN.passes(CELLS)
    assert [turn.start for turn in (*turns, last)] == [0, *(turn.end for turn in turns)]


def test_a_fleet_of_one_cell_has_one_long_turn():
    _, (turn,) = followed(plan=AlignPlan(PLAN.each_pass, 0, 0, 200, 1, 5.0, 0), cells=1)
    assert (turn.cells, turn.passes, turn.start, turn.end) == ((0,), 200, 0, 1)


def test_a_cell_that_was_dark_spends_the_bytes_of_its_skipped_turn_later():
    course, turns = followed(dark=lambda course: (3,) if course.turns < 6 else ())
    assert [turn.passes for turn in turns if turn.cells == (3,)] == [102, 103]
    assert passes_left(PLAN, course, 3) < 1


def test_a_cell_that_was_dark_in_the_last_lap_takes_its_turn_before_the_closing():
    course, (*_, late, closing) = followed(dark=lambda course: (3,) if 16 <= course.turns < 22 else ())
    assert (late.cells, late.passes, closing.passes) == ((3,), PLAN.turn_passes, PLAN.closing_passes)
    assert course.passes == PLAN.passes(CELLS)


@pytest.mark.parametrize(("spare", "made_up"), [(0, 0), (12, 7 * 12), (1000, 180)])
def test_cells_make_up_for_one_that_stays_dark_as_far_as_they_can_pay(spare, made_up):
    course, left = Course(), dict.fromkeys(range(CELLS), passes_left(PLAN, Course(), 0) + spare)
    while not (turn := next_turn(PLAN, course, CELLS, (3,))).is_closing:
        left[turn.cells[0]] -= turn.passes + PLAN.handover_passes
        course = replace(
            after(PLAN, course, turn, improving(turn), CELLS),
            affords=course.affords | {turn.cells[0]: left[turn.cells[0]]},
        )
    assert course.passes == 7 * PLAN.laps * PLAN.turn_passes + made_up
    assert turn.passes == PLAN.closing_passes <= min(left.values())


@pytest.mark.parametrize("seed", range(200))
def test_no_cell_overspends_and_the_course_ends_whatever_happens(seed):
    chance = random.Random(seed)

    def report(turn):
        losses = (chance.choice([None, 0.0, -1.0, 1e20, chance.random(), chance.random()]) for _ in range(5))
        return TurnReport(chance.choice([0, 1, turn.passes, turn.passes]), chance.choice([0.0, 50.0]), *losses)

    course, turns = followed(report, lambda _: chance.sample(range(CELLS), chance.choice([0, 0, 1, 3, 7])))
    assert all(passes_left(PLAN, course, cell) > -1e-6 for cell in range(CELLS))
    assert all(0 <= turn.start <= turn.end <= 1 + 1e-9 for turn in turns)
    assert len(turns) <= PLAN.laps * CELLS + 1


def test_turns_widen_up_to_all_cells_while_cells_forget_what_they_learn():
    def forgetting(turn):
        return TurnReport(turn.passes, 1000.0, 3.0, 2.5, 1.0, *((2.6, 1.0) if turn.number > 7 else ()))

    course, turns = followed(forgetting)
    assert [len(turn.cells) for turn in turns] == [1] * 7 + [2] * 4 + [4] * 2 + [CELLS]
    assert all(passes_left(PLAN, course, cell) <= PLAN.turn_passes + PLAN.handover_passes for cell in range(CELLS))


def test_turns_of_a_thousand_sites_widen_to_four_cells_and_every_cell_has_its_own():
    course, (*turns, _) = followed(lambda turn: TurnReport(turn.passes, 1000.0, 3.0, 3.1, 1.0, 3.0, 1.0), cells=31)
    assert max(len(turn.cells) for turn in turns) == 4
    assert {cell for turn in turns for cell in turn.cells} == set(range(31))
    assert course.passes > PLAN.passes(31) / 4


def test_a_fleet_that_no_longer_gains_takes_one_more_lap_and_leaves_the_rest_unspent():
    def level(turn):
        return TurnReport(turn.passes, 1000.0, 3.0, 1.0, 0.99, *((1.0, 0.99) if turn.number >= CELLS else ()))

    plan = replace(PLAN, laps=12)
    course, turns = followed(level, plan=plan)
    assert len(turns) == 3 * CELLS + 1
    assert turns[-2].end == pytest.approx(turns[-1].start) and turns[-1].start > 0.99
    assert passes_left(plan, course, 0) > plan.site_passes / 2
    assert not course.is_falling


def test_a_fleet_whose_average_is_better_than_what_turns_make_of_it_closes():
    def harmful(turn):
        return TurnReport(turn.passes, 1000.0, 1.0, 1.1, 1.0, *((1.1, 1.0) if turn.number >= CELLS else ()))

    course, turns = followed(harmful)
    assert len(turns) == CELLS + 6 + 1 and course.best_turn is None


def test_a_fleet_whose_last_lap_gained_much_says_so():
    def falling(turn):
        loss = 0.9**turn.number
        return TurnReport(turn.passes, 1000.0, 1.0, loss, loss, *((2 * loss, loss) if turn.number >= CELLS else ()))

    course, turns = followed(falling)
    assert course.is_falling and len(turns) == PLAN.laps * CELLS + 1


@pytest.mark.parametrize(("place", "cut_short"), [(5, steering.WIDENED), (CELLS, None)])
def test_turns_that_widen_to_an_end_before_every_cell_has_had_one_are_named(place, cut_short):
    course = Course(turns=2, passes=120, place=place, width=CELLS, effort=PLAN.site_passes * CELLS)
    closing = steering.following(PLAN, CELLS, steering.first_baton(PLAN, CELLS), Handover(course), (), None)
    assert closing.turn.is_closing
    assert steering.outcome_of(PLAN, CELLS, replace(closing, turn=None)).cut_short == cut_short
