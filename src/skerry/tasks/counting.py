"""Which rows count towards `least_rows`. A row without a target adds nothing to a sum, and so hides no other."""

import math
from collections.abc import Sequence
from itertools import islice
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from skerry.data.batches import Data, row_count
from skerry.data.nested import rows_in
from skerry.data.usable import counted
from skerry.tasks.objective import Objective, are_known
from skerry.tasks.undo import random_state_kept

BATCH_ROWS = 16
MOST_SPARSE = 0.05  # the share of the targets that a score may leave out with their columns


def share_that_counts(batch: Any, objective: Objective) -> float:
    """Of its rows: those with a known target, or all if the contract does not say where the targets are."""
    if (labels := labels_in(batch, objective)) is None:
        return 1.0
    return int(are_known(labels).any(1).sum()) / len(labels)


def labels_in(batch: Any, objective: Objective) -> Tensor | None:
    """If it has some for each row. Features that are their own targets are no labels."""
    parts = objective.contract.parts(batch)
    if (
        parts is None
        or parts.features is (labels := parts.targets)
        or labels.layout != torch.strided
        or labels.is_nested
    ):
        return None
    return objective.targets(batch) if labels.numel() and labels.shape[:1] == (rows_in(batch),) else None


def hiding_rows(rows: int, data: Data, objective: Objective, least_rows: int) -> int:
    """A site's usable `rows`, unless so many do not count that too few are left: then those."""
    found = read = 0
    with random_state_kept():
        for count, batch in islice(counted(data, BATCH_ROWS), row_count(data) // BATCH_ROWS + 1):
            found, read = found + round(count * share_that_counts(batch, objective)), read + count
            if found >= least_rows:
                return rows
    return max(1, min(rows, found)) if found < read else rows


def sparse_columns(counts: Sequence[float], least_rows: int) -> tuple[NDArray[np.bool_], float]:
    """Each target has sums of its own, so each needs its own `least_rows`. `counts` are their rows.

    Returns the columns to leave out, and the rows of the sparsest that stays. If that would leave out much, all stay.
    """
    rows = np.asarray(counts, float)
    sparse = (rows < least_rows) & (rows[rows < least_rows].sum() <= MOST_SPARSE * rows.sum())
    return sparse, float(rows[~sparse & (rows > 0)].min(initial=math.inf))
