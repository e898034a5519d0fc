"""One site's visits, and its answers to peers.

Once it has sent its gradient, each member waits for the first in the roster's line to pass the baton on. If that one is
gone it turns to the next, and does so itself when its own turn comes. So a baton is dropped only with its whole cell.
A restarted site has its views, its states and the last baton, and joins the next roll call.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from itertools import takewhile
from typing import NamedTuple

from msgspec.structs import replace

from skerry.budget.meter import Purpose
from skerry.cell.clock import RunClock
from skerry.cell.context import Context
from skerry.fleet.cells import rotated
from skerry.formats.align import AlignStatus, Candidate, marked
from skerry.formats.status import Waiting
from skerry.formats.visit_messages import (
    Baton,
    Copy,
    Course,
    Fetch,
    Fetched,
    Holder,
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
from skerry.merge.align.holding import PACED, Holding
from skerry.merge.align.visits import absences, caller, shifts, states, views
from skerry.merge.align.visits import course as rules
from skerry.merge.align.visits.calls import Calls, Payloads, held
from skerry.merge.align.visits.closing import Closing, Writer, take_copy
from skerry.merge.align.visits.hold import Hold
from skerry.merge.align.visits.hubs import Hub
from skerry.merge.align.visits.owners import Owners
from skerry.merge.align.visits.ring import Ring
from skerry.merge.align.visits.setting import Setting
from skerry.merge.align.visits.visit import Visit
from skerry.merge.chunks import Chunks
from skerry.merge.desk import Desk, Told
from skerry.merge.keeping.sender import billed_bytes
from skerry.merge.pieces import resume
from skerry.merge.pieces.piece_store import PieceStore
from skerry.net.health import Pace
from skerry.waiting import Background, Signal, now, until

CALLING_ROUND_TRIPS = 1  # for the offer and the roster to travel, which nobody can time
LONGEST_LOOK_S = 60.0
BULK = {
    Wanted.STATES: Purpose.HANDOVER,
    Wanted.STEP: Purpose.HANDOVER,
    Wanted.STATE_OF_VIEW: Purpose.HANDOVER,
    Wanted.VIEWS: Purpose.PASSES,
    Wanted.NEWS: Purpose.PASSES,
    Wanted.UPDATES: Purpose.PASSES,
    Wanted.GRADIENTS: Purpose.PASSES,
}
OF_A_VISIT = {  # requests that only a site with the visit's roster can answer
    *(Wanted.UPDATES, Wanted.GRADIENTS, Wanted.STEPPING, Wanted.STEP),
    *(Wanted.PASSED, Wanted.MADE, Wanted.KEPT, Wanted.SAFE),
}


def _bulk_purpose(request: Fetch) -> Purpose | None:
    return Purpose.SEAL if request.is_last else BULK.get(request.wanted)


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
    holding: Holding


class Visits:
    def __init__(
        self, context: Context, plan: VisitPlan, store: PieceStore, chunks: Chunks, desk: Desk, around: Surroundings
    ) -> None:
        self._context, self._plan, self._store, self._chunks, self._desk = context, plan, store, chunks, desk
        self._around, self._tasks = around, Background(context.tasks)
        self._calls = calls = Calls(context, self._tasks)
        self._views = views.Views(context, store, desk, calls)
        self._setting = Setting(
            context, plan, desk, calls, states.States(store, desk, calls), self._views, around.holding, [], self._tasks
        )
        self.ring = Ring(self._setting, store, self._tasks, around.trade_end)
        self._writer = Writer(self._setting, store, chunks, self.ring)
        self._owners = Owners(self._setting, self._tasks)
        self._hold = Hold(self._setting, self.ring, self._tasks, around.is_ordered)
        self._may_end = context.topology.cell_of(context.me) in last_cells(len(context.plan.cells))
        self._visit: Visit | None = None
        self._closing: Closing | None = None
        self._hub: Hub | None = None
        self._is_closing = False  # and it has not yet failed
        self._visit_tasks = Background(self._tasks)
        self._passing: asyncio.Task[Payloads | None] | None = None
        self._calling: tuple[int, asyncio.Task[Payloads | None]] | None = None
        self._promise = 0, 0, -math.inf  # the number, the caller, and until when
        self._spared: tuple[Baton, int] | None = None  # of the last visit, and the spare bytes then, less the budget
        self._copies: dict[Candidate, asyncio.Task[Payloads | None]] = {}
        self._was_awaited = False  # in vain, since its trainer was last ready
        self._was_late = self._has_lagged = False  # in the visit before the last, and in any
        self._number = 0  # of its last roster, as a member or as an owner
        self._moved_at = math.inf  # when it was ready, or its last roll call or visit began
        self._retreats = 0  # that it has logged
        self._result: Result | None = None
        self._changed = Signal()

    async def run(self) -> Result:
        """Call once the average is on disk. It returns only in the cell that ends the visits."""
        await self._views.open()
        self._setting.sizes.extend(await self._desk.open())
        self._moved_at = min(self._moved_at, now())
        saving = self._setting.states.keep_saving(), self._views.keep_saving(), self.ring.keep_saving()
        for chore in *saving, self.ring.watch(self._is_working), self._wake_when_able():
            self._tasks.spawn(chore)
        if self.ring.baton.number and not self._visit:
            self._visit_tasks.spawn(self._catch_up())
        self._changed.fire()
        await until(lambda: self._result, self._changed)
        assert self._result
        model, _, cut_short = self._result
        self._context.emit("visits_over", passes=model.passes if model else 0, cut_short=cut_short)
        return self._result

    def stop(self) -> None:
        self._tasks.stop()

    def clear_away(self) -> None:
        """Once no restart could need the site's views and states."""
        self.stop()
        self._desk.close()
        for series in states.SERIES, views.SERIES:
            self._context.tasks.spawn(self._store.drop(series))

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
            retreats=told.retreats,
            is_idle=told.is_idle,
        )

    @property
    def lacks_trainer(self) -> bool:
        return not (self._tasks.stopped or self._result or self._is_ready())

    def waiting(self) -> list[Waiting]:
        context, course, found = self._context, self.ring.baton.course, [self.ring.waiting]
        if (awaited := self._desk.awaited()) is not None:
            found.append(Waiting(awaited, context.names([context.me])))
        if paced := self._owners.paced():
            found.append(Waiting(PACED, context.names(sorted(paced))))
        if rules.idle_laps(course) and not self._is_closing:
            what = "write the result of" if course.closings or course.is_ordered else "go on with"
            unable = context.names([context.me] * (not self._writer.is_able))
            found.append(Waiting(f"trainers that can {what} the passes", unable))
        elif self._is_working() and (holding := self._hold.waiting(course)):
            found.append(holding)
        elif now() - self._moved_at > rules.LONGEST * course.visit_s + context.patience_s and not self.ring.waiting:
            if self._closing and self._is_closing:
                found.append(self._closing.waiting())
            elif self._is_working() or self._is_calling():
                found.append(Waiting(f"pass {course.passes + 1}", context.names(self._calls.awaited())))
            elif self.ring.baton.number and not self._visit:  # the baton may have been dropped in a power cut
                found.append(Waiting("the passes to come to its cell, for the first time since it started", ()))
        return list(filter(None, found))

    async def answer(self, peer: int, request: VisitRequest) -> object:
        is_over = self._tasks.stopped
        match request:
            case Probe(number, needs_quorum) if not is_over:
                is_able, baton = not needs_quorum or await self._calls.reaches_quorum(), self.ring.baton
                is_working = self._is_working() and self._visit is not None and self._visit.number >= number
                seen = Seen(is_able, is_working or self._is_calling(), baton if baton.number > number else None)
                return replace(seen, is_apart=not all(map(self._context.peers.is_up, self._calls.apart)))
            case Probe():
                return Seen(is_over=True)
            case RollCall(number):
                return Presence(number) if is_over else self._presence(peer, number)
            case Roster() if not is_over:
                self._begin(request)
            case Offer() if not is_over:
                return await self._call(request)
            case Copy(candidate, hold_s) if not is_over:
                if self._store.failure:
                    return Fetched()
                if candidate not in self._copies:
                    self._copies[candidate] = self._tasks.spawn(take_copy(self._context, self._chunks, candidate))
                return await held(self._copies[candidate], hold_s)
            case Fetch() if not is_over:
                began, found = now(), await self._fetched(request)
                if not (found.pieces and (purpose := _bulk_purpose(request))):
                    return found
                pieces = resume.shorten(found.pieces, request.begun)
                size_bytes = int(billed_bytes(self._context.plan, sum(map(len, pieces.values()))))
                size_bytes += int(self._owners.owed_bytes) * (
                    purpose is Purpose.PASSES or request.wanted is Wanted.STEP
                )
                if self._context.account.affords(size_bytes, purpose, bulk=True) and not self._is_stalled(size_bytes):
                    return Fetched(pieces, held_s=now() - began)
            case _:  # so that it does not take this site's place
                await self._around.trade_end(peer)
        return Fetched()

    def parcel_of(self, request: VisitRequest, answer: object) -> tuple[Purpose, bool]:
        """What the answer is charged to, and whether it is bulk."""
        has_payloads = isinstance(answer, Fetched) and bool(answer.pieces)
        purpose = _bulk_purpose(request) if isinstance(request, Fetch) and has_payloads else None
        return purpose or self._calls.purpose, purpose is not None

    def _is_stalled(self, size_bytes: int) -> bool:
        """As when the site cannot reach a quorum of its cell."""
        return self._context.account.would_stall(size_bytes, self._context.patience_s)

    def _spare_bytes(self) -> int:
        kept_bytes = self._plan.closing_bytes + self._may_end * self._plan.result_bytes
        return self._context.account.ledger.align_room - kept_bytes

    def _is_ready(self) -> bool:
        return bool(self._setting.sizes and self._desk.lineages()) and self._desk.reading() is not None

    def _has_failed(self) -> bool:
        return self._is_ready() and self._visit is not None and self._visit.has_failed

    def _may_still_lag(self) -> bool:
        """A visit that has waited for the site cannot show that it is in time."""
        return self._visit is not None and (self._visit.is_late or self._context.me in self._visit.roster.awaited)

    def _is_working(self) -> bool:
        return self._passing is not None and not self._passing.done()

    def _is_calling(self) -> bool:
        return self._calling is not None and not self._calling[1].done()

    async def _catch_up(self) -> None:
        """After a restart."""
        context, setting = self._context, self._setting
        mates = [site for site in context.members if site != context.me]
        for part in range(len(setting.sizes)):
            there = rotated(list(filter(context.peers.is_up, mates)), context.me + part)
            await self._views.catch_up([part], self._plan.change_bytes * setting.share([part]), there)

    async def _wake_when_able(self) -> None:
        """Runs until cancelled. After a long lack of trainers the baton rests for long, so one that is back says so."""
        ring, pauses = self.ring, self._context.backoff(1, growth=1.3)
        while await until(lambda: rules.idle_laps(ring.baton.course), ring.changed):
            began = now()
            while not self._writer.is_able:  # no signal says so
                await asyncio.sleep(max(self._calls.prompt_s, min((now() - began) / 16, LONGEST_LOOK_S)))
            await ring.wake()
            await pauses.sleep()
            await until(lambda: not self._writer.is_able, ring.changed)

    def _presence(self, peer: int, number: int) -> Presence:
        context, known = self._context, self.ring.baton.number
        promised, rival, until_s = self._promise
        is_rivalled = peer in context.members and promised == number and rival != peer and now() < until_s
        if known >= number or is_rivalled:
            return Presence(known)
        if (promised, rival) != (number, peer) or now() >= until_s:  # or rivals could keep each other waiting for ever
            self._promise = number, peer, now() + context.patience_s
        lineages = self._desk.lineages() if self._setting.sizes else None
        reading = self._desk.reading() if lineages else None
        spare_bytes, is_apart = self._spare_bytes(), not context.reaches_quorum()
        is_slow = context.peers.is_own_link_slow() or self._is_stalled(self._plan.visit_bytes)
        cannot_own = bool(is_apart or self._store.failure or not lineages or self._owners.has_stalled(number))
        cannot_own |= not self._calls.gauge.best_bytes_s and context.health.pace(context.me) is Pace.SLOW
        presence = Presence(known, True, spare_bytes=spare_bytes, is_slow=is_slow, cannot_own=cannot_own)
        presence = replace(presence, best_bytes_s=self._calls.gauge.best_bytes_s)
        if peer not in context.members:  # so its own visit may still be going on
            return presence
        if self._spared:
            laps = shifts.turns_since(self._plan, self._spared[0], number)
            lap_bytes = self._spared[1] + context.account.ledger.budget_bytes - spare_bytes
            presence = replace(presence, lap_bytes=max(0, lap_bytes) // laps)
        is_late = bool(self._visit and self._visit.is_late)
        self._was_awaited &= reading is None
        self._has_lagged |= is_slow or is_late
        return replace(
            presence,
            lineages=tuple(lineages or ()),
            reading=reading,
            is_coming=reading is None and self._around.is_trainer_coming(),
            was_awaited=self._was_awaited,
            is_slow=is_slow or (self._was_late and is_late),
            can_write=self._writer.is_able,
            has_refused=self._writer.has_refused,
            has_failed=is_apart or self._has_failed(),
            has_lagged=self._has_lagged,
        )

    async def _call(self, offer: Offer) -> Fetched:
        around = self._around

        async def call() -> Payloads | None:
            if not await until(lambda: self._setting.sizes, self._changed, timeout_s=self._context.patience_s):
                return None
            return await caller.call(self._setting, self._tasks, offer.baton, around.is_ordered, around.clock)

        number, calling = self._calling or (0, None)
        if calling is None or calling.done() or number < offer.baton.number:
            if offer.baton.number <= self.ring.baton.number:
                return Fetched.of(())
            if calling:
                calling.cancel()
            self._moved_at = now()
            self._calling = offer.baton.number, (calling := self._tasks.spawn(call()))
        return await held(calling, offer.hold_s)

    def _begin(self, roster: Roster) -> None:
        context, baton = self._context, roster.baton
        if baton.number < self.ring.baton.number or baton.number <= self._number:
            return
        self._number = baton.number
        self.ring.hear(baton)
        self._calls.begin(baton.course)
        self._owners.begin(roster)
        if self._hub:
            self._hub.stop()
        self._hub = None if context.me in roster.senders else Hub(self._setting, roster, self._tasks)
        self._changed.fire()
        if context.me not in (*roster.line, *roster.senders):
            return
        self._calls.gauge.begin_visit()
        if context.me not in marked(baton.course.missed) and not self._may_still_lag():
            context.excuses.withdraw(context.me)
        if self._setting.sizes:
            spared = baton, self._spare_bytes() - self._context.account.ledger.budget_bytes  # which may grow
            self._spared = spared if roster.lots else None  # a roll call alone is no measure of a visit's cost
        self._was_late = bool(self._visit and self._visit.is_late)
        self._was_awaited = not self._is_ready()
        if roster.caller != context.me:
            self._calls.apart = {site for site in roster.line if not context.peers.is_up(site)}
        self._visit_tasks.stop()
        self._visit_tasks = tasks = Background(self._tasks)
        duties = self._owners.duties(baton.number, roster.caller)
        self._visit = visit = Visit(self._setting, roster, tasks, duties, has_failed=self._has_failed())
        self._closing = Closing(self._setting, visit, self._writer, tasks) if baton.course.closings else None
        may_end = self._may_end or baton.course.closings > len(context.plan.cells)
        self._is_closing = bool(self._closing and may_end and (roster.writers or not baton.course.passes))
        self._moved_at = now()
        self._passing = tasks.spawn(self._pass_on(visit, self._closing))
        owned = sum(len(lot.parts) for lot in roster.lots if lot.owners[0] == context.me)
        context.emit("visit", number=baton.number, caller=context.name(roster.caller), owned=owned)
        if (retreats := self._desk.told(baton.steering).retreats) > self._retreats:
            self._retreats = retreats
            context.emit("passes_retreated", retreats=retreats, passes=baton.course.passes)
        self._changed.fire()

    async def _pass_on(self, visit: Visit, closing: Closing | None) -> Payloads | None:
        context, roster, baton, began = self._context, visit.roster, visit.roster.baton, now()
        if closing and self._is_closing:
            model = await closing.run() if baton.course.passes else None
            if model or (not baton.course.passes and await self.ring.may_end(baton)):
                trouble = rules.cut_short(self._plan, replace(baton.course, passes=model.passes if model else 0))
                self._result = Result(model, self._desk.told(baton.steering), trouble)
                self._changed.fire()
                return ()
            self._is_closing = False
        await visit.until_sent()
        for site in takewhile(context.me.__ne__, roster.line):
            if await self._calls.fetch(site, visit.request(Wanted.PASSED)) is not None:
                break
        else:
            holders = states.with_holders(baton, len(roster.views), newest := await visit.holders())
            took_s = now() - began + CALLING_ROUND_TRIPS * context.plan.link.round_trip_s
            before, steps = map(self._mean_steps, (baton.holders, holders))
            course = rules.idled(baton.course)
            if roster.lots:
                course, took_s = absences.lagged(baton.course, took_s) if roster.awaited else (baton.course, took_s)
                course = rules.ended(course, took_s, steps, has_stepped=steps != before, is_calm=visit.is_calm(newest))
                course = await self._hold.run(course)
            await self.ring.rest(course, partial(self._has_news_for, course))
            await self.ring.pass_on(replace(baton, course=course, holders=holders))
        visit.pass_on()
        self._visit_tasks.spawn(visit.catch_up())
        return ()

    def _mean_steps(self, holders: Sequence[Sequence[Holder]]) -> float:
        sizes = self._setting.sizes or [1] * len(holders)
        return sum(size * each[0].steps for size, each in zip(sizes, holders, strict=False) if each) / (sum(sizes) or 1)

    def _has_news_for(self, course: Course) -> bool:
        """An order or the deadline, with which the cells would end the visits."""
        is_overdue = self._around.clock.is_overdue()
        is_new = self._around.is_ordered() > course.is_ordered or is_overdue > course.is_overdue
        return is_new and not course.closings

    async def _fetched(self, request: Fetch) -> Fetched:
        if request.wanted in OF_A_VISIT and request.number > self._number:
            began, (promised, _, until_s) = now(), self._promise
            is_promised = promised == request.number and began < until_s  # so the roster is on its way
            wait_s = request.hold_s if is_promised else min(request.hold_s, self._calls.dialling_s)
            if request.wanted is not Wanted.PASSED or self.ring.baton.number <= request.number:
                await until(lambda: self._number >= request.number, self._changed, timeout_s=wait_s)
            if is_promised and request.number > self._number:
                return Fetched(is_coming=True)
            request = replace(request, hold_s=max(0.0, request.hold_s - (now() - began)))
        if (request.awaits_step or request.wanted is Wanted.STEP) and await self._owners.is_stepping(request):
            return Fetched(is_coming=True)
        if request.wanted is Wanted.STEPPED:
            return Fetched.of(())
        if request.wanted is Wanted.READY:
            if self._visit and self._has_failed():
                await self._visit.try_again()
            is_able = (self._is_ready() or self._writer.is_able) and not self._has_failed()
            return Fetched.of(() if is_able and await self._calls.reaches_quorum() else None)
        if request.wanted is Wanted.OTHER_READY:
            site = next(filter(self._context.members.__contains__, request.which), None)
            return Fetched.of(() if site is not None and await self._hold.is_ready(site) else None)
        if request.wanted in (Wanted.STATES, Wanted.STEP):
            return Fetched.of(await self._setting.states.answer(request))
        if request.wanted in (Wanted.VIEWS, Wanted.NEWS):
            return Fetched.of(await self._views.updates_since(request.which, request))
        if request.wanted in (Wanted.VIEWS_STEPS, Wanted.STATE_OF_VIEW):
            return Fetched.of(await self._views.answer(request))
        duty = self._owners.duties(request.number, request.caller).get(next(iter(request.which), -1))
        if duty and request.wanted in (Wanted.UPDATES, Wanted.STEPPING):
            return await duty.answer(request)
        if self._hub and self._hub.serves(request):
            return await self._hub.answer(request)
        visit = self._visit
        if request.wanted is Wanted.PASSED and self.ring.baton.number > request.number:
            return Fetched.of(())
        if not (visit and self._passing and (visit.number, visit.roster.caller) == (request.number, request.caller)):
            return Fetched()
        if request.wanted is Wanted.PASSED:
            return await held(self._passing, request.hold_s)
        return await (self._closing.answer(request.wanted, request.hold_s) if self._closing else visit.answer(request))
