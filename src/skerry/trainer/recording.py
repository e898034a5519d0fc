"""What a training loop tells its run, for the site's status."""

from torch import Tensor

from skerry.data.skipping import SkippedRows
from skerry.formats.plan import Plan
from skerry.formats.score import Metric
from skerry.trainer.reporter import Reporter
from skerry.trainer.trainee import Trainee

ACCURACY = Metric.named("accuracy")


class Recording:
    """The part of `Run` that changes nothing in training."""

    def __init__(self, plan: Plan, trainee: Trainee, reporter: Reporter) -> None:
        self._plan, self._trainee, self._reporter = plan, trainee, reporter
        self._is_skipped = False  # the current batch

    def record_loss(self, loss: Tensor | float) -> None:
        """Show this step's loss in the site's status and history. Does not wait for the GPU."""
        self._reporter.losses.append(loss.detach() if isinstance(loss, Tensor) else float(loss))

    def record_accuracy(self, percent: Tensor | float | None) -> None:
        """Show how the site's own model does on held-out rows."""
        self._reporter.accuracy = None if percent is None else float(percent)
        if (self._plan.training.metric or ACCURACY) == ACCURACY:
            self.record_score(percent, ACCURACY)

    def record_score(self, value: Tensor | float | None, metric: Metric | str | None = None) -> None:
        """Likewise, by any metric. By default that is the one which the fleet file names."""
        named = Metric.named(metric) if isinstance(metric, str) else metric or self._plan.training.metric
        self._reporter.metric = named or Metric.named("score")
        self._reporter.score = None if value is None else float(value)

    def record_problem(self, problem: str | None) -> None:
        """Show something that went wrong in the site's status. It must quote no row."""
        self._reporter.problem = self._reporter.problem or problem

    def skip(self, cause: Exception | str = "the loop skipped it") -> None:
        """Say that the loop has learned nothing from this batch. It is counted in the status, and not as a step."""
        self._is_skipped = True
        self._reporter.note_skip(f"batch {self._trainee.feed.drawn:,}", cause)

    def record_skipped_rows(self, skipped: SkippedRows) -> None:
        self._trainee.left_out.rows = max(self._trainee.left_out.rows, skipped.outside)
        if count := skipped.count - skipped.outside:
            row, cause = skipped.first or (None, skipped.last_cause)
            self._reporter.note_skip("a row" if row is None else f"row {row}", cause, count)
