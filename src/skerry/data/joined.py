"""Rows that are stored apart from their Dataset, and a Dataset that has such rows after its own."""

from collections.abc import Callable, Iterable, Mapping
from functools import partial
from itertools import count
from numbers import Number
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.utils.data import Dataset

from skerry.data.batches import (
    Data,
    Table,
    add_counts,
    count_classes,
    is_table,
    label_counts,
    row_count,
    take,
    unguarded,
)
from skerry.data.nested import leaves, with_parts
from skerry.data.skipping import Guarded
from skerry.errors import BadInput

Columns = dict[str, Tensor | list[Any]]  # one for each part of a row. A list holds text, or tensors of several shapes


def columns_of(data: Data, indexes: Tensor) -> Columns:
    """Raises `BadInput` for rows that hold anything but numbers and text."""
    if is_table(data) or (isinstance(data, Guarded) and data.take_all):
        parts = data.take_all(indexes) if isinstance(data, Guarded) and data.take_all else take(data, indexes)
        return {f"/{number}": part.detach().cpu() for number, part in enumerate(parts)}
    found: dict[str, list[Any]] = {}
    for index in indexes.tolist():
        Guarded.on_row()
        _mapped(data[index], lambda name, part: found.setdefault(name, []).append(_storable(part)))
    if any(len(each) != len(indexes) for each in found.values()):
        raise BadInput("its rows do not all have the same parts")
    return {name: _stacked(each) for name, each in found.items()}


def some_of(columns: Columns, places: Tensor) -> Columns:
    return {name: x[places] if isinstance(x, Tensor) else [x[at] for at in places] for name, x in columns.items()}


def appended(first: Columns, second: Columns) -> Columns:
    def both(ours: Any, theirs: Any) -> Any:
        is_stacked = isinstance(ours, Tensor) and isinstance(theirs, Tensor) and ours.shape[1:] == theirs.shape[1:]
        return torch.cat([ours.to(theirs.dtype), theirs]) if is_stacked else [*ours, *theirs]

    return {name: both(first[name], each) for name, each in second.items()}


class Joined(Dataset[Any]):
    """The rows of `own`, and then the stored ones, in the form and the types that its row `like` has."""

    def __init__(self, own: Data, stored: Columns, like: int) -> None:
        self.own, self.own_rows, self.stored, self.like = own, row_count(own), stored, like
        self._example = own[like]

    def __len__(self) -> int:
        return self.own_rows + len(next(iter(self.stored.values())))

    def __getitem__(self, index: int) -> Any:
        if index < self.own_rows:
            return self.own[index]
        return _mapped(self._example, lambda name, like: _restored(self.stored[name][index - self.own_rows], like))

    def __getattr__(self, name: str) -> Any:
        """A loader's `worker_init_fn` may call the methods of the user's Dataset."""
        if name.startswith("_") or "own" not in vars(self):
            raise AttributeError(name)
        return getattr(self.own, name)

    def taken(self, take_own: Callable[[Tensor], Iterable[Tensor]], indexes: Tensor) -> tuple[Any, ...]:
        """Many rows at once, where `own` can give them so."""
        is_own, parts = indexes < self.own_rows, []
        own = take_own(indexes.where(is_own, self.like))
        for part, stored in zip(own, self.stored.values(), strict=True):
            assert isinstance(stored, Tensor)
            part[~is_own] = stored[indexes[~is_own] - self.own_rows].to(part)
            parts.append(part)
        return tuple(parts)


class JoinedTable(Joined, Table):
    def take(self, indexes: Tensor) -> tuple[Any, ...]:
        return self.taken(partial(take, self.own), indexes)

    def label_counts(self) -> Tensor | None:
        labels = self.stored.get("/1")
        own, stored = label_counts(self.own), count_classes(labels) if isinstance(labels, Tensor) else None
        return None if own is None or stored is None else add_counts(own, stored)


class JoinedGuarded(Guarded):
    """It counts only the site's own rows as skipped, and tells their guard how many of those a batch had."""

    def __init__(self, own: Guarded, stored: Columns, like: int) -> None:
        super().__init__(rows := Joined(own.dataset, stored, like), own.place, own.collate, own.takes_gaps)
        self._own, self._own_rows, self.skipped, self.outside = own, len(own), own.skipped, own.outside
        self.take_all = own.take_all and partial(rows.taken, own.take_all)

    def take(self, indexes: Tensor) -> Any:
        batch = super().take(indexes)
        self._own.last_rows = max(0, self.last_rows - int((indexes >= self._own_rows).sum()))
        return batch


def joined(data: Data, stored: Columns, like: int) -> Data:
    return JoinedGuarded(data, stored, like) if isinstance(data, Guarded) else JoinedTable(data, stored, like)


def rejoined(dataset: Data, data: Data) -> Data:
    """A loop's own Dataset, with the stored rows that `data` has after those of that Dataset, if any."""
    if not isinstance(rows := unguarded(data), Joined):
        return dataset
    again = Joined(dataset, rows.stored, rows.like)
    again.own_rows = rows.own_rows  # it may have grown or shrunk since
    return again


def _mapped(part: Any, change: Callable[[str, Any], Any], name: str = "") -> Any:
    """A row with each of its named parts changed. A list of numbers or of words within a row is one part."""
    is_list = bool(name) and isinstance(part, list) and all(isinstance(each, Number | str) for each in part)
    if is_list or next(leaves(part), None) is part:
        return change(name or "/0", part)
    keys = iter(part) if isinstance(part, Mapping) else count()
    return with_parts(part, lambda each: _mapped(each, change, f"{name}/{next(keys)}"))


def _storable(part: Any) -> Any:
    if isinstance(part, Tensor):
        return torch.Tensor.clone(part.detach().cpu().as_subclass(Tensor))
    if not isinstance(part, np.ndarray | np.generic | Number | list | str | bytes | None):
        raise BadInput(f"its rows hold a {type(part).__name__}, and only tensors, arrays, numbers and text can be kept")
    values = np.array(part)
    return torch.from_numpy(values) if values.dtype.kind in "biufc" else np.asarray(part, object).tolist()


def _stacked(parts: list[Any]) -> Tensor | list[Any]:
    is_even = all(isinstance(each, Tensor) and each.shape == parts[0].shape for each in parts)
    return torch.stack(parts) if is_even else parts


def _restored(value: Any, like: Any) -> Any:
    """A copy, since a loop may change its rows in place."""
    if not isinstance(value, Tensor):
        return value
    if isinstance(like, Tensor):
        return value.to(like, copy=True)
    if isinstance(like, np.ndarray | np.generic):
        return value.numpy().astype(like.dtype)[()]
    return value.tolist()
