"""Low-rank sketches of gradients that add up over sites, with one sum for each step.

As in PowerSGD (Vogels et al. 2019), a site keeps what a pass did not carry in a remainder, and adds its next gradient
to it. A pass carries each matrix's remainder along a few left and a few right directions. The fleet's total along the
right ones gives the next left ones, and the other way round, so the directions follow what is still unsent, and are a
function of the last total alone.
"""

import math
from abc import ABC, abstractmethod

import torch
from torch import Tensor

JITTER = 0.01  # of a total's size, added at random before it becomes a basis, so that the basis has full rank
KEPT = 0.97  # of a remainder, from one pass to the next
TINY = 1e-30


class Sketch(ABC):
    """One tensor's part of each pass, of `size` values."""

    size: int

    def __init__(self, shape: tuple[int, ...], device: torch.device) -> None:
        self.remainder = torch.zeros(shape, device=device)

    @abstractmethod
    def take(self) -> Tensor:
        """Remove this pass's values from the remainder."""

    @abstractmethod
    def expand(self, total: Tensor) -> Tensor:
        """The gradient that the fleet's values stand for. Moves on to the next pass."""


class Window(Sketch):
    """A run of the values themselves, which moves on in each pass. It may be all of them."""

    def __init__(self, shape: tuple[int, ...], size: int, device: torch.device) -> None:
        super().__init__(shape, device)
        self.size, self._places = size, torch.arange(size, device=device)

    def take(self) -> Tensor:
        values = self.remainder.view(-1)[self._places]
        self.remainder.view(-1)[self._places] = 0
        return values

    def expand(self, total: Tensor) -> Tensor:
        gradient = torch.zeros_like(self.remainder)
        gradient.view(-1)[self._places] = total
        self._places = (self._places + self.size) % gradient.numel()
        return gradient


class LowRank(Sketch):
    def __init__(self, shape: tuple[int, ...], rank: int, seed: int, device: torch.device) -> None:
        rows, columns = shape[0], math.prod(shape[1:])
        super().__init__((rows, columns), device)
        self.size, self._rank = rank * (rows + columns), rank
        self._random = torch.Generator().manual_seed(seed)
        self._left, self._right = (self._basis(torch.zeros(each, rank, device=device)) for each in (rows, columns))

    def take(self) -> Tensor:
        along_right = self.remainder @ self._right
        self.remainder.addmm_(along_right, self._right.T, alpha=-1)
        along_left = self._left.T @ self.remainder
        self.remainder.addmm_(self._left, along_left, alpha=-1, beta=1).mul_(KEPT)
        return torch.cat([along_right.T.flatten(), along_left.flatten()])

    def expand(self, total: Tensor) -> Tensor:
        sizes = [self._left.numel(), self._right.numel()]
        along_right, along_left = (part.view(self._rank, -1).T for part in torch.split(total, sizes))
        gradient = torch.cat([along_right, self._left], 1) @ torch.cat([self._right, along_left], 1).T
        self._left, self._right = self._basis(along_right), self._basis(along_left)
        return gradient

    def _basis(self, columns: Tensor) -> Tensor:
        """Orthonormal, by a Cholesky factor, which has no signs to choose."""
        spread = columns.cpu().double()
        jitter = torch.rand(spread.shape, generator=self._random, dtype=torch.float64) - 0.5
        spread = spread / (spread.square().mean().sqrt() + TINY) + JITTER * jitter
        factor = torch.linalg.cholesky(spread.T @ spread, upper=True)
        basis: Tensor = torch.linalg.solve_triangular(factor, spread, upper=True, left=False)
        return basis.to(columns)


def sketches_for(shapes: list[tuple[int, ...]], values: int, seed: int, device: torch.device) -> list[Sketch]:
    """About that many values in all: one rank for every matrix, and up to a tenth for the vectors."""
    sides = [(shape[0], math.prod(shape[1:])) if len(shape) > 1 else (math.prod(shape), 1) for shape in shapes]
    vectors = sum(m * n for m, n in sides if min(m, n) == 1)
    matrices = [(m, n) for m, n in sides if min(m, n) > 1]
    share = min(1.0, max(0.1 * values, values - sum(m * n for m, n in matrices)) / max(vectors, 1))
    rank, room = 1, values - share * vectors
    while any(rank * (m + n) < m * n for m, n in matrices) and (
        sum(min((rank + 1) * (m + n), m * n) for m, n in matrices) <= room
    ):
        rank += 1
    return [
        LowRank(shape, rank, seed + index, device)
        if rank * (m + n) < m * n
        else Window(shape, m * n if min(m, n) > 1 else math.ceil(share * m * n), device)
        for index, (shape, (m, n)) in enumerate(zip(shapes, sides, strict=True))
    ]
