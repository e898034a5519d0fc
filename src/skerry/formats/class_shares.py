"""Roughly what share of a site's rows has each class, or each flag up. The seal needs that of sites which have left.

Each takes half a byte: 0 for none, and otherwise 15 plus the share's binary logarithm. Classes beyond 64 share their
places. A site that has such classes fills all places, adds a zero, and lists its main classes with their levels.
"""

import math
import struct
from collections.abc import Callable, Collection, Container, Iterator, Mapping
from functools import partial
from typing import NamedTuple

import numpy as np

from skerry.formats.tally import Floats, Tally

PLACES = 64
MOST_CLASSES = 1 << 16  # any more share their numbers
MAIN_SHARE, MOST_MAIN = 1 / 32, 16
_ALL = 15
_MAIN = struct.Struct("<HB")

SiteClasses = Mapping[int, tuple[int, bytes]]  # each site's weight, and its encoded shares


class Recalls(NamedTuple):
    """What the judges saw of each class, or of each flag that was up."""

    rows: Floats
    lost: Floats  # how many more of them the average got right than the candidate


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
    recalls: Recalls | None = None,
) -> float:
    """The share of the fleet's rows that passes may unlearn while these sites are away.

    Their rows of a class are at risk as far as its recall may have fallen. With `evenly`, all classes count the same.
    """
    risks = [0.0]
    for _, there, gone in _views(sites, away, judged):
        if (used := (total := there + gone) > 0).any():
            lost = (gone * _falls(there, gone, recalls).clip(0))[used] / total[used]
            risks.append(float(np.average(lost, weights=None if evenly else total[used])))
    return max(risks)


def lost_shares(sites: SiteClasses, away: Collection[int], judged: Tally | None, recalls: Recalls) -> dict[int, float]:
    """For each site that is away, the share of its rows that the candidate may have lost.

    As far as its mix of classes is that of the others, their scores speak for it.
    """
    shares, others = dict.fromkeys(away, 0.0), sum(rows for site, (rows, _) in sites.items() if site not in away)
    for decode, there, gone in _views(sites, away, judged) if judged and _labels(judged).size else ():
        falls = _falls(there, gone, recalls)
        for site in away if there.any() else ():
            encoded = sites[site][1]
            whole = _places(encoded).sum() if judged and judged.kind == "classes" else 1  # shares are rounded
            beyond = (decode(encoded) / (whole or 1) - there / others).clip(0)
            shares[site] = max(shares[site], min(1.0, float(beyond @ falls)))
    return shares


def lacking(sites: SiteClasses, judged: Tally | None) -> set[int]:
    """The model's classes or flags that none of these sites is known to have rows of."""
    held = sum((_places(encoded) for _, encoded in sites.values()), np.zeros(PLACES))
    return {int(each) for each in np.flatnonzero(_labels(judged) == 0) if not held[each % PLACES]}


def _falls(there: Floats, gone: Floats, recalls: Recalls | None) -> Floats:
    """In each class's recall. Unseen, it falls as far as the absent hold the class, and that counts as one more row."""
    unseen: Floats = gone / np.maximum(there + gone, 1e-30)
    if recalls is None:
        return unseen
    rows, lost = (np.bincount(np.arange(len(each)) % len(gone), each, len(gone)) for each in recalls)
    return (lost + unseen) / (rows + 1)


def _views(
    sites: SiteClasses, away: Container[int], judged: Tally | None
) -> Iterator[tuple[Callable[[bytes], Floats], Floats, Floats]]:
    """Ways to read the shares, each with the rows of every class at the sites that are there, and at those away.

    Where classes share their places, the former are also known from the rows that they have `judged` by.
    """

    def rows(decode: Callable[[bytes], Floats], *, is_away: bool) -> Floats:
        chosen = (each for site, each in sites.items() if (site in away) == is_away)
        return sum((weight * decode(encoded) for weight, encoded in chosen), decode(b""))

    yield _places, (there := rows(_places, is_away=False)), rows(_places, is_away=True)
    if len(labels := _labels(judged)) > PLACES:
        main, seen = partial(_main, len(labels)), there.sum() * labels / (labels.sum() or 1)
        yield main, np.maximum(rows(main, is_away=False), seen), rows(main, is_away=True)


def _labels(tally: Tally | None) -> Floats:
    return np.array(tally.sums[1] if tally and tally.kind != "quantities" else [], np.float64)


def _level(share: float) -> int:
    return min(_ALL, max(1, _ALL + round(math.log2(share)))) if share else 0


def _places(encoded: bytes) -> Floats:
    levels = np.array([int(digit, 16) for digit in encoded.hex()[:PLACES].ljust(PLACES, "0")])
    return np.where(levels > 0, 2.0 ** (levels - _ALL), 0)


def _main(width: int, encoded: bytes) -> Floats:
    if len(encoded) <= PLACES // 2:
        return np.pad(_places(encoded), (0, width - PLACES))
    shares = np.zeros(width)
    for each, level in _MAIN.iter_unpack(encoded[PLACES // 2 + 1 :]):
        shares[each % width] += 2.0 ** (level - _ALL)
    return shares
