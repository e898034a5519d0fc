"""Both sites send all of their weights in float32. Sketches beat it at equal bytes: journal/sketch.md.

To try it, put it in place of `mixer.SketchMethod`, and plan rounds of over 4 bytes for each weight.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np

from skerry.formats.gossip import GossipPlan
from skerry.learning import coding
from skerry.learning.coding import Values
from skerry.learning.gossip.blocks import Block, Difference
from skerry.learning.gossip.drift import Drift
from skerry.learning.gossip.sketch import Mix, Turns
from skerry.planning.gossip import GREETING_BYTES


class WholeMethod:
    def __init__(self, plan: GossipPlan, blocks: Sequence[Block], drift: Drift) -> None:
        self._blocks, self._drift = blocks, drift
        self.statistics_bytes = GREETING_BYTES / 4

    def lead(self, seed: int, room_bytes: float, mix: Mix) -> Turns:
        ours = self._values()
        self._mix(mix, (yield ours.tobytes()), ours)

    def follow(self, seed: int, opening: bytes, mix: Mix) -> Turns:
        ours = self._values()
        self._mix(mix, opening, ours)
        yield ours.tobytes()

    def state_dict(self) -> dict[str, Any]:
        return {}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        """The method keeps nothing between exchanges."""

    def _values(self) -> Values:
        return np.concatenate([block.values().ravel() for block in self._blocks])

    def _mix(self, mix: Mix, theirs: bytes, ours: Values) -> None:
        parts = coding.split(coding.floats(theirs, len(ours)) - ours, [(b.rows, b.columns) for b in self._blocks])
        mix([Difference(block, None, part, np.ones(1)) for block, part in zip(self._blocks, parts, strict=True)])
        for estimate, part in zip(self._drift.estimates, parts, strict=True):
            estimate.note(coding.typical(part), 1)
