"""Lightning's `Trainer.fit`, as one site of a fleet."""

import inspect
import math
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, closing, contextmanager
from functools import partial
from pathlib import Path
from typing import Any, cast
from unittest.mock import patch

from torch import Tensor, nn
from torch.optim.lr_scheduler import LRScheduler
from torch.utils.data import DataLoader

from skerry.data.devices import device_of
from skerry.errors import BadInput
from skerry.formats.manifest import Manifest
from skerry.formats.plan import Plan
from skerry.frameworks.epochs import ENDLESS, Epochs, run_length
from skerry.trainer.joining import join, opened
from skerry.trainer.run import Run
from skerry.trainer.schedules import follows_a_metric, is_torchs_formula, length_of, with_parts
from skerry.trainer.signals import drop_programs_handler, on_sigterm

MOST_MANUAL_STEPS = 64  # of optimizers, in one batch
_REFUSED_CALLBACKS = {
    "StochasticWeightAveraging": "It would overwrite what came from other sites",
    "WeightAveraging": "It would save this site's own average in place of the final model",
    "ModelPruning": "It would rename the weights in mid-run. State a mask with `project`",
    "LearningRateFinder": "Its trials would count as this site's training",
    "BatchSizeFinder": "Its trials would count as this site's training",
}


def fit(
    bundle: str | Path,
    trainer: Any,
    module: nn.Module,
    loader: DataLoader[Any],
    validation: Any = None,
    *,
    model: nn.Module | None = None,
    schedule_length: int | None = None,
    **options: Any,
) -> Manifest:
    """In place of `trainer.fit(module, loader, validation)`. Afterwards the module holds the final model.

    `model` is the part of the module that the task builds, if that is not all of it. `options` go to `skerry.join`.
    The fleet says how long to train, so `max_epochs` and `max_steps` only give schedules their length.
    `schedule_length` is that length where they do not: how often a scheduler is to be stepped in the whole run.
    """
    limits, model = _Limits(trainer), module if model is None else model
    _check_callbacks(trainer)

    @contextmanager
    def joined() -> Iterator[Run]:
        _check_callbacks(trainer)  # the module has added its own by now
        if not trainer.optimizers:
            raise BadInput("configure_optimizers() returned no optimizer, so this site has nothing to train with.")
        schedule = limits.fix_schedules(opened(bundle).plan, loader, schedule_length)
        drop_programs_handler()
        first, *others = trainer.optimizers
        extra = {f"optimizer {number}": each for number, each in enumerate(others, 2)}
        extra |= {"scaler": scaler} if (scaler := getattr(trainer.precision_plugin, "scaler", None)) else {}
        extra |= options.pop("extra", None) or {}
        if trainer.lightning_module.automatic_optimization:
            options.setdefault("loss", partial(_training_loss, trainer, model))
        options.setdefault("schedule", schedule)
        with join(bundle, model, first, extra=extra, **options) as run:
            yield run

    with on_sigterm(), closing(limits), Epochs(loader, joined, limits.go_on, limits.stop) as epochs:
        trainer.fit(module, epochs, validation)
        return epochs.finish()


def _training_loss(trainer: Any, live: nn.Module, model: nn.Module, batch: Any) -> Tensor:
    """The module's `training_step`, with `model` in the place of its `live` one. What it logs meanwhile is dropped."""
    module = trainer.lightning_module
    owner: Any = model if live is module else module
    with ExitStack() as undo:
        theirs = dict(model.named_modules()) if model is not live and owner is module else {}
        twins = {part: theirs[path] for path, part in live.named_modules() if path in theirs}
        for holder in [each for each in module.modules() if each not in twins] if twins else ():
            swapped = {name: twins[part] for name, part in holder._modules.items() if part in twins}
            undo.enter_context(patch.dict(holder._modules, swapped))  # the module may hold its parts by several names
        undo.enter_context(patch.dict(vars(owner), log=_drop, log_dict=_drop, _trainer=trainer))
        undo.enter_context(trainer.precision_plugin.train_step_context())
        batch = module.on_before_batch_transfer(trainer.precision_plugin.convert_input(batch), 0)
        batch = module.on_after_batch_transfer(module.transfer_batch_to_device(batch, device_of(model), 0), 0)
        takes_number = inspect.unwrap(type(owner).training_step).__code__.co_argcount != 2  # self and the batch
        result = owner.training_step(batch, 0) if takes_number else owner.training_step(batch)
    return cast(Tensor, result["loss"] if isinstance(result, Mapping) else result)


def _drop(*_: object, **__: object) -> None:
    pass


