"""A matrix in about a bit a value: its strongest few directions, and the rest on a coarse grid.

The grid is scaled by row and by column. Rows of zeros, as most of an embedding's gradient has, cost nothing.
"""

import math
from dataclasses import dataclass
from typing import Self

import numpy as np

from skerry.merge.align.whole import wire
from skerry.merge.align.whole.blocks import spread
from skerry.merge.align.whole.wire import Damaged, Integers
from skerry.tensors.addends import Values
from skerry.tensors.masks import Flags

ARRAYS = 5  # that a `Rounded` is packed as
LARGEST = 1e15  # of a matrix's spread, so that squares and sums stay finite
GAUSSIAN_WIDTH = 4.13  # spreads: a grid with 2**n spacings in this width costs n bits a value
_SIDE_A_DIRECTION = 8  # a smaller matrix gets fewer directions
_SCALE_RUNGS = 4  # between the scales that a row or a column can have
_FLOOR = 0.01  # of the mean energy: a quieter row or column is rounded as if it had this


def spacing_for(bits: float) -> float:
    """Against the values' spread."""
    return GAUSSIAN_WIDTH / math.pow(2, bits)


@dataclass(frozen=True)
class Rounded:
    """The `live` rows are `left @ right`, plus the `points` times their rows' and columns' scales."""

    live: Flags
    left: Integers
    right: Integers
    strengths: Integers  # of each direction, as rungs of a ladder
    unit: int  # the rung that the rows' scales are counted from
    rows: Integers
    columns: Integers
    points: Integers

    @classmethod
    def of(
        cls, values: Values, live: Flags, grid: float, directions: int = 0, bits: float = 0, *, is_packed: bool = False
    ) -> Self:
        """`values` has the `live` rows alone. Each direction costs `bits` a value. Packed rows share nothing."""
        level = wire.rung_of(spread(values))
        rest = values / wire.size_of(level)
        rank = 0 if is_packed else min(directions, min(values.shape) // _SIDE_A_DIRECTION)
        left, right, strengths = _strongest(rest, rank, spacing_for(bits))
        if rank:
            rest -= _product(left, right, strengths)
        squares = np.square(rest)
        by_row, by_column = squares @ _mean(rest.shape[1]), _mean(len(rest)) @ squares
        energy = float(by_row.sum()) / max(1, len(rest)) + 1e-20
        rows = _scale(by_row / energy + (1e-16 if is_packed else _FLOOR))
        columns = _scale(np.ones_like(by_column) if is_packed else by_column / energy + _FLOOR)
        rest *= (1 / (grid * math.sqrt(energy) * wire.size_of(_SCALE_RUNGS * rows)))[:, None]
        rest *= 1 / wire.size_of(_SCALE_RUNGS * columns)
        points = np.rint(rest, out=squares).ravel()
        fit = float(points @ rest.ravel()) / (float(points @ points) or 1)  # the best length for a point
        unit = int(wire.rung_of(fit * grid * math.sqrt(energy) * wire.size_of(level))) if fit else 0
        strengths = np.maximum(strengths + level, -wire.HIGHEST_RUNG)
        return cls(live, left, right, strengths, unit, rows, columns, squares.astype(np.int32))

    @classmethod
    def read(cls, arrays: list[Integers], shape: tuple[int, int]) -> Self:
        absent, units, scales, factors, points = arrays
        live, width = wire.shaped(absent, shape[0]) == 0, shape[1]
        height, rank = int(np.count_nonzero(live)), len(units) - 1
        if not 0 <= rank <= min(height, width):
            raise Damaged("the directions do not fit")
        scales, factors = wire.shaped(scales, height + width), wire.shaped(factors, rank * (height + width))
        left, right = factors[: rank * height].reshape(height, rank), factors[rank * height :].reshape(rank, width)
        points = wire.shaped(points, height, width)
        return cls(live, left, right, units[1:], int(units[0]), scales[:height], scales[height:], points)

    @property
    def arrays(self) -> list[Integers]:
        units, scales = np.append(np.int32(self.unit), self.strengths), np.append(self.rows, self.columns)
        return [(~self.live).astype(np.int32), units, scales, np.append(self.left, self.right), self.points]

    def values(self) -> Values:
        """Of the live rows. Raises `Damaged` if they are beyond what any sound matrix rounds to."""
        with np.errstate(all="ignore"):
            values = self.points.astype(np.float32)
            values *= (wire.size_of(np.array(self.unit)) * wire.size_of(_SCALE_RUNGS * self.rows))[:, None]
            values *= wire.size_of(_SCALE_RUNGS * self.columns)
            if self.strengths.size:
                values += _product(self.left, self.right, self.strengths)
            if not spread(values) <= 16 * LARGEST:
                raise Damaged("the values are too large")
        return values


def longest_array(shape: tuple[int, int]) -> int:
    return 2 * (shape[0] + 1) * (shape[1] + 1)


def _strongest(values: Values, rank: int, spacing: float) -> tuple[Integers, Integers, Integers]:
    """By two steps of subspace iteration from the loudest rows."""
    if not rank:
        return np.zeros((len(values), 0), np.int32), np.zeros((0, values.shape[1]), np.int32), np.zeros(0, np.int32)
    right = values[np.argsort(np.vecdot(values, values))[-rank:]]
    for _ in range(2):
        basis = np.linalg.qr(values @ right.T)[0]
        right = basis.T @ values
    left_spacing = spacing / math.sqrt(len(values))
    strengths = wire.rung_of(left_spacing * spacing * np.sqrt(np.vecdot(right, right) / values.shape[1]))
    right *= (left_spacing / wire.size_of(strengths))[:, None]
    return wire.whole_numbers(basis / left_spacing), wire.whole_numbers(right), strengths


def _product(left: Integers, right: Integers, strengths: Integers) -> Values:
    return np.asarray((left.astype(np.float32) * wire.size_of(strengths)) @ right.astype(np.float32))


def _mean(count: int) -> Values:
    return np.full(count, 1 / max(1, count), np.float32)


def _scale(energies: Values) -> Integers:
    return np.rint(np.log2(energies) * (wire.LADDER / _SCALE_RUNGS / 2)).astype(np.int32)
