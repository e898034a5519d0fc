"""When is a set of votes enough? No I/O.

A vote may arrive after the voter has lost the disk that held it. So every vote carries a crash vector, the newest
incarnation that the voter knows of each member, and a vote from an older incarnation than any vector names is void
(Michael et al., DISC 2017). A new incarnation first registers with enough members to meet every majority. Each majority
then either answered before that, and the new incarnation learned what it held, or after, and its vector voids the old
incarnation's vote. The same rule silences the older of two running copies of a site.
"""

from collections.abc import Sequence

from skerry.fleet.cells import lost_disks_survived, majority
from skerry.formats.messages import Vote


class Tally:
    def __init__(self, members: Sequence[int]) -> None:
        self._size = len(members)
        self.votes: dict[int, Vote] = {}
        self.newest: dict[int, int] = {}

    def add(self, member: int, vote: Vote) -> None:
        self.votes[member] = vote
        for site, incarnation in vote.restarts.items():
            self.newest[site] = max(self.newest.get(site, 1), incarnation)

    def is_sound(self, member: int) -> bool:
        """The member has voted, from an incarnation that had caught up and is not known to be over."""
        return member in self.votes and self.votes[member].incarnation >= self.newest.get(member, 1)

    def sound(self) -> int:
        return sum(map(self.is_sound, self.votes))

    def has_majority(self) -> bool:
        return self.sound() >= majority(self._size)

    def meets_every_majority(self) -> bool:
        """Enough to catch up from, however many disks were lost."""
        return self.sound() >= self._blocking()

    def likely_meets_every_majority(self) -> bool:
        """Enough to catch up from, if no more disks were lost than the cell survives.

        Without this, a cell could neither start nor restart as a whole: nobody has caught up yet. Members that have
        not may have lost their memory, so the quorum grows by one for each of them, up to that limit.
        """
        doubtful = sum(vote.incarnation == 0 for vote in self.votes.values())
        return self.sound() + max(0, doubtful - lost_disks_survived(self._size)) >= self._blocking()

    def _blocking(self) -> int:
        return self._size - majority(self._size) + 1
