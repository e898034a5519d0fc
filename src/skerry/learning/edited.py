"""Which kept rows the user has since deleted from the files, or changed there. See journal/bug-155-kept-rows.md.

Files lose old rows from their start, as they are rotated. So a row that is missing between rows that are still there
was taken out on purpose. Only `read_rows` with `time=` says where a row stood: its *moment* is its group and its time.
"""

import math

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from skerry.data.batches import Data, unguarded
from skerry.data.file_rows import FileRows
from skerry.validation.reading import Keys


def moments_of(data: Data, indexes: Tensor) -> Tensor:
    """NaN where they are unknown."""
    if isinstance(rows := unguarded(data), FileRows) and rows.summary.has_time:
        return torch.cat([rows.moments(some) for some in torch.split(indexes, 4096)])
    return torch.full((len(indexes), 2), math.nan, dtype=torch.float64)


def are_edited(
    moments: Tensor, ages: Tensor, weights: Tensor, keys: Keys, data: Data, read: Tensor, read_keys: Keys
) -> NDArray[np.bool_]:
    """Of kept rows, each of which stands for its weight of its month. `read` are this month's, with known keys."""
    are_alike = np.isin(read_keys, keys)
    present = set(
        zip(read_keys[are_alike], map(tuple, moments_of(data, read[torch.from_numpy(are_alike)]).tolist()), strict=True)
    )
    (groups, times), months = moments.numpy().T, ages.numpy()
    is_here = np.array([each in present for each in zip(keys, map(tuple, moments.tolist()), strict=True)], bool)
    between, found = np.zeros((2, len(keys)), bool)
    for month, group in set(zip(months[is_here], groups[is_here], strict=True)):
        own = (months == month) & (groups == group)
        between |= own & (times[own & is_here].min() <= times) & (times <= times[own & is_here].max())
    for month in set(months[is_here]):
        own = between & (months == month)
        if weights.numpy()[own] @ (is_here[own] - 0.5) > 0:  # or else only some old rows were put beside this month's
            found |= own & ~is_here
    return np.asarray(found)
