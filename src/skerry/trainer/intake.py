"""What each batch passes on its way to the loop, and the site's votes on the fleet's loss and scales."""

from collections import deque
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import cached_property
from itertools import islice
from typing import Any, cast

import torch

from skerry.daemon.folder import StateFolder
from skerry.data.batches import Rows, labels_of
from skerry.data.devices import device_of, tolerated
from skerry.data.nested import rows_in
from skerry.errors import BadInput
from skerry.fleet.bundle import Bundle
from skerry.formats.plan import Kind
from skerry.learning.statistics.latecomers import layers_readings, suit
from skerry.learning.statistics.scales import LEAST_BATCHES
from skerry.storage.records import Record
from skerry.tasks.conversion import is_scaled, readings_of, scalers_of
from skerry.tasks.loading import Task
from skerry.tasks.objective import Loss, Objective
from skerry.tasks.scaling.moments import Moments
from skerry.tasks.scaling.scaler import OutputScaler
from skerry.tasks.targets import FarTargets, Targets
from skerry.tasks.undo import random_state_kept
from skerry.tensors.scales import Scales
from skerry.trainer.initial import build_model, site_task
from skerry.trainer.private_model import private_model
from skerry.trainer.proof import is_better_unscaled, most_batches, trial_s
from skerry.trainer.trainee import Trainee

UNJUDGED_BATCHES = 4


