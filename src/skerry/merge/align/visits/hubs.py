"""Unmetered sites pass on the changes of other cells' visits, so that metered members pay only for their gradients.

Such a hub keeps each answer of an owner for the members that ask the same. It needs no view, no trainer and no disk.
A member that gets nothing from it asks the owner. See journal/hubs.md.
"""

import asyncio

from skerry.formats.visit_messages import Fetch, Fetched, Roster, Wanted
from skerry.formats.visits import Lineage
from skerry.merge.align.visits.calls import Payloads, held
from skerry.merge.align.visits.setting import Setting
from skerry.waiting import Background


class Hub:
    """For one visit, in which the site is no sender."""

    def __init__(self, setting: Setting, roster: Roster, tasks: Background) -> None:
        self._setting, self._roster, self._tasks = setting, roster, Background(tasks)
        self._lots = {lot for lot, each in enumerate(roster.lots) if setting.context.me in each.relays.values()}
        self._copies: dict[tuple[int, tuple[Lineage, ...]], asyncio.Task[Payloads | None]] = {}

    def serves(self, request: Fetch) -> bool:
        is_ours = (request.number, request.caller) == (self._roster.baton.number, self._roster.caller)
        return is_ours and request.wanted is Wanted.UPDATES and next(iter(request.which), -1) in self._lots

    async def answer(self, request: Fetch) -> Fetched:
        if (key := (request.which[0], request.lineages)) not in self._copies:
            self._copies[key] = self._tasks.spawn(self._copy(*key))
        return await held(self._copies[key], request.hold_s)

    def stop(self) -> None:
        self._tasks.stop()

    async def _copy(self, lot: int, lineages: tuple[Lineage, ...]) -> Payloads | None:
        roster, begun = self._roster, dict[int, bytes]()
        request = Fetch(Wanted.UPDATES, roster.baton.number, roster.caller, (lot,), lineages, is_urgent=True)
        size_bytes = self._setting.plan.change_bytes / len(roster.lots)
        for site in roster.lots[lot].owners:
            if found := await self._setting.calls.fetch(site, request, size_bytes, begun=begun):
                return found
        return None
