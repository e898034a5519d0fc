"""Reads the grid band of version 2 or later, in plain code that shares nothing with the codec. See docs/formats.md."""

import itertools
import math
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

Table = NDArray[Any]


class Grid:
    """Some pieces of a band, as a table with a row for each: its multiples, and then a fade for every tensor."""

    def __init__(self, sizes: Sequence[int], pieces: NDArray[np.int64], of_pieces: int) -> None:
        each = math.ceil(sum(sizes) / of_pieces)
        run = math.ceil(each / max(1, min(8, each // 128), math.ceil(each / 1024)))
        self.width = run * math.ceil(sum(sizes) / (run * of_pieces))
        self.columns = self.width + len(sizes)
        turn, step = np.divmod(np.arange(self.width), run)
        self.places: Table = (turn * of_pieces + (pieces[:, None] + turn * (turn + 1) // 2) % of_pieces) * run + step
        ends = np.cumsum(sizes)
        self._counts = [
            np.bincount(ends.searchsorted(row, "right"), minlength=len(sizes))[: len(sizes)] for row in self.places
        ]

    def read(self, segments: Sequence[tuple[int, int, bytes]]) -> tuple[Table, Table]:
        """The numbers, and the exponent of each."""
        numbers: Table = np.zeros((len(segments), self.columns), np.int64)
        exponents = np.full(numbers.shape, min((level for level, width, _ in segments if width), default=0))
        for row, ((level, width, body), counts) in enumerate(zip(segments, self._counts, strict=True)):
            if width:
                (tensors,), bits = counts.nonzero(), Bits(body)
                offsets, fades, multiples = (bits.integers(n) for n in (len(tensors), len(tensors), int(counts.sum())))
                numbers = numbers.astype(np.result_type(numbers, fades, multiples), copy=False)
                numbers[row, : len(multiples)], numbers[row, self.width + tensors] = multiples, fades
                exponents[row, : len(multiples)] = np.repeat(level + offsets, counts[tensors])
                exponents[row, self.width + tensors] = level + offsets
        return numbers, exponents

    def spacings(self, numbers: Table, exponents: Table) -> Table:
        """Given an exponent for each piece and tensor: its power of two, or 0 where the tensor is all zeros."""
        is_used = numbers[:, self.width :] != 0
        for row, counts in enumerate(self._counts):
            is_used[row, self._owners(counts)[numbers[row, : counts.sum()] != 0]] = True
        spacings: Table = np.ldexp(1.0, exponents) * is_used
        return spacings

    def rounded(self, numbers: Table, bits: Table) -> Table:
        """To multiples of 2 ** `bits`, which are given for each piece and tensor. Ties go to even multiples."""
        numbers = numbers.astype(object if bits.max() > 60 else numbers.dtype)
        for row, counts in enumerate(self._counts):
            columns = np.r_[: counts.sum(), self.width : self.columns]
            units = 1 << np.r_[bits[row, self._owners(counts)], bits[row]].astype(numbers.dtype)
            whole, rest = numbers[row, columns] // units, numbers[row, columns] % units
            goes_up = (rest > units - rest) | (rest == units - rest) & (whole % 2 == 1)
            numbers[row, columns] = (whole + goes_up) * units
        return numbers

    @staticmethod
    def _owners(counts: Table) -> Table:
        return np.repeat(np.arange(len(counts)), counts)


def fade_unit(initial: Table) -> float:
    largest = float(np.abs(initial).max())
    return 2.0 ** (-10 - math.frexp(largest)[1]) if math.isfinite(largest) and largest else 0.0


class Bits:
    def __init__(self, body: bytes) -> None:
        self._bits, self._next = np.unpackbits(np.frombuffer(body, np.uint8)), 0
        self._ones = np.flatnonzero(self._bits)

    def integers(self, count: int) -> Table:
        if count > 32 and self._plain(1)[0]:
            is_loud = np.repeat(self._mask(math.ceil(count / 32)), 32)[:count]
            loud, quiet = (self.integers(int(np.count_nonzero(part))) for part in (is_loud, ~is_loud))
            return _merged(is_loud, loud, quiet)
        is_nonzero = self._mask(count)
        if not (nonzero := int(np.count_nonzero(is_nonzero))):
            return np.zeros(count, np.int64)
        signs = np.where(self._plain(nonzero), -1, 1)
        return _merged(is_nonzero, signs * (self._naturals(nonzero) + 1))

    def _naturals(self, count: int) -> Table:
        if kind := self._count():
            return self._rice(count, kind - 1)
        is_positive = self._mask(count)
        positive = int(np.count_nonzero(is_positive))
        return _merged(is_positive, self._naturals(positive) + 1) if positive else np.zeros(count, np.int64)

    def _mask(self, length: int) -> Table:
        listed, inverted = divmod(self._count(), 2)
        mask = np.full(length, bool(inverted))
        if listed:
            low_bits = next(k for k in itertools.count() if 5 * listed << k + 1 > 4 * length)
            mask[np.cumsum(self._rice(listed, low_bits) + 1) - 1] = not inverted
        return mask

    def _rice(self, count: int, low_bits: int) -> Table:
        high = self._unary(count)
        numbers: Table = (high.astype(object) if low_bits > 40 else high) << low_bits
        for bit in range(low_bits):
            numbers += self._plain(count).astype(numbers.dtype) << bit
        return numbers

    def _count(self) -> int:
        digits = self._plain(int(self._unary(1)[0]))
        return int("1" + "".join(map(str, digits.tolist())), 2) - 1

    def _unary(self, count: int) -> Table:
        ones = self._ones[self._ones.searchsorted(self._next) :][:count]
        if len(ones) < count:
            raise ValueError("a piece is cut short")
        zeros: Table = ones - np.concatenate(([self._next], ones[:-1] + 1))
        self._next = int(ones[-1]) + 1
        return zeros

    def _plain(self, count: int) -> Table:
        self._next += count
        if self._next > len(self._bits):
            raise ValueError("a piece is cut short")
        return self._bits[self._next - count : self._next]


def _merged(mask: Table, inside: Table, outside: Table | int = 0) -> Table:
    numbers = np.zeros(len(mask), np.result_type(inside, outside))
    numbers[mask], numbers[~mask] = inside, outside
    return numbers
