"""Two pushes that a site adds to its own steps. They cost no bytes, and work under any optimizer.

**Drift correction.** A site's own data pulls it away from the fleet in a steady direction, and exchanges keep
pulling it back. So it sums the moves that exchanges make, and repeats a small share k of that sum every round, until
the pulls are no longer needed. Moves cancel between the two sites of an exchange, so the corrections add up to nothing.

**Momentum.** What a site's steps have in common with the fleet's survives the exchanges, and the rest does not. So a
site repeats a share b of its net movement over the last t rounds, which speeds the fleet up by 1 / (1 - b).

Both repeat the moves of exchanges. In a direction that sketches find only now and then, a move would be repeated many
times before the next one corrects it, and the sites would swing apart. So a move counts only as far as its direction
is *regular*, which both sites work out alike from the sketch. Both pushes also follow the optimizer's rate down, and
momentum fades out when exchanges stop or find the sites far apart.
"""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
import torch

from skerry.formats.learning import LearningSettings
from skerry.learning.gossip.blocks import Block, Difference, add_product

MOST_CORRECTION = 0.08  # k
CORRECTION_LEAK = 0.1  # as a share of k, so that a lost turn or a dead site leaves no lasting push
LEAST_SPAN_ROUNDS = 4
EVERY_STEPS, EVERY_ROUNDS = 4, 0.1  # pushes come no closer together than either


class OuterStep:
    def __init__(self, blocks: Sequence[Block], rounds: int, settings: LearningSettings) -> None:
        self._rounds, self._span_rounds = rounds, max(LEAST_SPAN_ROUNDS, settings.momentum_span * rounds)
        self._share = min(MOST_CORRECTION, settings.drift_correction / max(rounds, 1))
        self._momentum = settings.momentum
        self._corrections = {block: torch.zeros_like(block.matrix()) for block in blocks}
        self._anchors = {block: block.matrix().clone() for block in blocks}  # trailing averages of the weights
        self._steps, self._progress, self._peak_rate = 0, 0.0, 0.0
        self.on_correction: Callable[[Block, torch.Tensor, float], None] = lambda block, move, times: None

    def move(self, difference: Difference, pull: float) -> None:
        block, left, right, regularity = difference
        regular = regularity.astype(np.float32)[:, None]
        block.add_product(left, pull * right)
        add_product(self._corrections[block], left, pull * regular * right)
        add_product(self._anchors[block], left, pull * (1 - regular) * right)

    def restart(self) -> None:
        """The weights have been replaced, which is no movement to repeat."""
        for block, anchor in self._anchors.items():
            anchor.copy_(block.matrix())

    def rest(self) -> None:
        self._corrections, self._anchors = {}, {}

    def after_step(self, progress: float, rate: float, trust: float) -> None:
        """`trust` is the share of the momentum to apply."""
        self._steps += 1
        self._peak_rate = max(self._peak_rate, rate)
        rounds = min((progress - self._progress) * self._rounds, self._span_rounds / 4)
        if self._steps % EVERY_STEPS or rounds < EVERY_ROUNDS:
            return
        self._progress = progress
        fade = rate / self._peak_rate if self._peak_rate else 0.0
        for block, correction in self._corrections.items():
            movement = block.matrix() - self._anchors[block]
            self._anchors[block].add_(movement, alpha=rounds / self._span_rounds)
            push = movement.mul_(trust * self._momentum / self._span_rounds).add_(correction, alpha=self._share)
            block.add(push, rounds * fade)
            self.on_correction(block, correction, self._share * rounds * fade)
            correction.mul_(1 - CORRECTION_LEAK * self._share * rounds)

    def state_dict(self) -> dict[str, Any]:
        tensors = [*self._corrections.values(), *self._anchors.values()]
        return {"tensors": tensors, "numbers": [self._steps, self._progress, self._peak_rate]}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        for ours, saved in zip(self.state_dict()["tensors"], state["tensors"], strict=True):
            ours.copy_(saved)
        self._steps, self._progress, self._peak_rate = state["numbers"]
