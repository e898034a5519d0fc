"""Adds the gradient of `matching` to whatever gradient a task or a loop has left.

The contract gives the inputs and the labels. Of the loss it needs only its size,
 which it measures against cross-entropy on the same rows. Whatever trains a model calls `see` and `add_gradient`,
which do nothing unless the model was given to `keep`.
"""

import math
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from typing import Any, TypeVar

import numpy as np
import torch
from torch import Tensor, nn

from skerry.data.batches import for_model
from skerry.data.devices import is_device_error
from skerry.data.nested import leaves, with_leaves
from skerry.formats.lineage import Inheritance
from skerry.learning.retention.census import Census
from skerry.learning.retention.matching import Losses, Matching
from skerry.learning.retention.odds import Reading
from skerry.learning.retention.twin import Inputs, Twin
from skerry.tasks.conversion import converted_for, readings_of
from skerry.tasks.objective import Objective
from skerry.tasks.undo import random_state_kept

WEIGHT, PASS_WEIGHT = 0.14, 0.07  # of one scarce class's odds against cross-entropy, in a step and in a pass
MEASURE_EVERY, SIZE_MEMORY = 8, 0.95  # in steps, and from one measurement to the next
LONGEST, TYPICAL_STEPS = 0.75, 200  # in typical gradients of the task. A longer one drowns what is left to learn
FIRST_STEPS = 200  # over which that bound grows from 0. The task's gradient is then long, with all that is new
DEFENCE = 3.0  # more of those, where the task's whole gradient is a push against a scarce class
IN_PASSES = 4.0  # times the whole added gradient. At 1 the passes lose absent flags: journal/forgetting.md
MOST_ERRORS_IN_A_ROW, RETRY_EVERY = 8, 64  # after so many it says so, and tries only one batch of so many

Batch = TypeVar("Batch")

_KEEPER = "_skerry_keeper"  # an attribute of the model


def keep(
    model: nn.Module,
    parent: Callable[[], nn.Module],
    meaning: Callable[[Any], Objective],
    rows: int,
    sites: int,
    seed: int = 0,
) -> "Keeper":
    """Before the mixer is built. `parent` builds a model like this one, with the run's initial weights.

    `meaning` gives the task's objective for a batch.
    """
    inherited = layout.inheritance if (layout := converted_for(model)) else Inheritance()
    keeper = vars(model)[_KEEPER] = Keeper(
        model, parent, meaning, Census(rows, sites, inherited.taught), seed, inherited
    )
    return keeper


def let_go(model: nn.Module) -> None:
    vars(model).pop(_KEEPER, None)


def census_of(model: nn.Module) -> Census | None:
    return keeper.census if (keeper := vars(model).get(_KEEPER)) else None


def see(model: nn.Module, batch: Batch) -> Batch:
    """Each batch that trains, before it does, and never one that is withheld. Returns it."""
    if (keeper := vars(model).get(_KEEPER)) and not keeper.is_off:
        copies = (each.detach().clone() if isinstance(each, Tensor) else each for each in leaves(batch))
        keeper.batch = with_leaves(batch, copies)  # a loss may pop its labels, and a model may work in place
    return batch


def add_gradient(model: nn.Module, *, is_step: bool = False) -> None:
    """Once the last batch has left its gradient in the model.

    That of a site's own step is bounded. A pass adds up many, so their noise does no harm, and a bound would.
    """
    if (keeper := vars(model).get(_KEEPER)) and keeper.batch is not None:
        keeper.add_gradient(is_step)


