"""What decay does to values that learn nothing: those outside a core, and masks.

No room is planned for them, since one fade carries an even decay. But bfloat16 rounds each value's decay differently,
and an embedding's `max_norm` scales each row by itself.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from skerry.formats.layout import TensorSpec
from skerry.tensors.grid import fade_unit
from skerry.tensors.masks import ALIKE, HUGE, has_huge_masks, masks_in, unmasked

_SAMPLED_VALUES = 4096
_FADE_SAVES = 0.1  # of a tensor's change, or it is not worth its bits
_MANY_MASKS = 32  # fewer cost little, and like positive ones may be real weights, so only huge ones are evened out
_UNEVEN = 1.25  # the factor by which evening out may move a value outside a core


def fade_of(change: NDArray[Any], initial: NDArray[Any]) -> float:
    """The multiple of the initial values that leaves the least change in all, which is a weighted median."""
    places = np.random.default_rng(0).integers(len(change), size=min(len(change), _SAMPLED_VALUES))
    places = places[initial[places] != 0]
    if len(places) < _SAMPLED_VALUES // 4:
        return 0.0
    after, before = change[places].astype(np.float64), initial[places].astype(np.float64)
    fade = float(np.quantile(after / before, 0.5, weights=np.abs(before), method="inverted_cdf"))
    return fade if np.abs(after - fade * before).sum() < (1 - _FADE_SAVES) * np.abs(after).sum() else 0.0


def can_fade(initial: NDArray[Any]) -> bool:
    """A fade would move huge masks too, and taking that back would cost more than it saves."""
    return bool(fade_unit(initial)) and not has_huge_masks(initial)


def evened(tensor: TensorSpec, now: NDArray[Any], before: NDArray[Any]) -> NDArray[Any]:
    """Puts masks, and values outside the core, where a fade would, if they have not grown and are near there."""
    masks = masks_in(before)
    if not tensor.trainable or (tensor.core is None if masks is None else masks.all()):
        return now
    factors = np.ones(tensor.shape, np.float32)
    if tensor.core:
        factors[:] = _UNEVEN
        factors[: tensor.core[0], : tensor.core[1]] = 1
    if masks is not None:
        are_many = np.count_nonzero(masks) >= _MANY_MASKS
        factors[masks & ((are_many & (before < 0)) | (np.abs(before) >= np.float64(HUGE)))] = ALIKE
    wide = np.promote_types(now.dtype, np.float32)
    now, start = now.astype(wide), before.astype(wide)
    fade = 0.0
    if can_fade(before):
        fade = fade_of(unmasked(now - start, masks).reshape(-1), unmasked(start, masks).reshape(-1))
    even, sizes = start * (1 + fade), np.abs(now)
    has_decayed = (np.sign(now) == np.sign(even)) & (sizes <= np.abs(start))
    is_near = (sizes / factors <= np.abs(even)) & (np.abs(even) / factors <= sizes)
    return np.where(has_decayed & is_near, even, now)
