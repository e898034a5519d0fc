"""Which of a site's training rows are withheld from its first step on, so that the fleet can judge its passes."""

import numpy as np
from numpy.typing import NDArray

SHARE = 0.04
FLEET_ROWS = 8192  # about as many as a fleet needs to tell two passes apart
SITE_ROWS = 32  # the limit for each site is never below this


def withheld_rows(rows: int, *, site: int, sites: int, seed: int) -> NDArray[np.int64]:
    """Their indexes, in order. A site with a handful of rows withholds one only by chance, and never its only row."""
    random = np.random.default_rng([seed, site, rows])
    count = min(int(expected_withheld(rows, sites) + random.random()), rows - 1)
    return np.sort(random.choice(rows, count, replace=False))


def expected_withheld(rows: int, sites: int) -> float:
    return min(SHARE * rows, max(SITE_ROWS, FLEET_ROWS / sites))
