"""Follows every optimizer that steps the model in a user's own loop, whether or not `join` was told of it.

An optimizer skips a parameter that has no gradient, so hiding the gradients makes a step do nothing. So where one
update has several batches, `step()` only adds to a mean until the last.

An optimizer that wraps another is left alone. It may well need the gradients, and the inner one does the stepping.
"""

from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import Any

import torch
from torch import Tensor, nn
from torch.optim import LBFGS, Optimizer
from torch.optim.optimizer import register_optimizer_step_post_hook, register_optimizer_step_pre_hook

from skerry.data.nested import leaves
from skerry.learning.gradient_mean import GradientMean
from skerry.trainer.habits import Constraints, Rivalry

MOST_ACCUMULATED = 64  # batches; a loop that has not stepped by then is not waited for

Call = tuple[tuple[Any, ...], dict[str, Any]]


@dataclass
class _Watched:
    mean: GradientMean
    updates_made: int = 0
    hidden: dict[Tensor, Tensor | None] = field(default_factory=dict)  # the loop's own gradients, during a step


class OptimizerWatch:
    def __init__(self, model: nn.Module, named: Iterable[Optimizer] = ()) -> None:
        """A `named` optimizer keeps the same pace even if it trains something else, such as a critic."""
        self.rivalry, self.constraints = Rivalry(), Constraints(model)
        self.screens = False  # whether even a lone batch's gradient is checked, which makes a GPU wait
        self.skipped = False  # a gradient of the current batch was not finite, and was left out
        self.unstepped = 0  # batches since an optimizer last stepped
        self.before_step: Callable[[list[Tensor]], None] = lambda _: None  # gets parameters that have their gradients
        self.before_update: Callable[[Optimizer], None] = lambda _: None  # before a step that moves the weights
        self._named, self._weights = set(named), set(model.parameters())
        self._watched: dict[Optimizer, _Watched] = {}
        self._stepping: list[Optimizer] = []  # more than one while a `step` calls its superclass's
        self._updates_before = 0
        self._in_batch = self._ends_update = self._has_moved = False

    @property
    def optimizers(self) -> list[Optimizer]:
        return list(self._watched)

    @property
    def is_accumulating(self) -> bool:
        return 0 < self.unstepped < MOST_ACCUMULATED

    @property
    def has_updated(self) -> bool:
        """Whether the last batch moved the weights. A loop that steps no optimizer any more does so itself."""
        if self.unstepped >= MOST_ACCUMULATED:
            return bool(self.constraints) or not self._watched
        return self._has_moved if self._watched else bool(self.constraints)

    def begin_batch(self, updates_before: int, ends_update: bool) -> None:
        self._updates_before, self._ends_update, self._in_batch = updates_before, ends_update, True
        self.skipped, self.unstepped, self._stepping = False, self.unstepped + 1, []
        self._has_moved = False
        self.constraints.measure()

    def end_batch(self) -> None:
        self._in_batch = False
        self.constraints.bounds.end_batch()
        self.constraints.compare()

    def forget_gradients(self) -> None:
        for watched in self._watched.values():
            watched.mean.clear()

    @contextmanager
    def watching(self) -> Iterator[None]:
        with register_optimizer_step_pre_hook(self._before), register_optimizer_step_post_hook(self._after):
            try:
                yield
            finally:
                self.rivalry.stop()
                self.constraints.bounds.end_batch()

    def _before(self, optimizer: Optimizer, args: tuple[Any, ...], kwargs: dict[str, Any]) -> Call | None:
        parameters = parameters_of(optimizer)
        is_ours = optimizer in self._named or not self._weights.isdisjoint(parameters)
        if not (self._in_batch and is_ours) or (optimizer not in self._watched and wrapped_by(optimizer)):
            return None
        self._stepping.append(optimizer)
        if len(self._stepping) > 1:
            return None
        watched = self._watched.setdefault(optimizer, _Watched(GradientMean(()), self._updates_before))
        closure = kwargs.get("closure", args[1] if len(args) > 1 else None)
        if callable(closure) and _evaluates_once(optimizer):
            with torch.enable_grad():
                loss, closure = closure(), None
            args, kwargs = args[:1], kwargs | {"closure": lambda: loss}
        self.before_step(parameters)
        self.unstepped = 0
        self.constraints.compare()
        self.rivalry.note_step(optimizer, parameters)
        updates = self._updates_before + self._ends_update
        is_due = self._ends_update or updates > watched.updates_made  # a loop may not step with every batch
        self._has_moved |= is_due or callable(closure)
        watched.updates_made, watched.mean.parameters = updates, parameters
        if not (callable(closure) or (is_due and not watched.mean.count and not self.screens)):
            watched.hidden = {parameter: parameter.grad for parameter in parameters}
            self.skipped |= not watched.mean.add(copy=True)
            if is_due:
                watched.mean.release()
        if is_due:
            self.before_update(optimizer)
        self.constraints.bounds.before_step(optimizer, moves=is_due or callable(closure))
        return args, kwargs

    def _after(self, optimizer: Optimizer, *_: object) -> None:
        if self._stepping[-1:] != [optimizer]:
            return
        self._stepping.pop()
        if not self._stepping:
            self.constraints.bounds.after_step()
            hidden = self._watched[optimizer].hidden
            while hidden:
                parameter, gradient = hidden.popitem()
                parameter.grad = gradient
            self.constraints.measure()


def parameters_of(optimizer: Optimizer) -> list[Tensor]:
    return [parameter for group in optimizer.param_groups for parameter in group["params"]]


def nest_of(optimizer: Optimizer) -> list[Optimizer]:
    """It, and all that it wraps."""
    found = [optimizer]
    for each in found:
        found.extend(inner for inner in wrapped_by(each) if inner not in found)
    return found


def wrapped_by(optimizer: Optimizer) -> list[Optimizer]:
    held = leaves([value for name, value in vars(optimizer).items() if name not in ("state", "param_groups")])
    return [each for each in held if isinstance(each, Optimizer) and each is not optimizer]


def _evaluates_once(optimizer: Optimizer) -> bool:
    """Whether it calls a closure just once, before all else."""
    return type(optimizer).step.__module__.startswith("torch.optim.") and not isinstance(optimizer, LBFGS)
