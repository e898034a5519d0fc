"""Keeps the ranges of torch's quantisers in step with the weights that the passes move.

An observer follows only its own site's batches, and the average's ranges would clip all that the passes add. So those
of weights are found anew from the weights, and those of activations are the fleet's, as BatchNorm's statistics are.
"""

from collections.abc import Iterator
from functools import partial
from typing import Any, NamedTuple

import torch
from torch import Tensor, nn
from torch.utils.hooks import RemovableHandle

from skerry.tasks.model import layout_of
from skerry.tasks.observers import WEIGHTS, quantizers_in

NOTCHES = 16  # a member tells how far off a bound is in such parts of the range, since a batch's extreme is a reading
MOST_WIDER, MOST_NARROWER = 1.0, 0.25  # of the range, at each end
LEAST_WIDTH = 1e-6

Seen = dict[str, list[Tensor]]  # by the name of a bound: how far it was too high for each batch, in ranges


class _Quantizer(NamedTuple):
    path: str
    module: Any
    layer: Any  # if it quantises that one's weight
    zero_point: Tensor | None  # the average's, if no correction can move it

    @property
    def bounds(self) -> dict[str, Tensor]:
        names = "activation_post_process.min_val", "activation_post_process.max_val"
        return {f"{self.path}.{name}": self.module.get_buffer(name) for name in names}

    @property
    def width(self) -> Tensor:
        low, high = self.bounds.values()
        return (high - low).clamp_min(LEAST_WIDTH)


class Quantizers:
    """Build it while the model holds the average's buffers. One whose observer is off keeps its range."""

    def __init__(self, model: nn.Module) -> None:
        self._all = list(_live(model))
        self._pooled = {name: each for each in self._all if each.layer is None for name in each.bounds}
        self.pooled = list(self._pooled)  # the names of the activations' bounds
        self.names = [name for each in self._all for name in (*each.bounds, f"{each.path}.scale")]
        self.names += [f"{each.path}.zero_point" for each in self._all if each.zero_point is None]
        self._seen: Seen = {}

    def watch(self) -> list[RemovableHandle]:
        self._seen.clear()
        activations = (each for each in self._all if each.layer is None)
        return [each.module.register_forward_pre_hook(partial(_see, self._seen, each)) for each in activations]

    def take(self) -> dict[str, Tensor]:
        """Over the batches since the last call: how far each bound is too high, in `width`s."""
        return {name: torch.stack(self._seen.pop(name)).mean() for name in list(self._seen)}

    def width(self, name: str) -> Tensor:
        return self._pooled[name].width

    @torch.no_grad()
    def refit(self) -> None:
        """Once the weights and the `pooled` bounds are loaded."""
        for each in self._all:
            (low, high), observer = each.bounds.values(), each.module.activation_post_process
            if each.layer is not None:
                rows = _quantised_weight(each.layer).movedim(each.module.ch_axis, 0).reshape(low.numel(), -1)
                low.data.copy_(rows.amin(1).view_as(low))
                high.data.copy_(rows.amax(1).view_as(high))
            high.data.clamp_(min=low)  # rounding may have crossed them
            if each.zero_point is None:
                scale, zero_point = observer.calculate_qparams()
                each.module.scale.data.copy_(scale)
                each.module.zero_point.data.copy_(zero_point)
                continue
            levels = torch.stack([observer.quant_min - each.zero_point, observer.quant_max - each.zero_point])
            steps = (torch.stack([low, high]).view(2, -1) / levels).nan_to_num(0, 0, 0)
            each.module.scale.data.copy_(steps.amax(0).maximum(observer.eps))


def _live(model: nn.Module) -> Iterator[_Quantizer]:
    layout = layout_of(model)
    if layout.structure and layout.structure.has_quantizers is not True:
        return
    names = {spec.name for spec in layout.tensors}
    for path, module in quantizers_in(model).items():
        parent, _, role = path.rpartition(".")
        layer = model.get_submodule(parent) if role == WEIGHTS else None
        moves = f"{path}.zero_point" in (layout.zero_points or ())
        found = _Quantizer(path, module, layer, None if moves else module.zero_point.clone())
        fits = all(name in names and bound.numel() == module.scale.numel() for name, bound in found.bounds.items())
        is_usual = not module.zero_point.is_floating_point() and (layer is not None or module.scale.numel() == 1)
        if fits and is_usual and module.observer_enabled.any():
            yield found


def _quantised_weight(layer: Any) -> Tensor:
    """A layer that is fused with a BatchNorm takes in its gains first."""
    weight: Tensor = layer.weight
    if (norm := getattr(layer, "bn", None)) is not None:
        weight = weight * (norm.weight / (norm.running_var + norm.eps).sqrt()).view(-1, *[1] * (weight.ndim - 1))
    return weight


def _see(seen: Seen, quantizer: _Quantizer, _: nn.Module, arguments: tuple[Tensor, ...]) -> None:
    if torch.is_grad_enabled() and arguments and (values := arguments[0].detach()).numel():
        for (name, bound), extreme, outwards in zip(quantizer.bounds.items(), values.aminmax(), (-1, 1), strict=True):
            lack = (outwards * (extreme - bound) / quantizer.width).nan_to_num(0).clamp(-MOST_NARROWER, MOST_WIDER)
            seen.setdefault(name, []).append(-outwards * (lack * NOTCHES).ceil() / NOTCHES)
