"""A member's way through the rounds of one turn, and its answers to the other members."""

import asyncio
from collections import Counter
from collections.abc import Callable, Container, Iterable
from dataclasses import dataclass
from functools import partial

from msgspec.structs import replace

from skerry.budget.meter import Purpose
from skerry.cell.context import Context
from skerry.cell.member import Member
from skerry.fleet.cells import Topology, rotated
from skerry.formats.align import Turn
from skerry.formats.align_messages import Addend, AlignReply, Baton, PollTotal, Result, SliceName, Total
from skerry.formats.messages import Hello
from skerry.formats.plan import AlignSchedule
from skerry.merge.align.turns.attendance import Attendance, Part, lacks_trainers, verdict
from skerry.merge.align.turns.brisk_pass import BriskPass, lacks_in
from skerry.merge.align.turns.catch_up import CatchUp
from skerry.merge.align.turns.log import Log, Position
from skerry.merge.align.turns.lookout import Lookout
from skerry.merge.align.turns.slice_sum import Round, SliceSum
from skerry.merge.align.turns.tree import Tree
from skerry.merge.learner import Offload
from skerry.net.transport import Interrupted, Unreachable
from skerry.tensors.addends import add
from skerry.waiting import Signal, now, race, until

ROUNDS_AHEAD = 2
INLINE_BYTES = 16_384  # a smaller sum takes less time than handing it to a thread
RESULTS_KEPT = 3
STALLED_PATIENCES, APART_PATIENCES = 4, 2


@dataclass(frozen=True)
class Setting:
    context: Context
    schedule: AlignSchedule
    member: Member
    offload: Offload
    part: Part
    left: Container[int]  # peers that take no more part
    next_baton: Callable[[Log, Addend], Baton]  # from the last roll call's sum


