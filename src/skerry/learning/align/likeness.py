"""Which of a site's rows give one another away, so that they must be withheld together."""

import math
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import cast

import numpy as np
import numpy.typing as npt
import torch
from torch import Tensor
from torch.utils.data import TensorDataset

from skerry.data.batches import Data, Rows, Table, row_count, take
from skerry.data.nested import leaves

PROBES = 4
MEMORY_PROBES, PROBED_ROWS = 64, 4096  # among the first rows, so that later ones change nothing
LONGEST_MEMORY, MEMORIES_A_SITE = 256, 100
MOST_TURBINES, WIDEST_TABLE = 64, 1024
ALIKE, UNLIKE = 0.5, 0.85  # of the squared distance between rows that lie far apart
MOST_COPIES = 64  # a row that comes more often is a state that recurs, as idling does
MOST_COMPARED_ROWS, COMPARED_BYTES = 2_000_000, 255

Follows = Callable[[int], bool]  # whether the row with this index is the next window after the one before it


def windows(data: Data) -> tuple[int, Follows | None]:
    """How many rows in a row share a reading. Each axis of a row is tried for time, with steps of up to half of it."""

    def overlap(earlier: Tensor, later: Tensor, axis: int, step: int) -> bool:
        shared = earlier.shape[axis] - step
        return earlier.shape == later.shape and earlier.narrow(axis, step, shared).equal(later.narrow(axis, 0, shared))

    def follows(axis: int, step: int, index: int) -> bool:
        with suppress(Exception):
            return overlap(_row(data, index - 1), _row(data, index), axis, step)
        return False

    found = []
    for index in np.linspace(0, row_count(data), PROBES + 2, dtype=int)[1:-1].tolist():
        with suppress(Exception):
            earlier, later = _row(data, index - 1), _row(data, index)
            ways = ((axis, step) for axis, size in enumerate(earlier.shape) for step in range(1, size // 2 + 1))
            if not earlier.equal(later):
                axis, step = next(way for way in ways if overlap(earlier, later, *way))
                found.append((axis, step, math.ceil(earlier.shape[axis] / step)))
    axis, step, window = max(found, key=found.count, default=(0, 0, 1))
    return (window, partial(follows, axis, step)) if found.count((axis, step, window)) > 1 else (1, None)


def memory(data: Data) -> int:
    """After how many rows readings are unlike what they were, as in a log of slow signals. 1 for independent rows.

    A log of several turbines may have a line for each at each time. That is looked for where rows are cheap to read.
    """
    rows = row_count(data)
    longest, probed = min(LONGEST_MEMORY, rows // MEMORIES_A_SITE), min(rows, PROBED_ROWS)
    if longest < 4:
        return 1
    places = torch.from_numpy(np.random.default_rng(0).integers(probed - longest, size=MEMORY_PROBES))
    with suppress(Exception):
        table = None
        if isinstance(data, Table | TensorDataset) and _row(data, 0).numel() <= WIDEST_TABLE:
            table = max(leaves(take(data, torch.arange(probed))), key=Tensor.numel).reshape(probed, -1)

        def readings(lag: int) -> Tensor:
            if table is not None:
                return cast(Tensor, table[places + lag].double().nan_to_num())
            found = [_row(data, place + lag).flatten()[:PROBED_ROWS] for place in places.tolist()]
            return torch.stack(found).double().nan_to_num()

        spread = (first := readings(0)).std(0)

        def distance(lag: int) -> float:
            return float(((readings(lag) - first) / spread)[:, spread > 0].square().clamp_max(9).mean())

        for period in range(1, min(longest // 4, 1 if table is None else MOST_TURBINES) + 1):
            lags = [period << power for power in range((longest // period).bit_length())]
            if distance(period) < (ALIKE if period == 1 else ALIKE**2) * (far := distance(lags[-1])):
                return next(lag for lag in lags if distance(lag) >= UNLIKE * far)
    return 1


def first_copies(data: Data) -> npt.NDArray[np.int64] | None:
    """For each row, the first that equals it, as where rare rows are repeated. None unless the rows are in memory."""
    tensors = (
        (data.features, data.labels) if type(data) is Rows else data.tensors if type(data) is TensorDataset else ()
    )
    if not tensors or (rows := row_count(data)) > MOST_COMPARED_ROWS:
        return None
    keys, random = np.zeros(rows, np.int64), np.random.default_rng(0)
    with suppress(RuntimeError):  # of a tensor that has no plain bytes, such as a sparse one
        for tensor in tensors:
            columns = tensor.detach().cpu().reshape(rows, -1).contiguous().view(torch.uint8).numpy().T
            for column in columns[:: len(columns) // COMPARED_BYTES | 1]:
                keys += column * random.integers(2**62, size=1)
        _, firsts, groups, counts = np.unique(keys, return_index=True, return_inverse=True, return_counts=True)
        return np.where(counts[groups] <= min(MOST_COPIES, rows // MEMORIES_A_SITE), firsts[groups], np.arange(rows))
    return None


def _row(data: Data, index: int) -> Tensor:
    return max((torch.as_tensor(leaf) for leaf in leaves(data[index]) if hasattr(leaf, "shape")), key=Tensor.numel)
