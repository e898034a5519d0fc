"""Rows of a user's own Dataset, of which some may be unreadable or hold gaps. Those are left out, and counted."""

import itertools
import traceback
from collections import defaultdict
from collections.abc import Callable, Iterable, Sized
from typing import Any, ClassVar, cast

import numpy as np
from torch import Tensor
from torch.utils.data import Dataset, TensorDataset, default_collate

from skerry.data.nested import leaves
from skerry.errors import BadInput

Collate = Callable[[list[Any]], Any]
RAGGED = "its shape differs from that of other rows, and the task has no collate(rows)"
GAP = "it holds NaN or infinity"
OUTSIDE = "its target is outside training.target_range"


class SkippedRows:
    """Which rows were left out, each counted once however many epochs meet it."""

    def __init__(self, rows: int) -> None:
        self.count = self.outside = 0  # all of them, and those that the user has asked to leave out
        self.first: tuple[int, Exception | str] | None = None  # a row's number, and why
        self.last_cause: Exception | str = ""
        self._marks = np.zeros(rows, bool)  # takes no memory until it is written to

    def add(self, row: int, cause: Exception | str) -> None:
        if row >= len(self._marks):  # one that was kept from an earlier month
            return
        self.first, self.last_cause = self.first or (None if cause is OUTSIDE else (row, cause)), cause
        self.outside += cause is OUTSIDE and not self._marks[row]
        self.count += not self._marks[row]
        self._marks[row] = True

    def give_up(self, place: str) -> Exception:
        """What to raise when no row can be used."""
        if isinstance(self.last_cause, Exception):
            return self.last_cause
        if self.last_cause is OUTSIDE:
            return BadInput(f"{place} returned rows whose targets are all outside training.target_range.")
        return BadInput(f"{place} returned rows that all hold NaN or infinity. Drop that column, or fill it.")


class Guarded(Dataset[Any]):
    """A Dataset, and the function that makes a batch of its rows.

    `takes_gaps` says whether the model can learn from a batch that holds NaN or infinity, as a masked loss can.
    `outside` says which rows of a batch have a target that is not in the user's range.
    """

    on_row: ClassVar[Callable[[], None]] = lambda: None  # how this process shows that its reading is no hang

    def __init__(
        self, dataset: Dataset[Any], place: str, collate: Collate | None, takes_gaps: Callable[[Any], bool]
    ) -> None:
        self.dataset, self.place, self.collate, self.takes_gaps = dataset, place, collate, takes_gaps
        self.skipped = SkippedRows(len(self))
        self.outside: Callable[[Any], Tensor] | None = None
        self.take_all: Callable[[Tensor], Iterable[Tensor]] | None = None  # where that is quicker than row by row
        if type(dataset) is TensorDataset:
            self.take_all = dataset.__getitem__
        self.ragged_rows = 0
        self.last_rows = 0  # in the last batch that was made
        self._verdicts: dict[tuple[bool, ...], bool] = {}  # by which parts of a row hold gaps

    def __len__(self) -> int:
        return len(cast(Sized, self.dataset))

    def __getitem__(self, index: int) -> Any:
        return self.dataset[index]

    def take(self, indexes: Tensor) -> Any:
        """A batch of those rows that can be used, or None if none can."""
        if self.collate is None and self.take_all and not any(_gaps(batch := list(self.take_all(indexes)))):
            if self.outside and (outside := self.outside(batch)).any():
                for index in indexes[outside].tolist():
                    self.skipped.add(index, OUTSIDE)
                batch = [part[~outside] for part in batch]
            self.last_rows = len(batch[0])
            return batch if self.last_rows else None
        rows = []
        for index in indexes.tolist():
            Guarded.on_row()
            try:
                rows.append((index, self.dataset[index]))
            except Exception as error:
                self.skipped.add(index, without_locals(error))
        return self.batch_of(rows)

    def batch_of(self, numbered_rows: Iterable[tuple[int, Any]]) -> Any:
        if not (rows := list(numbered_rows)):
            return None
        try:
            batch = self._collate([row for _, row in rows])
        except Exception:
            if not (rows := self._that_stack(rows)):
                return None
            batch = self._collate([row for _, row in rows])
        self.last_rows = len(rows)
        if not (any(_gaps(batch)) or (self.outside and self.outside(batch).any())):
            return batch
        usable = [row for index, row in rows if self._is_usable(index, row)]
        self.last_rows = len(usable)
        return self._collate(usable) if usable else None

    def _that_stack(self, rows: list[tuple[int, Any]]) -> list[tuple[int, Any]]:
        """Without the rows that fail by themselves, or that have other shapes than most."""
        by_shapes = defaultdict(list)
        for index, row in rows:
            try:
                parts = list(leaves(self._collate([row])))
            except Exception as error:
                self.skipped.add(index, without_locals(error))
            else:
                shapes = None if self.collate else tuple(getattr(part, "shape", None) for part in parts)
                by_shapes[shapes].append((index, row))
        usual, *others = sorted(by_shapes.values(), key=len, reverse=True) or [[]]
        for index, _ in itertools.chain(*others):
            self.skipped.add(index, RAGGED)
            self.ragged_rows += 1
        return usual

    def _is_usable(self, index: int, row: Any) -> bool:
        pair = self._collate([row, row])  # BatchNorm refuses a single row
        if self.outside and self.outside(pair).any():
            self.skipped.add(index, OUTSIDE)
            return False
        if not any(gaps := _gaps(pair)):
            return True
        if gaps not in self._verdicts:
            self._verdicts[gaps] = self.takes_gaps(pair)
        if not self._verdicts[gaps]:
            self.skipped.add(index, GAP)
        return self._verdicts[gaps]

    def _collate(self, rows: list[Any]) -> Any:
        if self.collate is not None:
            return self.collate(rows)
        try:
            return default_collate(rows)
        except (RuntimeError, TypeError) as error:
            raise BadInput(
                f"{self.place} returned rows that cannot be stacked. "
                "Define collate(rows), which makes a batch from a list of rows."
            ) from error


def without_locals(error: Exception) -> Exception:
    """An exception that is kept must not keep a batch or its graph alive."""
    traceback.clear_frames(error.__traceback__)
    return error


def _gaps(batch: Any) -> tuple[bool, ...]:
    floats = (part for part in leaves(batch) if isinstance(part, Tensor) and part.is_floating_point())
    return tuple(not part.is_sparse and not part.isfinite().all() for part in floats)
