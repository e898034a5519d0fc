"""Gradients and withheld losses for the passes, from a user's own training loop.

With a loss from `join`, they are computed here. Otherwise the loop is given more batches, and runs its body as before,
while its optimizers' gradients are taken away and its schedulers stand still. So each method here is a generator of the
batches that the loop must be handed.

The loop's constraints, such as clamps, never change the weights that sites share, which must follow from the totals
alone. They act on the weights at which a gradient or a loss is taken, and on those that are handed on.
"""

import copy
import itertools
import math
from collections.abc import Callable, Generator, Iterable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from dataclasses import dataclass
from functools import cached_property
from typing import Any, NamedTuple

import torch
from torch import Tensor, nn

from skerry.data.nested import leaves, rows_in
from skerry.learning.align.aligner import Aligner
from skerry.learning.align.class_shift import ClassShift
from skerry.learning.align.modes import set_modes
from skerry.learning.masks import blanked, masks_of
from skerry.learning.retention import keeper
from skerry.tasks.conversion import in_spreads
from skerry.tasks.objective import Loss
from skerry.tasks.undo import modes_kept, random_state_kept, seed_random_state
from skerry.trainer.aligning.loop_losses import LossWatch
from skerry.trainer.aligning.loop_rows import WithheldBatches
from skerry.trainer.optimizers import OptimizerWatch
from skerry.trainer.projections import keep_repeated, project
from skerry.trainer.schedules import Schedules
from skerry.validation.sample import BatchSample

LARGEST_BREACH = 0.01  # of a tensor's norm: how far rounding may take it past the loop's constraints


class _Step(NamedTuple):
    batches: int
    rows: int
    loss: float  # summed over the batches


@dataclass
class Loop:
    """What the run knows of a user's loop."""

    model: nn.Module
    watch: OptimizerWatch
    loss: Loss | None = None
    is_running: bool = True  # until it leaves `run.batches`


