"""What each batch passes on its way to the loop, and the check that the plan's scales suit the site's rows."""

from collections.abc import Iterator
from contextlib import contextmanager, nullcontext, suppress
from functools import cached_property
from typing import Any, NoReturn

from torch import nn

from skerry.data.batches import Data
from skerry.data.devices import host_copy, on_host, tolerated
from skerry.data.nested import rows_in
from skerry.errors import BadInput
from skerry.fleet.bundle import Bundle
from skerry.passes.source.task_gradients import TaskGradients
from skerry.tasks.checks.readings import bypass_problem, coarse_problem, range_problem, unplanned_problem
from skerry.tasks.checks.units import loss_problem
from skerry.tasks.conversion import scalers_of
from skerry.tasks.failures import UnfitTraining
from skerry.tasks.objective import Objective
from skerry.tasks.ranges.measuring import Inputs, sampled
from skerry.tasks.ranges.slopes import constant_of
from skerry.tasks.scaling.loss_scale import LossScale
from skerry.tasks.scaling.standardized import Units
from skerry.tasks.targets import FarTargets
from skerry.tasks.undo import eagerly, random_state_kept
from skerry.trainer.kept_files import kept_path
from skerry.trainer.own_loop import OwnLoop
from skerry.trainer.private_model import private_model
from skerry.trainer.site_ranges import check_readings
from skerry.trainer.trainee import Trainee

WATCHED_ROWS = 128  # of a loop, which may prepare its batches in a way that no trial shows
_LOOPS_INPUTS = (
    "The run's scales do not suit what the loop gives the model: {}. Give it the same units as the task's rows have, "
    "state their ranges with skerry.clamped (docs/models.md), or set standardize = false under [training]."
)


class Intake:
    def __init__(self, bundle: Bundle, trainee: Trainee, loop: OwnLoop) -> None:
        self._bundle, self._trainee, self._loop = bundle, trainee, loop
        self._is_loop = self._is_first = True
        self._is_checked = bundle.plan.training.checks_readings_of(bundle.name)
        self._inputs, self._watched_rows, self._had_trained = Inputs(trainee.model), 0, False
        self._has_kept = False
        self._constant: float | None = None  # of a loss that the loop has stated

    @cached_property
    def _far(self) -> FarTargets:
        """A loop's."""
        return FarTargets(self._loop.task.targets)

    def take_task(self, far: FarTargets, objective: Objective, sample: list[Any]) -> None:
        """`far` has seen that sample of its rows."""
        self._far, self._is_loop = far, False
        self._check_targets()
        self._check_readings(model := host_copy(self._trainee.model), objective, sample)
        self._check_loss(model, objective, sample[0])

    def take_loop(self, data: Data) -> None:
        """A second model is tried on the loop's rows, if skerry has its loss or will call the model in the passes."""
        task, live, aligns = self._loop.task, self._trainee.model, bool(self._bundle.plan.align)
        measures = self._loop.states_its_loss and LossScale.of(live).is_needed
        if not (measures or (aligns and self._is_checked)):
            return
        twin = private_model(self._bundle, task, live)
        for ours, theirs in zip(scalers_of(twin), scalers_of(live), strict=True) if twin is not None else ():
            ours.values.copy_(theirs.values)
            if isinstance(ours.layer, Units):  # a new one holds its stated ranges, and would apply them a second time
                ours.layer.load_state_dict(theirs.layer.state_dict())
        with random_state_kept():
            sample = sampled(data)
            if aligns and twin is not None:
                self._check_readings(twin, task.meaning, sample)
            if measures:
                self._check_loss(model := host_copy(live) if twin is None else twin, task.meaning, sample[0])
                with on_host(live):
                    self._constant = constant_of(model, task.meaning, sample[0])

    def keep_rows(self, gradients: TaskGradients) -> str | None:
        """For later runs, once they have passed the first checks. Returns why it cannot."""
        self._has_kept = True
        return gradients.keep_rows()

    def recount(self, rows: int) -> None:
        """A task's site weighs as many rows as it can still read."""
        self._trainee.rows = rows

    def batches(self, source: Iterator[Any]) -> Iterator[Any]:
        for given in source:
            batch = given if isinstance(given, Exception) else self._admitted(given)
            if self._is_loop and self._is_first and not isinstance(batch, Exception):
                self._is_first = False
                with tolerated():  # a run without passes may train a model that only its loop can call
                    self._loop.task.objective_for(batch)
            rows = batch if self._is_loop or isinstance(batch, Exception) else batch[1]
            if rows is not None and not isinstance(rows, Exception):
                self._trainee.classes.see(rows, self._far.targets.meaning())
            yield batch

    @contextmanager
    def watching(self, batch: Any) -> Iterator[None]:
        """Around a loop's work on a batch."""
        model = self._trainee.model
        with (
            LossScale.of(model).in_loop(model, self._constant) if self._is_loop else nullcontext(),
            self._seeing(batch),
        ):
            yield

    @contextmanager
    def _seeing(self, batch: Any) -> Iterator[None]:
        if not (self._is_loop and self._is_checked and self._watched_rows < WATCHED_ROWS):
            yield
            return
        self._had_trained |= not self._watched_rows and self._trainee.steps > 0
        with self._inputs.recording(batch), eagerly():
            yield
        self._watched_rows += rows_in(batch)
        if self._watched_rows >= WATCHED_ROWS:
            problem = range_problem(met := self._inputs.met) or coarse_problem(self._trainee.model)
            if problem := problem or (None if self._had_trained else unplanned_problem(met)):
                self._refuse(UnfitTraining(_LOOPS_INPUTS.format(problem)))
            if met and not self._had_trained and (problem := bypass_problem(self._trainee.model, met)):
                raise UnfitTraining(f"In this loop, {problem}.")

    def _admitted(self, given: Any) -> Any:
        """A task's batch follows its rows' indexes, and its Dataset has left out the rows outside the range."""
        batch = given if self._is_loop else given[1]
        if self._is_loop:
            batch, count = self._far.targets.within(batch)
            self._trainee.left_out.count(count, rows_in(given), self._loop.all_rows)
            if batch is None:
                return BadInput("all of its targets are outside training.target_range")
        far_rows = self._far.far_rows
        self._far.see(batch)
        self._trainee.shocks.is_due |= self._is_loop and self._far.far_rows > far_rows
        self._check_targets()
        return batch if self._is_loop else given

    def _check_targets(self) -> None:
        self._trainee.left_out.far_rows = self._far.far_rows
        if self._far.are_many:
            self._refuse(self._far.refusal(self._bundle.name))

    def _refuse(self, refusal: Exception) -> NoReturn:
        """No later run may train on these rows either."""
        if self._has_kept:
            with suppress(OSError):
                kept_path(self._bundle).unlink()
        raise refusal

    def _check_loss(self, model: nn.Module, objective: Objective, batch: Any) -> None:
        if self._is_checked and not self._trainee.steps:
            with on_host(self._trainee.model), random_state_kept():
                if problem := loss_problem(model, objective, batch):
                    raise UnfitTraining(f"{self._bundle.name}: {problem}.")

    def _check_readings(self, model: nn.Module, objective: Objective, sample: list[Any]) -> None:
        with on_host(self._trainee.model):
            steps, rows = self._trainee.steps, self._trainee.rows
            check_readings(self._bundle, model, objective, sample, has_begun=steps > 0, rows=rows)
