"""Low-rank sketches of gradients that add up over sites, with one sum for each step.

As in PowerSGD (Vogels et al. 2019), a site keeps what a pass did not carry in a remainder, and adds its next gradient
to it. A pass carries each matrix's remainder along a few left and a few right directions. The fleet's total along the
right ones gives the next left ones, and the other way round, so the directions follow what is still unsent, and are a
function of the last total alone.
"""

import heapq
import math
from collections.abc import Sequence
from dataclasses import dataclass

import torch
from torch import Tensor

from skerry.passes.sketched.whitening import TINY, Side

JITTER = 0.01  # of a total's size, added at random before it becomes a basis, so that the basis has full rank

Shape = tuple[int, int]


@dataclass(frozen=True)
class Whole:
    """The sketch of a vector or a small matrix: all of its values."""

    shape: Shape

    @property
    def sizes(self) -> list[int]:
        return [self.shape[0] * self.shape[1]]

    def project(self, matrix: Tensor, rows: Side, columns: Side) -> list[Tensor]:
        return [columns.whiten(rows.whiten(matrix.T).T).flatten()]

    def factors(self, parts: Sequence[Tensor]) -> tuple[Tensor, Tensor]:
        matrix = parts[0].view(self.shape)
        identity = torch.eye(min(self.shape), device=matrix.device)
        return (identity, matrix) if self.shape[0] < self.shape[1] else (matrix.T, identity)


@dataclass(frozen=True)
class LowRank:
    """Each of the two has orthonormal rows."""

    left: Tensor
    right: Tensor

    @property
    def sizes(self) -> list[int]:
        return [self.left.numel(), self.right.numel()]

    def project(self, matrix: Tensor, rows: Side, columns: Side) -> list[Tensor]:
        """Of the whitened matrix, which is never formed."""
        along_right = rows.whiten(columns.transposed(self.right) @ matrix.T)
        along_left = columns.whiten(rows.transposed(self.left) @ matrix)
        along_left = torch.addmm(along_left, self.left @ along_right.T, self.right, alpha=-1)
        return [along_right.flatten(), along_left.flatten()]

    def factors(self, parts: Sequence[Tensor]) -> tuple[Tensor, Tensor]:
        """The matrix that these values stand for is the first, transposed, times the second."""
        along_right, along_left = parts[0].view_as(self.left), parts[1].view_as(self.right)
        return torch.cat([along_right, self.left]), torch.cat([self.right, along_left])


Sketch = Whole | LowRank


class Directions:
    """Where one tensor's next sketch looks."""

    def __init__(self, shape: Shape, seed: int, device: torch.device) -> None:
        self._shape, self._device, self._random = shape, device, torch.Generator().manual_seed(seed)
        self._totals = [torch.zeros(0, side) for side in shape]

    def sketch(self, rank: int) -> Sketch:
        if rank >= full_rank(self._shape):
            return Whole(self._shape)
        return LowRank(*(self._basis(total[:rank], rank) for total in self._totals))

    def follow(self, parts: Sequence[Tensor]) -> None:
        if len(parts) == len(self._shape):
            self._totals = [part.cpu().view(-1, side) for part, side in zip(parts, self._shape, strict=True)]

    def _basis(self, total: Tensor, rank: int) -> Tensor:
        """Orthonormal, with the signs that Gram-Schmidt would give. Rows that the total lacks are random."""
        rows = JITTER * (torch.rand(rank, total.shape[1], generator=self._random).double() - 0.5)
        rows[: len(total)] += total / (total.double().square().mean().sqrt() + TINY)
        columns, triangle = torch.linalg.qr(rows.T)
        basis: Tensor = (columns * triangle.diagonal().sign()).T
        return basis.to(self._device, torch.float32)


def full_rank(shape: Shape) -> int:
    """The rank at which a tensor goes whole, since a sketch would be no smaller."""
    return -(-shape[0] * shape[1] // sum(shape))


class RankScheduler:
    """Shares out the values of each pass by stride scheduling, so a tensor's mean rank may be a fraction."""

    def __init__(self, shapes: Sequence[Shape], values: int) -> None:
        self._shapes, self._values, self._due = shapes, values, [0.0] * len(shapes)

    def ranks(self, worths: Sequence[float]) -> list[int]:
        """Over many passes, they are in proportion to the worths, as far as tensors have room."""
        ranks, room = [0] * len(worths), self._values
        queue, total = sorted(zip(self._due, range(len(worths)), strict=True)), math.fsum(worths)
        while queue:
            due, index = heapq.heappop(queue)
            rows, columns = self._shapes[index]
            values = min(rows + columns, rows * columns - ranks[index] * (rows + columns))
            if 0 < values <= room:
                ranks[index], room, self._due[index] = ranks[index] + 1, room - values, due + total / worths[index]
                heapq.heappush(queue, (self._due[index], index))
        unfilled = zip(self._due, ranks, self._shapes, strict=True)
        now = min((due for due, rank, shape in unfilled if rank < full_rank(shape)), default=max(self._due))
        self._due = [max(0.0, due - now) for due in self._due]
        return ranks
