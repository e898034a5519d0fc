"""What a member does with a roster: it gets each lot's update, takes its gradient, and steps the lots that it owns.

Every transfer is pulled, along a list of sites. A site that comes to itself in a lot's list of owners owns the lot.
The baton goes on while gradients are still coming in, so the next owners are waiting when the states are made.
"""

import asyncio
import itertools
import math
from collections.abc import Coroutine, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from statistics import median

import msgspec
from msgspec.structs import replace

from skerry.cell.context import Context
from skerry.fleet.cells import rotated
from skerry.formats.align import marked
from skerry.formats.visit_messages import Course, Fetch, Fetched, Holder, Roster, Wanted
from skerry.formats.visits import VisitPlan
from skerry.merge.desk import Desk
from skerry.merge.holding import Holding
from skerry.merge.visits import absences
from skerry.merge.visits.calls import Calls, Payloads, held, until_done
from skerry.merge.visits.course import LONGEST
from skerry.merge.visits.dealing import owed_bytes
from skerry.merge.visits.states import LOST_VISITS, State, States, lost_visits
from skerry.merge.visits.views import Views
from skerry.waiting import Background, now

MOST_UPDATES, MOST_GRADIENTS, MOST_STEPS = 0.85, 0.7, 0.85  # the shares that are waited for without limit
NEAR_GRADIENTS = 0.35  # the share from which the baton need not wait for a step
CATCH_UP_LAPS = 0.3  # after a visit of its cell
LEAST_FRESH = 0.6  # of the model: a gradient at older views would do more harm than good


@dataclass(frozen=True)
class Setting:
    """What all of a site's visits work with."""

    context: Context
    plan: VisitPlan
    desk: Desk
    calls: Calls
    states: States
    views: Views
    holding: Holding
    sizes: list[int]  # of the parts; empty until the desk is open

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

    async def states_of(self, roster: Roster, parts: Sequence[int], *, must: bool) -> dict[int, State]:
        """The newest view stands in for a state that has long been out of reach, or for a while if it `must`."""
        baton, sizes_bytes = roster.baton, {part: self.plan.state_bytes * self.share([part]) for part in parts}
        states = await self.states.fetch(baton, sizes_bytes)
        for _ in range(LOST_VISITS * must):
            if missing := {part: each for part, each in sizes_bytes.items() if part not in states}:
                await asyncio.sleep(max(baton.course.visit_s, self.context.patience_s))
                states |= await self.states.fetch(baton, missing)
        lost = {}
        for part in (part for part in parts if part not in states):
            if must or baton.number - baton.holders[part][0].number > lost_visits(baton):
                self.context.emit("visit_state_lost", number=baton.number, part=part)
                lost[part] = sizes_bytes[part]
            elif baton.holders[part][0].steps <= 1:  # the state before that one is the average, which all have
                states[part] = State()
        return states | await self.views.newest(baton, lost) if lost else states


