"""Hugging Face's `Trainer.train`, as one site of a fleet."""

import math
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any
from unittest.mock import patch

from torch import nn
from torch.optim.lr_scheduler import LRScheduler

from skerry.errors import BadInput
from skerry.formats.manifest import Manifest
from skerry.frameworks.epochs import ENDLESS, Epochs, run_length
from skerry.trainer.joining import join, opened
from skerry.trainer.own_loop import checked_loader
from skerry.trainer.run import Run
from skerry.trainer.schedules import follows_a_metric, is_torchs_formula, length_of
from skerry.trainer.signals import on_sigterm

_NEEDED = {
    "gradient_accumulation_steps": (1, "The Trainer would read batches ahead, and skerry adds up batches itself"),
    "load_best_model_at_end": (False, "It would overwrite what came from other sites"),
    "auto_find_batch_size": (False, "It would begin the training again in mid-run"),
    "train_sampling_strategy": ("random", "skerry draws the rows itself"),
}


def train(bundle: str | Path, trainer: Any, **options: Any) -> Manifest:
    """In place of `trainer.train()`. Afterwards `trainer.model` is the final model. `options` go to `skerry.join`.

    The fleet says how long to train, and the Trainer's schedule is stretched over that.
    """
    arguments = trainer.args
    for name, (value, why) in _NEEDED.items():
        if getattr(arguments, name, value) != value:
            raise BadInput(f"Set {name}={value!r} in the TrainingArguments. {why}.")
    loader, initial_values = checked_loader(trainer.get_train_dataloader()), trainer.set_initial_training_values
    own_steps = arguments.max_steps if arguments.max_steps > 0 else math.ceil(arguments.num_train_epochs * len(loader))
    plan, limit = opened(bundle).plan, own_steps
    own_steps, planned_steps = _lengths(arguments, own_steps, plan.training.steps)
    ignores_length = arguments.lr_scheduler_type == "inverse_sqrt" and not 0 < arguments.warmup_steps < 1
    is_given, is_trainers = bool(trainer.lr_scheduler), trainer.create_scheduler.__module__.startswith("transformers.")

    def loss(model: nn.Module, batch: Any) -> Any:
        _, count = trainer.get_batch_samples(iter([batch]), 1, arguments.device)
        inputs = trainer._prepare_inputs(dict(batch))  # a copy, since the loss may take the labels out
        with trainer.compute_loss_context_manager():
            return trainer.compute_loss(model, inputs, num_items_in_batch=count)

    def schedule() -> list[tuple[LRScheduler, int]]:
        """One without an end is stepped once for each update."""
        if not isinstance(scheduler := trainer.lr_scheduler, LRScheduler) or follows_a_metric(scheduler):
            return []
        is_endless = is_torchs_formula(scheduler) or (ignores_length and is_trainers and not is_given)
        if planned_steps and is_trainers and not is_given:  # it was built for the run's steps
            return []
        length = run_length(plan, loader)[0] if is_endless else limit if is_given else steps
        return [(scheduler, length_of(scheduler) or length)]

    @contextmanager
    def joined() -> Iterator[Run]:
        extra = {"scaler": scaler} if (scaler := trainer.accelerator.scaler) else {}
        extra |= options.pop("extra", None) or {}
        options.setdefault("schedule", schedule())
        with join(bundle, trainer.model, trainer.optimizer, extra=extra, **options) as run:
            course.follow(run, has_steps=bool(planned_steps))
            yield run

    def with_endless_epochs(*given: Any, **named: Any) -> tuple[Any, ...]:
        return ENDLESS, *initial_values(*given, **named)[1:]

    options = {"loss": loss} | options
    steps, course = planned_steps or own_steps, _Course(trainer)
    with (
        on_sigterm(),
        Epochs(loader, joined, course.go_on, course.stop) as epochs,
        patch.object(trainer.callback_handler, "call_event", course.call_event),
        patch.object(arguments, "max_steps", steps),
        patch.object(trainer, "get_train_dataloader", lambda: epochs),
        patch.object(trainer, "set_initial_training_values", with_endless_epochs),
    ):
        trainer.train()
        return epochs.finish()


def _lengths(arguments: Any, own_steps: int, planned_steps: int | None) -> tuple[int, int | None]:
    """The Trainer's own steps, and the run's if the schedule is to be built for those.

    It is not if phases that are stated in steps cannot have been meant for the run. It is then stretched.
    """
    settings, warm_up = arguments.lr_scheduler_kwargs or {}, int(arguments.warmup_steps)
    stated = warm_up + (stable := settings.get("num_stable_steps") or 0) + (settings.get("num_decay_steps") or 0)
    if stable and not warm_up:  # it may be a share of all steps
        stated = round(stated / (1 - arguments.warmup_steps))
    length = stated if stable else own_steps
    if planned_steps and planned_steps < min(length, max(stated, 2 * warm_up)):
        return length, None
    return own_steps, planned_steps


class _Course:
    """Keeps the Trainer going for as long as the run has batches, and makes its shares of the steps the run's."""

    def __init__(self, trainer: Any) -> None:
        self._trainer, self._call_event = trainer, trainer.callback_handler.call_event
        self._shares: dict[str, float] = {}
        self._progress, self._is_over = 0.0, False

    def follow(self, run: Run, *, has_steps: bool) -> None:
        """With `steps`, the Trainer has been told the run's length."""
        given = {name: getattr(self._trainer.args, name) for name in ("logging_steps", "eval_steps", "save_steps")}
        self._shares = {name: share for name, share in given.items() if share and share < 1 and not has_steps}
        self._run, self._progress = run, run.progress

    def go_on(self, batches: int, _: bool) -> None:
        state, run, before = self._trainer.state, self._run, self._progress
        state.max_steps = max(batches, state.global_step + 2)  # it would stop on reaching that
        self._progress = max(before, min(1.0, run.progress + run.ends_update / (run.least_steps or ENDLESS)))
        for name, share in self._shares.items():
            is_due = int(self._progress / share + 1e-9) > int(before / share + 1e-9)
            setattr(state, name, 1 if is_due else ENDLESS)

    def call_event(self, *given: Any, **named: Any) -> Any:
        control = self._call_event(*given, **named)
        control.should_training_stop = self._is_over
        return control

    def stop(self) -> None:
        self._is_over = self._trainer.control.should_training_stop = True
