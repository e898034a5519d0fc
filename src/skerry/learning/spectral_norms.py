"""Keeps torch's `spectral_norm` a bound while the weights move and the layer is in eval mode.

Its vectors follow the weights only in training mode, and by each site's own history. Held still, they let the weights
grow freely in all other directions. So they are found anew from the weights, by the same steps at every site.
"""

from collections.abc import Callable, Iterator
from functools import partial

import torch
from torch import Tensor, nn
from torch.nn.functional import normalize
from torch.nn.utils.parametrizations import _SpectralNorm
from torch.nn.utils.parametrize import ParametrizationList
from torch.nn.utils.spectral_norm import SpectralNorm

from skerry.tasks.model import layout_of

ITERATIONS = 64


class SpectralNorms:
    """Of the layers that train. `names` are those of their vectors."""

    def __init__(self, model: nn.Module) -> None:
        self._layers = list(_layers(model))
        vectors, tensors = {id(each) for _, *pair in self._layers for each in pair}, model.state_dict(keep_vars=True)
        self.names = [spec.name for spec in layout_of(model).tensors if id(tensors.get(spec.name)) in vectors]

    @torch.no_grad()
    def refit(self) -> None:
        for matrix_of, left, right in self._layers:
            with torch.autocast(left.device.type, enabled=False):
                matrix = matrix_of().float()
                u = torch.randn(len(left), generator=torch.Generator().manual_seed(0), device="cpu").to(matrix)
                for _ in range(ITERATIONS):
                    u = normalize(matrix @ (v := normalize(u @ matrix, dim=0)), dim=0)
            left.data.copy_(u)
            right.data.copy_(v)


def _layers(model: nn.Module) -> Iterator[tuple[Callable[[], Tensor], Tensor, Tensor]]:
    """Each one's matrix and vectors, in both of torch's forms."""
    for module in model.modules():
        if isinstance(module, ParametrizationList) and any(each.requires_grad for each in module.parameters()):
            for place, step in enumerate(module):
                if isinstance(step, _SpectralNorm) and hasattr(step, "_u"):
                    yield partial(_parametrized, module, place), step.get_buffer("_u"), step.get_buffer("_v")
        for hook in module._forward_pre_hooks.values():
            if isinstance(hook, SpectralNorm) and (weight := getattr(module, f"{hook.name}_orig")).requires_grad:
                vectors = module.get_buffer(f"{hook.name}_u"), module.get_buffer(f"{hook.name}_v")
                yield partial(hook.reshape_weight_to_matrix, weight), *vectors


def _parametrized(steps: ParametrizationList, place: int) -> Tensor:
    """The matrix that the step at that place is given."""
    weights: list[Tensor] = list(steps.parameters(recurse=False))
    for step in list(steps)[:place]:
        weights = [step(*weights)]
    norm = steps[place]
    assert isinstance(norm, _SpectralNorm)
    return norm._reshape_weight_to_matrix(weights[0])
