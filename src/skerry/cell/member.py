"""A site's own business with its cell: catching up, byte tranches and proposals.

A site cannot tell an empty or old disk from a sound one, so it catches up at every start, and does not vote until then.
"""

import asyncio
from collections.abc import Callable, Mapping

from skerry.budget.meter import Purpose
from skerry.cell.clock import RunClock
from skerry.cell.context import Context
from skerry.cell.first_contact import FirstContact
from skerry.cell.order_log import OrderLog
from skerry.cell.poll import Poll
from skerry.cell.timekeeping import keep_clock_right
from skerry.cell.voter import Voter, VoteRequest
from skerry.errors import RunFailed
from skerry.formats.manifest import Decision, Seal
from skerry.formats.messages import Accept, Ballot, Incarnation, Join, Learn, Prepare, Vote, Witness
from skerry.stopwatch import stopping_timers
from skerry.waiting import now, race, until

# A stray message of a dead incarnation can supersede a site too, but not again and again.
INCARNATIONS_BEFORE_YIELDING = 3
FREE_RESTARTS = 1  # after each further one, a site that has lost its disk takes one more patience to settle
MOST_SETTLING_PATIENCES = 12


class Member:
    def __init__(self, context: Context, voter: Voter, clock: RunClock, orders: OrderLog) -> None:
        self._context, self._voter, self._clock, self._orders = context, voter, clock, orders
        self._round, self._joined_at = 0, 0.0
        self._told_bytes = 0  # the latest mark that this process has sent out without a poll
        self._counted_incarnation = 0  # the meter has been charged for every incarnation up to this one
        self._clock_offsets_s: list[float] = []
        self.first_contact = FirstContact(context, orders)
        self.caught_up = asyncio.Event()

    async def stay_caught_up(self) -> None:
        incarnation = self._next_incarnation()
        self._counted_incarnation = incarnation.number - 1 if self._context.account.ledger.is_inherited else 0
        with stopping_timers(False):  # a site that starts in a pause may hear of its end this way
            self._voter.memory.merge(await self.first_contact.run(incarnation))
        self._voter.changed.fire()
        incarnation = self._next_incarnation(incarnation)
        self._correct_meter(incarnation)
        self._context.peers.may_call_members.set()
        self._context.peers.may_call_others.set()
        self._context.tasks.spawn(self._keep_members_informed())
        self._context.tasks.spawn(self._keep_clock_right())
        for lost in range(INCARNATIONS_BEFORE_YIELDING):
            await self._catch_up(incarnation)
            superseded = until(lambda: not self._voter.incarnation, self._voter.changed)
            await (race(superseded, self._keep_looking_for_copy()) if lost else superseded)
            incarnation = self._next_incarnation()
        raise RunFailed("another copy of this site is running, so this one has stopped")

    async def look_for_copy(self) -> None:
        """Two copies that have nothing to poll their cell about would both go on, and share their peers' calls."""
        context, incarnation = self._context, self._voter.incarnation
        if fellows := [site for site in context.members if site != context.me and context.peers.is_up(site)]:
            vote = await context.peers.try_ask(context.random.choice(fellows), Witness(0), Vote, Purpose.UPKEEP)
            self._note_newest(incarnation, vote.restarts if vote else {})

    async def _keep_looking_for_copy(self) -> None:
        looks = self._context.backoff(1 / 8, growth=1.25)
        while True:
            await looks.sleep()
            await self.look_for_copy()

    def _note_newest(self, incarnation: int, newest: Mapping[int, int]) -> None:
        if 0 < incarnation == self._voter.incarnation < newest.get(self._context.me, 1):
            self._context.emit("superseded", life=incarnation)
            self._voter.incarnation = 0
            self._voter.changed.fire()

    async def witness(self, ceiling_bytes: Callable[[], int]) -> int:
        """Have a majority record how many bytes this site may have sent. Also checks the run's clock."""
        while True:
            incarnation = await self._incarnation()
            request = Witness(ceiling_bytes(), incarnation)
            poll = await self._poll(request, Purpose.UPKEEP, incarnation, narrow=True)
            if self._voter.incarnation == incarnation:
                if (offsets_s := poll.clock_offsets_s()) and not self._clock.fits(offsets_s, poll.clock_error_s):
                    self._clock.doubt()
                return request.ceiling_bytes

    def doubt_clock(self) -> None:
        self._clock.doubt()

    async def _keep_clock_right(self) -> None:
        await self.caught_up.wait()
        await keep_clock_right(self._context, self._clock, self._clock_offsets_s)

    async def _keep_members_informed(self) -> None:
        """Without a quorum, control bytes run ahead of the cell's mark. Whoever answers is told of them."""
        context, ledger = self._context, self._context.account.ledger
        step_bytes, looked_at_bytes = context.plan.budget.margin_bytes // 2, 0
        while True:
            await context.account.until_reserved(looked_at_bytes + step_bytes)
            await asyncio.sleep(context.plan.merge.grace_s)  # a tranche may be on its way
            looked_at_bytes = ledger.reserved
            if ledger.spent > ledger.recorded + step_bytes:
                self._told_bytes = looked_at_bytes
                context.peers.tell(context.members, Witness(self._told_bytes), Purpose.UPKEEP)

    async def propose(self, value: Decision) -> None:
        """Single-decree Paxos on the slot of `value.site`. Returns once it is decided, perhaps as something else."""
        context, voter, site = self._context, self._voter, value.site
        retries = context.backoff(0.25, growth=1.5)
        while True:
            incarnation = await self._incarnation()
            if voter.decided(site):
                return
            promised = voter.memory.slot(site).promised
            self._round = max(self._round, promised.round if promised else 0) + 1
            if decision := await self._try_ballot(Ballot(self._round, context.me, incarnation), value):
                voter.learn(decision)
                context.peers.tell(context.members, Learn(decision), Purpose.DECIDE)
                return
            await retries.sleep()

    async def _try_ballot(self, ballot: Ballot, value: Decision | Seal) -> Decision | Seal | None:
        poll = await self._poll(Prepare(value.site, ballot), Purpose.DECIDE, ballot.incarnation, narrow=True)
        if not poll.refusal:
            accepted = [vote.slot.accepted for vote in poll.tally.votes.values() if vote.slot and vote.slot.accepted]
            if accepted:
                _, value = max(accepted, key=lambda vote: vote[0])
            poll = await self._poll(Accept(ballot, value), Purpose.DECIDE, ballot.incarnation, narrow=True)
        if not poll.refusal:
            return value
        rival = poll.refusal.slot
        assert rival and rival.promised
        self._round = max(self._round, rival.promised.round)
        return rival.decided

    async def _incarnation(self) -> int:
        await until(lambda: self._voter.incarnation, self._voter.changed)
        return self._voter.incarnation

    async def _poll(self, request: VoteRequest, purpose: Purpose, incarnation: int, *, narrow: bool = False) -> Poll:
        poll = Poll(self._context, request, purpose)

        def has_majority() -> bool:
            self._note_newest(incarnation, poll.tally.newest)
            return poll.tally.has_majority()

        await poll.run(has_majority, narrow=narrow)
        return poll

    def _next_incarnation(self, asked_for: Incarnation | None = None) -> Incarnation:
        """The incarnation that was asked for, unless its number has turned out to be taken."""
        last = self._voter.memory.incarnations.get(self._context.me, Incarnation(0, 0))
        return last if last == asked_for else Incarnation(last.number + 1, self._context.random.getrandbits(32))

    def _correct_meter(self, incarnation: Incarnation) -> None:
        """A ceiling covers the bulk bytes of the incarnation that asked for it, and all bytes of earlier ones."""
        context, memory = self._context, self._voter.memory
        covered = max(self._counted_incarnation, memory.metered.get(context.me, 0) - 1)
        forgotten_incarnations = max(0, incarnation.number - 1 - covered)
        self._counted_incarnation = incarnation.number - 1
        ceiling_bytes = memory.ceilings.get(context.me, 0)
        if context.account.ledger.catch_up(
            0 if ceiling_bytes == self._told_bytes else ceiling_bytes, forgotten_incarnations
        ):
            restarts = min(max(0, incarnation.number - 1 - FREE_RESTARTS), MOST_SETTLING_PATIENCES)
            context.account.settled_at = now() + restarts * context.patience_s
        context.account.review()

    async def _catch_up(self, incarnation: Incarnation) -> None:
        context = self._context
        retries = context.backoff(0.05)
        for _ in range(2):  # if the site was frozen meanwhile, a copy of it may have run and spent bytes
            while not await self._join(incarnation):
                incarnation = self._next_incarnation()
                self._correct_meter(incarnation)
                await retries.sleep()
            self._correct_meter(incarnation)
            await self._voter.write(*self._voter.slots())  # if it cannot, it can still use its peers' votes
            if now() < self._joined_at + context.patience_s:
                break
        self._voter.incarnation = self._counted_incarnation = incarnation.number
        self._voter.changed.fire()
        self.caught_up.set()
        context.emit("caught_up", life=incarnation.number, bytes_spent=context.account.ledger.spent)

    async def _join(self, incarnation: Incarnation) -> bool:
        poll = Poll(self._context, Join(incarnation, self._orders.ids, self._orders.own_admission()), Purpose.UPKEEP)
        tally = poll.tally

        def is_enough() -> bool:
            if poll.is_exhausted():
                return tally.likely_meets_every_majority()
            return tally.meets_every_majority() and poll.has_heard_enough_clocks(self._clock)

        joined = await poll.run(is_enough)
        self._joined_at = poll.voted_at
        for member, granted in list(tally.votes.items()):
            await self._orders.take(member, granted.orders)
        for vote in (*tally.votes.values(), poll.refusal):
            if vote and vote.memory:
                self._voter.memory.merge(vote.memory)
        self._voter.changed.fire()  # it may have learned decisions, even if it was refused
        return joined and (self._set_clock(poll) or await self._join(incarnation))  # the same incarnation may ask twice

    def _set_clock(self, poll: Poll) -> bool:
        """Returns whether enough of the readings were fresh."""
        if offsets_s := poll.clock_offsets_s():
            self._clock.set(offsets_s)
            self._clock_offsets_s = offsets_s
        return bool(offsets_s)
