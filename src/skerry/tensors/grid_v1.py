"""The rounded band of format version 1, kept so that runs which were planned under it can finish.

A site rounds weight x (state - initial) at random, without bias, onto the finest grid whose code fits its planned
size. Because the weight is folded in first and all grids are powers of two, the sum of any contributions is a whole
multiple of the finest grid among them, and needs only about log2(sites) more bits than one of them.

A power of two alone would move the size in steps of a whole bit a value. So a grid is named by its *level*, in
sixteenths: value i of a piece has the spacing 2 ** ((level + i % 16) // 16). A lower level still divides a higher one.
"""

import bisect
import math
from collections.abc import Iterable, Iterator, Sequence
from functools import lru_cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skerry.formats.layout import TensorSpec
from skerry.tensors.band import Arrays, Band
from skerry.tensors.fidelity import Unfit
from skerry.tensors.planes import Segment, pack, unpack
from skerry.tensors.state import State

LEVELS_PER_BIT = 16
_MOST_BITS = 31  # of the largest change; a finer grid would only spell out float32's own rounding
_MOST_EXTRA_BITS = 8
_SAMPLED_PIECES = 8
_USUAL_LEVELS = 4  # nearly all pieces of one contribution, or of one total, are on so few grids


class GridBandV1(Band):
    def __init__(self, tensors: Sequence[TensorSpec], pieces: int) -> None:
        super().__init__(tensors, pieces)
        self._phases = np.arange(self.count) % LEVELS_PER_BIT
        self._spacings = lru_cache(_USUAL_LEVELS)(self._compute_spacings)
        self._largest = max((tensor.size for tensor in tensors if tensor.trainable), default=1)

    def encode(
        self, state: State, initial: State, weight: int, grid_weight: float, room_bytes: int, seed: int
    ) -> list[Segment]:
        """Round onto the grid that would about fill `room_bytes` for a site of `grid_weight`."""
        flat = self.changes(state, initial, np.dtype(np.float32))
        for tensor, view in self.views(flat):
            view *= self._magnification(tensor)
        peak = weight * float(max(flat.max(), -flat.min()))
        if not math.isfinite(peak):
            raise Unfit("its weights were not finite")
        finest = (math.frexp(peak)[1] - _MOST_BITS) * LEVELS_PER_BIT

        def rounded(level: int, step: int = 1) -> Iterator[Segment]:
            random = np.random.default_rng(seed)
            for piece in range(0, self.pieces, step):
                scaled = flat.take(self.places(piece)) * (weight / self._spacings(level))
                yield _pack(np.floor(scaled + random.random(self.count)).astype(np.int64), level)

        def fits(level: int) -> bool:
            sizes = [len(segment.body) for segment in rounded(level, -(-self.pieces // _SAMPLED_PIECES))]
            return sum(sizes) * self.pieces <= room_bytes * len(sizes)

        level = finest + bisect.bisect_left(range(finest, finest + (_MOST_BITS + 1) * LEVELS_PER_BIT), True, key=fits)
        return list(rounded(level + round(LEVELS_PER_BIT * math.log2(grid_weight / weight))))

    def add_parts(self, piece: int, parts: Sequence[Segment], weights: Sequence[int]) -> Segment:
        return _pack(*self._add(parts))

    def add_sums(self, piece: int, sums: Sequence[Segment], total_weight: int) -> Segment:
        return _pack(*self._add(sums))

    def assemble(self, totals: Iterable[Segment], total_weight: int, initial: State) -> Arrays:
        flat = self.blank(np.dtype(np.float64))
        for piece, total in enumerate(totals):
            multiples, level = self._add([total])
            flat[self.places(piece)] = multiples.astype(np.float64) * self._spacings(level)
        for tensor, view in self.views(flat):
            view /= total_weight * self._magnification(tensor)
        return self.moved(initial, flat)

    def _magnification(self, tensor: TensorSpec) -> float:
        """One more bit for each factor of four by which a tensor is smaller than the largest.

        That is the best split of bits if every tensor matters equally, however few values it has.
        """
        return 2.0 ** min(_MOST_EXTRA_BITS, max(0, (self._largest // tensor.size).bit_length() - 1) // 2)

    def _compute_spacings(self, level: int) -> NDArray[np.float64]:
        return np.ldexp(1.0, _exponents(level)).take(self._phases)

    def _add(self, segments: Sequence[Segment]) -> tuple[NDArray[Any], int]:
        """The exact sum, and the level of the grid that it counts in."""
        bodies = [unpack(segment, self.count) for segment in segments]
        levels = [segment.level for segment in segments if segment.width]
        if not levels:
            return np.zeros(self.count, np.int64), 0
        finest, width = min(levels), max(segment.width for segment in segments)
        bits = max(8 * s.width + (s.level - finest) // LEVELS_PER_BIT for s in segments if s.width)
        # Sites whose weights or changes differ by many orders of magnitude need Python's unbounded integers.
        dtype = np.int64 if bits + len(levels).bit_length() < 62 else object
        joined = b"".join(body.ljust(width * self.count, b"\0") for body in bodies if body)
        planes = np.frombuffer(joined, np.uint8).reshape(len(levels), width, self.count)
        zigzag = planes[:, 0].astype(dtype)
        for byte in range(1, width):
            zigzag |= planes[:, byte].astype(dtype) << 8 * byte
        multiples = (zigzag >> 1) ^ -(zigzag & 1)
        if len(levels) == 1:
            return multiples[0], finest
        shifts = (_exponents(np.array(levels)[:, None]) - _exponents(finest)).take(self._phases, axis=1)
        return (multiples << shifts.astype(dtype, copy=False)).sum(axis=0), finest


def _exponents(level: int | NDArray[np.int64]) -> NDArray[np.int64]:
    return (level + np.arange(LEVELS_PER_BIT)) // LEVELS_PER_BIT


def _pack(multiples: NDArray[Any], level: int) -> Segment:
    zigzag = (multiples << 1) ^ -(multiples < 0).astype(multiples.dtype)
    width = (int(zigzag.max()).bit_length() + 7) // 8
    if not width:
        return Segment()
    if zigzag.dtype == np.int64:
        return pack(zigzag.astype("<i8", copy=False).view(np.uint8).reshape(-1, 8).T[:width].copy(), level)
    shifts = np.arange(0, 8 * width, 8).astype(multiples.dtype)
    return pack((zigzag >> shifts[:, None] & 0xFF).astype(np.uint8), level)
