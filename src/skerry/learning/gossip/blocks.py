"""A model's weights as the matrices that gossip works on, wherever they live and whatever their type."""

from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager, nullcontext
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor, nn

from skerry.learning.coding import Values
from skerry.learning.core import Core
from skerry.learning.masks import blanked, masks_of

Keeper = Callable[[Tensor], AbstractContextManager[object]]  # undoes what may not happen to a weight


class Block:
    """The core of one weight as a matrix with a row for each output, or many small weights as a single row.

    Build it while they hold their initial values. Their masks then read as 0, and no move reaches them.
    """

    def __init__(self, weights: Sequence[Tensor], core: Core, rows: int = 1, kept: Keeper = nullcontext) -> None:
        self._weights, self._core, self.rows, self._kept = weights, core, rows, kept
        self._masks = [None if (masks := masks_of(w)) is None else core.of(w, masks) for w in weights]
        self.size = sum(tensor.numel() for tensor in self.tensors)
        self.columns = self.size // rows

    @property
    def tensors(self) -> list[Tensor]:
        """New views each time, because a step may give a weight other memory by assigning to its `data`."""
        return [self._core.of(weight) for weight in self._weights]

    def matrix(self) -> Tensor:
        parts = [tensor.reshape(self.rows, -1).float() for tensor in map(blanked, self.tensors, self._masks)]
        return parts[0] if len(parts) == 1 else torch.cat(parts, 1)

    def values(self) -> Values:
        return self.matrix().cpu().numpy()

    def across(self, probes: Values) -> Values:
        return _times(probes, self.matrix().T)

    def along(self, lefts: Values) -> Values:
        return _times(lefts, self.matrix())

    def add_product(self, left: Values | None, right: Values) -> None:
        matrix = self.matrix()
        if matrix.data_ptr() == self.tensors[0].data_ptr():
            with self._kept(self._weights[0]):
                add_product(matrix, left, right)
        else:
            self.add(add_product(torch.zeros_like(matrix), left, right), 1)

    def add(self, move: Tensor, times: float) -> None:
        tensors = self.tensors
        parts = torch.split(move.reshape(-1), [tensor.numel() for tensor in tensors])
        for weight, tensor, part, masks in zip(self._weights, tensors, parts, self._masks, strict=True):
            with self._kept(weight):
                tensor.add_(blanked(part.view(tensor.shape), masks), alpha=times)


class Difference(NamedTuple):
    """`left`, transposed, times `right`. Without `left`, just `right`."""

    block: Block
    left: Values | None
    right: Values
    regularity: Values  # for each direction, from 0 to 1: how sure it is to come up again in the next rounds


def blocks_of(model: nn.Module, core: Core, kept: Keeper = nullcontext) -> list[Block]:
    """The core of every trained weight, once. The rest, frozen weights and buffers are left to the merge."""
    shapes = {p: core.of(p).shape for p in model.parameters() if p.requires_grad and p.numel()}
    blocks = [Block([weight], core, shape[0], kept) for weight, shape in shapes.items() if _is_matrix(shape)]
    small = [weight for weight, shape in shapes.items() if not _is_matrix(shape)]
    return [*blocks, Block(small, core, 1, kept)] if small else blocks


def _is_matrix(shape: Sequence[int]) -> bool:
    return len(shape) > 1 and shape[0] > 1 and int(np.prod(shape[1:])) > 1


def add_product(matrix: Tensor, left: Values | None, right: Values) -> Tensor:
    """In place. No `left` stands for the identity."""
    rights = torch.from_numpy(right).to(matrix)
    return matrix.add_(rights) if left is None else matrix.addmm_(torch.from_numpy(left).to(matrix).T, rights)


def _times(left: Values, matrix: Tensor) -> Values:
    """A GPU may be set to multiply float32 in TF32, whose errors can exceed the differences between sites."""
    matrix = matrix.double() if matrix.is_cuda else matrix
    with torch.autocast(matrix.device.type, enabled=False):
        return (torch.from_numpy(left).to(matrix) @ matrix).float().cpu().numpy()
