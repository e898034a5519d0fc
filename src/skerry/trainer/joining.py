"""`skerry.join`: fits a site's part in a run around the user's own training loop."""

import os
import signal
import threading
from collections.abc import Callable, Iterator, Mapping
from contextlib import closing, contextmanager
from functools import partial
from numbers import Integral
from pathlib import Path
from typing import cast

import torch
from torch import nn
from torch.optim import Optimizer

from skerry.daemon.folder import StateFolder
from skerry.data import agreement
from skerry.errors import BadInput
from skerry.fleet.bundle import Bundle
from skerry.formats.layout import Layout
from skerry.tasks.failures import describe_error
from skerry.tasks.model import restore
from skerry.trainer.daemon_link import DaemonGone, DaemonLink, Stopped
from skerry.trainer.initial import adopt, initial_weights
from skerry.trainer.run import Run
from skerry.trainer.trainee import Stateful, Trainee

REHEARSED_BUNDLE = "SKERRY_REHEARSED_BUNDLE"  # set by `skerry local --loop`, so that a program runs there unchanged


@contextmanager
def join(
    bundle: str | Path | Bundle,
    model: nn.Module,
    optimizer: Optimizer,
    *,
    rows: int,
    extra: Mapping[str, Stateful] | None = None,
) -> Iterator[Run]:
    """Take part in the bundle's run with this model, from the run's initial weights or from the last checkpoint.

    `rows` is the site's weight in the final average. Checkpoints hold the model, the optimizer and its rate schedulers,
    and whatever else with a `state_dict` is named in `extra`. The site's daemon is started if need be, and outlives
    this program. SIGTERM writes a checkpoint and exits with status 0.
    """
    bundle = bundle if isinstance(bundle, Bundle) else Bundle.open(os.environ.get(REHEARSED_BUNDLE, bundle))
    model = _named_as_planned(model, bundle.plan.layout)
    _check_arguments(model, optimizer, rows)
    agreement.check_reads(bundle.name, bundle.settings.columns)
    adopt(bundle, model)
    with closing(DaemonLink(bundle)) as link, link.attached(), _on_sigterm(link.interrupt):
        trainee = Trainee(bundle.plan, model, optimizer, int(rows), extra or {}, partial(initial_weights, bundle))
        run = Run(bundle, trainee, link)
        StateFolder(bundle.state_dir).joined.touch()
        try:
            with run.watching():
                yield run
        except (Stopped, DaemonGone):
            run.leave(None)
            raise
        except BaseException as error:
            run.leave(describe_error(error))
            raise
        else:
            run.leave(None)
        finally:
            trainee.mixer.stop()
            restore(model)


def _named_as_planned(model: nn.Module, planned: Layout) -> nn.Module:
    """torch.compile wraps a model and so renames its tensors. The task may have called it, or the loop, or both."""
    plain: nn.Module = getattr(model, "_orig_mod", model)
    if not planned.tensors[0].name.startswith("_orig_mod."):
        return plain
    return cast(nn.Module, torch.compile(plain, backend="eager")) if model is plain else model


def _check_arguments(model: nn.Module, optimizer: Optimizer, rows: object) -> None:
    if not isinstance(rows, Integral) or int(rows) < 1:
        raise BadInput(f"skerry.join got rows={rows!r}. Give the site's number of training rows, such as len(dataset).")
    optimized = {parameter for group in optimizer.param_groups for parameter in group["params"]}
    if optimized.isdisjoint(model.parameters()):
        raise BadInput("The optimizer given to skerry.join holds none of the model's parameters. Build it from them.")


@contextmanager
def _on_sigterm(action: Callable[[], None]) -> Iterator[None]:
    """Signals reach only the main thread. A program with a handler of its own keeps it."""
    if threading.current_thread() is not threading.main_thread() or signal.getsignal(signal.SIGTERM) != signal.SIG_DFL:
        yield
        return

    def handle(*_: object) -> None:
        signal.signal(signal.SIGTERM, signal.SIG_DFL)  # a second one ends a step that hangs
        action()

    signal.signal(signal.SIGTERM, handle)
    try:
        yield
    finally:
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
