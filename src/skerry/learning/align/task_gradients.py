"""The gradients and withheld losses that a site with a task gives its aligner."""

import math
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import cached_property
from typing import Any

import torch
from torch import Tensor, nn
from torch.utils.data import IterableDataset

from skerry.data.batches import Data, for_model, in_order, row_count, shuffled
from skerry.learning.align.aligner import Aligner
from skerry.learning.align.class_shift import ClassShift
from skerry.learning.align.modes import set_modes
from skerry.learning.align.sample import BatchSample
from skerry.learning.align.withheld import split_rows
from skerry.tasks.loading import SiteInfo, Task
from skerry.tasks.objective import Objective


class TaskGradients:
    """`data` is all of the site's rows, of which it must train only on `training_rows`.

    The loss is the task's own or the plain one, which is calibrated for the pooled rows, unless the fleet finds that
    the task wants it adjusted. No batch has more than `batch_rows`. One that raises an error is left out.
    """

    def __init__(self, task: Task, model: nn.Module, data: Data, site: SiteInfo, batch_rows: int = 256) -> None:
        self._task, self._model, self._data, self._site, self._batch_rows = task, model, data, site, batch_rows
        self.training_rows, self._withheld = split_rows(data, site=site.index, sites=site.count, seed=site.seed)
        self._batches: Iterator[Any] | None = None
        self._sample, self._sampled_rows = BatchSample(row_count(data)), 0
        self._rows, self._shift = 0, ClassShift(lambda: task, model, site, data)

    def see(self, batch: Any, rows: int) -> None:
        """Each batch that trains. A stream withholds no rows, so a sample of these stands in."""
        if isinstance(self._data, IterableDataset) and batch is not None:
            self._sample.see(batch, rows)
            self._sampled_rows = rows

    def add_to(self, aligner: Aligner, has_time: Callable[[], bool] = lambda: True) -> None:
        """This round's gradients: one batch, and more while the aligner wants them and there is time."""
        if not (wanted := min(aligner.wanted_rows, row_count(self.training_rows))):
            return
        self._shift.tell(aligner)
        count = math.ceil(wanted / (self._sampled_rows or self._batch_rows))
        rows = self._sampled_rows or wanted // count
        if self._batches is None or self._rows != rows:
            self._rows, seed = rows, (self._site.seed, self._site.index, aligner.round)
            self._batches = self._sample.others() or shuffled(self.training_rows, rows, seed)
        self._model.zero_grad()
        for _ in range(count):
            try:
                with torch.enable_grad():
                    torch.autograd.backward(loss := self._loss(next(self._batches)))
            except Exception:
                self._batches = None  # the error may have ended the iterator
                return
            aligner.add_gradient(self._rows, math.nan if self._sampled_rows else loss.item())
            if not has_time():
                return

    def withheld_loss(self) -> tuple[float, int]:
        """Summed over the withheld rows, with their number. Some losses work only in training mode, with gradients."""
        with suppress(Exception):
            return self._summed_loss()
        set_modes(self._model, dropout=False)
        with suppress(Exception), torch.enable_grad():
            return self._summed_loss()
        return 0.0, 0

    def _summed_loss(self) -> tuple[float, int]:
        if self._sampled_rows:
            losses = [self._loss(batch).item() for batch in self._sample]
            return math.fsum(losses), len(losses)
        rows = row_count(self._withheld)
        size = math.ceil(rows / math.ceil(rows / self._batch_rows)) if rows else 1
        losses = [self._loss(batch).item() for batch in in_order(self._withheld, size)]
        return rows * math.fsum(losses) / max(1, len(losses)), rows

    @cached_property
    def objective(self) -> Objective:
        return Objective.of(self._task.loss, self._model, self._data)

    def _loss(self, batch: Any) -> Tensor:
        objective = self.objective
        with self._shift.applied():
            return objective.loss(self._model, for_model(batch, self._model))
