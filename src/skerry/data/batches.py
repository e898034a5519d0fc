"""Training and held-out rows: the forms that a task may give them in, and how batches are cut from them."""

import itertools
from abc import abstractmethod
from collections.abc import Callable, Iterator, Sequence, Sized
from typing import Any, cast

import numpy as np
import torch
from torch import Tensor, nn
from torch.utils.data import Dataset, IterableDataset, Subset, TensorDataset, default_collate

from skerry.data.devices import device_of
from skerry.data.nested import leaves, with_leaves
from skerry.data.skipping import Collate, Guarded, SkippedRows
from skerry.data.streams import ListedStream
from skerry.data.types import typed_for
from skerry.errors import BadInput

Data = Dataset[Any]
MOST_CLASSES = 2**24
MOST_UNUSABLE_IN_A_ROW = 1024  # of rows drawn at random; past this, the data itself has gone
TRIED_ROWS = 64
IGNORED = -100  # the label that torch's losses skip


class Table(Dataset[tuple[Tensor, Tensor]]):
    """Pairs of features and a label that can be fetched many at a time, with no work in Python for each row."""

    @abstractmethod
    def __len__(self) -> int: ...

    @abstractmethod
    def take(self, indexes: Tensor) -> tuple[Tensor, Tensor]: ...

    @abstractmethod
    def label_counts(self) -> Tensor | None: ...

    def __getitem__(self, index: int) -> tuple[Tensor, Tensor]:
        batch = self.take(torch.tensor([range(len(self))[index]]))
        return cast(tuple[Tensor, Tensor], tuple(part[0] for part in batch))  # files may have no label


class Rows(Table):
    """A table in memory."""

    def __init__(self, features: Tensor, labels: Tensor) -> None:
        self.features, self.labels = features, labels

    def __len__(self) -> int:
        return len(self.labels)

    def take(self, indexes: Tensor) -> tuple[Tensor, Tensor]:
        return self.features.index_select(0, indexes), self.labels.index_select(0, indexes)

    def label_counts(self) -> Tensor | None:
        return count_classes(self.labels)


def as_data(
    given: object, place: str, collate: Collate | None = None, takes_gaps: Callable[[Any], bool] = lambda _: False
) -> Data:
    """Checks what a task's function returned. `place` names that function in messages. See `Guarded` for the rest."""
    if type(given) is TensorDataset and len(given.tensors) == 2:
        given = given.tensors
    if isinstance(given, list) and given and (collate is not None or _is_list_of_rows(given)):
        given = Subset(cast(Data, given), range(len(given)))
    elif isinstance(given, Tensor | np.ndarray):
        given = _as_tensors([given], place)
    elif (isinstance(given, tuple) and given) or (isinstance(given, list) and len(given) == 2):
        given = _as_tensors(given, place)
    if not isinstance(given, Dataset):
        raise BadInput(f"{place} returned {type(given).__name__}. Return a torch Dataset, or (features, labels).")
    if not isinstance(given, Sized):
        raise BadInput(f"{place} returned a Dataset without a length. Give it __len__: a site's weight is its rows.")
    if len(given) == 0:
        raise BadInput(f"{place} returned no rows. Give it data, or take the site off the roster.")
    if collate is None and is_table(given):
        return given
    if isinstance(given, IterableDataset):
        given = ListedStream(given, place, has_collate=collate is not None)
    return Guarded(given, place, collate, takes_gaps)


def _is_list_of_rows(given: list[Any]) -> bool:
    """As a DataLoader takes. Two tuples could also be features and labels."""
    return isinstance(given[0], dict) or (isinstance(given[0], tuple) and len(given) > 2)


def unguarded(data: Data) -> Data:
    """The Dataset as the task gave it."""
    if isinstance(data, Subset) and isinstance(data.dataset, Guarded):
        return Subset(data.dataset.dataset, data.indices)
    return data.dataset if isinstance(data, Guarded) else data


def skipped_rows(data: Data) -> SkippedRows:
    """The record of the rows that were left out so far. A Table has checked its rows, and gets a new one."""
    whole = _whole(data)
    return whole.skipped if isinstance(whole, Guarded) else SkippedRows(row_count(whole))


def whole_index(data: Data, index: int) -> int:
    """A row's number in the Dataset that `skipped_rows` counts in."""
    return whole_index(data.dataset, int(data.indices[index])) if type(data) is Subset else index


def is_table(data: Data) -> bool:
    return isinstance(_whole(data), Table)


def _whole(data: Data) -> Data:
    return _whole(data.dataset) if type(data) is Subset else data


def _as_tensors(given: Sequence[object], place: str) -> Data:
    """They keep their shapes, which the task's own loss was written for."""
    is_pair = len(given) == 2
    names = ["features", "labels"] if is_pair else [f"values of array {number + 1}" for number in range(len(given))]
    tensors = [_as_tensor(each, f"{place}: the {name}") for name, each in zip(names, given, strict=True)]
    if len(set(counts := list(map(len, tensors)))) > 1:
        sizes = "{} rows of features but {} labels".format(*counts) if is_pair else f"arrays of {counts} rows"
        raise BadInput(f"{place} returned {sizes}. Make them equal.")
    if is_pair and not tensors[1].is_floating_point():
        tensors[1] = tensors[1].long()
    is_whole = is_pair and all(tensor.isfinite().all() for tensor in tensors)
    return Rows(*tensors) if is_whole else TensorDataset(*tensors)


