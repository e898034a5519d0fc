"""One site's way to the average: when each stage of the commit starts, and what the site is waiting for."""

import asyncio

import msgspec

from skerry.budget.meter import Purpose
from skerry.cell.clock import RunClock
from skerry.cell.context import Context
from skerry.cell.member import Member
from skerry.cell.voter import Voter
from skerry.fleet.cells import rotated
from skerry.formats.manifest import Decision, Exclusion, Record, total_weight
from skerry.formats.messages import Announce
from skerry.formats.status import Phase, Waiting
from skerry.merge.average.decide import Decide
from skerry.merge.average.refusals import Refusals
from skerry.merge.average.serve import Server
from skerry.merge.average.spread import Spread
from skerry.merge.average.store import Store
from skerry.merge.average.sum import Sum
from skerry.merge.keeping.copies import Copies
from skerry.merge.keeping.sender import billed_bytes
from skerry.merge.learner import Learner, NothingToContribute, Offload
from skerry.merge.pieces import routes
from skerry.merge.pieces.fetcher import PieceFetcher
from skerry.merge.pieces.piece_store import PieceStore
from skerry.storage.disk import Disk
from skerry.tensors.codec import Codec
from skerry.waiting import change, now, race, until

MOST_DEPUTIES = 4  # a site that misses more counterparts is probably cut off itself


