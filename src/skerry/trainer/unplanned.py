"""The plan takes a frozen weight or a large buffer as constant unless tracing saw it change. A loop may still do so."""

import math
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import cache

import numpy as np
from torch import nn

from skerry.errors import BadInput
from skerry.fleet.units import format_bytes
from skerry.formats.layout import Layout
from skerry.formats.plan import Plan
from skerry.planning.forecast import forecast
from skerry.tasks.failures import UnfitTraining
from skerry.tasks.model import to_numpy
from skerry.tasks.overlaps import check_no_new_ties
from skerry.tensors.fidelity import UNPLANNED_STEP
from skerry.tensors.sizes import LARGEST_EXACT_BUFFER
from skerry.tensors.state import State

EXACT_BITS = 32  # that a changed value takes in a lossless merge
EXTRA_BITS = 6  # beyond the weights', in a rounded one: buffers tend to change more
LEAST_BITS = 3 - math.log2(UNPLANNED_STEP)
TIMES_SENT = 5  # to three keepers, into the sum, and in the result


def check_buffers(plan: Plan, model: nn.Module, initial: Callable[[], State]) -> None:
    """Raises `BadInput` now, rather than let the merge run dry at the end of the run."""
    check_no_new_ties(model, plan.layout)
    _check_frozen(plan, model, initial := cache(initial))
    large = [spec for spec in plan.layout.tensors if not spec.moving and spec.size > LARGEST_EXACT_BUFFER]
    if not large:
        return
    before, tensors = initial(), model.state_dict()
    changed = [s for s in large if not np.array_equal(to_numpy(tensors[s.name]), before[s.name], equal_nan=True)]
    bits = EXACT_BITS if plan.merge.bits is None else max(plan.merge.bits + EXTRA_BITS, LEAST_BITS)
    needed_bytes = round(TIMES_SENT * sum(spec.size for spec in changed) * bits / 8)
    planned = forecast(plan)
    if needed_bytes > planned.unspent_bytes + planned.repair_bytes / 2:
        raise BadInput(
            f"Training changes the model's {changed[0].name}, which was planned as constant. The plan cannot spare "
            f"the {format_bytes(needed_bytes)} that this takes. Register it with persistent=False, or raise the budget."
        )


@contextmanager
def thawed(model: nn.Module, layout: Layout) -> Iterator[None]:
    """Meanwhile the weights that were planned to train do, although a loop has frozen some for now."""
    weights = dict(model.named_parameters())
    planned = (weights.get(spec.name) for spec in layout.tensors if spec.trainable)
    frozen = [
        each.requires_grad_()
        for each in planned
        if each is not None and not each.requires_grad and each.is_floating_point()
    ]
    try:
        yield
    finally:
        for weight in frozen:
            weight.requires_grad_(False)


def _check_frozen(plan: Plan, model: nn.Module, initial: Callable[[], State]) -> None:
    """Neither gossip nor the passes would share what it learns. A copy that follows a trained weight needs neither."""
    weights = dict(model.named_parameters())
    for spec in (spec for spec in plan.layout.tensors if spec.name in weights and not spec.trainable):
        is_free = spec.changes and not weights[spec.name].requires_grad
        if not (is_free or np.array_equal(to_numpy(weights[spec.name].data), initial()[spec.name], equal_nan=True)):
            raise UnfitTraining(
                f"Training changes the model's {spec.name}, which was planned as frozen, so sites would not share it. "
                "Leave it trainable in build_model(), call requires_grad_(False) in your loop for as long as it "
                "should rest, and provision the run again. If it only keeps a statistic, make it a buffer."
            )
