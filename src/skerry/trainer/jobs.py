"""What `skerry node` needs torch for: training the bundle's task, and scoring the final model."""

import sys
import traceback
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

import torch
from safetensors import SafetensorError

from skerry.daemon.folder import StateFolder
from skerry.daemon.workers import Failure, Job
from skerry.data.batches import Data, in_order, row_count, skipped_rows
from skerry.data.devices import FAILED_ASSERTION
from skerry.data.usable import RowsGone, RowWatch, usable_rows
from skerry.errors import BadInput, QuotingError, RunFailed, WrongCopy, is_disk_full, shareable
from skerry.fleet.bundle import Bundle
from skerry.formats.score import headline
from skerry.learning.recipe import Recipe
from skerry.passes.source.task_gradients import TaskGradients
from skerry.tasks.counting import hiding_rows
from skerry.tasks.failures import describe_error
from skerry.tasks.fit import check_fit
from skerry.tasks.loading import Task
from skerry.tasks.ranges.measuring import sampled
from skerry.tasks.targets import FarTargets
from skerry.tasks.undo import random_state_kept, seed_random_state
from skerry.trainer.daemon_link import Stopped
from skerry.trainer.feed import task_batches
from skerry.trainer.initial import build_model, site_task
from skerry.trainer.joining import join
from skerry.trainer.kept_files import keeping_of
from skerry.trainer.personalising import personalise
from skerry.trainer.reporter import printable
from skerry.trainer.scoring import Spotcheck, score_final_model, site_info, withholding_of
from skerry.trainer.stepper import Stepper
from skerry.trainer.trial_run import training_device

LEFT_GPU = "a batch failed an assertion on the GPU, so it trains on the CPU. Delete state/no-gpu to go back"


class UnreadableData(QuotingError):
    pass


def run_job(job: Job, bundle: Bundle, *, use_gpu: bool = False) -> Failure | None:
    changed_ns = None
    try:
        changed_ns = bundle.settings.changed_ns(bundle.path)
        if _is_foreign(bundle):  # its files must not be written over those of the run that the daemon is in
            raise RunFailed("another run's bundle has been copied in. Restart the node, or copy this run's again")
        if job == "initial":
            build_model(bundle, site_task(bundle))
        elif work := {"train": train, "personalise": personalise}.get(job):
            with _leaving_broken_gpu(no_gpu := StateFolder(bundle.state_dir).no_gpu):
                work(bundle, training_device() if use_gpu and not no_gpu.exists() else "cpu")
        else:
            score_final_model(bundle, judges=job == "score")
    except Stopped:
        pass
    except (Exception, SystemExit) as error:
        failure = _failure(error)
        with suppress(OSError):
            if not isinstance(error, WrongCopy) and changed_ns == bundle.settings.changed_ns(bundle.path):
                return failure
        return Failure(failure.problem)  # the fault may be the copy's, and not the task's
    return None


def _is_foreign(bundle: Bundle) -> bool:
    with suppress(BadInput):
        return bundle.holds_earlier_run
    return True


