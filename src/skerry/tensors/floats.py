"""Bands that travel without rounding, and are added in float64 in the order given."""

from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skerry.formats.layout import TensorSpec
from skerry.tensors.band import Arrays, Band
from skerry.tensors.fidelity import Unfit
from skerry.tensors.planes import MalformedPiece, Segment, pack, unpack
from skerry.tensors.state import State

_FLOAT64 = np.dtype(np.float64)
_LARGEST = np.float64(2.0**900)  # times any fleet's weight, a smaller value is still finite


class ValueBand(Band):
    """The tensors' own values, which all have one dtype. A mask that no sum could take travels as 0, and stays."""

    def __init__(self, tensors: Sequence[TensorSpec], pieces: int, dtype: str) -> None:
        super().__init__(tensors, pieces)
        self.dtype = np.dtype(dtype)

    def encode(self, state: State, initial: State) -> list[Segment]:
        flat = self._flatten(state, initial)
        if not _is_summable(flat).all():
            raise Unfit("its weights were not finite")
        return [_pack(flat[self.places(piece)]) for piece in range(self.pieces)]

    def add_parts(self, piece: int, parts: Sequence[Segment], weights: Sequence[int]) -> Segment:
        total = np.zeros(self.count)
        for values, weight in zip(self._unpack(parts, self.dtype), weights, strict=True):
            total += values.astype(np.float64) * float(weight)
        return _pack(total)

    def add_sums(self, piece: int, sums: Sequence[Segment], total_weight: int) -> Segment:
        total = np.zeros(self.count)
        for values in self._unpack(sums, _FLOAT64):
            total += values
        return _pack((total / float(total_weight)).astype(self.dtype))

    def assemble(self, totals: Iterable[Segment], total_weight: int, initial: State) -> Arrays:
        flat = self.blank(self.dtype)
        for piece, total in enumerate(totals):
            flat[self.places(piece)] = self._unpack([total], self.dtype)[0]
        return self._unflatten(flat, initial)

    def _flatten(self, state: State, initial: State) -> NDArray[Any]:
        flat = self.blank(self.dtype)
        for tensor, view in self.views(flat):
            now, before = state[tensor.name].reshape(-1), initial[tensor.name].reshape(-1)
            np.copyto(view, now, where=_is_summable(before) | np.isnan(now))
        return flat

    def _unflatten(self, flat: NDArray[Any], initial: State) -> Arrays:
        state = {tensor.name: view.reshape(tensor.shape) for tensor, view in self.views(flat)}
        for name, values in state.items():
            np.copyto(values, initial[name], where=~_is_summable(initial[name]))
        return state

    def _unpack(self, segments: Sequence[Segment], dtype: np.dtype[Any]) -> NDArray[Any]:
        """One row of values for each segment."""
        width = dtype.itemsize
        if any(segment.width not in (0, width) for segment in segments):
            raise MalformedPiece(f"expected {dtype} values")
        joined = b"".join(unpack(segment, self.count).ljust(width * self.count, b"\0") for segment in segments)
        planes = np.frombuffer(joined, np.uint8).reshape(len(segments), width, self.count)
        values = planes.transpose(0, 2, 1).copy().view(dtype)[:, :, 0]
        if not np.isfinite(values).all():
            raise MalformedPiece("a value is not finite")
        return values


class ChangeBand(ValueBand):
    """Changes from the initial values, in float64. What has not changed costs nearly nothing and stays as it was."""

    def __init__(self, tensors: Sequence[TensorSpec], pieces: int) -> None:
        super().__init__(tensors, pieces, "float64")

    def _flatten(self, state: State, initial: State) -> NDArray[Any]:
        return self.changes(state, initial, _FLOAT64)

    def _unflatten(self, flat: NDArray[Any], initial: State) -> Arrays:
        return self.moved(initial, flat)


def _is_summable(values: NDArray[Any]) -> NDArray[np.bool_]:
    return np.asarray(np.abs(values) < _LARGEST)


def _pack(values: NDArray[Any]) -> Segment:
    planes = values.view(np.uint8).reshape(len(values), -1).T
    return pack(planes) if planes.any() else Segment()
