"""Asks the sites that are due. It alone talks to the fleet, and nothing that a browser sends reaches it."""

import asyncio
import errno
import os
import time
from dataclasses import dataclass
from functools import cached_property

from msgspec.structs import replace

from skerry.daemon.calling import Caller
from skerry.daemon.inspection import STATUS
from skerry.formats.plan import Plan
from skerry.formats.status import as_ordered
from skerry.ops.overview import Overview, overview_of
from skerry.ops.watch.logbook import Logbook, Points
from skerry.ops.watch.pacing import Account, Pace

TICK_S = 0.5


@dataclass(frozen=True)
class Sight:
    """All that is known at one moment. Each site's part has an age of its own."""

    pace: Pace
    accounts: tuple[Account, ...]
    losses: Points
    scores: Points = ()

    @cached_property
    def due_s(self) -> dict[int, float]:
        """An associate that has left with the result is not asked."""
        delivered = {name for each in self.accounts if each.snapshot for name in each.snapshot.site.delivered}
        asked = ((n, each) for n, each in enumerate(self.accounts) if self.pace.plan.site(n).name not in delivered)
        times = {site: self.pace.due_s(site, account) for site, account in asked}
        return {site: due_s for site, due_s in times.items() if due_s is not None}

    @cached_property
    def by_name(self) -> dict[str, Account]:
        return {site.name: account for site, account in zip(self.pace.plan.everyone, self.accounts, strict=True)}

    @cached_property
    def overview(self) -> Overview:
        """A site that has finished and left is not missed."""
        snapshots = {name: each.snapshot for name, each in self.by_name.items() if each.snapshot}
        silent = {name: each.failure for name, each in self.by_name.items() if each.failure and not each.has_finished}
        return overview_of(self.pace.plan, snapshots, silent)


class Watcher:
    def __init__(self, plan: Plan, logbook: Logbook, every_s: float | None = None) -> None:
        self._plan, self._logbook, self._every_s = plan, logbook, every_s or max(2.0, plan.duration_s / 500)
        self._looks: dict[int, asyncio.Task[Account]] = {}
        self.sight = self._sight()

    def now_s(self) -> float:
        return time.time() - self._plan.start_unix_s

    async def run(self, observer: Caller) -> None:
        """Connections stay open, since a handshake costs more than an answer."""
        try:
            while True:
                self.tick(observer)
                await asyncio.sleep(TICK_S)
        finally:
            for look in self._looks.values():
                look.cancel()

    def tick(self, observer: Caller) -> None:
        self._note({site: self._looks.pop(site).result() for site, look in list(self._looks.items()) if look.done()})
        now_s = self.now_s()
        due = [site for site, due_s in self.sight.due_s.items() if due_s <= now_s and site not in self._looks]
        self._note({site: self.sight.accounts[site].charged(now_s) for site in due})
        self._looks |= {site: asyncio.create_task(self._look(observer, site)) for site in due}

    async def _look(self, observer: Caller, site: int) -> Account:
        account, name = self.sight.accounts[site], self._plan.site(site).name
        snapshots, reasons = await observer.inspect(STATUS, [site])
        if snapshots:
            return account.answered(snapshots[name], self.now_s())
        return account.failed(reasons[name], is_closed=reasons[name] == os.strerror(errno.ECONNREFUSED))

    def _note(self, accounts: dict[int, Account]) -> None:
        if accounts:
            self._logbook.write(accounts)
            self.sight = self._sight()

    def _sight(self) -> Sight:
        accounts = self._logbook.accounts
        heard = sorted(
            (each for each in accounts[: len(self._plan.sites)] if each.snapshot), key=lambda each: each.heard_s or 0
        )
        sites = [each.snapshot.site for each in heard if each.snapshot]
        plan = as_ordered(self._plan, sites)
        paused_s = plan.start_unix_s - self._plan.start_unix_s  # this clock runs on, so the run's times come later
        cutoff_s = plan.cutoff_s + paused_s * all(each.elapsed_s < plan.cutoff_s for each in sites)
        plan = replace(self._plan, cutoff_s=cutoff_s, duration_s=plan.duration_s + paused_s)
        pause_s = paused_s if sites and sites[-1].is_paused else None
        ended_s = min((each.finished_s for each in accounts if each.finished_s is not None), default=None)
        return Sight(Pace(plan, self._every_s, ended_s, pause_s), accounts, self._logbook.losses, self._logbook.scores)
