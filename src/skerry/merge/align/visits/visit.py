"""What a member does with a roster: it gets each lot's update, passes that on, and takes its gradient.

Every transfer is pulled, along a list of sites: an update comes from the member's relay, the owner or the standby.
"""

import asyncio
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from itertools import count, filterfalse
from statistics import median

import msgspec

from skerry.fleet.cells import rotated
from skerry.formats.align import marked
from skerry.formats.visit_messages import Fetch, Fetched, Holder, Roster, Wanted
from skerry.merge.align.visits import shifts
from skerry.merge.align.visits.calls import Payloads, held
from skerry.merge.align.visits.course import gradient_s
from skerry.merge.align.visits.owners import SPARABLE_SHARE, Duty
from skerry.merge.align.visits.setting import Setting
from skerry.merge.align.visits.views import CATCH_UP_MATES
from skerry.waiting import Background, now

MOST_UPDATES = MOST_STEPS = 1 - SPARABLE_SHARE  # the shares that are waited for without limit
UPDATES_GRACE = 0.6  # of the time that most have taken. A lot without its update is a whole lap behind
AWAY_VISITS = 0.5  # for which a lot is waited for while neither of its owners is there
CATCH_UP_LAPS = 0.3  # after a visit of its cell
LEAST_FRESH = 0.6  # of the model: a gradient at older views would do more harm than good


