"""How many batches go into each update at this site. `skerry.planning.compute` gives the reasons."""

from typing import Any

from skerry.data.nested import rows_in
from skerry.formats.plan import Plan
from skerry.planning.compute import rows_an_update, site_updates

CATCH_UP_SHARE = 0.45  # of an update's time, for a site that is behind, and so takes them at twice the pace


class Effort:
    def __init__(self, plan: Plan, rows: int) -> None:
        self._wanted_rows = rows_an_update(plan, rows)
        self._update_s = plan.cutoff_s / (site_updates(plan, rows) or 1)
        self._rows, self._due_s = 0, 0.0

    def ends_update(self, batch: Any, updates_done: int, elapsed_s: float, batch_s: float) -> bool:
        """Whether this batch is the last of its update: it has its rows, or there is no time for another."""
        if not self._wanted_rows:
            return True
        if not self._rows:
            self._due_s = max((updates_done + 1) * self._update_s, elapsed_s + CATCH_UP_SHARE * self._update_s)
        rows = rows_in(batch)
        self._rows += rows
        if self._rows + rows / 2 < self._wanted_rows and elapsed_s + 2 * batch_s < self._due_s:
            return False
        self._rows = 0
        return True
