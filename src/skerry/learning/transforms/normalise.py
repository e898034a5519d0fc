"""Divides each tensor's gradient by the fleet's mean gradient norm for that tensor.

So one rate fits any scale of loss, and a site with little to learn still takes small steps.
"""

import math
from collections.abc import Callable, Sequence
from typing import Literal

import numpy as np
import torch
from torch import Tensor

from skerry.learning import coding
from skerry.learning.transforms.step import StateOf, Step

MEMORY_STEPS = 400
OUTLIER = 30.0  # one gradient counts towards the mean norm as no more than this many typical ones
NEGLIGIBLE = 1e-5  # against the largest gradient: rounding noise, as in a bias before a norm

Trust = Literal["sound", "unproven", "faulty"]  # only a sound site's norms count, and a faulty one takes its peers'


class Normalise:
    def __init__(self, weights: Sequence[Tensor], state_of: StateOf, trust: Callable[[], Trust]) -> None:
        self._weights, self._state_of, self._trust = weights, state_of, trust

    def apply(self, step: Step) -> None:
        norms = torch.tensor([update.square for update in step.updates]).sqrt().tolist()
        means = [self._note(update.weight, norm) for update, norm in zip(step.updates, norms, strict=True)]
        least = max(NEGLIGIBLE * max(means), coding.TINY)
        means = [max(mean, least) for mean in means]
        for update, mean in zip(step.updates, means, strict=True):
            update.size /= mean
        step.length = math.hypot(*(n / mean for n, mean in zip(norms, means, strict=True))) / math.sqrt(len(means))

    def encode(self, room_bytes: float, random: np.random.Generator) -> bytes:
        norms = np.array([self._state_of(weight).get("norm", 0.0) for weight in self._weights], np.float32)
        return (norms * (self._trust() == "sound")).tobytes()

    def merge(self, encoded: bytes, pull: float) -> None:
        for weight, norm in zip(self._weights, coding.floats(encoded, len(self._weights)).tolist(), strict=True):
            if norm > 0:
                state = self._state_of(weight)
                state["norm"] = norm if self._trust() == "faulty" else ((state.get("norm") or norm) + norm) / 2

    def _note(self, weight: Tensor, norm: float) -> float:
        state = self._state_of(weight)
        mean: float = state.get("norm", 0.0)
        mean += (min(norm, OUTLIER * mean or norm) - mean) / min(state["steps"], MEMORY_STEPS)
        state["norm"] = mean
        return mean
