"""What each batch passes on its way to the loop, and the site's vote on the fleet's scales."""

from collections import deque
from collections.abc import Iterator
from functools import cached_property
from itertools import islice
from typing import Any

from skerry.daemon.folder import StateFolder
from skerry.data.devices import device_of, tolerated
from skerry.data.nested import rows_in
from skerry.errors import BadInput
from skerry.fleet.bundle import Bundle
from skerry.learning.statistics.latecomers import layers_readings, suit
from skerry.learning.statistics.scales import LEAST_BATCHES
from skerry.tasks.conversion import is_scaled, readings_of, scalers_of
from skerry.tasks.scaling.moments import Moments
from skerry.tasks.scaling.scaler import OutputScaler
from skerry.tasks.targets import FarTargets
from skerry.tasks.undo import random_state_kept
from skerry.tensors.scales import Scales
from skerry.trainer.initial import build_model
from skerry.trainer.own_loop import OwnLoop
from skerry.trainer.private_model import private_model
from skerry.trainer.proof import is_better_unscaled, most_batches, trial_s
from skerry.trainer.trainee import Trainee

UNJUDGED_BATCHES = 4


class Intake:
    """A task's rows are checked before the run. Those of a loop show only as it takes them."""

    def __init__(self, bundle: Bundle, trainee: Trainee, loop: OwnLoop) -> None:
        self._bundle, self._trainee, self._loop = bundle, trainee, loop
        self._sample: list[Any] | None = []
        self._is_loop = True
        self._met: dict[str, Moments] = {}  # see `suits`
        trainee.shocks.has_met_far = lambda: self._is_loop and readings_of(trainee.model).is_far

    @cached_property
    def _far(self) -> FarTargets:
        """A loop's."""
        return FarTargets(self._loop.task.targets)

    def take_task(self, far: FarTargets, *, unscaled: bool) -> None:
        """`far` has seen a sample of its rows."""
        self._far = far
        self._check_targets()
        self._sample, self._is_loop = None, False
        self._trainee.vote(unscaled=unscaled)

    def recount(self, rows: int) -> None:
        """A task's site weighs as many rows as it can still read."""
        self._trainee.rows = rows

    def batches(self, source: Iterator[Any]) -> Iterator[Any]:
        for given in source:
            batch = given if isinstance(given, Exception) else self._admitted(given)
            if (sample := self._sample) is not None and not isinstance(batch, Exception):
                sample.append(batch)
                with tolerated():  # a run without passes may train a model that only its loop can call
                    if len(sample) == 1:
                        self._loop.task.objective_for(batch)
                if self._trainee.mixer.scales.own.batches:
                    self._sample = None
                elif len(sample) >= min(LEAST_BATCHES - 1, most_batches(batch)):
                    self._sample = None
                    self._check_compared_targets()
                    self._check_loop(sample)
            rows = batch if self._is_loop or isinstance(batch, Exception) else batch[1]
            if rows is not None and not isinstance(rows, Exception):
                self._trainee.classes.see(rows, self._far.targets.meaning())
            yield batch

    def measure(self, batches: Iterator[Any]) -> None:
        """For a site that has never trained, and so knows nothing of its own readings."""
        readings_of(self._trainee.model).measuring = True
        deque(islice(batches, UNJUDGED_BATCHES), maxlen=0)
        readings_of(self._trainee.model).measuring = False

    def suits(self, batches: Iterator[Any], scales: Scales) -> bool:
        """For a site that no peer has judged, or that has lost the verdict with its disk."""
        with tolerated(), random_state_kept():
            if not self._met and (model := private_model(self._bundle, self._loop.task, self._trainee.model)):
                sample = [each for each in islice(batches, LEAST_BATCHES) if not isinstance(each, Exception)]
                sample = sample if self._is_loop else [batch for _, batch in sample if batch is not None]
                model.to(device_of(self._trainee.model))
                self._met = layers_readings(model, self._far.targets.meaning(), sample)
        return suit(self._met, scales)

    def _admitted(self, given: Any) -> Any:
        """A task's batch follows its rows' indexes, and its Dataset has left out the rows outside the range."""
        batch = given if self._is_loop else given[1]
        if self._is_loop:
            batch, count = self._far.targets.within(batch)
            self._trainee.left_out.count(count, rows_in(given), self._loop.all_rows)
            if batch is None:
                return BadInput("all of its targets are outside training.target_range")
        self._far.see(batch)
        self._check_targets()
        readings = None if batch is None else self._far.targets.meaning().readings(batch)
        self._trainee.shocks.is_due |= readings_of(self._trainee.model).see(readings) and self._is_loop
        return batch if self._is_loop else given

    def _check_compared_targets(self) -> None:
        for scaler in scalers_of(self._trainee.model):
            if isinstance(scaler, OutputScaler):
                self._far.see_compared(scaler.meter)
        self._check_targets()

    def _check_targets(self) -> None:
        self._trainee.left_out.far_rows = self._far.far_rows
        if self._far.are_many:
            raise self._far.refusal(self._bundle.name)

    def _check_loop(self, sample: list[Any]) -> None:
        """A loop may standardise its batches itself, and then its model meets no raw readings."""
        plan, task = self._bundle.plan, self._loop.task
        if not (plan.training.standardize and is_scaled(self._trainee.model)):
            return
        with random_state_kept():
            model, objective = build_model(self._bundle, task), self._far.targets.meaning()
        try:
            unscaled = is_better_unscaled(task, model, objective, sample, trial_s(plan), in_loop=self._trainee.model)
        except BadInput:
            StateFolder(self._bundle.state_dir).joined.unlink(missing_ok=True)  # starting again would not help
            raise
        self._trainee.vote(unscaled=unscaled)
