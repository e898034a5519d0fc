"""A band: the tensors that share one encoding, laid end to end and dealt out to the pieces.

Values are dealt like cards, so every piece gets an even share of every tensor and all pieces encode to nearly the
same size. Each round of the deal starts at another piece. Otherwise a matrix whose width shares a factor with the
number of pieces would give some pieces only its dead columns.
"""

from abc import ABC, abstractmethod
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import ml_dtypes
import numpy as np
from numpy.typing import NDArray

from skerry.formats.layout import TensorSpec
from skerry.tensors.planes import Segment
from skerry.tensors.state import State

Arrays = dict[str, NDArray[Any]]

_CHUNK = 1 << 18  # values worked on at once, so that temporaries stay small beside a large model


class Band(ABC):
    def __init__(self, tensors: Sequence[TensorSpec], pieces: int, run: int = 1) -> None:
        """Each round of the deal gives every piece a `run` of neighbouring values."""
        self.tensors = tensors
        self.pieces = pieces
        rounds = np.arange(-(-sum(tensor.size for tensor in tensors) // (pieces * run)))
        self.count = len(rounds) * run  # values in each piece, padded with zeros
        self._run = np.arange(run)
        self._starts: NDArray[np.int64] = rounds * pieces
        self._turns: NDArray[np.int64] = rounds * (rounds + 1) // 2 % pieces
        self._wrapped: NDArray[np.int64] = np.arange(2 * pieces) % pieces  # looking up is faster than dividing

    def blank(self, dtype: np.dtype[Any]) -> NDArray[Any]:
        return np.zeros(self.count * self.pieces, dtype)

    def places(self, piece: int) -> NDArray[Any]:
        """Where in the band this piece's values lie."""
        runs = self._starts + self._wrapped[piece:].take(self._turns)
        places: NDArray[np.int64] = np.add.outer(runs * len(self._run), self._run).reshape(-1)
        return places

    def views(self, flat: NDArray[Any]) -> Iterator[tuple[TensorSpec, NDArray[Any]]]:
        start = 0
        for tensor in self.tensors:
            yield tensor, flat[start : start + tensor.size]
            start += tensor.size

    def changes(self, state: State, initial: State, dtype: np.dtype[Any]) -> NDArray[Any]:
        flat = self.blank(dtype)
        for tensor, view in self.views(flat):
            for change, now, before in chunks(view, state[tensor.name], initial[tensor.name]):
                change[:] = difference(now, before)
        return flat

    def moved(self, initial: State, changes: NDArray[np.float64]) -> Arrays:
        """The initial tensors plus these changes, by the rule for each one's dtype."""
        state = {tensor.name: np.empty(tensor.shape, tensor.dtype) for tensor in self.tensors}
        for tensor, view in self.views(changes):
            for after, before, change in chunks(state[tensor.name], initial[tensor.name], view):
                after[:] = move(before, change)
        return state

    @abstractmethod
    def add_parts(self, piece: int, parts: Sequence[Segment], weights: Sequence[int]) -> Segment: ...

    @abstractmethod
    def add_sums(self, piece: int, sums: Sequence[Segment], total_weight: int) -> Segment: ...

    @abstractmethod
    def assemble(self, totals: Iterable[Segment], total_weight: int, initial: State) -> Arrays: ...


def chunks(*arrays: NDArray[Any]) -> Iterator[list[NDArray[Any]]]:
    flats = [array.reshape(-1) for array in arrays]
    for start in range(0, len(flats[0]), _CHUNK):
        yield [flat[start : start + _CHUNK] for flat in flats]


def difference(now: NDArray[Any], before: NDArray[Any], dtype: type = np.float64) -> NDArray[Any]:
    """Unchanged values give exactly zero, even the infinities of an attention mask."""
    changed = (now != before) & ~(np.isnan(now) & np.isnan(before))
    changes: NDArray[Any] = np.subtract(now, before, out=np.zeros(len(now), dtype), where=changed, dtype=dtype)
    return changes


def move(before: NDArray[Any], change: NDArray[np.float64]) -> NDArray[Any]:
    if "float" not in before.dtype.name:
        return (before.astype(np.int64) + np.rint(change).astype(np.int64)).astype(before.dtype)
    largest = float(ml_dtypes.finfo(before.dtype).max)  # type: ignore[no-untyped-call]
    return np.where(change == 0, before, np.clip(change + before, -largest, largest).astype(before.dtype))
