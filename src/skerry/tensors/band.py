"""A band: the tensors that share one encoding, laid end to end and dealt out to the pieces.

Values are dealt like cards, so every piece gets an even share of every tensor and all pieces encode to nearly the
same size. Each round of the deal starts at another piece. Otherwise a matrix whose width shares a factor with the
number of pieces would give some pieces only its dead columns.
"""

from abc import ABC, abstractmethod
from collections.abc import Iterator, Sequence
from typing import Any

import ml_dtypes
import numpy as np
from numpy.typing import NDArray

from skerry.formats.layout import TensorSpec
from skerry.tensors.planes import Segment
from skerry.tensors.state import State

Arrays = dict[str, NDArray[Any]]


class Band(ABC):
    def __init__(self, tensors: Sequence[TensorSpec], pieces: int) -> None:
        self.tensors = tensors
        self.pieces = pieces
        self.count = -(-sum(tensor.size for tensor in tensors) // pieces)  # values in each piece, padded with zeros
        rounds = np.arange(self.count)
        self._starts: NDArray[np.int64] = rounds * pieces
        self._turns: NDArray[np.int64] = rounds * (rounds + 1) // 2

    def blank(self, dtype: np.dtype[Any]) -> NDArray[Any]:
        return np.zeros(self.count * self.pieces, dtype)

    def places(self, piece: int) -> NDArray[Any]:
        """Where in the band this piece's values lie."""
        return self._starts + (self._turns + piece) % self.pieces

    def views(self, flat: NDArray[Any]) -> Iterator[tuple[TensorSpec, NDArray[Any]]]:
        start = 0
        for tensor in self.tensors:
            yield tensor, flat[start : start + tensor.size]
            start += tensor.size

    def changes(self, state: State, initial: State) -> NDArray[np.float64]:
        """Unchanged values give exactly zero, even the infinities of an attention mask."""
        flat = self.blank(np.dtype(np.float64))
        for tensor, view in self.views(flat):
            now, before = state[tensor.name].reshape(-1), initial[tensor.name].reshape(-1)
            changed = (now != before) & ~(np.isnan(now) & np.isnan(before))
            np.subtract(now, before, out=view, where=changed, dtype=np.float64)
        return flat

    def moved(self, initial: State, changes: NDArray[np.float64]) -> Arrays:
        """The initial tensors plus these changes, which are used up as scratch space."""
        return {
            tensor.name: _move(tensor, initial[tensor.name].reshape(-1), change).reshape(tensor.shape)
            for tensor, change in self.views(changes)
        }

    @abstractmethod
    def add_parts(self, parts: Sequence[Segment], weights: Sequence[int]) -> Segment: ...

    @abstractmethod
    def add_sums(self, sums: Sequence[Segment], total_weight: int) -> Segment: ...

    @abstractmethod
    def assemble(self, totals: Sequence[Segment], total_weight: int, initial: State) -> Arrays: ...


def _move(tensor: TensorSpec, before: NDArray[Any], change: NDArray[np.float64]) -> NDArray[Any]:
    if not tensor.is_float:
        return (before.astype(np.int64) + np.rint(change).astype(np.int64)).astype(before.dtype)
    unchanged = change == 0
    largest = float(ml_dtypes.finfo(before.dtype).max)  # type: ignore[no-untyped-call]
    np.add(change, before, out=change)
    after = change.clip(-largest, largest, out=change).astype(before.dtype)
    np.copyto(after, before, where=unchanged)
    return after
