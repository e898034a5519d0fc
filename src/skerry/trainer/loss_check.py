"""Checks that a loop which states no loss descends the task's, since the passes will. It can only refuse or warn.

It compares the directions of two gradients for the same batch, weights and random numbers: the loop's, and the task's
on a private copy of the model. A scaler, a sum in place of a mean, or a share for accumulation leaves them alike.
An untrained model has much the same gradient under many losses, so the check is repeated as the model learns.

With raw targets the size matters too, with or without passes, since the task's loss sets the constant of the loop's.
Of a loop that differs on purpose, only that size is checked, and that it drops no target for its small unit.
"""

import copy
import math
import warnings
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import Any

import torch
from torch import Tensor, nn

from skerry.data.devices import device_of, is_device_error, tolerated
from skerry.tasks.checks.units import WIDER
from skerry.tasks.conversion import scalers_of
from skerry.tasks.failures import UnfitTraining, describe_error
from skerry.tasks.model import load_tensors, tensors_of
from skerry.tasks.objective import Loss
from skerry.tasks.scaling.loss_scale import LossScale
from skerry.tasks.undo import random_state, random_state_kept, set_random_state

FIRST_CHECKED, SPACING = 4, 3  # the batch, and how many times later each further check comes
IN_A_ROW = 3  # batches that must differ
MOST_TRIES = 16  # batches of one check
REFUSES_UNTIL = 64  # steps. A site that has trained for longer is only warned, so that it does not lose the run
SAME = 0.03  # the sine of the angle between two gradients of one loss
RAW = 16.0  # a spread, or its inverse, from which a loss in other units can be told from one with another factor

_UPGRADE = (
    "Give skerry.join the loop's loss as loss=a_function_of_model_and_batch, or use run.loss(batch) in the loop. "
    'To align on the task\'s loss all the same, add loss="task".'
)
DIFFERS = (
    "The loop descends another loss than the task's, which the passes would tune the model on. (It also looks so if "
    f"the loop draws random numbers before a model with dropout does.) {_UPGRADE}"
)
OTHER_SIZE = (
    "The targets are in raw units, in which the loop's loss is of another size than the task's. So that skerry can "
    "allow for that, give skerry.join the loop's loss as loss=a_function_of_model_and_batch."
)
LOSES_A_TARGET = (
    "The targets have unlike units, so the loop's loss all but ignores some. Use run.loss(batch) in the loop, or have "
    "its loss divide both the outputs and the targets by torch.tensor([{}]), and give it to skerry.join as loss=."
)
UNCHECKED = f"skerry could not check that the loop descends the task's loss, which the passes will use. {_UPGRADE}"

Gradients = dict[str, Tensor]


