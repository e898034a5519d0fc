"""Gradients for passes, from a user's own training loop, which does not know that training is over.

The loop is given more batches, and runs its body as before. But just before an optimizer steps, its gradients are taken
away, so that the step changes neither the weights nor the optimizer. By then a `GradScaler` has unscaled them. The
schedulers do not step either, and modules that the aligner keeps in eval mode stay there. Withheld rows go through the
loop in the same way, and only their loss is kept.
"""

import itertools
import math
from collections.abc import Callable, Generator, Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import cached_property
from typing import Any, NamedTuple

import torch
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler
from torch.optim.optimizer import register_optimizer_step_pre_hook

from skerry.learning.align.aligner import Aligner
from skerry.learning.align.class_shift import ClassShift
from skerry.learning.align.modes import set_modes
from skerry.learning.align.sample import BatchSample
from skerry.trainer.aligning.loop_losses import LossWatch
from skerry.trainer.effort import rows_in
from skerry.trainer.graphs import GraphWatch
from skerry.trainer.rivalry import Rivalry

MOST_ACCUMULATED = 64  # batches; a loop that has not stepped by then never will


class _Step(NamedTuple):
    batches: int
    rows: int
    loss: float  # summed over the batches


class LoopGradients:
    withheld_loss = None  # only the loop can compute it, so `add_to` hands it in

    def __init__(
        self,
        model: nn.Module,
        batches: Iterator[Any],
        schedulers: Iterable[LRScheduler],
        graphs: GraphWatch,
        shift: ClassShift,
        withheld: Iterable[Any] = (),
        rivalry: Rivalry | None = None,
    ) -> None:
        self._graphs, self._shift, self._withheld, self._losses = graphs, shift, withheld, LossWatch()
        self._rivalry, self._is_sampled = rivalry, isinstance(withheld, BatchSample)
        batches = (withheld.others() if isinstance(withheld, BatchSample) else None) or batches
        self._model, self._schedulers = model, set(schedulers)
        self._batches = (batch for batch in batches if not isinstance(batch, Exception))
        self._parameters = set(model.parameters())
        self._taken: dict[Tensor, Tensor] = {}
        self._has_stepped, self._accumulates = False, True

    def add_to(self, aligner: Aligner, has_time: Callable[[], bool]) -> Iterator[Any]:
        """This round's gradients, and then the losses on withheld rows that the aligner wants."""
        if self._rivalry:
            return
        wanted_rows = aligner.wanted_rows
        is_stale = self._graphs.allow_abandoned()  # a forward pass from before the weights moved is still open
        self._shift.tell(aligner)
        with self._diverted():
            while (step := (yield from self._step(self._batches))).batches:
                if not is_stale:
                    aligner.add_gradient(step.rows, math.nan if self._is_sampled else step.loss / step.batches)
                    wanted_rows -= step.rows
                self._model.zero_grad()
                is_stale = False
                if wanted_rows <= 0 or not has_time():
                    break
        if self._withheld_count and math.isfinite(step.loss) and not self._graphs.is_pending():
            for each in aligner.unscored_passes():
                aligner.add_withheld_loss(each, *(yield from self._withheld_loss()))
        self._graphs.abandon()

    def _step(self, batches: Iterator[Any]) -> Generator[Any, None, _Step]:
        """Follows the loop to its next step, however many batches it adds up, and leaves the gradient in `.grad`."""
        rows, count, self._has_stepped = 0, 0, False
        for batch in batches:
            yield batch
            rows, count = rows + rows_in(batch), count + 1
            self._accumulates &= count < MOST_ACCUMULATED
            if self._has_stepped or not self._accumulates:
                break
        if self._has_stepped:
            for parameter in self._parameters:
                parameter.grad = self._taken.pop(parameter, None)
        return _Step(count, rows, self._losses.take())

    def _withheld_loss(self) -> Generator[Any, None, tuple[float, int]]:
        """Summed over the withheld batches, with their number. The loop's last step may take some a second time."""
        set_modes(self._model, dropout=False)
        batches, total, count = itertools.cycle(_readable(self._withheld)), 0.0, 0
        with self._diverted():
            while count < self._withheld_count and (step := (yield from self._step(batches))).batches:
                self._model.zero_grad()
                total, count = total + step.loss, count + step.batches
        return total, count

    @cached_property
    def _withheld_count(self) -> int:
        return sum(1 for _ in _readable(self._withheld))

    @contextmanager
    def _diverted(self) -> Iterator[None]:
        with ExitStack() as undo:
            undo.enter_context(self._shift.applied())
            undo.enter_context(self._losses.watching())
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


def _readable(batches: Iterable[Any]) -> Iterator[Any]:
    with suppress(Exception):
        yield from batches


def _stay_in_eval_mode(module: nn.Module, _: object) -> None:
    module.training = False
