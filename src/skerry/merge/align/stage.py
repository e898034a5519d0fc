"""One site's way from baton to baton, and its answers to peers.

A site that has the turn fetches the hand-over while it answers the first roll calls, and then takes the passes. Any
other only watches, and serves the chunks that it holds. All that a restart needs is on disk: the baton, the hand-over
and the turn's log. Each new baton clears away the rest.
"""

import asyncio
from collections import deque
from collections.abc import Collection, Sequence
from functools import partial
from statistics import median_low

from msgspec import UNSET
from msgspec.structs import replace

from skerry.budget.meter import Purpose
from skerry.cell.clock import RunClock
from skerry.cell.context import Context
from skerry.cell.member import Member
from skerry.formats.align import GIVEN_UP, ORDERED, SHORT_OF_BYTES, AlignStatus, Course, Outcome, Turn
from skerry.formats.align_messages import (
    Addend,
    AlignReply,
    AlignRequest,
    AskFit,
    AskHeld,
    Baton,
    Fitted,
    Handover,
    Look,
    Rank,
    Result,
    Sight,
    SliceName,
)
from skerry.formats.class_shares import Present
from skerry.formats.manifest import Decision, Record
from skerry.formats.plan import AlignSchedule
from skerry.formats.status import Waiting
from skerry.merge.align.holding import PACED, TOO_FEW, Holding, spare_s
from skerry.merge.align.turns import steering
from skerry.merge.align.turns.attendance import Attendance, Part
from skerry.merge.align.turns.batons import Batons, rank_of
from skerry.merge.align.turns.comparing import Comparing
from skerry.merge.align.turns.course import extended, next_turn, passes_left
from skerry.merge.align.turns.leaving import furthest_handover
from skerry.merge.align.turns.log import LOGS_PREFIX, Log, Position
from skerry.merge.align.turns.pacing import Pacing
from skerry.merge.align.turns.rounds import Rounds, Setting
from skerry.merge.align.turns.trainer_port import TrainerPort, Work
from skerry.merge.align.turns.watch import Watch
from skerry.merge.align.visits.stage import Surroundings, Visits
from skerry.merge.chunks import Chunks
from skerry.merge.learner import Learner, Offload
from skerry.merge.pieces.piece_store import PieceStore
from skerry.waiting import Background, Signal, now, race, until

LEAST_STARTING_S = 180.0  # a trainer may first have to read all of its data
TURNS_REMEMBERED = 5
SLOW_HANDOVERS = 2.5  # a site that takes as long as this many has a slow link


def has_payload(answer: object) -> bool:
    return isinstance(answer, AlignReply) and bool(answer.total and answer.total.payload)


