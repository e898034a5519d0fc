"""The step that every site takes on one tensor, given the fleet's sketched gradient.

It is Adafactor (Shazeer and Stern 2018), in coordinates that damp the few directions along which recent gradients were
largest, as Shampoo does. Those are learned from the totals, and cost no bytes. All of this works on the gradient's two
thin factors. A sketch of low rank gets no momentum: the sites' remainders delay each gradient enough already.
"""

import torch
from torch import Tensor

from skerry.learning.align.settings import AlignSettings
from skerry.learning.align.sketch import TINY, Shape

DIRECTIONS = 24  # that are damped, on each side of a matrix
PROBES = 4  # random sums of each gradient's rows or columns that go into their covariance
REFRESH_STEPS = 8
COVARIANCE_MEMORY = 0.95
FLOOR = 0.01  # of the mean square, added to each row's and column's


class Optimizer:
    def __init__(self, shape: Shape, settings: AlignSettings, seed: int, device: torch.device) -> None:
        self._settings, self._steps = settings, 0
        self._squares = [torch.zeros(side, device=device) for side in shape]  # means over each row, and each column
        self._momentum: Tensor | None = None
        is_matrix, random = min(shape) > 1, torch.Generator().manual_seed(seed)
        self._sides = [_Side(side, settings.damping, random, device) for side in shape] if is_matrix else []

    def direction(self, left: Tensor, right: Tensor, share_sent: float) -> Tensor:
        """For the gradient `left.T @ right`, of which that share was sent. The step's values are of size 1 or less."""
        self._steps, memory = self._steps + 1, self._settings.memory
        for side, factors in zip(self._sides, ((left, right), (right, left)), strict=False):
            side.observe(*factors, is_due=self._steps < REFRESH_STEPS or self._steps % REFRESH_STEPS == 0)
        left, right = self._damp(left, right)
        for squares, own, other in zip(self._squares, (left, right), (right, left), strict=True):
            now = ((other @ other.T @ own) * own).sum(0).clamp_min(0) / other.shape[1]
            squares.lerp_(now, (1 - memory) / (1 - memory**self._steps))
        (rows, columns), mean = self._squares, self._squares[0].mean() + TINY
        left, right = self._damp(left * (rows + FLOOR * mean).rsqrt(), right * (columns / mean + FLOOR).rsqrt())
        if not self._sides or share_sent * self._settings.delay <= 1:
            self._momentum = None
            return left.T @ right
        step, fresh = left.T @ right, 1 / (share_sent * self._settings.delay)
        self._momentum = step if self._momentum is None else self._momentum.lerp_(step, fresh)
        return self._momentum.clone()

    def _damp(self, *factors: Tensor) -> list[Tensor]:
        pairs = zip(factors, (side.damped for side in self._sides), strict=False)
        return [torch.addmm(factor, factor @ damped.T, damped, alpha=-1) for factor, damped in pairs] or list(factors)


class _Side:
    """The covariance of a gradient's columns, by frequent directions (Liberty 2013).

    That subtracts the first eigenvalue that it drops from all that it keeps. So its result is continuous even where two
    eigenvalues cross, and processors that round differently stay together.
    """

    def __init__(self, length: int, damping: float, random: torch.Generator, device: torch.device) -> None:
        self._damping, self._random = damping, random
        self._factor = self.damped = torch.zeros(0, length, device=device)  # the damping is 1 less its Gram matrix
        self._samples: list[Tensor] = []

    def observe(self, own: Tensor, other: Tensor, *, is_due: bool) -> None:
        probes = torch.rand(PROBES, other.shape[1], generator=self._random) - 0.5
        sample = probes.to(other) @ other.T @ own
        self._samples.append(sample / (sample.norm() + TINY))
        if is_due:
            self._refresh()

    def _refresh(self) -> None:
        kept = COVARIANCE_MEMORY ** len(self._samples)
        fresh = torch.cat(self._samples) * ((1 - kept) / len(self._samples)) ** 0.5
        rows, self._samples = torch.cat([self._factor * kept**0.5, fresh]).double(), []
        energies, turn = torch.linalg.eigh((rows @ rows.T).cpu())
        dropped = energies[-DIRECTIONS - 1].clamp_min(0) if len(energies) > DIRECTIONS else 0
        energies, turn = energies[-DIRECTIONS:].clamp_min(1e-12), turn[:, -DIRECTIONS:]
        shrunk = (energies - dropped).clamp_min(0)
        damping = 1 - (1 + shrunk / (shrunk.sum() * self._damping + TINY)) ** -0.25
        self._factor, self.damped = (
            ((turn * (part / energies).sqrt()).T.to(rows.device) @ rows).float() for part in (shrunk, damping)
        )
