"""Whether the fleet as a whole has a loss far above another. See journal/bug-93-steering-by-who-reports.md.

Each site compares two losses of its own, and its last word stands until its next. So it does not matter who is present,
or whose cell's turn it is.
"""

import math
from collections.abc import Mapping
from typing import Self

import numpy as np
from msgspec import Struct

from skerry.merge.align.whole.losses import CHANCE, Loss, bounded_means

FEWEST_HEARD = 0.3  # of the sites
FEWEST_HARMED = 0.25  # of those, since a rate that is too high harms many, and wrong rows only their own site
RUNGS, UNIT_RUNG = 1.5, 64  # to a doubling, and that of 1: a signed byte holds any likely size within a quarter


class Harm(Struct, frozen=True, array_like=True):
    excess: bytes = b""  # a signed rung for each site: its part in how far the loss is over its bar. 0 if unheard
    rows: int = 0

    def plus(self, pairs: Mapping[int, tuple[Loss, Loss]], shares: Mapping[int, float], margin: float) -> Self:
        """The bar for a site's first loss is its second, and this share more."""
        means = bounded_means(pairs)
        excess = bytearray(self.excess.ljust(max(means, default=-1) + 1, b"\0"))
        rows = self.rows + sum(pairs[site][0].rows for site in means if not excess[site])
        for site, (loss, other) in means.items():
            over = shares[site] * (loss - other - (margin + CHANCE / math.sqrt(rows)) * abs(other))
            rung = min(127, max(1, UNIT_RUNG + round(RUNGS * math.log2(abs(over) or 1e-300))))
            excess[site] = rung if over > 0 else 256 - rung
        return type(self)(bytes(excess), rows)

    def is_clear(self, sites: int) -> bool:
        rungs = np.frombuffer(self.excess, np.int8).astype(np.float64)
        heard, total = np.count_nonzero(rungs), np.sign(rungs) @ np.exp2(np.abs(rungs) / RUNGS)
        return bool(heard >= FEWEST_HEARD * sites and (rungs > 0).sum() > max(1, FEWEST_HARMED * heard) and total > 0)
