"""How far the visits have come. No I/O.

Each visit takes an even share of the progress that is left, among the visits that the fleet can still make. That number
follows the bytes that cells have left, what a lap really costs, and the time. So the rate has fallen when they end.
Time that went into waiting for absent sites is made up, so a fault delays the run and takes no passes from it.

The visits end for all cells together, since cells that went on alone would undo what the others have taught. So bytes
count only while a majority of the cells can pay. Richer cells keep the rest, and poorer ones spread their visits.
"""

import math
from collections.abc import Collection
from statistics import fmean, median

from msgspec.structs import replace

from skerry.fleet.cells import majority
from skerry.formats.align import BACK_TOO_LATE, ORDERED, SHORT_OF_BYTES
from skerry.formats.orders import Purchase
from skerry.formats.visit_messages import Course
from skerry.formats.visits import VisitPlan

LATE = "passes took longer than planned, so fewer were made, to end in time"
DARK, NO_TRAINERS = "a cell was dark", "no trainer took part in a cell's passes"
LOST_STEPS = "sites kept leaving, or could not reach each other, so steps were lost"
CHURN = "sites kept leaving, which took time and bytes, so fewer passes were made"
NO_RESULT = "the weights that the passes led to were not finite"
MOST_SHARE, LEAST_SHARE = 1.25, 0.5  # of the planned passes: what spare bytes can buy, and what no lack of time can cut
RELEARNING_SHARE = 0.15  # of the planned passes, that spare bytes can also buy once absent classes are back
WHOLE_SHARE = 0.9  # with fewer, aligning was cut short
LEAST_DEPARTURES, DEPARTURES_SHARE = 3, 0.2  # of the visits: more than any single fault explains
CAUTION = 0.5  # visits that a cell leaves unspent, since its members do not run out at quite the same time
RICHEST = 1.5  # a member's bytes count up to this many times the median's, since its link could not carry more
LONGEST = 4.0  # a visit that took more than this many usual ones has met an outage
MOST_YIELDED = 0.2  # of their time, that visits give up for the deadline, however late a clock says it is
FILLED_SHARE, MOST_SPARE = 0.9, 0.4  # of the visits' time and of a visit, that waits for late members may take
PRESSED_SHARE = 0.5  # of a gradient's time, while outages leave too little for all passes
LEAST_PRESSED = 0.25  # of a visit: a shorter gradient would lose more rows than the visit would gain time
ENDING_SLACK = 1.25
SHIFTS_MEMORY = 6  # in laps, since a cell's first visit of a shift costs several times its others
STEEPEST = 12.0  # after a setback, the schedule runs at most this many times as fast
FINISHING = 0.85  # of the progress: members that send after this, or in the last lap, count as finishers
GOLDEN = (math.sqrt(5) - 1) / 2  # its multiples fill the unit interval most evenly


def first(plan: VisitPlan, cells: int) -> Course:
    return Course((float(plan.laps),) * cells, plan.visit_bytes, plan.visit_s, calm_s=plan.visit_s)


def counted(course: Course, cell: int, spares: Collection[float], costs: Collection[float]) -> Course:
    """With a roll call: the bytes that the cell's working members have left, and what their last lap has cost them."""
    course = replace(course, dark=tuple(each for each in course.dark if each != cell), turn=cell)
    if not spares:
        return skipped(course, cell, NO_TRAINERS)
    if costs:
        laps = SHIFTS_MEMORY if course.rota.rounds else 1
        course = replace(course, visit_bytes=_towards(course, course.visit_bytes, fmean(costs), laps))
    most = RICHEST * median(spares) + course.visit_bytes
    visits = fmean(max(0, min(most, each)) for each in spares) / course.visit_bytes - CAUTION
    dry = [each for each in course.dry if each != cell] + [cell] * (visits < 1)
    return replace(_affording(course, cell, visits), dry=tuple(dry))


def skipped(course: Course, cell: int, trouble: str | None = DARK) -> Course:
    return replace(_affording(course, cell, 0.0), trouble=trouble)


def darkened(course: Course, cell: int, took_s: float) -> Course:
    """The cell has not taken its visit. Finding that out again costs time in every lap, so that counts."""
    course = (
        delayed(course, took_s, is_lost=True) if cell in course.dark else replace(course, dark=(*course.dark, cell))
    )
    return skipped(replace(course, skips=course.skips + 1), cell)


def idled(course: Course) -> Course:
    return replace(course, idle=course.idle + 1)


def idle_laps(course: Course) -> int:
    return course.idle // len(course.affords)


def ordered(course: Course) -> Course:
    return course if course.closings else replace(course, is_ordered=course.progress < 1)


