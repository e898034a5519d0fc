"""Rounding a site's weighted changes at random, without bias, onto the finest grid whose code fits the planned size.

A contribution's *level* is the base-2 logarithm of its grid's spacing. Each tensor has an offset from that level, and
each piece rounds the result to a whole exponent from its own phase. So a size can lie anywhere between whole bits.

Whatever the level, no tensor's step exceeds the one that `fidelity` allows it for what it has learned.

Sites round together: for each value their thresholds are spread evenly over the unit interval, where independent ones
would clump (Suresh et al. 2022, "Correlated quantization for distributed mean estimation"). Each site's rounding is
still unbiased, whatever the others do. But where sites hold similar values, their errors cancel. journal/encodings.md
has the measurements.
"""

import bisect
import math
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skerry.tensors.band import chunks
from skerry.tensors.decay import can_fade, fade_of
from skerry.tensors.fidelity import Unfit
from skerry.tensors.grid import GridBand, Multiples, fade_unit
from skerry.tensors.masks import masks_in, unmasked
from skerry.tensors.planes import Segment
from skerry.tensors.sizes import UNEVEN_BITS
from skerry.tensors.state import State

_GOLDEN = 0x9E3779B97F4A7C15  # 2 ** 64 over the golden ratio, whose multiples spread most evenly round a circle
_LEVELS_PER_BIT = 32
_MOST_BITS = 31  # of the largest change; a finer grid would only spell out float32's own rounding
_MOST_EXTRA_BITS = 8
_SAMPLED_PIECES = 16
_LARGEST_FADE = 2.0**60


