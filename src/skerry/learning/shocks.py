"""Clips the gradient of a loop's batch if that holds a far value, as a task's recipe clips every gradient.

One cell of 999999 would otherwise throw plain SGD off, and leave Adam with squares that stop it for the rest of the
run. The loop gets its rows as they are, and no other batch is touched. See journal/rows-as-they-are.md.
"""

from collections import deque
from collections.abc import Iterable
from typing import Any

import numpy as np
import torch
from torch import Tensor

REMEMBERED_STEPS, LONGEST = 32, 8.0  # a gradient may be so many times as long as a quarter of the last ones
FIRST_LENGTH = 1.0  # where there are none yet


class Shocks:
    def __init__(self) -> None:
        self.is_due = False  # the current batch holds a far value, or one whose gradient it adds to
        self._lengths = deque[float](maxlen=REMEMBERED_STEPS)  # empty until one has, so that sound sites pay nothing

    def before_step(self, parameters: Iterable[Tensor]) -> None:
        if not (self.is_due or self._lengths):
            return
        gradients = [each.grad for each in parameters if each.grad is not None]
        values = (each.coalesce().values() if each.is_sparse else each for each in gradients)
        length = float(np.linalg.norm([float(torch.linalg.vector_norm(each, dtype=torch.float64)) for each in values]))
        allowed = LONGEST * float(np.quantile(self._lengths, 0.25)) if self._lengths else FIRST_LENGTH
        if self.is_due and allowed < length < np.inf:
            for gradient in gradients:
                gradient.mul_(allowed / length)
            length = allowed
        self._lengths.extend([length] * (0 < length < np.inf))

    def state_dict(self) -> dict[str, Any]:
        return {"lengths": list(self._lengths)}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self._lengths = deque(state["lengths"], REMEMBERED_STEPS)