def extended(plan: VisitPlan, course: Course, bought: Purchase) -> Course:
    """The schedule goes back to where it would stand, had all these visits been planned: journal/orders.md."""
    if course.closings or (bought := Purchase._make(map(max, bought, course.bought))) == course.bought:
        return course
    visits, left = (bought.more_bytes - course.bought.more_bytes) / course.visit_bytes, visits_left(plan, course)
    affords = tuple(each + visits * (cell not in course.dark) for cell, each in enumerate(course.affords))
    course = replace(course, affords=affords, extension=bought, dry=())
    before, after = (max(1, course.tries + max(0, each)) for each in (left, visits_left(plan, course)))
    return replace(course, progress=course.progress * before / max(before, after))


def duration_s(plan: VisitPlan, course: Course) -> float:
    return plan.duration_s + course.bought.more_s


def timed(plan: VisitPlan, course: Course, since_s: float, merge_s: float, forecast_s: float) -> Course:
    """Leaves time for the result and the seal.

    `since_s` is the time since the cutoff by one cell's clock, and `merge_s` that from the cutoff to the deadline.
    """
    course = course if course.tries else replace(course, average_s=max(0.0, since_s))
    over_s = since_s + duration_s(plan, course) - course.elapsed_s + ending_s(plan, course, forecast_s) - merge_s
    yielded_s = _towards(course, course.yielded_s, min(max(0.0, over_s), MOST_YIELDED * duration_s(plan, course)))
    return replace(course, yielded_s=yielded_s)


def ending_s(plan: VisitPlan, course: Course, forecast_s: float) -> float:
    """For the result and the seal: at least what the average took."""
    return ENDING_SLACK * max(forecast_s * course.visit_s / plan.visit_s, forecast_s, course.average_s)


def is_churning(course: Course) -> bool:
    return course.departures > max(LEAST_DEPARTURES, DEPARTURES_SHARE * course.tries)


def spare_s(plan: VisitPlan, course: Course) -> float:
    """For which a step waits for members that an outage has delayed. Their bytes are spent whether it does or not."""
    return min(max(0.0, _room_s(plan, course)), MOST_SPARE * course.visit_s) if is_churning(course) else 0.0


def gradient_s(plan: VisitPlan, course: Course) -> float:
    """Members give up rows before the fleet gives up passes."""
    usual_s = plan.gradient_s if _room_s(plan, course) > 0 else plan.least_gradient_s or plan.gradient_s
    is_pressed = course.trouble == LATE and is_churning(course)
    return min(usual_s, max(PRESSED_SHARE * usual_s, LEAST_PRESSED * course.visit_s)) if is_pressed else usual_s


def is_over(plan: VisitPlan, course: Course) -> bool:
    return bool(course.closings) or course.is_ordered or course.progress >= 1 or visits_left(plan, course) < 1


def visits_left(plan: VisitPlan, course: Course) -> int:
    return int(min(_limits(plan, course).values()))


def sits_out(plan: VisitPlan, course: Course, cell: int, number: int) -> bool:
    """Whether a cell with too few bytes leaves this visit out, so that it still has one in the last two laps."""
    turns = _turns(course)[cell] * visits_left(plan, course) / max(1, _paid_visits(course))
    visits, lap = int(course.affords[cell]), (number - 1) // len(course.affords)
    return not is_over(plan, course) and 1 <= visits < turns - 1 and (visits - 1) / (turns - 2) < lap * GOLDEN % 1


def begun(plan: VisitPlan, course: Course, cell: int) -> Course:
    left, limits = visits_left(plan, course), _limits(plan, course) | {LATE: _by_the_clock(plan, course)}
    trouble = min(limits, key=limits.__getitem__)
    if trouble != LATE and course.trouble in (DARK, NO_TRAINERS):
        trouble = course.trouble
    progress = 1 - (1 - course.progress) * (left - 1) / left
    course = replace(_affording(course, cell, course.affords[cell] - 1), turn=(cell + 1) % len(course.affords))
    course = replace(course, is_finishing=progress > FINISHING or left <= len(course.affords) + 1)
    return replace(course, progress=progress, earlier_progress=course.progress, trouble=trouble)


def ended(
    course: Course, took_s: float, steps: float | None = None, *, has_stepped: bool = True, is_calm: bool = True
) -> Course:
    """The mean weight has now had `steps`: by default, one more. Until the deadline, a visit without any is made up."""
    took_s = min(took_s, LONGEST * course.visit_s)
    if not (has_stepped or course.is_overdue):
        return replace(idled(course), progress=course.earlier_progress)
    passes = course.passes + 1 if steps is None else max(round(steps), int(steps > 0))
    elapsed_s, lost_s, calm_s = course.elapsed_s + took_s, course.lost_s, course.calm_s or course.visit_s
    whole_s = min(elapsed_s - lost_s - course.counted_s, LONGEST * course.visit_s)  # with its roll call
    if is_calm and passes == course.passes + 1:
        calm_s = _towards(course, calm_s, whole_s)
    else:
        lost_s = max(0.0, lost_s + whole_s - calm_s * (passes - course.passes))
    return replace(
        course,
        idle=0,
        tries=course.tries + 1,
        passes=passes,
        visit_s=_towards(course, course.visit_s, took_s),
        elapsed_s=elapsed_s,
        lost_s=lost_s,
        calm_s=calm_s,
        counted_s=elapsed_s - lost_s,
    )


