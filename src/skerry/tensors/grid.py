"""The rounded band: weighted changes as whole multiples of powers of two, so that they add exactly.

A contribution gives weight x (state - initial) as

    2 ** exponent x (multiple + fade x initial x fade unit)

with a multiple for each value, and an exponent and a fade for each tensor in each piece. The fade carries what weight
decay has done to values that learned nothing, whose multiples are then zero and cost next to nothing. Because the
weight is folded in first and all grids are powers of two, any sum of contributions has the same form. `rounding` makes
contributions, and this module only adds them.

An exact sum needs the finest grid among its terms, so one site with a thousandth of the others' rows would add ten bits
to every value. So where the mean of the terms' spacings is twice the finest or more, the sum is rounded to a spacing
near that mean. No site could do that to its own contribution, since it does not know which others will be in the sum.
"""

import math
from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from skerry.formats.layout import TensorSpec
from skerry.tensors import rice
from skerry.tensors.band import Arrays, Band, chunks, move
from skerry.tensors.planes import MalformedPiece, Segment
from skerry.tensors.state import State

_FADE_BITS = 10  # so that rounding a fade moves no value by more than a thousandth of its grid
_USUAL_ROUNDS, _SHORTEST_RUN, _LONGEST_RUN = 8, 128, 1024
_WIDEST_EXPONENTS = 400  # beyond any float32 times any weight


class Share(NamedTuple):
    """The values of one piece."""

    places: NDArray[np.int64]  # in the band, rising
    tensors: NDArray[np.int64]  # those that it has values of
    lengths: NDArray[np.int64]  # how many of each


class Multiples(NamedTuple):
    """A piece of a contribution or of a sum."""

    exponents: NDArray[np.int64]  # for each of the share's tensors
    fades: rice.Integers  # likewise
    values: rice.Integers

    def in_use(self, share: Share) -> NDArray[np.bool_]:
        """The tensors whose exponents matter."""
        starts = share.lengths.cumsum() - share.lengths
        used: NDArray[np.bool_] = np.logical_or.reduceat(self.values != 0, starts) | (self.fades != 0)
        return used

    def pack(self, share: Share) -> Segment:
        if not len(self.values) or not (used := self.in_use(share)).any():
            return Segment()
        lowest = int(self.exponents[used].min())
        return Segment(lowest, 1, rice.encode((self.exponents - lowest) * used, self.fades, self.values))


