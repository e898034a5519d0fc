"""Lightning's `Trainer.fit`, as one site of a fleet."""

import signal
import threading
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any

from torch import nn
from torch.utils.data import DataLoader

from skerry.errors import BadInput
from skerry.formats.manifest import Manifest
from skerry.frameworks.epochs import Epochs, rows_of
from skerry.trainer.joining import join
from skerry.trainer.run import Run


def fit(
    bundle: str | Path,
    trainer: Any,
    module: nn.Module,
    loader: DataLoader[Any],
    validation: Any = None,
    *,
    model: nn.Module | None = None,
    **options: Any,
) -> Manifest:
    """In place of `trainer.fit(module, loader, validation)`. Afterwards the module holds the final model.

    `model` is the part of the module that the task builds, if that is not all of it. `options` go to `skerry.join`.
    The fleet says how long to train, so `max_epochs` and `max_steps` only give schedules their length.
    """
    options = {"rows": rows_of(loader)} | options

    def joined() -> AbstractContextManager[Run]:
        if not trainer.optimizers:
            raise BadInput("configure_optimizers() returned no optimizer, so this site has nothing to train with.")
        trainer.fit_loop.max_epochs = trainer.fit_loop.epoch_loop.max_steps = -1
        trainer.fit_loop.min_epochs = trainer.fit_loop.epoch_loop.min_steps = None
        if threading.current_thread() is threading.main_thread():
            signal.signal(signal.SIGTERM, signal.SIG_DFL)  # Lightning's handler would leave without a checkpoint
        first, *others = trainer.optimizers
        extra = {f"optimizer {number}": each for number, each in enumerate(others, 2)}
        extra |= {"scaler": scaler} if (scaler := getattr(trainer.precision_plugin, "scaler", None)) else {}
        extra |= options.pop("extra", None) or {}
        return join(bundle, module if model is None else model, first, extra=extra, **options)

    with Epochs(loader, joined, lambda: setattr(trainer, "should_stop", True)) as epochs:
        trainer.fit(module, epochs, validation)
        return epochs.finish()
