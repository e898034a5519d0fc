"""Keeps torch's `spectral_norm` a bound while the weights move and the layer is in eval mode.

Its vectors follow the weights only in training mode, and by each site's own history. Held still, they let the weights
grow freely in all other directions. So they are found anew from the weights, by the same steps at every site.
Contributions must all have the same vectors, so there the weights are fitted to those instead.
"""

from collections.abc import Callable, Iterator
from functools import partial
from typing import NamedTuple

import torch
from torch import Tensor, nn
from torch.nn.functional import normalize
from torch.nn.utils.parametrizations import _SpectralNorm
from torch.nn.utils.parametrize import ParametrizationList
from torch.nn.utils.spectral_norm import SpectralNorm

from skerry.tasks.model import layout_of

ITERATIONS = 64


class _Layer(NamedTuple):
    matrix_of: Callable[[], Tensor]
    left: Tensor
    right: Tensor
    weight: Tensor | None  # unless another parametrization comes first
    axis: int  # of its rows


class SpectralNorms:
    """Of the layers that train. `names` are those of their vectors."""

    def __init__(self, model: nn.Module) -> None:
        self._layers = list(_layers(model))
        vectors, tensors = (
            {id(each) for x in self._layers for each in (x.left, x.right)},
            model.state_dict(keep_vars=True),
        )
        self.names = [spec.name for spec in layout_of(model).tensors if id(tensors.get(spec.name)) in vectors]

    @torch.no_grad()
    def refit(self) -> None:
        for matrix_of, left, right, *_ in self._layers:
            with torch.autocast(left.device.type, enabled=False):
                matrix = matrix_of().float()
                u = torch.randn(len(left), generator=torch.Generator().manual_seed(0), device="cpu").to(matrix)
                for _ in range(ITERATIONS):
                    u = normalize(matrix @ (v := normalize(u @ matrix, dim=0)), dim=0)
            left.data.copy_(u)
            right.data.copy_(v)

    @torch.no_grad()
    def bind(self) -> None:
        """Lets no direction gain more than that of the vectors. That also holds for an average of such weights."""
        for _, left, right, weight, axis in self._layers:
            if weight is not None and all(each.isfinite().all() for each in (weight, left, right)):
                rows = weight.data.movedim(axis, 0)
                rows.copy_(_bound(*(each.cpu().double() for each in (rows.flatten(1), left, right))).view(rows.shape))


def _bound(matrix: Tensor, left: Tensor, right: Tensor) -> Tensor:
    """A like matrix whose first singular vectors are those. The rest shrinks as it would beside its own vectors."""
    gain, u, v = (left @ matrix @ right).abs(), normalize(left, dim=0), normalize(right, dim=0)
    rest = matrix - u.outer(u @ matrix)
    rest -= (rest @ v).outer(v)
    if (norm := torch.linalg.matrix_norm(rest, 2)) > gain:
        rest *= gain / norm
    return rest.addr((u @ matrix @ v) * u, v)


def _layers(model: nn.Module) -> Iterator[_Layer]:
    """In both of torch's forms."""
    for module in model.modules():
        if isinstance(module, ParametrizationList) and any(each.requires_grad for each in module.parameters()):
            for place, step in enumerate(module):
                if isinstance(step, _SpectralNorm) and hasattr(step, "_u"):
                    vectors = step.get_buffer("_u"), step.get_buffer("_v")
                    own = None if place else next(module.parameters(recurse=False), None)
                    yield _Layer(partial(_parametrized, module, place), *vectors, own, step.dim)
        for hook in module._forward_pre_hooks.values():
            if isinstance(hook, SpectralNorm) and (weight := getattr(module, f"{hook.name}_orig")).requires_grad:
                vectors = module.get_buffer(f"{hook.name}_u"), module.get_buffer(f"{hook.name}_v")
                yield _Layer(partial(hook.reshape_weight_to_matrix, weight), *vectors, weight, hook.dim)


def _parametrized(steps: ParametrizationList, place: int) -> Tensor:
    """The matrix that the step at that place is given."""
    weights: list[Tensor] = list(steps.parameters(recurse=False))
    for step in list(steps)[:place]:
        weights = [step(*weights)]
    norm = steps[place]
    assert isinstance(norm, _SpectralNorm)
    return norm._reshape_weight_to_matrix(weights[0])
