"""Other steps for a matrix, which `pooled` switches on by names that begin with `_`. With none, it is plain Muon."""

import numpy as np
import torch
from msgspec.structs import replace

from experiments.visits.blocks import orthogonal as quickly_orthogonal
from skerry.merge.align.whole import steps
from skerry.merge.align.whole.blocks import spread
from skerry.merge.align.whole.steps import TINY

X = {}


def unit(matrix):
    return matrix / (spread(matrix) + TINY)


def root(matrix, power):
    """Of its singular values."""
    if matrix.shape[0] > matrix.shape[1]:
        return root(matrix.T, power).T
    matrix = unit(matrix)
    energies, turn = np.linalg.eigh(matrix @ matrix.T)
    return unit(turn * np.maximum(energies, 1e-7 * energies[-1]) ** ((power - 1) / 2) @ turn.T @ matrix)


def orthogonal(matrix):
    return quickly_orthogonal(torch.from_numpy(matrix)[None])[0].numpy()


class Variant(steps.Muon):
    def __init__(self, block, settings):
        super().__init__(block, settings)
        self._covariances = [np.eye(side, dtype=np.float32) for side in block.shape]
        self._whiteners, self._totals = [each.copy() for each in self._covariances], []
        self._end = "" if block.fineness == 1 else "last" if block.number else "first"

    @property
    def steep(self):
        if X.get("cs"):  # shape by the whitening's covariance
            inputs = self._covariances[1]
            return np.linalg.cholesky(inputs + 1e-4 * np.eye(len(inputs))).T.astype(np.float32)
        return np.vstack(self._totals) if X.get("curv") and self._totals else self.state["momentum"]

    def step(self, weights, total, pace):
        end, progress = self._end, X["progress"]
        if "b1" in X:  # the momentum goes from b0 to b1
            self.settings = replace(self.settings, momentum=X["b0"] + (X["b1"] - X["b0"]) * progress)
        total = root(total, X["pre"]) if "pre" in X else unit(total) if X.get("unit") else total
        momentum, power = self._with_momentum(total), X.get(end[:1] + "root", X.get("root"))
        if X.get("w") and X.get("wend") != (2 if end else 1):  # 1 whitens only the ends, and 2 all others
            step = self._whitened(momentum, total)
        else:
            step = orthogonal(momentum) if power is None else root(momentum, power)
        if X.get("nor"):
            step = step / (np.sqrt(np.vecdot(step, step))[:, None] + TINY)
        rate = pace.rate ** X.get("fall", 1) * self.settings.rate * X.get(end, 1)
        self.stride = rate * (self.settings.end_share if end else 1) * float(self.block.units[0, 0])
        weights *= 1 - pace.decay * X.get(end[:1] + "dec", 1) - (progress < 0.1 and not end) * X.get("fade", 0) / 65
        weights -= self.stride * unit(step)
        self._totals = [*self._totals[-5:], unit(total)]

    def _whitened(self, momentum, total):
        """On both sides as in KL-Shampoo if `w` is 1, and else on that of the inputs."""
        left, right = self._whiteners
        for at, side in ({0: total @ right, 1: (left @ total).T} if X["w"] == 1 else {1: total.T}).items():
            self._covariances[at] += 0.05 * (unit(side) @ unit(side).T / side.shape[1] - self._covariances[at])
            if self.steps % 10 == 0:
                energies, turn = np.linalg.eigh(self._covariances[at])
                gains = (energies.clip(0) / energies.mean() + X.get("ridge", 1)) ** -X.get("pow", 0.5)
                self._whiteners[at] = turn * gains @ turn.T
        left, right = self._whiteners
        return left @ orthogonal(left @ momentum @ right) @ right
