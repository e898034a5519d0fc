"""What every protocol of one site works with."""

import asyncio
import math
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cached_property
from random import Random

from skerry.budget.account import Account
from skerry.cell.excuses import Excuses
from skerry.cell.run_task import RunTask
from skerry.fleet.cells import Topology, majority
from skerry.formats.events import Emit
from skerry.formats.plan import Plan
from skerry.net.health import CellState, Health
from skerry.net.peers import Peers
from skerry.waiting import Background, Backoff, now

GRACE_PATIENCES = 2
LONGEST_DISK_PATIENCES = 2
AMPLE_SHARE = 2  # times the commit's bytes, as when those of aligning are still to come
ABSENCES = 4  # times the longest that has been seen: for so long a site may yet come back
LOW_SHARE = 0.4  # of the commit's bytes; about what is left of them after a commit without faults


@dataclass(frozen=True)
class Context:
    plan: Plan
    me: int
    topology: Topology
    peers: Peers
    account: Account
    random: Random
    tasks: Background
    emit: Emit
    excuses: Excuses = field(default_factory=Excuses, compare=False)
    task: RunTask = field(default_factory=RunTask, compare=False)

    @cached_property
    def members(self) -> tuple[int, ...]:
        """This site's cell, itself included unless it is an associate."""
        return self.topology.members(self.me)

    @property
    def is_associate(self) -> bool:
        return self.me >= len(self.plan.sites)

    def associates(self) -> list[int]:
        """Of this site's cell."""
        return list(self.peers.directory.associates(self.topology.cell_of(self.me)))

    @property
    def health(self) -> Health:
        return self.peers.health

    @property
    def patience_s(self) -> float:
        """The plan's, or longer while this site or its peers are measured to be slow. Read it anew for each wait."""
        return self.peers.patience.usual_s

    @property
    def slowness(self) -> float:
        """By how much to stretch a time that was planned for idle processors. It is 1 in a healthy fleet."""
        return self.patience_s / self.plan.link.patience_s

    @property
    def grace_s(self) -> float:
        """How long a silent site is given to return. A slow fleet needs longer to notice that it has."""
        return self.grace_for_s(self.me)

    def grace_for_s(self, site: int) -> float:
        return max(self.plan.merge.grace_s, GRACE_PATIENCES * self.peers.patience.extra_s(site))

    @property
    def stalled_s(self) -> float:
        """A transfer that has not moved for this long is stuck. One pull can take as long as the whole sum."""
        return self.grace_s + self.slowness * self.plan.merge.store_s

    @property
    def proposal_s(self) -> float:
        """Ample time for another member to poll the cell, get a slot decided, and say so."""
        return 4 * self.plan.link.round_trip_s + self.patience_s / 8

    def reaches_quorum(self) -> bool:
        return sum(map(self.peers.is_up, self.members)) >= majority(len(self.members))

    def cell_state(self) -> CellState:
        return self.health.cell_state(now())

    def has_ample_bytes(self) -> bool:
        return self.account.ledger.bulk_room > AMPLE_SHARE * self.plan.budget.merge_bytes

    @property
    def repair_s(self) -> float:
        """For how long the average leaves a silent site's work undone, if the bytes to redo it would buy passes.

        That is at most the time of the passes that one contribution would buy, so a small average does not wait.
        """
        visits = self.plan.align and self.plan.align.visits
        if not visits or self.peers.standing.has_order:
            return 0.0
        worth_s = visits.duration_s * self.plan.merge.contribution_bytes / (visits.laps * visits.visit_bytes)
        most_s = min(visits.absence_s or 0, worth_s) * (worth_s > self.plan.merge.grace_s)
        return min(most_s, max(2 * self.grace_s, ABSENCES * self.health.longest_absence_s))

    def defers_repairs(self) -> bool:
        """Whether to give absent members time to return, before redoing their work. That only saves bytes."""
        is_low = self.account.ledger.bulk_room < LOW_SHARE * self.plan.budget.merge_bytes
        state = CellState.STEADY if self.has_ample_bytes() else self.cell_state()
        is_degraded = state is CellState.DEGRADED and (is_low or self.health.has_restarts())
        return bool(self.repair_s) or state is CellState.FLAPPING or is_degraded

    async def until_settled(self) -> None:
        """Wait before bulk that only this site needs, if it keeps losing its disk. Its peers pay for each attempt."""
        await asyncio.sleep(max(0, self.account.settled_at - now()))

    def backoff(self, patiences: float, growth: float = 2.0, stalled_s: float = math.inf) -> Backoff:
        return Backoff(lambda: patiences * self.patience_s, self.random, growth, stalled_s)

    def disk_backoff(self, patiences: float) -> Backoff:
        """Trying a disk again sends nothing, so a long outage must not make the site slow to notice its end."""
        longest_s = LONGEST_DISK_PATIENCES * self.plan.link.patience_s
        return Backoff(lambda: patiences * self.patience_s, self.random, 1.5, longest_s=longest_s)

    def name(self, site: int) -> str:
        return self.peers.directory[site].name if site in self.peers.directory else f"site number {site}"

    def names(self, sites: Iterable[int]) -> tuple[str, ...]:
        return tuple(map(self.name, sites))

    def names_down(self, sites: Iterable[int]) -> tuple[str, ...]:
        """The names of those among `sites` that this site cannot reach."""
        return self.names(site for site in sites if not self.peers.is_up(site))
