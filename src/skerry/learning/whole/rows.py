"""The rows that a member takes its gradients on."""

import itertools
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
import torch
from torch import Tensor

from skerry.data.batches import Data, in_order, row_count, shuffled, take
from skerry.errors import BadInput


def labels_of(data: Data) -> Tensor:
    labels = torch.cat([batch[-1] for batch in in_order(data, 1 << 16)])
    if labels.is_floating_point() or labels.shape != (row_count(data),) or labels.min() < 0:
        raise BadInput("Balanced accuracy needs one class for each row. Choose another metric.")
    return labels


def batches(data: Data, size: int, seed: Sequence[int], chances: Tensor | None) -> Iterator[Any]:
    """Each row in turn, or else drawn with these chances."""
    if chances is None:
        return shuffled(data, size, seed)
    random, ends = np.random.default_rng(seed), chances.double().cumsum(0)
    draws = (torch.from_numpy(random.random(size)) * ends[-1] for _ in itertools.count())
    return (take(data, torch.searchsorted(ends, each)) for each in draws)
