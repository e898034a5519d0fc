"""How many of a site's rows can be used. That is its weight, and what hides each row among the others."""

from collections import deque
from collections.abc import Iterator
from itertools import islice
from statistics import fmean
from typing import Any

from torch.utils.data import Subset

from skerry.data.batches import Data, in_order, row_count, shuffled, skipped_rows
from skerry.data.nested import rows_in
from skerry.data.skipping import Guarded
from skerry.errors import RunFailed

TRIED_ROWS = 512
WATCHED_ROWS, AVERAGED = 1024, 4  # the rows of one count, and the counts that give a site's weight
NEARLY_ALL = 0.95  # so few watched rows cannot show a smaller loss


def counted(data: Data, size: int) -> Iterator[tuple[int, Any]]:
    """The batches of `in_order`, each with the number of its rows."""
    guard = _guard(data)
    return ((rows_in(batch) if guard is None else guard.last_rows, batch) for batch in in_order(data, size))


def usable_rows(data: Data, *, reads_all: bool = False) -> int:
    """By default all rows are read only if some are known to be bad, or if a sample shows one."""
    if _guard(data) is None:
        return row_count(data)
    next(shuffled(data, min(TRIED_ROWS, row_count(data)), [0]))
    batches = islice(counted(data, TRIED_ROWS), row_count(data) // TRIED_ROWS + 1)
    found = sum(rows for rows, _ in batches) if reads_all or skipped_rows(data).count else 0
    return found if skipped_rows(data).count else row_count(data)


class RowsGone(RunFailed):
    pass


class RowWatch:
    """Estimates how many are `left` of the `rows` that `usable_rows` found. Raises `RowsGone` once under half are."""

    def __init__(self, data: Data, rows: int) -> None:
        self._guard, self._rows, self.all_rows = _guard(data), rows, row_count(data)
        self._expected = self._found = 0.0
        self.left = rows
        self._shares = deque[float](maxlen=AVERAGED)

    def after_batch(self, batch: Any, size: int) -> None:
        """Of rows that were drawn at random."""
        if self._guard is None:
            return
        self._expected += size * self._rows / len(self._guard)
        self._found += 0 if batch is None else self._guard.last_rows
        if self._expected >= WATCHED_ROWS:
            if 2 * self._found < self._expected:
                raise RowsGone(f"most of its {self._rows:,} rows can no longer be read")
            if self._found >= NEARLY_ALL * self._expected:
                self._shares.clear()
            self._shares.append(self._found / self._expected)
            self._note(round(self._rows * fmean(self._shares)))
            self._expected = self._found = 0.0

    def _note(self, found: int) -> None:
        """Unless enough rows have failed, a low count is chance."""
        sound = self._rows if self._guard is None else len(self._guard) - self._guard.skipped.count
        self.left = found if max(found, sound) < NEARLY_ALL * self._rows else self._rows


def _guard(data: Data) -> Guarded | None:
    return _guard(data.dataset) if type(data) is Subset else data if isinstance(data, Guarded) else None
