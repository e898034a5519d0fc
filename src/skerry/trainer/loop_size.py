"""Whether a user's loop has shown rows enough to hide each of them."""

from collections.abc import Iterable, Sized
from itertools import compress, cycle, islice
from typing import Any, TypeGuard

import torch
from torch import Tensor
from torch.utils.data import Subset, TensorDataset, default_collate

from skerry.data.batches import Table
from skerry.data.nested import leaves, rows_in
from skerry.tasks.contract import Contract, only_pairs
from skerry.tasks.counting import labels_in, share_that_counts
from skerry.tasks.objective import Objective, are_known
from skerry.trainer.feed import is_plain

_PAIRS = Objective(None, None, Contract(split=only_pairs))


class LoopSize:
    """Counts the most rows that the batches can have held. A loop whose batches do not show that is believed.

    There are enough once so many have trained in one epoch, or so many different ones in any epochs, or so many of a
    table's are left after one for each batch that failed. A function's batches have no epochs, so they do not count
    while they only go through the earlier ones again, in order. Nor does a row whose labels are all -100 or NaN.
    """

    def __init__(self, least_rows: int) -> None:
        self._least_rows, self._offered = least_rows, 0
        self._items: int | None = None
        self.withheld_share = 0.0  # of the loader's rows. As many of those are taken to be usable as of the others
        self._left = 0  # items that this epoch has not shown to be bad; none if it began before a restart
        self._contents, self._trained = tuple[int, ...](), set[int]()  # of the offered rows, and of all since the start
        self._round: list[tuple[int, ...]] | None = None  # a function's batches, up to where they began to repeat
        self._repeated = 0  # batches since then
        self.rows: int | None = 0  # of this epoch so far; None once there have been enough
        self.problem = (
            f"its loop has trained on fewer than {least_rows} rows in an epoch, so peers could read one from what it "
            "sent (training.least_rows)"
        )

    def take_loader(self, loader: object) -> None:
        data = loader.dataset if is_plain(loader) and loader.collate_fn is default_collate else None
        self._items = len(data) if _has_fixed_items(data) else None
        self._round, self._repeated = None if isinstance(loader, Iterable) else [], 0

    def offer(self, batch: Any, *, begins_epoch: bool) -> None:
        if self.rows is None:
            return
        if begins_epoch:
            items = self._items or 0
            self.rows, self._left = None if self._are_enough(self._left - self.withheld_share * items) else 0, items
        parts = list(leaves(batch))
        is_flat = max((getattr(part, "ndim", 0) for part in parts), default=0) == 2
        if (share := share_that_counts(batch, _PAIRS)) < 1:
            self._offered = round(share * rows_in(batch))
            labels = labels_in(batch, _PAIRS) if _shows_rows(parts) else None
            rows = () if labels is None else compress(zip(*parts, strict=True), are_known(labels).any(1))
            self._contents = tuple(map(_content, rows))
            self._left -= rows_in(batch) - self._offered
        elif is_flat and self._items is not None:
            self._offered, self._contents = rows_in(batch), ()
        elif _shows_rows(parts) and rows_in(batch) < self._least_rows:
            self._offered, self._contents = rows_in(batch), tuple(map(_content, zip(*parts, strict=True)))
        else:
            self._offered, self._contents = self._least_rows, ()
        self._left -= 1

    def count(self) -> None:
        """The batch that was offered last has trained."""
        if self.rows is not None:
            self._left, self.rows = self._left + 1, self.rows + self._further_rows()
            self._trained.update(self._contents)
            self.rows = None if self._are_enough(max(self.rows, len(self._trained))) else self.rows

    def _are_enough(self, training_rows: float) -> bool:
        return round(training_rows / (1 - self.withheld_share)) >= self._least_rows

    def _further_rows(self) -> int:
        if (known := self._round) is None or not self._contents:
            return self._offered
        if known and known[self._repeated % len(known)] == self._contents:
            self._repeated += 1
            return 0
        further = [*islice(cycle(known), min(self._repeated, self._least_rows)), self._contents]
        self._round, self._repeated = known + further, 0
        return sum(map(len, further))


def _has_fixed_items(data: object) -> TypeGuard[Sized]:
    """Any other dataset may draw one of many rows for each of its items."""
    if type(data) is Subset:
        return _has_fixed_items(data.dataset)
    return isinstance(data, Table) or type(data) is TensorDataset


def _shows_rows(parts: list[Any]) -> bool:
    """Whether only the first axis can be that of the rows: all tensors share it, and no longer one.

    Lone numbers may only name the rows to load, and an item of several axes may be a table, unless it has one label.
    """
    if not parts or not all(isinstance(part, Tensor) and part.ndim and _is_dense(part) for part in parts):
        return False
    axes, shared = [part.ndim for part in parts], set.intersection(*(set(part.shape) for part in parts))
    are_rows = max(axes) == 2 or (len(axes) == 2 and axes[0] > axes[1] == 1)
    return are_rows and {len(part) for part in parts} == {max(shared, default=None)}


def _is_dense(part: Tensor) -> bool:
    return part.layout == torch.strided and not part.is_nested


def _content(row: tuple[Tensor, ...]) -> int:
    return hash(tuple(part.detach().cpu().to(torch.complex128).numpy().tobytes() for part in row))
