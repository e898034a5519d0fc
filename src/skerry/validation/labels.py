"""The labels of all of a site's rows, where only the task's contract can say which those are."""

import time
from collections.abc import Iterator
from typing import Any, NamedTuple

import torch
from numpy.typing import NDArray
from torch import Tensor

from skerry.data.batches import Data, row_count, take
from skerry.data.devices import tolerated
from skerry.tasks.objective import Objective, are_known
from skerry.validation.reading import FIRST_LOOK

READING_S = 30.0  # after which a Dataset's own code is too slow to read all rows
MOST_LABELS, BATCH_ROWS = 256, 256


class Labels(NamedTuple):
    values: NDArray[Any]  # a line for each row, with zeros for one that cannot be used
    are_classes: bool
    known: float = 1.0  # the share of the rows that have a target


def stated_labels(data: Data, objective: Objective) -> Labels | None:
    """None without a `split`, and for targets that are many, differ in length or are slow to read."""
    if not (objective.kind and objective.contract.has_split):
        return None
    rows, began_s, values, unknown = row_count(data), time.monotonic(), None, 0
    with tolerated():
        for some in torch.split(torch.arange(rows), BATCH_ROWS):
            if time.monotonic() - began_s > READING_S * max(FIRST_LOOK, int(some[0]) / rows):
                return None
            for indexes, lines in _read(data, objective, some):
                if lines.shape[1] > MOST_LABELS:
                    return None
                values = torch.zeros(rows, lines.shape[1]) if values is None else values
                unknown += int((~are_known(lines).any(1)).sum())
                values[indexes] = lines.float().nan_to_num(0, 0, 0).reshape(len(indexes), values.shape[1])
        return None if values is None else Labels(values.numpy(), objective.kind == "classes", 1 - unknown / rows)
    return None


def _read(data: Data, objective: Objective, indexes: Tensor) -> Iterator[tuple[Tensor, Tensor]]:
    """A batch does not say which rows it has left out, so it is then read in parts."""
    if (batch := take(data, indexes)) is None:
        return
    if len(targets := objective.targets(batch)) == len(indexes):
        yield indexes, targets.reshape(len(indexes), -1)
    elif len(indexes) > 1:
        for some in indexes.chunk(16):
            yield from _read(data, objective, some)
