"""Passing the baton to the next cell that can work, and finding one that was dropped.

A cell takes each number once, so of two batons the one that is behind ends at the next cell. A cell is skipped only
while most cells can work, so the smaller side of a split waits. A cell that was dark is given only a moment to answer.
After each lap in which no cell has got anywhere, the baton rests for longer.
"""

import asyncio
from collections.abc import Awaitable, Callable, Container
from functools import partial

import msgspec
from msgspec.structs import replace

from skerry.fleet.cells import majority, rotated
from skerry.formats.status import Waiting
from skerry.formats.visit_messages import Baton, Course, Offer, Probe, Seen
from skerry.formats.visits import cell_of
from skerry.merge.align.holding import NO_MAJORITY
from skerry.merge.align.visits import absences, shifts
from skerry.merge.align.visits import course as rules
from skerry.merge.align.visits.setting import Setting
from skerry.merge.pieces.piece_store import PieceStore
from skerry.waiting import Background, Backoff, Signal, change, now, until

SERIES = "visit-baton"
WAVES = 1, 2, 5  # members of a cell that are asked together, until one can call it
CALLERS = 3  # that must all fail before a cell counts as dark
OVERDUE_LAPS, STILL_VISITS = 1.25, 3
REST_GROWTH, MOST_RESTS = 1.5, 40


