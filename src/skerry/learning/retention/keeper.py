"""Adds the gradient of `matching` to whatever gradient a task or a loop has left.

It needs nothing of their loss but its size, which it measures against cross-entropy on the same rows. Whatever trains a
model calls `see` and `add_gradient`, which do nothing unless the model was given to `keep`.
"""

import math
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Any, TypeVar

import numpy as np
import torch
from torch import Tensor, nn

from skerry.data.batches import for_model
from skerry.data.devices import is_device_error, tolerated
from skerry.data.nested import leaves, with_leaves
from skerry.errors import BadInput
from skerry.formats.lineage import Inheritance
from skerry.learning.retention.census import Census
from skerry.learning.retention.matching import Losses, Matching
from skerry.learning.retention.numbering import Numbering
from skerry.learning.retention.odds import Reading, labels_in, reading_of, scores_in
from skerry.learning.retention.twin import Call, Inputs, Twin
from skerry.tasks.conversion import converted_for, readings_of
from skerry.tasks.undo import random_state_kept

WEIGHT, PASS_WEIGHT = 0.14, 0.07  # of one scarce class's odds against cross-entropy, in a step and in a pass
MEASURE_EVERY, SIZE_MEMORY = 8, 0.95  # in steps, and from one measurement to the next
LONGEST, TYPICAL_STEPS = 0.75, 200  # in typical gradients of the task. A longer one drowns what is left to learn
FIRST_STEPS = 200  # over which that bound grows from 0. The task's gradient is then long, with all that is new
DEFENCE = 3.0  # more of those, where the task's whole gradient is a push against a scarce class
IN_PASSES = 4.0  # times the whole added gradient. At 1 the passes lose absent flags: journal/forgetting.md
MOST_ERRORS_IN_A_ROW, RETRY_EVERY = 8, 64  # after so many it says so, and tries only one batch of so many
NO_LABELS = 'no tensor of a batch fits the outputs as their labels. Put them last, or in a dict with the key "labels"'

Batch = TypeVar("Batch")

_KEEPER = "_skerry_keeper"  # an attribute of the model


def keep(model: nn.Module, parent: Callable[[], nn.Module], rows: int, sites: int, seed: int = 0) -> "Keeper":
    """Before the mixer is built. `parent` builds a model like this one, with the run's initial weights."""
    inherited = layout.inheritance if (layout := converted_for(model)) else Inheritance()
    keeper = vars(model)[_KEEPER] = Keeper(model, parent, Census(rows, sites, inherited.taught), seed, inherited)
    model.register_forward_pre_hook(_note_call, with_kwargs=True, prepend=True)
    model.register_forward_hook(_note_outputs)
    return keeper


def let_go(model: nn.Module) -> None:
    vars(model).pop(_KEEPER, None)
    if getattr(vars(model).get("forward"), "func", None) is _noted_forward:
        del model.forward


def census_of(model: nn.Module) -> Census | None:
    return keeper.census if (keeper := vars(model).get(_KEEPER)) else None


def see(model: nn.Module, batch: Batch) -> Batch:
    """Each batch that trains, before it does, and never one that is withheld. Returns it."""
    if (keeper := vars(model).get(_KEEPER)) and not keeper.is_off:
        keeper.given, keeper.whole, keeper.call = batch, with_leaves(batch, leaves(batch)), None
        keeper.outputs = []
    return batch


def add_gradient(model: nn.Module, *, is_step: bool = False) -> None:
    """Once the last batch has left its gradient in the model.

    That of a site's own step is bounded. A pass adds up many, so their noise does no harm, and a bound would.
    """
    if (keeper := vars(model).get(_KEEPER)) and keeper.given is not None:
        keeper.add_gradient(is_step)


def _note_call(model: nn.Module, args: Any, kwargs: Any) -> None:
    """A loop or a loss may change a batch before the model gets it."""
    if torch.compiler.is_compiling() or not torch.is_grad_enabled():
        return
    if keeper := vars(model).get(_KEEPER):
        keeper.watch()
    if keeper and keeper.call is None and (labels := labels_in(keeper.batch)) is not None:
        if not any(isinstance(each, Tensor) and each.shape[:1] == labels.shape[:1] for each in leaves((args, kwargs))):
            return
        keeper.call = with_leaves((args, kwargs), (_copied(each, model) for each in leaves((args, kwargs))))


def _note_outputs(model: nn.Module, _: Any, outputs: Any) -> None:
    """Those of the noted call, and later their gradient, which shows what the loss has made of the labels."""
    if torch.compiler.is_compiling() or not torch.is_grad_enabled():
        return
    if (keeper := vars(model).get(_KEEPER)) and keeper.given is not None and keeper.call and not keeper.outputs:
        with tolerated(), torch._C.DisableTorchFunction():
            if (scores := scores_in(outputs)) is not None and scores.requires_grad:
                keeper.outputs.append(scores.detach())
                scores.register_hook(keeper.outputs.append)  # type: ignore[no-untyped-call]


def _noted_forward(model: nn.Module, /, *args: Any, **kwargs: Any) -> Any:
    """For a loss that calls `forward` itself, which runs no hook."""
    _note_call(model, args, kwargs)
    _note_outputs(model, args, outputs := type(model).forward(model, *args, **kwargs))
    return outputs


