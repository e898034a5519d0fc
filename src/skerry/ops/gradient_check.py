"""`doctor`'s timing of one gradient for aligning. Every pass waits for its slowest member, so the times add up."""

import torch
from torch import nn

from skerry.data.batches import Data, for_model, row_count, shuffled
from skerry.errors import BadInput
from skerry.fleet.units import format_duration
from skerry.formats.plan import AlignSchedule, Plan
from skerry.linux import uncontended_s
from skerry.passes.sketched.aligner import LEAST_ROWS
from skerry.planning.align import work_s
from skerry.planning.forecast import forecast
from skerry.tasks.conversion import in_spreads
from skerry.tasks.objective import Objective

MOST_TIMINGS, MOST_TIMING_S = 4, 2.0
MOST_ROWS = 256  # in one batch. A pass takes one batch however long that takes, and more only if there is time
LEAST_LATENESS_S = 600.0  # that is worth refusing a machine for


def check_gradient(plan: Plan, model: nn.Module, data: Data, objective: Objective) -> str:
    """Call once the model has trained on this device, so that no timing pays for starting it."""
    assert plan.align
    rows = min(row_count(data), MOST_ROWS, max(LEAST_ROWS, _least_rows(plan, plan.align)))
    try:
        taken_s = _time_gradient_s(model, data, objective, rows)
    except Exception as error:  # the site would train, and only sit out the passes
        return f"a gradient of {rows} rows for aligning could not be timed ({error!r})"
    found = f"a gradient of {rows} rows for aligning takes {taken_s:.2g} s, and may take {plan.align.gradient_s:.2g} s"
    merge_s = forecast(plan).window_s + plan.align.passes(len(plan.cells)) * (taken_s - work_s(plan.layout))
    if taken_s <= plan.align.gradient_s or plan.cutoff_s + merge_s <= plan.duration_s + LEAST_LATENESS_S:
        return found
    if plan.align.visits:
        raise BadInput(
            f"Here {found}. With such machines, all planned passes would take {format_duration(merge_s)}, so the "
            "fleet would make fewer, and its model would be worse. Use a faster machine or a GPU, or a longer duration"
        )
    raise BadInput(
        f"Here {found}. With one such machine in each cell, the merge would take {format_duration(merge_s)} and "
        f"miss the deadline by {format_duration(plan.cutoff_s + merge_s - plan.duration_s)}. Use a faster "
        "machine or a GPU, or plan fewer passes with a shorter align_time under [merge]"
    )


def _least_rows(plan: Plan, align: AlignSchedule) -> int:
    """In one site's gradient. That of a whole pass reaches a peer unsummed, so it must hide each of its rows."""
    sums = align.sums
    if align.visits:
        return plan.training.least_rows
    if sums.laps:
        return sums.settings.turn_rows // (sums.width * len(plan.cells[0]))
    return sums.settings.fleet_rows // len(plan.sites)


def _time_gradient_s(model: nn.Module, data: Data, objective: Objective, rows: int) -> float:
    batches, times_s = shuffled(data, rows, [0]), list[float]()
    while len(times_s) < MOST_TIMINGS and sum(times_s) < MOST_TIMING_S:
        began_s = uncontended_s()
        with in_spreads(model):
            loss = objective.loss(model, for_model(next(batches), model))
        torch.autograd.backward(loss)
        loss.item()  # waits for the device
        times_s.append(uncontended_s() - began_s)
    return min(times_s)
