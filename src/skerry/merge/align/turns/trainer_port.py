"""The daemon's side of its `dialogue` with the site's trainer, from the average to the seal.

The trainer says where it stands, and the answer says what to do next. It follows a turn's log at its own pace. One that
is restarted begins again from the hand-over, and one that is behind is asked for no gradients until it has caught up.
The daemon relays whether or not it has a trainer.

A trainer's silence counts only while it owes an answer and the site runs, so no outage makes it seem gone.
"""

import math
from collections.abc import Awaitable, Callable, Collection
from dataclasses import dataclass

from skerry.formats.align import Turn, TurnReport
from skerry.formats.align_messages import Result
from skerry.formats.class_shares import Present
from skerry.formats.withheld import Withheld
from skerry.merge.align.contradiction import Finding, Fit
from skerry.merge.align.dialogue import Again, Begin, End, Offer, Order, Rest, Score, Totals
from skerry.merge.align.turns.log import Log
from skerry.merge.chunks import Chunks
from skerry.merge.learner import Learner
from skerry.waiting import AwakeClock, Signal, change, now, until

LOOK_EVERY_S = 0.25  # at whether the trainer is still there
TICK_S = 10.0
AGAIN_SHARE, LONGEST_AGAIN_S = 1 / 8, 60.0  # the pause after a failed gradient, by how long they have been failing
NEAR_PASSES = 3
MOST_BEGINNINGS = 4  # of one turn: after more, a trainer is waited for only while it gets further than ever
ATTACHED_PATIENCE = 4  # a trainer that shows signs of life is given this many times as long as one that is not there


@dataclass
class Work:
    """A turn whose hand-over the site holds."""

    tag: int
    turn: Turn
    log: Log
    names: tuple[bytes, bytes]  # of the correction and the optimizer's state; empty for none
    wants_addends: Callable[[], bool]
    present: Callable[[Collection[int]], Present] = lambda _: ()  # without these members
    earlier_passes: int = 0
    had_last_pass: bool = False
    is_over: bool = False  # wherever its log ends
    beginnings: int = 0
    furthest: int = 0  # the most passes that a trainer has applied
    failing_since: float | None = None
    misses: int = 0
    excused_until: int = 0  # no earlier pass waits for it
    result: tuple[bytes, Result] | None = None  # with the lineage that it was made from

    @property
    def has_ended(self) -> bool:
        return self.is_over or self.log.end.progress >= 1

    def wants(self, passes: int) -> bool:
        """Whether addends are worth computing after so many passes."""
        return passes == self.log.end.passes and self.log.end.progress < 1 and self.wants_addends()


