"""A user's own fleet and plan, for a trial to follow in place of its settings, and what is scaled down to fit."""

from dataclasses import dataclass

from skerry.fleet.config import Fleet
from skerry.formats.plan import Plan
from skerry.planning.compute import rows_an_update, site_updates
from skerry.tasks.loading import Task, fleets_task


@dataclass(frozen=True)
class RealRun:
    fleet: Fleet
    plan: Plan
    row_share: float = 1.0  # of each site's rows
    most_batches: int | None = None  # in one update
    batch_rows: int = 256  # that go through the model at once, in a pass

    def task(self) -> Task:
        task = fleets_task(self.fleet)
        task.kind = task.kind or self.plan.kind
        return task

    def effort(self, rows: int) -> tuple[int, int]:
        """The updates of a site that has the time for all, and the batches in each."""
        batches = max(1, round(rows_an_update(self.plan, rows) / self.plan.training.batch_size))
        return site_updates(self.plan, rows) or 0, min(batches, self.most_batches or batches)
