"""How aligning spends its bytes, and how much of a budget it should get. See journal/budget-split.md."""

import math

from skerry.formats.align import AlignPlan, SumSize, preview_parts
from skerry.formats.layout import Layout
from skerry.planning.core import with_core

USUAL_PASSES, LEAST_PASSES = 384, 16
LEAST_PASS_BYTES = 1024
PREVIEW_BITS, PREVIEW_SHARE = 7, 0.25
GOSSIP_SHARE = 0.45


def plan_align(
    layout: Layout, sites: int, payload_bytes: int, most_passes: int, *, moved_values: int | None = None
) -> AlignPlan | None:
    """A plan in which a site that sends one addend and one total a round stays within `payload_bytes`, or None.

    `moved_values` is how many weights train before the cutoff, if only a core does. Each sum has one slice: the caller
    may cut it into more.
    """
    exact, rounded = preview_parts(layout)
    trained = sum(tensor.size for tensor in layout.tensors if tensor.trainable)
    exact_bytes = 4 * (len(rounded) + sum(tensor.size for tensor in exact))
    moved_bytes = with_core(layout, moved_values).trained * PREVIEW_BITS // 8
    preview_bytes = LEAST_PASS_BYTES + exact_bytes + min(moved_bytes, int(PREVIEW_SHARE * payload_bytes / 2))
    left_bytes = payload_bytes // 2 - preview_bytes
    widest = max(t.shape[0] + t.size // t.shape[0] if t.shape else 1 for t in rounded if t.trainable)
    passes = min(most_passes, USUAL_PASSES, left_bytes // max(LEAST_PASS_BYTES, widest))
    if passes < LEAST_PASSES:
        return None
    pass_bytes = min(left_bytes // passes, LEAST_PASS_BYTES + trained)
    return AlignPlan(SumSize(1, preview_bytes, preview_bytes), SumSize(1, pass_bytes, pass_bytes), passes)


def commit_bits(sites: int) -> float:
    """The fewest bits for each value of a contribution that cost no accuracy."""
    return math.log2(1 + 28 / math.sqrt(sites))


def gossip_share(sites: int) -> float:
    """Of the bytes that are left for gossip and aligning together, once the commit and the reserves are paid for."""
    return GOSSIP_SHARE
