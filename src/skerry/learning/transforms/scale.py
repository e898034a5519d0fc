"""Sizes each tensor's step against its initial weights, so that one rate fits any model."""

import math
from collections.abc import Iterable, Mapping

from torch import Tensor

from skerry.formats.roles import Weights
from skerry.formats.whole import WholeSettings
from skerry.learning.floors import Lifted
from skerry.learning.masks import masks_of
from skerry.learning.transforms.step import Step
from skerry.tensors.cutting import as_matrix

LEAST_DEPTH = 3
FLOOR = 0.3  # over the root of a matrix's inputs: see `learning.floors`


class Scale:
    def __init__(self, factors: Mapping[Tensor, float]) -> None:
        self._factors = factors

    def apply(self, step: Step) -> None:
        for update in step.updates:
            update.size *= self._factors.get(update.weight, 1.0)


class InitialScale:
    """A matrix goes by the spectral norm of a random one of its size and spread, masks aside.

    A bias or gain gets a small scale, or a site would soon bend it to its own classes.
    """

    def __init__(
        self, weights: Iterable[Tensor], matrices: int, vector_scale: float, stated: Mapping[Tensor, Weights]
    ) -> None:
        self.floor_share = 1.0
        self._depth = math.sqrt(max(matrices, LEAST_DEPTH))
        self._sizes = dict[Tensor, tuple[float, float, float]]()  # the tensor's own, its floor, and the factor on those
        for weight in weights:
            facts = stated.get(weight, Weights())
            if weight.ndim < 2 or facts.role == "values":
                self._sizes[weight] = facts.rate * vector_scale, 0.0, math.sqrt(weight.numel())
                continue
            outputs, inputs = len(weight), weight[0].numel()
            if weight.squeeze().ndim > 2:
                outputs, inputs = as_matrix(tuple(weight.shape), WholeSettings(), facts.role)
            floor = FLOOR / math.sqrt(inputs)
            self._sizes[weight] = (
                facts.rate * _spread(weight),
                facts.rate * floor,
                math.sqrt(outputs) + math.sqrt(inputs),
            )

    @property
    def lifted(self) -> list[Lifted]:
        return [Lifted(weight, size, floor) for weight, (size, floor, _) in self._sizes.items() if size < floor]

    def apply(self, step: Step) -> None:
        for update in step.updates:
            size, floor, factor = self._sizes[update.weight]
            update.size *= max(size, self.floor_share * floor) * factor / self._depth


def _spread(weight: Tensor) -> float:
    values = weight.detach() if (masks := masks_of(weight)) is None else weight.detach()[~masks]
    return float(values.float().square().mean().sqrt()) if values.numel() else 0.0
