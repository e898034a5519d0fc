"""How one exchange's bytes are shared among a model's blocks: most where sites disagree most for each byte."""

from collections.abc import Sequence

import numpy as np

from skerry.gossip.blocks import Block
from skerry.gossip.sketch import Share, rank_bytes, whole_rank

PREFERENCE = 1.0
COST = 0.5


class Allotment:
    """A block whose share is less than one direction saves it up, so every block gets its turn."""

    def __init__(self, blocks: Sequence[Block]) -> None:
        self._costs = np.array([rank_bytes(block) for block in blocks])
        self._most = np.array([whole_rank(block) for block in blocks])
        self.saved = np.random.default_rng(0).random(len(blocks))

    def shares(self, room_bytes: float, drifts: Sequence[float]) -> list[Share]:
        """`drifts` are the blocks' gaps, as shares of how far they have moved."""
        wishes = np.clip(drifts, 1e-3, 1) ** PREFERENCE / self._costs**COST
        full = np.zeros(len(wishes), bool)
        shares = self._most.astype(float)
        while not full.all():
            left_bytes = room_bytes - (self._most * self._costs)[full].sum()
            shares = np.where(full, self._most, wishes * left_bytes / (wishes * self._costs)[~full].sum())
            if not (shares > self._most).any():
                break
            full |= shares > self._most
        ranks, self.saved = np.divmod(self.saved + np.minimum(shares, self._most), 1)
        return [Share(int(rank), round(16 * share)) for rank, share in zip(ranks, shares, strict=True)]
