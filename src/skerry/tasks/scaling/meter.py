"""Measures some columns, so that neither a few far values nor a code in most rows sets their scales.

A far value that recurs widens its column's spread a little, since a network cannot learn beside inputs of thousands.
A value is *far* if it lies many times the width of its column's range outside that range. The range holds nine tenths
of the distinct values in a sample. So a code counts once however often it occurs, and so do the zeros of a column that
is mostly zero. Rounded readings count by their rows, or a few spikes would be many of their values.
Being far only bears on the scales: every row trains as it is. See journal/rows-as-they-are.md.
"""

import math
from dataclasses import dataclass
from functools import cached_property
from statistics import NormalDist
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from skerry.tasks.scaling.moments import Moments
from skerry.tensors.scales import Floats

Values = NDArray[np.float32]  # rows of columns
Flags = NDArray[np.bool_]

FAR_WIDTHS = 16.0  # of a normal distribution, some 54 deviations from its mean
ERROR_CODES = (999, 9999, 32767, 32768, 65535, 99999, 999999)  # with either sign, these are far from one width on
TRIMMED = 0.05  # of the distinct values, at each end
TARGETS_SPIKES = 0.02  # of a rounded target's rows, in place of that. More may be a state that the model must reach
FEW_VALUES = 8  # so few distinct values say little of a column's range, which then counts as at least 1 wide
MANY_VALUES = 64  # of fewer, no more than that are trimmed
USUAL_ZEROS, LEAST_ZEROS = 0.01, 3  # of the rows, and in number: so many zeros are a machine at rest, and in range
LEARNED_SPREADS = 10.0  # a network learns a value that lies so far out, beside the others
MOST_WIDENING, WIDENING_A_SHARE = 32.0, 1000.0  # of the usual spread; far values in 1% of the rows widen it 11 times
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


@dataclass(frozen=True)
class Measures:
    """Of each column. They are all alike for one without far values."""

    usual: Moments  # without those
    real: Moments  # without the error codes among them
    roomy: Moments  # the usual mean, and a spread that makes room for the far values as far as the usual ones allow
    far_share: Floats
    distance: Floats  # of the far values from the usual mean

    def of_targets(self, *, are_real: bool) -> Moments:
        """Far ones that nobody has vouched for are masked or very rare. A model must be able to reach real ones."""
        return self.real if are_real else self.usual


class Meter:
    def __init__(self, size: int, *, of_features: bool = False) -> None:
        self.of_features = of_features
        self.size, self.all, self.sample = size, Moments.none(size), Sample(size)
        self._ends = np.full((2, size), np.nan, np.float32)  # the least and the greatest

    def add(self, values: Tensor) -> None:
        """Rows of its columns, in which NaN stands for no value."""
        values = values.detach()[:: values.numel() // MOST_VALUES | 1].float().cpu()
        self.all = self.all.pooled(Moments.of(values))
        if self.size <= MOST_COLUMNS and len(values):
            self.sample.add(rows := values.numpy())
            ends = np.concatenate([self._ends, np.where(np.isfinite(rows), rows, np.nan)])
            self._ends = np.stack([np.fmin.reduce(ends), np.fmax.reduce(ends)])
        self._forget_measures()

    def add_to_columns(self, values: Tensor, columns: Tensor) -> None:
        """`columns` says which one each value belongs to."""
        places, order = columns.expand_as(values).flatten().cpu().sort(stable=True)
        ranks = torch.arange(len(places)) - torch.searchsorted(places, places)
        rows = torch.full((int(ranks.max()) + 1 if len(ranks) else 0, self.size), math.nan)
        self.add(rows.index_put_((ranks, places), values.detach().flatten().float().cpu()[order]))

    def far_in(self, values: Tensor) -> Flags:
        """The columns in which these rows have a far value, by the sample so far."""
        rows = values.detach().float().nan_to_num(math.nan, math.nan, math.nan).cpu().numpy()
        ends = np.stack([np.fmin.reduce(rows), np.fmax.reduce(rows)])
        return np.asarray(self._range.far(ends).any(0)) if len(self.sample.rows) else np.zeros(self.size, bool)

    @cached_property
    def _range(self) -> Range:
        return Range.of(self.sample.rows, spikes=TRIMMED if self.of_features else TARGETS_SPIKES)

    def _forget_measures(self) -> None:
        for name in ("_range", "measures"):
            vars(self).pop(name, None)

    @cached_property
    def measures(self) -> Measures:
        rows = self.sample.rows
        if not len(rows) or not (has_far := np.asarray(self._range.far(self._ends).any(0))).any():
            return Measures(self.all, self.all, self.all, *np.zeros((2, self.size)))
        far = self._range.far(rows)
        usual, real = (_without(rows, cells) for cells in (far, far & are_codes(rows)))
        share = far.sum(0) / np.maximum(1, np.isfinite(rows).sum(0))
        distance = np.sqrt((np.where(far, rows - usual.mean, 0) ** 2).sum(0) / np.maximum(1, far.sum(0)))
        widest = usual.spread * np.minimum(MOST_WIDENING, 1 + WIDENING_A_SHARE * share)
        spread = (distance / LEARNED_SPREADS).clip(usual.spread, np.where(usual.spread > 0, widest, np.inf))
        roomy = Moments(usual.mass, usual.mean, spread**2)
        real = real.where(self._has_far_codes(far), self.all)
        return Measures(usual.where(has_far, self.all), real, roomy.where(has_far, self.all), share, distance)

    def _has_far_codes(self, far: Flags) -> Flags:
        at_ends = self._range.far(self._ends) & are_codes(self._ends)
        return np.asarray(at_ends.any(0) | (far & are_codes(self.sample.rows)).any(0))

    def state_dict(self) -> dict[str, Any]:
        return {"all": vars(self.all), "sample": dict(vars(self.sample)), "ends": self._ends}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self.all, self._ends = Moments(**state["all"]), state["ends"]
        vars(self.sample).update(state["sample"])
        self._forget_measures()


def _without(rows: Values, cells: Flags) -> Moments:
    return Moments.of(torch.from_numpy(np.where(cells, np.nan, rows)))
