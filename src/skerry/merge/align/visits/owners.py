"""What a lot's owner and its standby do in a visit.

The owner brings the visiting cell's view up to the lot's state, gathers the members' gradients, and steps. The standby
copies the change and the total, so it can take over at any moment. Members keep their gradients until their next visit,
so a step that an outage has delayed is still made, beside the next visit.

Both may make the same step. Nothing depends on which of the two goes on: the other is sent its whole state next time.
"""

import asyncio
import math
from collections.abc import Mapping, Sequence
from contextlib import suppress

import msgspec

from skerry.formats.visit_messages import Fetch, Fetched, Roster, Wanted
from skerry.merge.align.visits import shifts
from skerry.merge.align.visits.calls import Payloads, held
from skerry.merge.align.visits.course import LONGEST
from skerry.merge.align.visits.dealing import owed_bytes
from skerry.merge.align.visits.gathering import Gathering
from skerry.merge.align.visits.setting import Setting
from skerry.merge.align.visits.states import Dated, Step, newest_holder
from skerry.waiting import Background, now, race

SPARABLE_SHARE = 0.15  # of the model: members would go on without a smaller lot, so its change must not be late
FRESH_VISITS = 2.0  # the longest that a change waits for the step before it
MOST_TURNS = 4  # in which a site leads one step, and leaves it to the other again
STALLED_LAPS = 2  # for which a site whose duty has stalled takes no other


