"""The counts behind the seal's line for each class or flag. Each row counts once, as it does in `formats.evidence`.

They are whole numbers, of which most take one byte. So far more classes and flags have a line than have weighted sums.
"""

import math
from itertools import zip_longest

from msgspec import Struct
from msgspec.structs import astuple

MOST_LINES = 1024  # any more classes share lines, and of any more flags only some have one

Counts = tuple[int, ...]


class Hits(Struct, frozen=True, array_like=True):
    """One model's, for each class."""

    rows: Counts
    found: Counts
    alarms: Counts = ()  # rows of other classes that it takes for this one. Flags have none
    changes: Counts = ()  # rows that only one of this model and the final one finds

    def __add__(self, other: "Hits") -> "Hits":
        pairs = zip(astuple(self), astuple(other), strict=True)
        return Hits(*(tuple(map(sum, zip_longest(*pair, fillvalue=0))) for pair in pairs))


def flag_step(flags: int) -> int:
    return math.ceil(flags / MOST_LINES)