class Align:
    def __init__(
        self,
        context: Context,
        schedule: AlignSchedule,
        store: PieceStore,
        chunks: Chunks,
        trainer: Learner,
        offload: Offload,
        member: Member,
        clock: RunClock,
    ) -> None:
        self._context, self._schedule, self._store, self._chunks = context, schedule, store, chunks
        self._plan, self._cells, self._learner = schedule.sums, len(context.topology.cells), trainer
        self._cell, self._clock = context.topology.cell_of(context.me), clock
        self._holding = holding = Holding(context, schedule, clock)
        self._part = Part(context, schedule, clock.is_overdue, holding, self._spare_s)
        self.trainer = TrainerPort(context.me, chunks, trainer, max(LEAST_STARTING_S, context.plan.merge.grace_s))
        self._comparing = Comparing(context, self.trainer)
        self.batons = Batons(context, store, steering.first_baton(self._plan, self._cells), self._sight)
        self._setting = Setting(context, schedule, member, offload, self._part, self.batons.left, self._next_baton)
        self._watch = Watch(context, self.batons, self._part, self.trainer, lambda: self._blockers() is not None)
        self.visits: Visits | None = None
        if schedule.visits:
            around = Surroundings(
                lambda: self._part.is_closing, self.trainer.may_come, self.batons.look, clock, holding
            )
            self.visits = Visits(context, schedule.visits, store, chunks, trainer.desk(), around)
        self.rounds: Rounds | None = None  # of the site's last turn
        self._followed: Baton | None = None
        self._carried: Baton | None = None  # the last whose hand-over the site has fetched for another cell
        self._slowness: float | None = None  # of its last passes, against the plan
        self._turns_s: deque[float] = deque(maxlen=TURNS_REMEMBERED)
        self._unfinished = self.batons.current  # the last that had a turn
        self._has_ended = False  # by a baton that is on disk
        self._left_with: Handover | None = None
        self._outcome: Outcome | None = None
        self._tasks = Background(context.tasks)
        self._has_joined = self._has_given_up = False
        self._changed = Signal()

    async def open(self) -> None:
        await self.batons.open()
        if self.visits:
            await self.visits.ring.open()
        if self.visits and not self._is_visiting():
            self.visits.clear_away()

    async def run(self, decisions: Sequence[Decision]) -> Outcome:
        """Call once the average is on disk. Cancelling it ends the site's part."""
        baton: Baton | None = None

        async def end() -> None:
            nonlocal baton
            await until(lambda: self._has_ended or self._part.is_leaving, self._changed, self._part.changed)
            baton = self.batons.current if self._has_ended else await self._leave()

        self._context.emit("aligning", turn=self.batons.current.handover.course.turns)
        excluded = {each.site for each in decisions if not isinstance(each, Record)}
        met = (await self._learner.gossiped(1.0)).met.items() if excluded else ()
        records = [each for each in decisions if isinstance(each, Record)]
        self._holding.begin(records, [(site, each) for site, each in met if site in excluded])
        self._part.begin(excluded)
        self._join()
        try:
            await race(end(), until(lambda: self._has_given_up, self._changed))
        finally:
            self.stop()
        baton = baton or replace(self.batons.current, trouble=GIVEN_UP)
        self._outcome, passes = steering.outcome_of(self._plan, self._cells, baton), baton.handover.course.passes
        self._context.emit("aligned", passes=passes, cut_short=self._outcome.cut_short)
        return self._outcome

    def stop(self) -> None:
        """Take no more part, whatever peers ask."""
        self._tasks.stop()
        self.trainer.give(None)
        if self.visits:
            self.visits.stop()

    def close(self) -> None:
        """End the turn under way after its next pass, and take no more."""
        self._part.is_closing = True
        self._part.changed.fire()
        self._part.holding.changed.fire()  # for a hold of the whole passes

    def give_up(self) -> None:
        """Go to the seal with the last model that was handed on, if any."""
        self._has_given_up = True
        self._changed.fire()

    def status(self) -> AlignStatus | None:
        if not self._part.has_average:
            return None
        if self.visits and self._is_visiting():
            return replace(self.visits.status(), cut_short=self._outcome.cut_short if self._outcome else None)
        baton, own, report = self.batons.current, self._own_rounds(), self.trainer.report
        course, turn, end = baton.handover.course, baton.turn, own.log.end if own else Position()
        is_scored = report and report.average_loss is not None and (course.loss is None or (turn and turn.is_closing))
        before, after = (report.average_loss, report.loss_out) if report and is_scored else (None, None)
        before, after = (course.average_loss, course.loss) if after is None else (before, after)
        passes, turns = course.passes + end.passes, course.turns + (turn is not None)
        undone = baton.handover.model.undone if baton.handover.model else 0
        return AlignStatus(
            passes=passes,
            best_pass=0 if before is not None and after is not None and after >= before else passes - undone,
            loss_before=before,
            loss_after=after,
            turn=turn.number if turn else course.turns,
            turns=max(turns + 1, self._plan.turns(self._cells) + 1) if turn and not turn.is_closing else turns,
            cells=turn.cells if turn else (),
            progress=self._progress(),
            left_s=self._left_s(),
            cut_short=self._outcome.cut_short if self._outcome else None,
            is_idle=bool(course.is_idle),
            more_passes=self._clock.purchase.passes,
        )

    def waiting(self) -> list[Waiting]:
        if self.visits and self._is_visiting():
            return self.visits.waiting()
        context, own, turn = self._context, self._own_rounds(), self.batons.current.turn
        if not (self._has_ended or self._outcome) and (self._tasks.stopped or not turn):
            writing = [context.me] if self.trainer.owes_result else sorted(self.batons.writing)
            return [Waiting("trainers that can write the result of the passes", context.names(writing))]
        waiting = list(filter(None, [self._watch.waiting])) if turn else []
        if not (own and turn):
            return waiting
        end, what = own.log.end, f"turn {turn.number + 1}"
        if (blockers := self._blockers()) is not None:
            waiting.append(Waiting(f"the hand-over for {what}", context.names(blockers)))
        if absent := end.awaited or (own.attendance.missed() if end.is_roll_call else ()):
            waiting.append(self._holding.waiting(absent))
        if own.attendance.sets_pace():
            waiting.append(Waiting(PACED, context.names([context.me])))
        if own.is_behind():
            fellows = context.names(site for site in context.members if site != context.me)
            waiting.append(Waiting(f"a member that has the passes of {what} that it missed", fellows))
        if (awaited := own.awaited()) is not None:
            what = f"pass {end.tries + 1} of {what}" if not end.is_roll_call else f"the roll call of {what}"
            what = what if awaited else f"a majority of members, for {what}"
            waiting.append(Waiting(what, context.names(awaited or own.unheard())))
        elif end.waits and end.lacks_trainers:
            what = f"trainers that can {'write the result of' if end.progress >= 1 else 'go on with'} the passes"
            waiting.append(Waiting(what, context.names(sorted(own.log.lit))))
        elif end.waits > 1 and not absent:
            unready = context.names(sorted(own.log.lit - end.adders))
            waiting.append(Waiting(f"{TOO_FEW}, for {what}", unready))
        return waiting

    async def answer(self, peer: int, request: AlignRequest) -> object:
        self._join()
        if isinstance(request, Look):
            return self.batons.answer(request)
        if isinstance(request, AskHeld):
            if request.should_fetch and self._carried is not self.batons.current:
                self._carried = baton = self.batons.current
                self._tasks.spawn(race(self._carry(baton), self.batons.until_replaced(baton)))
            return self._offered()
        if isinstance(request, AskFit):
            return self._comparing.answer()
        self.batons.left.discard(peer)
        tag = request.name.tag
        if tag != self.batons.rank.tag:
            trading = self._context.tasks.spawn(self.batons.trade(peer))
            if not (self.rounds and self.rounds.tag == tag):
                await asyncio.shield(trading)
        await until(lambda: self._followed is self.batons.current or self._tasks.stopped, self._changed)
        is_ours = self.rounds and self.rounds.tag == tag and not self._tasks.stopped
        return await self.rounds.answer(peer, request) if self.rounds and is_ours else AlignReply(0)

    def purpose_of(self, answer: object) -> Purpose:
        if not isinstance(answer, AlignReply):
            return Purpose.PASSES if isinstance(answer, Fitted) and answer.fit else Purpose.UPKEEP
        return self._part.purpose_of(answer.total.payload if answer.total else b"")

    async def _leave(self) -> Baton:
        """If the site or too many others can pay for no more, or its turn is stuck."""
        trouble = steering.STUCK if self._is_stuck() else SHORT_OF_BYTES
        if (own := self._own_rounds()) and own.log.end.passes:  # after a restart, its trainer has yet to be given them
            await until(lambda: self.trainer.has_work, self.trainer.changed, timeout_s=self._context.patience_s)
        self._tasks.stop()
        for site in filter(self._context.peers.is_up, self._context.members) if self._is_stuck() else ():
            self._context.tasks.spawn(self.batons.look(site, is_warning=True))  # by now they look only rarely
        furthest, baton = await self._furthest(), self.batons.current
        self._left_with = furthest if furthest.course.passes > baton.handover.course.passes else None
        return replace(baton, handover=self._left_with or baton.handover, trouble=trouble)

    def _is_stuck(self) -> bool:
        return self._watch.is_stuck or self.batons.were_any_stuck

    async def _furthest(self) -> Handover:
        """With the passes of the site's last turn, unless the present baton has gone beyond that turn's start."""
        baton, own, current = self._unfinished, self.rounds, self.batons.current.handover

        def after(result: Result) -> Handover:
            if not (own and own.tag == rank_of(baton).tag):
                return baton.handover
            alone = Addend(SliceName(own.tag, len(own.log), 0, None), b"", (self._context.me,), results=(result,))
            return steering.after_turn(self._plan, self._cells, baton, own.log, alone)[0]

        if current.course.passes > baton.handover.course.passes:
            return current
        return await furthest_handover(self._context, self.batons, self.trainer, baton.handover, after)

    def _offered(self) -> Handover:
        """The furthest hand-over that the site can send."""
        held, room_bytes = self.batons.held, self._context.account.ledger.align_room
        is_whole = all(map(self._chunks.holds, filter(None, _names(held))))
        return held if is_whole and room_bytes >= self._plan.handover_bytes else Handover()

    def _join(self) -> None:
        """Peers that have the average first need this site to relay for them."""
        if not self._has_joined:
            self._has_joined = True
            self._tasks.spawn(self.trainer.awake_s.run())
            self._tasks.spawn(self._comparing.run())
            self._tasks.spawn(self._follow_batons()).add_done_callback(lambda _: self._changed.fire())

    async def _follow_batons(self) -> None:
        self.trainer.give(None)
        self.batons.look_at_fellows(1)  # in case the site has been away
        if self.visits and self._is_visiting():
            await race(self.batons.until_replaced(self.batons.current), self._visit(self.visits))
            self.visits.stop()
        while True:
            baton, tag, began = self.batons.current, self.batons.rank.tag, now() - self._part.held_s
            earlier, own = self.rounds, None
            self._part.is_replacing = steering.is_replacement(baton.handover, baton.dark)
            if baton.turn and self._cell in steering.open_to(baton):
                own = self.rounds = await self._open_rounds(baton, tag, baton.turn)
            self._followed, self._unfinished = baton, baton if baton.turn else self._unfinished
            self._changed.fire()
            chores = [self._keep_watch(baton, own)] if baton.turn else []
            chores += [self._take_turn(own), own.log.keep_saving()] if own else []
            await race(self.batons.until_replaced(baton), self._prepare(baton, earlier, own), *chores)
            if own and own.log.end.baton:
                self.batons.announce(own.log.end.baton)
            if own:
                end = own.log.end
                self._context.emit("turn_over", number=own.turn.number, passes=end.passes, absent=len(end.absent))
                self._slowness = own.attendance.pacing.slowness
            if self.batons.current.handover.course.turns == baton.handover.course.turns + 1:
                self._turns_s.append(now() - self._part.held_s - began)

    def _is_visiting(self) -> bool:
        """Visits take the place of the first baton's turn."""
        return not self.batons.current.number

    async def _visit(self, visits: Visits) -> None:
        await until(lambda: self._part.has_average, self._part.changed)
        model, told, trouble = await visits.run()
        course = Course(adjusts=told.adjusts, average_loss=told.average_loss, loss=told.loss)
        course = replace(course, is_falling=told.is_falling, is_idle=told.is_idle or UNSET)
        course = replace(course, passes=model.passes if model else 0)
        turn = next_turn(self._plan, course, self._cells) if self._plan.closing_passes and trouble != ORDERED else None
        self.batons.announce(Baton(1, Handover(course, model), turn, trouble=trouble))

    async def _open_rounds(self, baton: Baton, tag: int, turn: Turn) -> Rounds:
        context, plan = self._context, self._plan
        cells = steering.open_to(baton)
        lit, welcome = (
            frozenset(s for cell in some for s in context.topology.cells[cell]) for some in (turn.cells, cells)
        )
        log = Log(self._store, tag, lit, (welcome | {context.me}) - lit)
        await log.open()
        owed = passes_left(plan, baton.handover.course, self._cell) - plan.handover_passes
        pacing = Pacing(self._schedule, turn, lambda: context.patience_s, self._slowness)
        owed = turn.passes if turn.is_closing else max(owed, turn.passes + plan.closing_passes)
        attendance = Attendance(context, self._schedule, turn, owed, log, self.trainer, pacing, self._part)
        attendance.is_fetching = True
        context.emit("turn", number=turn.number, cells=turn.cells, passes=turn.passes, rounds=len(log))
        return Rounds(self._setting, tag, turn, cells, log, attendance)

    def _present(self, baton: Baton, away: Collection[int]) -> Present:
        """The closing's log says for itself which members of dark cells are back."""
        dark = (self._context.topology.cells[cell] for cell in baton.dark if cell not in steering.open_to(baton))
        return self._holding.stakes.present(set(away).union(*dark))

    async def _take_turn(self, own: Rounds) -> None:
        for cell in self.batons.current.dark:  # so that the turn's last root knows whether it is back
            self._context.tasks.spawn(self.batons.look(self._counterpart(cell)))
        await race(own.run(), *(map(self._call_back, self.batons.current.dark) if own.turn.is_closing else ()))

    async def _call_back(self, cell: int) -> None:
        """Runs until cancelled. A cell that has long been dark looks for news, and is probed, only rarely."""
        peers, site = self._context.peers, self._counterpart(cell)
        peers.probe_again()
        while await until(lambda: not peers.is_up(site), peers.changed):
            await until(lambda: peers.is_up(site), peers.changed)
            await self.batons.look(site)

    async def _prepare(self, baton: Baton, earlier: Rounds | None, own: Rounds | None) -> None:
        """Runs until cancelled. A member of the turn before has the hand-over already, or all but a few chunks."""
        port, handover, model = self.trainer, baton.handover, baton.handover.model
        is_maker = bool(earlier and model and earlier.log.end.progress >= 1 and model.turn == earlier.turn.number)
        if is_maker:
            await port.hand_over()
        if baton.turn is None and (furthest := await self._furthest()).course.passes > handover.course.passes:
            return self.batons.announce(replace(baton, handover=furthest))  # whoever ended aligning lacked these passes
        result = port.result()
        port.give(None)
        await self.batons.save()
        if self.visits:
            self.visits.clear_away()
        if baton.turn is None:
            self._has_ended = True
            self._changed.fire()
        elif own or (is_maker and result):
            await until(lambda: self._part.has_average, self._part.changed)
            began = now()
            await self._fetch(handover, baton.turn.cells)
            if own:
                took_s = now() - max(began, self._store.recovered_at)  # a full disk says nothing of the link
                own.attendance.fetched_slowly = took_s > SLOW_HANDOVERS * self._schedule.handover_s
        if own and baton.turn:
            own.attendance.is_fetching = False
            present, wants = partial(self._present, baton), own.attendance.wants_addends
            port.give(Work(own.tag, baton.turn, own.log, _names(handover), wants, present, handover.course.passes))
        if baton.turn and not (own and own.log.end.progress >= 1):  # or a restart would lose what the turn made
            await self._clear_away(baton, own)
        await asyncio.Future()

    async def _carry(self, baton: Baton) -> None:
        if not self._own_rounds() and self._context.account.ledger.align_room >= self._plan.handover_bytes:
            await self._fetch(baton.handover, [self._cell])

    async def _fetch(self, handover: Handover, takers: Sequence[int]) -> None:
        if model := handover.model:
            for name in filter(None, _names(handover)):
                await self._chunks.obtain(name, Purpose.HANDOVER, model.cells, takers, maker=model.maker)
        self.batons.held = handover
        await self.batons.save()

    async def _clear_away(self, baton: Baton, own: Rounds | None) -> None:
        handovers = baton.handover, self.batons.held
        best = [each.best.digest for each in handovers if each.best]
        await self._chunks.drop_all_but([*best, *(name for each in handovers for name in _names(each))])
        for series, held in list(self._store.held.items()):
            if held and series.startswith(LOGS_PREFIX) and not (own and series == own.log.series):
                await self._store.drop(series)

    async def _keep_watch(self, baton: Baton, own: Rounds | None) -> None:
        await until(lambda: self._part.has_average, self._part.changed)
        finding = await self._watch.run(
            baton, own if own and self._cell in own.turn.cells else None, self._usual_turn_s()
        )
        if finding.is_hopeless:
            self._part.leave()
            await asyncio.Future()
        trouble = "a hand-over was lost" if finding.handover != baton.handover else "a cell was dark"
        self._context.emit("turn_skipped", dark=finding.dark, trouble=trouble)
        self.batons.announce(self._following(baton, finding.handover, finding.dark, trouble))

    def _next_baton(self, log: Log, whole: Addend) -> Baton:
        baton, peers = self._followed, self._context.peers
        assert baton and baton.turn
        handover, trouble = steering.after_turn(self._plan, self._cells, baton, log, whole)
        if not (self._part.is_closing or any(result.stopped_gaining for result in whole.results)):
            course = extended(self._plan, handover.course, self._clock.purchase.site_passes, self._cells)
            handover = replace(handover, course=course)
        if (
            handover.course.is_closed and log.end.tries >= baton.turn.passes
        ):  # so an order came too late to cut anything
            return Baton(baton.number + 1, handover, None, baton.dark, trouble)
        dark = tuple(cell for cell in baton.dark if baton.turn.is_closing or not peers.is_up(self._counterpart(cell)))
        return self._following(baton, handover, dark, trouble)

    def _following(self, baton: Baton, handover: Handover, dark: tuple[int, ...], trouble: str | None) -> Baton:
        trouble = ORDERED if self._part.is_closing else trouble
        return steering.following(self._plan, self._cells, baton, handover, dark, trouble)

    def _sight(self, rank: Rank) -> Sight:
        own, has_left = self._own_rounds(), self._tasks.stopped
        is_stalled, rounds = (own.is_stalled(), len(own.log)) if own else (False, 0)
        was_stuck = self._part.is_leaving and self._is_stuck()
        sight = Sight(rank, self.batons.can_work() and not has_left, is_stalled, has_left, rounds, None, was_stuck)
        is_dry = bool(own and own.log.end.waits and own.log.end.lacks_trainers and own.attendance.is_untended)
        is_writing = (has_left or rank.is_over) and self.trainer.owes_result
        return replace(sight, left_with=self._left_with, is_writing=is_writing, lacks_trainers=is_dry)

    def _own_rounds(self) -> Rounds | None:
        return self.rounds if self.rounds and self.rounds.tag == self.batons.rank.tag else None

    def _blockers(self) -> list[int] | None:
        """None unless the site has the turn, and nobody supplies the hand-over."""
        found = map(self._chunks.blockers, _names(self.batons.current.handover)) if self._own_rounds() else ()
        return next((sites for sites in found if sites is not None), None)

    def _counterpart(self, cell: int) -> int:
        members = self._context.topology.cells[cell]
        return members[self._context.topology.seat_of(self._context.me) % len(members)]

    def _progress(self) -> float:
        turn, own = self.batons.current.turn, self._own_rounds()
        return turn.start + (own.log.end.progress if own else 0) * (turn.end - turn.start) if turn else 1.0

    def _left_s(self) -> float:
        return (1 - self._progress()) * (self._schedule.expected_s - self._schedule.seal_s) * self._pace()

    def _spare_s(self, held_s: float) -> float:
        needed_s = self._left_s() + self._schedule.handover_s + self._schedule.seal_s
        return spare_s(self._holding.left_s(), needed_s, held_s)

    def _planned_turn_s(self) -> float:
        schedule = self._schedule
        if not self._plan.laps:
            return self._plan.closing_passes * schedule.closing_pass_s
        return self._plan.turn_passes * schedule.pass_s + schedule.handover_s

    def _usual_turn_s(self) -> float:
        return max(self._planned_turn_s() * self._pace(), 4 * self._context.patience_s)

    def _pace(self) -> float:
        """How many times as long as planned things have lately taken."""
        if self._turns_s:
            return median_low(self._turns_s) / self._planned_turn_s()
        return (self.rounds and self.rounds.attendance.pacing.slowness) or 1.0


def _names(handover: Handover) -> tuple[bytes, bytes]:
    return handover.model.digest if handover.model else b"", handover.state
