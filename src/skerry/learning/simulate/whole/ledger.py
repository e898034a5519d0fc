"""What each site has left for whole passes, in bytes as billed: with frames, packets and acknowledgements."""

from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skerry.planning.costs import Costs
from skerry.planning.passes import MESSAGE_BYTES


class OutOfBytes(Exception):
    """A site would have passed its allowance."""


class Ledger:
    def __init__(self, costs: Costs, allowance_bytes: float) -> None:
        self._costs, self.allowance_bytes = costs, allowance_bytes
        self.spent = np.zeros(costs.sites)
        self.by_purpose = dict.fromkeys(("up", "down", "state"), 0.0)

    def left(self, site: int) -> float:
        return float(self.allowance_bytes - self.spent[site])

    def send(self, purpose: str, sender: int, receiver: int, size_bytes: int) -> None:
        if size_bytes and sender != receiver:
            self._charge(purpose, [sender, receiver], np.array(self._cost(size_bytes)))

    def spread(self, purpose: str, messages: Iterable[tuple[int, int]], members: Sequence[int]) -> None:
        """Each owner sends one copy of its bytes. Members pass on the others, and those with the most to spare do most.

        That is as many copies as an owner would send straight, which few owners of a small model could not pay for.
        """
        costs = {owner: self._cost(size_bytes) for owner, size_bytes in messages if size_bytes}
        sent_bytes, ack_bytes = np.array(list(costs.values())).reshape(-1, 2).T
        self._charge(purpose, list(costs), sent_bytes)
        self._charge(purpose, members, np.full(len(members), ack_bytes.sum()))
        used = self.spent[members]
        levels = (np.sort(used).cumsum() + (len(members) - 1) * sent_bytes.sum()) / np.arange(1, len(members) + 1)
        self._charge(purpose, members, (levels.min() - used).clip(0))

    def _charge(self, purpose: str, sites: Sequence[int], amounts: NDArray[Any]) -> None:
        if (self.spent[sites] + amounts > self.allowance_bytes).any():
            raise OutOfBytes
        self.spent[sites] += amounts
        self.by_purpose[purpose] += float(amounts.sum())

    def _cost(self, size_bytes: int) -> tuple[int, int]:
        """To the sender, and to the receiver."""
        packets, size_bytes = self._costs.packets, size_bytes + MESSAGE_BYTES
        return packets.sent_bytes(size_bytes), packets.ack_bytes(size_bytes, self._costs.acks_a_segment)
