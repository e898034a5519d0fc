"""Gives an aligner the gradients of a site's rows, one round at a time, and measures how the model fits them."""

from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import Any

from msgspec.structs import replace

from skerry.data.batches import row_count
from skerry.data.sifting import Drawn, shuffled_draws
from skerry.learning.gradient_mean import UNSOUND
from skerry.merge.align.contradiction import Fit
from skerry.passes.sketched.aligner import Aligner
from skerry.passes.source.fit import task_fit
from skerry.passes.source.private_trial import PrivateTrial
from skerry.passes.source.task_gradients import TaskGradients


class Feeder:
    def __init__(self, gradients: TaskGradients) -> None:
        self.gradients, self._rows = gradients, 0
        self._batches: Iterator[tuple[Drawn, Any]] | None = None
        self._trial = PrivateTrial(gradients)

    def clears(self, aligner: Aligner, least_rows: int) -> bool:
        """Before `add_to`. Drops the aligner's finding if a private trial refutes it."""
        if is_cleared := self._trial.clears(aligner.finding, least_rows):
            aligner.finding = None
        return is_cleared

    def fit(self, number: int, least_rows: int) -> Fit | None:
        gradients = self.gradients
        found = task_fit(gradients, gradients.model, least_rows, (number, gradients.site.index))
        return self._trial.added_to(found and replace(found, visit=number))

    def add_to(self, aligner: Aligner, has_time: Callable[[], bool] = lambda: True) -> None:
        """This round's gradients: one batch, and more while the aligner wants them and there is time."""
        gradients = self.gradients
        if not (wanted := min(aligner.wanted_rows, row_count(gradients.training_rows))):
            return
        aligner.asks_to_adjust = bool(gradients.shift.vote)
        gradients.shift.adjust(aligner.adjusts, aligner.present, aligner.unrecorded)
        aligner.own_unrecorded = gradients.unrecorded
        with suppress(Exception):  # the batches below report what is wrong with the task
            aligner.expect_classes(gradients.objective.kind in ("classes", "flags"))
        count, rows = gradients.batching(wanted)
        if self._batches is None or self._rows != rows:
            self._rows, seed = rows, (gradients.site.seed, gradients.site.index, aligner.turn.number, aligner.round)
            self._batches = shuffled_draws(gradients.training_rows, rows, seed)
        gradients.model.zero_grad()
        for _ in range(count):
            try:
                loss, skipped = gradients.next_gradient(self._batches)
            except Exception as error:
                self._batches = None  # reading has failed, which may have ended the iterator
                return gradients.on_error(error)
            if loss is None:
                return
            if not aligner.add_gradient(max(1, self._rows - skipped), loss):
                gradients.on_error(UNSOUND)
            if not has_time():
                return

    def withheld_loss(self) -> tuple[float, int]:
        return self.gradients.withheld_loss()
