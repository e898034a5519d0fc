"""All of a site's rows as one table of numbers, for knowing rows by what they hold and not by their place."""

import math
import time
import zlib
from collections.abc import Iterator
from contextlib import suppress
from numbers import Real
from typing import Any, NamedTuple

import numpy as np
import numpy.typing as npt
import torch
from torch import Tensor
from torch.utils.data import Subset, TensorDataset

from skerry.data.batches import Data, Table, row_count, take
from skerry.data.nested import leaves
from skerry.tasks.undo import random_state_kept, seed_random_state

MOST_ROWS, MOST_VALUES = 2_000_000, 1 << 29  # that are read
MOST_COLUMNS, MOST_KEPT_VALUES = 255, 1 << 25
CHUNK_VALUES, CHUNK_ROWS = 1 << 20, 16  # at a time: from an array, and from a Dataset that is read row by row
FIRST_LOOK = 0.1  # of the time, after which the pace shows whether it will do

Values = npt.NDArray[np.float32]


class Contents(NamedTuple):
    table: Values  # of a wide row, some columns and the last
    keys: npt.NDArray[np.uint64]  # of all values. Copies differ by their number, so no two keys are equal
    has_classes: bool  # in the last column
    width: int  # of a whole row


def read_contents(data: Data, within_s: float, most_columns: int = MOST_COLUMNS) -> Contents | None:
    """None if there are too many rows, or if they are too slow to read."""
    rows, began_s = row_count(data), time.monotonic()
    with random_state_kept(), np.errstate(all="ignore"):
        seed_random_state([0])  # reading a row may draw on it
        first = next(filter(None, (_leaves(data, index) for index in range(min(rows, CHUNK_ROWS)))), [])
        if not (width := sum(each.size for each in first)) or rows > MOST_ROWS or rows * width > MOST_VALUES:
            return None
        kept = min(width, most_columns, MOST_KEPT_VALUES // rows)
        columns = np.linspace(width - 1, 0, kept).round().astype(np.int64)[::-1]
        factors = np.random.default_rng(0).integers(2**63, size=width, dtype=np.uint64) * np.uint64(2) + np.uint64(1)
        table, keys, done = np.empty((rows, kept), np.float32), np.empty(rows, np.uint64), 0
        for chunk in _chunks(data, width):
            if time.monotonic() - began_s > within_s * max(FIRST_LOOK, done / rows):
                return None
            table[done : done + len(chunk)] = chunk[:, columns]
            keys[done : done + len(chunk)] = np.ascontiguousarray(chunk).view(np.uint32).astype(np.uint64) @ factors
            done += len(chunk)
    has_label = len(first) > 1 and first[-1].size == 1
    has_classes = has_label and (first[-1].dtype.kind != "f" or len(np.unique(table[:, -1])) <= 2)
    return Contents(table, _numbered(keys), has_classes, width)


def _chunks(data: Data, width: int) -> Iterator[Values]:
    """A row that cannot be read is all zeros. One of another size is cut or padded before its last value."""
    is_array, rows = _is_array(data), row_count(data)
    size = math.ceil(CHUNK_VALUES / width) if is_array else CHUNK_ROWS
    for first in range(0, rows, size):
        indexes = range(first, min(first + size, rows))
        chunk = np.zeros((len(indexes), width), np.float32)
        if is_array:
            with suppress(Exception):
                parts = map(_numbers, leaves(_batch(data, torch.arange(indexes.start, indexes.stop))))
                np.concatenate([part.reshape(len(indexes), -1) for part in parts], 1, out=chunk, casting="unsafe")
        else:
            for values, index in zip(chunk, indexes, strict=True):
                if row := _leaves(data, index):
                    found = np.concatenate([part.ravel() for part in row])
                    values[: len(found) - 1], values[-1:] = found[:-1][:width], found[-1]
        yield chunk


def _is_array(data: Data) -> bool:
    return _is_array(data.dataset) if type(data) is Subset else isinstance(data, Table) or type(data) is TensorDataset


def _batch(data: Data, indexes: Tensor) -> Any:
    if type(data) is Subset:
        return _batch(data.dataset, torch.tensor([int(data.indices[index]) for index in indexes.tolist()]))
    return [each[indexes] for each in data.tensors] if type(data) is TensorDataset else take(data, indexes)


def _leaves(data: Data, index: int) -> list[npt.NDArray[Any]]:
    with suppress(Exception):
        return [found for leaf in leaves(data[index]) if (found := _numbers(leaf)).size]
    return []


def _numbers(leaf: object) -> npt.NDArray[Any]:
    """Text counts as one number, and any other object as none."""
    if isinstance(leaf, Tensor):
        return (leaf.float() if leaf.is_floating_point() else leaf).numpy(force=True)
    if isinstance(leaf, str):
        return np.array(zlib.crc32(leaf.encode()))
    found = np.asarray(leaf if isinstance(leaf, np.ndarray | np.generic | Real) else [])
    return found if found.dtype.kind in "biuf" else np.zeros(0)


def _numbered(keys: npt.NDArray[np.uint64]) -> npt.NDArray[np.uint64]:
    order = np.argsort(keys, kind="stable")
    earlier_copies = np.arange(len(keys)) - np.searchsorted(keys[order], keys[order])
    keys[order] += earlier_copies.astype(np.uint64)
    return keys
