"""The weighted average of stored contributions, in plain code that shares nothing with the codec.

It follows docs/formats.md. Each band is worked on as a table with one row for each piece, so the same code recomputes
a whole model or audits a few of its pieces.
"""

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Any, Literal

import ml_dtypes
import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

from skerry.formats.layout import TensorSpec
from skerry.formats.plan import Plan
from skerry.tensors.state import State
from skerry.verify.grid import Grid, fade_unit

LARGEST_EXACT_BUFFER = 16_384
LARGEST_VALUE = np.float64(2.0**900)

Table = NDArray[Any]
Segment = tuple[int, int, bytes]  # level, width, body


@dataclass(frozen=True)
class Band:
    kind: Literal["values", "changes", "grid"]
    tensors: list[TensorSpec]
    width: int  # the numbers in each piece
    grid: Grid | None = None  # for the grid band, from version 2 on


@dataclass(frozen=True)
class Amount:
    """`numbers` x 2 ** `exponent`. Floats for the values and changes bands, and exact integers for the grid."""

    numbers: Table
    exponent: int = 0
    spacings: tuple[Table, ...] = ()  # of each term on the grid, by piece and tensor

    def __add__(self, other: "Amount") -> "Amount":
        exponent = min(self.exponent, other.exponent)
        first, second = (_shifted(term.numbers, term.exponent - exponent) for term in (self, other))
        return Amount(first + second, exponent, self.spacings + other.spacings)

    def rounded(self, grid: Grid) -> "Amount":
        """A finished sum, as one term of the next."""
        if not self.spacings:
            return self
        each = np.array(self.spacings)
        terms, finest = np.count_nonzero(each, axis=0), each.min(axis=0, where=each > 0, initial=2.0**500)
        mean = each.sum(axis=0) / np.maximum(terms, 1)
        exponents = np.frexp(np.where(mean < 2 * finest, finest, 1.5 * mean))[1].astype(np.int64) - 1
        numbers = grid.rounded(self.numbers, np.where(terms, exponents - self.exponent, 0))
        return Amount(numbers, self.exponent, (grid.spacings(numbers, exponents),))