class Duty:
    """For one lot. `before` is the site's duty for it in the last visit, if it had one."""

    def __init__(self, setting: Setting, roster: Roster, lot: int, tasks: Background, before: "Duty | None") -> None:
        self._setting, self._roster, self._lot, self._tasks, self._before = setting, roster, lot, tasks, before
        self._context, self._calls, self._baton, self._began = setting.context, setting.calls, roster.baton, now()
        self.parts, self._owners = roster.lots[lot].parts, roster.lots[lot].owners
        self.share, self.is_owner = setting.share(self.parts), self._owners[0] == self._context.me
        self.gathering, self._is_leading = Gathering(setting, roster, lot, tasks), False
        self._stepping = self._request(Wanted.STEPPING, [lot])
        self.has_updates = asyncio.Event()  # as a member. Until then, the site's link has better things to fetch
        self._catching_up: asyncio.Task[bool] | None = None
        self._updated_at, self._is_overtaken = math.inf, False
        self._near = asyncio.Future[Payloads | None]()  # the answer to `Wanted.STEPPING`
        self.updated, self.stepped = tasks.spawn(self._update()), tasks.spawn(self._step())
        self.stepped.add_done_callback(self._end)

    def has_stalled(self, *, is_given_up: bool) -> bool:
        """Whether the owner's change was overdue, or its step came to nothing. Its link or its processor may crawl."""
        is_overdue = min(now(), self._updated_at) > self._due_at
        is_overtaken = self._is_overtaken or (is_given_up and not self.stepped.done())
        is_excused = self._calls.back_at > self._began or bool(self._roster.awaited)
        return self.is_owner and (is_overdue or is_overtaken) and not is_excused

    async def answer(self, request: Fetch) -> Fetched:
        """To `Wanted.STEPPING` and `Wanted.UPDATES`."""
        if request.wanted is Wanted.STEPPING:
            return await held(self._near, request.hold_s)
        if (found := await held(self.updated, request.hold_s)).payloads is None:
            return found
        return Fetched.of(await self._setting.views.updates_since(self.parts, request))

    @property
    def _due_at(self) -> float:
        return self._began + LONGEST * self._baton.course.visit_s + self._context.patience_s

    def _request(self, wanted: Wanted, which: Sequence[int], *, is_urgent: bool = False) -> Fetch:
        return Fetch(wanted, self._baton.number, self._roster.caller, tuple(which), is_urgent=is_urgent)

    def _end(self, _: object) -> None:
        self._before = None
        if not self._near.done():
            self._near.set_result(None)

    def _caught_up(self) -> asyncio.Task[bool]:
        """Whether the site has recent states, once its own last step is over."""

        async def catch_up() -> bool:
            if self._before:
                await asyncio.wait([self._before.stepped])
            owner = None if self.is_owner or not self._setting.plan.is_standing else self._owners[0]
            states = await self._setting.catch_up(self._baton, self.parts, must=False, owner=owner)
            return len(states) == len(self.parts)

        self._catching_up = self._catching_up or self._tasks.spawn(catch_up())
        return self._catching_up

    async def _update(self) -> Payloads | None:
        """None if the site's copy of the cell's views stays old."""
        views, request = self._setting.views, self._request(Wanted.UPDATES, [self._lot])
        if self.is_owner:
            self._caught_up()
        has_change = all(await asyncio.gather(*map(self._copy_best, self.parts)))
        if not self.is_owner:
            size_bytes = self._setting.change_bytes(self._baton, self.parts)
            if await views.copy(self._owners[0], request, self.parts, size_bytes, self._away_s(0)) or has_change:
                return ()
        await self._until_fresh()
        if len(states := await self._setting.recent_states(self._baton, self.parts)) < len(self.parts):
            return None
        with suppress(ValueError):
            for part, state in states.items():
                await views.follow(self._baton.number, part, state, shifts.grain(self._baton).coarseness)
            self._context.emit("visit_followed", number=self._baton.number, parts=len(states))
            return ()
        return None

    async def _copy_best(self, part: int) -> bool:
        """Or all members would need a whole view. Returns whether the copy has this visit's change already."""
        views, (wanted, sources) = self._setting.views, self._roster.views[part]
        request, size_bytes = self._request(Wanted.VIEWS, [part], is_urgent=True), self._setting.plan.change_bytes
        for site in sources:
            if await views.lineages(request.number, [part]) == (wanted,):
                break
            if await views.copy(site, request, [part], size_bytes * self._setting.share([part])):
                return (await views.lineages(request.number, [part]))[0].changes > wanted.changes
        return False

    async def _until_fresh(self) -> None:
        """A change that is one step stale is far better than none, which would leave the views a whole lap behind."""
        catching_up, due_at = self._caught_up(), self._began + FRESH_VISITS * self._baton.course.visit_s
        while (await asyncio.wait([catching_up], timeout=self._calls.prompt_s))[1]:
            is_late = now() > due_at or (self.share < SPARABLE_SHARE and self._is_delayed())
            if is_late and len(await self._setting.recent_states(self._baton, self.parts)) == len(self.parts):
                return

    def _is_delayed(self) -> bool:
        """Whether an outage has put the last step off."""
        if self._before and self._before._is_leading:
            return not self._before._near.done()
        holder = newest_holder(self._baton, self.parts[0])
        return holder is not None and not self._calls.is_there(holder.site)

    def _away_s(self, redo_bytes: float) -> float:
        """An owner that is back before its standby could have redone its work is the quicker of the two."""
        plan = self._setting.plan
        redo_bytes += plan.state_bytes * (not plan.is_standing)
        return redo_bytes * self.share / self._context.plan.sites[self._context.me].down_bytes_s

    async def _step(self) -> None:
        """Whichever of the two is further on makes the step, and the other copies it."""
        setting, other = self._setting, next((site for site in self._owners if site != self._context.me), None)
        await asyncio.wait([self.updated])
        self._updated_at = now()
        if setting.plan.is_standing and not self.is_owner:
            if self._context.me in self._roster.senders:
                await race(self.has_updates.wait(), asyncio.sleep(self._baton.course.visit_s))
            await asyncio.wait([self._caught_up()])
        try:
            for turn in range(MOST_TURNS):
                if other is not None and (turn or not self.is_owner) and await self._copy_step(other):
                    return
                if self._context.account.ledger.align_room <= owed_bytes(setting.plan, self.share):
                    return
                may_yield = turn < MOST_TURNS - 1 and (self.is_owner or now() < self._due_at)
                if await self._lead(other if may_yield and setting.plan.is_standing else None):
                    return
                self._is_overtaken |= now() > self._due_at
        finally:
            self.gathering.close()

    async def _copy_step(self, site: int) -> bool:
        """False if the site makes none, has left, or is overdue. A stand-in that keeps no states only waits for it."""
        plan = self._setting.plan
        away_s = self._away_s(plan.gradient_bytes * len(self._roster.senders) / 2)
        until_s = None if self._roster.awaited or self.is_owner else self._due_at
        if not plan.is_standing:
            with suppress(TimeoutError):
                async with asyncio.timeout_at(until_s):
                    return bool(await self._calls.fetch(site, self._stepping, away_s=away_s))
            return False
        if has_come := await self._setting.copy_step(site, self._request(Wanted.STEP, self.parts), away_s, until_s):
            await self._tell(has_gradients=False)
        return has_come

    async def _lead(self, other: int | None) -> bool:
        """False if the site has left the step to the other."""
        gathering, self._is_leading = self._tasks.spawn(self._gather()), True
        try:
            await race(asyncio.wait([gathering]), *([] if other is None else [self._until_ahead(other)]))
            if not gathering.done():
                return False
        finally:
            self._is_leading = False
            gathering.cancel()
        if other is not None and self._calls.back_at > self._began and await self._is_ahead(other):
            return False
        if gathering.result():
            await self._make_step(self.gathering.came)
        return True

    async def _gather(self) -> bool:
        """False without recent states. The gradients need not wait for them."""

        async def tell() -> None:
            if await asyncio.shield(self._caught_up()):
                await self._tell(has_gradients=bool(self.gathering.came))

        running = self._tasks.spawn(self.gathering.run(tell))
        try:
            if has_states := await asyncio.shield(self._caught_up()):
                await running
            return has_states
        finally:
            running.cancel()

    async def _until_ahead(self, other: int) -> None:
        began = now()
        while not await self._is_ahead(other):
            await asyncio.sleep(max(self._calls.prompt_s, (now() - began) / 8))

    async def _is_ahead(self, other: int) -> bool:
        """The owner yields to a standby whose step is near. Any other standby yields to an owner that is back."""
        if not self.is_owner and self._near.done():
            return False
        asking = self._context.peers.try_ask(other, self._stepping, Fetched, self._calls.purpose)
        with suppress(TimeoutError):
            found = await asyncio.wait_for(asking, 2 * self._calls.prompt_s)
            is_back = found is not None and (found.is_coming or bool(found.pieces))
            return bool(found and found.pieces) if self.is_owner else is_back and not self._near.done()
        return False

    async def _make_step(self, sent: Mapping[int, Payloads]) -> None:
        setting, number, made = self._setting, self._baton.number, {}
        self._context.emit("visit_gathered", number=number, members=len(sent))
        for place, (made_in, state) in enumerate(await setting.states.get(self.parts)):
            if sent and made_in < number:  # or this visit's gradients would be applied twice
                part, gradients = self.parts[place], {site: found[place] for site, found in sent.items()}
                total = await setting.desk.total(part, gradients, self._baton.steering)
                message = await setting.desk.step(part, state.message, total)
                after = state.stepped(message, total, sent, is_finishing=self._baton.course.is_finishing)
                made[part] = Dated(number, after), [Step(state.lineage, total)]
        for part, (dated, steps) in made.items():
            setting.states.put(part, dated, steps)
        self._context.emit("visit_stepped", number=number, parts=len(self.parts), members=len(sent))

    async def _tell(self, *, has_gradients: bool) -> None:
        held = await self._setting.states.get(self.parts)
        steps = [each.state.steps + (has_gradients and each.number < self._baton.number) for each in held]
        if not self._near.done():
            self._near.set_result((msgspec.msgpack.encode(steps),))


