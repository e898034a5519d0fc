"""Decide: learning each slot of the cell, and closing those of sites that stay silent or never finish storing.

Any value is safe to propose; Paxos sees to that. What is settled here is fairness. A site is excluded only when a
majority of its cell each find it overdue on their own timers, which start at the cutoff and run only while they reach a
quorum. So no one member's wrong clock or broken link excludes anybody.

The end of an outage begins the grace period anew, and a member that flaps would do that for ever. So a site is also
overdue once it has been unheard for two grace periods in all. That count is on disk, so it outlasts a restart.
The leeway of whole passes is added only once, since it is hours long.

There are two deadlines for storing. The first is the last moment at which the rest can still finish on time. It binds
only a site that says itself that the fault is its own. The second leaves a sound site time to replace failed keepers.
"""

import asyncio
import math
from collections import Counter
from collections.abc import Callable, Collection
from contextlib import suppress

import msgspec

from skerry.budget.meter import Purpose
from skerry.cell.context import ABSENCES, Context
from skerry.cell.member import Member
from skerry.cell.voter import Voter
from skerry.fleet.cells import KEEPERS, majority
from skerry.formats.manifest import Decision, Exclusion, Record
from skerry.formats.messages import AskOpinion, Opinion
from skerry.merge.keeping.copies import Copies
from skerry.net.health import Pace
from skerry.storage.disk import Disk
from skerry.waiting import Signal, change, now, race, until

KEY = "unheard"
UNREACHABLE = "its cell could not reach it after the cutoff"
TOO_LATE = "it did not store its contribution in time"
TICKS_PER_GRACE = 16
MOST_GRACES = 2
MOST_LEEWAY = 4  # times the planned wait
QUIET_TICKS = 1.5  # a site's grace period begins when it is asked, so one that has not stored is asked this often
LATE_FACTOR = 3  # however slow the whole cell is, no site is late before this many times the median site's time
OWN_FAULT_FACTOR = 2  # the same, for the first deadline


