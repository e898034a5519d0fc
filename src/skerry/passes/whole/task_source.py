"""The batches on which a site with a task takes its whole passes."""

import math
import zlib
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, nullcontext, suppress
from itertools import islice
from typing import Any

import msgspec
import torch
from msgspec.structs import replace
from torch import Tensor, nn

from skerry.data.batches import for_model, row_count, take
from skerry.data.devices import tolerated
from skerry.data.nested import rows_in
from skerry.data.sifting import Drawn
from skerry.errors import BadInput
from skerry.formats.class_shares import Unrecorded
from skerry.formats.plan import Kind
from skerry.formats.score import Metric
from skerry.merge.align.contradiction import Finding, Fit
from skerry.merge.align.whole.steering import Loss, Steering
from skerry.passes.source.fit import task_fit
from skerry.passes.source.private_trial import PrivateTrial
from skerry.passes.source.rows import draws, labels_of
from skerry.passes.source.task_gradients import TaskGradients
from skerry.passes.whole.choosing import Batch, Pool, is_mean_of_rows, weighted
from skerry.tasks.scoring import evaluating

TRIED_ROWS = 64  # on which a step is tried
COMPARED_ROWS = 128  # drawn by their worths, on which a view is set beside the average

Taken = tuple[float | None, int]  # a batch's loss if it gave a gradient, and its rows that were skipped
Watch = Callable[[], AbstractContextManager[None]]


def visit_of(steering: Steering) -> int:
    return zlib.crc32(msgspec.msgpack.encode(steering))