class TrainerPort:
    def __init__(self, site: int, chunks: Chunks, trainer: Learner, starting_s: float) -> None:
        """`starting_s` is how long a trainer may take to start, or to obey one order."""
        self._site, self._chunks, self._trainer, self._starting_s = site, chunks, trainer, starting_s
        self._work: Work | None = None
        self._offer = Offer()
        self.awake_s = AwakeClock(TICK_S)
        self._stirred_at: float | None = None  # by that clock
        self._has_met, self._expected_until = False, -math.inf
        self._exchanges = 0  # that are open, so the trainer waits for the daemon
        self._has_given_up = False  # on this turn
        self._question: Score | None = None
        self._scores: tuple[Score, Withheld] | None = None
        self._asked: Score | None = None
        self.mend_average: Callable[[], Awaitable[None]] | None = None  # which the trainer reads from the disk
        self.fit: Fit | None = None
        self.settled_fit: Fit | None = None  # the same a pass later, when the other members have measured too
        self.finding: Finding | None = None  # for `Comparing` to set
        self.changed, self.has_settled = Signal(), Signal()

    @property
    def report(self) -> TurnReport | None:
        """Of the turn under way."""
        return self._offer.report if self._work and self._offer.tag == self._work.tag else None

    @property
    def is_at_rest(self) -> bool:
        """Whether a trainer waits for its next order."""
        return self._exchanges > 0

    @property
    def has_work(self) -> bool:
        return self._work is not None

    @property
    def owes_result(self) -> bool:
        """Whether the site has passes that only a trainer is needed to write."""
        return bool(self._work and self._work.log.end.passes and not self.result())

    def expect(self, within_s: float) -> None:
        """The site has had a trainer. After a restart, a program with its own loop is unseen until it joins."""
        self._expected_until = self.awake_s() + within_s

    def give(self, work: Work | None) -> None:
        self._work, self._has_given_up = work, False
        if self._stirred_at is None or self._trainer.may_align:
            self._stirred_at = self.awake_s()
        self.changed.fire()

    async def score(self, correction: list[bytes] | None, adjusts: bool) -> Withheld:
        """Waits for a trainer for as long as it takes."""
        question = self._question = Score(correction, adjusts)
        self.give(None)
        try:
            await until(lambda: self._scores and self._scores[0] is question, self.changed)
        finally:
            self._question = None if self._question is question else self._question
        assert self._scores
        return self._scores[1]

    async def exchange(self, offer: Offer) -> Order:
        """Cancel it if the trainer goes away."""
        work, came_at = self._work, self.awake_s()
        passes = offer.passes if work and offer.tag == work.tag else 0
        if not work or work.beginnings <= MOST_BEGINNINGS or passes > work.furthest:
            self._stirred_at = came_at
        if work:
            work.furthest = max(work.furthest, passes)
        self._has_met = True
        self._exchanges += 1
        try:
            return await self._answer(offer)
        finally:
            self._exchanges -= 1
            if self._stirred_at is not None:
                self._stirred_at = min(self.awake_s(), self._stirred_at + self.awake_s() - came_at)

    async def _answer(self, offer: Offer) -> Order:
        work = self._work
        if offer.scores and self._asked:
            self._scores = self._asked, offer.scores
            self._question = None if self._question is self._asked else self._question
        if work and offer.tag == work.tag and offer.handover and offer.report:
            correction, state = [await self._chunks.put(each) if each else b"" for each in offer.handover]
            if correction:
                self._chunks.remember(correction, offer.handover[0])
            result = Result(correction, state, offer.report, self._site, 1, offer.done and not work.had_last_pass)
            work.result = offer.lineage, result
            offer.handover = [], []
        if offer.addends:
            self._note(offer.fit)
        self._offer = offer
        self.changed.fire()
        again_at = None
        if work:
            work.failing_since = (work.failing_since or now()) if offer.has_failed else None
        if work and work.failing_since:
            again_at = now() + min(LOOK_EVERY_S + AGAIN_SHARE * (now() - work.failing_since), LONGEST_AGAIN_S)
        while True:
            work = self._work
            if order := await self._order(offer):
                if self.mend_average and isinstance(order, Begin | End | Score):
                    await self.mend_average()
                return order
            if work is self._work and not self._question:
                deadline = again_at if work and work.log.end.is_roll_call and work.wants(offer.passes) else None
                if deadline is not None and now() >= deadline:
                    return Again()
                await change(self.changed, *[work.log.changed] if work else [], deadline=deadline)

    def _note(self, fit: Fit | None) -> None:
        if (fit and fit.visit) != (self.fit and self.fit.visit):
            self.fit = fit
        elif self.settled_fit is not self.fit:
            self.settled_fit = self.fit
            self.has_settled.fire()

    def current(self) -> Offer | None:
        """For the pass at the log's end."""
        work, offer = self._work, self._offer
        is_current = work and (offer.tag, offer.passes) == (work.tag, work.log.end.passes)
        return offer if work and is_current and offer.lineage == work.log.end.applied else None

    def result(self) -> Result | None:
        work = self._work
        return work.result[1] if work and work.result and work.result[0] == work.log.end.applied else None

    async def hand_over(self) -> None:
        """Wait for the result of the passes so far, unless the trainer is gone."""
        if work := self._work:
            work.is_over = True
            self.changed.fire()
        while work and work.log.end.passes and self._trainer.may_align and self.may_come() and not self.result():
            await until(self.result, self.changed, timeout_s=self._starting_s / 32)

    def may_come(self) -> bool:
        """Whether a trainer is at work, or may yet be starting."""
        trainer, keeps_failing = self._trainer, self._work and self._work.beginnings > MOST_BEGINNINGS
        if trainer.is_trainer_lost or self._has_given_up:
            return False
        if self._exchanges or self._stirred_at is None or (trainer.is_trainer_starting and not keeps_failing):
            return True
        if not (self._has_met or trainer.may_align) and self.awake_s() < self._expected_until:
            return True
        return self.awake_s() < self._stirred_at + self._starting_s * (ATTACHED_PATIENCE if trainer.may_align else 1)

    async def offer(self, timeout_s: float) -> Offer | None:
        """Waits only for a trainer that is close behind, and ever more rarely if it is late."""
        deadline, work = now() + timeout_s, self._work
        if not work or (passes := work.log.end.passes) < work.excused_until:
            return self.current()
        while not self.current() and self._trainer.may_align and self._is_near(work):
            if now() >= deadline:
                work.misses += 1
                work.excused_until = passes + 4**work.misses
                break
            await until(self.current, self.changed, timeout_s=min(deadline - now(), max(LOOK_EVERY_S, timeout_s / 16)))
        return self.current()

    async def _order(self, offer: Offer) -> Order | None:
        """A site whose disk has damaged the hand-over or the log adds nothing more to this turn."""
        self._asked = self._question
        if self._question or not (work := self._work):
            return self._question or (None if offer.tag is None or offer.handover else Rest())
        log = work.log
        if offer.tag != work.tag or not log.has_applied(offer.passes, offer.lineage):
            return None if self.result() and work.has_ended else await self._begin(work)
        if offer.passes < log.end.passes:
            return await (self._begin(work) if offer.handover else self._totals(work, offer))
        return End() if work.has_ended and offer.passes and not offer.handover else None

    async def _begin(self, work: Work) -> Order:
        correction, state = [await self._chunks.read(name) if name else [] for name in work.names]
        if correction is None or state is None:
            return self._give_up(work)
        work.beginnings += 1
        return Begin(work.tag, work.turn, correction, state, work.wants(0))

    async def _totals(self, work: Work, offer: Offer) -> Order:
        round = work.log.pass_rounds[offer.passes]
        before, after = work.log.positions[round : round + 2]
        totals = await work.log.totals(round)
        if not work.log.has_lineage(round + 1, after.lineage):
            return Rest()
        if totals is None:
            return self._give_up(work)
        was_in, work.had_last_pass = self._site in before.adders, after.progress >= 1
        missed = [slice for slice, total in enumerate(totals) if (self._site in total.toggled) == was_in]
        payloads = [total.payload for total in totals]
        is_wanted, end = work.wants(after.passes), work.log.end
        present = work.present(end.absent | end.excused) if is_wanted else ()
        passes = work.earlier_passes + after.passes
        return Totals(payloads, after.progress, after.lineage, missed, is_wanted, self.finding, present, passes)

    def forgive(self) -> None:
        """When most trainers were late, none is to blame."""
        if self._work:
            self._work.misses = self._work.excused_until = 0

    def _is_near(self, work: Work) -> bool:
        return self._offer.tag == work.tag and self._offer.passes >= work.log.end.passes - NEAR_PASSES

    def _give_up(self, work: Work) -> Rest:
        if self._work is work:
            self._work, self._has_given_up = None, True
        return Rest()
