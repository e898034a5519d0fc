"""The last visit: one member turns the newest states into a correction, and most of its cell takes a copy.

Each passes it on to another cell, as it would for the seal. Only then may the fleet drop its states. A member
that cannot write leaves it to the next, and a cell in which none can passes the baton on. Nobody gives up.
"""

import asyncio
import itertools
from contextlib import suppress

import msgspec

from skerry.budget.meter import Purpose
from skerry.cell.context import Context
from skerry.fleet.cells import KEEPERS, rotated
from skerry.formats.align import Candidate, bitmap, marked
from skerry.formats.align_messages import Sites
from skerry.formats.status import Waiting
from skerry.formats.visit_messages import Copy, Fetched, Roster, Wanted
from skerry.merge.align.visits.calls import Payloads, held
from skerry.merge.align.visits.ring import Ring
from skerry.merge.align.visits.setting import Setting
from skerry.merge.align.visits.visit import Visit
from skerry.merge.chunks import Chunks
from skerry.merge.pieces.piece_store import PieceStore
from skerry.waiting import Background

AWAY_VISITS = 4  # about as long as making a correction takes
LONGEST_VISITS, MOST_TRIPLINGS = 25, 6
KEEPING_SHARE = 0.5  # of the members that are there


async def take_copy(context: Context, chunks: Chunks, candidate: Candidate, spared: Sites = ()) -> Payloads | None:
    takers = [context.topology.cell_of(context.me)]
    await chunks.obtain(candidate.digest, Purpose.SEAL, candidate.cells, takers, maker=candidate.maker, spared=spared)
    return ()


class Writer:
    """A site's means to write the result, in any last visit."""

    def __init__(self, setting: Setting, store: PieceStore, chunks: Chunks, ring: Ring) -> None:
        self._setting, self._store, self.chunks, self.ring = setting, store, chunks, ring
        self.has_refused = False

    @property
    def is_able(self) -> bool:
        return bool(self._setting.sizes) and self._setting.desk.can_write() and not self._store.failure

    async def write(self, roster: Roster) -> Candidate | None:
        """It states the passes and the sites that are in its very weights."""
        setting, context, course = self._setting, self._setting.context, roster.baton.course
        parts = range(len(setting.sizes))
        if not self.is_able or len(states := await setting.catch_up(roster.baton, parts, must=True)) < len(parts):
            return None
        context.emit("result_gathered", number=roster.baton.number)
        try:
            chunks = await setting.desk.correction([states[part].message for part in parts])
        except ValueError:
            self.has_refused = True
            return None
        if chunks is None or (name := await self._put(chunks)) is None:
            return None
        self.chunks.remember(name, chunks)
        context.emit("result_written", number=roster.baton.number)
        steps = sum(setting.share([part]) * states[part].steps for part in parts)
        return Candidate(
            name,
            0,
            max(1, round(steps)),
            _union(course.shaped_by, *(each.members for each in states.values())),
            (context.topology.cell_of(context.me),),
            setting.desk.told(roster.baton.steering).adjusts,
            finished_by=_union(course.finished_by, *(each.finishers for each in states.values())),
        )

    async def _put(self, chunks: list[bytes]) -> bytes | None:
        """None if the disk fails."""
        putting = asyncio.create_task(self.chunks.put(chunks))
        try:
            while not (putting.done() or self._store.failure):
                await asyncio.wait([putting], timeout=self._setting.calls.prompt_s)
            return putting.result() if putting.done() else None
        finally:
            putting.cancel()


def _union(*bitmaps: bytes) -> bytes:
    return bitmap(site for each in set(bitmaps) for site in marked(each))


class Closing:
    def __init__(self, setting: Setting, visit: Visit, writer: Writer, tasks: Background) -> None:
        self._setting, self._visit, self._writer, self._tasks = setting, visit, writer, tasks
        self._made: asyncio.Future[Payloads | None] = asyncio.Future()
        self._keeping: asyncio.Future[Payloads | None] = asyncio.Future()
        self._result: asyncio.Future[Payloads | None] = asyncio.Future()
        self._candidate: Candidate | None = None  # that the site holds

    def waiting(self) -> Waiting:
        context, awaited = self._setting.context, self._setting.calls.awaited()
        if self._candidate:
            return Waiting("sites to keep the result of the passes", context.names(awaited))
        return Waiting("a member to write the result of the passes", context.names(awaited or [context.me]))

    async def run(self) -> Candidate | None:
        """None if no member could make one, or spread it in time. Other cells then try, and get longer."""
        context, course = self._setting.context, self._visit.roster.baton.course
        laps = min(course.closings / len(course.affords), MOST_TRIPLINGS)
        limit_s = LONGEST_VISITS * (course.visit_s + context.patience_s) * 3**laps
        with suppress(TimeoutError):
            return await asyncio.wait_for(self._run(), limit_s)
        return None

    async def _run(self) -> Candidate | None:
        for site in self._visit.roster.line:
            if candidate := await (self._lead() if site == self._setting.context.me else self._follow(site)):
                self._result.set_result(())
                return candidate
        return None

    async def _follow(self, site: int) -> Candidate | None:
        calls, visit = self._setting.calls, self._visit
        away_s = AWAY_VISITS * visit.roster.baton.course.visit_s
        if not (made := await calls.fetch_patiently(site, visit.request(Wanted.MADE), away_s)):
            return None
        candidate = msgspec.msgpack.decode(made[0], type=Candidate)
        keeping = self._tasks.spawn(self._keep(candidate))
        if await calls.fetch_patiently(site, visit.request(Wanted.SAFE), away_s) is None:
            keeping.cancel()
            return None
        if not self._made.done():
            self._made.set_result(made)
        return candidate

    async def _lead(self) -> Candidate | None:
        if not (own := self._candidate or await self._writer.write(self._visit.roster)):
            self._made.set_result(None)
            return None
        self._candidate = own = msgspec.structs.replace(own, maker=self._setting.context.me)
        self._made.set_result((msgspec.msgpack.encode(own),))
        confirming = self._tasks.spawn(self._writer.ring.may_end(self._visit.roster.baton))
        await self._until_kept()
        if not await confirming:
            await asyncio.Future()  # until the cell's next roster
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
        roster = self._visit.roster
        spared = tuple(site for site in context.members if site not in roster.line or site in roster.slow)
        await take_copy(context, self._writer.chunks, candidate, spared)
        self._candidate, seat = candidate, context.topology.seat_of(context.me)
        seats = itertools.zip_longest(*(rotated(cell, seat) for cell in cells if cell != context.members))
        others = [site for each in seats for site in each if site is not None]  # its counterparts first
        waits = context.backoff(1 / 8, growth=1.3)
        while others and not await self._copy_to_any(candidate, others):
            await waits.sleep()
        if not self._keeping.done():
            self._keeping.set_result(())

    async def _copy_to_any(self, candidate: Candidate, sites: list[int]) -> bool:
        for site in sorted(sites, key=lambda site: not self._setting.context.peers.is_up(site)):
            if await self._setting.calls.fetch(site, Copy(candidate)) is not None:
                return True
        return False
