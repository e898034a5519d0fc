"""The plan takes a large buffer or frozen weight as constant unless tracing saw it change. A loop may still do so."""

import math
from collections.abc import Callable

import numpy as np
from torch import nn

from skerry.errors import BadInput
from skerry.fleet.units import format_bytes
from skerry.formats.plan import Plan
from skerry.planning.forecast import forecast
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
