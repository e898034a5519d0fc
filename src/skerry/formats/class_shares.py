"""Roughly what share of a site's rows has each class, or each flag up. The seal needs that of sites which have left.

Each takes half a byte: 0 for none, and otherwise 15 plus the share's binary logarithm. Classes beyond 64 share their
places. A site that has such classes fills all places, adds a zero, and lists its main classes with their levels.
"""

import math
import struct

import numpy as np

from skerry.formats.tally import Floats

PLACES = 64
MOST_CLASSES = 1 << 16  # any more share their numbers
MAIN_SHARE, MOST_MAIN = 1 / 32, 16
_ALL = 15
_MAIN = struct.Struct("<HB")


def encode_shares(shares: Floats) -> bytes:
    folded = np.bincount(np.arange(len(shares)) % PLACES, shares, PLACES)
    places = bytes.fromhex("".join(f"{_level(share):x}" for share in folded))
    if not shares[PLACES:].any():
        return places.rstrip(b"\0")
    main = sorted(np.flatnonzero(shares >= MAIN_SHARE), key=lambda each: -shares[each])[:MOST_MAIN]
    return places + b"\0" + b"".join(_MAIN.pack(each, _level(shares[each])) for each in main)


def decode_shares(encoded: bytes, width: int, *, surely: bool = False) -> Floats:
    """Among so many classes. What a place has beyond its main classes is spread over its classes, unless `surely`."""
    levels = np.array([int(digit, 16) for digit in encoded.hex()[:PLACES].ljust(PLACES, "0")])
    places, shares = np.where(levels > 0, 2.0 ** (levels - _ALL), 0), np.zeros(width)
    if len(encoded) <= PLACES // 2 or width <= PLACES:
        return np.pad(places, (0, max(0, width - PLACES)))[:width]
    for each, level in _MAIN.iter_unpack(encoded[PLACES // 2 + 1 :]):
        shares[each % width] += 2.0 ** (level - _ALL)
    place_of = np.arange(width) % PLACES
    rest = (places - np.bincount(place_of, shares)).clip(0) / np.bincount(place_of)
    return shares if surely else shares + rest[place_of]


def _level(share: float) -> int:
    return min(_ALL, max(1, _ALL + round(math.log2(share)))) if share else 0
