"""Who has missed visits, and for how long the baton waits for them. No I/O."""

import math
from collections.abc import Collection, Iterable

from msgspec.structs import replace

from skerry.formats.align import bitmap, marked
from skerry.formats.visit_messages import Course
from skerry.formats.visits import VisitPlan
from skerry.merge.align.holding import Waits, spare_s
from skerry.merge.align.visits import course as rules

LAGGING = 1.5  # usual visits
LEAST_RETURN, CHURNS_RETURN = 0.1, 0.25  # of the weight; the second while sites keep coming and going
MOST_UNLEARNED = 0.2  # of the schedule, that sites may have missed for good
UNAWAITED_SHARE, EARLY = 1 / 6, 0.5  # of the passes: so many of the first so many may go on without much weight


def noted(course: Course, members: Iterable[int], ready: Iterable[int]) -> Course:
    """Of these members, only those that are `ready` can give a gradient."""
    missed, ready = set(marked(course.missed)), set(ready)
    absent = set(members) - ready
    return replace(
        course,
        missed=bitmap((missed - ready) | absent),
        away=bitmap((set(marked(course.away)) - ready) | (missed & absent)),
        excused=bitmap(set(marked(course.excused)) - ready),
    )


def departed(course: Course, before: Course) -> Course:
    """After a roll call."""
    return replace(course, departures=course.departures + bool({*marked(course.missed)} - {*marked(before.missed)}))


def dark(course: Course, members: Collection[int]) -> Course:
    """Their cell has been called several times in vain."""
    return noted(noted(course, members, ()), members, ())


def awaited(stakes: Waits, course: Course) -> Collection[int]:
    """Under churn many always miss one visit, so weight counts only from the second."""
    missed, away = (set(marked(each)).difference(marked(course.excused)) for each in (course.missed, course.away))
    return missed if stakes.has_own_classes(missed) else away


def wait_s(plan: VisitPlan, stakes: Waits, course: Course, left_s: float, ending_s: float) -> float:
    """`left_s` is until the deadline, and `ending_s` is the forecast for the result and the seal.

    Where whole cells may rest, an early absence is only one more rest, and the spare time is kept for a later one.
    """
    if not course.missed or rules.is_over(plan, course):
        return 0.0
    cells, away = len(course.affords), awaited(stakes, course)
    is_early = course.progress < EARLY and course.unawaited < UNAWAITED_SHARE * plan.laps * cells
    may_rest = is_early and bool(plan.shift_cells) and not course.rota.is_over
    visits = max(rules.visits_left(plan, course), plan.laps * cells - course.tries)
    lit_share = max(1, cells - len(course.dark)) / cells  # calling the others takes time too
    visit_s = max(course.visit_s, course.elapsed_s / max(1, course.tries)) / lit_share
    own_s = rules.duration_s(plan, course) - course.elapsed_s - course.held_s
    room_s = min(left_s - rules.ending_s(plan, course, ending_s), own_s)
    free_s = spare_s(room_s, visits * visit_s, course.held_s)
    return stakes.wait_s(away, left_s, free_s, course.held_s, may_rest=may_rest)


def without(course: Course, site: int) -> Course:
    """As if it alone had missed a visit."""
    return replace(course, missed=bitmap([site]), away=b"", excused=b"")


def lagged(course: Course, took_s: float) -> tuple[Course, float]:
    """A visit that has clearly waited for a slow member was held for it. Also returns the rest of its time."""
    held_s = took_s - course.visit_s if took_s > LAGGING * course.visit_s else 0.0
    return replace(course, held_s=course.held_s + held_s), took_s - held_s


def held(stakes: Waits, course: Course, took_s: float) -> Course:
    """One absence is waited for once."""
    away = awaited(stakes, course)
    excused = [*marked(course.excused), *(away if stakes.wait_s(away, math.inf, math.inf, 0) else ())]
    return replace(course, held_s=course.held_s + took_s, excused=bitmap(excused))


def made_up(plan: VisitPlan, stakes: Waits, course: Course) -> Course:
    """Sites that are back take the schedule back to where they left, since their rows need a high rate to be learned.

    Some always come and go, so a change counts only if it is of a class, or of more weight than the passes wait for.
    """
    level = stakes.untaught(marked(course.away))
    least = max(CHURNS_RETURN if rules.is_churning(course) else LEAST_RETURN, stakes.may_miss)
    kept = [each for each in course.untaught if each[0] <= level + least]
    left_at = min((since for most, since in course.untaught if most > level + least), default=course.progress)
    if level > max((most for most, _ in kept), default=0) + least:
        kept.append((level, left_at))
    course = replace(course, untaught=tuple(kept), unawaited=course.unawaited + (level > stakes.may_miss))
    course = rules.set_back(plan, course, left_at)
    return replace(course, is_unlearned=course.is_unlearned or course.progress > left_at + MOST_UNLEARNED)
