"""A code for arrays of integers that needs no table, so it stays near their entropy even for a few hundred values.

Magnitudes get Rice codes (Golomb 1966, Rice 1979). A Rice code spends at least a bit on each number, so where most
numbers are zero, the gaps between the others are coded instead. An array with quiet and loud blocks, such as a matrix
of which only a corner has moved, is first split in two. Each step handles a whole array at once, which is what makes
NumPy fast enough. docs/formats.md specifies the bits.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

Integers = NDArray[Any]  # int64, or Python's own integers where 62 bits are too few

BLOCK = 32
WORD_BITS = 62
_MOST_SHIFT = 512
_SPLIT_BITS, _SPLIT_SHARE = 32, 0.01  # what a split must save, for its own counts and for the time that it takes
_ZERO = np.uint8(ord("0"))
_PLACES = np.arange(_MOST_SHIFT + 1)


def encode(*arrays: Integers) -> bytes:
    writer = _Writer()
    for values in arrays:
        writer.integers(values)
    return np.packbits(np.frombuffer(b"".join(writer.digits), np.uint8) & 1).tobytes()


def decode(body: bytes, *counts: int) -> list[Integers]:
    """Raises `ValueError` unless `body` holds arrays of these lengths."""
    reader = _Reader(body)
    try:
        arrays = [reader.integers(count) for count in counts]
    except (IndexError, OverflowError, RecursionError) as error:
        raise ValueError(f"not a code of {counts} integers") from error
    if (reader.place + 7) // 8 != len(body):
        raise ValueError(f"not a code of {counts} integers")
    return arrays


class _Writer:
    def __init__(self) -> None:
        self.digits: list[bytes] = []  # a byte for each bit, of which only the lowest bit counts

    def integers(self, values: Integers) -> None:
        magnitudes = np.abs(values)
        if len(values) > BLOCK:
            loud = _loud_blocks(magnitudes)
            self.digits.append(b"0" if loud is None else b"1")
            if loud is not None:
                self._mask(loud)
                loud = loud.repeat(BLOCK)[: len(values)]
                self.integers(values[loud])
                self.integers(values[~loud])
                return
        nonzero = magnitudes > 0
        if self._mask(nonzero):
            self.digits.append((values[nonzero] < 0).tobytes())
            self._naturals(magnitudes[nonzero] - 1)

    def _naturals(self, values: Integers) -> None:
        mean = float(values.sum(dtype=np.float64)) / len(values)
        if mean < 0.7:
            self._count(0)
            nonzero = values > 0
            if self._mask(nonzero):
                self._naturals(values[nonzero] - 1)
        else:
            shift = int(mean + 0.4).bit_length() - 1
            self._count(1 + shift)
            self._rice(values, shift)

    def _mask(self, mask: NDArray[np.bool_]) -> int:
        """Returns how many are set."""
        count = int(np.count_nonzero(mask))
        is_inverted = 2 * count > len(mask)
        rare = len(mask) - count if is_inverted else count
        self._count(2 * rare + is_inverted)
        if rare:
            (gaps,) = (~mask if is_inverted else mask).nonzero()
            gaps[1:] -= gaps[:-1] + 1
            self._rice(gaps, _gap_shift(len(mask), rare))
        return count

    def _rice(self, values: Integers, shift: int) -> None:
        ends = ((values >> shift).astype(np.int64, copy=False) + 1).cumsum()
        unary = np.zeros(ends[-1] + 1, np.uint8)
        unary[ends] = 1
        self.digits.append(unary[1:].tobytes())
        if shift:
            planes = values >> _PLACES[:shift, None].astype(values.dtype)
            self.digits.append((planes & 1 if values.dtype == object else planes).astype(np.uint8).tobytes())

    def _count(self, count: int) -> None:
        """Elias's gamma code."""
        self.digits.append(f"{count + 1:0{2 * (count + 1).bit_length() - 1}b}".encode())