def train(bundle: Bundle, device: str) -> None:
    """An ordinary client of `join`."""
    plan, task = bundle.plan, site_task(bundle)
    model = build_model(bundle, task).to(device).train()
    spotcheck = Spotcheck(task, site_info(bundle), plan.training.metric, plan.training.least_rows)
    seed = (plan.seed, bundle.index)
    seed_random_state(seed)
    torch.set_flush_denormal(True)  # a confident model's gradients underflow, which halves a CPU's speed
    with _reading_data():
        data = task.site_data(site_info(bundle))
        next(in_order(data, 1))
        with task.blamed(f"reading the data of {bundle.name}"), random_state_kept():
            rows = _usable_rows(bundle, data)
    objective = check_fit(task, model, data, f"the data of {bundle.name}")
    with task.blamed("preparing to train"):
        far = FarTargets(task.targets, sample := sampled(data))
        for batch in sample:
            far.see(batch)
        pretrained = bundle.settings.parent is not None
        counts = objective.class_counts(data)
        if skipped_rows(data).count and rows == row_count(data):  # counting the labels has met bad rows
            rows = usable_rows(data)
        rows = hiding_rows(rows, data, objective, plan.training.least_rows)
    site, batch_rows, keeping = site_info(bundle), max(plan.training.batch_size, 64), keeping_of(bundle, writes=True)
    gradients = TaskGradients(task, model, data, site, batch_rows, withholding_of(bundle), None, keeping)
    data, gradients.objective = gradients.training_rows, objective
    with task.blamed("preparing to train"):
        recipe = Recipe(
            model,
            objective.class_counts(gradients.cut.counted(gradients.data)) if len(gradients.cut.more) else counts,
            task.build_optimizer,
            objective.recipe_loss,
            len(plan.sites),
            pretrained,
            plan.learning,
            task.contract,
        )
        if task.is_balanced:
            recipe.balance(objective)
    stepper = Stepper(model, recipe, data, [each.name for each in plan.layout.tensors if each.changes])
    with _recounting(bundle), join(bundle, model, recipe.optimizer, rows=rows, extra={"recipe": recipe}) as run:
        if run.await_rows(partial(_count_rows, task, bundle)):
            return  # and the supervisor starts another trainer
        run.take_task(gradients)
        run.record_problem(LEFT_GPU if StateFolder(bundle.state_dir).no_gpu.exists() else None)
        run.intake.take_task(far, objective, sample)
        run.record_problem(run.intake.keep_rows(gradients))
        del sample
        watch = RowWatch(gradients.own_training_rows, rows)
        loader = partial(task_batches, data, watch, plan.training.batch_size, seed)
        for indexes, batch in run.batches(loader):
            if (scores := spotcheck.scores(model, run.progress)) is not None:
                run.record_accuracy(scores.get("accuracy"))
                if metric := headline(scores, plan.training.metric):
                    run.record_score(metric.of(scores), metric)
            run.record_problem(spotcheck.problem)
            loss = stepper.add(indexes, batch)
            run.intake.recount(watch.left)
            run.record_skipped_rows(stepper.skipped)
            if loss is None:
                run.skip(stepper.last_cause)
            else:
                run.record_loss(loss)
            if run.ends_update:
                stepper.update(run.progress)


def _count_rows(task: Task, bundle: Bundle) -> int:
    with _reading_data():
        data = task.site_data(site_info(bundle))
        return hiding_rows(_usable_rows(bundle, data), data, task.meaning, bundle.plan.training.least_rows)


def _usable_rows(bundle: Bundle, data: Data) -> int:
    return usable_rows(data, reads_all=StateFolder(bundle.state_dir).recount.exists())


@contextmanager
def _recounting(bundle: Bundle) -> Iterator[None]:
    """Or the next trainer could miss the same rows, and fail in the same way."""
    try:
        yield
    except RowsGone:
        with suppress(OSError):
            StateFolder(bundle.state_dir).recount.touch()
        raise


@contextmanager
def _leaving_broken_gpu(marker: Path) -> Iterator[None]:
    """A CPU can skip the row that did it."""
    try:
        yield
    except RuntimeError as error:
        if FAILED_ASSERTION in str(error):
            marker.touch()
        raise


@contextmanager
def _reading_data() -> Iterator[None]:
    try:
        yield
    except BadInput as error:
        raise UnreadableData(str(error), shareable(error)) from error.__cause__


def _failure(error: BaseException) -> Failure:
    """Also writes the error's whole text to the site's own log."""
    problem, detail = printable(describe_error(error)), printable(str(error))
    is_ours = isinstance(error, BadInput | RunFailed) or is_disk_full(error)
    with suppress(OSError):  # the log may be on a full disk
        print(f"The trainer failed: {error if is_ours else traceback.format_exc()}", file=sys.stderr)
    if isinstance(error, UnreadableData):
        return Failure(problem, detail, "data")
    may_pass = isinstance(error.__cause__, OSError | SafetensorError | MemoryError | torch.OutOfMemoryError)
    return Failure(problem, detail, "task") if isinstance(error, BadInput) and not may_pass else Failure(problem)
