"""Checks a site's readings against the plan's scales, and notes their ranges for the observer's `doctor`."""

from collections.abc import Sequence
from contextlib import suppress
from typing import Any

import msgspec
from torch import nn

from skerry.daemon.inspection import ranges_path
from skerry.fleet.bundle import Bundle
from skerry.storage.files import write_atomically
from skerry.tasks.checks.readings import site_refusal
from skerry.tasks.objective import Objective
from skerry.tasks.ranges.advice import ranges_in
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
        found = msgspec.structs.replace(ranges_in(objective, sample, training.least_rows), suit_the_plan=not refusal)
        found = msgspec.structs.replace(found, refused_rows=rows if refusal else 0)
        with suppress(OSError):  # the disk may be full
            write_atomically(ranges_path(bundle), msgspec.json.encode([bundle.settings.plan, found]))
    if refusal:
        raise refusal