class Owners:
    """The site's duties in the last two visits that gave it any. A step that is later than that is given up."""

    def __init__(self, setting: Setting, tasks: Background) -> None:
        self._setting, self._tasks = setting, tasks
        self._visits: list[tuple[Roster, Background, dict[int, Duty]]] = []
        self._stalled_until = 0  # a visit's number
        self._paced, self._awaited = set[int](), set[int]()  # of each cell, as of its last roster
        self._share = 0.0  # of the model, that the last roster gave the site

    def begin(self, roster: Roster) -> None:
        setting, number = self._setting, roster.baton.number
        for duty in self._duties():
            duty.gathering.is_wanted.set()
        if not (roster.lots and setting.sizes):
            return
        lots = [lot for lot, each in enumerate(roster.lots) if setting.context.me in each.owners]
        cell = setting.context.topology.members(roster.caller)
        self._awaited = {*roster.awaited, *(site for site in self._awaited if lots and site not in cell)}
        self._paced = self.paced()
        for _, tasks, duties in self._visits[:-1]:
            if any(duty.has_stalled(is_given_up=True) for duty in duties.values()):
                self._stalled_until = number + STALLED_LAPS * len(setting.context.plan.cells)
            tasks.stop()
        before, tasks = self._visits[-1][2] if self._visits else {}, Background(self._tasks)
        duties = {lot: Duty(setting, roster, lot, tasks, before.get(lot)) for lot in lots}
        self._visits = [*self._visits[-1:], (roster, tasks, duties)]
        self._share = sum(duty.share for duty in duties.values() if duty.is_owner or setting.plan.is_standing)
        setting.views.keep_only({part for duty in self._duties() for part in duty.parts})
        if owned := sum(len(duty.parts) for duty in duties.values() if duty.is_owner):
            setting.context.emit("visit_owned", number=number, parts=owned)

    @property
    def owed_bytes(self) -> float:
        """For handing on the site's states."""
        return owed_bytes(self._setting.plan, self._share)

    def has_stalled(self, number: int) -> bool:
        return number <= self._stalled_until or any(duty.has_stalled(is_given_up=False) for duty in self._duties())

    def paced(self) -> set[int]:
        """Awaited senders, without which the site's last steps would have been taken sooner."""
        paced = {site for duty in self._duties() for site in duty.gathering.paced}
        return (paced | self._paced) & self._awaited

    def duties(self, number: int, caller: int) -> dict[int, Duty]:
        """By lot."""
        return next(
            (each for roster, _, each in self._visits if (roster.baton.number, roster.caller) == (number, caller)), {}
        )

    async def is_stepping(self, request: Fetch) -> bool:
        """Still, after a wait: any of those parts, for that visit or an earlier one."""
        duties = [duty for duty in self._duties(request.number) if {*request.which} & {*duty.parts}]
        for duty in duties if request.awaits_step else ():
            duty.gathering.is_wanted.set()
        return bool(duties and (await asyncio.wait([duty.stepped for duty in duties], timeout=request.hold_s))[1])

    def _duties(self, last_number: float = math.inf) -> list[Duty]:
        return [
            duty for roster, _, each in self._visits if roster.baton.number <= last_number for duty in each.values()
        ]
