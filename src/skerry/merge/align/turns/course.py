"""Whose turn it is, how long it lasts, and when the fleet closes. Pure, so every site finds the same from one course.

Cells take turns in a fixed order, lap after lap, and a dark cell is skipped. A turn spends what its cells have left,
shared over their remaining turns, so the bytes of a short or skipped turn are used later, in one more lap if need be.
Cells that can pay for more than was planned make up for the passes that others miss. A turn of all cells closes.

A cell knows on its withheld rows what the model has gained since it was last handed in, and what it has forgotten
since it was last handed on. Turns widen while far more is forgotten than gained. Where neither happens, one
more lap lowers the rates, or none if the average is better, and the rest of the bytes stay unspent.
See journal/turns.md.
"""

import math
from collections.abc import Container

from msgspec.structs import replace

from skerry.formats.align import AlignPlan, Course, Turn, TurnReport

LEAST_TURN_PASSES = 4  # a shorter turn is not worth its hand-over
LONGEST = 2.0  # a turn, in planned ones: more would fit the model to one cell
FEWEST_COMPARED = 6  # cells, or a whole lap, whose losses can change the shape
MOST_FORGOTTEN, NOTICED = 2.0, 0.5  # against what is gained, and against the loss
WIDEST = 4  # cells, to which turns widen in a large fleet: wider ones gained nothing, and use up the passes
LEAST_GAIN, FALLING = 0.005, 0.1  # of the loss, in a lap


