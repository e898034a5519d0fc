"""Which tensors travel in which band, and how many bytes a contribution and its sums take."""

import math
from dataclasses import dataclass

import ml_dtypes  # noqa: F401 (teaches NumPy the name "bfloat16")
import numpy as np

from skerry.formats.layout import Layout, TensorSpec
from skerry.formats.plan import Plan

LARGEST_EXACT_BUFFER = 16384  # values; a larger float buffer is most likely frozen, and is rounded if it is not
SEGMENT_OVERHEAD_BYTES = 10  # at most

# Measured on trained sites of uneven weight: see journal/commit-codec.md.
_LIGHT_SITES_SAVE_SHARE, _LIGHT_SITES_SAVE_BITS = 0.17, 0.5  # whichever is less
_SUM_SPREAD = 1.15
UNEVEN_BITS = 2  # the most that uneven weights add to a value: one in a cell's sum, and one in the total
_PIECE_HEADER_BYTES = 4  # of the exponents and fades
_CODED_SHARE = {"float16": 0.88, "bfloat16": 0.7, "float32": 0.84, "float64": 0.92}
_CODED_SUM_SHARE = 0.7
_EXACT_CHANGE_BYTES = 7


@dataclass(frozen=True)
class Bands:
    grid: list[TensorSpec]
    values: dict[str, list[TensorSpec]]  # by dtype
    changes: list[TensorSpec]


def split(layout: Layout, bits: float | None) -> Bands:
    bands = Bands([], {}, [])
    for tensor in sorted(layout.tensors, key=lambda tensor: not tensor.trainable):
        if not tensor.size or bits == 0:
            continue
        if bits is None and tensor.is_float and tensor.trainable:
            bands.values.setdefault(tensor.dtype, []).append(tensor)
        elif bits is not None and tensor.is_float and (tensor.trainable or tensor.size > LARGEST_EXACT_BUFFER):
            bands.grid.append(tensor)
        else:
            bands.changes.append(tensor)
    return bands


class Sizes:
    """Encoded sizes, over all pieces. Only `contribution_bytes` is a limit; the others are what to expect.

    `bits` is for each value that training moves.
    """

    def __init__(self, layout: Layout, bits: float | None, pieces: int) -> None:
        bands = split(layout, bits)
        self._rounded = sum(tensor.moving for tensor in bands.grid)
        self._bits = (bits or 0.0) if self._rounded else 0.0
        self._values = {dtype: sum(tensor.size for tensor in tensors) for dtype, tensors in bands.values.items()}
        self._changes = sum(t.size for t in bands.changes if t.size <= LARGEST_EXACT_BUFFER or t.changes)
        segments = bool(bands.grid) + len(bands.values) + bool(bands.changes)
        self.framing_bytes = pieces * (1 + segments * SEGMENT_OVERHEAD_BYTES)
        self.grid_bytes = math.ceil(self._rounded * self._bits / 8) + bool(bands.grid) * pieces * _PIECE_HEADER_BYTES
        padded = sum(math.ceil(size / pieces) * np.dtype(dtype).itemsize for dtype, size in self._values.items())
        padded += math.ceil(self._changes / pieces) * 8
        self.exact_bytes = padded * pieces
        self.contribution_bytes = self.framing_bytes + self.grid_bytes + self.exact_bytes

    @staticmethod
    def of(plan: Plan) -> "Sizes":
        return Sizes(plan.layout, plan.merge.bits, plan.merge.pieces)

    def largest_contribution_bytes(self) -> int:
        """A rounded contribution fills its limit. A lossless one compresses to less."""
        return self.contribution_bytes if self._bits else self._expected_bytes(0, self._coded_values_bytes())

    def mean_contribution_bytes(self) -> int:
        """Over a fleet, in which light sites need fewer bits."""
        saved_bits = min(_LIGHT_SITES_SAVE_SHARE * self._bits, _LIGHT_SITES_SAVE_BITS)
        return self.largest_contribution_bytes() - round(self._rounded * saved_bits / 8)

    def cell_sum_bytes(self, members: int) -> int:
        return self._expected_bytes(self._sum_bits(members), 8 * _CODED_SUM_SHARE * sum(self._values.values()))

    def total_bytes(self, sites: int) -> int:
        return self._expected_bytes(self._sum_bits(sites), self._coded_values_bytes())

    def uneven_bytes(self) -> int:
        """By how much a total can exceed `total_bytes`, however the sites' weights differ."""
        return math.ceil(self._rounded * UNEVEN_BITS / 8)

    def _sum_bits(self, sites: int) -> float:
        """Sites that gossip have nearly the same changes, so a sum grows with their number and not with its root."""
        return math.log2(1 + sites * _SUM_SPREAD * (2**self._bits - 1))

    def _coded_values_bytes(self) -> float:
        return sum(size * np.dtype(dtype).itemsize * _CODED_SHARE.get(dtype, 1) for dtype, size in self._values.items())

    def _expected_bytes(self, grid_bits: float, values_bytes: float) -> int:
        exact_bytes = values_bytes + self._changes * _EXACT_CHANGE_BYTES
        return round(self.framing_bytes + self._rounded * grid_bits / 8 + exact_bytes)
