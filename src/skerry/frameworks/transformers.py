"""Hugging Face's `Trainer.train`, as one site of a fleet."""

import math
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any
from unittest.mock import patch

from torch import nn

from skerry.errors import BadInput
from skerry.formats.manifest import Manifest
from skerry.frameworks.epochs import Epochs, rows_of
from skerry.trainer.joining import join, opened
from skerry.trainer.run import Run

ENDLESS = 2**31 - 1  # steps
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
    loader, create_scheduler = trainer.get_train_dataloader(), trainer.create_scheduler

    def loss(model: nn.Module, batch: Any) -> Any:
        with trainer.compute_loss_context_manager():
            return trainer.compute_loss(model, dict(batch))  # which may take the labels out

    def joined() -> AbstractContextManager[Run]:
        extra = {"scaler": scaler} if (scaler := trainer.accelerator.scaler) else {}
        extra |= options.pop("extra", None) or {}
        return join(bundle, trainer.model, trainer.optimizer, extra=extra, **options)

    options = {"rows": rows_of(loader), "loss": loss} | options
    own_steps = arguments.max_steps if arguments.max_steps > 0 else math.ceil(arguments.num_train_epochs * len(loader))
    steps = opened(bundle).plan.training.steps or own_steps
    with (
        Epochs(loader, joined, lambda: setattr(trainer.control, "should_training_stop", True)) as epochs,
        patch.object(arguments, "max_steps", ENDLESS),
        patch.object(trainer, "get_train_dataloader", lambda: epochs),
        patch.object(trainer, "create_scheduler", lambda num_training_steps, **rest: create_scheduler(steps, **rest)),
    ):
        trainer.train()
        return epochs.finish()
