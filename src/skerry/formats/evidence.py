"""What one site tells the observer of the final model: its own line of the scorecard, and its counts for each class.

It goes out once, with the site's summary, so it costs the seal nothing: journal/scorecard.md.
"""

import zlib
from collections.abc import Sequence
from dataclasses import dataclass
from functools import reduce
from operator import add

import msgspec
import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from skerry.formats.deflated import inflate
from skerry.formats.plan import Plan
from skerry.formats.score import Metric
from skerry.formats.scorecard import Line
from skerry.formats.tally import Floats

MODELS = "final", "average", "parent"
BINS = 128
ROWS, OTHERS, WEIGHT, OTHERS_WEIGHT, FOUND, CHANGED, ALARMS, SUMS = 0, 1, 2, 3, 4, 7, 10, 13  # see `Counts`
OBSERVER_SHARE, MOST_BYTES = 0.75, 1 << 17  # of what the plan lets a site send the observer
LABELS_SHARE = 0.25  # of that
EXACT, ROUNDED = 24, 8  # significant bits of a weighted sum
PRECISIONS = (BINS, EXACT), (BINS, ROUNDED), (BINS // 2, ROUNDED), (BINS // 4, ROUNDED), (0, EXACT), (0, ROUNDED)


class Packed(Struct, frozen=True):
    classes: int
    bins: int
    has_parent: bool
    planes: bytes  # of float32: the first byte of each value, then the second and so on, deflated


@dataclass(frozen=True)
class Counts:
    """`sums` has a column for each class or flag, and these rows. The last three are one for each of `MODELS`.

    ROWS, OTHERS            the rows of that class, and of any other
    WEIGHT, OTHERS_WEIGHT   the same, weighted as in the site's data, since rare classes are withheld more often
    FOUND                   its rows that the model gets right
    CHANGED                 its rows that either this model or the final one gets right, but not both
    ALARMS                  the weight of the other rows that the model takes for it

    `ranks` counts rows by the model's odds for the class. Its axes are the model; the class's own rows, and the weight
    of the others; the class; and the bin.
    """

    sums: Floats
    ranks: Floats
    has_parent: bool

    def __add__(self, other: "Counts") -> "Counts":
        bins = min(self.bins, other.bins)
        ranks = self._in(bins) + other._in(bins)
        return Counts(self.sums + other.sums, ranks, self.has_parent and other.has_parent)

    @property
    def bins(self) -> int:
        return int(self.ranks.shape[-1])

    def packed(self, bins: int, bits: int) -> Packed:
        sums, bins = self.sums.copy(), min(bins, self.bins)
        for weighted in (slice(WEIGHT, FOUND), slice(ALARMS, SUMS)):
            sums[weighted] = _rounded(sums[weighted], bits)
        values = np.concatenate([sums.ravel(), _rounded(self._in(bins), bits).swapaxes(-1, -2).ravel()]).astype("<f4")
        planes = values.view(np.uint8).reshape(-1, 4).T.tobytes()
        return Packed(sums.shape[1], bins, self.has_parent, zlib.compress(planes))

    @staticmethod
    def unpacked(packed: Packed) -> "Counts":
        planes = np.frombuffer(inflate(packed.planes), np.uint8).reshape(4, -1)
        sums, ranks = np.split(np.stack([*planes], 1).view("<f4").ravel().astype(float), [SUMS * packed.classes])
        ranks = ranks.reshape(len(MODELS), 2, packed.bins, packed.classes).swapaxes(-1, -2)
        return Counts(sums.reshape(SUMS, -1), ranks, packed.has_parent)

    def _in(self, bins: int) -> Floats:
        if bins in (0, self.bins):
            return self.ranks[..., :bins]
        merged: Floats = self.ranks.reshape(*self.ranks.shape[:-1], bins, -1).sum(-1)
        return merged


class Evidence(Struct, frozen=True, omit_defaults=True):
    metric: Metric
    line: Line | None  # None if its rows do not give the metric
    counts: tuple[Packed, ...] = ()  # of the rows that scored the parent too, and of the others
    labels: tuple[str, ...] = ()  # the classes' names in the task
    lacks_room: bool = False  # for its counts

    def encoded(self, counts: Sequence[Counts], most_bytes: int) -> bytes:
        """With those counts, as finely as there is room for."""
        alike = ([each for each in counts if each.has_parent == has_parent] for has_parent in (True, False))
        summed = [reduce(add, some) for some in alike if some]
        has_room = len(msgspec.msgpack.encode(self.labels)) <= LABELS_SHARE * most_bytes
        own = replace(self, labels=self.labels * has_room)
        for precision in PRECISIONS:
            packed = tuple(each.packed(*precision) for each in summed)
            if len(encoded := msgspec.msgpack.encode(replace(own, counts=packed))) <= most_bytes:
                return encoded
        return msgspec.msgpack.encode(replace(own, lacks_room=True))


def evidence_bytes(plan: Plan, site: int = 0) -> int:
    return min(MOST_BYTES, int(OBSERVER_SHARE * plan.observer_bytes(site)))


def _rounded(values: Floats, bits: int) -> Floats:
    fractions, exponents = np.frexp(values)
    rounded: Floats = np.ldexp(np.round(fractions * 2**bits), exponents - bits)
    return rounded
