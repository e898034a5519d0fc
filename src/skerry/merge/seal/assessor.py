"""A site's own part in the seal: it says how aligning ended, gets a candidate's bytes, and has them scored."""

import asyncio
from collections import defaultdict
from collections.abc import Callable

from msgspec.structs import replace

from skerry.budget.meter import Purpose
from skerry.cell.clock import RunClock
from skerry.cell.context import Context
from skerry.formats.align import Candidate, Outcome
from skerry.formats.chunks import chunks_series
from skerry.formats.messages import Assess, Assessment, Survey
from skerry.formats.traces import Trace, Traces
from skerry.formats.withheld import LACKS, UNREAD, Withheld
from skerry.merge.chunks import Chunks
from skerry.merge.learner import Gossiped, Learner
from skerry.merge.pieces.piece_store import PieceStore
from skerry.merge.seal.bars import Bars
from skerry.merge.seal.hearing import testimony
from skerry.waiting import Signal, change, now, until

LOOK_EVERY_S = 5.0


class Assessor:
    def __init__(
        self,
        context: Context,
        clock: RunClock,
        store: PieceStore,
        chunks: Chunks,
        learner: Learner,
        disk_failure: Callable[[], str | None],
    ) -> None:
        self._context, self._store, self._chunks, self._learner = context, store, chunks, learner
        self._clock, self._disk_failure = clock, disk_failure
        self.bars = Bars(context, store, learner)
        self._work: dict[Candidate | None, asyncio.Task[object]] = {}
        self._by_task = defaultdict[str, dict[Candidate | None, Withheld | None]](dict)
        self._trainer = asyncio.Lock()  # it answers one question at a time
        self.weight: int | None = None  # this site's in the average, once it has that
        self._weights: list[int] = []
        self._traces: Traces | None = None
        self.outcome: Outcome | None = None
        self._waited_s = 0.0
        self.has_ended = False  # aligning has: here, or at a quorum
        self.changed = Signal()

    @property
    def _scores(self) -> dict[Candidate | None, Withheld | None]:
        """Only those by the run's version of the task count."""
        return self._by_task[self._context.task.digest]

    def begin(self, weights: list[int]) -> None:
        self.weight, self._weights = 0 if self._context.is_associate else weights[self._context.me], weights
        self.changed.fire()

    def end_aligning(self, outcome: Outcome | None = None) -> None:
        self.has_ended, self.outcome = True, outcome or self.outcome
        self.changed.fire()

    def holds(self, candidate: Candidate | None) -> bool:
        return candidate is None or self._chunks.holds(candidate.digest)

    def blockers(self) -> list[int] | None:
        """None unless the site lacks the last candidate that it was given, and nobody supplies it."""
        candidate = next(reversed(self._work), None)
        return self._chunks.blockers(candidate.digest) if candidate else None

    @property
    def awaits_trainer(self) -> bool:
        return self._trainer.locked() and not self._learner.is_trainer_lost

    @property
    def unread(self) -> list[str]:
        """What the site could not read for the last candidate."""
        sums = self._scores.get(next(reversed(self._work), None))
        return [LACKS[each.lack] for each in sums.gaps if each.lack in UNREAD] if sums else []

    def keep(self, candidate: Candidate | None) -> None:
        if candidate:
            self._chunks.keep(candidate.digest)

    def take_up(self, candidate: Candidate | None) -> None:
        """Only a proposer that has seen a quorum end aligning names a candidate."""
        self.end_aligning()
        self.keep(candidate)
        has_more = not self.holds(candidate) or self._is_unread(candidate) or candidate not in self._scores
        if candidate not in self._work or (self._work[candidate].done() and has_more):
            self._work[candidate] = self._context.tasks.spawn(self._get_and_score(candidate))

    async def obtain(self, candidate: Candidate) -> list[bytes]:
        self.keep(candidate)
        peers = self._context.peers
        return await self._chunks.obtain(
            candidate.digest, Purpose.SEAL, candidate.cells, also=lambda: peers.sealed, maker=candidate.maker
        )

    def stop(self) -> None:
        for task in self._work.values():
            task.cancel()

    async def answer(self, request: Survey | Assess) -> Assessment:
        """Held until this site has nothing more to add."""
        if isinstance(request, Survey):
            self._waited_s = max(self._waited_s, request.waited_s)
            await until(lambda: self.has_ended, self.changed, timeout_s=request.hold_s)
            counts = int(self.has_ended), int(not self.has_ended)
            return Assessment(*counts, self.outcome, waited_s=self._waited_s, barred=self.bars.barred)
        candidate = request.candidate
        self.take_up(candidate)
        deadline = now() + request.hold_s
        while not self._is_through(candidate) and now() < deadline:  # no signal says that a trainer has become lost
            await change(self.changed, deadline=min(deadline, now() + LOOK_EVERY_S))
        if self._is_unread(candidate):  # each request has it try again
            await asyncio.wait([self._work[candidate]], timeout=max(0, deadline - now()))
        if request.task != self._context.task.digest:  # one of the two has yet to hear of a mend
            return Assessment(ready=int(self.holds(candidate)), pending=1)
        is_through, has_answered = self._is_through(candidate), candidate in self._scores
        if (sums := self._scores.get(candidate)) and self.bars.is_own_site_among(request.barred):
            sums = sums.only_lines()
        has_no_room = self._disk_failure() and not self.holds(candidate)
        return replace(
            testimony(self._context.me, sums) if has_answered else Assessment(),
            ready=int(self.holds(candidate)),
            pending=int(not (is_through or has_no_room)),
            chunks=len(self._store.held[chunks_series(candidate.digest)]) if candidate else 0,
            trainerless=(self.weight or 0) * bool((is_through and not has_answered) or has_no_room),
            working=int(not is_through and self._trainer.locked() and self._learner.is_trainer_working),
            traces=None if self._traces == Traces() else self._traces,
        )

    def _is_unread(self, candidate: Candidate | None) -> bool:
        return bool((sums := self._scores.get(candidate)) and sums.unread)

    def _is_through(self, candidate: Candidate | None) -> bool:
        """Without a trainer, the site's part is only to hold the bytes."""
        is_ready = self.weight is not None and self.holds(candidate)
        return candidate in self._scores or (is_ready and self._learner.is_trainer_lost)

    async def _find_traces(self) -> Traces:
        """What other sites have put into the average: through gossip, or through the model that the run began with."""
        plan, weights, parent = self._context.plan, self._weights, dict(await self._learner.inherited())
        stayed = {site: each for site, each in parent.items() if site < len(weights) and weights[site]}
        growth = sum(weights[site] for site in stayed) / sum(stayed.values()) if stayed else 1
        gossiped = Gossiped()
        if not plan.gossip.rounds:  # it may be a salvage, which leaves sites out and whose cutoff says nothing
            gossiped = await self._learner.gossiped(1.0)
        elif 0 in weights:
            gossiped = await self._learner.gossiped(max(self._clock.cutoff_s, 1) / plan.cutoff_s)
        gone = {site: Trace(name=each.name) for site, each in gossiped.gone.items()}
        sites = {
            site: Trace(round(growth * parent.get(site, 0)), gossiped.met.get(site)) | gone.get(site, Trace())
            for site in sorted({*gossiped.met, *gone, *parent})
            if site >= len(weights) or not weights[site]
        }
        ages = {float(f"{gossiped.age:.2g}"): self.weight} if gossiped.age and self.weight else {}  # few, once pooled
        return Traces(sites, ages)

    async def _get_and_score(self, candidate: Candidate | None) -> None:
        await until(lambda: self.weight is not None, self.changed)
        chunks = await self.obtain(candidate) if candidate else None
        self.changed.fire()
        async with self._trainer:
            if candidate not in self._scores or self._is_unread(candidate):
                self._traces = self._traces or await self._find_traces()
                adjusts = bool(candidate and candidate.adjusts)
                task, scores = self._context.task.digest, await self._learner.score(chunks, adjusts=adjusts)
                if task == self._context.task.digest:  # or else the next request has it score again
                    self._scores[candidate] = scores
                    self._context.emit("assessed")
                self.changed.fire()
