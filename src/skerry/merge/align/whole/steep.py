"""The few directions, among a matrix's inputs or among its outputs, that have made most of its recent totals.

The loss is steep along them, so the weights swing to and fro there, and rounding errs most. That crowds out the flat
directions, along which most is left to learn. See journal/steep-directions.md.
"""

import math
from typing import NamedTuple, Self

import numpy as np

from skerry.merge.align.whole.factors import strongest
from skerry.tensors.addends import Values

SHARE = 1 / 8  # of one side's directions, but at most twice that of the other's
MEMORY = 0.9  # from one step to the next
RIDGE = 0.1  # against the mean direction's energy
LEAST_GAIN = 0.025  # or an error that stands out would be damped for good, and never mended


def at_first(size: int, other_size: int) -> Values:
    return np.zeros((math.ceil(SHARE * min(size, 2 * other_size)), size), np.float32)


class Steep(NamedTuple):
    energies: Values  # against the mean direction's, the largest first
    directions: Values  # as rows of length 1

    @classmethod
    def after(cls, rows: Values, total: Values, steps: int) -> Self:
        """`rows` are those of the step before. The total's spread must be 1, and its rows count as directions."""
        fresh = max(1 - MEMORY, 1 / max(1, steps))
        both = np.vstack([rows * np.float32(math.sqrt(1 - fresh)), total * np.float32(math.sqrt(fresh / len(total)))])
        energies, directions = strongest(both, len(rows))
        lacking = len(rows) - len(energies)
        return cls(np.pad(energies, (0, lacking)).astype(np.float32), np.pad(directions, ((0, lacking), (0, 0))))

    @property
    def rows(self) -> Values:
        return np.asarray(np.sqrt(self.energies)[:, None] * self.directions)

    def damped(self, matrix: Values, power: float) -> Values:
        """Each row's part along a direction is divided by this power of its energy, against that of the weakest."""
        gains = ((self.energies[-1] + RIDGE) / (self.energies + RIDGE)) ** np.float32(power)
        gains = np.maximum(gains, np.float32(LEAST_GAIN))
        return np.asarray(matrix + (matrix @ self.directions.T * (gains - 1)) @ self.directions)
