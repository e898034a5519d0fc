"""Follows every optimizer that steps the model in a user's own loop, whether or not `join` was told of it."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import Any

from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.optimizer import register_optimizer_step_post_hook, register_optimizer_step_pre_hook

from skerry.trainer.gradients import GradientMean
from skerry.trainer.rivalry import Rivalry


@dataclass
class _Watched:
    mean: GradientMean
    updates_made: int = 0
    hidden: dict[Tensor, Tensor | None] = field(default_factory=dict)  # the loop's own gradients, during a step


class OptimizerWatch:
    """Where the run makes one update from several batches, a loop's `step()` only adds to a mean until the last.

    An optimizer skips a parameter that has no gradient, so hiding the gradients makes a step do nothing.
    """

    def __init__(self, model: nn.Module, named: Iterable[Optimizer] = ()) -> None:
        """A `named` optimizer keeps the same pace even if it trains something else, such as a critic."""
        self._named, self.rivalry = set(named), Rivalry()
        self.screens = False  # whether even a lone batch's gradient is checked, which makes a GPU wait
        self.skipped = False  # a gradient of the current batch was not finite, and was left out
        self._weights = set(model.parameters())
        self._watched: dict[Optimizer, _Watched] = {}
        self._updates_due: int | None = None  # None between batches, when steps are left alone
        self._ends_update = True

    @property
    def optimizers(self) -> list[Optimizer]:
        return list(self._watched)

    def begin_batch(self, updates_before: int, ends_update: bool) -> None:
        self._updates_due, self._ends_update, self.skipped = updates_before + ends_update, ends_update, False

    def end_batch(self) -> None:
        self._updates_due = None

    def forget_gradients(self) -> None:
        for watched in self._watched.values():
            watched.mean.clear()

    @contextmanager
    def watching(self, after_step: Callable[[Optimizer], None]) -> Iterator[None]:
        def after(optimizer: Optimizer, *_: object) -> None:
            if self._updates_due is not None and (watched := self._watched.get(optimizer)):
                for parameter, gradient in watched.hidden.items():
                    parameter.grad = gradient
                watched.hidden = {}
                after_step(optimizer)

        with register_optimizer_step_pre_hook(self._before), register_optimizer_step_post_hook(after):
            try:
                yield
            finally:
                self.rivalry.stop()

    def _before(self, optimizer: Optimizer, args: tuple[Any, ...], kwargs: dict[str, Any]) -> None:
        parameters = [parameter for group in optimizer.param_groups for parameter in group["params"]]
        if optimizer not in self._named and self._weights.isdisjoint(parameters):
            return
        self.rivalry.note_step(optimizer, parameters)
        if self._updates_due is None:
            return
        watched = self._watched.setdefault(optimizer, _Watched(GradientMean(()), self._updates_due - self._ends_update))
        is_due = self._ends_update or self._updates_due > watched.updates_made  # a loop may not step with every batch
        watched.updates_made, watched.mean.parameters = self._updates_due, parameters
        has_closure = any(map(callable, (*args[1:], *kwargs.values())))  # which makes gradients of its own
        if has_closure or (is_due and not watched.mean.count and not self.screens):
            return
        watched.hidden = {parameter: parameter.grad for parameter in parameters}
        self.skipped |= not watched.mean.add(copy=True)
        if is_due:
            watched.mean.release()
