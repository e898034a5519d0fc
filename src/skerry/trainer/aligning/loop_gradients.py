"""Gradients for passes, from a user's own training loop, which does not know that training is over.

The loop is given more batches, and runs its body as before. But just before an optimizer steps, its gradients are taken
away, so that the step changes neither the weights nor the optimizer. By then a `GradScaler` has unscaled them. The
schedulers do not step either, and modules that the aligner keeps in eval mode stay there.
"""

from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

import torch
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler
from torch.optim.optimizer import register_optimizer_step_pre_hook

from skerry.learning.align.aligner import Aligner
from skerry.learning.align.class_shift import ClassShift
from skerry.trainer.effort import rows_in
from skerry.trainer.graphs import GraphWatch

MOST_ACCUMULATED = 64  # batches; a loop that has not stepped by then never will


class LoopGradients:
    withheld_loss = None

    def __init__(
        self,
        model: nn.Module,
        batches: Iterator[Any],
        schedulers: Iterable[LRScheduler],
        graphs: GraphWatch,
        shift: ClassShift,
    ) -> None:
        self._graphs, self._shift = graphs, shift
        self._model, self._schedulers = model, set(schedulers)
        self._batches = (batch for batch in batches if not isinstance(batch, Exception))
        self._parameters = set(model.parameters())
        self._taken: dict[Tensor, Tensor] = {}
        self._has_stepped, self._accumulates = False, True

    def add_to(self, aligner: Aligner, has_time: Callable[[], bool]) -> Iterator[Any]:
        """A loop that adds up several batches for one step is followed to that step."""
        wanted_rows, rows, batches = aligner.wanted_rows, 0, 0
        is_stale = self._graphs.allow_abandoned()  # a forward pass from before the weights moved is still open
        self._shift.tell(aligner)
        with self._diverted(), self._shift.applied():
            for batch in self._batches:
                yield batch
                rows, batches = rows + rows_in(batch), batches + 1
                self._accumulates &= batches < MOST_ACCUMULATED
                if self._accumulates and not self._has_stepped:
                    continue
                if self._has_stepped:
                    for parameter in self._parameters:
                        parameter.grad = self._taken.pop(parameter, None)
                if is_stale:
                    self._model.zero_grad()
                    is_stale, rows = False, 0
                else:
                    aligner.add_gradient(rows)
                wanted_rows, rows, batches, self._has_stepped = wanted_rows - rows, 0, 0, False
                if wanted_rows <= 0 or not has_time():
                    break
        self._graphs.abandon()

    @contextmanager
    def _diverted(self) -> Iterator[None]:
        with ExitStack() as undo:
            undo.enter_context(register_optimizer_step_pre_hook(self._take_gradients))
            for module in self._model.modules():
                if not module.training:
                    undo.enter_context(module.register_forward_pre_hook(_stay_in_eval_mode, prepend=True))
            for scheduler in self._schedulers:
                vars(scheduler)["step"] = lambda *_, **__: None
                undo.callback(vars(scheduler).pop, "step", None)
            yield

    def _take_gradients(
        self, optimizer: Optimizer, args: tuple[Any, ...], kwargs: dict[str, Any]
    ) -> tuple[tuple[Any, ...], dict[str, Any]] | None:
        held = [parameter for group in optimizer.param_groups for parameter in group["params"]]
        if self._parameters.isdisjoint(held):
            return None
        if closure := kwargs.get("closure", args[1] if len(args) > 1 else None):
            with torch.enable_grad():
                loss = closure()
            args, kwargs = args[:1], kwargs | {"closure": lambda: loss}
        scale = getattr(optimizer, "grad_scale", None)  # a fused optimizer unscales for itself
        for parameter in held:
            if parameter.grad is not None and parameter in self._parameters:
                self._taken[parameter] = parameter.grad if scale is None else parameter.grad / scale
            parameter.grad = None
        self._has_stepped = True
        self._graphs.note_idle(held)
        return args, kwargs


def _stay_in_eval_mode(module: nn.Module, _: object) -> None:
    module.training = False
