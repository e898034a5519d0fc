"""The member that is to pass the baton on first waits for absent sites, and asks them whether they are back."""

from collections.abc import Callable

from msgspec.structs import replace

from skerry.formats.status import Waiting
from skerry.formats.visit_messages import Course, Fetch, Fetched, Wanted
from skerry.merge.align.visits import absences
from skerry.merge.align.visits.ring import Ring
from skerry.merge.align.visits.setting import Setting
from skerry.waiting import Background, Backoff, Signal, change, now, until

ASKING_GROWTH, ASKING_PATIENCES = 1.4, 3


class Hold:
    def __init__(self, setting: Setting, ring: Ring, tasks: Background, is_ordered: Callable[[], bool]) -> None:
        self._is_ordered = is_ordered  # to close, so no further pass needs those sites
        self._context, self._plan, self._calls = setting.context, setting.plan, setting.calls
        self._holding, self._ring, self._tasks, self._hold_s = setting.holding, ring, tasks, setting.hold_s

    def waiting(self, course: Course) -> Waiting | None:
        return self._holding.waiting(absences.awaited(self._holding.stakes, course)) if self._wait_s(course) else None

    async def run(self, course: Course) -> Course:
        return absences.made_up(self._plan, self._holding.stakes, await self._wait(course))

    async def is_ready(self, site: int) -> bool:
        return await self._confirms(site, Fetch(Wanted.READY, 0))

    async def _is_ready_for_a_mate(self, site: int) -> bool:
        """Only the link between it and this site may be broken."""
        context, topology = self._context, self._context.topology
        mates = [s for s in topology.cells[topology.cell_of(site)] if s != context.me and context.peers.is_up(s)]
        if context.peers.is_up(site) or not mates:
            return False
        request = Fetch(Wanted.OTHER_READY, 0, which=(site,), hold_s=ASKING_PATIENCES * context.patience_s)
        if (is_ready := await self._confirms(context.random.choice(mates), request)) and site in context.members:
            self._calls.apart.add(site)
        return is_ready

    async def _confirms(self, site: int, request: Fetch) -> bool:
        peers, purpose = self._context.peers, self._calls.purpose
        return await peers.try_ask(site, request, Fetched, purpose, hold_s=request.hold_s) == Fetched.of(())

    async def _wait(self, course: Course) -> Course:
        """It ends early at a later visit."""
        if not self._wait_s(course):
            return course
        stakes, ring, began, asking = self._holding.stakes, self._ring, now(), Background(self._tasks)
        awaited, number, has_returned = sorted(absences.awaited(stakes, course)), ring.baton.number, Signal()
        self._context.emit("passes_held", passes=course.passes, absent=len(awaited))

        async def welcome(site: int) -> None:
            nonlocal course
            await self._until_ready(site)
            course = absences.noted(course, [site], [site])
            has_returned.fire()

        for site in awaited:
            asking.spawn(welcome(site))
        try:
            while ring.baton.number == number and (wait_s := self._wait_s(course, now() - began)):
                await change(has_returned, ring.changed, self._holding.changed, deadline=now() + wait_s)
        finally:
            asking.stop()
        return absences.held(stakes, course, now() - began)

    def _wait_s(self, course: Course, so_far_s: float = 0) -> float:
        return 0.0 if self._is_ordered() else self._hold_s(replace(course, held_s=course.held_s + so_far_s))

    async def _until_ready(self, site: int) -> None:
        peers = self._context.peers
        if_up, if_down = (Backoff(self._calls.prompt_s, self._context.random, ASKING_GROWTH) for _ in range(2))
        while not (await self._is_ready_for_a_mate(site) or await self.is_ready(site)):
            if peers.is_up(site):
                await if_up.sleep()
            else:
                await until(lambda: peers.is_up(site), peers.changed, timeout_s=if_down.delay_s())
