"""A share of a site's rows, copied so that the rest can be freed."""

import math
from typing import Any, cast

import torch
from torch.utils.data import TensorDataset

from skerry.data.batches import Data, Rows, row_count, take
from skerry.data.nested import copied
from skerry.data.skipping import Guarded

FEWEST_ROWS = 512  # that a site keeps, if it has them


def kept_rows(rows: int, share: float) -> int:
    return min(rows, max(FEWEST_ROWS, math.ceil(share * rows)))


def sample_of(data: Data, share: float) -> Data:
    """Drawn at random, since a stride could beat with a log's period. The rows keep their order."""
    if (kept := kept_rows(rows := row_count(data), share)) == rows:
        return data
    indexes = torch.randperm(rows, generator=torch.Generator().manual_seed(rows))[:kept].sort().values
    if not isinstance(data, Guarded):
        parts = take(data, indexes)
        return Rows(*parts) if len(parts) == 2 else Guarded(TensorDataset(*parts), "a sample of rows", None, bool)
    if data.take_all:
        copies: Data = TensorDataset(*data.take_all(indexes))
    else:
        found = (_read(data, index) for index in indexes.tolist())
        copies = cast(Data, [copied(row) for row in found if not isinstance(row, Exception)])
    sample = Guarded(copies, data.place, data.collate, data.takes_gaps)
    sample.outside = data.outside
    return sample


def _read(data: Data, index: int) -> Any:
    """Training skips a row that cannot be read."""
    try:
        return data[index]
    except Exception as error:
        return error