class Intake:
    """A task's rows are checked before the run. Those of a loop show only as it takes them."""

    def __init__(self, bundle: Bundle, trainee: Trainee, loss: Loss | None) -> None:
        self._bundle, self._trainee, self._loss = bundle, trainee, loss
        self._objective, self._has_flags = Objective(None), cast(bool | None, None)
        self._sample: list[Any] | None = []
        self._is_loop = True
        self._met: dict[str, Moments] = {}  # see `suits`
        trainee.shocks.has_met_far = lambda: self._is_loop and readings_of(trainee.model).is_far

    @cached_property
    def _far(self) -> FarTargets:
        """A loop's. Its loss is the one that it gave to `join`, or else the task's."""
        with random_state_kept():
            task = site_task(self._bundle)
        return FarTargets(Targets(task.build_model, self._loss or task.loss, task.targets.real))

    def take_task(self, objective: Objective, far: FarTargets, *, unscaled: bool) -> None:
        """`far` has seen a sample of its rows."""
        self._far = far
        self._check_targets()
        self._objective, self._sample = objective, None
        self._trainee.size.rows = None  # a task's rows have been counted
        self._is_loop, plan = False, self._bundle.plan
        objective.is_unsure = objective.is_guess and not (plan.training.loss or plan.layout.inheritance.has_classes)
        self._trainee.vote(flags=objective.flags_vote, unscaled=unscaled)

    def recount(self, rows: int) -> None:
        """A task's site weighs as many rows as it can still read."""
        self._trainee.rows = rows

    def batches(self, source: Iterator[Any]) -> Iterator[Any]:
        for given in source:
            self._follow_fleet()
            batch = given if isinstance(given, Exception) else self._admitted(given)
            if (sample := self._sample) is not None and not isinstance(batch, Exception):
                sample.append(batch)
                if self._trainee.mixer.scales.own.batches:
                    self._sample = None
                elif len(sample) >= min(LEAST_BATCHES - 1, most_batches(batch)):
                    self._sample = None
                    self._check_compared_targets()
                    self._check_loop(sample)
            rows = batch if self._is_loop or isinstance(batch, Exception) else batch[1]
            self._count_classes(rows)
            self._trainee.class_means.see(rows)
            self._trainee.size.offer(batch, begins_epoch=self._trainee.feed.has_begun_epoch)
            yield batch

    def in_range(self, batches: Iterable[Any]) -> Iterator[Any]:
        """A loop's batches that do not train, without the rows outside `target_range`."""
        found = (each if isinstance(each, Exception) else self._far.targets.within(each)[0] for each in batches)
        return (batch for batch in found if batch is not None)

    def measure(self, batches: Iterator[Any]) -> None:
        """For a site that has never trained, and so knows nothing of its own readings."""
        readings_of(self._trainee.model).measuring = True
        deque(islice(batches, UNJUDGED_BATCHES), maxlen=0)
        readings_of(self._trainee.model).measuring = False

    def suits(self, batches: Iterator[Any], scales: Scales) -> bool:
        """For a site that no peer has judged, or that has lost the verdict with its disk."""
        with tolerated(), random_state_kept():
            if not self._met and (
                model := private_model(self._bundle, task := site_task(self._bundle), self._trainee.model)
            ):
                sample = [each for each in islice(batches, LEAST_BATCHES) if not isinstance(each, Exception)]
                sample = sample if self._is_loop else [batch for _, batch in sample if batch is not None]
                model.to(device_of(self._trainee.model))
                self._met = layers_readings(model, self._objective_of(task, model, sample).loss, sample)
        return suit(self._met, scales)

    def _count_classes(self, rows: Any) -> None:
        """A loop has no objective, but its vote says the same, also after a restart."""
        vote = self._trainee.mixer.scales.own.flags
        has_flags = self._objective.kind == "flags" or (self._is_loop and vote > 0)
        self._trainee.classes.see(rows, has_flags=has_flags, has_numbers=vote < 0 and not has_flags)

    def _admitted(self, given: Any) -> Any:
        """A task's batch follows its rows' indexes, and its Dataset has left out the rows outside the range."""
        batch = given if self._is_loop else given[1]
        if self._is_loop:
            batch, count = self._far.targets.within(batch)
            self._trainee.left_out.count(count, rows_in(given), self._trainee.rows)
            if batch is None:
                return BadInput("all of its targets are outside training.target_range")
        self._far.see(batch)
        self._check_targets()
        self._trainee.shocks.is_due |= readings_of(self._trainee.model).see(batch) and self._is_loop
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

    def _follow_fleet(self) -> None:
        has_flags = (scales := self._trainee.mixer.scales).has_flags
        self._objective.is_unsure &= has_flags is None and not scales.has_peers_votes
        if has_flags in (None, self._has_flags) or self._bundle.plan.training.loss:
            return
        self._has_flags = has_flags
        kind: Kind = "flags" if has_flags else "quantities"
        with suppress(OSError):
            Record(StateFolder(self._bundle.state_dir).targets, self._bundle.stamp).write({"kind": kind})
        if self._objective.kind not in (None, "classes", kind):
            self._objective.kind = kind
            for scaler in scalers_of(self._trainee.model):
                if isinstance(scaler, OutputScaler):
                    scaler.trained_batches = 0  # so that it watches the new loss

    def _objective_of(self, task: Task, model: torch.nn.Module, sample: list[Any]) -> Objective:
        if not self._is_loop:
            return self._objective
        with suppress(Exception):
            rows = Rows(*map(torch.cat, zip(*sample, strict=True)))
            return Objective.of(self._loss or task.loss, model, rows, task.kind)
        return Objective(None, self._loss or task.loss)

    def _check_loop(self, sample: list[Any]) -> None:
        """A loop may standardise its batches itself, and then its model meets no raw readings."""
        labels = labels_of(sample[0])
        may_line_up = labels is not None and (labels.is_floating_point() or labels.ndim > 1)
        if not (is_scaled(self._trainee.model) or may_line_up):
            return
        with random_state_kept():
            plan, task = self._bundle.plan, site_task(self._bundle)
            objective = self._objective_of(task, model := build_model(self._bundle, task), sample)
        is_in_doubt = plan.training.standardize and is_scaled(self._trainee.model)
        try:
            unscaled = is_in_doubt and is_better_unscaled(
                task, model, objective, sample, trial_s(plan), in_loop=self._trainee.model
            )
        except BadInput:
            StateFolder(self._bundle.state_dir).joined.unlink(missing_ok=True)  # starting again would not help
            raise
        self._trainee.vote(flags=objective.flags_vote, unscaled=unscaled)
        if objective.flags_vote > 0:  # integers have passed for classes so far
            self._trainee.classes.forget()
            for batch in sample[:-1]:
                self._count_classes(batch)
