"""Roughly what share of a site's rows has each class, or each flag up. The seal needs that of sites which have left.

Each takes half a byte: 0 for none, and otherwise 15 plus the share's binary logarithm. Classes beyond 64 share their
places. A site that has such classes fills all places. It then adds a one and each class's own level, or, with classes
beyond 256, a zero and its main classes with their levels.
"""

import math
import struct

import numpy as np
from msgspec import Struct

from skerry.formats.tally import Floats

PLACES, MOST_EXACT = 64, 256
MOST_CLASSES = 1 << 16  # any more share their numbers
MAIN_SHARE, MOST_MAIN = 1 / 32, 16
CHANCE = 2.0  # how many times the unevenness that chance gives on average is put down to chance
QUANTITIES = b"\0"  # in place of the shares, which never end so: the targets had more values than flags can
UNNAMED = bytes(PLACES // 2 + 1)  # no place and no main class: there may be classes, which the site cannot tell
_ALL = 15
_MAIN = struct.Struct("<HB")

Present = tuple[tuple[int, float], ...]  # each class that absent sites have most of, and the share of it that is left
Unrecorded = tuple[float, ...]  # rows of each class at sites outside the average, as shares of the contributors' rows


class FleetMix(Struct, frozen=True, omit_defaults=True):
    """Of the rows that train, at all sites."""

    shares: tuple[float, ...] = ()  # of each class, or of each flag being up
    imbalance: float = 1.0  # see `real_imbalance`
    are_quantities: bool = False  # as some site's targets have shown, in this run or in the parent's

    @staticmethod
    def of(counts: Floats, rows: float) -> "FleetMix":
        """`counts` has a line for each site. The result has the same bits on every machine."""
        if not (total := math.fsum(totals := [math.fsum(each) for each in counts.T])):
            return FleetMix()
        squares = math.fsum((counts**2).flat), math.fsum(math.fsum(each) ** 2 for each in counts)
        imbalance = real_imbalance(np.array(totals) / total, *(each / total**2 for each in squares))
        return FleetMix(tuple(float(f"{each / rows:.2g}") for each in totals), round(imbalance, 2))

    @property
    def expected(self) -> Floats:
        """The mix that a model is to expect, unless its metric counts all classes alike."""
        evened = np.array([each and each**self.imbalance for each in self.shares], np.float64)
        return np.asarray(evened / (evened.sum() or 1))


def real_imbalance(mix: Floats, squared_counts: float, squared_rows: float) -> float:
    """The share of its unevenness that chance does not explain. The squares are the sites', over the fleet's."""
    alike = math.fsum(mix**2)
    uneven, by_chance = alike - 1 / len(mix), max(0, squared_counts - squared_rows * alike)
    return max(0.0, 1 - CHANCE * by_chance / uneven) if uneven > 0 else 0.0


def encode_shares(shares: Floats) -> bytes:
    folded = np.bincount(np.arange(len(shares)) % PLACES, shares, PLACES)
    places = _packed(folded.astype(np.float64))
    if not shares[PLACES:].any():
        return places.rstrip(b"\0")
    if not shares[MOST_EXACT:].any():
        return places + b"\1" + _packed(shares).rstrip(b"\0")
    main = sorted(np.flatnonzero(shares >= MAIN_SHARE), key=lambda each: -shares[each])[:MOST_MAIN]
    return places + b"\0" + b"".join(_MAIN.pack(each, _level(shares[each])) for each in main)


def names_all_classes(encoded: bytes) -> bool:
    return encoded[PLACES // 2 : PLACES // 2 + 1] != b"\0"


def decode_shares(encoded: bytes, width: int, *, surely: bool = False) -> Floats:
    """Among so many classes. What a place has beyond its main classes is spread over its classes, unless `surely`."""
    places, shares = _unpacked(encoded, PLACES), np.zeros(width)
    if len(encoded) <= PLACES // 2 or width <= PLACES:
        return np.pad(places, (0, max(0, width - PLACES)))[:width]
    if encoded[PLACES // 2]:
        return _unpacked(encoded[PLACES // 2 + 1 :], width)
    for each, level in _MAIN.iter_unpack(encoded[PLACES // 2 + 1 :]):
        shares[each % width] += 2.0 ** (level - _ALL)
    place_of = np.arange(width) % PLACES
    rest = (places - np.bincount(place_of, shares)).clip(0) / np.bincount(place_of)
    return shares if surely else shares + rest[place_of]


def _packed(shares: Floats) -> bytes:
    return bytes.fromhex("".join(f"{_level(share):x}" for share in shares) + "0" * (len(shares) % 2))


def _unpacked(packed: bytes, width: int) -> Floats:
    levels = np.array([int(digit, 16) for digit in packed.hex()[:width].ljust(width, "0")])
    return np.where(levels > 0, 2.0 ** (levels - _ALL), 0)


def _level(share: float) -> int:
    return min(_ALL, max(1, _ALL + round(math.log2(share)))) if share else 0