def extended(plan: AlignPlan, course: Course, site_passes: int, cells: int) -> Course:
    """They become more laps, or once the closing is done, another closing. The schedule goes back to make room."""
    before, laps, closing_passes = course.bought or (0, 0, 0)
    more = site_passes - before - plan.handover_passes * course.is_closed
    if more < LEAST_TURN_PASSES or course.is_level:
        return course
    lap = plan.turn_passes + plan.handover_passes
    has_turns = plan.laps and not course.is_closed and 2 * max(plan.width, course.width) <= cells
    more_laps = int(more // lap) if has_turns else 0
    bought = site_passes, laps + more_laps, closing_passes + int(more - more_laps * lap)
    longer = replace(course, bought=bought, is_closed=False)
    return replace(longer, progress=course.progress * _of(plan, course).passes(cells) / _of(plan, longer).passes(cells))


def _of(plan: AlignPlan, course: Course) -> AlignPlan:
    _, laps, closing_passes = course.bought or (0, 0, 0)
    return replace(plan, laps=plan.laps + laps, closing_passes=plan.closing_passes + closing_passes)


def next_turn(plan: AlignPlan, course: Course, cells: int, dark: Container[int] = ()) -> Turn | None:
    """None once aligning is over."""
    plan, lit = _of(plan, course), [cell for cell in range(cells) if cell not in dark]
    if course.is_closed or not lit:
        return None
    width, places = max(plan.width, course.width), plan.laps * cells
    place, lengths = course.place, dict[int, float]()
    to_come = sum(each % cells not in dark for each in range(place, places))
    missed = ((places - to_come) * plan.turn_passes - course.effort) / max(width, to_come)  # for each of those
    last_place = places if course.is_level or course.turns >= places else places + cells
    while len(lengths) < width and place < last_place and 2 * width <= len(lit):
        cell, is_planned = place % cells, place < places
        own, most = (
            _share(plan, left, place, cells) for left in (_left(plan, course, cell), course.affords.get(cell, 0))
        )
        length = max(own, min(most, missed + is_planned * plan.turn_passes))
        if cell not in dark and length >= max(LEAST_TURN_PASSES, 0 if is_planned else plan.turn_passes / 2):
            lengths.setdefault(cell, length)
        place += 1
    start = course.progress
    if len(lengths) == width:
        passes = int(min(*lengths.values(), LONGEST * plan.turn_passes) + 1e-6)
        turns_share = 1 - plan.closing_passes / plan.passes(cells)
        end = start + (turns_share - start) * min(1, (place - course.place) / max(1, places - course.place))
        return Turn(course.turns, tuple(lengths), passes, start, end, width / cells, is_closing=False)
    left = min(_left(plan, course, cell) for cell in lit)
    passes = int(min(left, LONGEST * plan.closing_passes if course.is_level else left) + 1e-6)
    return Turn(course.turns, tuple(lit), passes, start, 1.0, len(lit) / cells) if passes >= LEAST_TURN_PASSES else None


def after(plan: AlignPlan, course: Course, turn: Turn, report: TurnReport, cells: int) -> Course:
    plan, place, spent = _of(plan, course), course.place, dict(course.spent)
    for cell in turn.cells:  # passes that make up for others' come out of bytes that were never planned
        own = _share(plan, _left(plan, course, cell), place + (cell - place) % cells, cells)
        cost = report.passes if turn.is_closing else max(0, min(report.passes, own) + plan.handover_passes)
        spent[cell] = spent.get(cell, 0.0) + cost
    course = replace(
        course,
        turns=turn.number + 1,
        passes=course.passes + report.passes,
        progress=turn.end,
        place=place + (turn.cells[-1] - place) % cells + 1,
        spent=spent,
        effort=course.effort + report.passes * len(turn.cells),
        is_closed=turn.is_closing,
        adjusts=report.adjusts,
    )
    if turn.is_closing:
        course = replace(
            course, is_falling=course.is_falling and bool(course.best_gain) if course.compared else report.is_falling
        )
    course = _scored(course, turn, report)
    if turn.is_closing or not turn.number:
        return course
    if place >= cells:
        course = _compared(course, turn, report.earlier_in, report.earlier_out, report, cells)
        return _levelled(plan, _widened(course, turn, cells), cells)
    # In the first lap a cell last saw the average, and will forget about as much as its turn has fitted to its rows.
    course = _compared(course, turn, report.average_loss, report.loss_out, report, cells)
    course = _widened(course, turn, cells)
    return replace(course, compared=0) if course.place >= cells else course


def passes_left(plan: AlignPlan, course: Course, cell: int) -> float:
    """In passes, once the model has been passed on for the closing."""
    return _left(_of(plan, course), course, cell)


def _left(plan: AlignPlan, course: Course, cell: int) -> float:
    return plan.site_passes + plan.laps * plan.handover_passes - course.spent.get(cell, 0.0)


def _share(plan: AlignPlan, left: float, place: int, cells: int) -> float:
    """The passes of the turn at that place, if its cell spreads so many over its remaining turns and the closing."""
    return (left - plan.closing_passes) / max(1, plan.laps - place // cells) - plan.handover_passes


def _scored(course: Course, turn: Turn, report: TurnReport) -> Course:
    """A model is scored by the turn after its own, which has not just trained on the rows' neighbours."""
    if report.average_loss is None or report.loss_in is None:
        return course
    gain = (report.average_loss - report.loss_in) / (abs(report.average_loss) or 1)
    if turn.number and gain > course.best_gain:
        course = replace(course, best_turn=turn.number - 1, best_gain=gain)
    loss, fresh = report.loss_out if turn.is_closing else report.loss_in, min(1.0, 3 * turn.share)
    if course.loss is None or course.average_loss is None or loss is None or turn.is_closing:
        return replace(course, average_loss=report.average_loss, loss=loss)
    average_loss = course.average_loss + fresh * (report.average_loss - course.average_loss)
    return replace(course, average_loss=average_loss, loss=course.loss + fresh * (loss - course.loss))


def _compared(
    course: Course, turn: Turn, last_in: float | None, last_out: float | None, report: TurnReport, cells: int
) -> Course:
    if report.loss_in is None or last_in is None or last_out is None:
        return course
    compared, loss = course.compared + len(turn.cells), abs(course.loss or 0.0)
    fresh = min(1.0, len(turn.cells) / min(compared, max(FEWEST_COMPARED, cells / 2)))
    gained = course.gained + fresh * (last_in - report.loss_in - course.gained)
    forgotten = course.forgotten + fresh * (report.loss_in - last_out - course.forgotten)
    return replace(course, gained=gained, forgotten=forgotten, compared=compared, is_falling=gained > FALLING * loss)


def _widened(course: Course, turn: Turn, cells: int) -> Course:
    most_forgotten = max(MOST_FORGOTTEN * course.gained, NOTICED * abs(course.loss or 0.0))
    if course.compared < min(FEWEST_COMPARED, cells - 1) or course.forgotten <= most_forgotten:
        return course
    width = (2 if course.gained > 0 else 4) * len(turn.cells)
    if cells > 2 * WIDEST:
        width = max(len(turn.cells), min(width, WIDEST))
    return replace(course, width=width, compared=0)


def _levelled(plan: AlignPlan, course: Course, cells: int) -> Course:
    loss = course.loss or 0.0
    if course.compared < max(FEWEST_COMPARED, cells / 2) or course.gained >= LEAST_GAIN * abs(loss):
        return course
    spare_laps = plan.laps - (1 + math.ceil(course.place / cells) if loss < (course.average_loss or 0.0) else 0)
    place = min(course.place + spare_laps * cells, plan.laps * cells)
    effort = course.effort + (place - course.place) * plan.turn_passes
    return replace(course, place=place, effort=effort, is_level=True) if place > course.place else course
