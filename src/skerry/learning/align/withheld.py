"""Which of a site's training rows are withheld from its first step on, so that the fleet can judge its passes."""

import bisect
from collections.abc import Sequence
from typing import cast

import numpy as np
from torch.utils.data import IterableDataset, Subset

from skerry.data.batches import Data, row_count
from skerry.data.file_rows import FileRows

SHARE = 0.04
WINDOWS_SHARE = 0.08  # with the windows around them
FLEET_ROWS = 8192  # about as many as a fleet needs to tell two passes apart
SITE_ROWS = 32  # the limit for each site is never below this


def split_rows(data: Data, *, site: int, sites: int, seed: int) -> tuple[Data, Data]:
    """The rows to train on, and those withheld. A stream has no indexes, so it withholds none."""
    if isinstance(data, IterableDataset):
        return data, Subset(data, [])
    withheld, untrained = withheld_rows(row_count(data), site=site, sites=sites, seed=seed, window=window_of(data))
    return Subset(data, cast(Sequence[int], _Others(row_count(data), untrained))), Subset(data, withheld)


def window_of(data: Data) -> int:
    return (data.summary.window or 1) if isinstance(data, FileRows) else 1


def withheld_rows(
    rows: int, *, site: int, sites: int, seed: int, window: int = 1, group: int = 1
) -> tuple[list[int], list[int]]:
    """The indexes of the withheld rows, and of all that are not trained on, in order. At least `group` go together.

    Rows that are windows of a series share readings with their neighbours. Those are left out too, or a model that knew
    them by heart would seem to do well. A small site withholds only by chance, and never most of its rows.
    """
    random, margin, run = np.random.default_rng([seed, site, rows]), window - 1, max(group, -(-window // 4))
    stretch = run + 2 * margin
    wanted = min((WINDOWS_SHARE if margin else SHARE) * rows / stretch, max(SITE_ROWS, FLEET_ROWS / sites) / run)
    count = min(int(wanted + random.random()), rows // stretch // 2)
    starts = stretch * np.sort(random.choice(rows // stretch, count, replace=False))[:, None]
    return (starts + margin + np.arange(run)).ravel().tolist(), (starts + np.arange(stretch)).ravel().tolist()


class _Others:
    """The indexes that are not left out, without a list of them: a site may have many millions."""

    def __init__(self, rows: int, left_out: list[int]) -> None:
        self._places = range(rows - len(left_out))
        self._others_before = [index - place for place, index in enumerate(left_out)]

    def __len__(self) -> int:
        return len(self._places)

    def __getitem__(self, place: int) -> int:
        return self._places[place] + bisect.bisect_right(self._others_before, self._places[place])
