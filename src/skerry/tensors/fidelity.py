"""The check that a site makes before it freezes: its contribution, decoded, must hold what each tensor has learned."""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skerry.formats.layout import TensorSpec
from skerry.tensors.band import chunks, difference
from skerry.tensors.masks import HUGE, has_lost_sentinel, masks_in, unmasked

SPARED_BITS = 5  # a step of 2 ** (5 - bits) times a tensor's change costs 2 or 3 bits a value fewer than the plan's
MOST_BITS = 16
NEEDED_BITS = 5  # precision beyond this is worth having, but no reason to exclude a site
UNPLANNED_STEP = 2.0**-10  # of the change, in a large buffer that was planned as constant
FINEST_STEP = 2.0**-29  # that the grid has, against the decay of a mask in the same tensor
EXACT_TOLERANCE = 1e-4
_LAST_PLACES = {"float16": 2.0**-10, "bfloat16": 2.0**-7}


class Unfit(ValueError):
    """These weights cannot be contributed. The message is short, and names no value."""


def coarsest_step(tensor: TensorSpec, now: NDArray[Any], before: NDArray[Any], bits: float) -> float:
    """Of the grid, against what the tensor has learned. Infinite if that is nothing."""
    masks, squares, changed = masks_in(before), 0.0, 0
    for after, start in chunks(unmasked(now, masks), unmasked(before, masks)):
        change = difference(after, start)
        squares, changed = squares + float(np.square(change).sum()), changed + int(np.count_nonzero(change))
    if not squares:
        return math.inf
    learned = math.sqrt(squares / min(changed, tensor.moving or changed))
    step: float = learned * (2 ** (SPARED_BITS - min(bits, MOST_BITS)) if tensor.moving else UNPLANNED_STEP)
    decay = 0.0 if masks is None else float(np.abs(difference(now[masks], before[masks])).max())
    return max(step, FINEST_STEP * min(decay, HUGE))


def needed_step(tensor: TensorSpec, now: NDArray[Any], before: NDArray[Any], bits: float) -> float:
    """For a site that has no room for `coarsest_step`. What shrank a lot must not be drowned by its own change."""
    planned, squares, changed = coarsest_step(tensor, now, before, bits), 0.0, 0
    masks = masks_in(before)
    for after, start in chunks(unmasked(now, masks), unmasked(before, masks)):
        moved = after[after != start]
        squares, changed = squares + float(np.square(moved, dtype=np.float64).sum()), changed + len(moved)
    size = math.sqrt(squares / max(1, changed))
    return max(planned, min(coarsest_step(tensor, now, before, NEEDED_BITS), size / 2))


def check_start(tensor: TensorSpec, now: NDArray[Any], before: NDArray[Any]) -> None:
    if not tensor.trainable and has_lost_sentinel(now, before):
        raise Unfit(f"its {tensor.name} started too large to be averaged")


def check_decoded(
    tensor: TensorSpec, decoded: NDArray[Any], now: NDArray[Any], before: NDArray[Any], step: float | None
) -> None:
    """`step` is the coarsest that the tensor may have, or None if it travels without rounding."""
    masks, last_place = masks_in(before), _LAST_PLACES.get(tensor.dtype, 2.0**-22)
    for held, ours in chunks(unmasked(decoded, masks), unmasked(now, masks)):
        sizes = np.abs(ours.astype(np.float64))
        allowed = EXACT_TOLERANCE * (1 + sizes) if step is None else 1.01 * step + last_place * (sizes + step + 1e-4)
        if not (np.abs(difference(held, ours)) <= allowed).all():
            raise Unfit(f"rounding would have lost what its {tensor.name} learned")
