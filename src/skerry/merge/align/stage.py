"""One site's way through the align stage, and its answers to peers.

The stage ends at a site when its log is complete, when the plan's time for it is up, or soon after its cell has begun
the commit. The trainer then applies whatever rounds the site has.
"""

import asyncio
from functools import partial

from skerry.budget.meter import Purpose
from skerry.cell.clock import RunClock
from skerry.cell.context import Context
from skerry.fleet.cells import rotated
from skerry.formats.align import SumSize
from skerry.formats.messages import Addend, AlignReply, Hello, PollTotal, SliceName, Total
from skerry.formats.plan import AlignSchedule
from skerry.formats.status import Waiting
from skerry.merge.align.catch_up import CatchUp
from skerry.merge.align.log import Log
from skerry.merge.align.pacing import Pacing
from skerry.merge.align.slice_sum import Round, SliceSum
from skerry.merge.align.trainer_port import TrainerPort
from skerry.merge.align.tree import Tree
from skerry.merge.learner import Learner, Offload
from skerry.merge.pieces.piece_store import PieceStore
from skerry.net.transport import Unreachable
from skerry.tensors.addends import add
from skerry.waiting import Signal, now, race, until

SHORT_SHARE = 0.25
RELAYING_ROUNDS = 1.75  # a site that can afford fewer gives up relaying, while it can still finish the round
ROUNDS_AHEAD = 2
LAGGING_SHARE = 0.25  # of the first storing deadline
INLINE_BYTES = 16_384  # a smaller sum takes less time than handing it to a thread


def purpose_of(name: SliceName) -> Purpose:
    return Purpose.PASSES if name.round else Purpose.PREVIEW


