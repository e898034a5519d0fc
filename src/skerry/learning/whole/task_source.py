"""The batches on which a site with a task takes its whole passes."""

import math
import zlib
from collections.abc import Generator, Iterator
from contextlib import suppress
from functools import cached_property
from itertools import islice
from typing import Any

import msgspec
import torch
from msgspec.structs import replace
from torch import Tensor, nn

from skerry.data.batches import row_count, take
from skerry.data.devices import tolerated
from skerry.data.nested import rows_in
from skerry.formats.score import Metric
from skerry.learning.align.task_gradients import TaskGradients
from skerry.learning.influence.fit import ENOUGH_ROWS, fit_of
from skerry.learning.whole.rows import batches, labels_of
from skerry.whole.contradiction import Fit
from skerry.whole.steering import Loss, Steering


def visit_of(steering: Steering) -> int:
    return zlib.crc32(msgspec.msgpack.encode(steering))


def task_fit(
    gradients: TaskGradients,
    model: nn.Module,
    least_rows: int,
    seed: tuple[int, int],
    batch_rows: int = 0,
    chances: Tensor | None = None,
) -> Fit | None:
    """On rows that train, so that it shows as soon as the model begins to learn them."""
    with tolerated(), gradients.shift.applied():
        batch_rows = min(batch_rows, ENOUGH_ROWS) if batch_rows else gradients.batching(ENOUGH_ROWS)[1]
        count = math.ceil(row_count(gradients.training_rows) / batch_rows)
        drawn = batches(gradients.training_rows, batch_rows, seed, chances)
        some = gradients.sample if gradients.is_stream else islice(drawn, count)
        steering = torch.from_numpy(gradients.cut.steering)
        spread = steering[:: len(steering) // batch_rows + 1]
        unseen = take(gradients.judging_rows.dataset, spread) if len(spread) else None
        return fit_of(gradients.objective, model, some, least_rows, unseen=unseen)
    return None


class TaskSource:
    """A `member.Source`. No loop is handed anything, so its generators only return."""

    def __init__(self, gradients: TaskGradients, model: nn.Module, site: int, metric: Metric | None) -> None:
        self._gradients, self.shift = gradients, gradients.shift
        self._is_balanced = metric is not None and metric.name == "balanced_accuracy"
        self._model, self._site = model, site
        self._batches: Iterator[Any] | None = None
        self._chances: Tensor | None = None
        self._batch_rows = self._visit = 0

    @cached_property
    def classes(self) -> dict[int, int]:
        counts = [] if self._labels is None else self._labels.bincount().tolist()
        return {label: rows for label, rows in enumerate(counts) if rows}

    def on_error(self, cause: Exception | str) -> None:
        self._gradients.on_error(cause)

    def begin_pass(self, steering: Steering, rows: int) -> int:
        gradients = self._gradients
        if not (rows := min(rows, row_count(gradients.training_rows))):
            return 0
        count, self._batch_rows = gradients.batching(rows)
        self._visit = visit_of(steering)
        has_worths = self._labels is not None and max(self.classes) < len(steering.worths)
        if self._batches is None or has_worths:
            seed = self._site, self._visit  # a restart draws other rows
            self._chances = torch.tensor(steering.worths)[self._labels] if has_worths else None
            sampled = gradients.sample.others()
            self._batches = sampled or batches(gradients.training_rows, self._batch_rows, seed, self._chances)
        return count * self._batch_rows

    def backward(self) -> Generator[Any, None, Loss]:
        yield from ()
        assert self._batches is not None
        try:
            loss = self._gradients.backward(next(self._batches))
        except Exception as error:
            self._batches = None  # the error may have ended the iterator
            self.on_error(error)
            return Loss()
        return Loss(loss * self._batch_rows, self._batch_rows)

    def steering_loss(self) -> Generator[Any, None, Loss]:
        yield from ()
        gradients = self._gradients
        self._model.eval()
        with torch.no_grad():
            total, count = gradients.withheld_loss()
        rows = sum(map(rows_in, gradients.sample)) or count
        return Loss(total / count * rows, rows) if count else Loss()

    def fit(self, least_rows: int) -> Generator[Any, None, Fit | None]:
        yield from ()
        seed = self._visit, self._site
        found = task_fit(self._gradients, self._model, least_rows, seed, self._batch_rows, self._chances)
        return found and replace(found, visit=self._visit)

    @cached_property
    def _labels(self) -> Tensor | None:
        """Of the rows that train, if all classes are to count alike. A task's own loss may see to that already."""
        gradients = self._gradients
        if self._is_balanced and gradients.task.loss is None and not gradients.is_stream:
            with suppress(Exception):  # the batches report what is wrong with the rows
                return labels_of(gradients.training_rows).long() if gradients.objective.kind == "classes" else None
        return None
