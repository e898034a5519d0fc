"""What a trainer tells its daemon about itself, for the site's status."""

import math
import sys
import time
from collections import deque
from contextlib import suppress

from msgspec.structs import replace
from torch import Tensor

from skerry.daemon.snapshot import TrainerState, TrainerStatus
from skerry.daemon.trainer_messages import Report
from skerry.data import agreement
from skerry.formats.plan import Plan
from skerry.formats.score import Metric
from skerry.tasks.failures import describe_error
from skerry.trainer.checkpointer import Checkpointer
from skerry.trainer.daemon_link import DaemonLink
from skerry.trainer.trainee import Trainee

REPORT_EVERY_S = 2.0
FEWEST_REPORTS = 100  # in a short run
LOSSES_AVERAGED = 32
_FROZEN = "freezing", "aligning", "done"


def printable(text: str) -> str:
    """A file's name need not be UTF-8, but a message must be."""
    return text.encode(errors="backslashreplace").decode()


class Reporter:
    def __init__(self, plan: Plan, trainee: Trainee, checkpointer: Checkpointer, link: DaemonLink) -> None:
        self.state: TrainerState = "waiting"
        self.problem: str | None = None
        self.doubt = ""  # about the rows that judge
        self.losses: deque[Tensor | float] = deque(maxlen=LOSSES_AVERAGED)
        self.accuracy: float | None = None
        self.score: float | None = None
        self.metric: Metric | None = None
        self.step_s = 0.0
        self.rollbacks = 0
        self._skipped_rows = self._pass_errors = 0
        self._pass_error = ""
        self._skip_cause: str | None = None
        self.every_s = min(REPORT_EVERY_S, plan.cutoff_s / FEWEST_REPORTS)
        self._trainee, self._checkpointer, self._link = trainee, checkpointer, link
        self._warns, self._warned = not plan.align, False  # of drift, which aligning mends
        self._due_at_s, self._least_rows = 0.0, plan.training.least_rows

    def enter(self, state: TrainerState) -> None:
        self.state = state
        self.every_s = REPORT_EVERY_S if state == "aligning" else self.every_s
        self._report()

    def note_skip(self, what: str, cause: Exception | str, rows: int = 0) -> None:
        """Only the first since a start is described, in the status and, with its whole text, in the site's own log."""
        self._skipped_rows = max(self._skipped_rows, rows)
        if self._skip_cause is None:
            self._skip_cause = printable(f"{what}: {describe_error(cause) if isinstance(cause, Exception) else cause}")
            self._link.emit("skipped", problem=self._skip_cause)
            with suppress(OSError):
                print(f"skerry: skipping {what}: {cause!r}", file=sys.stderr)

    def note_pass_error(self, cause: Exception | str) -> None:
        self._pass_errors += 1
        if not self._pass_error:
            self._pass_error = describe_error(cause) if isinstance(cause, Exception) else cause
            self._link.emit("pass_failed", problem=self._pass_error)
            with suppress(OSError):
                print(f"skerry: a batch failed in aligning: {cause!r}", file=sys.stderr)

    def report_if_due(self) -> None:
        if time.monotonic() >= self._due_at_s:
            self._report()

    def _report(self) -> None:
        self._due_at_s = time.monotonic() + self.every_s
        gossip = self._trainee.mixer.report()
        warning = gossip.warning if self._warns else None
        if warning and not self._warned:
            self._link.emit("drift_warning", drift=gossip.drift, warning=warning)
        self._warned = warning is not None
        losses = [loss for loss in map(float, self.losses) if math.isfinite(loss)]
        failures = f"{self._pass_errors:,} batch(es) failed in aligning, such as: {self._pass_error}"
        problems = self.problem or self._checkpointer.problem, failures if self._pass_errors else None
        # A loop may not have shown its rows yet, and the daemon would keep the problem.
        is_early = self.state == "failed" or (self.state not in _FROZEN and self._trainee.feed.drawn < self._least_rows)
        refusal = self._trainee.earlier_refusal if is_early else self._trainee.refusal
        status = TrainerStatus(
            state=self.state,
            problem=printable(refusal or "; ".join(filter(None, problems))) or None,
            warning=warning,
            suspicion=self._trainee.mixer.suspicion,
            is_barred=self._trainee.is_barred,
            steps=self._trainee.steps,
            checkpoint_steps=self._checkpointer.durable_steps,
            step_s=self.step_s,
            loss=sum(losses) / len(losses) if losses else None,
            accuracy=self.accuracy,
            score=self.score,
            metric=self.metric,
            drift=gossip.drift if gossip.exchanges else None,
            exchanges=gossip.exchanges,
            rollbacks=self.rollbacks,
            skipped_batches=self._trainee.feed.skipped,
            skipped_rows=self._skipped_rows,
            skip_cause=self._skip_cause,
            data_notes=tuple(map(printable, (*agreement.notes(), *self._trainee.notes(), *filter(None, [self.doubt])))),
            readiness="untrained" if self._trainee.may_show_a_row else "ready",
        )
        if self._trainee.may_show_a_row:
            status = replace(status, loss=None, accuracy=None, score=None)
        self._link.send(Report(status))
