"""What each site has left for whole passes, in bytes as billed: with frames, packets and acknowledgements."""

from collections import Counter, defaultdict
from collections.abc import Collection, Sequence

import numpy as np

from skerry.formats.align_messages import Sites
from skerry.formats.visit_messages import Lot
from skerry.formats.visits import CHANGES_KEPT
from skerry.merge.align.visits.dealing import STATE_MARGIN
from skerry.planning.costs import Costs
from skerry.planning.visits import CALLS_A_MEMBER, KEPT_CONNECTIONS


class Ledger:
    def __init__(self, costs: Costs, allowance_bytes: float) -> None:
        self._costs, self.allowance_bytes = costs, allowance_bytes
        self.spent, self.by_purpose = np.zeros(costs.sites), Counter[str]()
        self._states: dict[Sites, tuple[Sequence[int], int]] = {}  # who has each lot's, and its bytes
        self._changes = defaultdict[tuple[Sites, int], Counter[int | None]](
            Counter
        )  # of a lot's view: a site's, or all

    def left(self, site: int) -> float:
        return float(self.allowance_bytes - self.spent[site])

    def free(self, site: int) -> float:
        """As a real node does, it keeps enough to hand on the states that it holds."""
        return self.left(site) - STATE_MARGIN * sum(size for holders, size in self._states.values() if site in holders)

    def call_roll(self, members: Collection[int]) -> None:
        for site in members:
            self._charge("calls", site, CALLS_A_MEMBER * self._costs.call_bytes)

    def send(self, purpose: str, sender: int, receiver: int, size_bytes: int) -> None:
        if size_bytes and sender != receiver:
            costs = self._costs
            self._charge(purpose, sender, costs.packets.sent_bytes(size_bytes))
            self._charge(purpose, receiver, costs.packets.ack_bytes(size_bytes, costs.acks_a_segment))
            self._charge("calls", receiver, costs.call_bytes)

    def keep_state(self, lot: Lot, keepers: Sequence[int], state_bytes: int, total_bytes: int) -> None:
        """`keepers` are the lot's owner, and any standby that repeats its steps. A new one first fetches the state."""
        holders, held_bytes = self._states.get(lot.parts, (keepers, 0))
        for site in keepers:
            if site not in holders:
                self.send("state", max(holders, key=self.left), site, held_bytes)
                self._charge("calls", site, self._costs.handshake_bytes)
            self.send("state", keepers[0], site, total_bytes)
        self._states[lot.parts] = keepers, state_bytes

    def keep_views(
        self, lot: Lot, keepers: Sequence[int], cell: int, members: Collection[int], change_bytes: int, usual_bytes: int
    ) -> None:
        """A keeper from another cell fetches what it has missed of the view. An owner dials the members.

        `usual_bytes` is the size of a change without shifts, by which that of a whole view goes.
        """
        seen = self._changes[lot.parts, cell]
        for site in keepers:
            if site not in members:
                missed = min(CHANGES_KEPT + 1, seen[None] - seen[site])
                self.send("state", max(members, key=self.free), site, missed * usual_bytes)
                self.send("down", keepers[0], site, change_bytes)
        if keepers[0] not in members and (self._costs.sites > KEPT_CONNECTIONS or not seen[keepers[0]]):
            for site in members:
                for each in site, keepers[0]:
                    self._charge("calls", each, self._costs.handshake_bytes)
        seen[None] += 1
        for site in keepers:
            seen[site] = seen[None]

    def spread(self, lot: Lot, takers: Collection[int], size_bytes: int) -> None:
        """A site that has run out serves nobody, and the member with the most to spare takes its place."""
        for site in takers:
            if site != lot.owners[0]:
                source = lot.relays.get(site, lot.owners[0])
                source = source if self.free(source) > size_bytes else max(takers, key=self.free)
                self.send("down", source, lot.owners[0] if source == site else site, size_bytes)

    def _charge(self, purpose: str, site: int, size_bytes: int) -> None:
        self.spent[site] += size_bytes
        self.by_purpose[purpose] += size_bytes
