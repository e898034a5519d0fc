"""Decide: learning each slot of the cell, and closing those of sites that stay silent or never finish storing.

Any value is safe to propose; Paxos sees to that. What is settled here is fairness. A site is excluded only when a
majority of its cell each find it overdue on their own timers, which start at the cutoff and run only while they reach a
quorum. So no one member's wrong clock or broken link excludes anybody.
"""

import asyncio
from collections import Counter

from skerry.budget.meter import Purpose
from skerry.cell.context import Context
from skerry.cell.member import Member
from skerry.cell.voter import Voter
from skerry.fleet.cells import KEEPERS, majority
from skerry.formats.manifest import Decision, Exclusion
from skerry.formats.messages import AskOpinion, Opinion
from skerry.merge.keeping.copies import Copies
from skerry.waiting import Signal, now, race, until

TICKS_PER_GRACE = 16
LATE_FACTOR = 3  # however slow the whole cell is, no site is late before this many times the median site's time


class Decide:
    def __init__(self, context: Context, voter: Voter, member: Member, copies: Copies) -> None:
        self._context, self._voter, self._member, self._copies = context, voter, member, copies
        self._waited_s = 0.0
        self._deadline_s = float("inf")
        self._ticked = Signal()

    def undecided(self) -> list[int]:
        return [site for site in self._context.members if not self._voter.decided(site)]

    async def decision(self, site: int) -> Decision:
        await until(lambda: self._voter.decided(site), self._voter.changed)
        decision = self._voter.decided(site)
        assert decision
        return decision

    async def keep_time(self) -> None:
        """Counts ticks instead of reading a clock, so that time spent paused counts for nothing."""
        context, merge = self._context, self._context.plan.merge
        while undecided := self.undecided():
            if not context.reaches_quorum():
                self._waited_s = 0
                await until(context.reaches_quorum, context.peers.changed)
            if not self._waited_s:  # a site's silence counts only if we have been asking
                context.peers.probe_again()
            if len(undecided) <= len(context.members) / 2:
                self._deadline_s = min(self._deadline_s, max(merge.store_deadline_s, LATE_FACTOR * self._waited_s))
            tick_s = max(merge.grace_s, self._waited_s - merge.store_deadline_s) / TICKS_PER_GRACE
            await asyncio.sleep(tick_s)
            self._waited_s += tick_s
            self._ticked.fire()

    def opinion(self, site: int) -> Opinion:
        decided, overdue = self._voter.decided(site), self._why_overdue(site) is not None
        if self._is_late():
            return Opinion(decided, overdue, holding=False)
        return Opinion(decided, overdue, self._copies.whole_copy(site) is not None, self._copies.third_of(site))

    async def watch(self, site: int, since_cutoff_s: float) -> None:
        """See to it that a slot is decided, and that we hear of it. Runs until cancelled."""
        await race(self._inquire(site, since_cutoff_s), self._close(site))

    async def abstain(self, reason: str) -> None:
        """Exclude ourselves, unless a keeper still has what an earlier incarnation of ours froze."""
        context = self._context
        retries = context.backoff(1, growth=1.5)
        while _can_be_saved(await self._ask_members(context.me)):
            await retries.sleep()
        await self._member.propose(Exclusion(context.me, reason))

    async def _inquire(self, site: int, since_cutoff_s: float) -> None:
        """Ask the site about its slot, which also shows whether it is still there.

        Once when its bytes should have left it, to find the sites that no keeper can stand in for; and again and again
        once the decision is late.
        """
        context = self._context
        store_s = context.plan.merge.store_s
        due = now() + store_s - since_cutoff_s
        await asyncio.sleep(max(context.patience_s, store_s / KEEPERS - since_cutoff_s))
        await asyncio.gather(self._ask(site, site), asyncio.sleep(due - now()))
        retries = context.backoff(0.75, growth=1.3)
        while True:
            await retries.sleep()
            if context.reaches_quorum():
                others = [peer for peer in context.members if peer != context.me and context.peers.is_up(peer)]
                await self._ask(site if site in others else context.random.choice(others), site)
            else:
                await until(context.reaches_quorum, context.peers.changed)
                retries.reset()

    async def _close(self, site: int) -> None:
        context = self._context
        await until(lambda: self._why_overdue(site), self._ticked)
        ranked = [peer for peer in (*context.topology.keepers(site), site) if context.peers.is_up(peer)]
        await asyncio.sleep(ranked.index(context.me) * context.patience_s)  # take turns, so as not to duel
        retries = context.backoff(0.25, growth=1.5)
        while await until(lambda: self._why_overdue(site), self._ticked):
            reason = self._why_overdue(site)
            opinions = await self._ask_members(site)
            agreed = sum(opinion.overdue for opinion in opinions) >= majority(len(context.members))
            if reason and agreed and not _can_be_saved(opinions):
                await self._member.propose(Exclusion(site, reason))
            await retries.sleep()

    async def _ask_members(self, site: int) -> list[Opinion]:
        members = filter(self._context.peers.is_up, self._context.members)
        return list(filter(None, await asyncio.gather(*(self._ask(member, site) for member in members))))

    async def _ask(self, member: int, site: int) -> Opinion | None:
        opinion = await self._context.peers.try_ask(member, AskOpinion(site), Opinion, Purpose.DECIDE)
        if opinion and opinion.decided:
            self._voter.learn(opinion.decided)
        return opinion

    def _why_overdue(self, site: int) -> str | None:
        silent_s = min(self._waited_s, now() - self._context.health.down_since.get(site, now()))
        if silent_s >= self._context.plan.merge.grace_s:
            return "its cell could not reach it after the cutoff"
        return "it did not store its contribution in time" if self._is_late() else None

    def _is_late(self) -> bool:
        return self._waited_s >= self._deadline_s


def _can_be_saved(opinions: list[Opinion]) -> bool:
    """Without its site: a keeper has all of the contribution, or the three have all of it between them."""
    thirds = Counter(opinion.third_of for opinion in opinions if opinion.third_of)
    return any(opinion.holding for opinion in opinions) or KEEPERS in thirds.values()