class _Limits:
    """Keeps the trainer going for as long as the run has batches, and no longer."""

    def __init__(self, trainer: Any) -> None:
        self._trainer, self._loop = trainer, trainer.fit_loop
        self._most = trainer.max_epochs, trainer.max_steps
        self._has_limit = trainer.max_epochs not in (None, -1) or trainer.max_steps != -1
        self._least = trainer.min_epochs, trainer.min_steps
        self._accumulated = trainer.accumulate_grad_batches

    def fix_schedules(self, plan: Plan, loader: DataLoader[Any], stated: int | None) -> list[tuple[LRScheduler, int]]:
        """Binds the schedulers to the limits that they were built for, and returns each with its length."""
        trainer, schedule = self._trainer, []
        self._most = trainer.max_epochs, trainer.max_steps  # `fit` has filled in its default
        for config in trainer.lr_scheduler_configs:
            if not isinstance(scheduler := config.scheduler, LRScheduler) or follows_a_metric(scheduler):
                continue
            updates, epochs = run_length(plan, loader)
            if length := stated or length_of(scheduler) or self._length(config, updates // self._accumulated, epochs):
                schedule.append((scheduler, length))
                for functions in (getattr(each, "lr_lambdas", []) for each in with_parts([scheduler])):
                    functions[:] = (self._as_planned(each, config) for each in functions)
            elif plan.training.steps is None:
                wanted = math.ceil(epochs) if config.interval == "epoch" and self._is_automatic else updates
                raise BadInput(
                    f"skerry spreads a schedule over the run, and the Trainer does not say how many steps your "
                    f"{type(scheduler).__name__} has. Add schedule_length={wanted} to skerry's fit, or in place of "
                    f"{wanted} the number of steps that the scheduler is written for."
                )
        return schedule

    @property
    def _is_automatic(self) -> bool:
        return bool(self._trainer.lightning_module.automatic_optimization)

    @property
    def _steps_an_epoch(self) -> int:
        return math.ceil(float(self._trainer.num_training_batches / self._accumulated))

    def _length(self, config: Any, steps: float, epochs: float) -> int | None:
        """How often Lightning would step it within the trainer's limits. One without an end is never sped up."""
        trainer, has_end = self._trainer, not is_torchs_formula(config.scheduler)
        if not self._is_automatic or (has_end and not self._has_limit):
            return None
        if self._has_limit:
            limit = trainer.estimated_stepping_batches
            steps, epochs = (limit, limit / self._steps_an_epoch) if has_end or limit < steps else (steps, epochs)
        return max(1, math.ceil((epochs if config.interval == "epoch" else steps) / config.frequency))

    def go_on(self, batches: int, is_over: bool) -> None:
        """The limits become the run's length, for a module that divides by them, but always stay out of reach."""
        trainer, (epochs, steps) = self._trainer, self._most
        ahead = 2 if self._is_automatic else MOST_MANUAL_STEPS
        self._set_most(
            -1 if epochs == -1 else max(trainer.current_epoch + 2, math.ceil(batches / trainer.num_training_batches)),
            -1 if steps == -1 else max(trainer.global_step + ahead, batches // self._accumulated),
        )
        self._loop.epoch_loop.min_steps, trainer.should_stop = ENDLESS, False
        if is_over:  # Lightning divides a loss by this, and an epoch's end would change which batches share a step
            trainer.accumulate_grad_batches = 1

    def stop(self) -> None:
        """The hooks of an epoch's end count on a batch and a validation, and this epoch may have had neither."""
        self._loop.on_advance_end = self._trainer._logger_connector.epoch_end_reached
        self._loop.min_epochs = self._loop.epoch_loop.min_steps = None
        self._trainer.should_stop = True

    def close(self) -> None:
        vars(self._loop).pop("on_advance_end", None)
        self._set_most(*self._most)
        self._loop.min_epochs, self._loop.epoch_loop.min_steps = self._least
        self._trainer.accumulate_grad_batches = self._accumulated

    def _as_planned(self, function: Callable[[int], float], config: Any) -> Callable[[int], float]:
        """A function that reads the trainer finds its own limits, and the counts that it would have at that step."""

        def factor(step: int) -> float:
            steps = step * config.frequency * (self._steps_an_epoch if config.interval == "epoch" else 1)
            now = self._loop.max_epochs, self._loop.max_steps
            self._set_most(*self._most)
            try:
                with patch.multiple(
                    type(self._trainer), global_step=steps, current_epoch=steps // self._steps_an_epoch
                ):
                    return function(step)
            finally:
                self._set_most(*now)

        return factor

    def _set_most(self, epochs: int | None, steps: int) -> None:
        self._loop.max_epochs, self._loop.epoch_loop.max_steps = epochs, steps


def _check_callbacks(trainer: Any) -> None:
    for name, why in _REFUSED_CALLBACKS.items():
        for each in trainer.callbacks:
            if _is_a(each, name):
                raise BadInput(f"Take {type(each).__name__} out of the trainer's callbacks. {why}.")


def _is_a(thing: object, class_name: str) -> bool:
    """By name, since Lightning comes as two packages."""
    return any(each.__name__ == class_name for each in type(thing).__mro__)
