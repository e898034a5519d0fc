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
from skerry.frameworks.epochs import ENDLESS, Epochs, rows_of
from skerry.trainer.joining import join, opened
from skerry.trainer.run import Run
from skerry.trainer.schedules import length_of

_NEEDED = {
    "gradient_accumulation_steps": (1, "The Trainer would read batches ahead, and skerry adds up batches itself"),
    "load_best_model_at_end": (False, "It would overwrite what came from other sites"),
    "auto_find_batch_size": (False, "It would begin the training again in mid-run"),
}


def train(bundle: str | Path, trainer: Any, **options: Any) -> Manifest:
    """In place of `trainer.train()`. Afterwards `trainer.model` is the final model. `options` go to `skerry.join`.

    The fleet says how long to train, and the Trainer's schedule is stretched over that.
    """
    arguments = trainer.args
    for name, (value, why) in _NEEDED.items():
        if getattr(arguments, name) != value:
            raise BadInput(f"Set {name}={value} in the TrainingArguments. {why}.")
    loader, initial_values = trainer.get_train_dataloader(), trainer.set_initial_training_values
    planned_steps = opened(bundle).plan.training.steps
    ignores_length = arguments.lr_scheduler_type == "inverse_sqrt" and not 0 < arguments.warmup_steps < 1
    has_own_scheduler = trainer.lr_scheduler or not trainer.create_scheduler.__module__.startswith("transformers.")

    def loss(model: nn.Module, batch: Any) -> Any:
        _, count = trainer.get_batch_samples(iter([batch]), 1, arguments.device)
        inputs = trainer._prepare_inputs(dict(batch))  # a copy, since the loss may take the labels out
        with trainer.compute_loss_context_manager():
            return trainer.compute_loss(model, inputs, num_items_in_batch=count)

    @contextmanager
    def joined() -> Iterator[Run]:
        extra = {"scaler": scaler} if (scaler := trainer.accelerator.scaler) else {}
        extra |= options.pop("extra", None) or {}
        with join(bundle, trainer.model, trainer.optimizer, extra=extra, **options) as run:
            if isinstance(scheduler := trainer.lr_scheduler, LRScheduler):
                if has_own_scheduler:
                    run.driven_schedules = {scheduler: length} if (length := length_of(scheduler)) else {}
                elif not (planned_steps or ignores_length):
                    run.driven_schedules = {scheduler: steps}
            yield run

    def go_on(batches: int, _: bool) -> None:
        trainer.state.max_steps = max(batches, trainer.state.global_step + 2)  # it would stop on reaching that

    def with_endless_epochs(*given: Any, **named: Any) -> tuple[Any, ...]:
        return ENDLESS, *initial_values(*given, **named)[1:]

    options = {"rows": rows_of(loader), "loss": loss} | options
    own_steps = arguments.max_steps if arguments.max_steps > 0 else math.ceil(arguments.num_train_epochs * len(loader))
    steps = planned_steps or own_steps
    with (
        Epochs(loader, joined, go_on, lambda: setattr(trainer.control, "should_training_stop", True)) as epochs,
        patch.object(arguments, "max_steps", steps),
        patch.object(trainer, "get_train_dataloader", lambda: epochs),
        patch.object(trainer, "set_initial_training_values", with_endless_epochs),
    ):
        trainer.train()
        return epochs.finish()
