"""Means and variances that can be pooled, and the scales that follow from them."""

from dataclasses import dataclass

import numpy as np
import torch
from torch import Tensor

from skerry.tensors.scales import Floats

# A layer is scaled in part once any of its features is past these limits, and in full from twice as far.
WIDEST_SPREAD, NARROWEST_SPREAD, FURTHEST_MEAN = 4.0, 1 / 16, 4.0
FINEST_SPREAD = 2.0**-14  # of the mean: float32 keeps too few digits of anything finer


@dataclass(frozen=True)
class Moments:
    """Of each feature. One that has no `mass` has not been seen."""

    mass: Floats
    mean: Floats
    variance: Floats

    @staticmethod
    def none(size: int) -> "Moments":
        return Moments(np.zeros(size), np.zeros(size), np.zeros(size))

    @staticmethod
    def of(values: Tensor, features: Tensor, size: int, mass: float) -> "Moments":
        """`features` says which feature each value belongs to.

        Dividing a flag that is rarely set by its deviation would give huge values. So a spread below 1 counts as what
        the fourth moment suggests, which is the same for a normal distribution, and a constant's spread as 1.
        """
        finite = values.isfinite()
        values, features = values[finite].double().cpu(), features[finite].cpu()
        counts = torch.bincount(features, minlength=size)

        def mean_of(terms: Tensor) -> Tensor:
            return torch.bincount(features, terms, size) / counts.clamp_min(1)

        mean = mean_of(values)
        squares = (values - mean[features]).square()
        variance = mean_of(squares)
        guarded = (mean_of(squares.square()) / variance / 3).clamp_max(1).maximum(variance)
        is_constant = variance <= (mean * torch.finfo(torch.float32).eps).square()
        return Moments(mass * (counts > 0).numpy(), mean.numpy(), guarded.masked_fill(is_constant, 1).numpy())

    def pooled(self, other: "Moments", mass_share: float = 1.0) -> "Moments":
        mass = self.mass + other.mass
        share, gap = other.mass / np.maximum(mass, 1e-30), other.mean - self.mean
        variance = self.variance + share * (other.variance - self.variance) + share * (1 - share) * gap**2
        return Moments(mass * mass_share, self.mean + share * gap, variance)

    def scales(self) -> Floats:
        """The means and spreads to use. They leave features alone that are about standard already.

        They change smoothly with the moments, so sites that nearly agree on those never take different sides.
        """
        seen = self.mass > 0
        mean = np.where(seen, self.mean, 0)
        spread = np.where(seen, np.maximum(np.sqrt(self.variance), FINEST_SPREAD * np.abs(mean)), 1).clip(1e-20)
        rawness = np.max([spread / WIDEST_SPREAD, NARROWEST_SPREAD / spread, np.abs(mean) / spread / FURTHEST_MEAN])
        strength = np.clip(np.log2(rawness), 0, 1)
        return np.stack([strength * mean + 0.0, spread**strength])
