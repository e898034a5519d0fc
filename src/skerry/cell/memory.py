"""What one member remembers for its cell, and the rules by which that changes. No I/O.

Everything here only grows: incarnation numbers, byte ceilings, ballots. So taking in another member's memory is always
safe, and a member that lost its own can rebuild it from others'.
"""

from msgspec.structs import replace

from skerry.errors import RunFailed
from skerry.formats.manifest import Decision, Seal
from skerry.formats.messages import Ballot, Incarnation, Memory, Slot


class CellMemory:
    def __init__(self) -> None:
        self.incarnations: dict[int, Incarnation] = {}
        self.ceilings: dict[int, int] = {}
        self.slots: dict[int, Slot] = {}
        self.metered: dict[int, int] = {}

    def snapshot(self) -> Memory:
        return Memory(dict(self.incarnations), dict(self.ceilings), dict(self.slots), dict(self.metered))

    def about(self, site: int) -> Memory:
        """The part that concerns one site: the unit in which memory is written to disk."""
        return Memory(
            {site: self.incarnations[site]} if site in self.incarnations else {},
            {site: self.ceilings[site]} if site in self.ceilings else {},
            {site: self.slots[site]} if site in self.slots else {},
            {site: self.metered[site]} if site in self.metered else {},
        )

    def merge(self, other: Memory) -> None:
        for site, incarnation in other.incarnations.items():
            self.join(site, incarnation)
        for site, ceiling in other.ceilings.items():
            self.witness(site, ceiling, other.metered.get(site, 0))
        for site, theirs in other.slots.items():
            ours = self.slot(site)
            self.slots[site] = replace(
                ours,
                promised=max(filter(None, (ours.promised, theirs.promised)), default=None),
                accepted=max(filter(None, (ours.accepted, theirs.accepted)), key=lambda vote: vote[0], default=None),
            )
            if theirs.decided:
                self.learn(theirs.decided)

    def restarts(self) -> dict[int, int]:
        return {site: incarnation.number for site, incarnation in self.incarnations.items() if incarnation.number > 1}

    def join(self, site: int, incarnation: Incarnation) -> bool:
        """Grant each incarnation number to one incarnation only."""
        if site not in self.incarnations or incarnation.number > self.incarnations[site].number:
            self.incarnations[site] = incarnation
        return self.incarnations[site] == incarnation

    def witness(self, site: int, ceiling_bytes: int, incarnation: int) -> None:
        self.metered[site] = max(self.metered.get(site, 0), incarnation)
        self.ceilings[site] = max(self.ceilings.get(site, 0), ceiling_bytes)

    def slot(self, site: int) -> Slot:
        return self.slots.get(site) or Slot()

    def prepare(self, site: int, ballot: Ballot) -> bool:
        slot = self.slot(site)
        if slot.promised and slot.promised > ballot:
            return False
        self.slots[site] = replace(slot, promised=ballot)
        return True

    def accept(self, ballot: Ballot, value: Decision | Seal) -> bool:
        if not self.prepare(value.site, ballot):
            return False
        self.slots[value.site] = replace(self.slot(value.site), accepted=(ballot, value))
        return True

    def learn(self, value: Decision | Seal) -> None:
        slot = self.slot(value.site)
        if slot.decided not in (None, value):
            raise RunFailed("this site's cell decided one slot twice: it lost more disks at once than it survives")
        self.slots[value.site] = replace(slot, decided=value)
