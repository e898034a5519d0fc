"""A rehearsal with fewer sites or less time takes the real fleet's kind of passes, or says that it does not."""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace

from skerry.errors import BadInput
from skerry.fleet.cells import FEWEST_SITES
from skerry.fleet.config import Fleet, load_fleet, with_budget
from skerry.fleet.units import Budget
from skerry.formats.plan import Plan

Planner = Callable[[Fleet], Plan]

NEARLY_AS_MANY = 0.8  # of the real fleet's passes


def real_whole_passes(sample: Fleet, budget: Budget | None, planner: Planner) -> int:
    """Of the fleet that `sample` was taken from, in its own time. 0 also if that cannot be planned."""
    with suppress(BadInput):
        sample = max(sample, load_fleet(sample.path), key=lambda each: len(each.sites))
    with suppress(BadInput):
        return _whole_passes(planner(with_budget(sample, budget) if budget else sample))
    return 0


def plan_like_real(fleet: Fleet, real_passes: int, planner: Planner) -> tuple[Plan, str | None]:
    """With a line about how its passes differ. Cells keep their size, which decides what failures they survive."""
    plan = planner(fleet)
    if real_passes and not _whole_passes(plan):
        with suppress(BadInput):
            plan = planner(replace(fleet, merge=fleet.merge.model_copy(update={"turns": "whole"})))
    if (passes := _whole_passes(plan)) >= NEARLY_AS_MANY * real_passes:
        return plan, None
    real = f"The real fleet makes about {real_passes:,} whole passes"
    if passes:
        return plan, f"{real}, and this rehearsal only {passes:,}, so it may score lower."
    sites = len(plan.sites)
    if len(plan.cells) > 1:
        remedy = "give it a longer --duration or more --sites"
    elif sites < 2 * FEWEST_SITES:
        remedy = f"use --sites {2 * fleet.merge.cell_size}"
    else:
        remedy = f"use --sites {2 * fleet.merge.cell_size}, or set cell_size = {sites // 2} under [merge] in a copy"
    kind = "takes sketched ones" if plan.align else "takes none"
    return plan, f"{real}. This rehearsal {kind}, so its score and bytes may differ. To try whole passes, {remedy}."


def _whole_passes(plan: Plan) -> int:
    return plan.align.passes(len(plan.cells)) if plan.align and plan.align.visits else 0
