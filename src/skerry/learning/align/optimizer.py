"""The step that every site takes on one tensor, given the fleet's sketched gradient.

It is RMSProp in coordinates that damp the few directions along which recent gradients were largest, as Shampoo does.
Those are learned from the totals, and cost no bytes. There is no momentum: the sites' remainders already delay each
gradient, and adding more delay does harm.
"""

import torch
from torch import Tensor

from skerry.learning.align.settings import AlignSettings
from skerry.learning.align.sketch import TINY, Shape

DIRECTIONS = 24  # that are damped, on each side of a matrix
PROBES = 4  # random sums of each gradient's rows or columns that go into their covariance
REFRESH_STEPS = 8
COVARIANCE_MEMORY = 0.95


class Optimizer:
    def __init__(self, shape: Shape, settings: AlignSettings, seed: int, device: torch.device) -> None:
        self._settings, self._steps = settings, 0
        self._squares = torch.zeros(shape, device=device)
        self._momentum: Tensor | None = None
        is_matrix, random = min(shape) > 1, torch.Generator().manual_seed(seed)
        self._sides = [_Side(side, settings.damping, random, device) for side in shape] if is_matrix else []

    def direction(self, gradient: Tensor, share_sent: float) -> Tensor:
        """The step's values are of size 1 or less. It overwrites the gradient, of which that share was sent."""
        self._steps, memory = self._steps + 1, self._settings.memory
        for side, view in zip(self._sides, (gradient, gradient.T), strict=False):
            side.observe(view, is_due=self._steps < REFRESH_STEPS or self._steps % REFRESH_STEPS == 0)
        self._damp(gradient)
        share = (1 - memory) / (1 - memory**self._steps)
        self._squares.mul_(1 - share).addcmul_(gradient, gradient, value=share)
        if self._sides and (fresh := 1 / (share_sent * self._settings.delay + TINY)) < 1:
            self._momentum = gradient.clone() if self._momentum is None else self._momentum.lerp_(gradient, fresh)
            gradient.copy_(self._momentum)
        else:
            self._momentum = None
        gradient.mul_((self._squares + (self._settings.floor * self._squares.mean() + TINY)).rsqrt_())
        return self._damp(gradient)

    def _damp(self, matrix: Tensor) -> Tensor:
        if self._sides:
            left, right = (side.damped for side in self._sides)
            matrix.addmm_(left.T, left @ matrix, alpha=-1).addmm_(matrix @ right.T, right, alpha=-1)
        return matrix


class _Side:
    """The covariance of a gradient's columns, by frequent directions (Liberty 2013).

    That subtracts the first eigenvalue that it drops from all that it keeps. So its result is continuous even where two
    eigenvalues cross, and processors that round differently stay together.
    """

    def __init__(self, length: int, damping: float, random: torch.Generator, device: torch.device) -> None:
        self._damping, self._random = damping, random
        self._factor = self.damped = torch.zeros(0, length, device=device)  # the damping is 1 less its Gram matrix
        self._samples: list[Tensor] = []

    def observe(self, gradient: Tensor, *, is_due: bool) -> None:
        probes = torch.rand(PROBES, gradient.shape[1], generator=self._random) - 0.5
        sample = probes.to(gradient) @ gradient.T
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
