"""Whether a site's weights go into the average, where that depends on the other sites.

A stale site adds nothing. It excludes itself once half of its cell has stored. Until then it waits for its new bundle,
and so does the merge: a mend that has reached few sites must not make a model of those alone.

Weights with a `Flaw` are a last resort. Their site asks its neighbours, and contributes only if none has better ones.
Those are its cell and a site of every other cell. So a fleet in which any site has usable weights gets a model.
An edit of the task may be harmless, so weights from before it give way only if most neighbours have better ones.
"""

import asyncio
from collections.abc import Callable, Collection
from dataclasses import replace

from skerry.budget.meter import Purpose
from skerry.cell.context import Context
from skerry.cell.run_task import STALE
from skerry.cell.voter import Voter
from skerry.fleet.cells import majority
from skerry.formats.manifest import Flaw, Record
from skerry.formats.messages import AskFlaw, Flawed
from skerry.merge.learner import Learner, NothingToContribute, Trained
from skerry.waiting import Signal, now, until

EARLIER_TASK = "it had trained only on an earlier version of the task"


class Fitness:
    def __init__(self, context: Context, voter: Voter, learner: Learner) -> None:
        self._context, self._voter, self._learner = context, voter, learner
        self._flaw: Flaw | None = None  # of this site's weights, once that is known
        self._frozen: Record | None = None
        self._changed = Signal()

    async def freeze(self) -> Trained:
        """Raises `NothingToContribute`."""
        task = self._context.task
        try:
            while True:
                await self._until_current()
                digest = task.digest
                trained = _as_of(await self._learner.freeze(), digest)
                self._settle(trained.flaw)
                if trained.flaw and await self._is_outdone(trained.flaw):
                    raise NothingToContribute(trained.doubt)
                if task.own_digest == task.digest == digest:
                    return trained
        except NothingToContribute:
            self._settle(Flaw.NO_WEIGHTS if self._flaw is None else self._flaw)
            raise

    def note_frozen(self, record: Record) -> None:
        self._frozen = record
        self._settle(record.flaw)

    async def review(self, record: Record) -> None:
        """Raises `NothingToContribute`. A site that was cut off at the cutoff hears of a mend only after it froze."""
        if (flaw := self._flaw_of(record)) > record.flaw and await self._is_outdone(flaw):
            raise NothingToContribute(EARLIER_TASK)

    async def answer(self, request: AskFlaw) -> Flawed:
        def own() -> Flaw | None:
            if decision := self._voter.decided(self._context.me):
                return self._flaw_of(decision) if isinstance(decision, Record) else Flaw.NO_WEIGHTS
            return self._flaw_of(self._frozen) if self._frozen else self._flaw

        await until(lambda: own() is not None, self._changed, self._voter.changed, timeout_s=request.hold_s)
        return Flawed(own())

    def _settle(self, flaw: Flaw) -> None:
        self._flaw = flaw
        self._changed.fire()

    def _flaw_of(self, record: Record) -> Flaw:
        """By the version that is the run's now."""
        newest = self._context.task.newest
        is_earlier = record.task and newest and record.task < newest and record.task.digest != newest.digest
        return max(record.flaw, Flaw.EARLIER_TASK) if is_earlier else record.flaw

    async def _until_current(self) -> None:
        task, voter = self._context.task, self._voter

        def have_most_stored() -> bool:
            return len(self._records()) >= sum(not voter.decided(site) for site in self._context.members)

        if task.is_stale:
            self._settle(Flaw.NO_WEIGHTS)
            await until(lambda: not task.is_stale or have_most_stored(), task.changed, voter.changed)
            if task.is_stale:
                raise NothingToContribute(STALE)
            self._flaw = None

    def _records(self) -> list[Record]:
        return [each for each in map(self._voter.decided, self._context.members) if isinstance(each, Record)]

    async def _is_outdone(self, flaw: Flaw) -> bool:
        """Its cell comes first, and mostly settles it."""
        context = self._context
        neighbours = context.topology.neighbours(context.me)
        members = [site for site in neighbours if site in context.members]
        needed, began_at = majority(len(neighbours)) if flaw is Flaw.EARLIER_TASK else 1, now()
        better = set[int]()

        def has_enough() -> bool:
            better.update(record.site for record in self._records() if self._flaw_of(record) < flaw)
            return len(better) >= needed

        for sites in members, set(neighbours).difference(members):
            await self._find_better(sites, flaw, began_at, better, has_enough)
        return has_enough()

    async def _find_better(
        self, sites: Collection[int], flaw: Flaw, began_at: float, better: set[int], has_enough: Callable[[], bool]
    ) -> None:
        """A silent site is awaited for as long as its cell would wait for it, but only while this one has a quorum."""
        context, peers, unknown = self._context, self._context.peers, set(sites)
        hold_s = context.patience_s / 2

        async def ask(site: int) -> None:
            answer = await peers.try_ask(site, AskFlaw(hold_s), Flawed, Purpose.DECIDE, hold_s=hold_s)
            if answer and answer.flaw is not None:
                unknown.discard(site)
                if answer.flaw < flaw:
                    better.add(site)

        def is_awaited(site: int) -> bool:
            limit_s = context.plan.merge.store_deadline_s if peers.is_up(site) else context.grace_s
            return not (site in context.members and self._voter.decided(site)) and now() < began_at + limit_s

        while not has_enough():
            if not context.reaches_quorum():
                await until(context.reaches_quorum, peers.changed)
                began_at = now()
            due_at = now() + hold_s
            asks = [asyncio.create_task(ask(site)) for site in sorted(unknown) if peers.is_up(site)]
            try:
                for answered in asyncio.as_completed(asks):
                    await answered
                    if has_enough():
                        return
            finally:
                for task in asks:
                    task.cancel()
            if context.reaches_quorum() and not any(map(is_awaited, unknown)):
                return
            await until(has_enough, self._voter.changed, timeout_s=due_at - now())
            hold_s = min(1.5 * hold_s, max(context.patience_s, context.grace_s / 4))


def _as_of(trained: Trained, digest: str) -> Trained:
    """By the run's version of the task. A checkpoint of an earlier release names none, and is taken to have that."""
    if trained.task not in ("", digest):
        trained = replace(trained, earlier_steps=trained.steps)
    if trained.earlier_steps == trained.steps and trained.flaw < Flaw.EARLIER_TASK:
        trained = replace(trained, flaw=Flaw.EARLIER_TASK, doubt=EARLIER_TASK)
    return trained
