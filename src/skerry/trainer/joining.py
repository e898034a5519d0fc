"""`skerry.join`: fits a site's part in a run around the user's own training loop."""

import os
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import partial
from numbers import Integral
from pathlib import Path
from typing import cast

import torch
from msgspec.structs import replace
from torch import distributed, nn
from torch.optim import Optimizer

from skerry.daemon.checkpoints import Checkpoints
from skerry.daemon.folder import StateFolder
from skerry.daemon.parent import lacks_parent
from skerry.daemon.snapshot import TrainerStatus, read_snapshot
from skerry.daemon.trainer_messages import Report
from skerry.data import agreement
from skerry.errors import BadInput, RunFailed
from skerry.fleet.bundle import Bundle
from skerry.fleet.task_folder import check_namesakes
from skerry.formats.layout import Layout
from skerry.tasks.conversion import converted_for
from skerry.tasks.failures import UnfitTraining, describe_error
from skerry.tasks.model import restore
from skerry.tasks.tracing.rewrites import Projection, projected_weights
from skerry.trainer.daemon_link import DaemonGone, DaemonLink, Stopped
from skerry.trainer.initial import adopt, initial_weights, site_task
from skerry.trainer.optimizers import parameters_of
from skerry.trainer.outsiders import Outsiders
from skerry.trainer.own_loop import OwnLoop, StatedLoss
from skerry.trainer.reporter import printable
from skerry.trainer.run import Run
from skerry.trainer.schedules import Schedule, stated_lengths
from skerry.trainer.signals import on_sigterm
from skerry.trainer.trainee import Stateful, Trainee
from skerry.trainer.tree import unflatten
from skerry.trainer.unplanned import thawed

LOOK_EVERY_S = 2.0
REHEARSED_BUNDLE = "SKERRY_REHEARSED_BUNDLE"  # set by `skerry local --loop`, so that a program runs there unchanged
NO_SITE_MODELS = (
    "This run has personalise = true, which tunes on a task's rows and so needs `skerry node`. For a loop of your own, "
    "take that line out of [training], provision the run again, and tune what run.final_model() returns."
)


@contextmanager
def join(
    bundle: str | Path | Bundle,
    model: nn.Module,
    optimizer: Optimizer,
    *,
    rows: int | None = None,
    schedule: Schedule | None = None,
    extra: Mapping[str, Stateful] | None = None,
    loss: StatedLoss = None,
    project: Callable[[nn.Module], object] | None = None,
) -> Iterator[Run]:
    """Take part in the bundle's run with this model, from the run's initial weights or from the last checkpoint.

    Checkpoints hold the model, the optimizer and its rate schedulers, and whatever else with a `state_dict` is named in
    `extra`. The site's daemon is started if need be, and outlives this program. SIGTERM writes a checkpoint and exits
    with status 0, or raises `RunFailed` if it cannot.

    The site weighs as many rows as its loader's dataset has. `rows` is not needed, and must be that number if given.
    `schedule=(scheduler, length)` spreads that many steps of a scheduler over the run. skerry then steps it itself.
    The passes use the task's loss, or `loss(model, batch)`. A loop that gives none is checked to descend the task's,
    and `loss="task"` says that it need not.
    `project(model)` puts the weights, in raw units, back within their constraints. The default is the task's, if any.
    """
    is_supervised = isinstance(bundle, Bundle) or REHEARSED_BUNDLE in os.environ  # so its daemon came first
    bundle = opened(bundle)
    with on_sigterm(), ExitStack() as held:
        with _failure_reported(bundle, held), ExitStack() as planned:
            _check_one_process(model)
            check_namesakes(bundle.settings.task_files or {})
            model = _named_as_planned(model, bundle.plan.layout)
            _check_arguments(model, optimizer, rows, loss)
            lengths = stated_lengths(schedule)
            agreement.check_reads(bundle.name, bundle.settings.columns)
            while lacks_parent(bundle):  # the daemon gets it from its neighbours, and says in its status if it cannot
                DaemonLink(bundle, starts=not is_supervised).close()
                time.sleep(LOOK_EVERY_S)
            planned.enter_context(thawed(model, bundle.plan.layout))
            is_tasks = converted_for(model) == bundle.plan.layout
            if bundle.plan.training.personalise and not is_tasks:
                raise BadInput(NO_SITE_MODELS)
            adopt(bundle, model)
            if project or not is_tasks:
                _adopt_projection(bundle, model, project, held)
            link = held.enter_context(closing(DaemonLink(bundle, starts=not is_supervised)))
            held.enter_context(link.attached())
            held.enter_context(on_sigterm(link.interrupt))
            first_rows = int(rows or max(1, bundle.plan.training.least_rows))  # until the loop has named its loader
            initial = partial(initial_weights, bundle)
            outsiders = Outsiders(model, [optimizer, *(extra := {**(extra or {})}).values()])
            extra = {**extra, "skerry/outsiders": outsiders}
            trainee = Trainee(bundle.plan, model, optimizer, first_rows, extra, initial, bundle.index)
            if stuck := bundle.salvaged_state_dir:
                checkpoints = Checkpoints(StateFolder(stuck).checkpoints, link.emit, bundle.trained_stamp)
                if last := checkpoints.last_patiently(weights_only=True):
                    trainee.resume(last)  # a site that was refused then must not align now
                if (whole := checkpoints.last_patiently()) and whole.rest:  # rows must reach the model as they did then
                    trainee.recall_readings(unflatten(whole.rest))
            run = Run(bundle, trainee, link, OwnLoop(bundle, model, loss, rows), lengths)
            StateFolder(bundle.state_dir).joined.touch()
        try:
            with run.watching(), outsiders.watching(trainee, run.record_problem):
                yield run
        except (Stopped, DaemonGone):
            run.leave(None)
            raise
        except BaseException as error:
            if isinstance(error, UnfitTraining):
                StateFolder(bundle.state_dir).joined.unlink(missing_ok=True)
            run.leave(describe_error(error))
            raise
        else:
            run.leave(None)
        finally:
            trainee.mixer.stop()
            restore(model)