@dataclass(eq=False)
class Keeper:
    """`on_error` hears why it keeps failing."""

    model: nn.Module
    parent: Callable[[], nn.Module]
    meaning: Callable[[Any], Objective]
    census: Census
    seed: int
    inherited: Inheritance
    on_error: Callable[[Exception], None] = lambda _: None
    batch: Any = None  # whose gradient is being taken
    is_off: bool = False  # as it is for quantities

    def __post_init__(self) -> None:
        self._matching: Matching | None = None
        self._errors_in_a_row = self._steps = 0
        self._mean_square = (
            0.0  # of the length of the task's gradient, which a rare fault raises as it shakes the model
        )
        self._is_due = True
        self._errors = np.zeros(2)
        self._sizes = np.zeros(2)  # of recent gradients: the task's or the loop's, and those of cross-entropy

    def __reduce__(self) -> tuple[type[None], tuple[()]]:
        """A copy of the model, such as a loop's running average, has no keeper."""
        return type(None), ()

    def state_dict(self) -> dict[str, Any]:
        return self.census.state_dict() | {"steps": self._steps, "mean_square": self._mean_square}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self.census.load_state_dict(state)
        self._steps, self._mean_square = state["steps"], state["mean_square"]

    def add_gradient(self, is_step: bool) -> None:
        if not (trained := [each for each in self.model.parameters() if each.grad is not None]):
            return
        batch, self.batch = self.batch, None
        if self._errors_in_a_row >= MOST_ERRORS_IN_A_ROW and self._errors_in_a_row % RETRY_EVERY:
            self._errors_in_a_row += 1
            return
        try:
            # Whatever watches a loop's own functions must not take these for its loss.
            with torch.enable_grad(), torch.compiler.set_stance("force_eager"), torch._C.DisableTorchFunction():
                if (losses := self._losses(batch, WEIGHT if is_step else PASS_WEIGHT)) is not None:
                    self._add(losses, trained, is_step)
            self._errors_in_a_row = 0
        except Exception as error:
            if is_device_error(error):
                raise
            self._errors_in_a_row += 1
            if self._errors_in_a_row == MOST_ERRORS_IN_A_ROW:
                self.on_error(error)

    def _losses(self, batch: Any, weight: float) -> Losses | None:
        if (objective := self.meaning(batch)).kind not in ("classes", "flags"):
            self.is_off = True
            return None
        args, kwargs, labels = objective.parts(for_model(batch, self.model))
        rows = Inputs((args, kwargs), len(labels))
        if self._matching is None and len(labels) > 1:
            with random_state_kept(), torch._C._EnableTorchFunction():  # by which its check turns dropout off
                twin = Twin(self.parent(), self.model)
            reading = Reading.of(objective, twin.child(rows, 0))
            self._matching = Matching(twin, reading, self.census, self.seed, self.inherited)
            readings_of(self.model).keeps_classes = True
        matching = self._matching
        return matching.losses(rows, matching.reading.truths(labels), weight) if matching else None

    def _add(self, losses: Losses, weights: Sequence[Tensor], is_step: bool) -> None:
        own = _length(each.grad for each in weights)
        self._is_due |= self._steps % MEASURE_EVERY == 0 or not self._sizes.all()
        if self._is_due and not readings_of(self.model).is_far:  # or else its gradient may have been clipped
            self._is_due = False
            plain = torch.autograd.grad(losses.plain(), weights, retain_graph=True, allow_unused=True)
            sizes = np.array([own, _length(plain)])
            self._sizes = SIZE_MEMORY * self._sizes + sizes if np.isfinite(sizes).all() else self._sizes
        self._steps += 1
        if math.isfinite(own):
            self._mean_square += (own**2 - self._mean_square) / min(self._steps, TYPICAL_STEPS)
        size = self._sizes[0] / self._sizes[1] if self._sizes.all() else 1.0
        added = torch.autograd.grad(losses.keeping * size, weights, allow_unused=True)
        if not 0 < (length := _length(added)) < math.inf:
            return
        self._errors += (losses.errors.cpu().numpy() - self._errors) / TYPICAL_STEPS
        bound = LONGEST * min(1, self._steps / FIRST_STEPS) + DEFENCE * self._errors[0] / (self._errors[1] or 1)
        share = min(1.0, bound * math.sqrt(self._mean_square) / length) if is_step else IN_PASSES
        for weight, gradient in zip(weights, added, strict=True):
            if gradient is not None and weight.grad is not None:
                weight.grad.add_(gradient, alpha=share)


def _length(gradients: Iterable[Tensor | None]) -> float:
    values = (each.coalesce().values() if each.is_sparse else each for each in gradients if each is not None)
    return float(torch.stack([torch.linalg.vector_norm(each.float()) for each in values]).norm())