class LossCheck:
    def __init__(
        self,
        model: nn.Module,
        twin: Callable[[], nn.Module | None],
        loss: Loss,
        on_problem: Callable[[str], None],
        *,
        aligns: bool = True,
        may_differ: bool = False,
    ) -> None:
        self._model, self._twin, self._loss, self._on_problem = model, twin, loss, on_problem
        self._batches, self._due, self._tries, self._differing = 0, float(FIRST_CHECKED), 0, 0
        self._found, self._is_strict = DIFFERS, aligns or LossScale.of(model).are_uneven  # or a target may be lost
        self._is_strict &= not may_differ

    @contextmanager
    def around(self, batch: Any, steps: int) -> Iterator[None]:
        """The loop's work on a batch, after so many `steps`."""
        self._batches += 1
        if self._batches < self._due:
            yield
            return
        if (prepared := self._prepared(batch)) is None:
            self._warn(UNCHECKED)
            yield
            return
        with self._gradients(prepared[0]) as found:
            yield
        try:
            is_same = self._compare(*prepared, found)
        except torch.OutOfMemoryError:
            is_same = None
        self._note(is_same, steps)

    def _prepared(self, batch: Any) -> tuple[nn.Module, Any, dict[str, Any]] | None:
        """The twin stays on the CPU until the loop has freed its activations."""
        with tolerated():
            if (twin := self._twin()) is not None:
                load_tensors(twin, tensors_of(self._model))
                return twin, copy.deepcopy(batch), random_state()
        return None

    def _note(self, is_same: bool | None, steps: int) -> None:
        self._tries, self._differing = self._tries + 1, self._differing + 1 if is_same is False else 0
        if is_same:
            self._due, self._tries = SPACING * self._batches, 0
        elif self._differing >= IN_A_ROW and steps < REFUSES_UNTIL:
            raise UnfitTraining(self._found)
        elif self._differing >= IN_A_ROW or self._tries >= MOST_TRIES:
            self._warn(self._found if self._differing >= IN_A_ROW else UNCHECKED)

    def _warn(self, problem: str) -> None:
        self._due = float("inf")
        if self._is_strict or problem not in (DIFFERS, UNCHECKED):
            self._on_problem(problem)
            warnings.warn(problem, stacklevel=1)

    @contextmanager
    def _gradients(self, twin: nn.Module) -> Iterator[Gradients]:
        """What backward passes add to `.grad` meanwhile. The twin gets the modes in which the model was then."""
        arrived, found = Gradients(), Gradients()

        def arrive(name: str, gradient: Tensor) -> None:
            arrived[name] = gradient.detach().to_dense().to("cpu", copy=True)

        def add(name: str, _: Tensor) -> None:
            for path, module in twin.named_modules() if not found else ():
                module.training = modules.get(path, module).training
            if name in arrived:
                found[name] = found.get(name, 0) + arrived.pop(name)

        modules = dict(self._model.named_modules())
        planned = {name for name, weight in twin.named_parameters() if weight.requires_grad}
        with ExitStack() as hooks:
            for name, weight in self._model.named_parameters():
                if weight.requires_grad and name in planned:
                    hooks.enter_context(weight.register_hook(partial(arrive, name)))  # type: ignore[no-untyped-call]
                    hooks.enter_context(weight.register_post_accumulate_grad_hook(partial(add, name)))  # type: ignore[no-untyped-call]
            yield found

    def _compare(self, twin: nn.Module, batch: Any, random: dict[str, Any], found: Gradients) -> bool | None:
        """None if this batch shows nothing. The loop may have computed in half precision."""
        if not (0 < _length(found) < float("inf")):
            return None
        self._found, device = DIFFERS, device_of(twin.to(device_of(self._model))).type
        for half in None, torch.bfloat16, torch.float16:
            twin.zero_grad()
            try:
                with random_state_kept(), torch.enable_grad(), torch.compiler.set_stance("force_eager"):
                    set_random_state(random)
                    undivided = LossScale.of(twin).in_loop(twin, 1.0)  # as the loop's are when they are noted
                    with torch.autocast(device, half, enabled=half is not None), undivided:
                        loss = self._loss(twin, copy.deepcopy(batch))
                    torch.autograd.backward(loss)
            except Exception as error:
                if is_device_error(error) or isinstance(error, torch.OutOfMemoryError):
                    raise
                if half is None:
                    self._found = f"The task's loss fails on the loop's batches: {describe_error(error)}. {_UPGRADE}"
                return not self._is_strict
            weights = dict(twin.named_parameters())
            theirs = {name: grad.to_dense().cpu() for name in found if (grad := weights[name].grad) is not None}
            if not self._is_strict and (spreads := _lost_among(twin, found, theirs)):
                self._found = LOSES_A_TARGET.format(", ".join(f"{each:.3g}" for each in spreads))
                return False
            if not self._is_strict or _are_parallel(found, theirs):
                self._found = OTHER_SIZE
                return not _is_in_other_units(_length(found), _length(theirs), LossScale.of(twin).spread)
        return False


def _length(gradients: Gradients) -> float:
    return float(sum(float(each.double().square().sum()) for each in gradients.values()) ** 0.5)


def _is_in_other_units(ours: float, theirs: float, spread: float) -> bool:
    """Whether the two lengths are nearer to differing by the targets' spread than to being alike."""
    power = math.log(theirs / ours, spread) if 0 < theirs < math.inf and max(spread, 1 / spread) > RAW else 0
    return power > 0.5 and max(theirs / ours, ours / theirs) > RAW


def _lost_among(model: nn.Module, ours: Gradients, theirs: Gradients) -> list[float]:
    """The targets' spreads, if the loop pulls far less than the task at the unit of one that is in a smaller unit."""
    shares, spreads = list[float](), list[float]()
    for scaler in (each for each in scalers_of(model) if each.scaling.outputs):
        if (name := scaler.scaling.weights[0][0]) in theirs and len(theirs[name]) == scaler.scaling.size:
            for one, other, spread in zip(ours[name], theirs[name], scaler.values[1].tolist(), strict=True):
                if one.any() and other.any():
                    shares.append(float(one.double().norm() / other.double().norm()))
                    spreads.append(spread)
    pairs = [*zip(shares, spreads, strict=True)]
    most, its_spread = max(pairs, default=(0.0, 0.0))
    return spreads if any(RAW * share < most and WIDER * spread < its_spread for share, spread in pairs) else []


def _are_parallel(ours: Gradients, theirs: Gradients) -> bool:
    product = sum(float((ours[name].double() * each.double()).sum()) for name, each in theirs.items())
    return bool(product > (1 - SAME**2) ** 0.5 * _length(ours) * _length(theirs) > 0)