class Rounding:
    def __init__(self, band: GridBand, state: State, initial: State, site: int, coarsest: Sequence[float]) -> None:
        self._band, self._turn = band, (site * _GOLDEN % 2**64 >> 11) / 2**53
        self._changes = band.changes(state, initial, np.dtype(np.float32))
        self._initial = [initial[tensor.name].reshape(-1) for tensor in band.tensors]
        self._starts = np.cumsum([0, *(tensor.size for tensor in band.tensors)])
        changes = [view for _, view in band.views(self._changes)]
        peaks = np.array([max(view.max(), -view.min()) for view in changes], np.float64)
        if not np.isfinite(peaks).all():
            raise Unfit("its weights were not finite")
        self._units = [fade_unit(before) for before in self._initial]
        self._fades = [
            fade_of(change, before) if can_fade(before) else 0.0
            for change, before in zip(changes, self._initial, strict=True)
        ]
        self._moved = np.array([_moved(*each) for each in zip(changes, self._initial, self._fades, strict=True)])
        self._offsets = _offsets(band, state, initial, peaks)
        self._coarsest = np.log2(coarsest)
        moved = peaks > 0
        self._finest = np.log2(peaks, out=np.zeros(len(peaks)), where=moved) - _MOST_BITS
        tops = (self._finest - self._offsets)[moved] if moved.any() else np.zeros(1)
        self._levels = range(math.floor(_LEVELS_PER_BIT * tops.min()), math.ceil(_LEVELS_PER_BIT * (tops.max() + 64)))
        self._unplanned = moved & [not tensor.moving for tensor in band.tensors]
        self._coded: dict[int, dict[tuple[bytes, bytes], Segment]] = {}

    def segments(
        self, weight: int, grid_weight: float, room_bytes: int, most_bytes: float
    ) -> tuple[list[Segment], NDArray[np.float64]]:
        """On the grid that would fill `room_bytes` for a site of `grid_weight`, which is at least `weight`.

        Large buffers that were planned as constant and have changed come on top, or they could take all the room.
        If even the coarsest steps do not fit the room, they may take up to `most_bytes`.
        Also gives a step for each tensor that none of its pieces exceeds.
        """
        pieces = range(self._band.pieces)
        stride = math.ceil(len(pieces) / _SAMPLED_PIECES)
        sample = pieces[stride // 2 :: stride]
        shift = round(_LEVELS_PER_BIT * math.log2(grid_weight))

        def size_bytes(level: int, weight: float, some: Sequence[int]) -> float:
            bodies = (self._segment(piece, level, weight, planned_only=True).body for piece in some)
            return sum(map(len, bodies)) * len(pieces) / len(some)

        def level_for(room: float) -> int:
            """Judging by the sample."""
            levels = range(self._levels.start + shift, self._levels.stop + shift)
            found = bisect.bisect_left(levels, True, key=lambda level: size_bytes(level, grid_weight, sample) <= room)
            return levels[min(found, len(levels) - 1)]

        level = level_for(room_bytes)
        if sampled_bytes := size_bytes(level, weight, sample):
            level = level_for(room_bytes * sampled_bytes / max(1, size_bytes(level, weight, pieces)))
        level = max(level, self._summable_level(room_bytes) + shift)
        while size_bytes(level, weight, pieces) > room_bytes and level < self._levels.stop + shift:
            level += 1
        if size_bytes(level, weight, pieces) > most_bytes:
            raise Unfit("the planned precision could not hold what it learned")
        steps = np.exp2(np.maximum(level / _LEVELS_PER_BIT + self._offsets - math.log2(weight), self._finest) + 1)
        return [self._segment(piece, level, weight) for piece in pieces], steps

    def _summable_level(self, room_bytes: int) -> int:
        """The finest, for a weight of 1, on which the sum fits its plan even if other sites have moved other values.

        A sum's values are no larger on average than the sites' together, however few of them each site has moved.
        """
        counts = np.array([tensor.moving for tensor in self._band.tensors])

        def fits(level: int) -> bool:
            multiples = self._moved / np.maximum(counts, 1) * np.exp2(-level / _LEVELS_PER_BIT - self._offsets)
            return bool(counts @ (np.log2(1 + 2 * math.e * multiples) - UNEVEN_BITS) <= 8 * room_bytes)

        return self._levels[min(bisect.bisect_left(self._levels, True, key=fits), len(self._levels) - 1)]

    def _segment(self, piece: int, level: int, weight: float, *, planned_only: bool = False) -> Segment:
        """A small change of level changes few pieces, so the others are remembered."""
        share = self._band.share(piece)
        phase, weight_bits = piece / self._band.pieces, math.log2(weight)
        levels = np.minimum(level / _LEVELS_PER_BIT + self._offsets + phase, self._coarsest + weight_bits)
        exponents = np.floor(np.maximum(levels, self._finest + weight_bits + phase)[share.tensors]).astype(np.int64)
        scales = np.ldexp(float(weight), -exponents) * ~(planned_only & self._unplanned[share.tensors])
        coded, key = self._coded.setdefault(piece, {}), (scales.tobytes(), exponents.tobytes())
        if key not in coded:
            ends = share.lengths.cumsum()
            scaled = self._changes.take(share.places) * scales.repeat(share.lengths)
            fades = np.zeros(len(exponents), np.int64)
            for index, tensor in enumerate(share.tensors.tolist()):
                if self._fades[tensor]:
                    part, unit = slice(ends[index] - share.lengths[index], ends[index]), self._units[tensor]
                    fade = round(max(-_LARGEST_FADE, min(_LARGEST_FADE, self._fades[tensor] * scales[index] / unit)))
                    before = self._initial[tensor].take(share.places[part] - self._starts[tensor])
                    scaled[part] -= fade * unit * before.astype(np.float64)
                    fades[index] = fade
            multiples = np.floor(scaled + self._thresholds(piece, len(scaled))).astype(np.int64)
            coded[key] = Multiples(exponents, fades, multiples).pack(share)
        return coded[key]

    def _thresholds(self, piece: int, count: int) -> NDArray[np.float64]:
        """All sites draw the same numbers, and each turns them round the unit interval by its own amount."""
        thresholds = np.random.default_rng(piece).random(count) + self._turn
        thresholds -= thresholds >= 1
        return thresholds


def _moved(change: NDArray[Any], before: NDArray[Any], fade: float) -> float:
    """The sum of the sizes of the changes that its fade leaves. All sites' masks move alike, so they are left out."""
    masks = masks_in(before)
    parts = chunks(unmasked(change, masks), unmasked(before, masks))
    return sum(float(np.abs(a - fade * b.astype(np.float64) if fade else a).sum(dtype=np.float64)) for a, b in parts)


def _offsets(band: GridBand, state: State, initial: State, peaks: NDArray[np.float64]) -> NDArray[np.float64]:
    """Each tensor is rounded in proportion to its own values, with a bit more for each factor of four fewer of them.

    That is the best split of bits if the same relative error does as much harm in every tensor, however small.
    """
    sizes = np.array([tensor.size for tensor in band.tensors])
    scales = np.array([_root_mean_square(state[tensor.name], initial[tensor.name]) for tensor in band.tensors])
    scales = np.maximum(scales, np.ldexp(peaks, -_MOST_BITS))
    largest = max((tensor.size for tensor in band.tensors if tensor.trainable), default=1)
    extra_bits = np.clip(np.log2(largest / sizes) / 2, 0, _MOST_EXTRA_BITS)
    offsets: NDArray[np.float64] = np.log2(scales, out=np.zeros(len(sizes)), where=peaks > 0) - extra_bits
    return offsets


def _root_mean_square(now: NDArray[Any], before: NDArray[Any]) -> float:
    """Leaves out masks. Of a tensor that has nothing else, it takes those that have changed."""
    values = unmasked(now, masks_in(before))
    values = values if values.size else now[now != before]
    squares = sum(np.square(chunk, dtype=np.float64).sum() for (chunk,) in chunks(values))
    return math.sqrt(squares / max(1, values.size))
