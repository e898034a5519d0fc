"""The rows of a task's `site_heldout`, as a check on the seal's judgement. They never train or steer.

Withheld rows are only as unseen as the search for their twins can make them. These are unseen by the user's own word.
"""

import math
from collections.abc import Iterator
from contextlib import suppress
from functools import cached_property
from itertools import islice
from typing import Any

import numpy as np
import torch
from torch import nn
from torch.utils.data import IterableDataset, Subset

from skerry.data.batches import Data, Rows, Table, for_model, in_order, row_count
from skerry.data.nested import rows_in
from skerry.learning.align.class_shift import ClassShift
from skerry.learning.align.task_gradients import PARTS
from skerry.learning.align.withheld import FLEET_ROWS
from skerry.tasks.conversion import in_spreads
from skerry.tasks.loading import SiteInfo, Task
from skerry.tasks.objective import Objective
from skerry.tasks.undo import random_state_kept

STRETCHES = 8  # neighbours in a log err together, and so do sites that hold out the same days or the very same rows


class HeldoutRows:
    """They are not screened, since the final model meets them as they are."""

    repeats, is_sampled = 1.0, False

    def __init__(self, task: Task, model: nn.Module, site: SiteInfo, least_rows: int) -> None:
        self._task, self._model, self._site, self._least_rows = task, model, site, least_rows
        self.objective, self.shift = Objective(None), ClassShift(lambda: task, model, site)

    @cached_property
    def judging(self) -> list[Any]:
        """None unless they can be read, and are enough to hide each."""
        task, most = self._task, max(2 * self._least_rows, FLEET_ROWS // self._site.count)
        with suppress(Exception), random_state_kept():
            if task.has_site_heldout and (data := task.site_heldout(self._site)) is not None:
                self.objective, some = task.objective(self._model, data), sample_of(data, self._site.seed, most)
                size = max(2, math.ceil(min(most, row_count(some)) / PARTS))
                batches = list(islice(in_order(some, size), 0, None, max(1, row_count(some) // most)))
                return batches if sum(map(rows_in, batches)) >= self._least_rows else []
        return []

    @property
    def batches(self) -> Iterator[Any]:
        return iter(self.judging)

    def judging_parts(self) -> list[float]:
        with suppress(Exception), in_spreads(self._model):
            return [self.objective.loss(self._model, for_model(each, self._model)).item() for each in self.judging]
        return []


def sample_of(data: Data, seed: int, rows: int) -> Data:
    """In their order. A stream stays whole."""
    if isinstance(data, IterableDataset):
        return data
    indexes = np.random.default_rng(seed).choice(row_count(data), min(rows, row_count(data)), replace=False)
    indexes.sort()
    if isinstance(data, Table) and len(batch := data.take(torch.from_numpy(indexes))) == 2:
        return Rows(*batch)
    return Subset(data, indexes.tolist())
