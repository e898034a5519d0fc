"""A correction: a model less the fleet's average, rounded, as chunks that are each coded alone.

The tensors are laid end to end, and each chunk holds a fixed run of their values. It begins with a float32
spacing for each tensor in the run, and goes on with the code of each tensor's multiples of that spacing. Spacings come
from a coarse ladder, so two sites whose weights differ in their last bits write the same bytes for nearly all chunks.
A negative spacing also sets to 0 what ends nearest to 0, which the average's rounding would leave beside it.
"""

import math
from collections.abc import Container, Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from skerry.formats.layout import Layout, TensorSpec
from skerry.tensors import band, rice
from skerry.tensors.band import difference, move
from skerry.tensors.masks import undecayed
from skerry.tensors.sizes import LARGEST_EXACT_BUFFER
from skerry.tensors.state import State

CHUNK_VALUES = 8192
_LEVELS_PER_BIT = 16
_GAUSSIAN_BITS = 2.2  # what the code spends on a value, where the spacing is the values' root mean square
_MOST_EXTRA_BITS = 6
_BUFFER_BITS = 20  # a variance may lie far below its neighbours
_FINEST_BITS = 24  # below the largest change
_SCALAR_BITS = 44  # it has no range to stay within, and any rounding might take it past a clamp
_STRETCH_BYTES = 8  # its spacing, and the counts that begin its code
_SAMPLED_CHUNKS = 32


class Stretch(NamedTuple):
    tensor: TensorSpec
    values: slice


def correction_bytes(layout: Layout, bits: float) -> int:
    """The most that `encode` writes."""
    tensors = [tensor for tensor in _tensors(layout) if tensor.moving or _fixed_bits(tensor)]
    values_bits = sum(t.size * (_fixed_bits(t) + 4 if _fixed_bits(t) else bits) for t in tensors)
    return math.ceil(values_bits / 8) + _STRETCH_BYTES * sum(map(len, _chunks(layout)))


