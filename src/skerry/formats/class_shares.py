"""Roughly what share of a site's rows has each class, or each flag up. The seal needs that of sites which have left.

Each takes half a byte: 0 for none, and otherwise 15 plus the share's binary logarithm.
"""

import math
from collections.abc import Container, Iterable, Mapping

import numpy as np

MOST_CLASSES = 64  # any more share their places
_ALL = 15

SiteClasses = Mapping[int, tuple[int, bytes]]  # each site's weight, and its encoded shares


def encode_shares(shares: Iterable[float]) -> bytes:
    levels = (min(_ALL, max(1, _ALL + round(math.log2(share)))) if share else 0 for share in shares)
    return bytes.fromhex("".join(f"{level:x}" for level in levels).ljust(MOST_CLASSES, "0")).rstrip(b"\0")


def forgettable(sites: SiteClasses, away: Container[int], *, evenly: bool) -> float:
    """The share of the fleet's rows that passes may unlearn while these sites are away.

    Their rows of a class are at risk as far as they hold all of that class. With `evenly`, all classes count the same.
    """
    rows = np.zeros((2, MOST_CLASSES))
    for site, (weight, encoded) in sites.items():
        levels = np.array([int(digit, 16) for digit in encoded.hex()[:MOST_CLASSES].ljust(MOST_CLASSES, "0")])
        rows[int(site in away)] += weight * np.where(levels > 0, 2.0 ** (levels - _ALL), 0)
    if not (used := rows.any(0)).any():
        return 0.0
    total = rows[:, used].sum(0)
    return float(np.average((rows[1, used] / total) ** 2, weights=None if evenly else total))