class Ring:
    def __init__(
        self, setting: Setting, store: PieceStore, tasks: Background, hear_end: Callable[[int], Awaitable[object]]
    ) -> None:
        """`hear_end` is given a peer for which the visits are over."""
        self._context, self._calls, self._store, self._tasks = setting.context, setting.calls, store, tasks
        self._plan, self._cells, self._hear_end = setting.plan, setting.context.topology.cells, hear_end
        self.baton = Baton(0, rules.first(setting.plan, len(self._cells)))  # the highest with which a visit has begun
        self.waiting: Waiting | None = None
        self.changed = Signal()
        self._glances: dict[int, asyncio.Task[tuple[int, Seen] | None]] = {}  # at dark cells

    def cell_of(self, number: int) -> int:
        return cell_of(number, len(self._cells))

    async def open(self) -> None:
        for stored in (await self._store.get(SERIES, [0])).values():
            self.baton = msgspec.msgpack.decode(stored, type=Baton)

    async def keep_saving(self) -> None:
        saved = self.baton
        while await until(lambda: self.baton is not saved, self.changed):
            await self._store.put(SERIES, {0: msgspec.msgpack.encode(saved := self.baton)})

    def hear(self, baton: Baton) -> None:
        if baton.number > self.baton.number:
            self.baton, self.waiting = baton, None
            self.changed.fire()

    async def pass_on(self, baton: Baton) -> None:
        """Returns once a later visit has begun."""
        waits = self._context.backoff(1)
        try:
            if baton.course.dark and await self._offer_round(baton, baton.course.dark):
                return
            while not await self._offer_round(baton):
                await self._sleep(waits)
        finally:
            self.waiting = None

    async def rest(self, course: Course, has_news: Callable[[], bool]) -> None:
        """Before the baton goes on with this course. It ends early at a later visit, or once `has_news`."""
        laps, number, patience_s = rules.idle_laps(course), self.baton.number, self._context.patience_s
        if laps and not course.idle % len(self._cells):
            until_s = (began := now()) + patience_s * REST_GROWTH ** min(laps - 1, MOST_RESTS)
            while now() < until_s and self.baton.number == number and not has_news():
                await change(self.changed, deadline=min(until_s, now() + max(patience_s, (now() - began) / 64)))

    async def wake(self) -> None:
        """Send a resting baton on its next lap, unless another site does so first."""
        context, baton = self._context, self.baton
        turn_s = context.topology.seat_of(context.me) * context.patience_s
        if not await until(lambda: self.baton is not baton, self.changed, timeout_s=turn_s):
            await self._reaches_majority()
            if rules.idle_laps(self.baton.course) and not (self.baton.course.idle + 1) % len(self._cells):
                await self.pass_on(replace(self.baton, course=rules.idled(self.baton.course)))

    async def may_end(self, baton: Baton) -> bool:
        """Waits for a majority of the cells. False if they have made more passes, as beyond a split."""
        context, waits = self._context, self._context.backoff(1)
        try:
            while not await self._reaches_majority():
                self.waiting = Waiting(NO_MAJORITY, context.names_down(range(len(context.plan.sites))))
                await self._sleep(waits)
        finally:
            self.waiting = None
        return self.baton.course.passes <= baton.course.passes or baton.course.trouble == rules.NO_RESULT

    async def watch(self, is_working: Callable[[], bool]) -> None:
        """Runs until cancelled. The cell after a dropped baton is the first to be overdue, and its seats take turns.

        One member of a resting cell looks as early as if all cells rotated, since a whole shift may have restarted.
        """
        context, cells = self._context, len(self._cells)
        cell, seat = context.topology.cell_of(context.me), context.topology.seat_of(context.me)
        if not cell and not await until(lambda: self.baton.number, self.changed, timeout_s=seat * context.patience_s):
            await self.pass_on(self.baton)
        while True:
            baton, was_still = self.baton, False
            visit_s = baton.course.visit_s * context.slowness
            gap_s = STILL_VISITS * visit_s + 2 * context.patience_s
            ahead, place = shifts.visits_until(self._plan, baton, cell), (seat + baton.number) % len(context.members)
            ahead = ahead if place else min(ahead, cells)
            due_s = (ahead + (OVERDUE_LAPS - 1) * max(ahead, cells)) * visit_s + (1 + place / 2) * gap_s
            await change(self.changed, deadline=asyncio.get_running_loop().time() + due_s)
            waits = Backoff(gap_s, context.random)
            while self.baton is baton:
                sights = [] if is_working() else await asyncio.gather(*map(self._find, range(cells)))
                is_still = bool(sights) and not any(each[1].is_working for each in sights if each)
                if is_still and was_still and self.baton is baton:
                    context.emit("visit_revived", number=baton.number)
                    await self.pass_on(baton)
                was_still = is_still and not was_still
                await self._sleep(waits)

    async def _sleep(self, waits: Backoff) -> None:
        """News of a later visit, or the end of an outage, cuts it short."""
        peers, before = self._context.peers, (self.baton.number, self._context.peers.recovered_at)
        await change(self.changed, deadline=asyncio.get_running_loop().time() + self._context.patience_s)
        timeout_s = waits.delay_s() - self._context.patience_s
        signals = self.changed, peers.changed
        if await until(lambda: (self.baton.number, peers.recovered_at) != before, *signals, timeout_s=timeout_s):
            waits.reset()

    async def _reaches_majority(self) -> bool:
        finding = [self._tasks.spawn(self._find(cell, needs_quorum=True)) for cell in range(len(self._cells))]
        while sum(task.done() and bool(task.result()) for task in finding) < majority(len(finding)):
            if not (pending := [task for task in finding if not task.done()]):
                return False
            await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
        return True

    async def _offer_round(self, baton: Baton, doubted: Container[int] = ()) -> bool:
        context, cells, offered, dark = self._context, len(self._cells), baton, set[int]()
        while True:
            offered = shifts.following(self._plan, offered)
            cell, course, began = self.cell_of(offered.number), offered.course, now()
            is_open = cell not in dark and (cell not in doubted or await self._glance(cell, course))
            is_taken = is_open and await self._offer(offered, baton)
            if not (is_taken or dark):
                others = (each for each in range(cells) if each != cell)
                find = partial(self._find, needs_quorum=True)  # a split leaves members of a cell on both sides
                looks = (self._glance(each, course) if each in doubted else find(each) for each in others)
                sights = await asyncio.gather(*looks)
                dark = set(range(cells)) - {context.topology.cell_of(each[0]) for each in sights if each}
            if is_taken or self.baton.number > baton.number:
                return True
            dark.add(cell)
            if cells - len(dark) < majority(cells):
                break
            context.emit("visit_skipped", number=offered.number, cell=cell)
            course = absences.dark(rules.darkened(course, cell, now() - began), self._cells[cell])
            offered = replace(offered, course=course)
        sites = (site for cell in sorted(dark) for site in self._cells[cell])
        self.waiting = Waiting(NO_MAJORITY, context.names_down(sites))
        return False

    async def _offer(self, baton: Baton, after: Baton) -> bool:
        tried, began = set[int](), now()
        while len(tried) < CALLERS and (found := await self._find(self.cell_of(baton.number), tried)):
            if self.baton.number > after.number:
                return True
            self._context.emit("visit_offered", number=baton.number, caller=self._context.name(found[0]))
            is_lost = bool(tried) or now() - began > self._calls.grace_s  # so the first that was asked is away
            offer = Offer(replace(baton, course=rules.delayed(baton.course, now() - began, is_lost=is_lost)))
            if await self._calls.fetch(found[0], offer) is not None:
                return True
            tried.add(found[0])
        return False

    async def _glance(self, cell: int, course: Course) -> tuple[int, Seen] | None:
        """Like `_find`, for a cell that was dark. An answer that comes too late counts the next time."""
        finding = self._glances.get(cell)
        if finding is None or (finding.done() and not finding.result()):
            finding = self._glances[cell] = self._tasks.spawn(self._find(cell, needs_quorum=True))
        await asyncio.wait([finding], timeout=max(len(WAVES) * self._calls.dialling_s, course.visit_s / 2))
        if not finding.done():
            return None
        self._glances.pop(cell, None)
        return finding.result()

    async def _find(
        self, cell: int, tried: set[int] | None = None, *, needs_quorum: bool = False
    ) -> tuple[int, Seen] | None:
        """A member that can call the cell. The site's counterpart is asked first, and then others of all regions."""
        context, members = self._context, self._cells[cell]
        first, *others = rotated(members, context.topology.seat_of(context.me))
        order = [site for site in (first, *context.random.sample(others, len(others))) if site not in (tried or ())]
        order.sort(key=lambda site: not context.peers.is_up(site))
        asking, second_best = dict[asyncio.Task[Seen | None], int](), None
        for count in WAVES:
            asking |= {self._tasks.spawn(self._probe(site, needs_quorum)): site for site in order[:count]}
            del order[:count]
            timeout_s = None if count == WAVES[-1] else self._calls.dialling_s if needs_quorum else self._calls.grace_s
            while asking and (await asyncio.wait(asking, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED))[0]:
                for task in [task for task in asking if task.done()]:
                    site, seen = asking.pop(task), task.result()
                    if seen and seen.is_able and not seen.is_apart:
                        return site, seen
                    second_best = second_best or ((site, seen) if seen and seen.is_able else None)
            if second_best and count > 1:
                break
        return second_best

    async def _probe(self, site: int, needs_quorum: bool) -> Seen | None:
        request = Probe(self.baton.number, needs_quorum)
        seen = await self._context.peers.try_ask(site, request, Seen, self._calls.purpose)
        if seen and seen.baton:
            self.hear(seen.baton)
        if seen and seen.is_over:
            await self._hear_end(site)
        return seen
