"""What a site knows of how far it is from its peers.

The *gap* is the typical difference from a peer, which every exchange measures on the way. The *drift* is the gap as a
share of how far the weights have travelled from the start: near 0 for sites that learn together, and 1.4 for two that
have nothing in common.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import torch

from skerry.learning.gossip.blocks import Block

CALM, HIGH = 0.7, 1.0
ALARMING, SETTLED_PROGRESS = 0.8, 0.25
LOOK_EVERY = 8  # exchanges between looks at how far the weights have travelled
SMALLEST_GUESS = 0.01  # of one block's gap, against the largest
MEMORY = 0.6  # the weight of an estimate's past against its latest exchange


@dataclass
class Estimate:
    """What a site remembers of one block from its exchanges."""

    gap: float = 0.0  # the typical difference from a peer, in one value
    found: float = 0.5  # the gap along a sketch's basis, against what it would be if the basis held all of it

    def note(self, gap: float, found: float) -> None:
        self.gap = self.gap**MEMORY * gap ** (1 - MEMORY) if self.gap else gap
        self.found = self.found**MEMORY * min(max(found, 0.05), 2) ** (1 - MEMORY)


class Drift:
    """Build it while the blocks hold the initial weights."""

    def __init__(self, blocks: Sequence[Block]) -> None:
        self._blocks = blocks
        self.initial = {block: block.matrix().to(torch.bfloat16) for block in blocks}  # rough, but the same everywhere
        self.estimates = [Estimate() for _ in blocks]
        self._initial_length = math.hypot(*(float(torch.linalg.vector_norm(block.matrix())) for block in blocks))
        self._travelled = [0.0] * len(blocks)  # in one value

    def look(self, exchanges: int = 0) -> None:
        """Measure the distance travelled, if that is due after so many exchanges."""
        if exchanges < LOOK_EVERY or exchanges % LOOK_EVERY == 0:
            changes = (block.matrix().to(torch.bfloat16) - initial for block, initial in self.initial.items())
            self._travelled = [float(torch.linalg.vector_norm(c.float())) / math.sqrt(c.numel()) for c in changes]

    def expected_gaps(self) -> list[float]:
        """By block. Before a block's first exchange, a peer may be anywhere within reach of the start."""
        gaps = [estimate.gap or 2 * moved for estimate, moved in zip(self.estimates, self._travelled, strict=True)]
        return [max(gap, SMALLEST_GUESS * max(gaps)) for gap in gaps]

    def by_block(self) -> list[float]:
        pairs = zip(self.estimates, self._travelled, strict=True)
        return [(estimate.gap or moved) / (moved or math.inf) for estimate, moved in pairs]

    def overall(self) -> float:
        return self._length([estimate.gap for estimate in self.estimates]) / (self._length(self._travelled) or math.inf)

    def calm(self) -> float:
        """1 up to the calm drift, and 0 from the high one."""
        return min(max((HIGH - self.overall()) / (HIGH - CALM), 0.0), 1.0)

    def is_alarming(self, progress: float) -> bool:
        """Early in a run more is normal, since the sites have not yet come far together."""
        return self.overall() * math.sqrt(min(progress / SETTLED_PROGRESS, 1)) > ALARMING

    def own_length(self) -> float:
        """About the norm of the site's weights, and never near zero."""
        return 1 + self._initial_length + self._length(self._travelled)

    def state_dict(self) -> dict[str, Any]:
        return {
            "surveys": [[estimate.gap, estimate.found] for estimate in self.estimates],
            "travelled": list(self._travelled),
        }

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self.estimates = [Estimate(*numbers) for numbers in state["surveys"]]
        self._travelled = list(state["travelled"])

    def _length(self, typical_values: Sequence[float]) -> float:
        return math.hypot(*(each * math.sqrt(b.size) for each, b in zip(typical_values, self._blocks, strict=True)))
