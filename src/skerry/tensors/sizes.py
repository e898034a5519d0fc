"""Which tensors travel in which band, and how many bytes a contribution and its sums take."""

import math
from dataclasses import dataclass

import ml_dtypes  # noqa: F401 (teaches NumPy the name "bfloat16")
import numpy as np

from skerry.formats.layout import Layout, TensorSpec
from skerry.formats.plan import Plan

LARGEST_EXACT_BUFFER = 16384  # values; a larger float buffer is most likely frozen, and is rounded if it is not
SEGMENT_OVERHEAD_BYTES = 10  # at most
LIGHT_SITE = 0.5  # a site below this share of the typical weight uses the grid of one at that share

# Measured by experiments/merge/encodings_of_a_run.py on trained sites of uneven weight.
_LIGHT_SITES_SAVE_BITS = 0.45
_SUM_EXTRA_BITS = 0.6
_NO_GOSSIP_EXTRA_BITS = 2.4  # no site knows the typical weight, so the lightest sets the grid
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
        if not tensor.size:
            continue
        if bits is None and tensor.is_float and tensor.trainable:
            bands.values.setdefault(tensor.dtype, []).append(tensor)
        elif bits is not None and tensor.is_float and (tensor.trainable or tensor.size > LARGEST_EXACT_BUFFER):
            bands.grid.append(tensor)
        else:
            bands.changes.append(tensor)
    return bands


class Sizes:
    """Encoded sizes, over all pieces. Only `contribution_bytes` is a limit; the others are what to expect."""

    def __init__(self, layout: Layout, bits: float | None, pieces: int, *, gossiping: bool = True) -> None:
        bands = split(layout, bits)
        self._bits = bits or 0.0
        self._sum_extra_bits = _SUM_EXTRA_BITS + (0 if gossiping else _NO_GOSSIP_EXTRA_BITS)
        self._rounded = sum(tensor.size for tensor in bands.grid if tensor.trainable)
        self._values = {dtype: sum(tensor.size for tensor in tensors) for dtype, tensors in bands.values.items()}
        self._changes = sum(tensor.size for tensor in bands.changes if tensor.size <= LARGEST_EXACT_BUFFER)
        segments = bool(bands.grid) + len(bands.values) + bool(bands.changes)
        self.framing_bytes = pieces * (1 + segments * SEGMENT_OVERHEAD_BYTES)
        self.grid_bytes = math.ceil(self._rounded * self._bits / 8) + (pieces if bands.grid else 0)
        padded = sum(math.ceil(size / pieces) * np.dtype(dtype).itemsize for dtype, size in self._values.items())
        padded += math.ceil(self._changes / pieces) * 8
        self.contribution_bytes = self.framing_bytes + self.grid_bytes + padded * pieces

    @staticmethod
    def of(plan: Plan) -> "Sizes":
        return Sizes(plan.layout, plan.merge.bits, plan.merge.pieces, gossiping=plan.gossip.rounds > 0)

    def largest_contribution_bytes(self) -> int:
        """A rounded contribution fills its limit. A lossless one compresses to less."""
        return self.contribution_bytes if self._bits else self._expected_bytes(0, self._coded_values_bytes())

    def mean_contribution_bytes(self) -> int:
        """Over a fleet, in which light sites need fewer bits."""
        return self.largest_contribution_bytes() - round(self._rounded * _LIGHT_SITES_SAVE_BITS / 8)

    def cell_sum_bytes(self, members: int) -> int:
        return self._expected_bytes(self._sum_bits(members), 8 * _CODED_SUM_SHARE * sum(self._values.values()))

    def total_bytes(self, sites: int) -> int:
        return self._expected_bytes(self._sum_bits(sites), self._coded_values_bytes())

    def _sum_bits(self, sites: int) -> float:
        """Sites that gossip have nearly the same changes, so a sum grows with their number and not with its root."""
        return self._bits + math.log2(sites) + self._sum_extra_bits

    def _coded_values_bytes(self) -> float:
        return sum(size * np.dtype(dtype).itemsize * _CODED_SHARE.get(dtype, 1) for dtype, size in self._values.items())

    def _expected_bytes(self, grid_bits: float, values_bytes: float) -> int:
        exact_bytes = values_bytes + self._changes * _EXACT_CHANGE_BYTES
        return round(self.framing_bytes + self._rounded * grid_bits / 8 + exact_bytes)
