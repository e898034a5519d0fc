"""One site's way from the average to the decided seal, and its answers to peers.

Any site may propose, and all have a place in one seeded order. A site takes its turn once it has heard of no attempt
for a number of gaps that grows with the logarithm of its place. So without faults only the first proposes, and however
many are down, few start together. A gap grows with the time that the seal has taken, so an outage sees few attempts.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable
from functools import partial
from random import Random

import msgspec

from skerry.budget.meter import Purpose
from skerry.cell.clock import RunClock
from skerry.cell.context import Context
from skerry.cell.finish_order import FinishOrder
from skerry.cell.voter import Voter
from skerry.formats import messages as m
from skerry.formats.align import Outcome
from skerry.formats.manifest import SEAL_SLOT, Decision, Record, Seal
from skerry.formats.plan import Plan
from skerry.formats.series import SEAL
from skerry.formats.status import Waiting
from skerry.merge.pieces.fetcher import PieceFetcher
from skerry.merge.pieces.piece_store import PieceStore
from skerry.merge.seal.assessor import Assessor
from skerry.merge.seal.canvass import NoQuorum, Relayer
from skerry.merge.seal.proposer import ABSENT_GRACES, LEAST_TRAINERS_S, Proposer
from skerry.merge.seal.value import scorecard_bytes
from skerry.waiting import change, now, race, until

GAP_SHARE = 0.125  # of the time since aligning or the last outage ended
AWAITS_SEALED, AWAITS_CANDIDATE = "the sealed correction", "the correction that is to be judged"
SEAL_BYTES = 1000  # about what the decision takes, beside its scorecard


def proposers(plan: Plan) -> list[int]:
    return Random(plan.seed).sample(range(len(plan.sites)), len(plan.sites))


def gaps_before(place: int) -> float:
    return math.log2(1 + place)


class Sealing:
    def __init__(
        self,
        context: Context,
        voter: Voter,
        store: PieceStore,
        assessor: Assessor,
        order: FinishOrder,
        clock: RunClock,
    ) -> None:
        self._context, self._voter, self._store, self._order = context, voter, store, order
        self._assessor, self._relayer, self._clock = assessor, Relayer(context), clock
        self.bars = assessor.bars
        self._proposer: Proposer | None = None
        self._records: dict[int, Record] = {}
        self._busy_until = -math.inf  # somebody else's attempt may last that long without a word
        self.began_at: float | None = None

    async def open(self) -> None:
        """What the site has voted for, or learned, must outlast whatever aligning clears away after a restart."""
        await self.bars.open()
        for stored in (await self._store.get(SEAL, [0])).values():
            self._voter.learn(msgspec.msgpack.decode(stored, type=Seal))
        slot = self._voter.memory.slot(SEAL_SLOT)
        for seal in (slot.decided, *(slot.accepted or ())):
            if isinstance(seal, Seal):
                self._assessor.keep(seal.correction or seal.refused)

    async def run(self, decisions: list[Decision], align: Callable[[], Awaitable[Outcome]]) -> Seal:
        """Align, and return the decision once it is on disk. A latecomer may hear of it at any time."""
        context = self._context
        records = {each.site: each for each in decisions if isinstance(each, Record)}
        weights = [records[site].weight if site in records else 0 for site in range(len(context.plan.sites))]
        self._records = records
        self._assessor.begin(weights)
        is_over = self._voter.seal() or context.peers.sealed or not context.plan.site(context.me).has_rows
        await race(self._take_part(None if is_over else align), self._learn(), self.bars.follow_trainer())
        seal = self._voter.seal()
        assert seal
        self.began_at = self.began_at or now()
        self._assessor.stop()
        await self._store.put(SEAL, {0: msgspec.msgpack.encode(seal)})
        correction = seal.correction.digest.hex() if seal.correction else None
        context.emit("sealed", correction=correction, cut_short=seal.cut_short)
        return seal

    async def answer(self, peer: int, request: m.Relay | m.Survey | m.Assess | m.Prepare | m.Accept) -> object:
        if isinstance(request, m.Relay):
            if isinstance(request.request, m.Learn):
                self._voter.learn(request.request.value)
            elif decided := self._voter.seal():
                return m.Relayed(slot=m.Slot(decided=decided), refused=True)
            return await self._relayer.answer(request)
        hold_s = request.hold_s if isinstance(request, m.Survey | m.Assess) else 0
        self._busy_until = max(self._busy_until, now() + hold_s + self._context.patience_s)
        if isinstance(request, m.Assess) and self.began_at and (align := self._context.plan.align) and align.visits:
            # Only one cell has the candidate, and sites that have scored it hear nothing while it travels.
            self._busy_until = max(self._busy_until, self.began_at + align.seal_s)
        if isinstance(request, m.Survey | m.Assess):
            if self._voter.seal():  # the proposer is about to hear of it
                return m.Assessment(ready=int(isinstance(request, m.Survey)))
            if self._voter.memory.slot(SEAL_SLOT).accepted:
                self._assessor.end_aligning()
            return await self._assessor.answer(request)
        if isinstance(request, m.Accept) and isinstance(seal := request.value, Seal):
            self._assessor.end_aligning()
            if not self._assessor.holds(seal.correction):
                if not self._voter.seal():
                    self._assessor.take_up(seal.correction)
                return m.Vote(False, 0, {})
        return await self._voter.vote(peer, request)

    def waiting(self) -> list[Waiting]:
        context = self._context
        down = context.names_down(context.topology.neighbours(context.me))
        if self._voter.seal() or context.is_associate:
            return [Waiting(AWAITS_SEALED, down)]
        if (blockers := self._assessor.blockers()) is not None:
            return [Waiting(AWAITS_CANDIDATE, context.names(blockers))]
        if self._assessor.awaits_trainer:
            return [Waiting("its trainer to score the correction", context.names([context.me]))]
        own = [Waiting(f"the rows that judge the correction: it {lack}", ()) for lack in self._assessor.unread]
        what = self._proposer and self._proposer.awaited
        what = f"{what} the correction" if what else "a majority of cells to judge the correction and vote"
        missing = context.names(self._proposer.missing) if self._proposer else ()
        return [*own, Waiting(what, missing or tuple(dict.fromkeys((*context.names(self._awaited()), *down))))]

    def _awaited(self) -> list[int]:
        """A proposer waits for relays, a relay for members, and any other site for the proposer."""
        context, ballot = self._context, self._voter.memory.slot(SEAL_SLOT).promised
        proposer = ballot.site if ballot else next(filter(context.peers.is_up, proposers(context.plan)))
        if proposer != context.me:
            return self._relayer.awaited or [proposer]
        whole = self._proposer.whole_cells if self._proposer else set()
        column = (site for site in context.topology.neighbours(context.me) if site not in context.members)
        relays = [site for site in column if context.topology.cell_of(site) not in whole]
        return [*self._relayer.awaited, *relays] or [site for site in context.members if site != context.me]

    async def _learn(self) -> None:
        """From a vote, a notice, the cell's memory, or any neighbour that has finished."""
        context, voter = self._context, self._voter
        fetcher = PieceFetcher(
            context,
            self._store,
            SEAL,
            purpose=Purpose.SEAL,
            piece_bytes=SEAL_BYTES + scorecard_bytes(context),
            route=lambda *_: context.peers.sealed,
        )

        async def pull() -> None:
            (piece,) = await fetcher.obtain([0])
            voter.learn(msgspec.msgpack.decode(piece, type=Seal))

        try:
            await race(pull(), until(voter.seal, voter.changed))
        finally:
            fetcher.close()

    async def _take_part(self, align: Callable[[], Awaitable[Outcome]] | None) -> None:
        context, assessor = self._context, self._assessor

        async def take_turns() -> None:
            assert align
            assessor.end_aligning(await align())

        if align:
            await race(take_turns(), until(lambda: assessor.has_ended, assessor.changed))
        else:
            assessor.end_aligning()
            self._busy_until = now() + context.patience_s
        self.began_at = now()
        context.emit("sealing")
        if context.is_associate:  # which never proposes
            await asyncio.Future()
        self._proposer = Proposer(
            context,
            self._voter,
            self._records,
            partial(self._is_hurried, self._order.quick.is_set(), self.began_at),
            self._time_left_s,
            lambda: self._order.quick.is_set() and not self._order.gives_up.is_set(),
            was_ordered=self._order.quick.is_set(),
        )
        context.tasks.spawn(self._probe_at_last())
        order = proposers(context.plan)
        gaps = gaps_before(order.index(context.me))
        while True:
            await self._until_turn(self.began_at, gaps)
            context.emit("proposing")
            try:
                return await self._propose(self._proposer, self._gap_s(self.began_at, now()))
            except NoQuorum:  # it may be this site's own fault, so others go first next time
                gaps = gaps_before(len(order)) + context.random.random()
                self._busy_until = max(self._busy_until, now())

    async def _propose(self, proposer: Proposer, hold_s: float) -> None:
        """A long wait is made of long requests, so an order to give up begins the attempt afresh."""

        async def attempt(hold_s: float) -> None:
            self._voter.learn(await proposer.attempt(hold_s))

        if not self._order.gives_up.is_set():
            await race(attempt(hold_s), self._order.gives_up.wait())
            hold_s = self._context.patience_s
        if not self._voter.seal():
            await attempt(hold_s)

    async def _probe_at_last(self) -> None:
        """After a long wait, probes are hours apart. They would miss a link that has healed before the deadline."""
        context, voter = self._context, self._voter
        while (wait_s := self._time_left_s() - ABSENT_GRACES * context.grace_s) > 0 and not voter.seal():
            await until(voter.seal, voter.changed, timeout_s=max(wait_s, context.patience_s))
        if not voter.seal():
            context.peers.probe_again()

    def _time_left_s(self) -> float:
        """Until the deadline. Any order to finish asks for the result now."""
        context, clock = self._context, self._clock
        return (
            0.0 if context.peers.standing.has_order else context.plan.duration_s + clock.terms.by_s - clock.elapsed_s()
        )

    def _is_hurried(self, was_ordered: bool, began_at: float, pending: int) -> bool:
        """An order that came before the seal was to close aligning, and not to drop scores that are coming."""
        waited_s = now() - max(began_at, self._context.peers.recovered_at)
        awaits_scores = was_ordered and pending and waited_s <= LEAST_TRAINERS_S and not self._order.gives_up.is_set()
        return self._order.quick.is_set() and not awaits_scores

    async def _until_turn(self, began_at: float, gaps: float) -> None:
        context, voter = self._context, self._voter
        while True:
            if not (voter.incarnation and context.reaches_quorum()):
                await until(
                    lambda: voter.incarnation and context.reaches_quorum(), voter.changed, context.peers.changed
                )
                self._busy_until = max(self._busy_until, now())
            quiet_at = max(began_at, self._busy_until)
            if now() >= (turn_at := quiet_at + gaps * self._gap_s(began_at, quiet_at)):
                return
            await change(context.peers.changed, deadline=turn_at)

    def _gap_s(self, began_at: float, moment: float) -> float:
        return max(self._context.patience_s, GAP_SHARE * (moment - max(began_at, self._context.peers.recovered_at)))
