"""Whether a user's loop has shown rows enough to hide each of them, where its loader shows how many there are."""

from collections.abc import Sized
from typing import Any, TypeGuard

from torch.utils.data import Subset, TensorDataset, default_collate

from skerry.data.batches import Table
from skerry.data.nested import leaves, rows_in
from skerry.trainer.feed import is_plain


class LoopSize:
    """Rows are known only where a DataLoader stacks flat items of an array or a table. Any other loop is believed.

    There are enough once an epoch has trained on so many, or so many are left after one for each batch that failed.
    """

    def __init__(self, least_rows: int) -> None:
        self._least_rows, self._offered = least_rows, 0
        self._items: int | None = None
        self._left = 0  # items that this epoch has not shown to be bad; none if it began before a restart
        self.rows: int | None = 0  # of this epoch so far; None once there have been enough
        self.problem = (
            f"its loop has trained on fewer than {least_rows} rows in an epoch, so peers could read one from what it "
            "sent (training.least_rows)"
        )

    def take_loader(self, loader: object) -> None:
        data = loader.dataset if is_plain(loader) and loader.collate_fn is default_collate else None
        self._items = len(data) if _has_fixed_items(data) else None

    def offer(self, batch: Any, *, begins_epoch: bool) -> None:
        if self.rows is None:
            return
        if begins_epoch:
            self.rows, self._left = None if self._left >= self._least_rows else 0, self._items or 0
        is_flat = max((getattr(leaf, "ndim", 0) for leaf in leaves(batch)), default=0) == 2
        self._offered = rows_in(batch) if is_flat and self._items is not None else self._least_rows
        self._left -= 1

    def count(self) -> None:
        """The batch that was offered last has trained."""
        if self.rows is not None:
            self._left += 1
            self.rows = None if self.rows + self._offered >= self._least_rows else self.rows + self._offered


def _has_fixed_items(data: object) -> TypeGuard[Sized]:
    """Any other dataset may draw one of many rows for each of its items."""
    if type(data) is Subset:
        return _has_fixed_items(data.dataset)
    return isinstance(data, Table) or type(data) is TensorDataset
