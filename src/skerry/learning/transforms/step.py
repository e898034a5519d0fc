"""One step of the default optimizer, as it passes along the chain of transforms."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Protocol

from torch import Tensor

StateOf = Callable[[Tensor], dict[str, Any]]  # gives a weight's entry in the optimizer's state, which checkpoints hold


@dataclass(slots=True)
class Update:
    """The weight's core will move against `direction`, by the step's rate times `size`."""

    weight: Tensor
    direction: Tensor  # begins as the core's gradient, which is finite; see `Transform`
    square: float  # the product of the gradient and the direction
    size: float = 1.0


@dataclass(slots=True)
class Step:
    updates: list[Update]
    rate: float
    progress: float  # of the run
    fleet_labels: float  # how many class labels all sites have together; infinite if that is not known
    length: float = 1.0  # against a typical step of the fleet


class Transform(Protocol):
    """A transform that is also a `SharedStatistic` takes part in gossip's exchanges.

    A transform before `Momentum` may change a direction in place. After it, the direction is the momentum's own state.
    """

    def apply(self, step: Step) -> None: ...
