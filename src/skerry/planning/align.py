"""How aligning spends its bytes, and how much of a budget it should get. See journal/budget-split.md."""

import math

from skerry.formats.align import AlignPlan, SumSize, preview_parts
from skerry.formats.layout import Layout
from skerry.planning.core import with_core

LEAST_PASSES, USUAL_PASSES, MOST_PASSES = 16, 256, 1024
USUAL_MODELS = 1.5  # past this payload, passes grow in number as they grow in size
LEAST_PASS_BYTES = 1024
LEAST_PREVIEW_BITS, MOST_PREVIEW_BITS, PREVIEW_SHARE = 3, 8, 0.2
GOSSIP_SHARE = 0.45  # of what gossip and aligning have together, once the commit and the reserves are paid for


def plan_align(
    layout: Layout, payload_bytes: int, most_passes: int, *, moved_values: int | None = None
) -> AlignPlan | None:
    """A plan in which a site that sends one addend and one total a round stays within `payload_bytes`, or None.

    `moved_values` is how many weights train before the cutoff, if only a core does. Each sum has one slice: the caller
    may cut it into more.
    """
    exact, rounded = preview_parts(layout)
    trained = sum(tensor.size for tensor in layout.tensors if tensor.trainable)
    exact_bytes = 4 * (len(rounded) + sum(tensor.size for tensor in exact))
    moved = with_core(layout, moved_values).trained
    bits = max(LEAST_PREVIEW_BITS, min(MOST_PREVIEW_BITS, 4 * PREVIEW_SHARE * payload_bytes / moved))
    preview_bytes = LEAST_PASS_BYTES + exact_bytes + int(moved * bits / 8)
    left_bytes = payload_bytes // 2 - preview_bytes
    wanted = round(USUAL_PASSES * math.sqrt(max(1.0, payload_bytes / (USUAL_MODELS * layout.model_bytes))))
    passes = min(most_passes, wanted, MOST_PASSES, left_bytes // LEAST_PASS_BYTES)
    if passes < LEAST_PASSES:
        return None
    pass_bytes = min(left_bytes // passes, LEAST_PASS_BYTES + trained)
    return AlignPlan(SumSize(1, preview_bytes, preview_bytes), SumSize(1, pass_bytes, pass_bytes), passes)


def commit_bits(sites: int) -> float:
    """The fewest bits for each value of a contribution that cost no accuracy."""
    return math.log2(1 + 56 / math.sqrt(sites))
