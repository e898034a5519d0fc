"""Whether a site's weights go into the average, where that depends on the other sites.

A stale site adds nothing. It excludes itself once half of its cell has stored. Until then it waits for its new bundle,
and so does the merge: a mend that has reached few sites must not make a model of those alone.

Weights with a `Flaw` are a last resort. Their site asks its neighbours, and contributes only if none has better ones.
Those are its cell and a site of every other cell. So a fleet in which any site has usable weights gets a model.
"""

import asyncio
from collections.abc import Collection
from dataclasses import replace

from skerry.budget.meter import Purpose
from skerry.cell.context import Context
from skerry.cell.run_task import STALE
from skerry.cell.voter import Voter
from skerry.formats.manifest import Flaw, Record
from skerry.formats.messages import AskFlaw, Flawed
from skerry.merge.learner import Learner, NothingToContribute, Trained
from skerry.waiting import Signal, now, until

EARLIER_TASK = "it had trained only on an earlier version of the task"


class Fitness:
    def __init__(self, context: Context, voter: Voter, learner: Learner) -> None:
        self._context, self._voter, self._learner = context, voter, learner
        self.flaw: Flaw | None = None  # of this site's weights, once that is known
        self._changed = Signal()

    async def freeze(self) -> Trained:
        """Raises `NothingToContribute`."""
        task = self._context.task
        try:
            while True:
                await self._until_current()
                digest = task.digest
                trained = _as_of(await self._learner.freeze(), digest)
                self.settle(trained.flaw)
                if trained.flaw and await self._has_better_neighbour(trained.flaw):
                    raise NothingToContribute(trained.doubt)
                if task.own_digest == task.digest == digest:
                    return trained
        except NothingToContribute:
            self.settle(Flaw.NO_WEIGHTS if self.flaw is None else self.flaw)
            raise

    def settle(self, flaw: Flaw) -> None:
        self.flaw = flaw
        self._changed.fire()

    async def answer(self, request: AskFlaw) -> Flawed:
        def own() -> Flaw | None:
            if decision := self._voter.decided(self._context.me):
                return decision.flaw if isinstance(decision, Record) else Flaw.NO_WEIGHTS
            return self.flaw

        await until(lambda: own() is not None, self._changed, self._voter.changed, timeout_s=request.hold_s)
        return Flawed(own())

    async def _until_current(self) -> None:
        task, voter = self._context.task, self._voter

        def have_most_stored() -> bool:
            return len(self._records()) >= sum(not voter.decided(site) for site in self._context.members)

        if task.is_stale:
            self.settle(Flaw.NO_WEIGHTS)
            await until(lambda: not task.is_stale or have_most_stored(), task.changed, voter.changed)
            if task.is_stale:
                raise NothingToContribute(STALE)
            self.flaw = None

    def _records(self) -> list[Record]:
        return [each for each in map(self._voter.decided, self._context.members) if isinstance(each, Record)]

    async def _has_better_neighbour(self, flaw: Flaw) -> bool:
        """Its cell comes first, and mostly has one."""
        context = self._context
        members = [site for site in context.members if site != context.me]
        others = [site for site in context.topology.neighbours(context.me) if site not in members]
        began_at = now()
        return await self._is_better_among(members, flaw, began_at) or await self._is_better_among(
            others, flaw, began_at
        )

    async def _is_better_among(self, sites: Collection[int], flaw: Flaw, began_at: float) -> bool:
        """A silent site is awaited for as long as its cell would wait for it, but only while this one has a quorum."""
        context, peers, unknown = self._context, self._context.peers, set(sites)
        hold_s = context.patience_s / 2

        async def is_better(site: int) -> bool:
            answer = await peers.try_ask(site, AskFlaw(hold_s), Flawed, Purpose.DECIDE, hold_s=hold_s)
            if answer is None or answer.flaw is None:
                return False
            unknown.discard(site)
            return answer.flaw < flaw

        def is_awaited(site: int) -> bool:
            limit_s = context.plan.merge.store_deadline_s if peers.is_up(site) else context.grace_s
            return not (site in context.members and self._voter.decided(site)) and now() < began_at + limit_s

        def is_outdone() -> bool:
            return any(record.flaw < flaw for record in self._records())

        while not is_outdone():
            if not context.reaches_quorum():
                await until(context.reaches_quorum, peers.changed)
                began_at = now()
            due_at = now() + hold_s
            asks = [asyncio.create_task(is_better(site)) for site in sorted(unknown) if peers.is_up(site)]
            try:
                for ask in asyncio.as_completed(asks):
                    if await ask:
                        return True
            finally:
                for task in asks:
                    task.cancel()
            if context.reaches_quorum() and not any(map(is_awaited, unknown)):
                return is_outdone()
            await until(is_outdone, self._voter.changed, timeout_s=due_at - now())
            hold_s = min(1.5 * hold_s, max(context.patience_s, context.grace_s / 4))
        return True


def _as_of(trained: Trained, digest: str) -> Trained:
    """By the run's version of the task. A checkpoint of an earlier release names none, and is taken to have that."""
    if trained.task not in ("", digest):
        trained = replace(trained, earlier_steps=trained.steps)
    if trained.earlier_steps == trained.steps and trained.flaw < Flaw.EARLIER_TASK:
        trained = replace(trained, flaw=Flaw.EARLIER_TASK, doubt=EARLIER_TASK)
    return trained