class Decide:
    def __init__(
        self,
        context: Context,
        voter: Voter,
        member: Member,
        copies: Copies,
        control_db: Disk,
        is_stuck: Callable[[], bool],
        spared: Callable[[], Collection[int]],
        exclusion: Callable[[int, str], Exclusion],
    ) -> None:
        """`is_stuck` says whether this site has failed to get its contribution onto its disk.

        `spared` gives the members whose exclusion this site vetoes: see `merge.average.fitness`.
        `exclusion` gives that of a site for a reason, with what is known of the site by then.
        """
        self._control_db, self._is_stuck, self._spared, self._exclusion = control_db, is_stuck, spared, exclusion
        self._context, self._voter, self._member, self._copies = context, voter, member, copies
        self._began_at = self._ticked_at = float("inf")
        self._waited_s = 0.0  # since the cell last had a quorum
        self._unheard_s: dict[int, float] = {}  # with a quorum, since a call to each failed
        self._deadline_s = self._own_fault_deadline_s = self._slow_deadline_s = float("inf")
        self._asked_at = math.inf  # the first time since it last had a quorum
        self._is_learning = False
        self._ticked = Signal()

    def undecided(self) -> list[int]:
        return [site for site in self._context.members if not self._voter.decided(site)]

    def awaited(self) -> list[int]:
        """The undecided sites that answer, once they should have stored."""
        is_due = now() > self._began_at + self._context.plan.merge.store_s
        return list(filter(self._context.peers.is_up, self.undecided())) if is_due else []

    async def decision(self, site: int) -> Decision:
        await until(lambda: self._voter.decided(site), self._voter.changed)
        decision = self._voter.decided(site)
        assert decision
        return decision

    async def keep_time(self) -> None:
        """Counts ticks instead of reading a clock, so that time spent paused counts for nothing."""
        context, merge = self._context, self._context.plan.merge
        self._began_at = self._ticked_at = now()
        context.tasks.spawn(self._remember_silence())
        while undecided := self.undecided():
            if not context.reaches_quorum():
                self._waited_s = 0
                await until(context.reaches_quorum, context.peers.changed)
            self._asked_at = math.inf
            if not self._waited_s:  # a site's silence counts only if we have been asking
                context.peers.probe_again()
            stored = sum(isinstance(self._voter.decided(site), Record) for site in context.members)
            if len(undecided) <= stored:  # an exclusion says nothing about how long storing takes
                self._deadline_s = min(self._deadline_s, max(merge.store_deadline_s, LATE_FACTOR * self._waited_s))
            first_s = max(merge.own_fault_deadline_s or self._deadline_s, OWN_FAULT_FACTOR * self._waited_s)
            if len(undecided) <= stored:
                self._slow_deadline_s = min(self._slow_deadline_s, first_s)
            if len(undecided) <= len(context.members) / 2:
                self._own_fault_deadline_s = min(self._own_fault_deadline_s, first_s)
            tick_s = max(context.grace_s, self._waited_s - merge.store_deadline_s) / TICKS_PER_GRACE
            await asyncio.sleep(tick_s := tick_s * context.random.uniform(0.7, 1.3))  # or pairs would ask each other
            self._waited_s += tick_s
            self._count_silence(tick_s)
            if self._waited_s < context.grace_s:
                context.peers.call_roll(QUIET_TICKS * tick_s, Purpose.DECIDE, self.undecided())
            self._ticked.fire()

    def opinion(self, site: int) -> Opinion:
        decided, overdue = self._voter.decided(site), self._why_overdue(site) is not None
        pressed = self._is_pressed() and site not in self._spared()
        at_fault = site == self._context.me and self._is_at_fault()
        if self._is_late():
            return Opinion(decided, overdue, False, None, pressed, at_fault)
        holding = self._copies.whole_copy(site) is not None or site in self._spared()
        return Opinion(decided, overdue, holding, self._copies.third_of(site), pressed, at_fault)

    async def watch(self, site: int, since_cutoff_s: float) -> None:
        """See to it that a slot is decided, and that we hear of it. Runs until cancelled."""
        await race(self._inquire(site, since_cutoff_s), self._close(site))

    async def learn_from(self, member: int) -> None:
        """A notice of a decision is not sent to a member that seems down."""
        if not self._is_learning:
            self._is_learning = True
            await asyncio.gather(*(self._ask(member, site) for site in self.undecided()))
            self._is_learning = False

    async def abstain(self, reason: str, refused_rows: int, *, at_once: bool) -> None:
        """Exclude this site: at once, or when no keeper has what it froze before it lost its disk."""
        context = self._context
        retries = context.backoff(1, growth=1.5)
        while not at_once and _can_be_saved(await self._ask_members(context.me)):
            await retries.sleep()
        await self._member.propose(Exclusion(context.me, reason, refused_rows=refused_rows))

    async def _inquire(self, site: int, since_cutoff_s: float) -> None:
        """Once the decision is late, ask the site about its slot, which also shows whether it is still there."""
        context = self._context
        await asyncio.sleep(context.plan.merge.store_s - since_cutoff_s)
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
        quorum = majority(len(context.members))

        def is_due() -> bool:
            return self._why_overdue(site) is not None or self._is_pressed()

        await until(is_due, self._ticked)
        ranked = [peer for peer in (*context.topology.keepers(site), site) if context.peers.is_up(peer)]
        await asyncio.sleep(ranked.index(context.me) * context.proposal_s)  # take turns, so as not to duel
        retries = context.backoff(0.125, growth=1.5)
        while await until(is_due, self._ticked):
            reason = self._why_overdue(site)
            if reason or ((own_word := await self._ask(site, site)) and own_word.at_fault):
                opinions = await self._ask_members(site)
                if reason and sum(opinion.overdue for opinion in opinions) >= quorum and not _can_be_saved(opinions):
                    await self._exclude(site, reason)
                if any(opinion.at_fault for opinion in opinions) and sum(o.pressed for o in opinions) >= quorum:
                    await self._exclude(site, TOO_LATE)
            await self._until_news(site, reason, retries.delay_s())

    async def _exclude(self, site: int, reason: str) -> None:
        await self._member.propose(self._exclusion(site, reason))

    async def _until_news(self, site: int, reason: str | None, timeout_s: float) -> None:
        await until(lambda: not reason and self._why_overdue(site), self._ticked, timeout_s=timeout_s)

    async def _ask_members(self, site: int) -> list[Opinion]:
        """Waits for a majority and the site's keepers. One more death need not cost another patience."""
        context = self._context
        asks = {
            peer: asyncio.create_task(self._ask(peer, site)) for peer in filter(context.peers.is_up, context.members)
        }
        needed = {asks[peer] for peer in (site, *context.topology.keepers(site)[: KEEPERS + 1]) if peer in asks}
        try:
            pending = set(asks.values())
            while pending and (len(asks) - len(pending) < majority(len(context.members)) or pending & needed):
                _, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            await asyncio.wait(asks.values(), timeout=context.proposal_s / 2)
            return [opinion for ask in asks.values() if ask.done() and (opinion := ask.result())]
        finally:
            for ask in asks.values():
                ask.cancel()

    async def _ask(self, member: int, site: int) -> Opinion | None:
        opinion = await self._context.peers.try_ask(member, AskOpinion(site), Opinion, Purpose.DECIDE)
        if opinion and opinion.decided:
            self._voter.learn(opinion.decided)
        return opinion

    def _count_silence(self, tick_s: float) -> None:
        peers, began_at = self._context.peers, self._ticked_at
        self._ticked_at = now()
        for site in self.undecided():
            if peers.heard_at(site, -math.inf) >= began_at:
                self._unheard_s.pop(site, None)
            elif self._context.reaches_quorum() and (site in self._unheard_s or not peers.is_up(site)):
                self._unheard_s[site] = self._unheard_s.get(site, 0.0) + tick_s

    async def _remember_silence(self) -> None:
        (stored,), heard_at = await self._control_db.get([KEY]), self._context.peers.heard_at
        saved = msgspec.msgpack.decode(stored, type=dict[int, float]) if stored else {}
        self._unheard_s |= {site: saved[site] for site in saved if heard_at(site, -math.inf) == -math.inf}
        while True:
            if self._unheard_s == saved:
                await change(self._ticked)
                continue
            saved = dict(self._unheard_s)
            with suppress(OSError):  # a restart would then only delay an exclusion
                await self._control_db.put({KEY: msgspec.msgpack.encode(saved)})

    def _why_overdue(self, site: int) -> str | None:
        if site in self._spared():
            return None
        silent_s = min(self._waited_s, now() - self._context.health.down_since.get(site, now()))
        unheard_s = 0.0 if self._context.peers.is_up(site) else self._unheard_s.get(site, 0.0)
        grace_s = self._context.grace_for_s(site)
        if max(silent_s - grace_s, unheard_s - MOST_GRACES * grace_s) >= self._leeway_s():
            return UNREACHABLE
        return TOO_LATE if self._is_late() else None

    def _is_late(self) -> bool:
        return self._is_past(self._deadline_s, self._context.plan.merge.store_deadline_s)

    def _is_pressed(self) -> bool:
        """Whether the first deadline has passed. It is there for a few faulty sites, and not for a wave of restarts."""
        is_past = self._is_past(self._own_fault_deadline_s, self._context.plan.merge.own_fault_deadline_s or 0)
        return is_past and not self._context.health.has_many_absent()

    def _is_past(self, deadline_s: float, planned_s: float) -> bool:
        return self._waited_s >= max(deadline_s, planned_s * self._context.slowness) + self._leeway_s()

    def _leeway_s(self) -> float:
        """What a run with whole passes adds to every wait, since the average takes so little of its merge.

        It is longer once members have been seen to come and go, so that such outages exclude nobody.
        """
        context, align = self._context, self._context.plan.align
        if not (align and align.visits) or context.peers.standing.has_order:
            return 0.0
        planned_s, seen_s = align.visits.absence_s or 0, ABSENCES * context.health.longest_absence_s
        return max(0.0, min(max(planned_s, seen_s), MOST_LEEWAY * planned_s) - context.plan.merge.grace_s)

    def _is_at_fault(self) -> bool:
        """Whether this site has a reason of its own for not having stored, as against keepers that failed.

        Slowness is one only beside the sites that have stored, however early the others were excluded.
        """
        context = self._context
        is_late = context.health.pace(context.me) is Pace.LATE
        is_due = self._slow_deadline_s == self._own_fault_deadline_s or self._waited_s >= self._slow_deadline_s
        is_slow = is_due and (is_late or context.peers.is_own_link_slow())
        return is_slow or self._is_stuck() or self._stays_without_quorum()

    def _stays_without_quorum(self) -> bool:
        """The first question after an outage finds a site that has not heard from the other members yet."""
        self._asked_at = math.inf if self._context.reaches_quorum() else min(self._asked_at, now())
        return now() >= self._asked_at + self._context.patience_s


def _can_be_saved(opinions: list[Opinion]) -> bool:
    """Without its site: a keeper has all of the contribution, or the three have all of it between them."""
    thirds = Counter(opinion.third_of for opinion in opinions if opinion.third_of)
    return any(opinion.holding for opinion in opinions) or KEEPERS in thirds.values()
