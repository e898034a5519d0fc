"""Means and variances that can be pooled, and the scales that follow from them."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray
from torch import Tensor

from skerry.tensors.scales import Floats

# A layer is scaled in part once any of its features is past these limits, and in full from twice as far.
WIDEST_SPREAD, NARROWEST_SPREAD, FURTHEST_MEAN = 4.0, 1 / 16, 4.0
FINEST_SPREAD = 2.0**-14  # of the mean: float32 keeps too few digits of anything finer
SPARSE_SHARE, SPARSE_VARIANCE = 0.8, (2 * NARROWEST_SPREAD) ** 2  # a column with more zeros counts as that wide
ROUNDING = 2.0**-23  # of the mean: a column that varies less is constant


@dataclass(frozen=True)
class Moments:
    """Of each column. One that has no `mass` has not been seen."""

    mass: Floats
    mean: Floats
    variance: Floats

    @staticmethod
    def none(size: int) -> "Moments":
        return Moments(np.zeros(size), np.zeros(size), np.zeros(size))

    @staticmethod
    def of(rows: Tensor) -> "Moments":
        """Values that are not finite are left out.

        Dividing a flag that is rarely set by its deviation would give huge values. So a spread below 1 counts as what
        the fourth moment suggests, which is the same for a normal distribution. And the few values seen of a column
        that is mostly zero, such as a pixel at the edge, are no reason to magnify it.
        """
        finite = np.isfinite(numbers := rows.double().numpy())
        counts, numbers = finite.sum(0).astype(np.float64), np.where(finite, numbers, 0)

        def mean_of(terms: Floats) -> Floats:
            return np.asarray(terms.sum(0, where=finite) / np.maximum(counts, 1))

        mean = mean_of(numbers)
        variance = mean_of(squares := (numbers - mean) ** 2)
        guarded = np.maximum(variance, np.minimum(1, mean_of(squares**2) / np.maximum(3 * variance, 1e-300)))
        is_sparse = (mean_of((numbers == 0).astype(np.float64)) > SPARSE_SHARE) & (variance > 0)
        return Moments(counts, mean, np.maximum(guarded, is_sparse * SPARSE_VARIANCE))

    def pooled(self, other: "Moments") -> "Moments":
        """Where one side is constant, as a stuck sensor is, only the other says how the column varies."""
        mass = self.mass + other.mass
        share, gap = other.mass / np.maximum(mass, 1e-30), other.mean - self.mean
        ours, theirs = (np.where(a.spread > 0, a.variance, b.variance) for a, b in ((self, other), (other, self)))
        variance = ours + share * (theirs - ours) + share * (1 - share) * gap**2
        return Moments(mass, self.mean + share * gap, variance)

    def where(self, columns: NDArray[np.bool_], other: "Moments") -> "Moments":
        pairs = zip(vars(self).values(), vars(other).values(), strict=True)
        return Moments(*(np.where(columns, ours, theirs) for ours, theirs in pairs))

    @property
    def spread(self) -> Floats:
        """0 for a constant."""
        spread = np.sqrt(self.variance)
        return np.where(spread > ROUNDING * np.abs(self.mean), spread, 0)

    def scales(self) -> Floats:
        """The means and spreads to use. They leave columns alone that are about standard already.

        They change smoothly with the moments, so sites that nearly agree on those never take different sides.
        """
        mean = self.mean
        spread = np.maximum(np.where(self.spread > 0, self.spread, 1), FINEST_SPREAD * np.abs(mean)).clip(1e-20)
        rawness = np.max([spread / WIDEST_SPREAD, NARROWEST_SPREAD / spread, np.abs(mean) / spread / FURTHEST_MEAN])
        strength = np.clip(np.log2(rawness), 0, 1)
        return np.stack([strength * mean + 0.0, spread**strength])
