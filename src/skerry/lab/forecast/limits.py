"""What holds a forecast's score back. For bytes and time, the planner says what twice as much would buy."""

from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from typing import Literal

from skerry.errors import BadInput
from skerry.fleet.config import Fleet
from skerry.fleet.units import format_bytes
from skerry.formats.plan import Plan
from skerry.lab.rehearsal.likeness import Planner
from skerry.planning.compute import rows_drawn
from skerry.planning.forecast import forecast

Limit = Literal["bytes", "time", "rows"]

MORE, MOST_ROWS = 1.15, 0.9


def limits(
    fleet: Fleet, plan: Plan, planner: Planner, rows: Sequence[int], *, keeps_average: bool
) -> Mapping[Limit, str]:
    sites = tuple(replace(each, budget=replace(each.budget, amount=2 * each.budget.amount)) for each in fleet.sites)
    align_time = (span := fleet.merge.align_time) and replace(span, seconds=2 * span.seconds)
    longer = replace(
        fleet,
        run=fleet.run.model_copy(update={"duration_s": 2 * fleet.run.duration_s}),
        merge=fleet.merge.model_copy(update={"align_time": align_time}),
    )
    found: dict[Limit, str] = {
        "rows": _lack_of_rows(plan, rows, keeps_average),
        "time": _gain(plan, planner, longer, "Twice the duration" + " and align_time" * bool(span and span.seconds)),
        "bytes": _gain(plan, planner, replace(fleet, sites=sites), "Twice the budget"),
    }
    return {limit: reason for limit, reason in found.items() if reason}


def passes_of(plan: Plan) -> int:
    return plan.align.passes(len(plan.cells)) if plan.align else 0


def describe_passes(plan: Plan) -> str:
    if not plan.align:
        return "no passes"
    if plan.align.visits:
        return f"{passes_of(plan):,} whole passes"
    return f"{passes_of(plan):,} sketched passes of {format_bytes(plan.align.pass_bytes)}"


def _gain(plan: Plan, planner: Planner, ampler: Fleet, change: str) -> str:
    with suppress(BadInput):
        other = planner(ampler)
        (sent, gossip), (more_sent, more_gossip) = (
            (each.merge_bytes, each.bytes_by_purpose["gossip"]) for each in map(forecast, (plan, other))
        )
        sizes_count = not (plan.align and plan.align.visits)  # only the number of whole passes does
        if other.align and (passes_of(other) > MORE * passes_of(plan) or (sizes_count and more_sent > MORE * sent)):
            return f"{change} would buy {describe_passes(other)}, in place of {describe_passes(plan)}."
        if sizes_count and more_gossip > MORE * gossip:
            return f"{change} would buy {format_bytes(more_gossip)} of gossip, in place of {format_bytes(gossip)}."
    return ""


def _lack_of_rows(plan: Plan, rows: Sequence[int], keeps_average: bool) -> str:
    taking_part = [each for each in rows if plan.training.hides(each)]
    if (share := sum(taking_part) / sum(rows)) < MOST_ROWS:
        return f"{1 - share:.0%} of the rows are at sites with fewer than training.least_rows, which take no part."
    if 0 < (share := sum(min(each, rows_drawn(plan, each, 0.0)) for each in taking_part) / sum(rows)) < MOST_ROWS:
        return f"With training.steps, sites train on only {share:.0%} of their rows. Without it, they see all."
    return "The withheld rows could not show that the passes gained, so the average is final." * keeps_average
