"""Which of a site's training rows are withheld from its first step on, so that the fleet can judge its passes."""

import bisect
from collections.abc import Sequence
from typing import cast

import numpy as np
from numpy.typing import NDArray
from torch.utils.data import IterableDataset, Subset

from skerry.data.batches import Data, row_count

SHARE = 0.04
FLEET_ROWS = 8192  # about as many as a fleet needs to tell two passes apart
SITE_ROWS = 32  # the limit for each site is never below this


def withheld_rows(rows: int, *, site: int, sites: int, seed: int) -> NDArray[np.int64]:
    """Their indexes, in order. A site with a handful of rows withholds one only by chance, and never its only row."""
    random = np.random.default_rng([seed, site, rows])
    count = min(int(expected_withheld(rows, sites) + random.random()), rows - 1)
    return np.sort(random.choice(rows, count, replace=False))


def expected_withheld(rows: int, sites: int) -> float:
    return min(SHARE * rows, max(SITE_ROWS, FLEET_ROWS / sites))


def split_rows(data: Data, *, site: int, sites: int, seed: int) -> tuple[Data, Data]:
    """The rows to train on, and those withheld. A stream has no indexes, so it withholds none."""
    if isinstance(data, IterableDataset):
        return data, Subset(data, [])
    withheld = withheld_rows(row_count(data), site=site, sites=sites, seed=seed).tolist()
    return Subset(data, cast(Sequence[int], _Others(row_count(data), withheld))), Subset(data, withheld)


class _Others:
    """The indexes that are not withheld, without a list of them: a site may have many millions."""

    def __init__(self, rows: int, withheld: list[int]) -> None:
        self._places = range(rows - len(withheld))
        self._others_before = [index - place for place, index in enumerate(withheld)]

    def __len__(self) -> int:
        return len(self._places)

    def __getitem__(self, place: int) -> int:
        return self._places[place] + bisect.bisect_right(self._others_before, self._places[place])
