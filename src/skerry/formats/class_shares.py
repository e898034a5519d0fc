"""Roughly what share of a site's rows has each class, or each flag up. The seal needs that of sites which have left.

Each takes half a byte: 0 for none, and otherwise 15 plus the share's binary logarithm. Classes beyond 64 share their
places. A site that has such classes fills all places, adds a zero, and lists its main classes with their levels.
"""

import math
import struct
from collections.abc import Container, Mapping

import numpy as np

from skerry.formats.tally import Floats, Tally

PLACES = 64
MOST_CLASSES = 1 << 16  # any more share their numbers
MAIN_SHARE, MOST_MAIN = 1 / 32, 16
_ALL = 15
_MAIN = struct.Struct("<HB")

SiteClasses = Mapping[int, tuple[int, bytes]]  # each site's weight, and its encoded shares


def encode_shares(shares: Floats) -> bytes:
    folded = np.bincount(np.arange(len(shares)) % PLACES, shares, PLACES)
    places = bytes.fromhex("".join(f"{_level(share):x}" for share in folded))
    if not shares[PLACES:].any():
        return places.rstrip(b"\0")
    main = sorted(np.flatnonzero(shares >= MAIN_SHARE), key=lambda each: -shares[each])[:MOST_MAIN]
    return places + b"\0" + b"".join(_MAIN.pack(each, _level(shares[each])) for each in main)


def forgettable(
    sites: SiteClasses,
    away: Container[int],
    *,
    evenly: bool,
    judged: Tally | None = None,
    worn: SiteClasses | None = None,
) -> float:
    """The share of the fleet's rows that passes may unlearn while these sites are away.

    Their rows of a class are at risk as far as they hold all of that class. With `evenly`, all classes count the same,
    but for the part that training has `worn` away already. Where classes share their places, the others' rows of each
    are known from those that they have `judged` by.
    """
    labels = _labels(judged)
    rows, apart = np.zeros((3, PLACES)), np.zeros((3, max(PLACES, len(labels))))
    groups = [(int(site in away), each) for site, each in sites.items()] + [(2, each) for each in (worn or {}).values()]
    for group, (weight, encoded) in groups:
        rows[group] += weight * _places(encoded)
        for each, share in _main(encoded).items() if len(labels) > PLACES else ():
            apart[group, each % len(labels)] += weight * share
    if apart.any():
        apart[0] = np.maximum(apart[0], rows[0].sum() * labels / (labels.sum() or 1))
    return max(_at_risk(rows, evenly=evenly), _at_risk(apart, evenly=evenly))


def lacks_a_class(sites: SiteClasses, judged: Tally | None) -> bool:
    """Whether the model has a class or a flag that none of these sites is known to have rows of."""
    held = sum((_places(encoded) for _, encoded in sites.values()), np.zeros(PLACES))
    return any(not held[each % PLACES] for each in np.flatnonzero(_labels(judged) == 0))


def _at_risk(rows: Floats, *, evenly: bool) -> float:
    """`rows` has those of each class: at the sites that are there, at those that are away, and worn away."""
    if not (used := rows[:2].any(0)).any():
        return 0.0
    there, away, worn = rows[:, used]
    risks = (away / (there + away)) ** 2
    return float(
        np.mean(risks * away / np.maximum(away + worn, 1e-30)) if evenly else np.average(risks, 0, there + away)
    )


def _labels(tally: Tally | None) -> Floats:
    return np.array(tally.sums[1] if tally and tally.kind != "quantities" else [], np.float64)


def _level(share: float) -> int:
    return min(_ALL, max(1, _ALL + round(math.log2(share)))) if share else 0


def _places(encoded: bytes) -> Floats:
    levels = np.array([int(digit, 16) for digit in encoded.hex()[:PLACES].ljust(PLACES, "0")])
    return np.where(levels > 0, 2.0 ** (levels - _ALL), 0)


def _main(encoded: bytes) -> dict[int, float]:
    if len(encoded) <= PLACES // 2:
        return dict(enumerate(_places(encoded)))
    listed = encoded[PLACES // 2 + 1 :]
    return {each: 2.0 ** (level - _ALL) for each, level in _MAIN.iter_unpack(listed)}