class Visit:
    def __init__(self, setting: Setting, roster: Roster, tasks: Background, *, has_failed: bool) -> None:
        self.roster, self.number = roster, roster.baton.number
        self._setting, self._tasks, self._began = setting, tasks, now()
        self._context, self._plan, self._desk, self._calls = setting.context, setting.plan, setting.desk, setting.calls
        me, is_open = self._context.me, bool(setting.sizes)
        self._is_sender = is_open and me in roster.senders
        self._updates = {
            lot: tasks.spawn(self._update(lot))
            for lot, each in enumerate(roster.lots)
            if self._is_sender or (is_open and me in each.owners)
        }
        self._steps: dict[int, asyncio.Task[None]] = {}
        self._near: dict[int, asyncio.Future[Payloads | None]] = {}  # the answers to `Wanted.STEPPING`
        self._gathering: list[asyncio.Task[Payloads | None]] = []  # of gradients, for those steps
        self._updated = tasks.spawn(self._await_updates())
        self._gradients = self._trial = tasks.spawn(self._take_gradients())
        self.is_passed, self.owned = False, 0.0  # the share of the model
        self.has_failed = has_failed  # to give a gradient, when its trainer was last asked
        self._fetched_at = dict[int, float]()  # the states of each lot that it was dealt, or infinity until then
        self.paced = set[int]()  # awaited senders, without which the site's steps would have been taken sooner
        self._unasked = 1.0  # the share of its gradient

    @property
    def is_late(self) -> bool:
        """Whether most owners have stepped without this site."""
        return self._is_sender and self._unasked > 0.5

    @property
    def has_stalled(self) -> bool:
        """Its link may crawl. No other sign shows that of a site whose downloads never end."""
        due_at = self._began + LONGEST * self.roster.baton.course.visit_s + self._context.patience_s
        return min(now(), max(self._fetched_at.values(), default=0)) > due_at and self._may_stand_in()

    def request(self, wanted: Wanted, which: Sequence[int] = (), parts: Sequence[int] = ()) -> Fetch:
        """With the lineages of those parts."""
        lineages = tuple(own[part] for part in parts) if parts and (own := self._desk.lineages()) else ()
        return Fetch(wanted, self.number, self.roster.caller, tuple(which), lineages)

    async def catch_up(self) -> None:
        """Runs until the next visit, for which a member with two changes to fetch would be late."""
        lap_s = len(self._context.plan.cells) * self.roster.baton.course.visit_s
        missed = [lot for lot, task in self._updates.items() if not task.done() or task.result() is None]
        for laps in itertools.count():
            await asyncio.sleep(lap_s * (2 ** (laps // 3) if laps else CATCH_UP_LAPS))
            for lot in self._updates if laps else missed:
                each = self.roster.lots[lot]
                for site in each.owners[::-1] if self._is_sender and self._updates[lot].done() else ():
                    if await self._copy(site, self.request(Wanted.NEWS, each.parts, each.parts), each.parts):
                        break

    async def try_again(self) -> None:
        """A gradient that goes to nobody shows whether the site's batches still fail."""
        if self._trial.done():
            self._trial = self._tasks.spawn(self._ask_trainer(1.0))
        await asyncio.wait([self._trial], timeout=self._context.plan.link.patience_s / 3)

    async def until_sent(self) -> None:
        await (self._until_updated() if self._context.me in self.roster.line[:2] else asyncio.wait([self._gradients]))

    async def steps(self) -> dict[int, Holder]:
        """Who steps each part."""
        owners = dict[int, Holder]()

        async def ask(lot: int) -> None:
            for site in self.roster.lots[lot].owners:
                if found := await self._stepping(site, lot):
                    made = (Holder(site, self.number, n) for n in msgspec.msgpack.decode(found[0], type=list[int]))
                    return owners.update(zip(self.roster.lots[lot].parts, made, strict=True))

        asking = {self._tasks.spawn(ask(lot)): self._share(lot) for lot in range(len(self.roster.lots))}
        await self._calls.most(asking, MOST_STEPS)
        rates = {site: self._context.plan.sites[site].down_bytes_s for site in self._context.members}
        lots = zip(asking, self.roster.lots, strict=True)
        if poor := [task for task, lot in lots if rates[lot.owners[0]] < median(rates.values())]:  # so it is not late
            await asyncio.wait(poor, timeout=self.roster.baton.course.visit_s / 2)
        for task in asking:
            task.cancel()
        return owners

    async def is_stepping(self, parts: Sequence[int], hold_s: float) -> bool:
        """Still, after a wait."""
        tasks = [task for lot, task in self._steps.items() if set(parts).intersection(self.roster.lots[lot].parts)]
        return bool(tasks and (await asyncio.wait(tasks, timeout=hold_s))[1])

    def pass_on(self) -> None:
        """A step that is not near would now come too late. Updates go on, since the next visit would need them."""

        async def stop_gradients() -> None:
            await asyncio.sleep(self.roster.baton.course.visit_s / 2 + self._calls.prompt_s)
            for task in self._gradients, *self._gathering:
                task.cancel()

        self.is_passed = True
        self._tasks.spawn(stop_gradients())
        for lot, near in self._near.items():
            if not near.done():
                self._steps[lot].cancel()

    async def answer(self, request: Fetch) -> Fetched:
        """To a request about one lot."""
        if (lot := next(iter(request.which), -1)) not in self._updates:
            return Fetched()
        parts = self.roster.lots[lot].parts
        if request.wanted is Wanted.GRADIENTS:
            found = await held(self._gradients, request.hold_s)
            self._unasked -= self._share(lot) if found.payloads else 0
            return Fetched(tuple(found.payloads[part] for part in parts)) if found.payloads else found
        if request.wanted is Wanted.STEPPING and self.is_passed:
            return Fetched(())
        if request.wanted is Wanted.STEPPING and lot in self._steps:
            return await held(self._near[lot], request.hold_s)
        if (found := await held(self._updates[lot], request.hold_s)).payloads is None:
            return found
        if request.wanted is Wanted.STEPPING:
            return Fetched(is_coming=lot in self._steps)
        return Fetched(await self._setting.views.updates_since(parts, request))

    async def _update(self, lot: int) -> Payloads | None:
        """None if the site's views of the lot stay old."""
        me, each = self._context.me, self.roster.lots[lot]
        owner, *stand_ins = each.owners
        route = each.owners if me in each.owners else (each.relays.get(me, owner), owner, *rotated(stand_ins, me + lot))
        is_urgent = me in each.owners or me in each.relays.values()
        for site in dict.fromkeys(route):
            if site == me:  # the later owners are waiting for this one
                with suppress(ValueError):
                    return await self._own(lot) if me == owner or self._may_stand_in() else None
                return None
            request = replace(self.request(Wanted.UPDATES, [lot], each.parts), is_urgent=is_urgent)
            if await self._copy(site, request, each.parts, self._redo_bytes(site, lot)):
                if stand_ins[:1] == [me] and not self.is_passed:
                    self._begin_step(lot, self._stand_by(lot))
                return ()
        return None

    def owed_bytes(self, more: float = 0) -> float:
        """For passing on the states that the site makes in this visit, and this share `more`."""
        return owed_bytes(self._plan, self.owned + more)

    def _can_pass_on(self, lot: int) -> bool:
        return self._context.account.ledger.align_room > self.owed_bytes(self._share(lot))

    def _may_stand_in(self) -> bool:
        """After an outage of its own, the site would come too late, and only fork its view."""
        return self._calls.back_at < self._began

    def _redo_bytes(self, site: int, lot: int) -> float:
        """A stand-in must fetch the states again, so it is no quicker than an owner that is back within that time."""
        return self._plan.state_bytes * self._share(lot) * (site == self.roster.lots[lot].owners[0])

    async def _stepping(self, site: int, lot: int) -> Payloads | None:
        request = self.request(Wanted.STEPPING, [lot])
        return await self._calls.fetch(site, request, redo_bytes=self._redo_bytes(site, lot))

    async def _copy(self, site: int, request: Fetch, parts: Sequence[int], redo_bytes: float = 0) -> bool:
        size_bytes = self._plan.change_bytes * self._setting.share(parts)
        found = await self._calls.fetch(site, request, size_bytes, redo_bytes=redo_bytes)
        with suppress(ValueError):
            await self._setting.views.apply(parts, found or ())
            return True
        return False

    async def _own(self, lot: int) -> Payloads | None:
        parts = self.roster.lots[lot].parts
        if self.is_passed or self._desk.lineages() is None or not self._can_pass_on(lot):
            return None
        fetching = self._setting.states_of(self.roster, parts, must=False)
        dealt = [lot] * (self.roster.lots[lot].owners[0] == self._context.me)
        self._fetched_at |= dict.fromkeys(dealt, math.inf)
        states, *_ = await asyncio.gather(fetching, *map(self._copy_best, parts))
        self._fetched_at |= dict.fromkeys(dealt, now())
        if self.is_passed or not states or len(states) < len(parts):
            return None
        for part in parts:
            await self._setting.views.follow(part, states[part])
        self.owned += self._share(lot)
        self._context.emit("visit_followed", number=self.number, parts=len(parts))
        self._begin_step(lot, self._step(lot, states))
        return ()

    async def _copy_best(self, part: int) -> None:
        """Or all other members would need a whole view."""
        wanted, sources = self.roster.views[part]
        for site in sources:
            request = replace(self.request(Wanted.VIEWS, [part], [part]), is_urgent=True)
            if request.lineages == (wanted,) or await self._copy(site, request, [part]):
                return

    def _begin_step(self, lot: int, work: Coroutine[None, None, None]) -> None:
        near = self._near[lot] = asyncio.Future[Payloads | None]()
        self._steps[lot] = self._tasks.spawn(work)
        self._steps[lot].add_done_callback(lambda _: None if near.done() else near.set_result(None))

    async def _stand_by(self, lot: int) -> None:
        """For an owner that leaves after it has sent its change."""
        each = self.roster.lots[lot]
        await self._until_updated()
        if await self._stepping(each.owners[0], lot) is not None:
            return
        if not (self._may_stand_in() and self._can_pass_on(lot)):
            return
        states = await self._setting.states_of(self.roster, each.parts, must=False)
        if len(states) == len(each.parts):
            await self._step(lot, states)

    async def _step(self, lot: int, states: dict[int, State]) -> None:
        roster, parts, request = self.roster, self.roster.lots[lot].parts, self.request(Wanted.GRADIENTS, [lot])
        size_bytes = self._plan.gradient_bytes * self._share(lot)
        await self._until_updated()
        tasks = {s: self._tasks.spawn(self._calls.fetch(s, request, size_bytes)) for s in roster.senders}
        weights = {task: site not in roster.slow for site, task in tasks.items()}
        may_hurry = (self.number - 1) // len(self._context.plan.cells) % 2 == 1  # or the same members would always miss
        self._gathering += tasks.values()

        def so_far() -> dict[int, Payloads]:
            came = {site: task.result() for site, task in tasks.items() if task.done() and not task.cancelled()}
            return {site: found for site, found in came.items() if found and len(found) == len(parts)}

        def tell() -> None:
            if not self._near[lot].done():
                steps = [states[part].steps + bool(so_far()) for part in parts]
                self._near[lot].set_result((msgspec.msgpack.encode(steps),))

        async def tell_early() -> None:
            await until_done({tasks[site]: 1 for site in roster.awaited}, 1)
            await until_done(weights, NEAR_GRADIENTS)
            if so_far():
                tell()

        async def most() -> None:
            await self._calls.most(weights, MOST_GRADIENTS, may_hurry=may_hurry)
            self.paced.update(site for site in roster.awaited if not tasks[site].done())

        try:
            await asyncio.gather(tell_early(), most())
            tell()
            sent = so_far()
        finally:
            for task in tasks.values():
                task.cancel()
        for place, part in enumerate(parts if sent else ()):
            gradients = {site: found[place] for site, found in sent.items()}
            message = await self._desk.step(part, states[part].message, gradients, roster.baton.steering)
            states[part] = states[part].stepped(message, sent, is_finishing=roster.baton.course.is_finishing)
        self._setting.states.put(self.number, states)
        self._context.emit("visit_stepped", number=self.number, parts=len(parts), members=len(sent))

    async def _until_updated(self) -> None:
        """Gradients are not due before then. But nobody should wait for a site whose own updates are stuck."""
        await asyncio.wait([self._updated], timeout=max(0, self._began + self.roster.baton.course.visit_s - now()))

    async def _await_updates(self) -> float:
        """Returns the share of the model that has this visit's change."""
        await self._calls.most({task: self._share(lot) for lot, task in self._updates.items()}, MOST_UPDATES)
        return sum(self._share(lot) for lot, task in self._updates.items() if task.done() and task.result() is not None)

    async def _take_gradients(self) -> Payloads | None:
        context, fresh = self._context, await asyncio.shield(self._updated)
        if not self._is_sender or fresh < LEAST_FRESH:
            return None
        rates = [context.plan.sites[site].up_bytes_s for site in context.members]
        size = min(
            dict(self.roster.sizes).get(context.me, 1.0), context.plan.sites[context.me].up_bytes_s / median(rates)
        )
        if messages := await self._ask_trainer(size):
            context.emit("visit_sent", number=self.number, fresh=round(fresh, 3))
        return messages

    async def _ask_trainer(self, size: float) -> Payloads | None:
        baton = self.roster.baton
        present = self._setting.holding.stakes.present(marked(baton.course.missed))
        messages = await self._desk.gradients(baton.steering, self._plan.gradient_s, size, present)
        self.has_failed = not messages
        return tuple(messages) if messages else None

    def _share(self, lot: int) -> float:
        return self._setting.share(self.roster.lots[lot].parts)
