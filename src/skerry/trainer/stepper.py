"""One batch of a task's training. A row that breaks a batch is found and left out, and the rest are trained on."""

from collections.abc import Collection
from typing import Any

from torch import Tensor, nn

from skerry.data.batches import Data, for_model, skipped_rows, whole_index
from skerry.data.devices import is_device_error
from skerry.data.sifting import NOT_FINITE, Cause, Drawn
from skerry.data.skipping import without_locals
from skerry.errors import RunFailed
from skerry.learning.gradient_mean import GradientMean
from skerry.learning.recipe import Recipe
from skerry.trainer.buffer_undo import BufferUndo

MOST_ERRORS_IN_A_ROW = 4  # of batches; past this, the trainer fails and is started again
MOST_NOT_FINITE = 128  # likewise, of batches that had no finite row, on finite weights


class Stepper:
    def __init__(self, model: nn.Module, recipe: Recipe, data: Data, changing: Collection[str] = ()) -> None:
        self.skipped = skipped_rows(data)
        self.last_cause: Exception | str = ""  # of a batch that was skipped whole
        self.mean = GradientMean(model.parameters())
        self._model, self._recipe, self._data = model, recipe, data
        self._buffers = BufferUndo(model, changing)
        self._errors_in_a_row = self._not_finite_in_a_row = 0

    def add(self, indexes: Tensor, batch: Any) -> float | None:
        """Add the batch's gradient to the mean, and return its loss. None means that none of it could be used."""
        if batch is None:
            self.last_cause = self.skipped.last_cause
            return None
        outcome = self._try(batch, self.mean)
        if (
            not isinstance(outcome, float)
            and (rest := self._without_bad_rows(Drawn.of(self._data, indexes))) is not None
        ):
            outcome = self._try(rest, self.mean)
        self._errors_in_a_row = self._errors_in_a_row + 1 if isinstance(outcome, Exception) else 0
        if isinstance(outcome, Exception) and self._errors_in_a_row >= MOST_ERRORS_IN_A_ROW:
            raise outcome
        is_stuck = outcome == NOT_FINITE and self._has_finite_weights()
        self._not_finite_in_a_row = self._not_finite_in_a_row + 1 if is_stuck else 0
        if self._not_finite_in_a_row >= MOST_NOT_FINITE:
            raise RunFailed(f"for {MOST_NOT_FINITE} batches in a row, {NOT_FINITE}")
        if not isinstance(outcome, float):
            self.last_cause = outcome
        return outcome if isinstance(outcome, float) else None

    def update(self, progress: float) -> None:
        if self.mean.release():
            self._recipe.update(progress)

    def _has_finite_weights(self) -> bool:
        """Others are rolled back. Masks may be infinite."""
        return not any(weight.isnan().any() for weight in self._model.parameters())

    def _without_bad_rows(self, drawn: Drawn) -> Any:
        """None if all rows fail or none does. The fault then lies with the model, or with the batch as a whole."""

        def attempt(batch: Any) -> Cause | None:
            outcome = self._try(batch, GradientMean(self._model.parameters()))
            return None if isinstance(outcome, float) else outcome

        for number, cause in (faults := drawn.faults(attempt)).items():
            self.skipped.add(whole_index(self._data, number), cause)
        return drawn.without(faults).batch if faults else None

    def _try(self, batch: Any, mean: GradientMean) -> float | str | Exception:
        """The loss, or why there is none. Only a batch that is trained on leaves its mark on the model's buffers."""
        self._buffers.remember()
        outcome: float | str | Exception = NOT_FINITE
        try:
            loss = self._recipe.backward(for_model(batch, self._model))
            if loss.isfinite() and mean.add():
                outcome = loss.item()
        except Exception as error:
            if is_device_error(error):
                raise
            outcome = without_locals(error)
        if mean is not self.mean or not isinstance(outcome, float):
            self._model.zero_grad()
            self._buffers.undo()
        return outcome
