"""Follows the daemon's log of totals, and leaves the site's corrected model for the daemon to contribute.

The corrected model is written beside the checkpoints, so a restart still finds the site's own model.
"""

import time
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
from msgspec.structs import asdict, replace

from skerry.daemon.checkpoints import Checkpoint, Checkpoints, Label
from skerry.daemon.folder import StateFolder
from skerry.fleet.bundle import Bundle
from skerry.formats.events import Emit
from skerry.formats.manifest import Correction
from skerry.formats.plan import AlignSchedule
from skerry.learning.align.aligner import Aligner
from skerry.learning.align.task_gradients import TaskGradients
from skerry.merge.align.trainer_port import Aligned, Offer, Replay, Totals
from skerry.tasks.model import load_state
from skerry.tensors.addends import decode
from skerry.trainer.aligning.loop_gradients import LoopGradients
from skerry.trainer.initial import initial_weights
from skerry.trainer.trainee import Trainee


class Follower:
    """`exchange` sends an offer to the daemon, and waits for the answer."""

    def __init__(
        self, bundle: Bundle, trainee: Trainee, exchange: Callable[[Offer], Totals | Replay | Aligned], emit: Emit
    ) -> None:
        self._bundle, self._trainee, self._exchange, self._emit = bundle, trainee, exchange, emit
        folder = StateFolder(bundle.state_dir)
        self._own, self._corrected = Checkpoints(folder.checkpoints, emit), Checkpoints(folder.corrected, emit)
        sits_out = not bundle.plan.training.hides(trainee.rows) or self._corrected.last(weights_only=True)
        self._schedule = None if sits_out else bundle.plan.align
        self._aligner: Aligner | None = None
        self._label: Label | None = None  # of the site's own last model, if that is fit to contribute
        self._round, self._lineage, self._wanted = 0, b"", True
        self._in_preview = False

    @property
    def is_due(self) -> bool:
        """Whether the site has yet to align."""
        return self._schedule is not None

    def follow(self, gradients: TaskGradients | LoopGradients | None) -> Iterator[Any]:
        """Until there are no more rounds. Yields the batches of a user's loop, and goes on where it was left."""
        while schedule := self._schedule:
            aligner = self._aligner = self._aligner or self._start(schedule)
            addends = None
            if self._wanted and not aligner.done:
                if gradients and aligner.wanted_rows:
                    yield from gradients.add_to(aligner, _timer(schedule.gradient_s)) or ()
                addends = aligner.addends(gradients.withheld_loss if gradients else None)
            report = aligner.report() if self._round else None
            match self._exchange(Offer(self._round, self._lineage, addends, aligner.done, report)):
                case Totals(totals, progress, lineage, wanted, in_preview):
                    aligner.apply(totals, progress)
                    self._in_preview = in_preview
                    if self._label and not self._round and (preview := decode(totals[-1])):
                        # Sites that agree on the typical weight round onto one grid, which keeps their sum small.
                        self._label = replace(self._label, typical_weight=preview.weight / len(self._bundle.plan.sites))
                    self._round, self._lineage, self._wanted = self._round + 1, lineage, wanted
                case Replay():
                    del aligner  # a large model's memory has no room for two
                    self._aligner, self._round, self._lineage, self._wanted = None, 0, b"", False
                case Aligned():
                    return

    def finish(self) -> None:
        """Write the corrected model, unless the site has nothing sound to add to its own."""
        aligner, self._aligner, self._schedule = self._aligner, None, None
        if not (aligner and self._label and self._round):
            return
        state, report = aligner.corrected(in_preview=self._in_preview), aligner.report()
        if all(
            np.isfinite(state[tensor.name]).all() for tensor in self._bundle.plan.layout.tensors if tensor.trainable
        ):
            label = replace(self._label, correction=Correction(self._lineage.hex(), **asdict(report)))
            try:
                self._corrected.write(Checkpoint(label, state, {}))
            except OSError as error:
                self._emit("checkpoint_failed", problem=str(error))

    def _start(self, schedule: AlignSchedule) -> Aligner:
        """At first the model holds the site's own last weights. Only a replay has to load them."""
        plan, model, own = self._bundle.plan, self._trainee.model, self._own.last(weights_only=True)
        self._label = own.label if own and own.label.steps and not own.label.behind else None
        if own and not self._wanted:
            load_state(model, own.weights)
        model.zero_grad()
        return Aligner(
            schedule.sums,
            model,
            initial_weights(self._bundle),
            rows=self._trainee.rows,
            seed=plan.seed,
            sound=self._label is not None,
            pretrained=plan.parent is not None,
        )


def _timer(seconds: float) -> Callable[[], bool]:
    """Counts processor time, so that sites that share a machine do not take fewer rows for it."""
    deadline_s = time.thread_time() + seconds
    return lambda: time.thread_time() < deadline_s
