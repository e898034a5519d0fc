"""What all of a site's visits work with, and how it comes by the newest states."""

import asyncio
import zlib
from collections import defaultdict
from collections.abc import Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field

from msgspec.structs import replace

from skerry.cell.context import Context
from skerry.formats.visit_messages import Baton, Course, Fetch, Holder, Wanted
from skerry.formats.visits import VisitPlan
from skerry.merge.align.holding import Holding
from skerry.merge.align.visits import absences, shifts
from skerry.merge.align.visits.calls import Calls
from skerry.merge.align.visits.states import LOST_VISITS, Dated, State, States, steps_behind
from skerry.merge.align.visits.views import Views
from skerry.merge.desk import Desk
from skerry.waiting import Background

DOWNLOADS = 4  # of states at a time, so that a writer's first ones are safe early
AWAY_VISITS = 0.5  # for which the only site that has the last visit's step is waited for


@dataclass(frozen=True)
class Setting:
    context: Context
    plan: VisitPlan
    desk: Desk
    calls: Calls
    states: States
    views: Views
    holding: Holding
    sizes: list[int]  # of the parts; empty until the desk is open
    tasks: Background
    _copying: dict[int, asyncio.Task[bool]] = field(default_factory=dict)  # the last download of each part's state

    @property
    def ending_s(self) -> float:
        """The forecast for the result and the seal."""
        plan = self.context.plan
        assert plan.align
        return plan.align.expected_s - plan.align.passes(len(plan.cells)) * self.plan.visit_s

    def hold_s(self, course: Course) -> float:
        """For how much longer the passes would wait for those that have missed them."""
        return absences.wait_s(self.plan, self.holding.stakes, course, self.holding.left_s(), self.ending_s)

    def share(self, parts: Iterable[int]) -> float:
        return sum(self.sizes[part] for part in parts) / sum(self.sizes) if self.sizes else 1.0

    def change_bytes(self, baton: Baton, parts: Iterable[int]) -> float:
        return shifts.sized(self.plan, baton).change_bytes * self.share(parts)

    async def recent_states(self, baton: Baton, parts: Sequence[int]) -> dict[int, State]:
        """Those that the site has, and that are at most a few steps behind the baton's."""
        held = zip(parts, await self.states.get(parts), strict=True)
        return {part: each.state for part, each in held if steps_behind(baton, part, each.state) <= LOST_VISITS}

    async def copy_step(self, site: int, request: Fetch, away_s: float, until_s: float | None) -> bool:
        """The download outlasts its duty. Or a standby that is behind would begin each one twice, and stay behind."""

        async def copy() -> bool:
            with suppress(TimeoutError):
                async with asyncio.timeout_at(until_s):
                    size_bytes = self.plan.total_bytes * self.share(request.which)
                    return await self.states.copy(site, request, size_bytes, away_s)
            return False

        copying = self.tasks.spawn(copy())
        try:
            return await asyncio.shield(copying)
        except asyncio.CancelledError:
            self._copying.update(dict.fromkeys(request.which, copying))
            raise

    async def catch_up(
        self, baton: Baton, parts: Sequence[int], *, must: bool, owner: int | None = None
    ) -> dict[int, State]:
        """The newest states in reach. The newest view stands in for one that has long been out of reach.

        If the site `must` have them all, it waits as long for them here. A standby names its `owner`.
        """
        states = await self._fetched(baton, parts, owner)
        for _ in range(LOST_VISITS * must):
            if missing := [part for part in parts if part not in states]:
                await asyncio.sleep(max(baton.course.visit_s, self.context.patience_s))
                states |= await self._fetched(baton, missing, owner)
        missing = [part for part in parts if part not in states]
        numbers = len(baton.course.affords) if baton.course.rota.lap else LOST_VISITS  # a shift's lap is about as long
        if lost := [part for part in missing if must or baton.number - baton.holders[part][0].number > numbers]:
            for part in lost:
                self.context.emit("visit_state_lost", number=baton.number, part=part)
            sizes_bytes = {part: self.plan.state_bytes * self.share([part]) for part in lost}
            for part, state in (await self.views.newest(baton, sizes_bytes)).items():
                states[part] = state._replace(mark=zlib.crc32(state.message))
                self.states.put(part, Dated(baton.number - 1, states[part]))
        return states

    async def _fetched(self, baton: Baton, parts: Sequence[int], owner: int | None) -> dict[int, State]:
        """Each part's holders are asked in turn. The first is then waited for, if it alone has the last step."""
        downloads = asyncio.Semaphore(DOWNLOADS)
        last_number = max((each[0].number for each in baton.holders if each), default=0)
        by_holders = defaultdict[tuple[Holder, ...], list[int]](list)
        for part in parts if baton.holders else ():
            by_holders[baton.holders[part]].append(part)

        async def ask(holder: Holder, parts: Sequence[int], away_s: float = 0) -> None:
            if copying_before := {self._copying[part] for part in parts if part in self._copying}:
                await asyncio.wait(copying_before)
            held = zip(parts, await self.states.get(parts), strict=True)
            if behind := [part for part, each in held if steps_behind(baton, part, each.state) > 0]:
                request = Fetch(Wanted.STATES, baton.number - 1, which=tuple(behind), is_urgent=owner is None)
                request = replace(request, awaits_step=holder.number == last_number)
                async with downloads:
                    size_bytes = self.plan.state_bytes * self.share(behind)
                    copying = self.tasks.spawn(self.states.copy(holder.site, request, size_bytes, away_s))
                    self._copying.update(dict.fromkeys(behind, copying))
                    await asyncio.wait([copying])  # which outlasts its visit, or a busy link might never finish one

        async def ask_all(holders: Sequence[Holder], parts: Sequence[int]) -> None:
            first, older = holders[0], [each for each in holders if each.number < holders[0].number]
            for holder in sorted(holders[: len(holders) - len(older)], key=lambda each: each.site != owner):
                await ask(holder, parts)
            if first.number == last_number and not self.calls.is_there(first.site):
                await ask(first, parts, AWAY_VISITS * baton.course.visit_s)
            for holder in older:
                if holder.steps >= first.steps - LOST_VISITS:
                    await ask(holder, parts)

        await asyncio.gather(*(ask_all(holders, each) for holders, each in by_holders.items() if holders))
        return await self.recent_states(baton, parts)
