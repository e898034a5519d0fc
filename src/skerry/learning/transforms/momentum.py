"""Steps along a running mean of the site's recent steps.

The few steepest directions that the preconditioner misses would otherwise swing from side to side. Those swings fill
the gradient's norm, and so shorten the step in every other direction.
"""

import torch

from skerry.learning.transforms.step import StateOf, Step


class Momentum:
    def __init__(self, state_of: StateOf, memory: float) -> None:
        self._state_of, self._memory = state_of, memory

    def apply(self, step: Step) -> None:
        for update in step.updates:
            state = self._state_of(update.weight)
            mean = state["momentum"].float() if "momentum" in state else torch.zeros_like(update.direction)
            state["momentum"] = mean.mul_(self._memory).add_(update.direction, alpha=(1 - self._memory) * update.size)
            update.direction, update.size = mean, 1.0
