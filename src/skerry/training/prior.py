"""Keeps a site's own mix of classes out of the model, by adding it to the outputs in the loss (Menon et al. 2021).

That alone would leave a model that thinks all classes equally likely, which is wrong where most rows everywhere are
"healthy". So sites average their mixes by gossip, and take out only how their own differs from the fleet's. A fleet of
few sites has an uneven mix by chance, and as much of the unevenness as chance explains is taken out as well.
"""

import numpy as np
import torch
from torch import Tensor

from skerry.gossip import coding

BLEND = 0.005  # of the fleet's mix into the site's, so that classes that never meet at one site are still told apart
CHANCE = 2.0  # how many times the unevenness that chance gives on average is put down to chance


class ClassPrior:
    """`means` estimates the fleet's means of: rows of each class, their squares added up, and the square of rows."""

    def __init__(self, label_counts: Tensor, classes: int, sites: int) -> None:
        self._counts = np.zeros(classes, np.float32)
        self._counts[: len(label_counts)] = label_counts.cpu().numpy()
        self._sites = sites
        squares = [self._counts @ self._counts, self._counts.sum() ** 2]
        self.means: coding.Values = np.append(self._counts, squares).astype(np.float32)

    def tell(self, room_bytes: float, random: np.random.Generator) -> bytes:
        return self.means.tobytes() if random.random() * self.means.nbytes < room_bytes else b""

    def hear(self, told: bytes) -> None:
        if told:
            self.means = (self.means + np.abs(coding.floats(told, len(self.means), most=1e37))) / 2

    def shift(self) -> Tensor:
        """What to add to the outputs."""
        counts, (squared_counts, squared_rows) = self.means[:-2].astype(np.float64), self.means[-2:]
        rows, classes = max(counts.sum(), 1), len(counts)
        fleet = (counts + 1 / self._sites) / (rows + classes / self._sites)
        uneven = fleet @ fleet - 1 / classes
        by_chance = max(0, squared_counts - squared_rows * (fleet @ fleet)) / rows**2 / self._sites
        kept = max(0, 1 - CHANCE * by_chance / uneven) if uneven > 0 else 0
        target = fleet**kept / (fleet**kept).sum()
        own = self._counts + (BLEND * self._counts.sum() + 1) * fleet
        return torch.from_numpy(np.log(own / target)).float()