class GridBand(Band):
    """Deals runs of neighbouring values, not single ones, so that a piece has few tensors and keeps their structure."""

    def __init__(self, tensors: Sequence[TensorSpec], pieces: int, rounds_sums: bool = True) -> None:
        self._rounds_sums = rounds_sums
        self._bounds = np.cumsum([0, *(tensor.size for tensor in tensors)])
        count = math.ceil(self._bounds[-1] / pieces)
        rounds = max(1, min(_USUAL_ROUNDS, count // _SHORTEST_RUN), math.ceil(count / _LONGEST_RUN))
        super().__init__(tensors, pieces, run=math.ceil(count / rounds))

    def share(self, piece: int) -> Share:
        places = self.places(piece)
        ends = places.searchsorted(self._bounds)
        lengths = ends[1:] - ends[:-1]
        (tensors,) = lengths.nonzero()
        return Share(places[: ends[-1]], tensors, lengths[tensors])

    def add_parts(self, piece: int, parts: Sequence[Segment], weights: Sequence[int]) -> Segment:
        share = self.share(piece)
        terms = [_unpacked(part, share) for part in parts if part.width or part.body]
        return _added(terms, share, rounded=self._rounds_sums).pack(share)

    def add_sums(self, piece: int, sums: Sequence[Segment], total_weight: int) -> Segment:
        return self.add_parts(piece, sums, ())

    def assemble(self, totals: Iterable[Segment], total_weight: int, initial: State) -> Arrays:
        """Each piece goes straight into the result. Pages of a type's band that are never written take no memory."""
        types = np.array([tensor.dtype for tensor in self.tensors])
        flats, state = {dtype: self.blank(np.dtype(dtype)) for dtype in set(types.tolist())}, {}
        for tensor, start in zip(self.tensors, self._bounds, strict=False):
            state[tensor.name] = flats[tensor.dtype][start : start + tensor.size].reshape(tensor.shape)
            state[tensor.name][...] = initial[tensor.name]
        starts = [initial[tensor.name].reshape(-1) for tensor in self.tensors]
        units = [fade_unit(values) for values in starts]
        for piece, total in enumerate(totals):
            if not (total.width or total.body):
                continue
            share = self.share(piece)
            exponents, fades, values = _unpacked(total, share)
            spacings, ends = np.ldexp(1.0, exponents), share.lengths.cumsum()
            changes = values.astype(np.float64) * spacings.repeat(share.lengths)
            for index in fades.nonzero()[0]:
                tensor, part = share.tensors[index], slice(ends[index] - share.lengths[index], ends[index])
                before = starts[tensor].take(share.places[part] - self._bounds[tensor]).astype(np.float64)
                changes[part] += float(fades[index]) * spacings[index] * units[tensor] * before
            changes /= total_weight
            for dtype, flat in flats.items():
                own = (types[share.tensors] == dtype).repeat(share.lengths) if len(flats) > 1 else slice(None)
                flat[share.places[own]] = move(flat.take(share.places[own]), changes[own])
        return state


def fade_unit(initial: NDArray[Any]) -> float:
    """A power of two. It is 0 for a tensor that cannot fade, because it is all zeros or not all finite."""
    peak = float(np.max([np.abs(chunk).max() for (chunk,) in chunks(initial)]))
    return math.ldexp(1, -math.frexp(peak)[1] - _FADE_BITS) if 0 < peak < math.inf else 0.0


def _unpacked(segment: Segment, share: Share) -> Multiples:
    try:
        offsets, fades, values = rice.decode(segment.body, len(share.tensors), len(share.tensors), len(share.places))
    except ValueError as error:
        raise MalformedPiece(str(error)) from error
    if not len(values) or np.abs(offsets).max() + abs(segment.level) > _WIDEST_EXPONENTS:
        raise MalformedPiece("its exponents are out of range")
    return Multiples(offsets + segment.level, fades, values)


def _added(terms: Sequence[Multiples], share: Share, *, rounded: bool) -> Multiples:
    """Each tensor's grid follows from those of the terms in which it is not all zero."""
    if not terms:
        return Multiples(*(np.zeros(0, np.int64),) * 3)
    exponents, fades, values = (np.array(column) for column in zip(*terms, strict=True))
    used = np.array([term.in_use(share) for term in terms])
    finest = np.where(used, exponents, _WIDEST_EXPONENTS).min(axis=0)
    shifts = (exponents - finest) * used
    largest = max(int(np.abs(values).max()), int(np.abs(fades).max()))
    # Sites whose weights or changes differ by many orders of magnitude need Python's unbounded integers.
    if largest.bit_length() + shifts.max() + len(terms).bit_length() > rice.WORD_BITS:
        shifts = shifts.astype(object)
    total = Multiples(finest, (fades << shifts).sum(axis=0), (values << shifts.repeat(share.lengths, 1)).sum(axis=0))
    mean_spacings = (np.ldexp(1.0, exponents) * used).sum(axis=0) / np.maximum(used.sum(axis=0), 1)
    dropped = (np.frexp(1.5 * mean_spacings)[1] - 1 - finest) * (mean_spacings >= np.ldexp(2.0, finest))
    if not (rounded and dropped.any()):
        return total
    bits = dropped.astype(shifts.dtype)
    return Multiples(finest + dropped, _nearest(total.fades, bits), _nearest(total.values, bits.repeat(share.lengths)))


def _nearest(numbers: rice.Integers, bits: rice.Integers) -> rice.Integers:
    """To `numbers` over 2 ** `bits`. Ties go to the even one."""
    whole = numbers >> bits
    nearest: rice.Integers = whole + (2 * (numbers - (whole << bits)) + (whole & 1) > 1 << bits)
    return nearest
