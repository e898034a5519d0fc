"""The gradients and withheld losses that a site with a task gives to passes of either kind."""

import math
from collections.abc import Callable, Collection, Iterator
from functools import cached_property, partial
from itertools import islice
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.utils.data import Subset

from skerry.data.batches import Data, for_model, row_count, shuffled, take
from skerry.data.devices import tolerated
from skerry.data.nested import rows_in
from skerry.data.sifting import NOT_FINITE, Cause, Drawn, Faults, cause_of, unusable, with_draw
from skerry.formats.class_shares import MOST_EXACT, Present, Unrecorded
from skerry.learning.gradient_mean import are_finite
from skerry.learning.kept import Keeping
from skerry.learning.statistics.balance import pooled_mix
from skerry.passes.source.absent_classes import loss_without_the_absent
from skerry.passes.source.class_shift import ClassShift
from skerry.passes.source.modes import set_modes
from skerry.tasks.conversion import in_spreads
from skerry.tasks.loading import SiteInfo, Task
from skerry.tasks.objective import Objective, are_known
from skerry.tasks.undo import modes_kept, random_state_kept
from skerry.validation.labels import stated_labels
from skerry.validation.reading import Indexes
from skerry.validation.split import Cut, Withholding

PARTS = 32  # of a site's withheld rows, whose losses show how sure their mean is
MOST_FAILURES = 8  # batches in a row of which no row can be used, before a site gives up on one gradient