def opened(bundle: str | Path | Bundle) -> Bundle:
    return bundle if isinstance(bundle, Bundle) else Bundle.open(os.environ.get(REHEARSED_BUNDLE, bundle))


@contextmanager
def _failure_reported(bundle: Bundle, held: ExitStack) -> Iterator[None]:
    """To a daemon that is running and has no other trainer, once what is `held` has been let go."""
    try:
        yield
    except Exception as error:
        held.close()
        snapshot = read_snapshot(bundle.status_path)
        last = snapshot.trainer if snapshot else TrainerStatus()
        with suppress(Stopped, RunFailed, OSError), closing(DaemonLink(bundle, starts=False)) as link, link.attached():
            if last.state != "done":
                link.send(Report(replace(last, state="failed", problem=printable(describe_error(error)))))
        raise


def _adopt_projection(
    bundle: Bundle, model: nn.Module, given: Callable[[nn.Module], object] | None, held: ExitStack
) -> None:
    if project := given or site_task(bundle).project:
        Projection(project).attach(model)
        held.callback(Projection.detach, model)
    written = projected_weights(model)
    for spec in (spec for spec in bundle.plan.layout.tensors if spec.core and spec.name in written):
        raise BadInput(
            f"skerry.join's project writes to {spec.name}, of which the plan trains only a part. "
            "Define project(model) in the task too, and provision the run again."
        )


def _check_one_process(model: nn.Module) -> None:
    """A loop may pass the module inside its wrapper."""
    ranks = distributed.get_world_size() if distributed.is_available() and distributed.is_initialized() else 1
    if ranks > 1 or isinstance(model, nn.parallel.DistributedDataParallel | nn.DataParallel):
        found = f"was called by one of {ranks} ranks" if ranks > 1 else f"got a {type(model).__name__}"
        raise BadInput(
            f"skerry.join {found}. A site trains in one process, on one device, since weights from other sites "
            "would reach only that one. Pass the model without the wrapper, and start no other rank."
        )


def _named_as_planned(model: nn.Module, planned: Layout) -> nn.Module:
    """torch.compile wraps a model and so renames its tensors. The task may have called it, or the loop, or both."""
    plain: nn.Module = getattr(model, "_orig_mod", model)
    if not planned.tensors[0].name.startswith("_orig_mod."):
        return plain
    return cast(nn.Module, torch.compile(plain, backend="eager")) if model is plain else model


def _check_arguments(model: nn.Module, optimizer: Optimizer, rows: object, loss: object) -> None:
    if loss not in (None, "task") and (not callable(loss) or isinstance(loss, nn.Module)):
        raise BadInput('skerry.join\'s loss must be a function of the model and a batch, or "task".')
    if rows is not None and not (isinstance(rows, Integral) and int(rows) > 0):
        raise BadInput(f"skerry.join got rows={rows!r}, which is no number of training rows. Delete that argument.")
    if set(model.parameters()).isdisjoint(parameters_of(optimizer)):
        raise BadInput("The optimizer given to skerry.join holds none of the model's parameters. Build it from them.")