def encode(model: State, average: State, layout: Layout, bits: float, bounded: Container[str] = ()) -> list[bytes]:
    """On the finest grid that fits. No value is rounded past its tensor's least or greatest, so clamps still hold.

    Tensors that are `bounded` in other units are rounded towards the average, which keeps each value within any bounds
    that both models keep. Raises ValueError if a value has changed and is not finite.
    """
    largest = max((tensor.size for tensor in _tensors(layout) if tensor.trainable), default=1)
    grids = {t.name: _Grid(t, model[t.name], average[t.name], largest) for t in _tensors(layout)}
    for name in (name for name in grids if name in bounded):
        grids[name].round = np.trunc
    chunks, room_bytes = list(_chunks(layout)), correction_bytes(layout, bits)

    def coded(some: Sequence[list[Stretch]], level: int) -> list[bytes]:
        return [_chunk(stretches, grids, level) for stretches in some]

    def excess_levels(size_bytes: float) -> int:
        moved = sum(grid.moved for grid in grids.values())
        return math.ceil(_LEVELS_PER_BIT * min(4.0, max(-4.0, 8 * (size_bytes - room_bytes) / max(1, moved))))

    level, sample = round(_LEVELS_PER_BIT * (_GAUSSIAN_BITS - bits)), chunks[:: -(-len(chunks) // _SAMPLED_CHUNKS) or 1]
    for _ in range(2 if chunks else 0):
        level += excess_levels(sum(map(len, coded(sample, level))) * _count(chunks) / _count(sample))
    while (size_bytes := sum(map(len, found := coded(chunks, level)))) > room_bytes:
        level += excess_levels(size_bytes)
    return found


def apply(average: State, chunks: Sequence[bytes], layout: Layout) -> State:
    """The same to the last bit on every processor. Raises ValueError unless these are a correction's chunks."""
    state = {name: np.array(values, order="C") for name, values in average.items()}
    for stretches, chunk in zip(_chunks(layout), chunks, strict=True):
        spacings = np.frombuffer(chunk, "<f4", len(stretches))
        if not np.isfinite(spacings).all():
            raise ValueError("a correction's spacing is not finite")
        codes = rice.decode(chunk[spacings.nbytes :], *(part.stop - part.start for _, part in stretches))
        for (tensor, part), spacing, multiples in zip(stretches, spacings.tolist(), codes, strict=True):
            values = state[tensor.name].reshape(-1)
            changes = multiples.astype(np.float64) * abs(spacing)
            is_zero = spacing < 0 and 2 * np.abs(values[part].astype(np.float64) + changes) <= -spacing
            values[part] = move(values[part], changes)
            values[part][is_zero] = 0
    return state


class _Grid:
    """A tensor is rounded in proportion to its change, with a bit more for each factor of four fewer values."""

    round: np.ufunc = np.rint

    def __init__(self, tensor: TensorSpec, now: NDArray[Any], before: NDArray[Any], largest: int) -> None:
        self._now, self._before = undecayed(now, before).reshape(-1), before.reshape(-1)
        self._peak, self.moved, squares = 0.0, 0, 0.0
        for after, start in band.chunks(self._now, self._before):
            changes = difference(after, start, np.float32)
            if not math.isfinite(peak := float(np.abs(changes).max())):
                raise ValueError(f"{tensor.name} is not finite")
            self._peak, self.moved = max(self._peak, peak), self.moved + int(np.count_nonzero(changes))
            squares += np.einsum("i,i", changes, changes, dtype=np.float64)
        self._spread = math.sqrt(squares / max(1, self.moved))
        self.sets_zeros = tensor.trainable and bool(self.moved and self._before.any(where=self._now == 0))
        self._extra_bits = min(max(0.0, math.log2(largest / tensor.size) / 2), _MOST_EXTRA_BITS)
        self._fixed_bits = _fixed_bits(tensor)
        self._bounds = (float(np.nanmin(self._now)), float(np.nanmax(self._now))) if self.moved else (0.0, 0.0)

    def spacing(self, level: int) -> float:
        if not self.moved:
            return 0.0
        if self._fixed_bits == _SCALAR_BITS:
            return math.ldexp(1, max(math.frexp(self._peak)[1] - _SCALAR_BITS, -126))
        bits = self._fixed_bits or self._extra_bits - level / _LEVELS_PER_BIT
        exponent = max(math.log2(self._spread) - bits, math.log2(self._peak) - _FINEST_BITS, -120)
        mantissa, power = math.frexp(2 ** min(exponent, 120))
        return math.ldexp(round(mantissa * 2 * _LEVELS_PER_BIT) / (2 * _LEVELS_PER_BIT), power)

    def multiples(self, part: slice, spacing: float) -> rice.Integers:
        changes = difference(self._now[part], self._before[part])
        multiples: NDArray[np.float64] = self.round(changes / (spacing or 1))
        rounded, (least, greatest) = self._before[part] + multiples * spacing, self._bounds
        multiples += (changes != 0) * ((rounded < least).astype(int) - (rounded > greatest))
        if self.sets_zeros:
            is_zero = self._now[part] == 0
            multiples[is_zero] = np.rint(changes[is_zero] / spacing)
        return multiples.astype(np.int64)


def _chunk(stretches: list[Stretch], grids: dict[str, _Grid], level: int) -> bytes:
    spacings = [grids[tensor.name].spacing(level) for tensor, _ in stretches]
    multiples = (grids[t.name].multiples(part, each) for (t, part), each in zip(stretches, spacings, strict=True))
    signed = [-each if grids[t.name].sets_zeros else each for (t, _), each in zip(stretches, spacings, strict=True)]
    return np.array(signed, "<f4").tobytes() + rice.encode(*multiples)


def _chunks(layout: Layout) -> Iterator[list[Stretch]]:
    stretches, room = list[Stretch](), CHUNK_VALUES
    for tensor in _tensors(layout):
        start = 0
        while count := min(room, tensor.size - start):
            stretches.append(Stretch(tensor, slice(start, start + count)))
            start, room = start + count, room - count
            if not room:
                yield stretches
                stretches, room = [], CHUNK_VALUES
    if stretches:
        yield stretches


def _count(chunks: Sequence[list[Stretch]]) -> int:
    return sum(part.stop - part.start for stretches in chunks for _, part in stretches)


def _tensors(layout: Layout) -> list[TensorSpec]:
    return [each for each in layout.tensors if each.size and (each.is_float or each.name in (layout.zero_points or ()))]


def _fixed_bits(tensor: TensorSpec) -> int:
    """0 for a tensor that gets as many as fit."""
    if tensor.trainable:
        return _SCALAR_BITS * (tensor.size == 1)
    return _BUFFER_BITS * (tensor.size <= LARGEST_EXACT_BUFFER)