class TaskGradients:
    """`data` is all of the site's rows, of which it must train only on `training_rows`.

    The loss is the task's own or the plain one, which is calibrated for the pooled rows, unless the fleet finds that
    the task wants it adjusted. No batch has more than `batch_rows`. A row that breaks one goes to `on_error`.
    """

    def __init__(
        self,
        task: Task,
        model: nn.Module,
        data: Data,
        site: SiteInfo,
        batch_rows: int = 256,
        withholding: Withholding | None = None,
        cut: Cut | None = None,
        keeping: Keeping | None = None,
    ) -> None:
        cut = cut or (withholding or Withholding(site)).cut(data, partial(stated_labels, data, task.meaning))
        self.own_rows, self.own_training_rows = row_count(data), cut.training(data)  # without those of earlier months
        data, self.cut, self.problem, self._store = (keeping or Keeping()).added_to(data, cut, task)
        self.task, self.model, self.data, self.site, self._batch_rows = task, model, data, site, batch_rows
        self.training_rows = self.cut.training(data)
        self._unsteering: Faults | None = None  # found once, so that the same rows steer at every model
        self._tries = MOST_FAILURES  # only one after all have failed, since the whole fleet's pass waits for them
        self._unjudged: Collection[int] = ()
        self.judging_rows = Subset(data, self.cut.evenly.tolist())
        self.doubt = self.cut.doubt
        self.shift = ClassShift(task, model, self.cut.counted(data) if len(self.cut.more) else data)
        self.on_error: Callable[[Exception | str], None] = lambda _: None

    def keep_rows(self) -> str | None:
        """Writes this run's file of kept rows, once. Returns why it cannot."""
        store, self._store = self._store, None
        return store() if store else None

    @property
    def unrecorded(self) -> Unrecorded:
        """The site's own part, if the loss needs the fleet's mix. Rows that cannot be read are tried again."""
        with tolerated():
            return self._unrecorded
        return ()

    @cached_property
    def _unrecorded(self) -> Unrecorded:
        task = self.task
        if task.loss is not None or not (task.is_balanced or task.has_any_class_anywhere):
            return ()
        if not (task.fleet_mix().shares and (recorded := task.recorded_without(self.site.name))):
            return ()
        with random_state_kept():
            shares = pooled_mix([self.training_rows], self.objective).shares[:MOST_EXACT]
        return tuple(each * self.own_rows / recorded for each in shares)

    def batching(self, rows: int) -> tuple[int, int]:
        """How many batches hold about that many rows, and the rows of each."""
        count = math.ceil(rows / self._batch_rows)
        return count, rows // count

    def backward(self, batch: Any) -> float:
        """Adds its gradient to `.grad`. Returns its loss."""
        with torch.enable_grad():
            torch.autograd.backward(loss := self._loss(batch, self.shift.present))
        return loss.item()

    def next_gradient(self, draws: Iterator[tuple[Drawn, Any]]) -> tuple[float | None, int]:
        """`backward` on the next batch that has usable rows, and the number of its others. Only reading raises."""
        loss = math.nan

        def attempt(batch: Any) -> Cause | None:
            nonlocal loss
            self.model.zero_grad()
            loss, gradients = self.backward(batch), (each.grad for each in self.model.parameters())
            is_sound = are_finite(each for each in gradients if each is not None)
            return None if is_sound and math.isfinite(loss) else NOT_FINITE

        for drawn, batch in islice(draws, self._tries):
            faults = Faults()
            if (cause := cause_of(attempt, batch)) is not None:
                self.on_error(cause)
                if (faults := drawn.faults(attempt)) and (rest := drawn.without(faults).batch) is not None:
                    cause = cause_of(attempt, rest)
            if cause is None:
                self._tries = MOST_FAILURES
                return loss, len(faults)
        self.model.zero_grad()
        self._tries = 1
        return None, 0

    def usable(self, drawn: Drawn) -> Any:
        """Its batch without the rows that the model cannot score, or None."""
        return None if (faults := unusable([drawn], self.fault_in)) is None else drawn.without(faults).batch

    def fault_in(self, batch: Any) -> Cause | None:
        return None if math.isfinite(self.scored(batch)) else NOT_FINITE

    def withheld_loss(self) -> tuple[float, int]:
        """Summed over the rows that steer the passes, with their number."""
        steering = self.cut.steering
        total, count = self._summed_loss(steering, self._unsteering or ())
        if self._unsteering is None and count and math.isfinite(total):
            self._unsteering = {}
        elif self._unsteering is None:
            with tolerated():  # they may be unreadable
                self._unsteering = unusable(self._draws(steering), self.fault_in)
                return self._summed_loss(steering, self._unsteering) if self._unsteering else (total, count)
        return total, count

    def leave_unjudged(self, numbers: Collection[int]) -> None:
        """Of the rows in `judging_draws`, until the next call."""
        self._unjudged = numbers
        self.judging_rows = Subset(self.data, [row for row in self.cut.evenly.tolist() if row not in numbers])

    def judging_draws(self) -> list[Drawn]:
        """All rows that may judge."""
        return self._draws(self.cut.judging)

    def judging_loss(self) -> tuple[float, int]:
        return self._summed_loss(self.cut.evenly, self._unjudged)

    def judging_parts(self) -> list[float]:
        """The loss of each few judging rows, or none if it needs whole batches. It may compare two rows."""
        with tolerated():
            size = max(2, math.ceil(row_count(self.judging_rows) / PARTS))
            parts = self._draws(self.cut.evenly, self._unjudged, size)
            return [self.scored(batch) for batch in _batches_of(parts)]
        return []

    @property
    def is_sampled(self) -> bool:
        """Whether the rows that judge may have trained."""
        return bool(self.doubt)

    @property
    def judging(self) -> Iterator[Any]:
        return _batches_of(self._draws(self.cut.evenly, self._unjudged))

    def weighted_judging(self, among: Collection[int]) -> Iterator[tuple[Any, Tensor]]:
        """Batches with more of the rare classes, each with its rows' weights."""
        kept = np.isin(self.cut.judging, list(among))
        rows, weights = torch.from_numpy(self.cut.judging[kept]), torch.from_numpy(self.cut.weights[kept])
        for some, their in zip(
            torch.split(rows, self._batch_rows), torch.split(weights, self._batch_rows), strict=True
        ):
            if len(some) and (batch := take(self.data, some)) is not None:
                if rows_in(batch) == len(some):
                    yield batch, their
                    continue
                for weight in torch.unique(their):  # so that it does not matter which rows cannot be used
                    if (batch := take(self.data, some[their == weight])) is not None:
                        yield batch, weight.repeat(rows_in(batch))

    @property
    def batches(self) -> Iterator[Any]:
        return shuffled(self.training_rows, min(self._batch_rows, row_count(self.training_rows)), (self.site.seed,))

    def _draws(self, rows: Indexes, without: Collection[int] = (), size: int = 0) -> list[Drawn]:
        """By default, of equal size."""
        if not (count := len(rows := rows[~np.isin(rows, list(without))])):
            return []
        size = size or math.ceil(count / math.ceil(count / self._batch_rows))
        return [Drawn.of(self.data, some) for some in torch.split(torch.from_numpy(rows), size)]

    def _summed_loss(self, rows: Indexes, without: Collection[int]) -> tuple[float, int]:
        draws = self._draws(rows, without)
        try:
            losses = [self.scored(batch) for batch in _batches_of(draws)]
        except Exception as error:
            self.on_error(error)
            return 0.0, 0
        count = sum(len(each.numbers) for each in draws) if losses else 0
        return count * sum(losses) / max(1, len(losses)), count

    def scored(self, batch: Any) -> float:
        """Some losses work only in training mode, with gradients."""
        with tolerated():
            return self._loss(with_draw(batch)[1]).item()
        with modes_kept(self.model), torch.enable_grad():
            set_modes(self.model, dropout=False)
            return self._loss(batch).item()

    def row_losses(self, batch: Any) -> Tensor:
        """NaN for a row without a target, which counts for nothing in a batch's loss."""
        with self.shift.applied(), in_spreads(self.model):
            losses = self.objective.row_losses(self.model, batch := for_model(batch, self.model))
        return losses.where(are_known(self.objective.targets(batch)).any(1), math.nan)

    @cached_property
    def objective(self) -> Objective:
        return self.task.objective(self.model, self.data)

    def _loss(self, batch: Any, present: Present = ()) -> Tensor:
        with self.shift.applied(), in_spreads(self.model):
            return loss_without_the_absent(self.objective, self.model, for_model(batch, self.model), present)


def _batches_of(draws: list[Drawn]) -> Iterator[Any]:
    return (batch for each in draws if (batch := each.batch) is not None)
