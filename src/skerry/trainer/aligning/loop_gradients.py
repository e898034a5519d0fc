"""Gradients and withheld losses for the passes, from a user's own training loop.

With a loss from `join`, they are computed here. Otherwise the loop is given more batches, and runs its body as before,
while its optimizers' gradients are taken away and its schedulers stand still. So each method here is a generator of the
batches that the loop must be handed.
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
from msgspec.structs import replace
from torch import Tensor, nn
from torch.utils.data import TensorDataset

from skerry.data.devices import tolerated
from skerry.data.nested import leaves, rows_in
from skerry.data.sifting import NOT_FINITE, Cause
from skerry.learning.align.aligner import Aligner
from skerry.learning.align.class_shift import ClassShift
from skerry.learning.align.task_gradients import MOST_FAILURES
from skerry.learning.gradient_mean import UNSOUND, are_finite
from skerry.learning.influence.fit import ENOUGH_ROWS, fit_of
from skerry.learning.retention import keeper
from skerry.learning.whole.task_source import visit_of
from skerry.tasks.conversion import in_spreads
from skerry.tasks.loading import Task
from skerry.tasks.objective import Loss, Objective
from skerry.tasks.undo import buffers_kept, modes_kept, random_state_kept, seed_random_state
from skerry.trainer.aligning.loop_losses import LossWatch
from skerry.trainer.aligning.loop_modes import ScoringModes
from skerry.trainer.aligning.loop_outputs import LoopOutputs
from skerry.trainer.aligning.loop_rows import WithheldBatches
from skerry.trainer.optimizers import OptimizerWatch
from skerry.trainer.schedules import Schedules
from skerry.validation.sample import BatchSample
from skerry.whole.contradiction import Fit
from skerry.whole.steering import Loss as SummedLoss
from skerry.whole.steering import Steering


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
        schedules: Iterable[Any],
        shift: ClassShift,
        on_error: Callable[[Exception | str], None],
    ) -> None:
        self.doubt = withheld.doubt if isinstance(withheld, WithheldBatches) else ""
        self.is_sampled = isinstance(withheld, BatchSample) or bool(self.doubt)  # so those may have trained
        self._loop, self._model = loop, loop.model
        self._withheld, self._schedules, self.shift, self.on_error = withheld, schedules, shift, on_error
        training = self._readable((withheld.others() if isinstance(withheld, BatchSample) else None) or batches)
        self.batches: Iterator[Any] = (keeper.see(loop.model, batch) for batch in training)
        self._losses, self._modes = LossWatch(), ScoringModes(loop.model)
        self._has_steered = False
        self.task: Callable[[], Task] | None = None  # which says what the outputs mean. Without it, no `fit`
        self._is_measurable, self._visit = True, 0
        loop.watch.forget_gradients()

    @property
    def absence(self) -> str | None:
        """Why the site can take no part in the passes."""
        loop = self._loop
        if (trouble := self.shift.trouble) or loop.loss:
            return trouble
        if loop.watch.rivalry:
            return "its loop's optimizers follow different losses, and skerry.join was given no loss"
        return None if loop.is_running else "its loop left early, and its loss is unknown: give skerry.join a loss"

    @cached_property
    def judging(self) -> list[Any]:
        """Raises if most cannot be read, so that they are read again."""
        batches = [*self._withheld.judging()]
        if 2 * len(errors := [each for each in batches if isinstance(each, OSError)]) > len(batches):
            raise errors[0]
        return list(self._readable(batches))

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
        wanted_rows, has_loss = aligner.wanted_rows, False
        self.shift.tell(aligner)
        while (step := (yield from self._next_step())).batches and not self.absence:
            is_blind = isinstance(self._withheld, BatchSample)
            if not aligner.add_gradient(step.rows, math.nan if is_blind else step.loss / step.batches):
                self.on_error(UNSOUND)
            wanted_rows, has_loss = wanted_rows - step.rows, has_loss or math.isfinite(step.loss)
            if wanted_rows <= 0 or not has_time():
                break
        for each in aligner.unscored_passes() if has_loss and self._steering else ():
            losses = yield from self._steering_losses()
            aligner.add_withheld_loss(each, sum(losses), len(losses))

    @property
    def classes(self) -> dict[int, int]:
        """With the next three, it is a `Source` for whole passes. A loop draws its own rows."""
        return {}

    def begin_pass(self, steering: Steering, rows: int) -> int:
        self._visit = visit_of(steering)
        return 0 if self.absence else rows

    def backward(self) -> Generator[Any, None, SummedLoss]:
        if not (step := (yield from self._next_step())).batches or self.absence:
            return SummedLoss()
        is_blind = isinstance(self._withheld, BatchSample)
        return SummedLoss(math.nan if is_blind else step.rows * step.loss / step.batches, step.rows)

    def fit(self, least_rows: int) -> Generator[Any, None, Fit | None]:
        """Only the loop knows what it does to a batch before the model gets it, so these rows pass through it too."""
        if self.absence or not self._is_measurable or not (objective := self._objective).kind:
            return None
        batches, rows = [], 0
        for batch in self.batches:
            batches.append(copy.deepcopy(batch))
            if (rows := rows + max(1, rows_in(batch))) >= max(least_rows, ENOUGH_ROWS):
                break
        unseen, watch = [] if self.is_sampled else self._steering[:1], LoopOutputs()
        yield from self._withheld_losses(batches + unseen, watch.watching(self._model))
        outputs = watch.of(batches + unseen, objective) if all(map(objective.split, batches)) else []
        self._is_measurable = bool(outputs) or not all(map(_is_whole, batches + unseen))
        if not outputs:
            return None
        found = fit_of(objective, self._model, batches, least_rows, unseen=next(iter(unseen), None), seen=iter(outputs))
        return found and replace(found, visit=self._visit)

    @cached_property
    def _objective(self) -> Objective:
        with tolerated(), buffers_kept(self._model), random_state_kept():  # the task need not know these batches
            if self.task:
                return self.task().objective(self._model, TensorDataset(*self._steering[0]))
        return Objective(None)

    def drawn_loss(self) -> SummedLoss:
        return SummedLoss()

    def steering_loss(self) -> Generator[Any, None, SummedLoss]:
        losses, rows = (yield from self._steering_losses()), sum(map(rows_in, self._steering))
        return SummedLoss(rows * sum(losses) / len(losses), rows) if losses else SummedLoss()

    def score(
        self, batches: list[Any], watching: AbstractContextManager[Any] | None = None
    ) -> Generator[Any, None, list[float]]:
        """The loss of each judging batch, with all of a step's given to its first.

        `watching` is entered while those batches pass, in order.
        """
        return [] if self.absence else (yield from self._withheld_losses(batches, watching))

    def fault_in(self, batch: Any) -> Generator[Any, None, Cause | None]:
        return None if math.isfinite(sum((yield from self.score([batch])))) else NOT_FINITE

    def _steering_losses(self) -> Generator[Any, None, list[float]]:
        """Batches that fail at the first model are left out, as training skips them. So the same ones always steer."""
        losses = yield from self._withheld_losses(self._steering)
        if not self._has_steered and not math.isfinite(sum(losses)):
            sound = []
            for batch in self._steering:
                sound += [batch] * ((yield from self.fault_in(batch)) is None)
            self._steering[:] = sound or self._steering
            losses = yield from self._withheld_losses(self._steering)
        self._has_steered = True
        return losses

    def _next_step(self) -> Generator[Any, None, _Step]:
        """Past a few that leave no sound gradient."""
        for _ in range(MOST_FAILURES - 1):
            step = yield from self._step(self.batches)
            gradients = [each.grad for each in self._model.parameters() if each.grad is not None]
            if self.absence or (step.batches and gradients and are_finite(gradients)):
                return step
            if step.batches:
                self.on_error(UNSOUND)
        return (yield from self._step(self.batches))

    def _withheld_losses(
        self, withheld: list[Any], watching: AbstractContextManager[Any] | None = None
    ) -> Generator[Any, None, list[float]]:
        """Every model meets the same batches and the same random numbers. The last step may take some batches twice."""
        if not withheld:
            return []
        keeper.see(self._model, None)
        losses: list[float] = []
        with random_state_kept():
            if not (self._loop.loss and self._modes.are_known):  # the loop may be a batch behind
                with self._modes.applied() if self._modes.are_known else self._modes.learning():
                    yield from self._step(map(copy.deepcopy, itertools.cycle(withheld)))
            seed_random_state([0])
            batches = map(copy.deepcopy, itertools.cycle(withheld))
            with self._modes.applied(), watching or ExitStack():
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
            with self._weights_kept():
                return (yield from self._loop_step(batches))
        self._model.zero_grad()
        for batch in itertools.islice(batches, 1):
            try:
                with self.shift.applied(), in_spreads(self._model), torch.enable_grad():
                    torch.autograd.backward(value := loss(self._model, batch))
                keeper.add_gradient(self._model)
            except Exception as error:
                self.on_error(error)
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
        with self.shift.applied(), in_spreads(self._model), Schedules({}).held(self._schedules), ExitStack() as undo:
            undo.enter_context(modes_kept(self._model))
            for module in self._model.modules():
                if not module.training:
                    undo.enter_context(module.register_forward_pre_hook(_stay_in_eval_mode, prepend=True))
            self._loop.watch.begin_batch()
            undo.callback(self._loop.watch.end_batch)
            with self._losses:
                yield

    @contextmanager
    def _weights_kept(self) -> Iterator[None]:
        """A loop may write to them by hand, and those that sites share must follow from the totals alone."""
        before = {weight: weight.detach().clone() for weight in self._loop.watch.constraints.weights}
        yield
        for weight, values in before.items():
            weight.data.copy_(values)

    def _readable(self, batches: Iterable[Any]) -> Iterator[Any]:
        for batch in batches:
            if isinstance(batch, Exception):
                self.on_error(batch)
            else:
                yield batch


def _is_whole(batch: Any) -> bool:
    return all(leaf.isfinite().all() for leaf in leaves(batch) if isinstance(leaf, Tensor) and not leaf.is_sparse)


def _stay_in_eval_mode(module: nn.Module, _: object) -> None:
    module.training = False
