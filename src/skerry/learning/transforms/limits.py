"""Two guards against steps that are far longer than the fleet's typical one."""

from collections.abc import Callable
from typing import Annotated, Any

import msgspec
import numpy as np

from skerry.learning import coding
from skerry.learning.transforms.normalise import MEMORY_STEPS, OUTLIER
from skerry.learning.transforms.step import Step

MeanSquare = Annotated[float, msgspec.Meta(ge=0, le=OUTLIER**2)]


class Clip:
    def __init__(self, longest: float) -> None:
        self._longest = longest

    def apply(self, step: Step) -> None:
        for update in step.updates:
            update.size *= self._longest / max(step.length, self._longest)


class SlowWhenUneven:
    """Lowers the rate while the mean square of the fleet's step lengths is above `calm`.

    Where most gradients are tiny and a few are huge, their mean norm is too small a yardstick, and full steps keep
    undoing what has been learned. Sites with one class each are the usual case.
    """

    def __init__(self, state: Callable[[], dict[str, Any]], calm: float) -> None:
        self._state, self._calm = state, calm

    def apply(self, step: Step) -> None:
        self._state()["spikes"] = self._spikes + (min(step.length, OUTLIER) ** 2 - self._spikes) / MEMORY_STEPS
        step.rate = step.rate * self._calm / max(self._spikes, self._calm)

    def encode(self, room_bytes: float, random: np.random.Generator) -> bytes:
        return msgspec.msgpack.encode(self._spikes)

    def merge(self, encoded: bytes, pull: float) -> None:
        theirs: float = coding.decode(encoded, MeanSquare)
        self._state()["spikes"] = (self._spikes + theirs) / 2

    @property
    def _spikes(self) -> float:
        return float(self._state().get("spikes", 1.0))
