"""The labels of all of a site's rows, as the task's contract gives them."""

import time
from collections.abc import Iterator
from typing import Any, NamedTuple

import torch
from numpy.typing import NDArray
from torch import Tensor

from skerry.data.batches import Data, is_table, row_count, take
from skerry.data.devices import tolerated
from skerry.tasks.defaults import is_from_files
from skerry.tasks.objective import Objective, are_known
from skerry.validation.reading import FIRST_LOOK

READING_S = 30.0  # after which a Dataset's own code is too slow to read all rows
MOST_LABELS, BATCH_ROWS, TABLE_ROWS = 256, 256, 4096
PLAIN = Objective(None)


class Labels(NamedTuple):
    values: NDArray[Any]  # a line for each row, with zeros for one that cannot be used
    are_classes: bool
    known: float = 1.0  # the share of the rows that have a target


def stated_labels(data: Data, objective: Objective = PLAIN) -> Labels | None:
    """None where `read_rows` has them, and for targets that are unknown, many, of any length or slow to read."""
    if is_from_files(data) and not objective.contract.has_split:
        return None
    rows, began_s, values, are_whole, unknown = row_count(data), time.monotonic(), None, False, 0
    with tolerated():
        for some in torch.split(torch.arange(rows), TABLE_ROWS if is_table(data) else BATCH_ROWS):
            if time.monotonic() - began_s > READING_S * max(FIRST_LOOK, int(some[0]) / rows) and not is_table(data):
                return None
            for indexes, lines in _read(data, objective, some):
                if lines.shape[1] > MOST_LABELS:
                    return None
                values = torch.zeros(rows, lines.shape[1]) if values is None else values
                are_whole, unknown = not lines.is_floating_point(), unknown + int((~are_known(lines).any(1)).sum())
                values[indexes] = lines.float().nan_to_num(0, 0, 0).reshape(len(indexes), values.shape[1])
        return None if values is None else Labels(values.numpy(), are_whole, 1 - unknown / rows)
    return None


def _read(data: Data, objective: Objective, indexes: Tensor) -> Iterator[tuple[Tensor, Tensor]]:
    """A batch does not say which rows it has left out, so it is then read in parts."""
    if (batch := take(data, indexes)) is None:
        return
    if (parts := objective.parts(batch)).targets is parts.features:  # as for an autoencoder
        return
    if len(targets := parts.targets) == len(indexes):
        yield indexes, targets.reshape(len(indexes), -1)
    elif len(indexes) > 1:
        for some in indexes.chunk(16):
            yield from _read(data, objective, some)
