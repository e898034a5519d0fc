"""What each batch passes on its way to the loop, and the site's votes on the fleet's loss and scales."""

from collections import deque
from collections.abc import Iterator
from contextlib import suppress
from itertools import islice
from typing import Any, cast

import torch

from skerry.daemon.folder import StateFolder
from skerry.data.batches import Rows, labels_of
from skerry.errors import BadInput
from skerry.fleet.bundle import Bundle
from skerry.formats.plan import Kind
from skerry.learning.statistics.scales import LEAST_BATCHES
from skerry.storage.records import Record
from skerry.tasks.conversion import is_scaled, scalers_of, screen_of, screened
from skerry.tasks.objective import Loss, Objective
from skerry.tasks.scaling.scaler import OutputScaler
from skerry.tasks.undo import random_state_kept
from skerry.trainer.bounds import Bounds
from skerry.trainer.initial import build_model, site_task
from skerry.trainer.proof import is_better_unscaled, most_batches, trial_s
from skerry.trainer.trainee import Trainee

UNJUDGED_BATCHES = 4


class Intake:
    """A task's rows are checked before the run. Those of a loop show only as it takes them."""

    def __init__(self, bundle: Bundle, trainee: Trainee, loss: Loss | None, bounds: Bounds) -> None:
        self._bundle, self._trainee, self._loss, self._bounds = bundle, trainee, loss, bounds
        self._objective, self._has_flags = Objective(None), cast(bool | None, None)
        self._sample: list[Any] | None = []
        screen_of(trainee.model).has_own_loss = True  # until a task says otherwise

    def take_task(self, objective: Objective, *, unscaled: bool) -> None:
        self._objective, self._sample = objective, None
        self._trainee.size.rows = None  # a task's rows have been counted
        screen_of(self._trainee.model).has_own_loss = objective.own_loss is not None
        self._trainee.vote(flags=objective.flags_vote, unscaled=unscaled)

    def batches(self, source: Iterator[Any]) -> Iterator[Any]:
        for batch in source:
            self._follow_fleet()
            if (sample := self._sample) is not None and not isinstance(batch, Exception):
                sample.append(batch)
                if self._trainee.mixer.scales.own.batches:
                    self._sample = None
                elif len(sample) >= min(LEAST_BATCHES - 1, most_batches(batch)):
                    self._sample = None
                    self._check_loop(sample)
            self._trainee.classes.see(batch, has_flags=self._objective.kind == "flags")
            self._trainee.size.offer(batch, begins_epoch=self._trainee.feed.has_begun_epoch)
            yield screened(self._trainee.model, batch)

    def measure(self, batches: Iterator[Any]) -> None:
        """For a site that has never trained, and so knows nothing of its own readings."""
        screen_of(self._trainee.model).measuring = True
        deque(islice(batches, UNJUDGED_BATCHES), maxlen=0)
        screen_of(self._trainee.model).measuring = False

    def _follow_fleet(self) -> None:
        has_flags = self._trainee.mixer.scales.has_flags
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

    def _check_loop(self, sample: list[Any]) -> None:
        """A loop may standardise its batches itself, and then its model meets no raw readings."""
        labels = labels_of(sample[0])
        if not (is_scaled(self._trainee.model) or (labels is not None and labels.is_floating_point())):
            return
        with random_state_kept():
            plan, task = self._bundle.plan, site_task(self._bundle)
            model, objective = build_model(self._bundle, task), Objective(None, self._loss or task.loss)
            with suppress(Exception):
                rows = Rows(*map(torch.cat, zip(*sample, strict=True)))
                objective = Objective.of(objective.own_loss, model, rows, task.kind)
        is_in_doubt = plan.training.standardize and is_scaled(self._trainee.model)
        try:
            unscaled = is_in_doubt and is_better_unscaled(
                task, model, objective, sample, trial_s(plan), in_loop=self._trainee.model
            )
            if is_in_doubt and not unscaled and not self._trainee.mixer.has_fetched:  # its peers run the same loop
                self._bounds.check()
        except BadInput:
            StateFolder(self._bundle.state_dir).joined.unlink(missing_ok=True)  # starting again would not help
            raise
        self._trainee.vote(flags=objective.flags_vote, unscaled=unscaled)