class Commit:
    def __init__(
        self,
        context: Context,
        voter: Voter,
        member: Member,
        clock: RunClock,
        piece_store: PieceStore,
        control_db: Disk,
        codec: Codec,
        learner: Learner,
        offload: Offload,
    ) -> None:
        self._context = context
        self._voter, self._member, self._clock, self._piece_store = voter, member, clock, piece_store
        self.copies = Copies(context, piece_store, voter, offload)
        self.store = Store(context, piece_store, voter, member, self.copies, learner, codec, offload)
        self._learner, self._traced = learner, dict[int, int]()
        is_stuck, spared = self.store.is_stuck, self.store.fitness.awaited
        self.refusals = Refusals(context, piece_store, learner)
        self.decide = Decide(context, voter, member, self.copies, control_db, is_stuck, spared, self._exclusion)
        self.sum = Sum(context, piece_store, self.copies, codec, offload)
        self.spread = Spread(context, piece_store, self.decide, self.sum)
        self.server = Server(context, piece_store, voter, self.copies, self._fetcher, self.decide.learn_from)
        self.begun = asyncio.Event()

    async def run(self) -> tuple[list[Decision], list[bytes]]:
        """Every site's decision, and the finished sum unless nobody contributed. Keeping goes on afterwards."""
        context, cells = self._context, range(len(self._context.topology.cells))
        roll_calls = self._join_cell()
        if not self.spread.decisions.has(cells):
            await self._until_worth_asking()
        by_cell = await asyncio.gather(*map(self._open_cell, cells))
        decisions = [decision for of_cell in by_cell for decision in of_cell]
        self._piece_store.remember(self.spread.decisions.series, list(map(msgspec.msgpack.encode, by_cell)))
        context.emit("manifest", contributors=sum(isinstance(decision, Record) for decision in decisions))
        if not total_weight(decisions):
            roll_calls.cancel()
            return decisions, []
        await self.sum.look_for_damage()
        fetcher = self.spread.open_totals(decisions)
        self.server.opened.fire()
        await context.until_settled()
        totals = await fetcher.obtain(range(context.plan.merge.pieces))
        self._piece_store.remember(fetcher.series, totals)
        excess_bytes = max(0, sum(map(len, totals)) - context.plan.merge.total_bytes)
        context.account.ledger.excess_bytes = round(billed_bytes(context.plan, excess_bytes))
        roll_calls.cancel()
        for cell_sums in self.sum.by_cell.values():
            cell_sums.close()
        for copy in self.copies.by_series.values():
            copy.sum_fetcher.close()
        return decisions, totals

    def _join_cell(self) -> asyncio.Future[None]:
        """Returns the task that calls the roll."""
        context = self._context
        if context.is_associate:
            context.tasks.spawn(self._ask_for_news())
            return asyncio.Future()
        context.tasks.spawn(self._take_part())
        context.tasks.spawn(race(self.refusals.run(), until(lambda: not self.decide.undecided(), self._voter.changed)))
        roll_calls = context.tasks.spawn(race(self._call_roll(), self._greet_deputies()))
        for site in context.members:
            context.tasks.spawn(self._follow(site))
        return roll_calls

    async def _until_worth_asking(self) -> None:
        """A site without rows fetches nothing before the seal, so that it takes no link from the passes."""
        peers = self._context.peers
        if not self._context.is_associate:
            return await race(self._is_cell_half_decided(), until(lambda: peers.averaged, peers.changed))
        await until(lambda: peers.sealed, peers.changed)
        self.begun.set()

    async def _ask_for_news(self) -> None:
        """Until an associate has the final model. Its hosts tell it by themselves, but all of them may be gone."""
        context, peers = self._context, self._context.peers
        context.account.ledger.start_merge()
        await self._clock.until_cutoff()
        pauses = context.backoff(1, growth=1.25)
        while not peers.standing.sealed:
            await pauses.sleep()
            if there := [site for site in routes.of_associate(context, 0) if peers.is_up(site)]:
                peers.share_standing(peers.standing, Purpose.UPKEEP, [context.random.choice(there)])

    def hear(self, notice: Announce) -> None:
        context, record = self._context, notice.record
        if not self._voter.decided(record.site):
            self.copies.of(record).set_keepers(notice.keepers)
            self.sum.prefetch(record, self.sum.own_pieces())
        self._clock.note_merge(context.patience_s)

    def has_disk_failed(self) -> bool:
        return bool(self._piece_store.failure)

    def pieces_held(self) -> int:
        return len(self._piece_store.held[self.spread.totals.series]) if self.spread.totals else 0

    def phase(self) -> Phase:
        if self._context.is_associate:
            return "spreading"
        if not self._voter.decided(self._context.me):
            return "storing"
        return "spreading" if self.pieces_held() else "summing"

    def waiting(self) -> list[Waiting]:
        context, waiting = self._context, self.out_of_reach()
        if any(not item.sites for item in waiting):
            waiting.append(Waiting("peers that answer, but lack the bytes or the pieces", ()))
        if self._piece_store.failure:
            waiting.append(Waiting(f"its own disk ({self._piece_store.failure})", ()))
        if now() < context.account.settled_at:
            waiting.append(Waiting("a pause before it downloads, as it has lost its disk and keeps restarting", ()))
        if context.is_associate:
            return waiting
        if silent := context.names_down(self.decide.undecided()):
            waiting.append(Waiting("its cell's decision on silent sites", silent))
        if awaited := self.sum.awaited():
            waiting.append(Waiting("members that may return before it redoes their sums", context.names_down(awaited)))
        if storing := self.decide.awaited():
            waiting.append(Waiting("members that are still storing their contributions", context.names(storing)))
        if context.me in storing or (self._voter.decided(context.me) and self.store.fitness.awaited()):
            waiting.append(self.store.waiting())
        if context.account.would_stall(context.plan.merge.batch_bytes, context.patience_s):
            waiting.append(Waiting("its cell to record its next bytes", context.names_down(context.members)))
        quiet_s = context.plan.link.patience_s  # a slow site's own patience can be minutes
        silent_sources = ((what, fetcher.silent_sources(quiet_s)) for what, fetcher in self._fetchers())
        return waiting or [
            Waiting(f"{what}, from peers that answer", context.names(s)) for what, s in silent_sources if s
        ]

    def out_of_reach(self) -> list[Waiting]:
        """What this site lacks and can get from nobody that it reaches."""
        blocked = [(what, fetcher.blockers()) for what, fetcher in self._fetchers()]
        return [Waiting(what, self._context.names(sites)) for what, sites in blocked if sites is not None]

    def _fetchers(self) -> list[tuple[str, PieceFetcher]]:
        """Those that the average waits for, and what each gets."""
        fetchers = [
            (f"the contribution of {self._context.name(copy.record.site)}", copy.sum_fetcher)
            for copy in self.copies.by_series.values()
            if self._voter.decided(copy.record.site)
        ]
        fetchers += [(f"the sums of cell {cell}", fetcher) for cell, fetcher in self.sum.by_cell.items()]
        fetchers += [("other cells' decisions", self.spread.decisions)]
        return fetchers + ([("the finished sum", self.spread.totals)] if self.spread.totals else [])

    def _fetcher(self, series: str) -> PieceFetcher | None:
        fetchers = self.spread.decisions, self.spread.totals, *self.sum.by_cell.values()
        return next((fetcher for fetcher in fetchers if fetcher and fetcher.series == series), None)

    async def _take_part(self) -> None:
        context = self._context
        await self._member.caught_up.wait()
        await self._clock.until_cutoff()
        self.begun.set()
        context.account.ledger.start_merge()
        context.account.review()
        if self._clock.elapsed_s() > self._clock.cutoff_s + context.patience_s:
            context.peers.hand_off_work(late=True)  # others have taken over our work, and are further along with it
        context.tasks.spawn(self.sum.take_over())
        if context.plan.gossip.rounds and not context.plan.align:
            context.tasks.spawn(self._recall_gossip())
        await self.decide.keep_time()

    async def _recall_gossip(self) -> None:
        """With no seal to tell the next run what an excluded site has put into the model, its exclusion does."""
        await asyncio.sleep(self._context.plan.merge.grace_s / 2)
        if self.decide.undecided():
            gossiped = await self._learner.gossiped(max(self._clock.cutoff_s, 1) / self._context.plan.cutoff_s)
            self._traced |= {site: round(met.weight(gossiped.age or 1)) for site, met in gossiped.met.items()}

    def _exclusion(self, site: int, reason: str) -> Exclusion:
        return Exclusion(site, reason, self._traced.get(site, 0), self.refusals.rows.get(site, 0))

    async def _call_roll(self) -> None:
        """Whenever pieces stop arriving. Sites that found each death only when it mattered would wait in series."""
        context = self._context
        await self.begun.wait()
        await asyncio.sleep(context.plan.merge.store_s)
        gaps = context.backoff(0.25, growth=1.2, stalled_s=context.patience_s)
        gleaned: object = None
        while True:
            await asyncio.sleep(gap_s := gaps.delay_s())
            if now() - self._piece_store.grew_at < gap_s / 2:
                gaps.reset()
                continue
            context.peers.call_roll(gap_s, Purpose.DECIDE)
            if self.spread.totals:
                self.spread.totals.turn_to_averaged()
                others = [peer for peer in context.members if peer != context.me and context.peers.is_up(peer)]
                is_stuck = gap_s > context.stalled_s and any(wait.sites for wait in self.out_of_reach())
                if is_stuck and gleaned != (gleaned := (self._piece_store.grew_at, others)):
                    await self.spread.totals.glean(others)  # what cannot be made again may have been made already

    async def _greet_deputies(self) -> None:
        """The next seat after a failed counterpart says who else in its cell is down, before we need a substitute."""
        context, greeted = self._context, set[int]()
        await self.begun.wait()
        while True:
            lost = [peer for peer in context.peers.unreachable() if peer not in context.members]
            for peer in sorted(set(lost) - greeted) if len(lost) <= MOST_DEPUTIES else ():
                greeted.add(peer)
                deputy = rotated(context.topology.members(peer), context.topology.seat_of(peer))[1]
                context.peers.call_roll(context.patience_s, Purpose.DECIDE, [deputy])
            await change(context.peers.changed)

    async def _is_cell_half_decided(self) -> None:
        """Asking other cells for their decisions any sooner would only be polling."""
        await until(lambda: len(self.decide.undecided()) <= len(self._context.members) / 2, self._voter.changed)

    async def _follow(self, site: int) -> None:
        """Do our part to get one slot of the cell decided, and act on the decision."""
        context = self._context
        await race(self.decide.decision(site), self._work_on(site))
        decision = await self.decide.decision(site)
        self.copies.settle(site)
        if isinstance(decision, Record):
            context.emit("decided", of=context.name(site), outcome="contributed", digest=decision.digest.hex())
            self._clock.note_merge(context.patience_s)
            if self._voter.incarnation:
                self.sum.prefetch(decision, self.sum.own_pieces())
            if site == context.me:
                await self.store.collect_acknowledgements(decision)
        else:
            context.emit("decided", of=context.name(site), outcome="excluded", reason=decision.reason)
            if site == context.me:
                context.emit("excluded", reason=decision.reason)
                context.tasks.spawn(self.store.fitness.spare_the_silent())

    async def _work_on(self, site: int) -> None:
        await self.begun.wait()
        saving = self._contribute() if site == self._context.me else self.store.stand_in_for(site)
        await race(saving, self.decide.watch(site, self._clock.elapsed_s() - self._clock.cutoff_s))

    async def _contribute(self) -> None:
        try:
            await self.store.contribute()
        except NothingToContribute as reason:
            await self.decide.abstain(str(reason), reason.refused_rows, at_once=self.store.has_frozen())

    async def _open_cell(self, cell: int) -> list[Decision]:
        decisions = await self.spread.decisions_of(cell)
        if cell == self._context.topology.cell_of(self._context.me):
            for decision in decisions:
                self._voter.learn(decision)
        if not self._context.is_associate:
            self.sum.open_cell(cell, decisions)
        self.server.opened.fire()
        return decisions
