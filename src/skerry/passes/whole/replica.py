"""A member's copy of the model, held at the snapshots, and its gradients as blocks."""

import math
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from skerry.formats.whole import WholeSettings
from skerry.learning.floors import Lifted, bearable_share
from skerry.learning.masks import masks_kept, masks_of, size_of
from skerry.learning.resting import RestingInPasses
from skerry.learning.spectral_norms import SpectralNorms
from skerry.merge.align.whole.blocks import Block
from skerry.merge.align.whole.kinds import Kinds
from skerry.passes.whole.norms import Norms
from skerry.tasks.contract import PLAIN, Contract
from skerry.tasks.model import layout_of, tensors_of, to_numpy
from skerry.tasks.projection import constrain
from skerry.tasks.weights import stated_weights
from skerry.tensors.addends import Values
from skerry.tensors.state import State

LARGEST_LOGARITHM = 60.0


class Replica:
    """`model` holds the base, which must be the same at every site.

    `teachers` follow the tensors that they are copies of, and so do a spectral norm's vectors.
    """

    def __init__(
        self,
        model: nn.Module,
        settings: WholeSettings,
        teachers: Mapping[str, str] | None = None,
        resting: RestingInPasses | None = None,
        contract: Contract = PLAIN,
    ) -> None:
        self.model, self._resting, self._contract = model, resting, contract
        self.has_parent = settings.pace.has_parent
        self.norms = Norms(model, resting.trained) if resting else Norms(model)
        self._tensors = tensors = tensors_of(model) | model.state_dict(keep_vars=True)
        embeddings = [each.weight for each in model.modules() if isinstance(each, nn.Embedding | nn.EmbeddingBag)]
        tables = (name for name, tensor in tensors.items() if any(tensor is each for each in embeddings))
        facts = stated_weights(contract, model)
        stated = {name: facts[tensor] for name, tensor in tensors.items() if tensor in facts}
        self.kinds = Kinds(frozenset(tables), frozenset(self.norms.means), frozenset(self.norms.variances), stated)
        self._arrays = self.kinds.base(layout_of(model), lambda name: _array(tensors[name]).copy())
        self.blocks = self.kinds.cut(self._arrays, settings)
        self._teachers, self._spectral = teachers or {}, SpectralNorms(model)
        doubles = (tensors[name] for name in self._arrays if tensors[name].dtype == torch.float64)
        self._exact_masks = [(each, masks_of(each)) for each in doubles]

    def put(self, weights: Iterable[tuple[Block, Values]]) -> None:
        """For the next `load`."""
        for block, values in weights:
            block.put(values, self._arrays)

    def load(self, weights: Iterable[tuple[Block, Values]] = ()) -> None:
        """Through `.data`, since a user's loop may hold a forward pass open. The blocks stay free of constraints."""
        self.put(weights)
        with masks_kept(self._exact_masks):
            for name, values in self._arrays.items():
                held, is_variance = torch.from_numpy(values), name in self.kinds.variances
                self._tensors[name].data.copy_(held.clamp_max(LARGEST_LOGARITHM).exp() if is_variance else held)
        if self._resting:
            self._resting.restore()
        with torch.autocast("cpu", enabled=False), torch.autocast("cuda", enabled=False):
            constrain(self.model)
        self._spectral.refit()
        self.norms.quantizers.refit()
        for copy, original in self._teachers.items():
            self._tensors[copy].data.copy_(self._tensors[original].data)
        torch.clear_autocast_cache()

    def floor_share(self, draw: Callable[[], Any]) -> float | None:
        """That the model can bear at its present weights, on the batch that `draw` gives."""
        matrices = {each.pieces[0].name: each for each in self.blocks if each.kind == "matrix"}
        sizes = (Lifted(self._tensors[name], each.unit(0.0), each.floor) for name, each in matrices.items())
        return bearable_share(self.model, [each for each in sizes if each.size < each.floor], self._contract, draw)

    @contextmanager
    def enlarged(self, factor: float) -> Iterator[None]:
        """Meanwhile the model's matrices are that many times as large."""
        names = {each.pieces[0].name for each in self.blocks if each.kind == "matrix"}
        before = [(self._tensors[name].data, self._tensors[name].data.clone()) for name in names]
        try:
            for tensor, _ in before:
                tensor.mul_(factor)
            torch.clear_autocast_cache()
            yield
        finally:
            for tensor, values in before:
                tensor.copy_(values)
            torch.clear_autocast_cache()

    def moved(self) -> State:
        """The tensors that `load` writes, as the model holds them."""
        return {
            name: to_numpy(self._tensors[name].detach())
            for name in (*self._arrays, *self._teachers, *self._spectral.names, *self.norms.quantizers.names)
        }

    @torch.no_grad()
    def add_gradient(self, sums: dict[str, Tensor], rows: int) -> bool:
        """Empties `.grad` and what `norms` has watched, and adds them for a batch of these rows, if they are sound."""
        gradients = {}
        if self._resting:
            self._resting.drop_gradients()
        for name in self._arrays:
            if (gradient := self._tensors[name].grad) is not None:
                gradients[name], self._tensors[name].grad = gradient.to_dense().float().contiguous(), None
        statistics = self.norms.take()
        if not (gradients and math.isfinite(size_of([*gradients.values(), *statistics.values()]))):
            return False
        for name, gradient in (gradients | statistics).items():
            sums[name] = sums[name].add_(gradient, alpha=rows) if name in sums else gradient.mul_(rows)
        return True

    def as_blocks(self, sums: Mapping[str, Tensor], rows: int) -> Iterator[Values]:
        """The means, one block at a time."""
        arrays = {name: _array(each) for name, each in sums.items()}
        return (block.take(arrays) / np.float32(rows) for block in self.blocks)


def _array(tensor: torch.Tensor) -> Values:
    return tensor.detach().to("cpu", torch.float32).contiguous().numpy()
