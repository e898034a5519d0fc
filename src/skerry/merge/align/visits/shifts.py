"""Which cell has the next visit. No I/O. See journal/shifts.md.

A view's error is a share of what has changed since its cell's last visit. So a few cells, called a shift, rotate for
some laps while the others rest, and then the next few. A round gives every cell one shift, and so the same number of
visits. The first laps and the last are wide: all cells rotate. A model forgets what only resting cells know, so the
rounds end early if their withheld losses show that.

A visit's number names its cell, so the numbers of resting cells are left out.
"""

import math
from statistics import fmean
from typing import NamedTuple

from msgspec.structs import replace

from skerry.fleet.cells import majority
from skerry.formats.visit_messages import Baton, Course, Rota
from skerry.formats.visits import VisitPlan, cell_of
from skerry.merge.align.visits.course import FINISHING, is_over, visits_left

OPENING_LAPS = 1.5  # are wide, rounded up, so that the steering hears every site's rows and withheld loss
UNTIL = 0.8  # of the progress: the last round is planned to end here
MOST_LAPS, FEWEST_LAPS = 8, 3  # of a shift. Fewer do not pay for the fine change with which a cell joins
FEWEST_ROUNDS = 4  # would fill all visits, so the first shows any forgetting while there is time to mend it
MOST_FORGETTING = 1.5  # the withheld loss of cells that join, over that of cells that leave


class Grain(NamedTuple):
    """Of a visit's change, against the usual."""

    coarseness: float
    size: float


WIDE, JOINING, STAYING = Grain(1.0, 1.0), Grain(0.35, 2.6), Grain(1.18, 0.76)


def following(plan: VisitPlan, baton: Baton) -> Baton:
    """For the next visit, if this one is over or was skipped."""
    course, cells = baton.course, len(baton.course.affords)
    laps, last = divmod(baton.number - 1, cells)
    if later := [cell for cell in course.rota.lap or range(cells) if cell > last]:
        return replace(baton, number=laps * cells + later[0] + 1)
    rota = _next_lap(plan, course)
    return replace(baton, number=(laps + 1) * cells + min(rota.lap, default=0) + 1, course=replace(course, rota=rota))


def taken(course: Course, cell: int, loss: float | None, *, has_own_classes: bool = False) -> Course:
    """The cell makes a visit. `loss` is its withheld one at the visit before.

    A cell with classes of its own must never rest, and no mean loss would show that a rare one is forgotten.
    """
    rota = course.rota if loss is None else replace(course.rota, has_losses=loss > 0)
    rota = replace(rota, is_over=rota.is_over or has_own_classes)
    if cell not in rota.lap or not rota.owed[cell]:
        return replace(course, rota=rota)
    rota = replace(rota, owed=(*rota.owed[:cell], rota.owed[cell] - 1, *rota.owed[cell + 1 :]))
    # Losses count only where one shift relieves another, so what the model learns meanwhile is no forgetting.
    if loss and loss > 0 and cell in rota.joined and rota.leaving_losses:
        rota = replace(rota, joining_losses=(*rota.joining_losses, math.log(loss)))
    elif loss and loss > 0 and not rota.owed[cell] and {*_due(course, rota)} - {*rota.lap}:
        rota = replace(rota, leaving_losses=(*rota.leaving_losses, math.log(loss)))
    return replace(course, rota=rota)


def grain(baton: Baton) -> Grain:
    rota = baton.course.rota
    return (
        JOINING if cell_of(baton.number, len(baton.course.affords)) in rota.joining else STAYING if rota.lap else WIDE
    )


def sized(plan: VisitPlan, baton: Baton) -> VisitPlan:
    """With the size of this visit's change."""
    return replace(plan, change_bytes=round(plan.change_bytes * grain(baton).size))


