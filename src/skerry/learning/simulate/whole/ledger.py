"""What each site has left for whole passes, in bytes as billed: with frames, packets and acknowledgements."""

from collections.abc import Iterable, Sequence

import numpy as np

from skerry.planning.costs import Costs
from skerry.planning.passes import MESSAGE_BYTES


class Ledger:
    def __init__(self, costs: Costs, allowance_bytes: float) -> None:
        self._costs, self.allowance_bytes = costs, allowance_bytes
        self.spent = np.zeros(costs.sites)
        self.reserved = np.zeros(costs.sites)  # for the blocks that a site has yet to own
        self.by_purpose = dict.fromkeys(("up", "down", "handover"), 0.0)

    def left(self, site: int) -> float:
        return float(self.allowance_bytes - self.spent[site])

    def send(self, purpose: str, sender: int, receiver: int, size_bytes: int) -> None:
        if size_bytes and sender != receiver:
            sent_bytes, ack_bytes = self._cost(size_bytes)
            self.spent[[sender, receiver]] += sent_bytes, ack_bytes
            self.by_purpose[purpose] += sent_bytes + ack_bytes

    def spread(self, purpose: str, messages: Iterable[tuple[int, int]], members: Sequence[int]) -> None:
        """Each owner sends one copy of its bytes. Members pass on the others, and those with the most to spare do most.

        That is as many copies as an owner would send straight, which few owners of a small model could not pay for.
        """
        costs = {owner: self._cost(size_bytes) for owner, size_bytes in messages if size_bytes}
        sent_bytes, ack_bytes = (sum(each[part] for each in costs.values()) for part in (0, 1))
        self.spent[list(costs)] += [each[0] for each in costs.values()]
        self.spent[members] += ack_bytes
        used, relayed_bytes = (self.spent + self.reserved)[members], (len(members) - 1) * sent_bytes
        level = ((np.sort(used).cumsum() + relayed_bytes) / np.arange(1, len(members) + 1)).min()
        self.spent[members] += (level - used).clip(0)
        self.by_purpose[purpose] += len(members) * (sent_bytes + ack_bytes)

    def _cost(self, size_bytes: int) -> tuple[int, int]:
        """To the sender, and to the receiver."""
        packets, size_bytes = self._costs.packets, size_bytes + MESSAGE_BYTES
        return packets.sent_bytes(size_bytes), packets.ack_bytes(size_bytes, self._costs.acks_a_segment)
