"""How long a site stays once it knows the result.

A site with the model stays for the plan's `linger_s`. Unless the user chose that time, it then stays until each of its
neighbours has said that it knows the result too. A neighbour that never returns keeps the site there until it is
stopped, which costs only probes at ever longer intervals. Who has been told is on disk, so that survives a reboot.

The first member to leave gives notice, so that the others can have their bytes recorded while there is a quorum.
"""

import asyncio
import math
from collections.abc import Callable
from contextlib import suppress

import msgspec

from skerry.budget.meter import Purpose
from skerry.cell.context import Context
from skerry.formats.messages import Hello, Standing
from skerry.formats.status import Waiting
from skerry.storage.disk import Disk
from skerry.waiting import change, now, race, until

KEY = "told"
QUIET_PATIENCES = 4  # a site stays this long after it last served a piece or heard that a neighbour was told
NOTICE_PATIENCES = 2  # one for the notice to arrive, and one for a poll


class Linger:
    def __init__(self, context: Context, control_db: Disk) -> None:
        self._context, self._control_db = context, control_db
        self._told: set[int] = set()
        self._news_at = -math.inf
        self._stays_for: str | None = None  # set while only the untold keep the site here

    def waiting(self) -> tuple[Waiting, ...]:
        untold = self._context.names(each for each in self._untold() if each < len(self._context.plan.sites))
        return (Waiting(self._stays_for, untold),) if self._stays_for and untold else ()

    def delivered(self) -> tuple[str, ...]:
        return self._context.names(sorted(site for site in self._told if site >= len(self._context.plan.sites)))

    async def with_model(self, last_served_at: Callable[[], float]) -> None:
        context, merge = self._context, self._context.plan.merge
        if context.is_associate:  # it stays to tell its hosts, who would wait for it
            await race(self._tell_hosts(), asyncio.sleep(merge.grace_s))
            return

        async def stay() -> None:
            await context.peers.may_call_others.wait()  # or they would not know that it is there
            await asyncio.sleep(merge.linger_s)
            while True:
                if merge.stays_until_told:
                    await self._until_all_told("latecomers, to tell them the result", timeout_s=None)
                if not context.peers.standing.leaving:
                    await self._give_notice()
                elif now() - max(last_served_at(), self._news_at) >= QUIET_PATIENCES * context.patience_s:
                    return
                else:
                    await asyncio.sleep(context.patience_s)

        await race(stay(), self._keep_list(), self._keep_telling())

    async def without_model(self) -> None:
        """There is nothing to fetch, so the site stays only for the untold."""
        merge = self._context.plan.merge

        async def stay() -> None:
            await asyncio.sleep(merge.grace_s)
            timeout_s = None if merge.stays_until_told else merge.linger_s
            await self._until_all_told("latecomers, to tell them that nobody contributed", timeout_s)

        await race(stay(), self._keep_list(), self._keep_telling())

    async def _tell_hosts(self) -> None:
        context, peers = self._context, self._context.peers

        async def tell(host: int) -> None:
            retries = context.backoff(0.25)
            while not await peers.try_ask(host, Hello(peers.standing), Standing, Purpose.UPKEEP):
                await retries.sleep()

        await asyncio.gather(*map(tell, context.topology.hosts(context.me)))

    async def _give_notice(self) -> None:
        context, peers = self._context, self._context.peers
        fellows = [] if peers.is_cell_leaving else [site for site in context.members if site != context.me]
        peers.share_standing(msgspec.structs.replace(peers.standing, leaving=True), Purpose.UPKEEP, fellows)
        await asyncio.sleep(NOTICE_PATIENCES * context.patience_s)

    async def _until_all_told(self, what: str, timeout_s: float | None) -> None:
        self._stays_for = what
        for wait in self.waiting():
            self._context.emit("waiting", what=wait.what, sites=wait.sites)
        await until(lambda: not self._untold(), self._context.peers.changed, timeout_s=timeout_s)

    def _untold(self) -> list[int]:
        """A neighbour that was told, and has lost its disk since, says so when it starts."""
        standings = self._context.peers.standings
        return [
            each for each in self._owed() if not (standings[each].sealed if each in standings else each in self._told)
        ]

    def _owed(self) -> list[int]:
        context, directory = self._context, self._context.peers.directory
        hosted = [each for each in directory.hosted_by(context.me) if directory[each].role != "relays"]
        return [] if context.is_associate else [*context.topology.neighbours(context.me), *hosted]

    async def _keep_telling(self) -> None:
        """A notice may be lost. Neighbours that are down get theirs with each probe."""
        peers, retries = self._context.peers, self._context.backoff(2)
        while True:
            await until(self._untold, peers.changed)
            await retries.sleep()
            peers.share_standing(peers.standing, Purpose.UPKEEP, self._untold())

    async def _keep_list(self) -> None:
        context = self._context
        (stored,) = await self._control_db.get([KEY])
        self._told = msgspec.msgpack.decode(stored, type=set[int]) if stored else set()
        while True:
            told = set(self._owed()).difference(self._untold())
            if told == self._told:
                await change(context.peers.changed)
                continue
            self._told, self._news_at = told, now()
            with suppress(OSError):  # the site would then only stay longer after a reboot
                await self._control_db.put({KEY: msgspec.msgpack.encode(sorted(told))})
