"""Whether a site's weights go into the average, where that depends on the other sites.

The site settles this before it proposes its contribution, so nothing that was saved is ever dropped.

A stale site adds nothing. It excludes itself once half of its cell has stored. Until then it waits for its new bundle,
and so does the merge: a mend that has reached few sites must not make a model of those alone.

Weights from before a mend, or with far less training, may still be of use. They give way only if most other members of
the cell have better ones, since a few sites alone can make a far worse model.

Weights with any other `Flaw` are a last resort, and give way to better ones anywhere in the fleet. Silence says nothing
about a site's weights. So until better ones are found, the cell excludes no silent member, unless it is told to finish.
Members without weights see to that too, since the last resorts may all be in other cells.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from itertools import chain

from skerry.budget.meter import Purpose
from skerry.cell.context import Context
from skerry.cell.run_task import STALE
from skerry.cell.voter import Voter
from skerry.fleet.cells import majority, rotated
from skerry.formats.manifest import FULL_TRAINING, Flaw, Record, is_outtrained
from skerry.formats.messages import AskFlaw, Flawed
from skerry.merge.learner import Learner, NothingToContribute, Trained
from skerry.net.transport import Unreachable
from skerry.waiting import Signal, now, race, until

EARLIER_TASK = "it had trained only on an earlier version of the task"
UNTRAINED = "its model had under two thirds of the training that most of its cell had"
NOTHING = Flawed(Flaw.NO_WEIGHTS)


class Fitness:
    def __init__(self, context: Context, voter: Voter, learner: Learner) -> None:
        self._context, self._voter, self._learner = context, voter, learner
        self._own: Flawed | None = None  # once that is known
        self._frozen: Record | None = None
        self._answers: dict[int, Flawed] = {}  # of members for themselves, and of other sites for their cells
        self._changed = Signal()
        self._is_last_resort = False  # while it looks for better weights
        self._only_sound: list[int] = []  # members that it has waited for with good reason, and that must yet store

    async def freeze(self) -> Trained:
        """Raises `NothingToContribute`."""
        task = self._context.task
        try:
            while True:
                await self._until_current()
                digest = task.digest
                trained = _as_of(await self._learner.freeze(), digest)
                self._settle(own := Flawed(trained.flaw, trained.training))
                if await self._gives_way(own):
                    raise NothingToContribute(trained.doubt if trained.flaw else UNTRAINED)
                if task.own_digest == task.digest == digest:
                    return trained
        except NothingToContribute:
            self._settle(self._own or NOTHING)
            raise

    def note_frozen(self, record: Record) -> None:
        self._frozen = record
        self._changed.fire()

    async def review(self, record: Record) -> None:
        """Raises `NothingToContribute`. A site that was cut off at the cutoff hears of a mend only after it froze."""
        if (own := self._rated(record)).flaw > record.flaw and await self._gives_way(own):
            raise NothingToContribute(EARLIER_TASK)

    async def spare_the_silent(self) -> None:
        """For a site that is excluded. It asks nobody unless a member falls silent before sound weights are known."""
        context = self._context

        def is_settled() -> bool:
            return self._least_flaw() < Flaw.UNJUDGED or not self._unheard()

        def is_one_silent() -> bool:
            return not all(map(context.peers.is_up, self._unheard()))

        await until(lambda: is_settled() or is_one_silent(), self._voter.changed, context.peers.changed)
        if not is_settled():
            silent = [member for member in self._unheard() if not context.peers.is_up(member)]
            await self._has_better_in_fleet(Flaw.UNJUDGED, for_others=True)
            sound = [site for site, each in self._answers.items() if each.flaw < Flaw.UNJUDGED]
            self._only_sound = sound if {*sound} <= {*silent} else []

    def awaited(self) -> list[int]:
        """The members that may have better weights than this site's last resort, and must not be excluded yet."""
        if self._context.peers.standing.has_order:
            return []
        if self._is_last_resort:
            return self._unheard()
        decisions = {member: self._voter.decided(member) for member in self._context.members if self._only_sound}
        has_one_stored = any(isinstance(each, Record) for each in decisions.values())
        return [member for member in self._only_sound if not (has_one_stored or decisions[member])]

    async def answer(self, peer: int, request: AskFlaw) -> Flawed | None:
        """A site of another cell is told the least flaw in this one."""
        context = self._context
        with suppress(TimeoutError):
            async with asyncio.timeout(request.hold_s):
                await until(lambda: self._heard(context.me), self._changed, self._voter.changed)
                if peer in context.members:
                    return self._heard(context.me)
                await self._ask_cell(lambda: self._least_flaw() <= Flaw.EARLIER_TASK)
                return Flawed(self._least_flaw())
        return None

    def _settle(self, own: Flawed | None) -> None:
        self._own = own
        self._changed.fire()

    def _rated(self, record: Record) -> Flawed:
        """By the version that is the run's now."""
        newest = self._context.task.newest
        is_earlier = record.task and newest and record.task < newest and record.task.digest != newest.digest
        return Flawed(max(record.flaw, Flaw.EARLIER_TASK) if is_earlier else record.flaw, record.training)

    def _heard(self, member: int) -> Flawed | None:
        if decision := self._voter.decided(member):
            return self._rated(decision) if isinstance(decision, Record) else NOTHING
        if member == self._context.me:
            return self._rated(self._frozen) if self._frozen else self._own
        return self._answers.get(member)

    def _in_cell(self) -> list[Flawed]:
        return [each for each in map(self._heard, self._context.members) if each]

    def _unheard(self) -> list[int]:
        return [member for member in self._context.members if not self._heard(member)]

    def _least_flaw(self) -> Flaw:
        return min((each.flaw for each in self._in_cell()), default=Flaw.NO_WEIGHTS)

    async def _until_current(self) -> None:
        task, voter = self._context.task, self._voter

        def have_most_stored() -> bool:
            decisions = list(map(voter.decided, self._context.members))
            return sum(isinstance(each, Record) for each in decisions) >= decisions.count(None)

        if task.is_stale:
            self._settle(NOTHING)
            await until(lambda: not task.is_stale or have_most_stored(), task.changed, voter.changed)
            if task.is_stale:
                raise NothingToContribute(STALE)
            self._settle(None)

    async def _gives_way(self, own: Flawed) -> bool:
        if not (own.flaw or is_outtrained(own.training, FULL_TRAINING)):
            return False
        self._answers.clear()  # they may be from before a mend
        return await (self._has_better_in_fleet(own.flaw) if own.flaw > Flaw.EARLIER_TASK else self._trails_cell(own))

    async def _trails_cell(self, own: Flawed) -> bool:
        needed = majority(len(self._context.members) - 1)

        def better() -> int:
            return sum(
                each.flaw < own.flaw or (each.flaw == own.flaw and is_outtrained(own.training, each.training))
                for each in self._in_cell()
            )

        await self._ask_cell(lambda: better() >= needed or better() + len(self._unheard()) < needed)
        return better() >= needed

    async def _has_better_in_fleet(self, flaw: Flaw, *, for_others: bool = False) -> bool:
        """Its own cell is asked first, and mostly settles it. Any member can answer for another cell.

        A site that asks `for_others` stops if nobody in reach has any weights, since no worse model can then be made.
        """
        context, topology = self._context, self._context.topology
        others = [rotated(cell, topology.seat_of(context.me)) for cell in topology.cells if context.me not in cell]

        def least() -> Flaw:
            told = (each.flaw for site, each in self._answers.items() if site not in context.members)
            return min((self._least_flaw(), *told))

        def is_found() -> bool:
            return least() < flaw

        def is_enough() -> bool:
            are_all_in = all(site in context.members and not context.peers.is_up(site) for site in unheard())
            return is_found() or (for_others and are_all_in and least() is Flaw.NO_WEIGHTS)

        def unheard() -> list[int]:
            cells = [cell for cell in others if self._answers.keys().isdisjoint(cell)]
            chosen = (list(filter(context.peers.is_up, cell))[:1] or cell for cell in cells)
            return [*self._unheard(), *chain.from_iterable(chosen)]

        self._is_last_resort = True
        try:
            await race(self._ask_cell(is_enough), asyncio.sleep(context.patience_s))
            await self._ask(unheard, is_enough)
        finally:
            self._is_last_resort = False
        return is_found()

    async def _ask_cell(self, is_enough: Callable[[], bool]) -> None:
        await self._ask(self._unheard, is_enough)

    async def _ask(self, unheard: Callable[[], list[int]], is_enough: Callable[[], bool]) -> None:
        """Returns once the answers are enough, or all are in. It asks ever less often, as that may take days."""
        context, peers = self._context, self._context.peers
        gaps, signals = context.backoff(0.5, growth=1.3), (self._changed, self._voter.changed, peers.changed)

        def reachable() -> set[int]:
            """Only members are probed while they are down."""
            return {site for site in unheard() if peers.is_up(site) or site not in context.members} - {context.me}

        async def ask(site: int) -> None:
            hold_s = context.patience_s
            with suppress(Unreachable):
                if answer := await peers.ask(site, AskFlaw(hold_s), Flawed | None, Purpose.DECIDE, hold_s=hold_s):
                    self._answers[site] = answer
                    self._changed.fire()

        async def keep_asking() -> None:
            def has_news() -> bool:
                return not reachable() <= asked

            while True:
                asked, due_at = reachable(), now() + gaps.delay_s()
                await asyncio.gather(*map(ask, sorted(asked)))
                await until(has_news, *signals, timeout_s=due_at - now())

        if unheard() and not is_enough():
            await race(keep_asking(), until(lambda: is_enough() or not unheard(), *signals))


def _as_of(trained: Trained, digest: str) -> Trained:
    """By the run's version of the task. A checkpoint of an earlier release names none, and is taken to have that."""
    if trained.task not in ("", digest):
        trained = replace(trained, earlier_steps=trained.steps)
    if trained.earlier_steps == trained.steps > 0 and trained.flaw < Flaw.EARLIER_TASK:
        trained = replace(trained, flaw=Flaw.EARLIER_TASK, doubt=EARLIER_TASK)
    return trained
