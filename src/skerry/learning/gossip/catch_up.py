"""A site that starts late, lost its disk or was away for long takes its peers' model instead of meeting them halfway.

A model's *age* counts the exchanges behind it: one more than the older of the two, after each. Only a peer's age can
keep a site behind, so a whole fleet that starts late or stalls goes ahead. The model comes in parts, each from any
peer, so that no one budget pays for it all. Peers are close enough to each other for the patchwork to work.
"""

from collections.abc import Mapping
from typing import Any

import torch
from torch import Tensor

from skerry.learning import coding
from skerry.learning.gossip.blocks import Block
from skerry.planning.gossip import CATCH_UP_PARTS

LEAST_LAG = 12
LAG_SHARE = 1 / 16  # of the run's rounds
SECOND_OPINIONS = 4  # a site stops looking for a model to fetch after this many peers in a row that have none
FINENESS = 0.125  # against the rounding of sketches; it costs three more bits


class CatchUp:
    def __init__(self, initial: Mapping[Block, Tensor], rounds: int) -> None:
        self._initial, self._rounds = initial, rounds
        self.age, self._doubts = 0, 0
        self.missing: list[int] = []  # the parts that the site has yet to fetch

    def lags(self, age: int, other_age: int) -> bool:
        """Whether the first model is too young to be averaged with the second."""
        return other_age - age > max(LEAST_LAG, min(LAG_SHARE * self._rounds, other_age / 2))

    def compare(self, other_age: int) -> None:
        if self.lags(self.age, other_age):
            self.missing, self._doubts = self.missing or list(range(CATCH_UP_PARTS)), 0

    def doubt(self) -> None:
        """A peer that was asked for a part is no further ahead."""
        self._doubts += 1
        if self._doubts >= SECOND_OPINIONS:
            self.missing = []

    def give(self, part: int) -> bytes:
        return coding.pack([change.cpu().numpy() for change in self._changes(part).values()], FINENESS)

    def take(self, part: int, given: bytes, giver_age: int, longest: float) -> None:
        ours = self._changes(part)
        theirs = coding.unpack(given, [tuple(change.shape) for change in ours.values()])
        coding.check_length(theirs, longest)
        for (block, change), values in zip(ours.items(), theirs, strict=True):
            move = torch.zeros(block.size, device=change.device)
            move[part::CATCH_UP_PARTS] = torch.from_numpy(values).to(change.device) - change
            block.add(move, 1)
        self.missing.remove(part)
        if not self.missing:
            self.age = giver_age

    def state_dict(self) -> dict[str, Any]:
        return {"age": self.age, "doubts": self._doubts, "missing": list(self.missing)}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self.age, self._doubts, self.missing = state["age"], state["doubts"], list(state["missing"])

    def _changes(self, part: int) -> dict[Block, Tensor]:
        return {
            block: block.matrix().flatten()[part::CATCH_UP_PARTS] - initial.flatten()[part::CATCH_UP_PARTS]
            for block, initial in self._initial.items()
            if part < block.size
        }
