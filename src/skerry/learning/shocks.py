"""Clips the gradient of a batch that holds a far value, before any optimizer sees it.

Optimizers divide their steps by the mean size of past gradients. A few spikes would fill that mean, and all other
batches would then move nothing. The rows stay as they are, and no other batch is touched. See journal/huge-spikes.md.
"""

from collections import deque
from collections.abc import Iterable
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from skerry.tasks.conversion import scalers_of

REMEMBERED_STEPS, LONGEST = 32, 8.0  # a gradient may be so many times as long as a quarter of the last unclipped ones
FIRST_LIMIT, GROWTH = 1.0, 1.02  # until there is one. It grows with each step, since a loss may have any scale


class Shocks:
    def __init__(self, model: nn.Module) -> None:
        self._scalers = scalers_of(model)
        self.is_due = False  # the next step has a far target. The first layers know of far features
        self._lengths = deque[float](maxlen=REMEMBERED_STEPS)
        self._first_limit = 0.0  # until a batch is due, so that sound sites pay nothing

    def before_step(self, parameters: Iterable[Tensor]) -> None:
        is_due, self.is_due = any([self.is_due, *(each.has_met_far() for each in self._scalers)]), False
        if not (is_due or self._first_limit):
            return
        gradients = [each.grad for each in parameters if each.grad is not None]
        values = (each.coalesce().values() if each.is_sparse else each for each in gradients)
        length = float(np.linalg.norm([float(torch.linalg.vector_norm(each, dtype=torch.float64)) for each in values]))
        if not self._lengths:
            self._first_limit = GROWTH * self._first_limit or FIRST_LIMIT
        allowed = LONGEST * float(np.quantile(self._lengths, 0.25)) if self._lengths else self._first_limit
        if is_due and allowed < length < np.inf:
            for gradient in gradients:
                gradient.mul_(allowed / length)
        elif 0 < length < np.inf:
            self._lengths.append(length)

    def state_dict(self) -> dict[str, Any]:
        return {"lengths": list(self._lengths), "first_limit": self._first_limit}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self._lengths, self._first_limit = deque(state["lengths"], REMEMBERED_STEPS), state["first_limit"]
