"""Follows the daemon's log of totals, and leaves the site's corrected model for the daemon to contribute."""

import time
from collections.abc import Callable, Container, Iterator
from typing import Any, Protocol

import numpy as np
from msgspec.structs import asdict

from skerry.formats.manifest import Correction
from skerry.formats.plan import AlignSchedule
from skerry.learning.align.aligner import Aligner, WithheldLoss
from skerry.merge.align.trainer_port import Aligned, Offer, Replay, Totals
from skerry.tensors.state import State


class Gradients(Protocol):
    """Where the gradients of passes come from."""

    @property
    def withheld_loss(self) -> WithheldLoss | None: ...

    def add_to(self, aligner: Aligner, has_time: Callable[[], bool]) -> Iterator[Any]:
        """Give the aligner up to its wanted rows. What this yields are batches for a user's loop."""


class Follower:
    """`new_aligner` loads the site's own last model, and starts aligning from there."""

    def __init__(
        self,
        schedule: AlignSchedule,
        trained: Container[str],
        new_aligner: Callable[[], Aligner],
        exchange: Callable[[Offer], Totals | Replay | Aligned],
    ) -> None:
        self._schedule, self._new_aligner, self._exchange = schedule, new_aligner, exchange
        self._aligner, self._trained = new_aligner(), trained
        self._round, self._lineage, self._wanted = 0, b"", True

    def follow(self, gradients: Gradients | None) -> Iterator[Any]:
        """Until there are no more rounds. If the caller leaves halfway, a later call goes on from there."""
        while True:
            aligner, addends = self._aligner, None
            if self._wanted and not aligner.done:
                if gradients and aligner.wanted_rows:
                    yield from gradients.add_to(aligner, _timer(self._schedule.gradient_s))
                addends = aligner.addends(gradients.withheld_loss if gradients else None)
            report = aligner.report() if self._round else None
            match self._exchange(Offer(self._round, self._lineage, addends, aligner.done, report)):
                case Totals(totals, progress, lineage, wanted):
                    aligner.apply(totals, progress)
                    self._round, self._lineage, self._wanted = self._round + 1, lineage, wanted
                case Replay():
                    del aligner, self._aligner  # a large model's memory has no room for two
                    self._aligner = self._new_aligner()
                    self._round, self._lineage, self._wanted = 0, b"", False
                case Aligned():
                    return

    def result(self) -> tuple[State, Correction] | None:
        """None if the site has nothing sound to add to its own model."""
        if not self._round:
            return None
        state = self._aligner.corrected()
        if not all(np.isfinite(values).all() for name, values in state.items() if name in self._trained):
            return None
        return state, Correction(self._lineage.hex(), **asdict(self._aligner.report()))


def _timer(seconds: float) -> Callable[[], bool]:
    """Counts processor time, so that sites that share a machine do not take fewer rows for it."""
    deadline_s = time.thread_time() + seconds
    return lambda: time.thread_time() < deadline_s
