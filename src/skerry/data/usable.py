"""How many of a site's rows can be used. That is its weight, and what hides each row among the others."""

from collections.abc import Iterator
from typing import Any

from torch.utils.data import Subset

from skerry.data.batches import Data, in_order, row_count, shuffled, skipped_rows
from skerry.data.nested import rows_in
from skerry.data.skipping import Guarded

TRIED_ROWS = 512


def counted(data: Data, size: int) -> Iterator[tuple[int, Any]]:
    """The batches of `in_order`, each with the number of its rows."""
    guard = _guard(data)
    return ((rows_in(batch) if guard is None else guard.last_rows, batch) for batch in in_order(data, size))


def usable_rows(data: Data) -> int:
    """All rows are read only if some are known to be bad, or if a sample shows one."""
    if _guard(data) is None:
        return row_count(data)
    next(shuffled(data, min(TRIED_ROWS, row_count(data)), [0]))
    return sum(rows for rows, _ in counted(data, TRIED_ROWS)) if skipped_rows(data).count else row_count(data)


def _guard(data: Data) -> Guarded | None:
    return _guard(data.dataset) if type(data) is Subset else data if isinstance(data, Guarded) else None
