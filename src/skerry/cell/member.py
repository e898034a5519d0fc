"""A site's own business with its cell: catching up, byte tranches and proposals.

A site cannot tell an empty or old disk from a sound one, so it catches up at every start, and does not vote until then.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from skerry.budget.meter import Purpose
from skerry.cell.clock import RunClock
from skerry.cell.context import Context
from skerry.cell.first_contact import FirstContact
from skerry.cell.poll import Poll
from skerry.cell.voter import Motion, Voter
from skerry.errors import RunFailed
from skerry.fleet.cells import majority
from skerry.formats.manifest import Decision
from skerry.formats.messages import Accept, Ballot, Join, Learn, Life, Prepare, Witness
from skerry.net.transport import Refusal
from skerry.waiting import until

LIVES_BEFORE_YIELDING = 3  # a stray message of a dead life can supersede a site too, but not again and again


class Member:
    def __init__(self, context: Context, voter: Voter, clock: RunClock) -> None:
        self._context, self._voter, self._clock = context, voter, clock
        self._round = 0
        self._counted_life = 0  # the meter has been charged for every life up to this one
        self.sounding = FirstContact(context)
        self.caught_up = asyncio.Event()

    async def stay_caught_up(self) -> None:
        life = self._next_life()
        self._counted_life = life.number - 1 if self._context.account.ledger.is_inherited else 0
        self._voter.memory.absorb(await self.sounding.run(life))
        self._voter.changed.fire()
        life = self._next_life(life)
        self._correct_meter(life)
        self._context.peers.may_call_members.set()
        self._context.peers.may_call_others.set()
        for _ in range(LIVES_BEFORE_YIELDING):
            await self._catch_up(life)
            await until(lambda: not self._voter.life, self._voter.changed)
            life = self._next_life()
        raise RunFailed("another copy of this site is running, so this one has stopped")

    async def witness(self, ceiling_bytes: Callable[[], int]) -> int:
        """Have a majority record how many bytes this site may have sent. Also sets the run's clock."""
        while True:
            life = await self._life()
            motion = Witness(ceiling_bytes(), life)
            poll = await self._poll(motion, Purpose.UPKEEP, life, thrifty=True)
            if self._voter.life == life:
                self._set_clock(poll)
                return motion.ceiling_bytes

    async def propose(self, value: Decision) -> None:
        """Single-decree Paxos on the slot of `value.site`. Returns once it is decided, perhaps as something else."""
        context, voter, site = self._context, self._voter, value.site
        retries = context.backoff(0.25, growth=1.5)
        while True:
            life = await self._life()
            if voter.decided(site):
                return
            promised = voter.memory.slot(site).promised
            self._round = max(self._round, promised.round if promised else 0) + 1
            if decision := await self._try_ballot(Ballot(self._round, context.me, life), value):
                voter.learn(decision)
                context.peers.tell(context.members, Learn(decision), Purpose.DECIDE)
                return
            await retries.sleep()

    async def _try_ballot(self, ballot: Ballot, value: Decision) -> Decision | None:
        poll = await self._poll(Prepare(value.site, ballot), Purpose.DECIDE, ballot.life)
        if not poll.refusal:
            accepted = [vote.slot.accepted for vote in poll.tally.votes.values() if vote.slot and vote.slot.accepted]
            if accepted:
                _, value = max(accepted, key=lambda vote: vote[0])
            poll = await self._poll(Accept(ballot, value), Purpose.DECIDE, ballot.life)
        if not poll.refusal:
            return value
        rival = poll.refusal.slot
        assert rival and rival.promised
        self._round = max(self._round, rival.promised.round)
        return rival.decided

    async def _life(self) -> int:
        await until(lambda: self._voter.life, self._voter.changed)
        return self._voter.life

    async def _poll(self, motion: Motion, purpose: Purpose, life: int, *, thrifty: bool = False) -> Poll:
        poll = Poll(self._context, motion, purpose)

        def has_majority() -> bool:
            if self._voter.life == life < poll.tally.newest.get(self._context.me, 1):
                self._context.emit("superseded", life=life)
                self._voter.life = 0
                self._voter.changed.fire()
            return poll.tally.has_majority()

        await poll.run(has_majority, thrifty=thrifty)
        return poll

    def _next_life(self, asked_for: Life | None = None) -> Life:
        """The one that we have asked for, unless its number has turned out to be taken."""
        last = self._voter.memory.lives.get(self._context.me, Life(0, 0))
        return last if last == asked_for else Life(last.number + 1, self._context.random.getrandbits(32))

    def _correct_meter(self, life: Life) -> None:
        """By what is known so far. A ceiling covers all lives before the one that asked for it, and that one's bulk."""
        context, memory = self._context, self._voter.memory
        covered = max(self._counted_life, memory.metered.get(context.me, 0) - 1)
        forgotten_lives = max(0, life.number - 1 - covered)
        self._counted_life = life.number - 1
        context.account.ledger.catch_up(memory.ceilings.get(context.me, 0), forgotten_lives)
        context.account.review()

    async def _catch_up(self, life: Life) -> None:
        context = self._context
        retries = context.backoff(0.05)
        while not await self._join(life):
            life = self._next_life()
            self._correct_meter(life)
            await retries.sleep()
        self._correct_meter(life)
        with suppress(Refusal):  # a member that cannot write grants nothing, but can still use its peers' votes
            await self._voter.write(*context.members)
        self._voter.life = self._counted_life = life.number
        self._voter.changed.fire()
        self.caught_up.set()
        context.emit("caught_up", life=life.number, bytes_spent=context.account.ledger.spent)

    async def _join(self, life: Life) -> bool:
        poll = Poll(self._context, Join(life), Purpose.UPKEEP)
        tally = poll.tally
        joined = await poll.run(
            lambda: tally.meets_every_majority() or (poll.is_exhausted() and tally.likely_meets_every_majority())
        )
        for vote in (*tally.votes.values(), poll.refusal):
            if vote and vote.memory:
                self._voter.memory.absorb(vote.memory)
        self._voter.changed.fire()  # it may have learned decisions, even if it was refused
        return joined and (self._set_clock(poll) or await self._join(life))  # the same life may ask twice

    def _set_clock(self, poll: Poll) -> bool:
        """Returns whether enough of the readings were fresh."""
        if len(poll.clock_offsets_s) + 1 < majority(len(self._context.members)):
            return False
        self._clock.set(poll.clock_offsets_s)
        return True