def _copied(leaf: object, model: nn.Module) -> object:
    if not isinstance(leaf, Tensor):
        return leaf
    is_autocast = leaf.is_floating_point() and torch.is_autocast_enabled(leaf.device.type)
    return leaf.detach().to(next(model.parameters()).dtype if is_autocast else leaf.dtype, copy=True)


@dataclass(eq=False)
class Keeper:
    """`on_error` hears why it keeps failing."""

    model: nn.Module
    parent: Callable[[], nn.Module]
    census: Census
    seed: int
    inherited: Inheritance
    on_error: Callable[[Exception], None] = lambda _: None
    given: Any = None  # the very batch that the loop or the loss has
    whole: Any = None  # and all that it held at first
    call: Call | None = None
    outputs: list[Tensor] = field(default_factory=list)  # of that call, and then their gradients
    is_off: bool = False  # as it is for quantities

    def __post_init__(self) -> None:
        self._matching: Matching | None = None
        self._twin: Twin | None = None
        self._numbering = Numbering()
        self._errors_in_a_row = self._steps = 0
        self._mean_square = (
            0.0  # of the length of the task's gradient, which a rare fault raises as it shakes the model
        )
        self._is_due, self._is_watched = True, False
        self._errors = np.zeros(2)
        self._sizes = np.zeros(2)  # of recent gradients: the task's or the loop's, and those of cross-entropy

    def __reduce__(self) -> tuple[type[None], tuple[()]]:
        """A copy of the model, such as a loop's running average, has no keeper."""
        return type(None), ()

    @property
    def batch(self) -> Any:
        """As the loop or the loss has changed it, but with whatever they have popped from it."""
        if isinstance(self.given, Mapping):
            return {**self.whole, **self.given}
        return self.given if len([*leaves(self.given)]) == len([*leaves(self.whole)]) else self.whole

    def state_dict(self) -> dict[str, Any]:
        return self.census.state_dict() | {"steps": self._steps, "mean_square": self._mean_square}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self.census.load_state_dict(state)
        self._steps, self._mean_square = state["steps"], state["mean_square"]

    def watch(self) -> None:
        """The model's calls are heard of from now on. Any earlier rows were the batch's, which it may never meet."""
        if not self._is_watched:
            self._is_watched, self._matching = True, None
            self._errors, self._sizes = np.zeros(2), np.zeros(2)

    def add_gradient(self, is_step: bool) -> None:
        if not (trained := [each for each in self.model.parameters() if each.grad is not None]):
            return
        batch, call, self.given, self.whole = self.batch, self.call, None, None
        if not self._is_watched and "forward" not in vars(self.model):
            self.model.forward = partial(_noted_forward, self.model)
        if self._errors_in_a_row >= MOST_ERRORS_IN_A_ROW and self._errors_in_a_row % RETRY_EVERY:
            self._errors_in_a_row += 1
            return
        try:
            # Whatever watches a loop's own functions must not take these for its loss.
            with torch.enable_grad(), torch.compiler.set_stance("force_eager"), torch._C.DisableTorchFunction():
                if (losses := self._losses(batch, call, WEIGHT if is_step else PASS_WEIGHT)) is not None:
                    self._add(losses, trained, is_step)
            self._errors_in_a_row = 0
        except Exception as error:
            if is_device_error(error):
                raise
            self._errors_in_a_row += 1
            if self._errors_in_a_row == MOST_ERRORS_IN_A_ROW:
                self.on_error(error)

    def _losses(self, batch: Any, call: Call | None, weight: float) -> Losses | None:
        if (labels := labels_in(batch)) is None:
            if self._matching is None or self.inherited.has_classes:
                self._take_for_quantities()
            return None
        if self.inherited.has_quantities and labels.is_floating_point() and labels.nan_to_num().frac().any():
            self._take_for_quantities()
            return None
        rows = Inputs(call or (for_model(batch[:-1], self.model), {}), len(labels))
        if self._matching and self._matching.reading.is_refuted(labels):
            self._matching = None
        if self._matching is None and len(labels) > 1:
            with random_state_kept(), torch._C._EnableTorchFunction():  # by which its check turns dropout off
                self._twin = twin = self._twin or Twin(self.parent(), self.model)
            if not (reading := reading_of(twin.child(rows, 0), batch, rows.call)):
                self._take_for_quantities()
                return None
            self._matching = Matching(twin, reading, self.census, self.seed, self.inherited)
            readings_of(self.model).keeps_classes = True
        if self._matching:
            labels = self._as_in_the_loss(labels, self._matching.reading)
        if self._matching and (truths := self._matching.reading.truths(labels)) is not None:
            return self._matching.losses(rows, labels, truths, weight)
        if self._matching:
            self._take_for_quantities()
        return None

    def _as_in_the_loss(self, labels: Tensor, reading: Reading) -> Tensor:
        if reading.has_flags or reading.is_one_hot:
            return labels
        if len(self.outputs) > 1:
            with tolerated():
                self._numbering.see(reading, labels, self.outputs[0], self.outputs[-1])
        self.census.renumber(self._numbering.is_changed)
        return self._numbering.applied(labels)

    def _take_for_quantities(self) -> None:
        """Unless the parent is known to have classes. Then it is this batch that is odd."""
        if self.inherited.has_classes:
            raise BadInput(NO_LABELS)
        self.is_off, self._matching, self._twin = True, None, None
        readings_of(self.model).keeps_classes = False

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