class Average:
    """Of the given pieces. Raises `ValueError` for bytes that are no piece of this plan."""

    def __init__(self, plan: Plan, pieces: Sequence[int]) -> None:
        self._plan, self._pieces = plan, np.array(pieces)
        self._bands = [self._with_grid(band) for band in _bands(plan)]

    def cell_sum(self, contributions: Iterable[tuple[int, Sequence[bytes]]]) -> list[Amount]:
        """Takes each contributor's weight and pieces, in the manifest's order."""
        return self._add(self._weighted(pieces, weight) for weight, pieces in contributions)

    def differences(
        self, cell_sums: Iterable[list[Amount]], weight: int, initial: State, final: State, slack: State | None = None
    ) -> list[str]:
        """The tensors of `final` that are not the average: bit for bit, or within their `slack` if they have any."""
        wrong = [] if self._bands else _changed(initial, final, slack or {})
        for band, total in zip(self._bands, self._add(cell_sums), strict=True):
            places = band.grid.places if band.grid else self._places(band)
            count = places.shape[1]
            sums, rows = np.zeros(count * self._plan.merge.pieces), np.full(places.max() + 1, -1, np.int32)
            table = np.ldexp(total.numbers.astype(np.float64), total.exponent)
            sums[places], rows[places] = table[:, :count], np.arange(len(places))[:, None]
            start = 0
            for index, tensor in enumerate(band.tensors):
                (here,) = np.nonzero(rows[start : start + tensor.size] >= 0)
                before, weighted = initial[tensor.name].reshape(-1)[here], sums[start + here]
                if band.grid and (fades := table[:, count + index]).any():
                    weighted += fades[rows[start + here]] * fade_unit(initial[tensor.name]) * before.astype(np.float64)
                mean = weighted / float(weight * _magnification(band, tensor))
                expected = mean.astype(before.dtype) if band.kind == "values" else moved(before, mean)
                if band.kind == "values":
                    expected = np.where(np.abs(before) < LARGEST_VALUE, expected, before)
                names = (tensor.name, *tensor.aliases)
                if slack and tensor.name in slack:
                    differs = (found := final[tensor.name].reshape(-1)[here]) != expected
                    gaps = np.abs(found[differs] - expected[differs])
                    wrong += [] if (gaps <= slack[tensor.name].reshape(-1)[here][differs]).all() else [tensor.name]
                else:
                    wrong += [name for name in names if final[name].reshape(-1)[here].tobytes() != expected.tobytes()]
                start += tensor.size
        return wrong

    def _with_grid(self, band: Band) -> Band:
        if band.kind != "grid" or self._plan.version == 1:
            return band
        grid = Grid([tensor.size for tensor in band.tensors], self._pieces, self._plan.merge.pieces)
        return Band("grid", band.tensors, grid.columns, grid)

    def _add(self, terms: Iterable[list[Amount]]) -> list[Amount]:
        sums = [
            Amount(np.zeros((len(self._pieces), band.width), np.int64 if band.kind == "grid" else np.float64))
            for band in self._bands
        ]
        for term in terms:
            sums = [so_far + amount for so_far, amount in zip(sums, term, strict=True)]
        if self._plan.version < 3:
            return sums
        return [total.rounded(band.grid) if band.grid else total for band, total in zip(self._bands, sums, strict=True)]

    def _weighted(self, pieces: Sequence[bytes], weight: int) -> list[Amount]:
        try:
            by_band = zip(*(msgspec.msgpack.decode(piece, type=list[Segment]) for piece in pieces), strict=True)
            return [_amount(band, segments, weight) for band, segments in zip(self._bands, by_band, strict=True)]
        except (zstandard.ZstdError, IndexError) as error:
            raise ValueError(str(error)) from error

    def _places(self, band: Band) -> Table:
        count, i = self._plan.merge.pieces, np.arange(band.width)
        places: Table = i * count + (self._pieces[:, None] + i * (i + 1) // 2) % count
        return places


def _changed(initial: State, final: State, slack: State) -> list[str]:
    """The average of empty contributions is the initial model."""

    def is_same(name: str) -> bool:
        if name in slack:
            differs = final[name] != initial[name]
            return bool((np.abs(final[name][differs] - initial[name][differs]) <= slack[name][differs]).all())
        return final[name].tobytes() == initial[name].tobytes()

    return [name for name in initial if not is_same(name)]


def _bands(plan: Plan) -> list[Band]:
    lossless = plan.merge.bits is None
    if plan.merge.bits == 0:
        return []
    groups: dict[tuple[int, str], list[TensorSpec]] = {}
    for tensor in sorted((tensor for tensor in plan.layout.tensors if tensor.size), key=lambda t: not t.trainable):
        floating = "float" in tensor.dtype
        if lossless and floating and tensor.trainable:
            place = (0, tensor.dtype)
        elif not lossless and floating and (tensor.trainable or tensor.size > LARGEST_EXACT_BUFFER):
            place = (2, "")
        else:
            place = (1, "")
        groups.setdefault(place, []).append(tensor)
    kinds: tuple[Literal["values", "changes", "grid"], ...] = ("values", "changes", "grid")
    return [
        Band(kinds[order], tensors, math.ceil(sum(tensor.size for tensor in tensors) / plan.merge.pieces))
        for (order, _), tensors in sorted(groups.items())
    ]


def _amount(band: Band, segments: Sequence[Segment], weight: int) -> Amount:
    if band.grid:
        multiples, powers = band.grid.read(segments)
        spacings = band.grid.spacings(multiples, powers[:, band.grid.width :])
        return Amount(_shifted(multiples, powers - powers.min()), int(powers.min()), (spacings,))
    dtype = np.dtype({"values": band.tensors[0].dtype, "changes": "float64", "grid": "uint64"}[band.kind])
    table = np.zeros((len(segments), band.width, dtype.itemsize), np.uint8)
    unpacker = zstandard.ZstdDecompressor()
    for row, (_, width, body) in zip(table, segments, strict=True):
        size = width * band.width
        planes = body if len(body) == size else unpacker.decompress(body, max_output_size=size)
        row[:, :width] = np.frombuffer(planes, np.uint8).reshape(width, band.width).T
    numbers = table.view(dtype)[..., 0]
    if band.kind != "grid":
        return Amount(numbers.astype(np.float64) * float(weight))
    halves = (numbers >> 1).astype(np.int64)
    levels = np.array([level if width else 0 for level, width, _ in segments])
    exponents = (levels[:, None] + np.arange(16)) // 16
    lowest = int(exponents.min())
    shifts = (exponents - lowest)[:, np.arange(band.width) % 16]
    return Amount(_shifted(np.where(numbers & 1, -halves - 1, halves), shifts), lowest)


def _shifted(numbers: Table, bits: int | Table) -> Table:
    """Times 2 ** `bits`, with room left to add two results. Python's own integers take over beyond 64 bits."""
    if numbers.dtype == np.float64:
        return numbers
    if numbers.dtype == object or int(np.abs(numbers).max()).bit_length() + np.max(bits) > 62:
        return np.asarray(numbers.astype(object) << np.asarray(bits).astype(object))
    return np.asarray(numbers << bits)


def _magnification(band: Band, tensor: TensorSpec) -> int:
    largest = max((other.size for other in band.tensors if other.trainable), default=1)
    if band.kind != "grid" or band.grid or tensor.size > largest:
        return 1
    return 1 << min(8, ((largest // tensor.size).bit_length() - 1) // 2)


def moved(before: Table, change: Table) -> Table:
    after: Table
    if "float" in before.dtype.name:
        limit = float(ml_dtypes.finfo(before.dtype).max)  # type: ignore[no-untyped-call]
        after = np.clip(before.astype(np.float64) + change, -limit, limit)
    else:
        after = before.astype(np.int64) + np.rint(change).astype(np.int64)
    return np.where(change == 0, before, after.astype(before.dtype))
