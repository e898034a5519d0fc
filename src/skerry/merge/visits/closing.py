"""The last visit: one member turns the newest states into a correction, and most of its cell takes a copy.

Each passes it on to another cell, as it would for the seal. Only then may the fleet drop its states.
"""

import asyncio
import itertools
from contextlib import suppress

import msgspec

from skerry.budget.meter import Purpose
from skerry.cell.context import Context
from skerry.fleet.cells import KEEPERS
from skerry.formats.align import Candidate, marked
from skerry.formats.visit_messages import Copy, Fetched, Wanted
from skerry.merge.chunks import Chunks
from skerry.merge.visits import course as rules
from skerry.merge.visits.calls import Payloads, held
from skerry.merge.visits.visit import Setting, Visit
from skerry.waiting import Background

AWAY_VISITS = 4  # about as long as making a correction takes
CELLS_TRIED = 3
LONGEST_VISITS = 25
KEEPING_SHARE = 0.5  # of the members that are there


async def take_copy(context: Context, chunks: Chunks, candidate: Candidate) -> Payloads | None:
    takers = [context.topology.cell_of(context.me)]
    await chunks.obtain(candidate.digest, Purpose.SEAL, candidate.cells, takers, maker=candidate.maker)
    return ()


class Closing:
    def __init__(self, setting: Setting, visit: Visit, chunks: Chunks, tasks: Background) -> None:
        self._setting, self._visit, self._chunks, self._tasks = setting, visit, chunks, tasks
        self._made: asyncio.Future[Payloads | None] = asyncio.Future()
        self._keeping: asyncio.Future[Payloads | None] = asyncio.Future()
        self._result: asyncio.Future[Payloads | None] = asyncio.Future()
        self._candidate: Candidate | None = None  # that the site holds

    async def run(self) -> Candidate | None:
        """None if no member could make one, or spread it in time. Other cells then try, and get longer."""
        context, course = self._setting.context, self._visit.roster.baton.course
        limit_s = LONGEST_VISITS * (course.visit_s + context.patience_s) * 3 ** (course.closings / len(course.affords))
        with suppress(TimeoutError):
            return await asyncio.wait_for(self._run(), limit_s)
        return None

    async def _run(self) -> Candidate | None:
        context, calls, visit = self._setting.context, self._setting.calls, self._visit
        away_s = AWAY_VISITS * visit.roster.baton.course.visit_s
        for site in visit.roster.line[: visit.roster.line.index(context.me)]:
            if made := await calls.fetch_patiently(site, visit.request(Wanted.MADE), away_s):
                candidate = msgspec.msgpack.decode(made[0], type=Candidate)
                keeping = self._tasks.spawn(self._keep(candidate))
                if await calls.fetch_patiently(site, visit.request(Wanted.SAFE), away_s) is not None:
                    self._made.set_result(made)
                    self._result.set_result(())
                    return candidate
                keeping.cancel()
        if not (own := self._candidate or await self._make()):
            self._made.set_result(None)
            return None
        self._made.set_result((msgspec.msgpack.encode(own := msgspec.structs.replace(own, maker=context.me)),))
        await self._until_kept()
        self._result.set_result(())
        return own

    async def answer(self, wanted: Wanted, hold_s: float) -> Fetched:
        return await held({Wanted.MADE: self._made, Wanted.KEPT: self._keeping}.get(wanted, self._result), hold_s)

    async def _until_kept(self) -> None:
        context, calls, request = self._setting.context, self._setting.calls, self._visit.request(Wanted.KEPT)
        others, waits = [site for site in self._visit.roster.line if site != context.me], context.backoff(1, growth=1.3)
        while True:
            asking = [self._tasks.spawn(calls.fetch(site, request)) for site in others]
            await calls.most(dict.fromkeys(asking, 1), KEEPING_SHARE)
            if sum(not task.cancel() and task.result() is not None for task in asking) >= min(KEEPERS, len(others) / 2):
                return
            await waits.sleep()

    async def _keep(self, candidate: Candidate) -> None:
        context, cells = self._setting.context, self._setting.context.topology.cells
        await take_copy(context, self._chunks, candidate)
        self._candidate, seat = candidate, context.topology.seat_of(context.me)
        counterparts = [cell[seat % len(cell)] for cell in cells if cell != context.members][:CELLS_TRIED]
        waits = context.backoff(1 / 8, growth=1.3)
        for site in itertools.cycle(counterparts):
            if await self._setting.calls.fetch(site, Copy(candidate)) is not None:
                break
            await waits.sleep()
        if not self._keeping.done():
            self._keeping.set_result(())

    async def _make(self) -> Candidate | None:
        setting, roster, context = self._setting, self._visit.roster, self._setting.context
        if not setting.sizes or setting.desk.lineages() is None:
            return None
        course, parts = roster.baton.course, range(len(setting.sizes))
        try:
            states = await setting.states_of(roster, parts, must=True)
            chunks = await setting.desk.correction([states[part].message for part in parts])
        except ValueError:
            return None
        if chunks is None:
            return None
        name, cells = await self._chunks.put(chunks), (context.topology.cell_of(context.me),)
        adjusts = setting.desk.told(roster.baton.steering).adjusts
        course = rules.shaped(course, (site for state in states.values() for site in marked(state.members)))
        steps = sum(setting.share([part]) * states[part].steps for part in parts)  # the baton counts promised ones too
        return Candidate(
            name, 0, max(1, round(steps)), course.shaped_by, cells, adjusts, finished_by=course.finished_by
        )
