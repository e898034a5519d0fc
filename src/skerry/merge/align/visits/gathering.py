"""An owner's pulls of the members' gradients for one lot.

The baton does not wait for a member that has left, unless the fleet has time to spare. But a standing owner steps only
once its step is wanted, and a member that is back by then sends the rest of its gradient.
"""

import asyncio
import math
from collections import defaultdict
from collections.abc import Awaitable, Callable

from skerry.formats.visit_messages import Fetch, Roster, Wanted
from skerry.merge.align.visits import course as rules
from skerry.merge.align.visits.calls import Payloads, until_done
from skerry.merge.align.visits.setting import Setting
from skerry.waiting import Background, now, race

MOST_GRADIENTS = 0.7  # the share that is waited for without limit, counting those of members that have left
WANTED_GRADIENTS = 0.85  # the share that is waited for with spare time
NEAR_GRADIENTS = 0.35  # the share from which the baton need not wait for the step
LINGERING_VISITS = 0.5  # for which a step that nobody wants yet waits for the last members


class Gathering:
    def __init__(self, setting: Setting, roster: Roster, lot: int, tasks: Background) -> None:
        self._calls, self._roster, self._tasks = setting.calls, roster, tasks
        self._parts, self._spare_s = roster.lots[lot].parts, rules.spare_s(setting.plan, roster.baton.course)
        self._request = Fetch(Wanted.GRADIENTS, roster.baton.number, roster.caller, (lot,))
        self._size_bytes = setting.plan.gradient_bytes * setting.share(self._parts)
        lap = (roster.baton.number - 1) // len(setting.context.plan.cells)
        self._may_hurry = lap % 2 == 1  # or the same members would always miss
        self._lingering_s = LINGERING_VISITS * roster.baton.course.visit_s * setting.plan.is_standing
        self.is_wanted = asyncio.Event()  # the step, by a later visit
        self.came: dict[int, Payloads] = {}
        self.paced = set[int]()  # awaited senders that have kept the step waiting
        self._begun = defaultdict[int, dict[int, bytes]](dict)
        self._is_due = asyncio.Event()  # until then, members are fetching and computing, and nobody is greeted

    async def run(self, when_near: Callable[[], Awaitable[object]]) -> None:
        """If it is cancelled, another run goes on from what has come."""
        roster, tasks = self._roster, Background(self._tasks)
        tries = {site: tasks.spawn(self._has_come(site, 0)) for site in roster.senders}
        pulls = {site: tasks.spawn(self._resume(site, task)) for site, task in tries.items()}
        tried, pulled = ({task: site not in roster.slow for site, task in each.items()} for each in (tries, pulls))

        async def tell_early() -> None:
            await until_done({tries[site]: 1 for site in roster.awaited}, 1)
            await until_done(tried, NEAR_GRADIENTS)
            if self.came and not self._spare_s:
                await when_near()

        async def most() -> None:
            await self._calls.most(tried, MOST_GRADIENTS, may_hurry=self._may_hurry)
            self.paced.update(site for site in roster.awaited if not tries[site].done())
            await race(until_done(pulled, WANTED_GRADIENTS), asyncio.sleep(self._spare_s))

        try:
            tasks.spawn(self._fall_due())
            await asyncio.gather(tell_early(), most())
            await when_near()
            if self.came:
                await race(until_done(pulled, 1), self.is_wanted.wait(), asyncio.sleep(self._lingering_s))
        finally:
            tasks.stop()

    def close(self) -> None:
        self.came, self._begun = {}, defaultdict(dict)

    async def _fall_due(self) -> None:
        await asyncio.sleep(self._roster.baton.course.visit_s)
        self._is_due.set()

    async def _resume(self, site: int, first_try: Awaitable[bool]) -> None:
        began, has_come = now(), await first_try
        while not (has_come or self._calls.is_there(site)):
            await asyncio.sleep(max(self._calls.prompt_s / 4, (now() - began) / 64))
            has_come = await self._has_come(site, math.inf)

    async def _has_come(self, site: int, away_s: float) -> bool:
        if site not in self.came:
            found = await self._calls.fetch(
                site, self._request, self._size_bytes, away_s=away_s, is_due=self._is_due, begun=self._begun[site]
            )
            if found and len(found) == len(self._parts):
                self.came[site] = found
                self._is_due.set()
        return site in self.came