def _as_tensor(given: object, place: str) -> Tensor:
    try:
        values = (
            given.detach().cpu()
            if isinstance(given, Tensor)
            else torch.from_numpy(np.require(given, requirements=["C", "W"]))
        )
    except (TypeError, ValueError) as error:
        raise BadInput(f"{place} are not an array of numbers. Encode any text, and give all rows one shape.") from error
    if values.ndim == 0:
        raise BadInput(f"{place} are a single number. Give an array with one entry for each row.")
    return values


def row_count(data: Data) -> int:
    return len(cast(Sized, data))


def take(data: Data, indexes: Tensor) -> Any:
    """The batch that a DataLoader would make of those of these rows that can be used, or None if none can."""
    if isinstance(data, Table | Guarded):
        return data.take(indexes)
    if type(data) is Subset:
        return take(data.dataset, torch.tensor([int(data.indices[index]) for index in indexes.tolist()]))
    return default_collate([data[index] for index in indexes.tolist()])


def in_order(data: Data, size: int) -> Iterator[Any]:
    """Every usable row once, in batches of at most `size`."""
    rows, found = row_count(data), False
    for first in range(0, rows, size):
        if (batch := take(data, torch.arange(first, min(first + size, rows)))) is not None:
            found = True
            yield batch
    if not found and row_count(data):
        raise _no_usable_rows(data)


def shuffled(data: Data, size: int, seed: Sequence[int], start: int = 0) -> Iterator[Any]:
    """Batches without end, from batch number `start`. Each pass visits every row once, in a new order.

    A batch depends only on the seed and its number, so a count of batches is all that a checkpoint needs. A site with
    fewer rows than a batch repeats them.
    """
    return (batch for _, batch in shuffled_with_indexes(data, size, seed, start) if batch is not None)


def shuffled_with_indexes(data: Data, size: int, seed: Sequence[int], start: int = 0) -> Iterator[tuple[Tensor, Any]]:
    """A batch of which no row can be used is None."""
    rows, unusable_rows = row_count(data), 0
    for indexes in _orders(rows, size, seed, *divmod(start * size, rows)):
        unusable_rows = unusable_rows + size if (batch := take(data, indexes)) is None else 0
        if unusable_rows >= min(2 * rows, MOST_UNUSABLE_IN_A_ROW):
            raise _no_usable_rows(data)
        yield indexes, batch


def _orders(rows: int, size: int, seed: Sequence[int], first_pass: int, skipped: int) -> Iterator[Tensor]:
    waiting = torch.empty(0, dtype=torch.int64)
    for number in itertools.count(first_pass):
        order = torch.from_numpy(np.random.default_rng([*seed, number]).permutation(rows))
        waiting, skipped = torch.cat([waiting, order[skipped:]]), 0
        while len(waiting) >= size:
            yield waiting[:size]
            waiting = waiting[size:]


def _no_usable_rows(data: Data) -> Exception:
    whole = cast(Guarded, _whole(data))
    return whole.skipped.give_up(whole.place)


def labels_of(batch: Any) -> Tensor | None:
    """The labels of a batch that is the model's arguments followed by labels, or None for any other form.

    A column of integers counts as one label for each row.
    """
    if not (isinstance(batch, tuple | list) and len(batch) >= 2 and isinstance(labels := batch[-1], Tensor)):
        return None
    return labels.squeeze(1) if labels.shape[1:] == (1,) and not labels.is_floating_point() else labels


def count_classes(labels: Tensor) -> Tensor | None:
    """How often each class from 0 to the highest occurs, or None if the labels are not class numbers."""
    if labels.is_floating_point():
        return None
    classes = labels[labels != IGNORED].long()
    if len(classes) and not 0 <= classes.min() <= classes.max() < MOST_CLASSES:
        return None
    return torch.bincount(classes)


def add_counts(a: Tensor, b: Tensor) -> Tensor:
    return nn.utils.rnn.pad_sequence([a, b]).sum(1)


def label_counts(data: Data, labels_in: Callable[[Any], Tensor] | None = None) -> Tensor | None:
    """`count_classes` of all rows. Only a Table whose labels need no `labels_in` is not read from end to end."""
    if isinstance(data, Table) and labels_in is None:
        return data.label_counts()
    total = torch.zeros(0, dtype=torch.int64)
    for batch in in_order(data, 256):
        labels = (labels_in or labels_of)(batch)
        if labels is None or (counts := count_classes(labels)) is None:
            return None
        total = add_counts(total, counts)
    return total


def some_rows(data: Data, model: nn.Module) -> Any:
    """One batch for a trial, which is large enough to show most kinds of label."""
    return for_model(next(shuffled(data, max(2, min(TRIED_ROWS, row_count(data))), [0])), model)


def for_model(batch: Any, model: nn.Module) -> Any:
    """The batch on the model's device, in types that it takes."""
    batch, device = typed_for(batch, model), device_of(model)
    return with_leaves(batch, (leaf.to(device) if isinstance(leaf, Tensor) else leaf for leaf in leaves(batch)))
