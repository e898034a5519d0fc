"""What this site believes about each neighbour, and about its cell as a whole. No I/O, and no clock of its own.

A site is up or down, and it has a pace. Calls move the first, and the site's own word moves the second:

    up --a call fails--> down --a call succeeds--> up

    FULL --"I restarted after the cutoff"--> LATE
    FULL --"my link is slow"---------------> SLOW        LATE <--its latest word--> SLOW

Invariants:
- Every site starts up, and only a failed call takes it down. There are no heartbeats.
- A site is *working* exactly if it is up and at full pace. The merge gives work to working sites first.
- No site returns to full pace by its own word, because its work has been handed to others by then.
- Sites count as below full pace only while the rest can carry their work: while at most a quarter of the neighbours are
  late or slow. Beyond that, slow links alone still count, while they are fewer than half of the cell.
"""

import math
from collections import deque
from collections.abc import Iterable, Sequence
from enum import Enum, auto

FLAPPING_RETURNS = 3
FLAPPING_GRACES = 4  # the returns fall within this many grace periods


class Pace(Enum):
    FULL = auto()
    LATE = auto()  # it restarted after the cutoff, so it is behind the others, but its link is sound
    SLOW = auto()  # its link carries less than half of the usual rate


class CellState(Enum):
    """Outside `STEADY`, most members that are down will soon be back, so repairs would probably be wasted."""

    STEADY = auto()
    DEGRADED = auto()  # more than a quarter of the members are down or late
    FLAPPING = auto()  # members keep dropping out and coming back


class Health:
    def __init__(self, members: Sequence[int], neighbours: int, slow: Iterable[int], grace_s: float) -> None:
        """`slow` are the sites whose planned links are slow."""
        self._members = set(members)
        self._most_behind = max(1, neighbours // 4)
        self._flapping_s = FLAPPING_GRACES * grace_s
        self._reported = dict.fromkeys(slow, Pace.SLOW)  # only those below full pace
        self._paces: dict[int, Pace] = {}  # those of them that count as such
        self._returned_at = deque([-math.inf] * FLAPPING_RETURNS, FLAPPING_RETURNS)
        self.down_since: dict[int, float] = {}
        self.longest_absence_s = 0.0  # of a member that has come back
        self._limit_paces()

    def is_up(self, site: int) -> bool:
        return site not in self.down_since

    def pace(self, site: int) -> Pace:
        return self._paces.get(site, Pace.FULL)

    def is_working(self, site: int) -> bool:
        return site not in self.down_since and site not in self._paces

    def full_pace_first(self, sites: Iterable[int]) -> list[int]:
        return sorted(sites, key=self._paces.__contains__) if self._paces else list(sites)

    def cell_state(self, now_s: float) -> CellState:
        if now_s - self._returned_at[0] < self._flapping_s:
            return CellState.FLAPPING
        return CellState.DEGRADED if self.has_many_absent() else CellState.STEADY

    def has_many_absent(self) -> bool:
        late = (site for site, pace in self._reported.items() if pace is Pace.LATE)
        return len(self._members.intersection((*self.down_since, *late))) > max(1, len(self._members) // 4)

    def has_restarts(self) -> bool:
        """Whether some member has come back since the cutoff, so that others may be about to."""
        return any(self._reported.get(site) is Pace.LATE for site in self._members)

    def mark_down(self, site: int, since_s: float) -> None:
        """A call that timed out shows that the site has been silent since the call began."""
        self.down_since[site] = min(since_s, self.down_since.get(site, since_s))

    def mark_up(self, site: int, now_s: float, *, is_new: bool = False) -> float:
        """Returns how long the site was down. One that `is_new` has only started later than this one."""
        if site in self._members and not is_new:
            self._returned_at.append(now_s)
            self.longest_absence_s = max(self.longest_absence_s, now_s - self.down_since[site])
        return now_s - self.down_since.pop(site)

    def presume_up(self, site: int) -> None:
        """Forget a failure that was probably this site's own. The cell has not flapped."""
        del self.down_since[site]

    def note_pace(self, site: int, pace: Pace) -> bool:
        """Take a site's own word. Returns whether that was news."""
        if pace is Pace.FULL or pace is self._reported.get(site):
            return False
        self._reported[site] = pace
        self._limit_paces()
        return True

    def _limit_paces(self) -> None:
        slow: dict[int, Pace] = {site: pace for site, pace in self._reported.items() if pace is Pace.SLOW}
        if len(self._reported) <= self._most_behind:
            self._paces = dict(self._reported)
        else:
            self._paces = slow if 2 * len(slow.keys() & self._members) < len(self._members) else {}
