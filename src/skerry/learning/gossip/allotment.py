"""How one exchange's bytes are shared among a model's blocks: most where sites disagree most for each byte."""

from collections.abc import Sequence
from typing import Any

import numpy as np

from skerry.learning.gossip.blocks import Block
from skerry.learning.gossip.power_iteration import Share, rank_bytes, whole_rank

LEAST_DRIFT = 1e-3  # so that a block that seems settled is still looked at


class Allotment:
    """A block whose share is less than one direction saves it up, so every block gets its turn."""

    def __init__(self, blocks: Sequence[Block]) -> None:
        self._costs = np.array([rank_bytes(block) for block in blocks])
        self._most = np.array([whole_rank(block) for block in blocks])
        self._saved = np.random.default_rng(0).random(len(blocks))

    def shares(self, room_bytes: float, drifts: Sequence[float]) -> list[Share]:
        """What a block that is sent whole cannot use goes to the others."""
        wishes = np.clip(drifts, LEAST_DRIFT, 1) / np.sqrt(self._costs)
        full = np.zeros(len(wishes), bool)
        shares = self._most.astype(float)
        while not full.all():
            left_bytes = room_bytes - (self._most * self._costs)[full].sum()
            shares = np.where(full, self._most, wishes * left_bytes / (wishes * self._costs)[~full].sum())
            if not (shares > self._most).any():
                break
            full |= shares > self._most
        ranks, self._saved = np.divmod(self._saved + np.minimum(shares, self._most), 1)
        return [Share(int(rank), round(16 * share)) for rank, share in zip(ranks, shares, strict=True)]

    def state_dict(self) -> dict[str, Any]:
        return {"saved": self._saved.tolist()}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self._saved = np.array(state["saved"])