class Visit:
    def __init__(
        self, setting: Setting, roster: Roster, tasks: Background, duties: Mapping[int, Duty], *, has_failed: bool
    ) -> None:
        """`duties` are the site's own, by lot."""
        self.roster, self.number = roster, roster.baton.number
        self._setting, self._tasks, self._began = setting, tasks, now()
        self._context, self._plan, self._desk, self._calls = setting.context, setting.plan, setting.desk, setting.calls
        self._is_sender = bool(setting.sizes) and self._context.me in roster.senders
        self._updates = {
            lot: duties[lot].updated if lot in duties else tasks.spawn(self._update(lot))
            for lot in range(len(roster.lots) * self._is_sender)
        }
        self._updated = tasks.spawn(self._await_updates(duties.values()))
        self._gradients = self._trial = tasks.spawn(self._take_gradients())
        self.has_failed = has_failed  # to give a gradient, when its trainer was last asked
        self._unasked = set(range(len(roster.lots)))  # the lots of its gradient

    @property
    def is_late(self) -> bool:
        """Whether most owners have stepped without this site."""
        return self._is_sender and sum(map(self._share, self._unasked)) > 0.5

    def is_calm(self, holders: Mapping[int, Sequence[Holder]]) -> bool:
        """Whether no site has lately left, and every owner has made its own step."""
        baton, makers = self.roster.baton, {part: each[0].site for part, each in holders.items()}
        has_left = baton.missed_calls or {*marked(baton.course.missed)} - {*marked(baton.course.away)}
        are_owners = all(makers.get(lot.parts[0]) == lot.owners[0] for lot in self.roster.lots)
        return are_owners and not (has_left or self._calls.has_missed_any(self._began))

    def request(self, wanted: Wanted, *which: int, is_urgent: bool = False) -> Fetch:
        return Fetch(wanted, self.number, self.roster.caller, which, is_urgent=is_urgent)

    async def catch_up(self) -> None:
        """Runs until the next visit."""
        me, baton = self._context.me, self.roster.baton
        lap_s = shifts.visits_until(self._plan, baton, self._context.topology.cell_of(me)) * baton.course.visit_s
        mates = [site for site in self.roster.senders if site != me and site not in self.roster.slow]
        for laps in count():
            await asyncio.sleep(lap_s * (2 ** (laps // 3) if laps else CATCH_UP_LAPS))
            for lot, task in self._updates.items():
                if task.done() and (laps or not _has_come(task)):
                    parts, size_bytes = self.roster.lots[lot].parts, self._plan.change_bytes * self._share(lot)
                    await self._setting.views.catch_up(parts, size_bytes, rotated(mates, me + lot + laps))

    async def try_again(self) -> None:
        """A gradient that goes to nobody shows whether the site's batches still fail."""
        if self._trial.done():
            self._trial = self._tasks.spawn(self._ask_trainer(1.0))
        await asyncio.wait([self._trial], timeout=self._context.plan.link.patience_s / 3)

    async def until_sent(self) -> None:
        """Nobody should wait for one of the first in line whose own updates are stuck."""
        if self._context.me in self.roster.line[:2]:
            await asyncio.wait([self._updated], timeout=max(0, self._began + self.roster.baton.course.visit_s - now()))
        else:
            await asyncio.wait([self._gradients])

    async def holders(self) -> dict[int, list[Holder]]:
        """Who will have each part's state of this visit, once most steps are near. The first makes it."""
        holders, sites = dict[int, list[Holder]](), self._context.plan.sites

        async def ask(lot: int) -> None:
            each = self.roster.lots[lot]
            if found := await self._first_near(lot):
                first, steps = found
                order = [first, *(site for site in each.owners if site != first and self._plan.is_standing)]
                for part, made in zip(each.parts, steps, strict=True):
                    holders[part] = [Holder(site, self.number, made) for site in order]

        asking = {self._tasks.spawn(ask(lot)): self._share(lot) for lot in range(len(self.roster.lots))}
        await self._calls.most(asking, MOST_STEPS)
        usual_bytes_s = median(sites[site].down_bytes_s for site in self._context.members)
        lots = zip(asking, self.roster.lots, strict=True)
        if poor := [task for task, lot in lots if sites[lot.owners[0]].down_bytes_s < usual_bytes_s]:  # so not late
            await asyncio.wait(poor, timeout=self.roster.baton.course.visit_s / 2)
        for task in asking:
            task.cancel()
        return holders

    def pass_on(self) -> None:
        """A gradient that is not ready soon would come too late. Updates go on, since the next visit needs them."""

        async def stop_gradients() -> None:
            await asyncio.sleep(self.roster.baton.course.visit_s / 2 + self._calls.prompt_s)
            self._gradients.cancel()

        self._tasks.spawn(stop_gradients())

    async def answer(self, request: Fetch) -> Fetched:
        """To a request about one lot."""
        if (lot := next(iter(request.which), -1)) not in self._updates or request.wanted is Wanted.STEPPING:
            return Fetched()
        parts = self.roster.lots[lot].parts
        if request.wanted is Wanted.GRADIENTS:
            found = await held(self._gradients, request.hold_s)
            self._unasked -= {lot} if found.payloads else set()
            return Fetched.of(found.payloads[part] for part in parts) if found.payloads else found
        if (found := await held(self._updates[lot], request.hold_s)).payloads is None:
            return found
        return Fetched.of(await self._setting.views.updates_since(parts, request))

    async def _first_near(self, lot: int) -> tuple[int, list[int]] | None:
        """The first of the lot's owners to say that its step is near, and the steps that each part will then have."""
        request, away_s = self.request(Wanted.STEPPING, lot), AWAY_VISITS * self.roster.baton.course.visit_s
        (owner, *others), is_due = self.roster.lots[lot].owners, asyncio.Event()
        asking = {self._tasks.spawn(self._calls.fetch(owner, request, away_s=away_s)): owner}
        asking |= {self._tasks.spawn(self._calls.fetch(site, request, is_due=is_due)): site for site in others}
        try:
            while asking and await asyncio.wait(asking, return_when=asyncio.FIRST_COMPLETED):
                for task in [task for task in asking if task.done()]:
                    site, found = asking.pop(task), task.result()
                    if found:
                        return site, msgspec.msgpack.decode(found[0], type=list[int])
                is_due.set()
            # A stand-in says nothing if the owner was back in time to make the step.
            with suppress(TimeoutError):
                asked = self._context.peers.try_ask(owner, request, Fetched, self._calls.purpose)
                if (late := await asyncio.wait_for(asked, self._calls.prompt_s)) and late.payloads:
                    return owner, msgspec.msgpack.decode(late.payloads[0], type=list[int])
            return None
        finally:
            for task in asking:
                task.cancel()

    async def _update(self, lot: int) -> Payloads | None:
        """None if the site's views of the lot stay old. Other relays are asked only for what they have already."""
        me, each, begun = self._context.me, self.roster.lots[lot], dict[int, bytes]()
        request = self.request(Wanted.UPDATES, lot, is_urgent=me in each.relays.values())
        route = list(dict.fromkeys([each.relays.get(me, each.owners[0]), *each.owners]))
        others = rotated(sorted({*each.relays.values()} - {me, *route}), me)[:CATCH_UP_MATES]
        left_s = AWAY_VISITS * self.roster.baton.course.visit_s
        while True:
            for site in route:
                if await self._copy(site, request, lot, begun):
                    return ()
            for site in others:
                if await self._is_next(site, self.request(Wanted.NEWS, *each.parts), lot, begun):
                    return ()
            began = now()
            if left_s <= 0 or not (route := list(filterfalse(self._calls.is_there, each.owners))):
                return None
            await self._calls.until_any_is_back(route, left_s)
            left_s -= max(now() - max(began, self._calls.back_at), self._calls.prompt_s)

    async def _is_next(self, site: int, request: Fetch, lot: int, begun: dict[int, bytes]) -> bool:
        """Whether the mate has sent this visit's change, and not only one that the site had missed."""
        parts = self.roster.lots[lot].parts
        if not await self._copy(site, request, lot, begun):
            return False
        own = await self._setting.views.lineages(self.number, parts)
        return all(each.changes > self.roster.views[part][0].changes for part, each in zip(parts, own, strict=True))

    async def _copy(self, site: int, request: Fetch, lot: int, begun: dict[int, bytes] | None = None) -> bool:
        setting, parts = self._setting, self.roster.lots[lot].parts
        return await setting.views.copy(
            site, request, parts, setting.change_bytes(self.roster.baton, parts), begun=begun
        )

    async def _await_updates(self, duties: Iterable[Duty]) -> float:
        """Returns the share of the model that has this visit's change."""
        shares = {task: self._share(lot) for lot, task in self._updates.items()}
        await self._calls.most(shares, MOST_UPDATES, grace=UPDATES_GRACE)
        for duty in duties:
            duty.has_updates.set()
        fresh = sum(share for task, share in shares.items() if _has_come(task))
        if shares:
            self._context.emit("visit_updated", number=self.number, fresh=round(fresh, 3))
        return fresh

    async def _take_gradients(self) -> Payloads | None:
        context, fresh = self._context, await asyncio.shield(self._updated)
        if not self._is_sender or fresh < LEAST_FRESH:
            return None
        rates = [context.plan.sites[site].up_bytes_s for site in context.members]
        size = min(
            dict(self.roster.sizes).get(context.me, 1.0), context.plan.site(context.me).up_bytes_s / median(rates)
        )
        if messages := await self._ask_trainer(size):
            context.emit("visit_sent", number=self.number, fresh=round(fresh, 3))
        return messages

    async def _ask_trainer(self, size: float) -> Payloads | None:
        baton = self.roster.baton
        present = self._setting.holding.stakes.present(marked(baton.course.missed))
        messages = await self._desk.gradients(baton.steering, gradient_s(self._plan, baton.course), size, present)
        self.has_failed = not messages
        return tuple(messages) if messages else None

    def _share(self, lot: int) -> float:
        return self._setting.share(self.roster.lots[lot].parts)


def _has_come(update: asyncio.Task[Payloads | None]) -> bool:
    return update.done() and not update.cancelled() and update.result() is not None