class LoopGradients:
    withheld_loss = None  # only a generator can get it, so `add_to` hands it in

    def __init__(
        self,
        loop: Loop,
        batches: Iterator[Any],
        withheld: WithheldBatches | BatchSample,
        schedules: Schedules,
        shift: ClassShift,
        on_error: Callable[[Exception | str], None],
    ) -> None:
        self.doubt = withheld.doubt if isinstance(withheld, WithheldBatches) else ""
        self.is_sampled = isinstance(withheld, BatchSample) or bool(self.doubt)  # so those may have trained
        self._loop, self._model, self._constraints = loop, loop.model, loop.watch.constraints
        self._withheld, self._schedules, self.shift, self._on_error = withheld, schedules, shift, on_error
        training = self._readable((withheld.others() if isinstance(withheld, BatchSample) else None) or batches)
        self.batches: Iterator[Any] = (keeper.see(loop.model, batch) for batch in training)
        self.wants_targets: bool | None = None  # as outputs, where they are quantities. None until that was tried
        self._losses = LossWatch()
        self._checked: list[list[Any]] = []
        self._projects = False  # an optimizer has been seen to constrain inside its step
        self._first_breach: float | None = None
        self._is_unseen = not self._constraints.batches  # after a restart, nothing is known of the loop's habits
        loop.watch.forget_gradients()

    @property
    def absence(self) -> str | None:
        """Why the site can take no part in the passes."""
        loop = self._loop
        if loop.loss:
            return "its loop constrains weights, and left early" if self._constraints and not loop.is_running else None
        if loop.watch.rivalry:
            return "its loop's optimizers follow different losses, and skerry.join was given no loss"
        return None if loop.is_running else "its loop left early, and its loss is unknown: give skerry.join a loss"

    @cached_property
    def judging(self) -> list[Any]:
        return list(self._readable(self._withheld.judging()))

    @property
    def repeats(self) -> float:
        return self._withheld.repeats if isinstance(self._withheld, WithheldBatches) else 1.0

    @cached_property
    def _steering(self) -> list[Any]:
        return list(self._readable(self._withheld))

    def add_to(self, aligner: Aligner, has_time: Callable[[], bool]) -> Iterator[Any]:
        """This pass's gradients, and then the losses on withheld rows that the aligner wants."""
        if self.absence:
            return
        wanted_rows = aligner.wanted_rows
        self.shift.tell(aligner)
        if self._constraints or self._projects or self._is_unseen:
            yield from self.settle()
        while (step := (yield from self._step(self.batches))).batches and not self.absence:
            is_blind = isinstance(self._withheld, BatchSample)
            if not aligner.add_gradient(step.rows, math.nan if is_blind else step.loss / step.batches):
                self._on_error("its gradient is missing, NaN or infinite")
            wanted_rows -= step.rows
            if wanted_rows <= 0 or not has_time():
                break
        if math.isfinite(step.loss):
            for each in aligner.unscored_passes() if self._steering else ():
                if self._constraints or self._projects:
                    yield from self.settle()
                yield from self.drop_gaps(self._steering)
                losses = yield from self._withheld_losses(self._steering)
                aligner.add_withheld_loss(each, sum(losses), len(losses))

    def score(self, watching: AbstractContextManager[Any] | None = None) -> Generator[Any, None, list[float]]:
        """The loss of each judging batch, with all of a step's given to its first. Score the average first.

        The loss is infinite for weights that break the loop's constraints, and by more than the average does.
        `watching` is entered while those batches pass, in order.
        """
        if self.absence or not self.judging:
            return []
        with self._weights_kept():
            breach = yield from self.settle()
        self._first_breach = breach if self._first_breach is None else self._first_breach
        losses = yield from self._withheld_losses(self.judging, watching)
        return [math.inf] * len(losses) if breach > self._first_breach + LARGEST_BREACH else losses

    def drop_gaps(self, withheld: list[Any]) -> Iterator[Any]:
        """Takes out the batches that hold NaN, as training skips them, unless the loss masks it. Once for each list."""
        if self.absence or any(withheld is each for each in self._checked):
            return
        self._checked.append(withheld)
        whole = [batch for batch in withheld if _is_whole(batch)]
        if len(whole) < len(withheld) and not math.isfinite(sum((yield from self._withheld_losses(withheld)))):
            withheld[:] = whole

    def settle(self) -> Generator[Any, None, float]:
        """Let the loop constrain the model's weights. Returns the largest share by which that moved a tensor.

        A constraint does the same to the same weights every time. Any other change is undone, such as Lookahead's.
        Every loop is tried, since the passes may reach a bound that training never did.
        """
        if self.absence:
            return 0.0
        weights = self._constraints.weights
        before, results = [weight.detach().clone() for weight in weights], list[list[Tensor]]()
        for _ in range(2 * self._constraints.period if self._loop.is_running else 0):
            with self._weights_kept():
                yield from self._loop_step(self.batches)
                if not all(map(torch.equal, weights, before)):
                    results.append([weight.detach().clone() for weight in weights])
            if len(results) == 2:
                break
        if keep_repeated(weights, results):
            self._constraints.note_found()
        self._projects |= any([*map(project, self._loop.watch.all_optimizers)])
        self._model.zero_grad()
        self._is_unseen = False
        return max(map(_breach, weights, before), default=0.0)

    def _withheld_losses(
        self, withheld: list[Any], watching: AbstractContextManager[Any] | None = None
    ) -> Generator[Any, None, list[float]]:
        """Every model meets the same batches and the same random numbers. The last step may take some batches twice."""
        if not withheld:
            return []
        set_modes(self._model, dropout=False)
        keeper.see(self._model, None)
        losses: list[float] = []
        with random_state_kept():
            seed_random_state([0])
            if not self._loop.loss:  # the loop may be a batch behind
                yield from self._step(map(copy.deepcopy, itertools.cycle(withheld)))
            batches = map(copy.deepcopy, itertools.cycle(withheld))
            with watching or ExitStack():
                while len(losses) < len(withheld):
                    step = yield from self._step(batches)
                    losses += [step.loss, *[0.0] * (step.batches - 1)]
        if not self._loop.loss:
            yield from self._step(self.batches)
        self._model.zero_grad()
        return losses

    def _step(self, batches: Iterator[Any]) -> Generator[Any, None, _Step]:
        """Leaves the gradient in `.grad`."""
        if (loss := self._loop.loss) is None:
            with self._weights_kept() if self._constraints else ExitStack():
                return (yield from self._loop_step(batches))
        self._model.zero_grad()
        for batch in itertools.islice(batches, 1):
            try:
                with self.shift.applied(), in_spreads(self._model), torch.enable_grad():
                    torch.autograd.backward(value := loss(self._model, batch))
                keeper.add_gradient(self._model)
            except Exception as error:
                self._on_error(error)
                return _Step(0, 0, math.nan)
            return _Step(1, rows_in(batch), value.item())
        return _Step(0, 0, math.nan)

    def _loop_step(self, batches: Iterator[Any]) -> Generator[Any, None, _Step]:
        """Follows the loop to its next step, however many batches it adds up."""
        rows, count, watch = 0, 0, self._loop.watch
        self._model.zero_grad()
        for batch in batches:
            with self._diverted():
                yield batch
            rows, count = rows + rows_in(batch), count + 1
            if not watch.is_accumulating:
                break
        watch.release_gradients()
        return _Step(count, rows, self._losses.take())

    @contextmanager
    def _diverted(self) -> Iterator[None]:
        with self.shift.applied(), in_spreads(self._model), self._schedules.still(), ExitStack() as undo:
            undo.enter_context(modes_kept(self._model))
            for module in self._model.modules():
                if not module.training:
                    undo.enter_context(module.register_forward_pre_hook(_stay_in_eval_mode, prepend=True))
            self._loop.watch.begin_batch()
            undo.callback(self._loop.watch.end_batch)
            with self._losses:
                yield

    @contextmanager
    def _weights_kept(self) -> Iterator[list[Tensor]]:
        before = [weight.detach().clone() for weight in self._constraints.weights]
        yield before
        for weight, values in zip(self._constraints.weights, before, strict=True):
            weight.data.copy_(values)

    def _readable(self, batches: Iterable[Any]) -> Iterator[Any]:
        for batch in batches:
            if isinstance(batch, Exception):
                self._on_error(batch)
            else:
                yield batch


def _is_whole(batch: Any) -> bool:
    return all(leaf.isfinite().all() for leaf in leaves(batch) if isinstance(leaf, Tensor) and not leaf.is_sparse)


def _breach(weight: Tensor, old: Tensor) -> float:
    masks = masks_of(old)
    return float(torch.dist(blanked(weight.data, masks), blanked(old, masks)) / (blanked(old, masks).norm() + 1e-12))


def _stay_in_eval_mode(module: nn.Module, _: object) -> None:
    module.training = False
