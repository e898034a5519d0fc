"""The rows that a member takes its gradients on."""

import itertools
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
import torch
from torch import Tensor

from skerry.data.batches import MOST_CLASSES, Data, in_order, row_count, take
from skerry.data.sifting import Drawn, shuffled_draws
from skerry.errors import BadInput
from skerry.tasks.objective import Objective


def labels_of(data: Data, objective: Objective) -> Tensor:
    """-1 for a row that cannot be used, or that has no class."""

    def read(indexes: Tensor) -> Tensor:
        if (batch := take(data, indexes)) is None:
            return torch.full_like(indexes, -1)
        if (labels := objective.targets(batch)).is_floating_point() or labels.ndim != 1 or len(labels) > len(indexes):
            raise BadInput("Balanced accuracy needs one class for each row. Choose another metric.")
        labels = labels.long().masked_fill((labels.long() < 0) | (labels.long() >= MOST_CLASSES), -1)
        return labels if len(labels) == len(indexes) else torch.cat([*map(read, indexes.chunk(16))])

    next(in_order(data, 1))  # which raises if no row can be read
    return torch.cat([*map(read, torch.split(torch.arange(row_count(data)), 4096))])


def draws(data: Data, size: int, seed: Sequence[int], chances: Tensor | None) -> Iterator[tuple[Drawn, Any]]:
    """Each row in turn, or else drawn with these chances."""
    if chances is None:
        return shuffled_draws(data, size, seed)
    random, ends = np.random.default_rng(seed), chances.double().cumsum(0)
    points = (torch.from_numpy(random.random(size)) * ends[-1] for _ in itertools.count())
    return ((drawn := Drawn.of(data, torch.searchsorted(ends, each)), drawn.batch) for each in points)


def batches(data: Data, size: int, seed: Sequence[int], chances: Tensor | None) -> Iterator[Any]:
    return (batch for _, batch in draws(data, size, seed, chances))
