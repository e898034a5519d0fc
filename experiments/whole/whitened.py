"""A step that gains on some models and loses on others, and would double a state. See journal/short-visits.md."""

import numpy as np

from skerry.whole.blocks import spread
from skerry.whole.steps import TINY, Muon, orthogonal


class WhitenedMuon(Muon):
    """Muon between two whitenings, by covariances of rows and columns that are estimated as in KL-Shampoo."""

    ridge, every = 0.03, 10

    def __init__(self, block, settings):
        super().__init__(block, settings)
        self._covariances, self._whiteners = [np.eye(side, dtype=np.float32) for side in block.shape], []

    def _direction(self, total):
        if not self._whiteners or self.steps % self.every == 0:
            self._whiteners = list(map(self._inverse_root, self._covariances))
        left, right = self._whiteners
        for covariance, side in zip(self._covariances, (total @ right, (left @ total).T), strict=True):
            side = side / (spread(side) + TINY)
            covariance += (1 - self.settings.memory) * (side @ side.T / side.shape[1] - covariance)
        return left @ orthogonal(left @ self._with_momentum(total) @ right) @ right

    def _inverse_root(self, covariance):
        energies, directions = np.linalg.eigh(covariance.astype(np.float64))
        energies = energies.clip(0) / (energies.mean() + TINY) + self.ridge
        return np.asarray(directions / np.sqrt(energies) @ directions.T, np.float32)
