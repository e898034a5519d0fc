"""What each site has left for whole passes, in bytes as billed: with frames, packets and acknowledgements."""

from collections import Counter
from collections.abc import Collection

import numpy as np

from skerry.formats.visit_messages import Lot
from skerry.planning.costs import Costs
from skerry.planning.visits import CALLS_A_MEMBER


class Ledger:
    def __init__(self, costs: Costs, allowance_bytes: float) -> None:
        self._costs, self.allowance_bytes = costs, allowance_bytes
        self.spent, self.by_purpose = np.zeros(costs.sites), Counter[str]()

    def left(self, site: int) -> float:
        return float(self.allowance_bytes - self.spent[site])

    def call_roll(self, members: Collection[int]) -> None:
        for site in members:
            self._charge("calls", site, CALLS_A_MEMBER * self._costs.call_bytes)

    def send(self, purpose: str, sender: int, receiver: int, size_bytes: int) -> None:
        if size_bytes and sender != receiver:
            costs = self._costs
            self._charge(purpose, sender, costs.packets.sent_bytes(size_bytes))
            self._charge(purpose, receiver, costs.packets.ack_bytes(size_bytes, costs.acks_a_segment))
            self._charge("calls", receiver, costs.call_bytes)

    def fetch_state(self, holder: int, size_bytes: int, owner: int) -> None:
        self.send("state", holder, owner, size_bytes)
        self._charge("calls", owner, self._costs.handshake_bytes)

    def spread(self, lot: Lot, takers: Collection[int], size_bytes: int, owed_bytes: float) -> None:
        """A site that has run out serves nobody, and the member with the most to spare takes its place.

        As on a real node, the owner keeps `owed_bytes` for passing its states on.
        """
        for site in takers:
            if site != lot.owners[0]:
                source = lot.relays.get(site, lot.owners[0])
                needed_bytes = size_bytes + owed_bytes * (source == lot.owners[0])
                source = source if self.left(source) > needed_bytes else max(takers, key=self.left)
                self.send("down", source, lot.owners[0] if source == site else site, size_bytes)

    def _charge(self, purpose: str, site: int, size_bytes: int) -> None:
        self.spent[site] += size_bytes
        self.by_purpose[purpose] += size_bytes
