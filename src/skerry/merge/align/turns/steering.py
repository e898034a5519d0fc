"""The baton that follows another, and what aligning comes to. No I/O."""

from msgspec.structs import replace

from skerry.formats.align import GIVEN_UP, ORDERED, SHORT_OF_BYTES, AlignPlan, Candidate, Outcome, TurnReport, bitmap
from skerry.formats.align_messages import Addend, Baton, Handover
from skerry.merge.align.turns import course as rules
from skerry.merge.align.turns.attendance import shortfall
from skerry.merge.align.turns.log import Log

STUCK = "the members of a turn could not go on with it"
CHURN = "sites kept leaving, so turns were shortened to end in time"
WIDENED = "turns widened so far that they ended, before every cell had had one"
WHOLE_SHARE = 0.9  # of the planned passes, and of the cells: trouble that leaves this many has not cut aligning short


def first_baton(plan: AlignPlan, cells: int) -> Baton:
    return Baton(0, Handover(), rules.next_turn(plan, Handover().course, cells))


def open_to(baton: Baton) -> tuple[int, ...]:
    """The cells that may take the turn. The closing is the last chance of those that were dark when it began."""
    turn = baton.turn
    return () if turn is None else (*turn.cells, *baton.dark) if turn.is_closing else turn.cells


def is_replacement(handover: Handover, dark: tuple[int, ...]) -> bool:
    """Whether a dark cell may have the only passes so far. An order then lets one turn make others."""
    return bool(dark) and not handover.model


def after_turn(plan: AlignPlan, cells: int, baton: Baton, log: Log, whole: Addend) -> tuple[Handover, str | None]:
    """From the sum of a turn's last roll call. A turn that came to nothing hands on what it was given."""
    turn, before, result, trouble = baton.turn, baton.handover, next(iter(whole.results), None), baton.trouble
    end = log.end
    assert turn
    course = rules.after(plan, before.course, turn, result.report if result else TurnReport(0), cells)
    lacking, is_late = shortfall(whole), bool(whole.late) and end.tries < turn.passes
    if lost := max(lacking or 0, is_late * (plan.turn_passes - end.tries)):
        for cell in turn.cells:  # its later turns shrink or go, but the other cells' closing does not
            spare = max(0.0, rules.passes_left(plan, course, cell) - plan.closing_passes)
            course = replace(course, spent=course.spent | {cell: course.spent[cell] + min(lost, spare)})
    if whole.affords is not None and not turn.is_closing:
        course = replace(course, affords=course.affords | dict.fromkeys(turn.cells, whole.affords))
    is_futile = bool(result and result.stopped_gaining)  # so its last try was empty, and no more were wanted
    ended_early = end.tries < turn.passes and ((result and not end.ran_dry) or end.spent)
    if is_late and not end.spent:
        trouble = CHURN
    elif (ended_early or lacking) and not is_futile:  # a little is to be expected of cells that make up for a dark one
        trouble = trouble if baton.dark and not end.spent else SHORT_OF_BYTES
    elif not result or (end.ran_dry and not is_futile) or end.passes < WHOLE_SHARE * (end.tries - is_futile):
        trouble = f"no trainer took part in {'much of ' if result else ''}turn {turn.number + 1}"
    if not result:
        return replace(before, course=replace(course, adjusts=before.course.adjusts)), trouble
    passes = end.passes + (before.model.passes if before.model else 0)
    kept = log.after_pass(max(1, end.passes - result.report.undone))
    shaped_by = bitmap([*kept.shapers, *(before.model.shapers if before.model else ())])
    model = Candidate(result.correction, turn.number, passes, shaped_by, turn.cells, course.adjusts, result.maker)
    model = replace(model, finished_by=bitmap(kept.finishers), undone=result.report.undone)
    best = before.model if course.best_turn != before.course.best_turn else before.best
    return Handover(course, model, result.state, best), trouble


def following(
    plan: AlignPlan, cells: int, baton: Baton, handover: Handover, dark: tuple[int, ...], trouble: str | None
) -> Baton:
    is_over = trouble == ORDERED and not (dark != baton.dark and is_replacement(handover, dark))
    turn = None if is_over else rules.next_turn(plan, handover.course, cells, dark)
    course = handover.course
    if turn and turn.is_closing and course.width > plan.width and course.place < cells:
        trouble = WIDENED
    return Baton(baton.number + 1, handover, turn, dark, trouble)


def outcome_of(plan: AlignPlan, cells: int, baton: Baton) -> Outcome:
    """Batons keep the last trouble, however little it cost. Only this says whether it is worth naming."""
    handover, course = baton.handover, baton.handover.course
    candidates = tuple(filter(None, (handover.model, handover.best)))
    if not plan.site_passes:  # so there were only visits, which name no small trouble
        return Outcome(candidates, baton.trouble, course.is_falling, bool(course.is_idle))
    if course.width > plan.width or course.is_level:  # so the fleet chose to make fewer passes
        done = course.effort / (plan.site_passes * cells)
    else:
        done = course.passes / plan.passes(cells)
    is_whole = min(done, 1 - len(baton.dark) / cells) >= WHOLE_SHARE and baton.trouble not in (
        ORDERED,
        GIVEN_UP,
        WIDENED,
    )
    return Outcome(candidates, None if is_whole else baton.trouble, course.is_falling)
