"""Which of a site's training rows are withheld from its first step on, so that the fleet can judge its passes.

They must be as unseen as rows of another day or engine. Windows of a series share readings with their neighbours, and
a model can know a short series, such as one engine's life, by heart. So a short series is withheld whole, and of a long
one a stretch, with the windows around it left out of training too. Windows are known by their overlap.
"""

import bisect
import math
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from typing import cast

import numpy as np
import torch
from torch import Tensor
from torch.utils.data import IterableDataset, Subset

from skerry.data.batches import Data, row_count, unguarded
from skerry.data.nested import leaves

SHARE = 0.04
WINDOWS_SHARE = 0.08  # with the windows around them
SERIES_SHARE = 0.18  # that a site gives up for one whole series: a fleet judges badly by only a few
FLEET_ROWS = 8192  # about as many as a fleet needs to tell two passes apart
SITE_ROWS = 32  # the limit for each site is never below this
LONGEST_SERIES, FEWEST_SERIES = 2048, 3  # in windows, and at a site, for one to be withheld whole
PROBES = 4

Follows = Callable[[int], bool]  # whether the row with this index is the next window after the one before it


def split_rows(data: Data, *, site: int, sites: int, seed: int) -> tuple[Data, Data]:
    """The rows to train on, and those withheld. A stream has no indexes, so it withholds none."""
    if isinstance(data, IterableDataset):
        return data, Subset(data, [])
    withheld, untrained = withheld_rows(data, site=site, sites=sites, seed=seed)
    return Subset(data, cast(Sequence[int], _Others(row_count(data), untrained))), Subset(data, withheld)


def withheld_rows(data: Data, *, site: int, sites: int, seed: int, together: int = 1) -> tuple[list[int], list[int]]:
    """The indexes of the withheld rows, and of all that are not trained on, in order.

    Rows that are no windows go `together` in runs. A small site withholds only by chance, and never most of its rows.
    """
    rows, most = row_count(data), max(SITE_ROWS, FLEET_ROWS / sites)
    random, (window, follows) = np.random.default_rng([seed, site, rows]), _windows(unguarded(data))
    if follows and (series := _series_at(int(random.integers(rows)), rows, follows)):
        wanted = max(min(1, SERIES_SHARE * rows / len(series)), min(WINDOWS_SHARE * rows, most) / len(series))
        count = int(wanted + random.random())
        more = (_series_at(int(row), rows, follows) for row in random.integers(rows, size=max(0, count - 1)))
        untrained = sorted({row for each in [series, *more][:count] for row in each})
        return untrained[:: math.ceil(len(untrained) / most) or 1], untrained
    margin, run = window - 1, math.ceil(window / 4) if follows else together
    stretch = run + 2 * margin
    wanted = min((WINDOWS_SHARE if margin else SHARE) * rows / stretch, most / run)
    count = min(int(wanted + random.random()), rows // stretch // 2)
    starts = stretch * np.sort(random.choice(rows // stretch, count, replace=False))[:, None]
    return (starts + margin + np.arange(run)).ravel().tolist(), (starts + np.arange(stretch)).ravel().tolist()


def _windows(data: Data) -> tuple[int, Follows | None]:
    """How many rows in a row share a reading. Each axis of a row is tried for time, with steps of up to half of it."""

    def row(index: int) -> Tensor:
        return max((torch.as_tensor(leaf) for leaf in leaves(data[index]) if hasattr(leaf, "shape")), key=Tensor.numel)

    def overlap(earlier: Tensor, later: Tensor, axis: int, step: int) -> bool:
        shared = earlier.shape[axis] - step
        return earlier.shape == later.shape and earlier.narrow(axis, step, shared).equal(later.narrow(axis, 0, shared))

    def follows(axis: int, step: int, index: int) -> bool:
        with suppress(Exception):
            return overlap(row(index - 1), row(index), axis, step)
        return False

    found = []
    for index in np.linspace(0, row_count(data), PROBES + 2, dtype=int)[1:-1].tolist():
        with suppress(Exception):
            earlier, later = row(index - 1), row(index)
            ways = ((axis, step) for axis, size in enumerate(earlier.shape) for step in range(1, size // 2 + 1))
            if not earlier.equal(later):
                axis, step = next(way for way in ways if overlap(earlier, later, *way))
                found.append((axis, step, math.ceil(earlier.shape[axis] / step)))
    axis, step, window = max(found, key=found.count, default=(0, 0, 1))
    return (window, partial(follows, axis, step)) if found.count((axis, step, window)) > 1 else (1, None)


def _series_at(row: int, rows: int, follows: Follows) -> range:
    """Empty if it is too long to withhold."""
    first, end, longest = row, row + 1, min(LONGEST_SERIES, rows // FEWEST_SERIES)
    while first and end - first <= longest and follows(first):
        first -= 1
    while end < rows and end - first <= longest and follows(end):
        end += 1
    return range(first, end if end - first <= longest else first)


class _Others:
    """The indexes that are not left out, without a list of them: a site may have many millions."""

    def __init__(self, rows: int, left_out: list[int]) -> None:
        self._places = range(rows - len(left_out))
        self._others_before = [index - place for place, index in enumerate(left_out)]

    def __len__(self) -> int:
        return len(self._places)

    def __getitem__(self, place: int) -> int:
        return self._places[place] + bisect.bisect_right(self._others_before, self._places[place])