def set_back(plan: VisitPlan, course: Course, progress: float) -> Course:
    """Towards that progress, as far as leaves the rate enough visits to fall again."""
    course = replace(course, was_set_back=course.was_set_back or progress < course.progress)
    left = max(0, visits_left(plan, course))
    earliest = 1 - STEEPEST * left / max(1, course.tries + left)
    return replace(course, progress=min(course.progress, max(progress, earliest)))


def delayed(course: Course, took_s: float, *, is_lost: bool = False) -> Course:
    """By finding a caller, or by its roll call. The time `is_lost` if it went into waiting for an absent site."""
    took_s = min(took_s, LONGEST * course.visit_s) if course.tries else 0.0
    visit_s = _towards(course, course.visit_s, course.visit_s + took_s)
    lost_s = course.lost_s + took_s * is_lost
    return replace(course, visit_s=visit_s, elapsed_s=course.elapsed_s + took_s, lost_s=lost_s)


def cut_short(plan: VisitPlan, course: Course) -> str | None:
    """A dark cell is blamed only if its visits are much of what is missing."""
    planned = plan.laps * len(course.affords)
    if course.trouble == NO_RESULT:
        return NO_RESULT
    if course.is_unlearned and not course.is_ordered:
        return BACK_TOO_LATE
    if course.is_ordered or course.passes >= WHOLE_SHARE * planned:
        return ORDERED if course.is_ordered else None
    if course.tries - course.passes > planned - course.tries:
        return LOST_STEPS
    if course.trouble == NO_TRAINERS or (course.trouble == DARK and 2 * course.skips >= planned - course.passes):
        return course.trouble
    return CHURN if is_churning(course) else LATE if course.trouble == LATE else SHORT_OF_BYTES


def _limits(plan: VisitPlan, course: Course) -> dict[str | None, float]:
    planned = plan.laps * len(course.affords)
    in_time = max(_by_the_clock(plan, course), _without_faults(plan, course), LEAST_SHARE * planned - course.tries)
    most = (MOST_SHARE + RELEARNING_SHARE * course.was_set_back) * (planned + course.bought.passes)
    return {None: most - course.tries, SHORT_OF_BYTES: _paid_visits(course), LATE: in_time}


def _paid_visits(course: Course) -> int:
    return sum(map(min, map(int, course.affords), _turns(course)))


def _turns(course: Course) -> list[int]:
    """That each cell has before too few can pay. One that cannot work now may be back, so it does not count as dry.

    The visits of a round of shifts come first. All others are counted in the order of the ring.
    """
    cells, rota = len(course.affords), course.rota
    owed = rota.owed if rota.owed and not rota.is_over else (0,) * cells
    places = [(cell - course.turn) % cells for cell in range(cells)]
    laps = {cell: int(each) for cell, each in enumerate(course.affords) if each} | dict.fromkeys(course.dry, -1)
    dry_at = sorted(places[cell] + cells * (each - owed[cell]) for cell, each in laps.items())
    end = max(dry_at[: cells - majority(cells) + 1], default=0)
    return [max(0, first + math.ceil((end - place) / cells)) for first, place in zip(owed, places, strict=True)]


def _room_s(plan: VisitPlan, course: Course) -> float:
    """How much longer each of the visits that are left could take."""
    left_s = FILLED_SHARE * (duration_s(plan, course) - course.yielded_s) - course.elapsed_s - course.held_s
    return left_s / max(1, visits_left(plan, course)) - course.visit_s


def _by_the_clock(plan: VisitPlan, course: Course) -> float:
    return (duration_s(plan, course) - course.yielded_s - course.elapsed_s) / course.visit_s


def _without_faults(plan: VisitPlan, course: Course) -> float:
    """The visits that there would still be time for. While any site is away, only the planned ones are made up.

    But a site that leaves does not take away the last lap, in which the rate falls and each cell's members finish.
    """
    if not (course.lost_s and course.calm_s):
        return 0.0
    visits = (duration_s(plan, course) - course.yielded_s - course.elapsed_s + course.lost_s) / course.calm_s
    cells, share = len(course.affords), course.progress - course.earlier_progress
    last_lap = min(cells, round((1 - course.progress) / share)) if share > 0 else cells
    return min(visits, max(last_lap, plan.laps * cells - course.passes)) if any(course.missed) else visits


def _affording(course: Course, cell: int, visits: float) -> Course:
    return replace(course, affords=(*course.affords[:cell], max(0.0, visits), *course.affords[cell + 1 :]))


def _towards(course: Course, usual: float, measured: float, laps: int = 1) -> float:
    """A mean over about so many wide laps."""
    return usual + (measured - usual) / max(4, laps * len(course.affords))
