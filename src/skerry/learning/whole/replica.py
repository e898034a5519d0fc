"""A member's copy of the model, held at the snapshots, and its gradients as blocks."""

from collections.abc import Iterable, Mapping

import numpy as np
import torch
from torch import nn

from skerry.learning.whole.norms import Norms
from skerry.tasks.model import layout_of, tensors_of
from skerry.tensors.addends import Values
from skerry.whole.blocks import Block, cut

LEAST_VARIANCE, LARGEST_LOGARITHM = 1e-12, 60.0


class Replica:
    """`model` holds the base, which must be the same at every site. Frozen weights and other buffers never change."""

    def __init__(self, model: nn.Module, side: int) -> None:
        self.norms = norms = Norms(model)
        tensors, statistics = tensors_of(model) | model.state_dict(keep_vars=True), norms.means | norms.variances
        specs = [spec for spec in layout_of(model).tensors if spec.trainable or spec.name in statistics]
        self._tensors = {spec.name: tensors[spec.name] for spec in specs}
        self._arrays = {name: _array(tensor).copy() for name, tensor in self._tensors.items()}
        for name in norms.variances & self._arrays.keys():
            self._arrays[name] = _logarithm(self._arrays[name])
        embeddings = [each.weight for each in model.modules() if isinstance(each, nn.Embedding | nn.EmbeddingBag)]
        tables = {name for name, tensor in self._tensors.items() if any(tensor is each for each in embeddings)}
        self.blocks = cut(self._arrays, side, tables, statistics)

    def load(self, weights: Iterable[tuple[Block, Values]]) -> None:
        """Through `.data`, since a user's loop may hold a forward pass open."""
        names = set()
        for block, values in weights:
            block.put(values, self._arrays)
            names |= {piece.name for piece in block.pieces}
        for name in names:
            held, is_variance = torch.from_numpy(self._arrays[name]), name in self.norms.variances
            self._tensors[name].data.copy_(held.clamp_max(LARGEST_LOGARITHM).exp() if is_variance else held)
        torch.clear_autocast_cache()

    def take_gradients(self, batches: int = 1) -> list[Values]:
        """Of each block, as the mean over that many batches. It empties `.grad`, and what `norms` has watched."""
        gradients: Mapping[str, Values] = {
            name: _array(tensor.grad.to_dense().div_(batches))
            for name, tensor in self._tensors.items()
            if tensor.grad is not None
        } | {name: _array(errors) for name, errors in self.norms.take().items()}
        for tensor in self._tensors.values():
            tensor.grad = None
        return [block.take(gradients) for block in self.blocks]


def _array(tensor: torch.Tensor) -> Values:
    return tensor.detach().to("cpu", torch.float32).contiguous().numpy()


def _logarithm(variances: Values) -> Values:
    """To about 1e-7, by operations that every processor rounds alike, since it is part of the base."""
    roots = np.maximum(variances, LEAST_VARIANCE).astype(np.float64)
    for _ in range(16):
        roots = np.sqrt(roots)
    return np.asarray((roots - 1 / roots) * 2**15, np.float32)
