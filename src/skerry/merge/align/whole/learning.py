"""Whether the passes have learned anything. See journal/architectures.md.

A member's `Fit` shows how surely its targets rise with the model's outputs. That does not depend on the site's mix of
classes, or on the average, which may be worse than a constant.
"""

import math
from collections.abc import Iterable
from typing import NamedTuple, Self

from skerry.merge.align.contradiction import SURE, Fit

FEWEST_FITS = 4
LEAST_SURENESS = 0.5  # of the mean member, in standard errors. On 256 rows, that explains a thousandth of the variance


class Learning(NamedTuple):
    """Fading sums over the members' fits."""

    sureness: float = 0.0
    fits: float = 0.0

    def plus(self, kept: float, fits: Iterable[Fit]) -> Self:
        """No member counts for more than being sure, so a few with wrong signs cannot hide what the others show."""
        ratios = [fit.slope / max(fit.error, 1e-30) for fit in fits]
        found = [min(2 * SURE, max(-SURE, each)) for each in ratios if not math.isnan(each)]
        return type(self)(kept * self.sureness + sum(found), kept * self.fits + len(found))

    @property
    def is_known(self) -> bool:
        return self.fits >= FEWEST_FITS

    @property
    def is_nothing(self) -> bool:
        return self.sureness < LEAST_SURENESS * self.fits