class TaskSource:
    """A site's rows, for a `Member`."""

    def __init__(self, gradients: TaskGradients, model: nn.Module, site: int, metric: Metric | None) -> None:
        self._gradients, self.shift = gradients, gradients.shift
        self._is_balanced = metric is not None and metric.name == "balanced_accuracy"
        self._model, self._site = model, site
        self._batches: Iterator[tuple[Drawn, Any]] | None = None
        self._chosen: list[Batch] = []
        self._chances: Tensor | None = None
        self._classes: dict[int, int] | None = None
        self._labels: Tensor | None = None
        self._batch_rows, self._visit, self._progress = 0, 0, 0.0
        self._compared: list[Any] = []
        self._trial = PrivateTrial(gradients)
        self._finding: Finding | None = None

    @property
    def classes(self) -> dict[int, int]:
        """Labels that cannot be read are tried again, and meanwhile the site sends no gradient."""
        try:
            self._classes = self._counted() if self._classes is None else self._classes
        except Exception as error:
            self.on_error(error)
        return self._classes or {}

    @property
    def unrecorded(self) -> Unrecorded:
        return self._gradients.unrecorded

    @property
    def kind(self) -> Kind | None:
        with tolerated():
            return self._gradients.objective.kind
        return None

    def on_error(self, cause: Exception | str) -> None:
        self._gradients.on_error(cause)

    def begin_pass(self, steering: Steering, rows: int) -> int:
        """Returns how many of these rows it can give."""
        gradients, classes = self._gradients, self.classes
        if self._classes is None or not (rows := min(rows, row_count(gradients.training_rows))):
            return 0
        count, self._batch_rows = gradients.batching(rows)
        self._visit, self._progress, self._compared = visit_of(steering), steering.furthest, []
        self._finding = steering.left_out.get(self._site)
        has_worths = bool(classes) and max(classes) < len(steering.worths)
        self.shift.is_drawn = has_worths
        self._chosen = self._chosen if has_worths == (self._chances is not None) else []
        if self._batches is None or has_worths:
            seed = self._site, self._visit  # a restart draws other rows
            self._chances = torch.tensor([*steering.worths, 0])[self._labels] if has_worths else None
            self._batches = draws(gradients.training_rows, self._batch_rows, seed, self._chances)
        return count * self._batch_rows

    def backward(self, watched: Watch | None = None) -> Loss:
        """Leaves a batch's gradient in `.grad`. No rows if it failed, and NaN if its loss cannot show overfitting.

        Within `watched`, the model gets a batch of the site's own mix, also if the gradient's rows are chosen.
        """
        assert self._batches is not None
        try:
            if not (found := self._chosen_gradient(self._batches, watched)):
                with (watched or nullcontext)():
                    found = self._gradients.next_gradient(self._batches)
        except Exception as error:
            self._batches = None  # reading has failed, which may have ended the iterator
            self.on_error(error)
            return Loss()
        loss, skipped = found
        rows = 0 if loss is None else max(1, self._batch_rows - skipped)
        return Loss((loss or 0.0) * rows, rows)

    def choose(self, rows: int, pool: int, has_time: Callable[[], bool]) -> Loss:
        """That many for the next pass, from up to `pool` times as many. Returns the pool's loss if any were chosen."""
        gradients, size, self._chosen = self._gradients, self._batch_rows, []
        if pool == 1 or not (draws := self._batches):
            return Loss()
        batches, data = max(1, round(rows / size)), gradients.training_rows
        with tolerated(), evaluating(self._model):
            kind, is_own = gradients.objective.kind, gradients.objective.own_loss is not None
            most = min(pool * batches, row_count(data) // size)
            if not kind or (most <= batches and (is_own or kind != "classes")):
                return Loss()
            self._batches = None  # reading may fail, and end the iterator
            scored, self._batches = Pool.scored(data, draws, gradients.row_losses, most, has_time), draws
            if not scored or (is_own and scored.has_gaps):  # such a loss may learn from rows without a target
                return Loss()
            chosen = scored.chosen(batches, size, (self._site, self._visit), kind, self._progress, is_own)
            loss = self._own_loss(scored, chosen[0]) if is_own and chosen else scored.loss
            self._chosen = chosen if loss.rows else []
        return loss if self._chosen else Loss()

    def steering_loss(self) -> Loss:
        gradients = self._gradients
        self._model.eval()
        with torch.no_grad():
            total, count = gradients.withheld_loss()
        return Loss(total, count) if count else Loss()

    def drawn_loss(self) -> Loss:
        """On rows that train, drawn by their worths, and the same until the next pass. No rows if it draws none so."""
        gradients, rows = self._gradients, min(self._batch_rows, COMPARED_ROWS)
        if self._chances is None:
            return Loss()
        with tolerated(), evaluating(self._model):
            drawn = draws(gradients.training_rows, rows, (self._visit, self._site, 1), self._chances)
            usable = (gradients.usable(each) for each, _ in islice(drawn, COMPARED_ROWS // rows))
            batches = self._compared = self._compared or [each for each in usable if each is not None]
            return Loss(sum(rows_in(each) * gradients.scored(each) for each in batches), sum(map(rows_in, batches)))
        return Loss()

    def fit(self, least_rows: int) -> Fit | None:
        seed = self._visit, self._site
        found = task_fit(self._gradients, self._model, least_rows, seed, self._batch_rows, self._chances)
        self._trial.clears(self._finding, least_rows, self._chances)
        return self._trial.added_to(found and replace(found, visit=self._visit))

    def some_rows(self) -> Any:
        """A batch for the model, of the same rows each time."""
        gradients = self._gradients
        drawn = draws(gradients.training_rows, gradients.batching(TRIED_ROWS)[1], [0], None)
        return for_model(gradients.usable(next(drawn)[0]), self._model)

    def _own_loss(self, pool: Pool, chosen: Batch) -> Loss:
        """On a batch of the pool. No rows unless weights can make up for the choice."""
        gradients, data = self._gradients, self._gradients.training_rows
        if not is_mean_of_rows(gradients.scored, Drawn.of(data, chosen.numbers), chosen.weights):
            return Loss()
        rows = len(numbers := pool.numbers[: self._batch_rows])
        return Loss(rows * gradients.scored(take(data, numbers)), rows)

    def _chosen_gradient(self, draws: Iterator[tuple[Drawn, Any]], watched: Watch | None) -> Taken | None:
        """The loss of such rows says nothing of the others."""
        if not self._chosen:
            return None
        gradients, (numbers, weights) = self._gradients, self._chosen.pop()
        drawn = Drawn.of(gradients.training_rows, numbers)
        with weighted(gradients, self._model, weights):
            loss, skipped = gradients.next_gradient(iter([(drawn, drawn.batch)]))
        if loss is not None and watched:
            _, plain = next(draws)
            with tolerated(), watched():
                gradients.scored(plain)
        return None if loss is None else (math.nan, skipped)

    def _counted(self) -> dict[int, int]:
        """The rows that train, if all classes are to count alike. A task's own loss may see to that already."""
        gradients = self._gradients
        if self._is_balanced and gradients.task.loss is None:
            with suppress(BadInput):  # there are several labels a row
                if gradients.objective.kind == "classes":
                    self._labels = labels_of(gradients.training_rows, gradients.objective).long()
        counts = [] if self._labels is None else self._labels[self._labels >= 0].bincount().tolist()
        return {label: rows for label, rows in enumerate(counts) if rows}
