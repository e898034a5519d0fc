"""Entries that stand for "never" and not for an amount, as -10,000 or -inf do in a table of attention scores.

Whatever sizes a grid, a step or a limit by a tensor's values leaves these out, or they would dwarf all that is learned.
They are told by their values alone, so every site finds the same ones.
"""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skerry.tensors.sizes import LARGEST_EXACT_BUFFER

LEAST = 16.0  # of a mask's size
GAP = 8.0  # between the smallest mask and the largest other entry, which counts as at least 1
ALIKE = 4.0  # masks of one kind lie within this factor, even with noise added or after decay
HUGE = 2.0**19  # float32 can hardly add a step to so large a value
LONGEST_FALL, LONGEST_ROUNDED_FALL = 2.0**36, 2.0**9  # factors by which a buffer's entry may shrink

Flags = NDArray[np.bool_]


def masks_in(values: NDArray[Any]) -> Flags | None:
    """Infinities, and groups of like values that lie far beyond all others. None if there are none."""
    if not values.size or max(float(values.max()), -float(values.min())) < LEAST:
        return None
    sizes, least = np.abs(values.astype(np.promote_types(values.dtype, np.float32))), math.inf
    while (top := float(sizes.max(where=sizes < least, initial=0))) >= LEAST:
        is_lower = sizes <= top / ALIKE
        bottom = float(sizes.min(where=~is_lower & (sizes < least), initial=top))
        if bottom < (GAP * float(sizes.max(where=is_lower, initial=1)) if is_lower.any() else HUGE):
            break
        least = bottom
    masks: Flags = np.asarray(~(sizes < least))
    return masks if masks.any() else None


def has_huge_masks(values: NDArray[Any]) -> bool:
    return (masks := masks_in(values)) is not None and not float(np.abs(values[masks]).max()) < HUGE


def unmasked(values: NDArray[Any], masks: Flags | None) -> NDArray[Any]:
    return values if masks is None else values[~masks]


def undecayed(now: NDArray[Any], before: NDArray[Any]) -> NDArray[Any]:
    """Weight decay moves a mask of -1e9 by millions, which means nothing and would take all of a tensor's bits."""
    if (masks := masks_in(before)) is None:
        return now
    least = np.float64(HUGE**3 if masks.all() else HUGE)  # by themselves, a few millions may be an amount
    return np.where(masks & (before <= -least) & (now <= -least / GAP), before, now)


def has_lost_sentinel(now: NDArray[Any], before: NDArray[Any]) -> bool:
    """Whether a buffer has left a start that is so large that its change from there cannot spell its new value."""
    is_rounded = "float" in before.dtype.name and before.size > LARGEST_EXACT_BUFFER
    fall, changed = LONGEST_ROUNDED_FALL if is_rounded else LONGEST_FALL, now != before
    after, start = (np.abs(values[changed].astype(np.float64)) for values in (now, before))
    after = after.max(initial=0) if is_rounded else after  # all of it has one grid
    return bool((np.isinf(start) | (start / fall > np.maximum(after, 1))).any())