class Align:
    def __init__(
        self,
        context: Context,
        schedule: AlignSchedule,
        clock: RunClock,
        store: PieceStore,
        trainer: Learner,
        offload: Offload,
    ) -> None:
        self._context, self._schedule, self._clock, self._offload = context, schedule, clock, offload
        self.log = log = Log(store, len(context.plan.sites))
        self.trainer = TrainerPort(context.me, log, trainer, lambda: not self._catch_up.is_due and self._can_work())
        self._pacing = Pacing(schedule, context.patience_s)
        self._catch_up = CatchUp(context, log, lambda round: self._size(round).slices, self._ask)
        self._sums: list[SliceSum] = []  # of the round at the log's end
        self._returning: set[int] = set()
        self._ahead: list[int] = []
        self._dialled = set(context.topology.neighbours(context.me))
        self._absences = self._rounds_absent = 0
        self._opened = self._ended = self._commit_began = False
        self._opened_at = 0.0
        self._changed = Signal()

    async def open(self) -> None:
        """Call once the site has caught up with its cell. Until then it takes no part."""
        await self.log.open()
        self._context.tasks.spawn(self.log.keep_saving())
        self._opened, self._opened_at = True, now()

    @property
    def _deadline_s(self) -> float:
        return self._clock.cutoff_s + self._schedule.duration_s

    @property
    def ended_s(self) -> float:
        """When the stage ended for the fleet, on the run's clock, as far as this site knows."""
        return self.log.end.elapsed_s + self._pacing.typical_s(1) if self.log.is_complete else self._deadline_s

    async def run(self) -> None:
        context, log = self._context, self.log
        if not log.is_complete and self._clock.elapsed_s() < self._deadline_s:
            context.emit("aligning", rounds=len(log))
            await race(self._take_rounds(), self._clock.until(self._deadline_s), self._until_left_behind())
            context.emit("aligned", rounds=len(log), complete=log.is_complete, lineage=log.end.lineage.hex())

    def end(self) -> None:
        """The site goes on serving its log to peers that lag."""
        self._ended, self._sums = True, []
        self.trainer.close()
        self._changed.fire()

    def hurry(self) -> None:
        """Peers have begun the commit."""
        if not self._commit_began:
            self._commit_began = True
            self._changed.fire()

    def waiting(self) -> list[Waiting]:
        round = len(self.log)
        if not self._sums or now() - self._catch_up.round_began < self._pacing.overdue_s(round):
            return []
        awaited = sorted({site for each in self._sums if not each.total for site in each.awaited()})
        what = f"pass {round}" if round else "the preview"
        return [Waiting(what if awaited else f"a majority of the fleet, for {what}", self._context.names(awaited))]

    async def answer(self, peer: int, request: Addend | PollTotal) -> AlignReply:
        name, log = request.name, self.log
        if name.round > len(log):
            self._ahead[:] = [peer]
        if isinstance(request, PollTotal):
            return await self._reply(peer, name, len(log) >= request.least_rounds)
        if peer in request.back and name.round + 1 >= len(log):
            self._returning.add(peer)
        if name.round + 1 >= len(log) >= name.round - 1 and self._is_working():
            await until(
                lambda: self._ended or len(log) > name.round or (len(log) == name.round and self._sums), self._changed
            )
            if each := self._sum_of(name):
                each.receive(peer, request)
                try:
                    await until(lambda: each.total or each not in self._sums, each.settled, self._changed)
                finally:
                    each.withdraw(peer, request)
        return await self._reply(peer, name, True)

    async def _reply(self, peer: int, name: SliceName, with_total: bool) -> AlignReply:
        log, each = self.log, self._sum_of(name)
        total = each.total if each else None
        if name.round < len(log) and log.has_lineage(name.round, name.lineage) and with_total:
            totals = await log.totals(name.round) or []
            total = totals[name.slice] if name.slice < len(totals) else None
        needed_bytes = len(total.payload if total else b"") + self._schedule.pass_bytes // 8  # the rest is for refusals
        can_pay = self._context.account.affords(needed_bytes, Purpose.PASSES, bulk=True)
        if total and name.lineage in (None, total.lineage) and can_pay:
            return AlignReply(len(log), total)
        forked = name.round <= len(log) and not log.has_lineage(name.round, name.lineage)
        working = self._is_working() and not forked and name.round >= len(log) and not (each and each.sends_past(peer))
        return AlignReply(len(log), None, working, forked, log.end.lineage if forked else b"")

    def _sum_of(self, name: SliceName) -> SliceSum | None:
        is_current = (name.round, name.lineage) == (len(self.log), self.log.end.lineage)
        return self._sums[name.slice] if is_current and name.slice < len(self._sums) else None

    async def _until_left_behind(self) -> None:
        """Only so long that the site can still store before its cell may exclude it for having frozen nothing."""
        merge = self._context.plan.merge
        await until(lambda: self._commit_began, self._changed)
        await asyncio.sleep(min(merge.grace_s, LAGGING_SHARE * (merge.own_fault_deadline_s or merge.store_deadline_s)))

    async def _take_rounds(self) -> None:
        log, catch_up = self.log, self._catch_up
        if self._clock.elapsed_s() > self._clock.cutoff_s + self._context.patience_s:  # so the fleet is probably ahead
            peers = [site for site in self._context.members if site != self._context.me]
            for peer in self._context.random.sample(peers, 2):
                self._context.tasks.spawn(self._ask(peer, PollTotal(SliceName(len(log), 0, log.end.lineage))))
        while not log.is_complete and self._context.account.affords(1, Purpose.PASSES, bulk=False):
            catch_up.round_began = now()
            await race(self._take_round(), until(lambda: catch_up.is_due, catch_up.changed))
            self._sums = []
            if catch_up.is_due:
                self._changed.fire()
                self._context.emit("align_catching_up", rounds=len(log))
                await catch_up.run()
        if not log.is_complete:  # a site that began the commit alone would make its cell hurry
            await until(lambda: self._commit_began, self._changed)

    async def _take_round(self) -> None:
        context, log = self._context, self.log
        round, (lineage, absent) = len(log), (log.end.lineage, log.end.absent)
        slices = self._size(round).slices
        self._returning &= absent
        self._ahead.clear()
        shared = Round(context, self._ask, partial(self._add, round), self._finish, self._returning, self._ahead)
        names = [SliceName(round, slice, lineage) for slice in range(slices)]
        sums = [SliceSum(name, Tree(context.topology, absent, round, name.slice, slices), shared) for name in names]
        self._sums = sums
        self._changed.fire()
        self._dial_ahead(round + ROUNDS_AHEAD)
        contributing = asyncio.ensure_future(self._contribute(names, sums))
        try:
            totals = await asyncio.gather(*(each.run(self._pacing.overdue_s(round)) for each in sums))
        finally:
            contributing.cancel()
        if not log.end.was_empty:  # or it waited for trainers, and says nothing of the next
            self._pacing.note(round, now() - self._catch_up.round_began)
        self._pacing.note_bytes(round, self._room_bytes())
        self._sums = []
        log.append(totals)

    def _dial_ahead(self, round: int) -> None:
        """A site that takes an absent one's seat sends to a stranger, and a handshake would hold up the whole fleet."""
        context, absent, slices = self._context, self.log.end.absent, self._size(round).slices
        if len(context.topology.cells) == 1 or absent.isdisjoint(context.members):
            return
        for slice in range(slices):
            parent = next(Tree(context.topology, absent, round, slice, slices).ancestors(context.me), None)
            if parent is not None and parent not in self._dialled:
                self._dialled.add(parent)
                context.tasks.spawn(
                    context.peers.try_ask(parent, Hello(context.peers.standing), object, Purpose.PASSES)
                )

    async def _contribute(self, names: list[SliceName], sums: list[SliceSum]) -> None:
        context, round = self._context, len(self.log)
        timeout_s = self._pacing.trainer_s(round)
        # Daemons start sooner than trainers. After a power cut they would otherwise run through all rounds empty.
        starting = self.log.end.was_empty if round else now() < self._opened_at + timeout_s
        offer = await self.trainer.offer(timeout_s, may_be_starting=starting) if self._can_work() else None
        payloads = offer.addends if offer and offer.addends else [b""] * len(sums)
        left = 1 if offer and offer.done else self._rounds_left()
        short = int(left < self._pacing.planned_left(round))
        stays = self._can_work(RELAYING_ROUNDS) and (round or any(payloads))  # the log shows who is not in the preview
        leaving = () if stays or context.me in self.log.end.absent else (context.me,)
        back = (context.me,) if self._asks_to_return() else ()
        first = context.members.index(context.me) * len(sums) // len(context.members)  # or all would send to one site
        for slice in rotated(range(len(sums)), first):
            name, each, payload = names[slice], sums[slice], payloads[slice]
            each.receive(context.me, Addend(name, payload, 1, short, short * left, leaving, back))

    def _asks_to_return(self) -> bool:
        """A site that keeps dropping out stays away for longer each time, since each absence stalls the fleet."""
        if self._context.me not in self.log.end.absent:
            self._rounds_absent = 0
            return False
        self._absences += not self._rounds_absent
        self._rounds_absent += 1
        return self._can_work(2 * RELAYING_ROUNDS) and self._rounds_absent >= 1 << 2 * (self._absences - 1)

    def _rounds_left(self) -> int:
        left_s = self._deadline_s - self._clock.elapsed_s()
        return self._pacing.rounds_left(len(self.log), left_s, self._room_bytes())

    def _finish(self, whole: Addend) -> Total:
        """The stage is cut short only for a good share of the fleet, so no one site's clock or budget ends it."""
        is_short = whole.short >= SHORT_SHARE * whole.sites
        left = whole.rounds_left / whole.short if is_short else self._pacing.planned_left(len(self.log))
        progress = self.log.end.progress + (1 - self.log.end.progress) / left
        progress = 1.0 if left < 1.5 or not (whole.payload or len(self.log)) else progress  # no preview, no passes
        return Total(whole.payload, self.log.end.lineage, progress, self._clock.elapsed_s(), whole.missing, whole.back)

    async def _add(self, round: int, payloads: list[bytes], is_total: bool) -> bytes:
        if len(payloads) == 1 and not is_total:
            return payloads[0]
        size = self._size(round)
        room_bytes = (size.total_bytes if is_total else size.addend_bytes) // size.slices
        work = partial(add, payloads, room_bytes, self._context.random.getrandbits(32))
        try:
            return work() if room_bytes < INLINE_BYTES else await self._offload(work)
        except ValueError as error:
            self._context.emit("addends_refused", round=round, problem=str(error))
            return b""

    async def _ask(self, peer: int, request: Addend | PollTotal) -> AlignReply | None:
        is_addend = isinstance(request, Addend)
        bulk = isinstance(request, Addend) and bool(request.payload)
        hold_s = self._schedule.duration_s if is_addend else 0
        try:
            reply = await self._context.peers.ask(
                peer, request, AlignReply, purpose_of(request.name), bulk=bulk, hold_s=hold_s
            )
        except Unreachable:
            return None
        self._catch_up.note(peer, request.name, reply)
        return reply

    def _is_working(self) -> bool:
        return self._opened and not self._ended and not self._catch_up.is_due and self._can_work()

    def _can_work(self, rounds: float = 1) -> bool:
        """Whether the site can afford that many more rounds, and to listen to the rest."""
        return self._pacing.spare_rounds(self.log.end.progress, self._room_bytes()) >= rounds

    def _room_bytes(self) -> int:
        return self._context.account.ledger.align_room

    def _size(self, round: int) -> SumSize:
        return self._schedule.sums.each_pass if round else self._schedule.sums.preview
