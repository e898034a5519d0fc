"""How many of a site's rows can be used. That is its weight, and what hides each row among the others."""

from collections import deque
from collections.abc import Callable, Iterator
from itertools import islice
from statistics import fmean
from typing import Any

from torch import Tensor
from torch.utils.data import Subset

from skerry.data.batches import Data, in_order, row_count, shuffled, skipped_rows
from skerry.data.nested import leaves, rows_in
from skerry.data.skipping import Guarded, GuardedStream
from skerry.errors import RunFailed

TRIED_ROWS = 512
WATCHED_ROWS, WATCHED_PASSES = 1024, 4  # over which rows must be missing: of a Dataset, and of a stream
NEARLY_ALL = 0.95  # so few watched rows cannot show a smaller loss


def counted(data: Data, size: int) -> Iterator[tuple[int, Any]]:
    """The batches of `in_order`, each with the number of its rows."""
    guard = _guard(data)
    return ((rows_in(batch) if guard is None else guard.last_rows, batch) for batch in in_order(data, size))


def usable_rows(data: Data, *, reads_all: bool = False, was_whole: Callable[[], bool] = lambda: False) -> int:
    """By default all rows are read only if some are known to be bad, or if a sample shows one.

    A stream's first rows say nothing of the others, so it is read up to its stated length, unless that may use it up,
    or it `was_whole` at the site's last checkpoint.
    """
    if _guard(data) is None:
        return row_count(data)
    next(shuffled(data, min(TRIED_ROWS, row_count(data)), [0]))
    reads_all = reads_all or (isinstance(data, GuardedStream) and begins_anew(data) and not was_whole())
    batches = islice(counted(data, TRIED_ROWS), row_count(data) // TRIED_ROWS + 1)
    found = sum(rows for rows, _ in batches) if reads_all or skipped_rows(data).count else 0
    return found if skipped_rows(data).count else row_count(data)


def begins_anew(stream: Data) -> bool:
    first, again = (list(leaves(next(in_order(stream, 2)))) for _ in range(2))
    pairs = [(a, b) for a, b in zip(first, again, strict=False) if isinstance(a, Tensor) and isinstance(b, Tensor)]
    return bool(pairs) and all(a.nan_to_num().equal(b.nan_to_num()) for a, b in pairs)


class RowsGone(RunFailed):
    pass


class RowWatch:
    """Estimates how many are `left` of the `rows` that `usable_rows` found. Raises `RowsGone` once under half are."""

    def __init__(self, data: Data, rows: int) -> None:
        self._guard, self._rows = _guard(data), rows
        self._expected = self._found = 0.0
        self._short_passes, self._last_pass, self.left = 0, rows, rows
        self._shares = deque[float](maxlen=WATCHED_PASSES)

    def after_batch(self, batch: Any, size: int) -> None:
        """Of rows that were drawn at random."""
        if self._guard is None:
            return
        self._expected += size * self._rows / len(self._guard)
        self._found += 0 if batch is None else self._guard.last_rows
        if self._expected >= WATCHED_ROWS:
            self._check(2 * self._found >= self._expected)
            if self._found >= NEARLY_ALL * self._expected:
                self._shares.clear()
            self._shares.append(self._found / self._expected)
            self._note(round(self._rows * fmean(self._shares)))
            self._expected = self._found = 0.0

    def after_pass(self, found: int) -> None:
        """Of a stream, which may also just be shorter than it says."""
        has_failed = self._guard is not None and 2 * (len(self._guard) - self._guard.skipped.count) < self._rows
        self._short_passes = self._short_passes + 1 if has_failed and 2 * found < self._rows else 0
        self._check(self._short_passes < WATCHED_PASSES)
        if not self._short_passes:
            self._note(max(found, self._last_pass))  # a single failed read ends a pass
            self._last_pass = found

    def _note(self, found: int) -> None:
        """Unless enough rows have failed, a low count is chance."""
        sound = self._rows if self._guard is None else len(self._guard) - self._guard.skipped.count
        self.left = found if max(found, sound) < NEARLY_ALL * self._rows else self._rows

    def _check(self, has_most: bool) -> None:
        if not has_most:
            raise RowsGone(f"most of its {self._rows:,} rows can no longer be read")


def _guard(data: Data) -> Guarded | None:
    return _guard(data.dataset) if type(data) is Subset else data if isinstance(data, Guarded) else None
