"""Sizes each tensor's step against its initial weights, so that one rate fits any model."""

import math
from collections.abc import Iterable, Mapping

from torch import Tensor

from skerry.learning.masks import masks_of
from skerry.learning.transforms.step import Step

LEAST_DEPTH = 3


class Scale:
    def __init__(self, factors: Mapping[Tensor, float]) -> None:
        self._factors = factors

    def apply(self, step: Step) -> None:
        for update in step.updates:
            update.size *= self._factors.get(update.weight, 1.0)


def initial_scales(weights: Iterable[Tensor], matrices: int, vector_scale: float) -> dict[Tensor, float]:
    """A bias or gain gets a small scale, or a site would soon bend it to its own classes."""
    depth = math.sqrt(max(matrices, LEAST_DEPTH))
    return {w: (_spectral_norm(w) if w.ndim > 1 else vector_scale * math.sqrt(w.numel())) / depth for w in weights}


def _spectral_norm(weight: Tensor) -> float:
    """Of a random matrix of this size and spread, masks aside. A matrix that starts at zero gets a usual spread."""
    outputs, inputs = len(weight), weight[0].numel()
    values = weight.detach() if (masks := masks_of(weight)) is None else weight.detach()[~masks]
    typical = max(float(values.float().square().mean().sqrt()) if values.numel() else 0.0, 0.3 / math.sqrt(inputs))
    return typical * (math.sqrt(outputs) + math.sqrt(inputs))
