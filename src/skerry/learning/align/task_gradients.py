"""The gradients and withheld losses that a site with a task gives its aligner."""

import math
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import cached_property
from typing import Any

import torch
from torch import Tensor, nn
from torch.utils.data import IterableDataset, Subset

from skerry.data.batches import Data, for_model, in_order, row_count, shuffled, take
from skerry.data.nested import rows_in
from skerry.learning.align.aligner import Aligner
from skerry.learning.align.class_shift import ClassShift
from skerry.learning.align.modes import set_modes
from skerry.learning.retention import keeper
from skerry.tasks.conversion import in_spreads
from skerry.tasks.loading import SiteInfo, Task
from skerry.tasks.objective import Objective
from skerry.validation.sample import BatchSample
from skerry.validation.split import Withholding

PARTS = 32  # of a site's withheld rows, whose losses show how sure their mean is

Sampled = Callable[[], Iterator[Any]]  # the batches that stand in for a stream's withheld rows


class TaskGradients:
    """`data` is all of the site's rows, of which it must train only on `training_rows`.

    The loss is the task's own or the plain one, which is calibrated for the pooled rows, unless the fleet finds that
    the task wants it adjusted. No batch has more than `batch_rows`. One that fails goes to `on_error`.
    """

    def __init__(
        self,
        task: Task,
        model: nn.Module,
        data: Data,
        site: SiteInfo,
        batch_rows: int = 256,
        withholding: Withholding | None = None,
    ) -> None:
        self.task, self._model, self._data, self._site, self._batch_rows = task, model, data, site, batch_rows
        self.cut = (withholding or Withholding(site)).cut(data)
        self.training_rows, self._steering = self.cut.training(data), Subset(data, self.cut.steering.tolist())
        self.judging_rows = Subset(data, self.cut.evenly.tolist())
        self.is_stream, self.doubt = isinstance(data, IterableDataset), self.cut.doubt
        self._batches: Iterator[Any] | None = None
        self.sample, self._sampled_rows = BatchSample(row_count(data)), 0
        self._rows, self.shift = 0, ClassShift(lambda: task, model, site, data)
        self.on_error: Callable[[Exception | str], None] = lambda _: None

    def see(self, batch: Any, rows: int) -> None:
        """Each batch that trains. A stream withholds no rows, so a sample of these stands in."""
        if self.is_stream and batch is not None:
            self.sample.see(batch, rows)
            self._sampled_rows = rows

    def add_to(self, aligner: Aligner, has_time: Callable[[], bool] = lambda: True) -> None:
        """This round's gradients: one batch, and more while the aligner wants them and there is time."""
        if not (wanted := min(aligner.wanted_rows, row_count(self.training_rows))):
            return
        self.shift.tell(aligner)
        with suppress(Exception):  # the batches below report what is wrong with the task
            aligner.expect_classes(self.objective.kind in ("classes", "flags"))
        count, rows = self.batching(wanted)
        if self._batches is None or self._rows != rows:
            self._rows, seed = rows, (self._site.seed, self._site.index, aligner.turn.number, aligner.round)
            self._batches = self.sample.others() or shuffled(self.training_rows, rows, seed)
        self._model.zero_grad()
        for _ in range(count):
            try:
                loss = self.backward(next(self._batches))
            except Exception as error:
                self._batches = None  # the error may have ended the iterator
                return self.on_error(error)
            if not aligner.add_gradient(self._rows, loss):
                self.on_error("its gradient is missing, NaN or infinite")
            if not has_time():
                return

    def batching(self, rows: int) -> tuple[int, int]:
        """How many batches hold about that many rows, and the rows of each."""
        count = math.ceil(rows / (self._sampled_rows or self._batch_rows))
        return count, self._sampled_rows or rows // count

    def backward(self, batch: Any) -> float:
        """Adds its gradient to `.grad`. Returns its loss, or NaN if no rows are withheld to compare that with."""
        with torch.enable_grad():
            torch.autograd.backward(loss := self._loss(keeper.see(self._model, batch)))
        keeper.add_gradient(self._model)
        return math.nan if self._sampled_rows else loss.item()

    def withheld_loss(self) -> tuple[float, int]:
        """Summed over the rows that steer the passes, with their number."""
        return self._any_loss(self._steering, self.sample.__iter__)

    def judging_loss(self) -> tuple[float, int]:
        return self._any_loss(self.judging_rows, self.sample.judging)

    def _any_loss(self, rows: Data, sampled: Sampled) -> tuple[float, int]:
        """Some losses work only in training mode, with gradients."""
        with suppress(Exception):
            return self._summed_loss(rows, sampled)
        set_modes(self._model, dropout=False)
        try:
            with torch.enable_grad():
                return self._summed_loss(rows, sampled)
        except Exception as error:
            self.on_error(error)
            return 0.0, 0

    def judging_parts(self) -> list[float]:
        """The loss of each few judging rows, or none if it needs whole batches. It may compare two rows."""
        with suppress(Exception):
            parts = in_order(self.judging_rows, max(2, math.ceil(row_count(self.judging_rows) / PARTS)))
            return [self._loss(batch).item() for batch in (self.judging if self._sampled_rows else parts)]
        return []

    @property
    def repeats(self) -> float:
        return 1.0

    @property
    def is_sampled(self) -> bool:
        """Whether the rows that judge have trained, or may have."""
        return bool(self._sampled_rows or self.doubt)

    @property
    def judging(self) -> Iterator[Any]:
        return self._batches_of(self.judging_rows, self.sample.judging)

    @property
    def weighted_judging(self) -> Iterator[tuple[Any, Tensor]]:
        """Batches with more of the rare classes, each with its rows' weights. A stream has none."""
        rows, weights = torch.from_numpy(self.cut.judging), torch.from_numpy(self.cut.weights)
        for some, their in zip(
            torch.split(rows, self._batch_rows), torch.split(weights, self._batch_rows), strict=True
        ):
            if len(some) and (batch := take(self._data, some)) is not None:
                if rows_in(batch) == len(some):
                    yield batch, their
                    continue
                for weight in torch.unique(their):  # so that it does not matter which rows cannot be used
                    if (batch := take(self._data, some[their == weight])) is not None:
                        yield batch, weight.repeat(rows_in(batch))

    @property
    def batches(self) -> Iterator[Any]:
        return shuffled(self.training_rows, min(self._batch_rows, row_count(self.training_rows)), (self._site.seed,))

    def _batches_of(self, rows: Data, sampled: Sampled) -> Iterator[Any]:
        """Of equal size."""
        if self._sampled_rows:
            return sampled()
        count = row_count(rows)
        return in_order(rows, math.ceil(count / math.ceil(count / self._batch_rows)) if count else 1)

    def _summed_loss(self, rows: Data, sampled: Sampled) -> tuple[float, int]:
        losses = [self._loss(batch).item() for batch in self._batches_of(rows, sampled)]
        count = len(losses) if self._sampled_rows else row_count(rows)
        return count * math.fsum(losses) / max(1, len(losses)), count

    @cached_property
    def objective(self) -> Objective:
        return self.task.objective(self._model, self._data)

    def _loss(self, batch: Any) -> Tensor:
        objective = self.objective
        with self.shift.applied(), in_spreads(self._model):
            return objective.loss(self._model, for_model(batch, self._model))
