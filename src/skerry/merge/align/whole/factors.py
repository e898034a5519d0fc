"""A matrix as its strongest directions alone, the stronger ones rounded more finely.

Rounding every value would add even noise, which drowns the weak directions that Muon then enlarges. What factors leave
out is only missing, and other members have other directions.
"""

import math
from dataclasses import dataclass
from typing import Self

import numpy as np

from skerry.merge.align.whole import wire
from skerry.merge.align.whole.blocks import spread
from skerry.merge.align.whole.rounding import require_sound, spacing_for
from skerry.merge.align.whole.wire import Damaged, Integers
from skerry.tensors.addends import Values

WEAKEST = 1e-7  # of a direction's energy, against the strongest's: float32 resolves no more
COARSEST = 1.5  # of a direction's spacing, against its spread
MOST_BITS = 5.0  # a value, where a matrix has fewer directions than its message has room for
_GROUPS = 8, 4, 2  # the directions are coded in groups of like precision, which end at these parts of the rank
ARRAYS = 2 + len(_GROUPS)


@dataclass(frozen=True)
class Factors:
    strengths: Integers  # of each direction, as rungs of the ladder of scales
    points: Integers  # a row for each direction: its values for the matrix's rows, and then for its columns
    height: int

    @classmethod
    def of(cls, values: Values, rank: int, bits: float, slope: float) -> Self:
        """The right factor is rounded first, and the left one is fitted to that. The matrix must not be 0."""
        level = wire.rung_of(spread(values))
        values, (height, width) = values / wire.size_of(level), values.shape
        energies, right = strongest(values, min(rank, height, width))
        logs, bits = np.log(energies), max(bits, min(MOST_BITS, bits * rank / len(energies)))
        spacings = np.minimum(spacing_for(bits) * np.exp(slope / 2 * (logs.mean() - logs)), COARSEST)[:, None]
        rights = np.rint(right * (math.sqrt(width) / spacings)).astype(np.float32)
        gram = (rights @ rights.T).astype(np.float64)
        left = np.linalg.inv(gram + np.diag(1e-5 * gram.diagonal() + 1e-5)) @ (rights @ values.T)
        rungs = wire.rung_of(spacings[:, 0] * np.sqrt(np.vecdot(left, left) / height))
        points = np.hstack([wire.whole_numbers(left / wire.size_of(rungs)[:, None]), wire.whole_numbers(rights)])
        return cls(np.maximum(rungs + level, -wire.HIGHEST_RUNG), points, height)

    @classmethod
    def read(cls, arrays: list[Integers], shape: tuple[int, int]) -> Self:
        strengths, *groups = arrays
        if len(strengths) > min(shape):
            raise Damaged("there are too many directions")
        return cls(strengths, wire.shaped(np.concatenate(groups), len(strengths), sum(shape)), shape[0])

    @property
    def arrays(self) -> list[Integers]:
        return [self.strengths, *np.split(self.points, [len(self.points) // part for part in _GROUPS])]

    def values(self) -> Values:
        """Raises `Damaged` if they are beyond what any sound matrix rounds to."""
        points = self.points.astype(np.float32)
        with np.errstate(all="ignore"):
            left = points[:, : self.height] * wire.size_of(self.strengths)[:, None]
            return require_sound(left.T @ points[:, self.height :])


def strongest(values: Values, rank: int) -> tuple[Values, Values]:
    """Energies, and right singular vectors as rows, the strongest first. By one step of subspace iteration."""
    start = _ordered(values[np.argsort(np.vecdot(values, values))[-rank:]])[1]
    energies, right = _ordered(_ordered(start @ values.T)[1] @ values)
    is_resolved = energies > WEAKEST * energies[0]
    return energies[is_resolved], right[is_resolved]


def _ordered(rows: Values) -> tuple[Values, Values]:
    """The energies of their span's principal directions, and those, of length 1. It is quicker than a QR."""
    exact = rows.astype(np.float64)
    energies, turn = np.linalg.eigh(exact @ exact.T)
    energies = np.maximum(energies[::-1], 1e-13 * energies[-1] + 1e-30)
    return energies, ((turn[:, ::-1] / np.sqrt(energies)).T @ exact).astype(np.float32)
