"""How a gauge hears other sites: one at a time in gossip, and all at once in the sums of the passes."""

import math
from collections.abc import Mapping
from typing import Any

import numpy as np
from torch import Tensor

from skerry.learning.influence.gauge import FIRST_LOSS, LEAST_PEERS, Gauge, Logs, Peers, logarithm
from skerry.tensors.addends import Values

MEMORY = 0.75
EVERY_STEPS = 4  # measuring takes a third as long as a small model's step
FIRST_BATCHES = 8  # whose mean loss is taken for the untrained model's
RECENT_MEETINGS = 10
MEETINGS_TO_NAME, PASSES_TO_NAME = 8, 3


class GossipGauge(Gauge):
    def __init__(self, weights: Mapping[str, Tensor], pretrained: bool = False) -> None:
        super().__init__(weights, MEMORY, MEETINGS_TO_NAME, pretrained)
        self._heard: list[tuple[int, Logs]] = []
        self._batches, self._first_losses = 0, 0.0

    @property
    def is_compared(self) -> bool:
        """With enough peers to have found a fault, or with all that are to be had."""
        return len(dict(self._heard)) >= LEAST_PEERS or len(self._heard) == RECENT_MEETINGS

    def is_due(self, steps: int) -> bool:
        return self.is_correcting or steps <= FIRST_BATCHES or steps % EVERY_STEPS == 0

    def note_loss(self, loss: float) -> None:
        if self._batches < FIRST_BATCHES:
            self._batches, self._first_losses = self._batches + 1, self._first_losses + loss
            self.reading[FIRST_LOSS] = logarithm(self._first_losses / self._batches)

    def forgo_first_loss(self) -> None:
        """For a site that did not begin with the untrained model."""
        if self._batches < FIRST_BATCHES:
            self._batches, self.reading[FIRST_LOSS] = FIRST_BATCHES, math.nan

    def encode(self) -> bytes:
        return self.reading.astype("<f2").tobytes()

    def meet(self, peer: int, encoded: bytes) -> None:
        if len(encoded) == 2 * len(self.reading) and np.isfinite(reading := np.frombuffer(encoded, "<f2")).any():
            reading = np.where(np.isfinite(reading), reading, np.nan).astype(np.float64)
            self._heard = [*self._heard, (peer, reading)][-RECENT_MEETINGS:]
            self.hear(Peers.of(list(dict(self._heard).values())))

    def load_state_dict(self, state: dict[str, Any]) -> None:
        """A rollback undoes nothing here, or a site whose fault makes it explode would never find that fault."""
        if not self._batches:
            super().load_state_dict(state)
            self._batches = FIRST_BATCHES * bool(np.isfinite(self.reading).any())


class PassGauge(Gauge):
    """The sites' readings add up to their count, sum and sum of squares, from which each takes its own again."""

    def __init__(self, weights: Mapping[str, Tensor], pretrained: bool = False) -> None:
        super().__init__(weights, MEMORY, PASSES_TO_NAME, pretrained)
        self._sent: Logs | float = 0.0

    @property
    def size(self) -> int:
        return len(Peers._fields) * len(self.reading)

    def addend(self) -> Values:
        self._sent = sent = np.concatenate(Peers.of([self.reading]))
        return sent.astype(np.float32)

    def take(self, total: Values, *, holds_own: bool) -> None:
        self.hear(Peers(*(total - self._sent * holds_own).astype(np.float64).reshape(len(Peers._fields), -1)))
