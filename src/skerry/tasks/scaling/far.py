"""Which values of a column are far from the others, and which sites are.

A value is *far* if it lies many times the width of its column's range outside that range. The range holds nine tenths
of the distinct values in a sample. So a code counts once however often it occurs, and so do the zeros of a column that
is mostly zero. Rounded readings count by their rows, or a few spikes would be many of their values.
See journal/rows-as-they-are.md.
"""

from dataclasses import dataclass
from statistics import NormalDist
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skerry.tensors.scales import Floats

Values = NDArray[np.floating[Any]]  # rows of columns
Flags = NDArray[np.bool_]

FAR_WIDTHS = 16.0  # of a normal distribution, some 54 deviations from its mean
ERROR_CODES = (999, 9999, 32767, 32768, 65535, 99999, 999999)  # with either sign, these are far from one width on
TRIMMED = 0.05  # of the distinct values, at each end
TARGETS_SPIKES = 0.02  # of a rounded target's rows, in place of that. More may be a state that the model must reach
FEW_VALUES = 8  # so few distinct values say little of a column's range, which then counts as at least 1 wide
MANY_VALUES = 64  # of fewer, no more than that are trimmed
USUAL_ZEROS, LEAST_ZEROS = 0.01, 3  # of the rows, and in number: so many zeros are a machine at rest, and in range
FAR_SPREADS = 12.0  # from the fleet's mean, for most of a site's rows
LEAST_SITES = 3  # of two that differ, neither can be blamed
MOST_COLUMNS, MOST_VALUES, LEAST_ROWS, MOST_ROWS = 4096, 2**18, 128, 2048  # of a sample


@dataclass(frozen=True)
class Range:
    """Of each column."""

    low: Floats
    high: Floats
    width: Floats

    @staticmethod
    def of(sample: Values, share: float = TRIMMED, spikes: float = TARGETS_SPIKES) -> "Range":
        """Whatever `share` is trimmed at each end, a normal distribution gets the same width."""
        ordered = np.sort(np.where(np.isfinite(sample), sample, np.nan), 0).astype(np.float64)
        is_new = np.diff(ordered, axis=0, prepend=-np.inf) > 0
        distinct, (low, high) = is_new.sum(0), _trimmed(ordered, is_new, share)
        by_rows = _trimmed(ordered, _counted(ordered, is_new), spikes)
        low, high = np.maximum(low, by_rows[0]), np.minimum(high, by_rows[1])
        low, high = np.where(low < high, [low, high], by_rows)
        least = (distinct < FEW_VALUES) * np.maximum(1, np.abs(low) * (low == high))
        rests = np.count_nonzero(sample == 0, axis=0) >= max(LEAST_ZEROS, USUAL_ZEROS * len(sample))
        low, high = np.where(rests, np.minimum(low, 0), low), np.where(rests, np.maximum(high, 0), high)
        stretch = NormalDist().inv_cdf(TRIMMED) / NormalDist().inv_cdf(share)
        return Range(low, high, np.maximum((high - low) * stretch, least))

    def far(self, rows: Values) -> Flags:
        """NaN and infinity are gaps, and not far."""
        if not (is_out := (rows < self.low - self.width) | (rows > self.high + self.width)).any():
            return np.asarray(is_out)
        margin = np.where(are_codes(rows), 1, FAR_WIDTHS) * self.width
        return np.asarray(((rows < self.low - margin) | (rows > self.high + margin)) & np.isfinite(rows))


def _trimmed(ordered: Floats, counts: Flags, share: float) -> Floats:
    """The least and the greatest of the values that count, without a share of them at each end."""
    total, each = (ranks := np.cumsum(counts, 0))[-1], np.arange(ordered.shape[1])
    trimmed = np.where(total > 2, np.ceil(np.where(total < MANY_VALUES, TRIMMED, share) * total), 0)
    return np.stack([ordered[(ranks >= rank).argmax(0), each] for rank in (trimmed + 1, total - trimmed)])


def _counted(ordered: Floats, is_new: Flags) -> Flags:
    """Where many values recur, a sensor rounds. Its levels then count by their rows, and a code as one of them."""
    places, is_there = np.arange(len(ordered))[:, None], np.isfinite(ordered)
    repeats = places - np.maximum.accumulate(places * is_new, 0)
    is_last = is_there & (np.diff(ordered, axis=0, append=np.inf) != 0)
    most = np.sort(repeats * is_last, 0)[-FEW_VALUES] if len(ordered) >= FEW_VALUES else 0
    return np.asarray(is_there & (repeats <= most))


def are_codes(rows: Values) -> Flags:
    return np.isin(np.abs(rows), ERROR_CODES)


class Sample:
    """Any row that was added is as likely to be in it as any other."""

    def __init__(self, size: int) -> None:
        self.rows: Values = np.zeros((0, size), np.float32)
        self.seen, self._lots = 0, np.zeros(0)
        self._room = min(MOST_ROWS, max(LEAST_ROWS, MOST_VALUES // size))

    def add(self, rows: Values) -> None:
        lots, self.seen = np.random.default_rng(self.seen).random(len(rows)), self.seen + len(rows)
        if len(self._lots) < self._room or (lots < self._lots[-1]).any():
            kept = np.argsort(lots := np.concatenate([self._lots, lots]), kind="stable")[: self._room]
            self.rows, self._lots = np.concatenate([self.rows, rows])[kept], lots[kept]


def are_near(sites: Floats) -> Flags:
    """Which sites are like most others, by the means and spreads of their columns.

    The more sites differ in a column, the more it describes them, as a position does, and the further out one may lie.
    """
    if len(sites) < LEAST_SITES:
        return np.ones(len(sites), bool)
    means, spreads = sites.transpose(1, 0, 2)
    reach, size = np.hypot(means - np.median(means, 0), spreads), np.hypot(means, spreads)
    usual = np.sort(reach, 0)[-1 - len(sites) // 3]
    is_small = (spreads > 0) & (FAR_SPREADS**2 * size < np.sort(size, 0)[len(sites) // 3])
    return np.asarray(~(((reach > FAR_SPREADS * usual) & (usual > 0)) | is_small).any(1))
