"""A matrix as multiples of a spacing. Rows that round to nothing, as most of an embedding's do, cost nothing."""

import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import Self

import numpy as np

from skerry.merge.align.whole import wire
from skerry.merge.align.whole.blocks import spread
from skerry.merge.align.whole.wire import Damaged, Integers
from skerry.tensors.addends import Values
from skerry.tensors.masks import Flags

ARRAYS = 4  # that a `Rounded` is packed as
LARGEST = 1e15  # of a matrix's spread, so that squares and sums stay finite
GAUSSIAN_WIDTH = 4.13  # spreads: a grid with 2**n spacings in this width costs n bits a value
_ROW_RUNGS = 4  # between the spacings that rows can have


def spacing_for(bits: float) -> float:
    """Against the values' spread."""
    return GAUSSIAN_WIDTH / math.pow(2, bits)


def require_sound(values: Values) -> Values:
    """Of what was read."""
    with np.errstate(all="ignore"):
        if not spread(values) <= 16 * LARGEST:
            raise Damaged("the values are too large")
    return values


@dataclass(frozen=True)
class Rounded:
    """It reads back to the same last bit on every processor."""

    live: Flags  # the other rows are 0
    unit: int  # a rung of the ladder of scales, from which the rows' are counted
    rows: Integers
    points: Integers

    @classmethod
    def of(cls, values: Values, grid: float, *, by_row: bool, dead_zone: float = 0.0) -> Self:
        """The spacing is `grid` times the spread of each row, or of all rows that are not 0."""
        energies = np.vecdot(values, values) / values.shape[1]
        if not (live := energies > 0).all():
            values, energies = values[live], energies[live]
        level = int(wire.rung_of(grid * math.sqrt(energies.mean(dtype=np.float64)))) if live.any() else 0
        rows = (wire.rung_of(grid * np.sqrt(energies)) - level + _ROW_RUNGS // 2) // _ROW_RUNGS * by_row
        scaled = values / wire.size_of(level + _ROW_RUNGS * rows)[:, None]
        points = np.copysign(np.floor(np.abs(scaled) + np.float32(0.5 - dead_zone)), scaled)
        fit = float(np.vdot(points, scaled)) / (float(np.vdot(points, points)) or 1)  # the best length for a point
        live[live] = has_points = points.any(axis=1)
        unit = level + int(wire.rung_of(fit or 1))
        return cls(live, unit, rows[has_points], points[has_points].astype(np.int32))

    @classmethod
    def on(cls, values: Values, rung: int, rounding: Callable[[Values], Values] = np.rint) -> Self:
        """With this spacing for all rows."""
        with np.errstate(over="ignore"):
            points = wire.whole_numbers(rounding(values / wire.size_of(np.array(rung))))
        live = np.asarray(points.any(axis=1))
        return cls(live, rung, np.zeros(np.count_nonzero(live), np.int32), points[live])

    @classmethod
    def read(cls, arrays: list[Integers], shape: tuple[int, int]) -> Self:
        absent, unit, rows, points = arrays
        height = int(np.count_nonzero(live := wire.shaped(absent, shape[0]) == 0))
        return cls(live, int(wire.shaped(unit, 1)[0]), wire.shaped(rows, height), wire.shaped(points, height, shape[1]))

    @property
    def arrays(self) -> list[Integers]:
        return [(~self.live).astype(np.int32), np.array([self.unit], np.int32), self.rows, self.points]

    @property
    def rungs(self) -> Integers:
        """Of each live row's spacing."""
        return self.unit + _ROW_RUNGS * self.rows

    def values(self) -> Values:
        """Raises `Damaged` if they are beyond what any sound matrix rounds to."""
        values = np.zeros((len(self.live), self.points.shape[1]), np.float32)
        with np.errstate(all="ignore"):
            values[self.live] = self.points.astype(np.float32) * wire.size_of(self.rungs)[:, None]
        return require_sound(values)