def visits_until(plan: VisitPlan, baton: Baton, cell: int) -> int:
    """About how many follow this one, up to the cell's next."""
    course, rota, cells = baton.course, baton.course.rota, len(baton.course.affords)
    last, stay = cell_of(baton.number, cells), _most_laps(plan)
    if not rota.lap:
        is_opening = bool(plan.shift_cells) and not (rota.owed or rota.is_over) and course.tries >= cells
        return (cell - last - 1) % cells + 1 + is_opening * (cell <= last) * stay * cell
    if cell in rota.lap and rota.owed[cell]:
        return sum(0 < (each - last) % cells < ((cell - last) % cells or cells) for each in rota.lap) + 1
    before = (each for each in _due(course, rota) if each in rota.lap or each < cell or not rota.owed[cell])
    return 1 + sum(rota.owed[each] for each in before) + (not rota.owed[cell]) * stay * cell


def turns_since(plan: VisitPlan, baton: Baton, number: int) -> int:
    """That the baton's cell has had, up to its visit of this number. A rest counts as one."""
    cells = len(baton.course.affords)
    has_rested = visits_until(plan, baton, cell_of(number, cells)) > cells
    return 1 if has_rested else max(1, (number - baton.number) // cells)


def longest_lap(plan: VisitPlan, course: Course) -> int:
    """The most visits since a cell's last one, if it has missed none."""
    return len(course.affords) * (_most_laps(plan) if course.rota.lap or course.rota.joining else 1)


def _most_laps(plan: VisitPlan) -> int:
    return min(MOST_LAPS, max(FEWEST_LAPS, plan.laps // FEWEST_ROUNDS))


def _due(course: Course, rota: Rota) -> list[int]:
    """Cells that are owed visits in this round, and could make them when they were last called."""
    return [cell for cell, owed in enumerate(rota.owed) if owed and course.affords[cell] >= 1]


def _next_lap(plan: VisitPlan, course: Course) -> Rota:
    """A cell that is dark or cannot work is replaced, and keeps its visits. Each new shift calls it again."""
    rota, cells, width = course.rota, len(course.affords), plan.shift_cells or 0
    if not width or (rota.is_over and not rota.lap and not rota.joining):
        return rota
    rota = replace(rota, is_over=rota.is_over or course.progress >= FINISHING or is_over(plan, course))
    is_lit = sum(each >= 1 for each in course.affords) >= max(2 * width, majority(cells))
    may_shift, lap = is_lit and course.tries > OPENING_LAPS * cells, list[int]()
    staying = [cell for cell in _due(course, rota) if cell in rota.lap]
    if may_shift and not rota.is_over and len(_due(course, rota)) < max(2, width - 1):
        rota = _next_round(plan, course)
    if may_shift and not rota.is_over:
        due = _due(course, rota)
        lap = [*staying, *(cell for cell in due if cell not in staying)][: len(due) // max(1, len(due) // width)]
        lap += [cell for cell, owed in enumerate(rota.owed) if owed and cell not in due and not staying]
    joining = {*(lap or range(cells))} - {*(rota.lap or range(cells))}
    return replace(rota, lap=tuple(sorted(lap)), joining=tuple(sorted(joining)), joined=rota.joining)


def _next_round(plan: VisitPlan, course: Course) -> Rota:
    rota, cells, most = course.rota, len(course.affords), _most_laps(plan)
    if rota.joining_losses:
        forgetting = math.exp(fmean(rota.joining_losses) - fmean(rota.leaving_losses))
        rota = replace(rota, forgetting=max(rota.forgetting, forgetting))
    laps = visits_left(plan, course) / cells * (UNTIL - course.progress) / (1 - course.progress)
    if round(laps) < FEWEST_LAPS or rota.forgetting > MOST_FORGETTING or not rota.has_losses:
        return replace(rota, is_over=True)
    stay = min(most, max(FEWEST_LAPS, round(laps / math.ceil(round(laps) / most))))
    owed = tuple(stay + min(stay, each) for each in rota.owed or [0] * cells)
    return replace(rota, owed=owed, rounds=rota.rounds + 1, joining_losses=(), leaving_losses=())
