"""What a trainer tells its daemon about itself, for the site's status."""

import math
import time
from collections import deque

from torch import Tensor

from skerry.daemon.snapshot import TrainerState, TrainerStatus
from skerry.daemon.trainer_messages import Report
from skerry.formats.plan import Plan
from skerry.trainer.checkpointer import Checkpointer
from skerry.trainer.daemon_link import DaemonLink
from skerry.trainer.trainee import Trainee

REPORT_EVERY_S = 2.0
FEWEST_REPORTS = 100  # in a short run
LOSSES_AVERAGED = 32


class Reporter:
    def __init__(self, plan: Plan, trainee: Trainee, checkpointer: Checkpointer, link: DaemonLink) -> None:
        self.state: TrainerState = "waiting"
        self.problem: str | None = None
        self.losses: deque[Tensor | float] = deque(maxlen=LOSSES_AVERAGED)
        self.accuracy: float | None = None
        self.step_s = 0.0
        self.rollbacks = 0
        self.every_s = min(REPORT_EVERY_S, plan.cutoff_s / FEWEST_REPORTS)
        self._trainee, self._checkpointer, self._link = trainee, checkpointer, link
        self._warned = False
        self._due_at_s = 0.0

    def enter(self, state: TrainerState) -> None:
        self.state = state
        self._report()

    def report_if_due(self) -> None:
        if time.monotonic() >= self._due_at_s:
            self._report()

    def _report(self) -> None:
        self._due_at_s = time.monotonic() + self.every_s
        gossip = self._trainee.mixer.report()
        if gossip.warning and not self._warned:
            self._link.emit("drift_warning", drift=gossip.drift, warning=gossip.warning)
        self._warned = gossip.warning is not None
        losses = [loss for loss in map(float, self.losses) if math.isfinite(loss)]
        status = TrainerStatus(
            state=self.state,
            problem=self.problem or self._checkpointer.problem,
            warning=gossip.warning,
            steps=self._trainee.steps,
            checkpoint_steps=self._checkpointer.durable_steps,
            step_s=self.step_s,
            loss=sum(losses) / len(losses) if losses else None,
            accuracy=self.accuracy,
            drift=gossip.drift if gossip.exchanges else None,
            exchanges=gossip.exchanges,
            rollbacks=self.rollbacks,
        )
        self._link.send(Report(status))
