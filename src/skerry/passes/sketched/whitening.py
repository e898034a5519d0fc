"""Evens out a tensor's gradients before they are sketched, by statistics that cost no bytes in a pass.

As in KL-Shampoo (Lin et al. 2025), each side of a matrix has a covariance, which is measured with the other side
whitened. Only its strongest directions are kept, and the rest is a square for each row or column, as in Adafactor
(Shazeer and Stern 2018). All of it is learned from the totals, whose sum over many passes is the sum of the gradients.
So it needs no rows and no knowledge of the model, and an embedding is a matrix like any other.

Everything works on thin factors: `rows` are vectors along one side. No result depends on the signs or the order of
eigenvectors, so processors that round differently stay together. See journal/step.md.
"""

import math

import numpy as np
import torch
from torch import Tensor

from skerry.formats.align import AlignSettings
from skerry.tensors import rice

TINY = 1e-30
FLOOR = 0.1  # of the mean square, added to each row's and column's
FAINT = 1e-4  # of the total: no direction counts for less, or rounding errors would decide where it points
LONG = 64  # a longer side is whitened no more strongly than one of this length


class Side:
    """A vector's sides have no directions."""

    def __init__(self, length: int, count: int, settings: AlignSettings, random: torch.Generator, like: Tensor) -> None:
        self._settings, self._length, self._steps = settings, length, 0
        self._squares, self._scales = like.new_zeros(length), like.new_ones(length)
        self._basis = torch.linalg.qr(torch.randn(length, min(count, length), generator=random))[0].T.to(like)
        self._energies, self._total = like.new_zeros(len(self._basis)), 0.0  # the total is of all directions
        self._factors = self._strong = torch.ones_like(self._energies)

    def whiten(self, rows: Tensor) -> Tensor:
        return self._times(rows, self._factors) * self._scales

    def transposed(self, rows: Tensor) -> Tensor:
        return self._times(rows * self._scales, self._factors)

    def restore(self, rows: Tensor) -> Tensor:
        """Undoes `whiten`."""
        return self._times(rows / self._scales, 1 / self._factors)

    def unscaled(self, rows: Tensor) -> Tensor:
        return rows / self._scales

    def damp(self, rows: Tensor) -> Tensor:
        """Once more, but only the directions that are so steep that a whitened step would still overshoot."""
        return self._times(rows, self._strong)

    def learn(self, rows: Tensor, other: Tensor) -> Tensor:
        """From a total's `unscaled` factors, this side's first. Gives this side's in the new scales."""
        self._steps, memory, gram = self._steps + 1, self._settings.memory, other @ other.T
        squares = ((gram @ rows) * rows).sum(0).clamp_min(0) / other.shape[1]
        self._squares.lerp_(squares, (1 - memory) / (1 - memory**self._steps))
        self._scales = (self._squares / (self._squares.mean() + TINY) + FLOOR).rsqrt()
        if len(self._basis):
            self._track(self._times(rows, 1 / self._factors), gram)
        return rows * self._scales

    def save(self, least: float) -> bytes:
        """The directions whose energy is at least that many times the rest's. Stronger ones get more bits."""
        level = float(self._level(self._settings.ridge))
        if not (count := int((self._energies > least * level).sum())):
            return b""
        spacing = np.float16(self._settings.saved_spacing * math.sqrt(level / self._total))
        rows = (self._basis * (self._energies[:, None] * self._length / self._total).sqrt())[-count:].cpu().numpy()
        multiples = np.rint(rows * np.sign(rows.sum(axis=1, keepdims=True)) / float(spacing)).astype(np.int64)
        return np.array([count, spacing, self._total], "<f2").tobytes() + rice.encode(*multiples)

    def load(self, saved: bytes) -> None:
        if saved:
            count, spacing, self._total = np.frombuffer(saved, "<f2", 3).tolist()
            rows = torch.from_numpy(np.stack(rice.decode(saved[6:], *[self._length] * int(count)))).to(self._basis)
            rows = torch.cat([rows * spacing / math.sqrt(self._length), self._basis[len(rows) :] * math.sqrt(FAINT)])
            self._fit(rows.double() * math.sqrt(self._total))

    def _times(self, rows: Tensor, factors: Tensor) -> Tensor:
        return torch.addmm(rows, rows @ self._basis.T * (factors - 1), self._basis) if len(factors) else rows

    def _track(self, rows: Tensor, gram: Tensor) -> None:
        """A Nyström approximation of the running covariance, along its last directions. It is continuous in both."""
        kept, basis = self._settings.covariance_memory, self._basis.double()
        self._total = kept * self._total + 1 - kept
        crossed = gram @ rows
        fresh = (self._basis @ rows.T @ crossed).double() / ((rows * crossed).sum() + TINY)
        image = (1 - kept) * fresh + basis * (kept * self._energies[:, None]).clamp_min(FAINT * self._total)
        energies, turn = torch.linalg.eigh(image @ basis.T)
        self._fit((turn * energies.clamp_min(FAINT * self._total).rsqrt()).T @ image)

    def _fit(self, rows: Tensor) -> None:
        """To the covariance `rows.T @ rows`. The strongest direction comes last."""
        energies, turn = torch.linalg.eigh(rows @ rows.T)
        energies = energies.clamp_min(FAINT**3 * self._total)
        self._energies, self._basis = energies.float(), ((turn * energies.rsqrt()).T @ rows).float()
        self._factors, self._strong = (
            (1 + (self._energies - self._level(0)).clamp_min(0) / self._level(ridge)).rsqrt()
            for ridge in (self._settings.ridge, self._settings.steep)
        )

    def _level(self, ridge: float) -> Tensor:
        """The energy of each direction that is not kept, plus that many times the mean of all."""
        rest = (self._total - self._energies.sum()).clamp_min(0) / max(1, self._length - len(self._basis))
        return rest + ridge * (self._total + self._settings.prior * (1 - self._total)) / min(self._length, LONG)