class _Reader:
    def __init__(self, body: bytes) -> None:
        self._bits = np.unpackbits(np.frombuffer(body, np.uint8))
        self._digits = (self._bits + _ZERO).tobytes()
        (self._ones,) = self._bits.view(bool).nonzero()
        self.place = 0

    def integers(self, count: int) -> Integers:
        if count > BLOCK and self._take(1)[0]:
            loud = np.zeros(-(-count // BLOCK), bool)
            loud[self._mask(len(loud))] = True
            loud = loud.repeat(BLOCK)[:count]
            loud_count = int(np.count_nonzero(loud))
            first, second = self.integers(loud_count), self.integers(count - loud_count)
            values = np.empty(count, np.result_type(first, second))
            values[loud], values[~loud] = first, second
            return values
        if not len(places := self._mask(count)):
            return np.zeros(count, np.int64)
        signs = 1 - 2 * self._take(len(places)).view(np.int8)
        return _scattered((self._naturals(len(places)) + 1) * signs, places, count)

    def _naturals(self, count: int) -> Integers:
        if shift := self._count():
            return self._rice(count, shift - 1)
        if not len(places := self._mask(count)):
            return np.zeros(count, np.int64)
        return _scattered(self._naturals(len(places)) + 1, places, count)

    def _mask(self, length: int) -> Integers:
        """The places that are set."""
        rare, is_inverted = divmod(self._count(), 2)
        places = (self._rice(rare, _gap_shift(length, rare)) + 1).cumsum() - 1 if rare else _PLACES[:0]
        if rare and places[-1] >= length:
            raise ValueError("a gap is too long")
        if not is_inverted:
            return places
        mask = np.ones(length, bool)
        mask[places] = False
        return mask.nonzero()[0]

    def _rice(self, count: int, shift: int) -> Integers:
        first = int(self._ones.searchsorted(self.place))
        ends = self._ones[first : first + count]
        if len(ends) < count or shift > _MOST_SHIFT:
            raise ValueError("a Rice code is cut short or too wide")
        quotients = ends - self.place
        quotients[1:] -= quotients[:-1] + 1
        unary_bits = int(ends[-1]) + 1 - self.place
        self.place += unary_bits
        if not shift:
            return quotients
        dtype = np.int64 if shift + unary_bits.bit_length() <= WORD_BITS else object
        planes = self._take(shift * count).reshape(shift, count).astype(dtype)
        values: Integers = (quotients.astype(dtype) << shift) + (1 << _PLACES[:shift].astype(dtype)) @ planes
        return values

    def _count(self) -> int:
        start = self._digits.index(b"1", self.place)
        self.place = 2 * start - self.place + 1
        return int(self._digits[start : self.place], 2) - 1

    def _take(self, count: int) -> NDArray[np.uint8]:
        self.place += count
        if self.place > len(self._bits):
            raise ValueError("a code is cut short")
        return self._bits[self.place - count : self.place]


def _scattered(values: Integers, places: Integers, count: int) -> Integers:
    if len(values) == count:
        return values
    spread = np.zeros(count, values.dtype)
    spread[places] = values
    return spread


def _gap_shift(length: int, rare: int) -> int:
    return max(0, (4 * length // (5 * rare)).bit_length() - 1)


def _loud_blocks(magnitudes: Integers) -> NDArray[np.bool_] | None:
    """The split that would save the most if each half had a geometric distribution, or None if it saves too little."""
    means = np.add.reduceat(magnitudes.astype(np.float64), np.arange(0, len(magnitudes), BLOCK)) / BLOCK
    ordered, blocks = np.sort(means), len(means)
    sums, counts = ordered.cumsum(), np.arange(1, blocks + 1)
    halves = np.array([counts, counts[::-1]])  # the quietest so many, and the rest with the last of those
    mean = np.array([sums, ordered[::-1].cumsum()[::-1]]) / halves + 1e-9
    entropy = np.log2(1 + mean) + mean * np.log1p(1 / mean) / np.log(2) + mean / (1 + mean)
    quiet_bits, loud_bits = halves * (BLOCK * entropy + np.log2(blocks / halves))
    split_bits = quiet_bits[:-1] + loud_bits[1:]
    best = int(split_bits.argmin())
    if split_bits[best] + _SPLIT_BITS > (1 - _SPLIT_SHARE) * quiet_bits[-1] or ordered[best] == ordered[-1]:
        return None
    loud: NDArray[np.bool_] = means > ordered[best]
    return loud
