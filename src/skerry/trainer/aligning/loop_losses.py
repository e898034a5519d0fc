"""Reads the loss of a loop that gave `join` none, where every loop must show it: as its backward pass starts."""

import copy
import itertools
import math
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from typing import Any

import torch
from torch import Tensor, nn
from torch.overrides import TorchFunctionMode
from torch.utils.data import TensorDataset

from skerry.data.batches import for_model
from skerry.tasks.loading import Task
from skerry.tasks.objective import Loss, Objective
from skerry.tasks.undo import buffers_kept, random_state_kept

FIRST_COMPARED = 27  # batches; three times as many come before each later one
SAME = 0.005  # of a loss; autocast changes it by less


class LossWatch(TorchFunctionMode):
    def __init__(self) -> None:
        self._losses: list[Tensor] = []
        self._product: tuple[Tensor, Tensor] | None = None  # the last of a loss and a constant tensor, and that loss

    def take(self) -> float:
        """The sum of the losses since the last call, or NaN if there were none."""
        losses, self._losses, self._product = self._losses, [], None
        return math.fsum(map(float, losses)) if losses else math.nan

    def __torch_function__(
        self, func: Callable[..., Any], types: object, args: tuple[Any, ...] = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        result = func(*args, **(kwargs or {}))
        if torch.compiler.is_compiling():
            return result
        if func is Tensor.mul and isinstance(args[-1], Tensor) and result.ndim == 0 and not args[-1].requires_grad:
            self._product = result, args[0]  # as a GradScaler makes it, by a factor that changes
        elif func in (Tensor.backward, torch.autograd.backward) or _is_last_grad(func, kwargs or {}):
            for loss in [args[0]] if isinstance(args[0], Tensor) else args[0]:
                if loss.numel() == 1:
                    self._losses.append((self._product[1] if self._product and loss is self._product[0] else loss).data)
        return result


def _is_last_grad(func: Callable[..., Any], kwargs: dict[str, Any]) -> bool:
    """A gradient that gets a graph of its own is only a part of the loss."""
    return func is torch.autograd.grad and not kwargs.get("create_graph")


class StandIn:
    """The task's loss, for a loop that leaves early, if the two agreed when they were last compared.

    An untrained model has much the same loss by any measure, so they are compared again as it learns.
    """

    def __init__(self, task: Callable[[], Task], model: nn.Module) -> None:
        self.has_matched = False
        self._loss: Loss | None = None
        self._task, self._model, self._batches, self._due = task, model, 0, FIRST_COMPARED

    def loss(self, batches: Iterable[Any]) -> Loss | None:
        """After a restart it takes one of the batches, to see what the labels are."""
        for batch in itertools.islice(batches, self.has_matched and not self._loss):
            self._loss = self._try(batch)[0]
        return self._loss if self.has_matched else None

    @contextmanager
    def comparing(self, batch: Any) -> Iterator[None]:
        """Around the loop's work on each batch."""
        self._batches += 1
        if self._batches < self._due:
            yield
            return
        self._due *= 3
        self._loss, expected = self._try(batch)
        with (watch := LossWatch()):
            yield
        self.has_matched = math.isclose(watch.take(), expected, rel_tol=SAME)

    def _try(self, batch: Any) -> tuple[Loss | None, float]:
        """Leaves no trace on the model, and meets the dropout that the loop is about to."""
        with buffers_kept(self._model), suppress(Exception), torch.no_grad():  # the task need not know these batches
            with random_state_kept():
                task = self._task()
                objective = (
                    Objective(None, task.loss) if task.loss else task.objective(self._model, TensorDataset(*batch))
                )

            def loss(model: nn.Module, batch: Any) -> Tensor:
                return objective.loss(model, for_model(batch, model))

            with random_state_kept():
                return loss, float(loss(self._model, copy.deepcopy(batch)))
        return None, math.nan
