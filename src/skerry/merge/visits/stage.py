"""One site's visits, and its answers to peers.

Once it has sent its gradient, each member waits for the first in the roster's line to pass the baton on. If that one is
gone it turns to the next, and does so itself when its own turn comes. So a baton is dropped only with its whole cell.
A restarted site has its views, its states and the last baton, and joins the next roll call.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from msgspec.structs import replace

from skerry.budget.meter import Purpose
from skerry.cell.clock import RunClock
from skerry.cell.context import Context
from skerry.formats.align import AlignStatus, Candidate
from skerry.formats.status import Waiting
from skerry.formats.visit_messages import (
    Copy,
    Fetch,
    Fetched,
    Offer,
    Presence,
    Probe,
    RollCall,
    Roster,
    Seen,
    VisitRequest,
    Wanted,
)
from skerry.formats.visits import VisitPlan, last_cells
from skerry.merge.chunks import Chunks
from skerry.merge.desk import Desk, Told
from skerry.merge.keeping.sender import billed_bytes
from skerry.merge.pieces.piece_store import PieceStore
from skerry.merge.visits import caller, states
from skerry.merge.visits import course as rules
from skerry.merge.visits.calls import Calls, Payloads, held
from skerry.merge.visits.closing import Closing, take_copy
from skerry.merge.visits.ring import Ring
from skerry.merge.visits.visit import Setting, Visit
from skerry.waiting import Background, Signal, now, until

CALLING_ROUND_TRIPS = 1  # for the offer and the roster to travel, which nobody can time
BULK = {
    Wanted.STATES: Purpose.HANDOVER,
    Wanted.VIEWS: Purpose.PASSES,
    Wanted.NEWS: Purpose.PASSES,
    Wanted.UPDATES: Purpose.PASSES,
    Wanted.GRADIENTS: Purpose.PASSES,
}


class Result(NamedTuple):
    model: Candidate | None
    told: Told
    cut_short: str | None


class Surroundings(NamedTuple):
    """What the rest of aligning knows."""

    is_ordered: Callable[[], bool]  # to close
    is_trainer_coming: Callable[[], bool]
    trade_end: Callable[[int], Awaitable[object]]  # with a peer, if the visits are over for either
    clock: RunClock


class Visits:
    def __init__(
        self, context: Context, plan: VisitPlan, store: PieceStore, chunks: Chunks, desk: Desk, around: Surroundings
    ) -> None:
        self._context, self._plan, self._store, self._chunks, self._desk = context, plan, store, chunks, desk
        self._around, self._tasks = around, Background(context.tasks)
        self._calls = calls = Calls(context, self._tasks)
        self._setting = Setting(context, plan, desk, calls, states.States(store, calls), [])
        self.ring = Ring(self._setting, store, self._tasks, around.trade_end)
        self._may_end = context.topology.cell_of(context.me) in last_cells(len(context.plan.cells))
        self._visit: Visit | None = None
        self._closing: Closing | None = None
        self._visit_tasks = Background(self._tasks)
        self._passing: asyncio.Task[Payloads | None] | None = None
        self._calling: tuple[int, asyncio.Task[Payloads | None]] | None = None
        self._promise = 0, 0, -math.inf  # the number, the caller, and until when
        self._spared: tuple[int, int] | None = None  # the last visit's number, and the bytes that were left before it
        self._copies: dict[Candidate, asyncio.Task[Payloads | None]] = {}
        self._was_awaited = False  # in vain, since its trainer was last ready
        self._was_late = False  # in the visit before the last
        self._result: Result | None = None
        self._changed = Signal()

    async def run(self) -> Result:
        """Call once the average is on disk. It returns only in the cell that ends the visits."""
        self._setting.sizes.extend(await self._desk.open())
        for chore in self._setting.states.keep_saving(), self.ring.keep_saving(), self.ring.watch(self._is_working):
            self._tasks.spawn(chore)
        self._changed.fire()
        await until(lambda: self._result, self._changed)
        assert self._result
        self._context.emit("visits_over", passes=self.ring.baton.course.passes, cut_short=self._result.cut_short)
        return self._result

    def stop(self) -> None:
        self._tasks.stop()

    def clear_away(self) -> None:
        """Once no restart could need the site's views and states."""
        self.stop()
        self._desk.close()
        self._context.tasks.spawn(self._store.drop(states.SERIES))

    def status(self) -> AlignStatus:
        baton, course, told = self.ring.baton, self.ring.baton.course, self._desk.told(self.ring.baton.steering)
        before, after, left = told.average_loss, told.loss, max(0, rules.visits_left(self._plan, course))
        return AlignStatus(
            passes=course.passes,
            best_pass=0 if before is not None and after is not None and after >= before else course.passes,
            loss_before=before,
            loss_after=after,
            turn=course.passes,
            turns=course.passes + 1 + left,
            cells=(self.ring.cell_of(baton.number or 1),),
            progress=course.progress,
            left_s=left * course.visit_s,
        )

    def waiting(self) -> list[Waiting]:
        return list(filter(None, [self.ring.waiting]))

    async def answer(self, peer: int, request: VisitRequest) -> object:
        is_over, baton = self._tasks.stopped, self.ring.baton
        match request:
            case Probe(number) if not is_over:
                is_working = self._is_working() and self._visit is not None and self._visit.number >= number
                is_calling = self._calling is not None and not self._calling[1].done()
                return Seen(True, is_working or is_calling, baton if baton.number > number else None)
            case Probe():
                return Seen(is_over=True)
            case RollCall(number):
                return Presence(number) if is_over else self._presence(peer, number)
            case Roster() if not is_over:
                self._begin(request)
            case Offer() if not is_over:
                return await self._call(request)
            case Copy(candidate, hold_s) if not is_over:
                if candidate not in self._copies:
                    self._copies[candidate] = self._tasks.spawn(take_copy(self._context, self._chunks, candidate))
                return await held(self._copies[candidate], hold_s)
            case Fetch() if not is_over:
                began, found = now(), await self._fetched(request)
                size_bytes = int(billed_bytes(self._context.plan, sum(map(len, found.payloads or ()))))
                purpose = BULK.get(request.wanted) if found.payloads else None
                size_bytes += int(self._visit.owed_bytes()) if self._visit and purpose is Purpose.PASSES else 0
                is_affordable = not purpose or self._context.account.affords(size_bytes, purpose, bulk=True)
                found = replace(found, held_s=now() - began) if purpose else found
                return found if is_affordable and not (purpose and self._is_stalled(size_bytes)) else Fetched()
            case _:  # so that it does not take this site's place
                await self._around.trade_end(peer)
        return Fetched()

    def parcel_of(self, request: VisitRequest, answer: object) -> tuple[Purpose, bool]:
        """What the answer is charged to, and whether it is bulk."""
        has_payloads = isinstance(answer, Fetched) and bool(answer.payloads)
        purpose = BULK.get(request.wanted) if isinstance(request, Fetch) and has_payloads else None
        return purpose or self._calls.purpose, purpose is not None

    def _is_stalled(self, size_bytes: int) -> bool:
        """As when the site cannot reach a quorum of its cell."""
        return self._context.account.would_stall(size_bytes, self._context.patience_s)

    def _spare_bytes(self) -> int:
        kept_bytes = self._plan.closing_bytes + self._may_end * self._plan.result_bytes
        return self._context.account.ledger.align_room - kept_bytes

    def _is_working(self) -> bool:
        return self._passing is not None and not self._passing.done()

    def _presence(self, peer: int, number: int) -> Presence:
        context, known = self._context, self.ring.baton.number
        promised, rival, until_s = self._promise
        if known >= number or (promised == number and rival != peer and now() < until_s):
            return Presence(known)
        if (promised, rival) != (number, peer) or now() >= until_s:  # or rivals could keep each other waiting for ever
            self._promise = number, peer, now() + context.patience_s
        lineages = self._desk.lineages() if self._setting.sizes else None
        reading = self._desk.reading() if lineages else None
        spare_bytes, lap_bytes = self._spare_bytes(), 0
        if self._spared:
            lap_bytes = max(0, self._spared[1] - spare_bytes) * len(context.plan.cells) // (number - self._spared[0])
        self._was_awaited &= reading is None
        is_coming = reading is None and self._around.is_trainer_coming()
        is_slow = context.peers.is_own_link_slow() or (self._was_late and bool(self._visit and self._visit.is_late))
        is_slow |= bool(self._store.failure) or self._is_stalled(self._plan.visit_bytes)
        presence = Presence(known, True, tuple(lineages or ()), reading, is_coming, self._was_awaited, spare_bytes)
        return replace(presence, lap_bytes=lap_bytes, is_slow=is_slow, best_bytes_s=self._calls.gauge.best_bytes_s)

    async def _call(self, offer: Offer) -> Fetched:
        around = self._around

        async def call() -> Payloads | None:
            if not await until(lambda: self._setting.sizes, self._changed, timeout_s=self._context.patience_s):
                return None
            return await caller.call(self._setting, self._tasks, offer.baton, around.is_ordered, around.clock)

        number, calling = self._calling or (0, None)
        if calling is None or calling.done() or number < offer.baton.number:
            if offer.baton.number <= self.ring.baton.number:
                return Fetched(())
            if calling:
                calling.cancel()
            self._calling = offer.baton.number, (calling := self._tasks.spawn(call()))
        return await held(calling, offer.hold_s)

    def _begin(self, roster: Roster) -> None:
        context, baton = self._context, roster.baton
        if baton.number < self.ring.baton.number or (self._visit and baton.number <= self._visit.number):
            return
        self.ring.hear(baton)
        self._calls.begin(baton.course)
        if self._setting.sizes:
            self._spared = baton.number, self._spare_bytes()
        self._was_late = bool(self._visit and self._visit.is_late)
        self._was_awaited = not (self._setting.sizes and self._desk.lineages() and self._desk.reading() is not None)
        self._visit_tasks.stop()
        self._visit_tasks = tasks = Background(self._tasks)
        self._visit = visit = Visit(self._setting, roster, tasks)
        self._closing = Closing(self._setting, visit, self._chunks, tasks) if baton.course.closings else None
        self._passing = tasks.spawn(self._pass_on(visit, self._closing))
        owned = sum(len(lot.parts) for lot in roster.lots if lot.owners[0] == context.me)
        context.emit("visit", number=baton.number, caller=context.name(roster.caller), owned=owned)
        self._changed.fire()

    async def _pass_on(self, visit: Visit, closing: Closing | None) -> Payloads | None:
        context, roster, baton, began = self._context, visit.roster, visit.roster.baton, now()
        cells = len(context.plan.cells)
        if closing and (self._may_end or baton.course.closings > cells):
            model = await closing.run() if baton.course.passes else None
            if model or not baton.course.passes or baton.course.closings > 2 * cells:
                trouble = rules.cut_short(self._plan, replace(baton.course, passes=model.passes if model else 0))
                trouble = trouble if model or not baton.course.passes else rules.NO_RESULT
                self._result = Result(model, self._desk.told(baton.steering), trouble)
                self._changed.fire()
                return ()
        await visit.until_sent()
        for site in roster.line[: roster.line.index(context.me)]:
            if await self._calls.fetch(site, visit.request(Wanted.PASSED)) is not None:
                break
        else:
            owners, senders = await visit.steps()
            took_s = now() - began + CALLING_ROUND_TRIPS * context.plan.link.round_trip_s
            holders = states.with_holders(baton, len(roster.views), owners)
            sizes = self._setting.sizes or [1] * len(holders)
            steps = sum(size * each[0].steps for size, each in zip(sizes, holders, strict=False) if each)
            course = rules.ended(baton.course, senders, took_s, steps / sum(sizes)) if roster.lots else baton.course
            await self.ring.pass_on(replace(baton, course=course, holders=holders))
        visit.pass_on()
        self._visit_tasks.spawn(visit.catch_up())
        return ()

    async def _fetched(self, request: Fetch) -> Fetched:
        visit = self._visit if self._visit and self._visit.number == request.number else None
        if request.awaits_step and visit and await visit.is_stepping(request.which, request.hold_s):
            return Fetched(is_coming=True)
        if request.wanted is Wanted.STEPPED:
            return Fetched(())
        if request.wanted is Wanted.STATES:
            return Fetched(await self._setting.states.get(request.number, request.which))
        if request.wanted in (Wanted.VIEWS, Wanted.NEWS):
            return Fetched(await self._setting.updates_since(request.which, request))
        if self._promise[0] == request.number > (self._visit.number if self._visit else 0) and now() < self._promise[2]:
            before, began = self._visit, now()  # so the roster is on its way
            if not await until(lambda: self._visit is not before, self._changed, timeout_s=request.hold_s):
                return Fetched(is_coming=True)
            request = replace(request, hold_s=max(0.0, request.hold_s - (now() - began)))
        visit = self._visit
        if request.wanted is Wanted.PASSED and self.ring.baton.number > request.number:
            return Fetched(())
        if not (visit and self._passing and (visit.number, visit.roster.caller) == (request.number, request.caller)):
            return Fetched()
        if request.wanted is Wanted.PASSED:
            return await held(self._passing, request.hold_s)
        return await (self._closing.answer(request.wanted, request.hold_s) if self._closing else visit.answer(request))
