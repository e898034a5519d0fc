"""Checks a site's readings against the plan's scales, and notes their ranges for the observer's `doctor`."""

from collections.abc import Sequence
from contextlib import suppress
from typing import Any

import msgspec
from torch import nn

from skerry.daemon.inspection import ranges_path
from skerry.fleet.bundle import Bundle
from skerry.storage.files import write_atomically
from skerry.tasks.checks.reach import targets_problem
from skerry.tasks.checks.readings import layer_problem, range_problem, site_refusal
from skerry.tasks.objective import Objective
from skerry.tasks.ranges.advice import fitted, ranges_in
from skerry.tasks.ranges.measuring import met_in
from skerry.tasks.undo import random_state_kept


def check_readings(
    bundle: Bundle, model: nn.Module, objective: Objective, sample: Sequence[Any], *, has_begun: bool, rows: int
) -> None:
    """`model` is on the CPU."""
    training = bundle.plan.training
    if not training.checks_readings_of(bundle.name):
        return
    with random_state_kept():
        refusal = site_refusal(model, objective, sample, bundle.name, has_begun=has_begun)
    if not has_begun:
        with random_state_kept():
            may_wrap = refusal and not range_problem(met_in(model, objective, sample), counts_spikes=True)
            layer, targets = (bool(may_wrap and x(model, objective, sample)) for x in (layer_problem, targets_problem))
            found = ranges_in(model, objective, sample, training.least_rows)
            found = fitted(found, model, objective, sample[0], is_unscalable=layer, is_unreached=targets)
        found = msgspec.structs.replace(found, suit_the_plan=not refusal, refused_rows=rows if refusal else 0)
        with suppress(OSError):  # the disk may be full
            write_atomically(ranges_path(bundle), msgspec.json.encode([bundle.settings.plan, found]))
    if refusal:
        raise refusal
