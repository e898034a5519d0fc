"""A site that starts late, lost its disk or was away for long takes its peers' model instead of meeting them halfway.

A model's *age* counts the exchanges behind it: one more than the older of the two, after each. Ages are only ever
compared between sites, so a whole fleet that starts late or stalls finds nobody behind. The model comes in parts, each
from any peer, so that no one budget pays for it all. Peers are close enough to each other for the patchwork to work.
"""

import math
from collections.abc import Sequence

import numpy as np
import torch
from torch import Tensor

from skerry.gossip import coding
from skerry.gossip.blocks import Block
from skerry.gossip.schedule import CATCH_UP_PARTS

LEAST_LAG = 12
LAG_SHARE = 1 / 16  # of the run's rounds
FINER = 0.125  # than the rounding of sketches, which costs three more bits


class Origin:
    """The initial weights, roughly. All that matters is that every site has the same."""

    def __init__(self, blocks: Sequence[Block]) -> None:
        self._initial = {block: block.matrix().to(torch.bfloat16) for block in blocks}
        self.length = 1 + math.hypot(*(float(torch.linalg.vector_norm(block.matrix())) for block in blocks))

    def travelled(self, block: Block) -> float:
        """The typical change of one value. The weights are rounded as the initial ones were, so that none is 0."""
        change = block.matrix().to(torch.bfloat16).sub_(self._initial[block]).float()
        return float(torch.linalg.vector_norm(change)) / math.sqrt(block.size)

    def give(self, part: int) -> bytes:
        return coding.pack([change.cpu().numpy() for change in self._changes(part).values()], FINER)

    def take(self, part: int, given: bytes) -> None:
        ours = self._changes(part)
        theirs = coding.unpack(given, [tuple(change.shape) for change in ours.values()])
        for (block, change), values in zip(ours.items(), theirs, strict=True):
            move = torch.zeros(block.size, device=change.device)
            move[part::CATCH_UP_PARTS] = torch.from_numpy(np.asarray(values)).to(change.device) - change
            block.add(move, 1)

    def _changes(self, part: int) -> dict[Block, Tensor]:
        return {
            block: block.matrix().view(-1)[part::CATCH_UP_PARTS] - initial.view(-1)[part::CATCH_UP_PARTS]
            for block, initial in self._initial.items()
            if part < block.size
        }


def lags(age: int, peer_age: int, rounds: int) -> bool:
    """Whether the first model is too young to be averaged with the second."""
    return peer_age - age > max(LEAST_LAG, min(LAG_SHARE * rounds, peer_age / 2))