class Rounds:
    def __init__(
        self, setting: Setting, tag: int, turn: Turn, cells: Iterable[int], log: Log, attendance: Attendance
    ) -> None:
        """`cells` are those that the turn is open to."""
        self._setting, self._context, self._size = setting, setting.context, setting.schedule.sums.each_pass
        self.tag, self.turn, self.log, self.attendance = tag, turn, log, attendance
        self._topology = Topology(tuple(self._context.topology.cells[cell] for cell in cells))
        self._sites = frozenset(site for cell in self._topology.cells for site in cell)
        self._lookout = Lookout(self._context, lambda: setting.part.purpose_of(b""))
        self._catch_up = CatchUp(self._context, log, tag, self._size.slices, self._ask, self._lookout)
        self._reviewed = len(log)  # the rounds whose returning sites have been greeted
        self._sums: list[SliceSum] = []  # of the round at the log's end
        self._returning: set[int] = set()  # absent sites that have asked this one to count them in again
        self._leaving: set[int] = set()  # and spent ones, whose addends may have come too late to say so
        self._doubted: set[int] = set()  # in this round
        self._apart_since: dict[int, float] = {}  # when each peer first found it without a quorum
        self._ahead: list[int] = []
        self._early: dict[tuple[int, SliceName], Addend] = {}  # for a round not yet begun here, in case a call breaks
        self._dialled = set(self._context.topology.neighbours(self._context.me))
        self._overdue_at = float("inf")
        self._ended = False
        self._changed = Signal()

    async def run(self) -> Baton:
        context, log, catch_up, part = self._context, self.log, self._catch_up, self._setting.part
        fellows = [site for site in context.members if site != context.me]
        for peer in context.random.sample(fellows, 2) if len(log) else ():  # after a restart, they may be far ahead
            context.tasks.spawn(self._ask(peer, PollTotal(SliceName(self.tag, len(log), 0, log.end.lineage))))
        try:
            while not log.end.baton:
                await self.attendance.until_awake()
                catch_up.round_began, end = now(), log.end
                await race(self._take_round(), until(lambda: catch_up.is_due, catch_up.changed))
                is_amid = end.waits and end.tries and not end.lacks_trainers
                if end.awaited or (end.is_roll_call and (is_amid or log.missed(end))):
                    part.held_s += now() - catch_up.round_began
                if end.awaited and not log.end.awaited:  # probes have grown rare, and now each pass counts
                    context.peers.probe_again()
                self._sums, self._overdue_at = [], float("inf")
                if catch_up.is_due:
                    self._changed.fire()
                    await until(lambda: part.has_average, part.changed)  # which has the first claim on its bytes
                    self._context.emit("align_catching_up", rounds=len(log))
                    await catch_up.run()
                    if not log.end.adders.isdisjoint(context.peers.unreachable()):  # they were lost in its own outage
                        context.peers.probe_again()
            return log.end.baton
        finally:
            self._ended, self._sums = True, []
            self._changed.fire()

    def is_stalled(self) -> bool:
        return now() > self._overdue_at + STALLED_PATIENCES * self._context.patience_s

    def is_behind(self) -> bool:
        """Whether it has asked in vain for the next round, which others have."""
        return self._catch_up.missing == len(self.log)

    def awaited(self) -> list[int] | None:
        """None unless the round is overdue."""
        awaited = {site for each in self._sums if not each.total for site in each.awaited()}
        return sorted(awaited) if now() > self._overdue_at else None

    def unheard(self) -> list[int]:
        """The members that are missing from a slice that has no total."""
        return sorted({site for each in self._sums if not each.total for site in self.log.lit - each.included})

    async def answer(self, peer: int, request: Addend | PollTotal) -> AlignReply:
        name, log = request.name, self.log
        if peer not in self._sites:
            return AlignReply(0)
        self._lookout.heard_from(peer)
        if name.round > len(log):
            self._ahead[:], self._lookout.leader = [peer], peer
        if isinstance(request, PollTotal) and request.holds and (early := self._early.get((peer, name))):
            request = early if len(early.adders + early.idle) >= request.sites else request
        if isinstance(request, PollTotal):
            if request.holds and (each := self._sum_of(name)) and not each.lacks(peer, request.sites):
                await self._hold(each, peer)
            account, total_bytes = self._context.account, self._size.total_bytes
            is_stuck = account.would_stall(total_bytes, self._context.patience_s)  # a total would look like a dead link
            with_total = len(log) >= request.least_rounds and not is_stuck
            return await self._reply(
                peer, name, with_total, request.sites, is_copy=not (request.holds or request.is_kept)
            )
        self._leaving.update(request.leaving)
        if peer in request.back and name.round + 1 >= len(log):
            self._returning.add(peer)
        if name.round + 1 >= len(log) >= name.round - 1 and self._is_working():
            self._early[peer, name] = request
            await until(
                lambda: self._ended or len(log) > name.round or (len(log) == name.round and self._sums), self._changed
            )
            self._early.pop((peer, name), None)
            if each := self._sum_of(name):
                each.receive(peer, request)
                self._check_on(each.passed_over_by(peer))
                await self._hold(each, peer)
                if len(request.adders) + len(request.idle) == 1:  # children that pass the total on get it first
                    await asyncio.sleep(0)
        return await self._reply(peer, name, True)

    def _check_on(self, sites: list[int]) -> None:
        """A fellow has found these silent. To find that out only once they are needed would cost another timeout."""
        context, new = self._context, set(sites).intersection(self._context.members) - self._doubted
        self._doubted |= new
        context.peers.tell(sorted(new), Hello(context.peers.standing), Purpose.UPKEEP)

    async def _hold(self, each: SliceSum, peer: int) -> None:
        with each.holding(peer):
            await until(lambda: each.total or each.is_given_up or each not in self._sums, each.settled, self._changed)

    async def _reply(
        self, peer: int, name: SliceName, with_total: bool, sites: int = 0, *, is_copy: bool = False
    ) -> AlignReply:
        log, each = self.log, self._sum_of(name)
        is_undecided = is_copy and log.end.is_brisk and name.slice < self._size.slices
        total = each.total if each and with_total and not is_undecided else None
        if name.round < len(log) and log.has_lineage(name.round, name.lineage) and with_total:
            if not (totals := await log.totals(name.round) or []) and self.is_stalled():
                self._catch_up.take_back(name.round, peer)  # our disk has lost it, and the others cannot go on without
            total = totals[name.slice] if name.slice < len(totals) else self._count_of(name, totals)
        if total and name.lineage in (None, total.lineage) and self._affords(total.payload, 1):
            return AlignReply(len(log), total)
        forked = name.round <= len(log) and not log.has_lineage(name.round, name.lineage)
        working = self._is_working() and not forked and name.round >= len(log) and not (each and each.sends_past(peer))
        lacks_addend = not each or each.lacks(peer, sites)
        lineage, is_stranded = log.end.lineage if forked else b"", bool(each and each.lacks_quorum)
        working &= not self._stays_apart(peer)
        has_strayed = bool(each and each.has_strayed_from(peer))
        return AlignReply(len(log), None, working, forked, lineage, lacks_addend, is_stranded, has_strayed)

    def _stays_apart(self, peer: int) -> bool:
        """From a majority of its cell, though this peer reaches it. The first call after an outage shows nothing."""
        context = self._context
        if context.reaches_quorum() or not self.is_stalled():
            self._apart_since.clear()
            return False
        return now() > self._apart_since.setdefault(peer, now()) + APART_PATIENCES * context.patience_s

    def _count_of(self, name: SliceName, totals: list[Total]) -> Total | None:
        if not (totals and name.round < len(self.log) and (before := self.log.positions[name.round]).is_brisk):
            return None
        blank = before.void(self.turn.passes)
        void = tuple(slice for slice, each in enumerate(totals) if replace(each, missing=()) == blank)
        return Total(b"", totals[0].lineage, 0, missing=void)

    def _sum_of(self, name: SliceName) -> SliceSum | None:
        is_current = (name.round, name.lineage) == (len(self.log), self.log.end.lineage)
        return self._sums[name.slice] if is_current and name.slice < len(self._sums) else None

    async def _take_round(self) -> None:
        context, log, attendance = self._context, self.log, self.attendance
        round, end = len(log), log.end
        slices, guests = 1 if end.is_roll_call else self._size.slices, attendance.guests()
        if not (end.is_roll_call or end.tries or end.was_empty):
            context.emit("first_pass", number=self.turn.number, ready=end.ready)
        self._returning &= end.absent
        self._ahead.clear()
        self._doubted.clear()
        self._apart_since.clear()
        self._look_ahead()
        self._early = {key: addend for key, addend in self._early.items() if addend.name.round >= round}
        finish = partial(self._finish, end, guests)
        shared = Round(context, self._ask, self._add, finish, log.lit, self._ahead, self._lookout, attendance.due_s())
        names = [SliceName(self.tag, round, slice, end.lineage) for slice in range(slices)]
        trees = [self._tree(guests, round, slice, slices) for slice in range(slices)]
        brisk = self._brisk_pass(names, trees, guests, shared) if end.is_brisk else None
        self._sums = brisk.sums if brisk else [SliceSum(*each, shared) for each in zip(names, trees, strict=True)]
        sums = self._sums[:slices]
        self._changed.fire()
        self._dial_ahead(guests, round + ROUNDS_AHEAD)
        overdue_s = attendance.overdue_s()
        self._overdue_at = now() + overdue_s
        contributing = context.tasks.spawn(self._contribute(names, sums))
        doubting = context.tasks.spawn(self._look_for_copy(overdue_s + context.patience_s))
        try:
            if brisk:
                longest_s = attendance.pacing.trainer_s(end.setbacks) + context.patience_s
                totals = await brisk.run(longest_s, self._sources())
            else:
                totals = await asyncio.gather(*(each.run(overdue_s) for each in sums))
        finally:
            contributing.cancel()
            doubting.cancel()
        if not end.is_roll_call and context.me not in end.absent and any(total.payload for total in totals):
            duration_s, has_waited = now() - self._catch_up.round_began, any(total.missing for total in totals)
            attendance.pacing.note(end.tries, duration_s, context.account.ledger.align_room, has_waited=has_waited)
        self._sums = []
        log.append(totals)

    def _brisk_pass(
        self, names: list[SliceName], trees: list[Tree], guests: frozenset[int], shared: Round
    ) -> BriskPass:
        end, star = self.log.end, len(self._sites)
        count = Tree(self._topology, guests, end.slow, len(self.log), 0, 1, star, end.broken)
        names = [*names, names[0]._replace(slice=len(names))]
        return BriskPass(names, [*trees, count], shared, self._lookout, end.void(self.turn.passes))

    def _sources(self) -> list[list[int]]:
        """The neighbours that take part: in other cells, and in this one."""
        context, members = self._context, self._sites - self.log.end.absent
        present = [site for site in context.topology.neighbours(context.me) if site in members]
        return [[site for site in present if (site in context.members) == is_own] for is_own in (False, True)]

    def _look_ahead(self) -> None:
        """The log knows sooner than probes do that a site is back. To pass it over would make it miss again."""
        log, lookout, part = self.log, self._lookout, self._setting.part
        lookout.leader, lookout.is_alert = None, log.end.is_restless or (part.was_restless and not log.end.passes)
        if len(log) > 1 and log.end.passes:
            part.was_restless = log.end.is_restless
        away = frozenset[int]().union(*{position.absent for position in log.positions[self._reviewed :]})
        self._reviewed = len(log)
        for site in sorted(away - log.end.absent):
            self._context.peers.expect_back(site)
            lookout.forget(site)

    async def _look_for_copy(self, delay_s: float) -> None:
        """A second copy of this site would hold up every round: one gets the addends, and the other is waited for."""
        await asyncio.sleep(delay_s)
        if self._setting.part.purpose_of(b"") is Purpose.PASSES:  # so it does not take the seal's bytes
            await self._setting.member.look_for_copy()

    def _tree(self, guests: frozenset[int], round: int, slice: int, slices: int) -> Tree:
        end = self.log.end
        return Tree(self._topology, guests, end.slow, round, slice, slices, self._size.fan_in, end.broken)

    def _dial_ahead(self, guests: frozenset[int], round: int) -> None:
        """A site that takes an absent one's seat sends to a stranger, and a handshake would hold up the whole turn."""
        context, slices = self._context, self._size.slices
        if len(self._topology.cells) == 1 or not (guests or self.log.end.broken):
            return
        for slice in range(slices):
            parent = next(self._tree(guests, round, slice, slices).ancestors(context.me), None)
            if parent is not None and parent not in self._dialled:
                self._dialled.add(parent)
                context.peers.tell([parent], Hello(context.peers.standing), Purpose.PASSES)

    async def _contribute(self, names: list[SliceName], sums: list[SliceSum]) -> None:
        context = self._context
        addends = await self.attendance.addends(names)
        first = context.topology.seat_of(context.me) * len(sums) // len(context.members)  # or all send to one site
        for slice in sorted(rotated(range(len(sums)), first), key=lambda slice: -sums[slice].depth):
            sums[slice].receive(context.me, addends[slice])

    async def _add(self, name: SliceName, addends: list[Addend], is_total: bool) -> Addend:
        """A site that cannot pay for passing the gradients on leaves them out."""
        payload = await self._add_payloads([each.payload for each in addends if each.payload], is_total)
        payload = payload if self._affords(payload, len(addends)) else b""
        adders, idle = (sum((getattr(each, key) for each in addends), ()) for key in ("adders", "idle"))
        are_kept = payload or self.log.end.is_roll_call
        return Addend(
            name,
            payload,
            adders=adders if are_kept else (),
            idle=idle if are_kept else idle + adders,
            short=sum(each.short for each in addends),
            left=sum(each.left for each in addends),
            leaving=tuple(sorted(self._leaving.union(*(each.leaving for each in addends)) - self.log.end.spent)),
            back=tuple(sorted(self._returning.union(*(each.back for each in addends)))),
            slow=sum((each.slow for each in addends), ()),
            saving=sum((each.saving for each in addends), ()),
            fetching=sum((each.fetching for each in addends), ()),
            coming=sum(each.coming for each in addends),
            results=_tallied([result for each in addends for result in each.results]),
            affords=min((each.affords for each in addends if each.affords is not None), default=None),
            links=sum((each.links for each in addends), ()),
            late=sum(each.late for each in addends),
            gone=sum((each.gone for each in addends), ()),
            lacks=lacks_in(addends),
            untended=sum(each.untended for each in addends),
        )

    async def _add_payloads(self, payloads: list[bytes], is_total: bool) -> bytes:
        if not payloads or (len(payloads) == 1 and not is_total):
            return b"".join(payloads)
        room_bytes = (self._size.total_bytes if is_total else self._size.addend_bytes) // self._size.slices
        work = partial(add, payloads, room_bytes, self._context.random.getrandbits(32))
        try:
            return work() if room_bytes < INLINE_BYTES else await self._setting.offload(work)
        except ValueError as error:
            self._context.emit("addends_refused", round=len(self.log), problem=str(error))
            return b""

    def _finish(self, end: Position, guests: frozenset[int], whole: Addend) -> Total:
        left, must_wait = verdict(self.turn, end, whole)
        awaited = self.attendance.awaited(whole, now() - self._catch_up.round_began) if left else frozenset()
        must_wait |= bool(awaited)
        heard = {*whole.adders, *whole.idle}  # a link to any other site may be silent because that site is
        missing = tuple(sorted(whole.gone if end.is_brisk else self._sites.difference(guests, heard)))
        return Total(
            whole.payload,
            end.lineage,
            left,
            toggled=tuple(sorted(end.adders.symmetric_difference(whole.adders))),
            missing=missing,
            leaving=whole.leaving,
            back=whole.back,
            slow=whole.slow,
            saving=whole.saving,
            must_wait=must_wait,
            baton=self._setting.next_baton(self.log, whole) if end.progress >= 1 and not must_wait else None,
            links=tuple(filter(heard.issuperset, whole.links)),
            unsettles=bool(missing),
            lacks_trainers=lacks_trainers(end, whole),
            awaited=tuple(sorted(awaited)),
        )

    async def _ask(self, peer: int, request: Addend | PollTotal) -> AlignReply | None:
        if peer in self._setting.left:  # even its refusals would come out of the seal's bytes
            return None
        payload, is_held = (request.payload, True) if isinstance(request, Addend) else (b"", request.holds)
        purpose, hold_s = self._setting.part.purpose_of(payload), self.attendance.longest_s * is_held
        try:
            reply = await self._context.peers.ask(
                peer, request, AlignReply, purpose, bulk=bool(payload), hold_s=hold_s, is_resumed=is_held
            )
        except Interrupted:  # which only a held call raises
            raise
        except Unreachable:
            end = self.log.end
            is_more = end.leavers or end.is_roll_call or self.is_stalled()  # than the one timeout that any fault costs
            if is_more and self._sums and not self._context.peers.is_up(peer) and peer not in end.absent:
                self._lookout.alert()  # for the rest of this round
            return None
        self._lookout.heard_from(peer)
        self._catch_up.note(peer, request.name, reply)
        return reply

    def _is_working(self) -> bool:
        is_near = not self._catch_up.is_due or self._context.me in self.log.end.slow  # which is always a little behind
        return not self._ended and is_near and self.attendance.is_awake

    def _affords(self, payload: bytes, copies: int) -> bool:
        """With room to spare for headers, and for refusals."""
        needed_bytes = copies * len(payload) * 5 // 4 + self._setting.schedule.pass_bytes // 8
        return not payload or self._context.account.affords(needed_bytes, Purpose.PASSES, bulk=True)


def _tallied(results: list[Result]) -> tuple[Result, ...]:
    votes, first = Counter[tuple[bytes, bytes]](), dict[tuple[bytes, bytes], Result]()
    for result in results:
        votes[result.correction, result.state] += result.votes
        first.setdefault((result.correction, result.state), result)
    return tuple(replace(first[names], votes=count) for names, count in votes.most_common(RESULTS_KEPT))
