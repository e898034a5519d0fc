"""A site's rows as plain numbers, whatever their form, and keys that tell equal rows."""

import math
import time
import zlib
from collections.abc import Iterator
from contextlib import suppress
from numbers import Real
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor
from torch.utils.data import Subset, TensorDataset

from skerry.data.batches import Data, Table, row_count, take, unguarded
from skerry.data.nested import leaves

CHUNK_VALUES, CHUNK_ROWS = 1 << 20, 16  # at a time: from an array, and from a Dataset that is read row by row
FIRST_LOOK = 0.1  # of the time allowed, after which the pace shows whether it will do
COPY_BITS = 24  # at the low end of a key, in which 0.7.0 numbered the copies of a row

Indexes = NDArray[np.int64]
Keys = NDArray[np.uint64]
Values = NDArray[np.float32]


class TooSlow(Exception):
    pass


class Reader:
    """Numbers the rows in the site's own order, so a `Subset` that shuffles them hides nothing."""

    def __init__(self, data: Data) -> None:
        self.rows, self.whole = row_count(data), unguarded(data)
        self.chosen: Indexes | None = None  # our rows' numbers in `whole`, in order
        self.places: Indexes | None = None  # and in `data`
        while type(self.whole) is Subset:
            indexes = np.asarray(self.whole.indices, np.int64).ravel()
            self.chosen = indexes if self.chosen is None else indexes[self.chosen]
            self.whole = self.whole.dataset
        if self.chosen is not None:
            self.places = np.argsort(self.chosen, kind="stable")
            self.chosen = self.chosen[self.places]
        self.is_array = isinstance(self.whole, Table) or type(self.whole) is TensorDataset
        self.parts = next(filter(None, map(self._parts, range(min(self.rows, CHUNK_ROWS)))), [])  # of a first row
        self.width = max(1, sum(part.size for part in self.parts))

    def values(self, indexes: Indexes) -> Values:
        """Each row flat. One that cannot be read is zeros. One of another size is cut or padded before its last."""
        found = np.zeros((len(indexes), self.width), np.float32)
        with np.errstate(all="ignore"):
            if self.is_array:
                with suppress(Exception):
                    parts = [_numbers(part).reshape(len(indexes), -1) for part in self._batch(indexes)]
                    np.concatenate(parts, 1, out=found, casting="unsafe")
                return found
            for values, index in zip(found, indexes.tolist(), strict=True):
                if parts := self._parts(index):
                    row = np.concatenate([part.ravel() for part in parts])
                    values[: len(row) - 1], values[-1:] = row[:-1][: self.width], row[-1]
        return found

    def chunks(self, indexes: Indexes, within_s: float = math.inf) -> Iterator[Values]:
        """Raises `TooSlow` as soon as a Dataset's own code is seen to need longer."""
        size, began_s = math.ceil(CHUNK_VALUES / self.width) if self.is_array else CHUNK_ROWS, time.monotonic()
        for first in range(0, len(indexes), size):
            if not self.is_array and time.monotonic() - began_s > within_s * max(FIRST_LOOK, first / len(indexes)):
                raise TooSlow
            yield self.values(indexes[first : first + size])

    def keys(self, indexes: Indexes, within_s: float = math.inf) -> Keys:
        return np.concatenate([np.zeros(0, np.uint64), *map(keys_of, self.chunks(indexes, within_s))])

    def _batch(self, indexes: Indexes) -> list[Any]:
        chosen = torch.from_numpy(indexes if self.chosen is None else self.chosen[indexes])
        whole = self.whole
        return [each[chosen] for each in whole.tensors] if type(whole) is TensorDataset else list(take(whole, chosen))

    def _parts(self, index: int) -> list[NDArray[Any]]:
        with suppress(Exception):
            row = self.whole[index if self.chosen is None else int(self.chosen[index])]
            return [found for leaf in leaves(row) if (found := _numbers(leaf)).size]
        return []


def keys_of(values: NDArray[Any]) -> Keys:
    """Of rows of 4-byte numbers. Stored cuts hold such keys, so they must not change."""
    factors = np.random.default_rng(0).integers(2**63, size=values.shape[1], dtype=np.uint64) * np.uint64(2)
    sums: Keys = np.ascontiguousarray(values).view(np.uint32).astype(np.uint64) @ (factors + np.uint64(1))
    return sums >> np.uint64(COPY_BITS)


def _numbers(leaf: object) -> NDArray[Any]:
    """Text counts as one number, and any other object as none."""
    if isinstance(leaf, Tensor):
        return (leaf.float() if leaf.is_floating_point() else leaf).numpy(force=True)
    if isinstance(leaf, str):
        return np.array(zlib.crc32(leaf.encode()))
    found = np.asarray(leaf if isinstance(leaf, np.ndarray | np.generic | Real) else [])
    return found if found.dtype.kind in "biuf" else np.zeros(0)
