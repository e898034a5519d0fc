"""The gradients and withheld losses that a site with a task gives its aligner."""

import math
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import Any

import torch
from torch import Tensor, nn

from skerry.data.batches import Data, for_model, in_order, label_counts, row_count, shuffled
from skerry.learning.align.aligner import Aligner
from skerry.learning.align.loss import PassLoss
from skerry.learning.align.withheld import split_rows
from skerry.tasks.loading import SiteInfo, Task


class TaskGradients:
    """`data` is all of the site's rows, of which it must train only on `training_rows`.

    No batch has more than `batch_rows`. One that raises an error is left out, since aligning is best effort.
    """

    def __init__(self, task: Task, model: nn.Module, data: Data, site: SiteInfo, batch_rows: int = 256) -> None:
        self._task, self._model, self._data, self._site, self._batch_rows = task, model, data, site, batch_rows
        self.training_rows, self._withheld = split_rows(data, site=site.index, sites=site.count, seed=site.seed)
        self._loss: Callable[[nn.Module, Any], Tensor] | None = task.loss
        self._batches: Iterator[Any] | None = None
        self._rows = 0  # of each batch

    def add_to(self, aligner: Aligner, has_time: Callable[[], bool] = lambda: True) -> None:
        """This round's gradients: one batch, and more while the aligner wants them and there is time."""
        if not (wanted := min(aligner.wanted_rows, row_count(self.training_rows))):
            return
        count = math.ceil(wanted / self._batch_rows)
        if self._batches is None or self._rows != wanted // count:
            self._rows, seed = wanted // count, (self._site.seed, self._site.index, aligner.round)
            self._batches = shuffled(self.training_rows, self._rows, seed)
        for _ in range(count):
            self._model.zero_grad()
            try:
                with torch.enable_grad():
                    torch.autograd.backward(self._batch_loss(next(self._batches)))
            except Exception:
                self._batches = shuffled(self.training_rows, self._rows, (self._site.index, aligner.round, 0))
                return
            aligner.add_gradient(self._rows)
            if not has_time():
                return

    def withheld_loss(self) -> tuple[float, int]:
        """Summed over the withheld rows, with their number."""
        total, rows = 0.0, row_count(self._withheld)
        sizes = [min(self._batch_rows, rows - first) for first in range(0, rows, self._batch_rows)]
        with suppress(Exception):
            for size, batch in zip(sizes, in_order(self._withheld, self._batch_rows), strict=True):
                total += size * float(self._batch_loss(batch))
            return total, rows
        return 0.0, 0

    def _batch_loss(self, batch: Any) -> Tensor:
        if self._loss is None:
            heldout = self._task.site_heldout(self._site)
            self._loss = PassLoss(label_counts(self._data), None if heldout is None else label_counts(heldout))
        return self._loss(self._model, for_model(batch, self._model))
