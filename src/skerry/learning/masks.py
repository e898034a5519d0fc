"""The masked entries of a model's weights, which `tensors.masks` finds, and sizes that leave them out."""

import math
from collections.abc import Collection, Iterable, Iterator
from contextlib import contextmanager

import torch
from torch import Tensor

from skerry.tasks.model import to_numpy
from skerry.tensors.masks import masks_in

MOST_GROWTH = 10.0  # of the weights' norm, by what a task's code writes into them


def size_of(tensors: Iterable[Tensor]) -> float:
    return float(torch.nn.utils.get_total_norm([tensor.detach() for tensor in tensors]))


def masks_of(values: Tensor) -> Tensor | None:
    masks = masks_in(to_numpy(values.detach())) if values.is_floating_point() else None
    return None if masks is None else torch.from_numpy(masks).to(values.device)


def blanked(values: Tensor, masks: Tensor | None) -> Tensor:
    """With 0 for each mask. It is `values` itself if there are none."""
    return values if masks is None else values.masked_fill(masks.to(values.device), 0)


@contextmanager
def masks_kept(masked: Iterable[tuple[Tensor, Tensor | None]]) -> Iterator[None]:
    """Undoes what is done to the masks of these tensors, as by a decay that would wear them away."""
    held = [(values.data, masks, values.data[masks]) for values, masks in masked if masks is not None]
    yield
    for values, masks, before in held:
        values[masks] = before


class Norm:
    """Of the floats among some weights, without their masks. By default those are the ones that they have now."""

    def __init__(self, weights: Collection[Tensor], masks: Iterable[Tensor | None] | None = None) -> None:
        pairs = zip(weights, map(masks_of, weights) if masks is None else masks, strict=True)
        self._masked = [(weight, masks) for weight, masks in pairs if weight.is_floating_point()]

    @torch.no_grad()
    def __call__(self) -> float:
        """NaN if a mask has become NaN."""
        if any(masks is not None and weight.isnan().any() for weight, masks in self._masked):
            return math.nan
        rest = (blanked(weight, masks) for weight, masks in self._masked)
        norms = [torch.linalg.vector_norm(w, dtype=torch.promote_types(w.dtype, torch.float32)) for w in rest]
        return math.hypot(*map(float, norms))
