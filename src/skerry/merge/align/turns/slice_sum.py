"""One site's part in adding up one slice of one round.

The site adds its children's addends to its own, and sends the result to its parent. The parent's answer is the total,
with which the site answers its children. So each edge of the tree costs one call, and nothing is pulled or granted.

Nobody is given up on for being slow, only for failing to answer. Once a round is overdue, a site polls those that it
waits for. A poll finds the dead, and also returns the total if the peer has it. So a substitute root adopts what a
dead root had told some of its children, and does not make a second total.

A broken connection loses only what was in the air: the parent keeps the addend a while, and the child calls again.
It first asks a member that may have the total, and lets a parent with a lower index dial first.

A root makes a total only from a majority of the turn's members. The smaller side of a partition therefore waits.
Meanwhile it polls members that its log calls absent: they may have gone on, and call it absent in turn. And its
children try the sites above it, since only its own links to those may be broken. A site that has long reached no
majority of its cell sends its children away: the others may need them, and it could not pay for sending a total.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from itertools import islice, takewhile

from skerry.budget.meter import Purpose
from skerry.cell.context import Context
from skerry.fleet.cells import majority
from skerry.formats.align_messages import Addend, AlignReply, PollTotal, Sites, SliceName, Total
from skerry.merge.align.turns.lookout import Lookout
from skerry.merge.align.turns.tree import Tree
from skerry.net.patience import HANDSHAKE_ROUND_TRIPS
from skerry.net.transport import Interrupted
from skerry.waiting import Backoff, Signal, change, now, race, until

FAR_AHEAD = 3  # rounds
CANDIDATES_POLLED = 4  # after a parent has failed, since its region may have gone with it
LONGEST_WAIT_PATIENCES = 8  # past the overdue time, for a child that answers polls and still sends nothing
QUICK_LOOKS, QUIET_GROWTH = 12, 1.25  # later ones get ever rarer, so that a long wait costs few calls
STRAY_LOOKS = 3  # after so many without news, a child that has sent its addend elsewhere is no longer waited for


@dataclass(frozen=True)
class Round:
    """What the slices of one round share."""

    context: Context
    ask: Callable[[int, Addend | PollTotal], Awaitable[AlignReply | None]]  # a held call may raise `Interrupted`
    add: Callable[[SliceName, list[Addend], bool], Awaitable[Addend]]  # the flag says that the sum is the total
    finish: Callable[[Addend], Total]
    lit: frozenset[int]  # the sites of which a total needs a majority
    ahead: list[int]  # the peer that was last seen in a later round, or with one of this round's totals
    lookout: Lookout | None = None
    due_s: float = 0.0  # how long the round should take


def _sites_in(addend: Addend) -> int:
    return len(addend.adders) + len(addend.idle)


class SliceSum:
    def __init__(self, name: SliceName, tree: Tree, round: Round) -> None:
        self._name, self._tree, self._round = name, tree, round
        self._me, self._peers = round.context.me, round.context.peers
        self._addends: dict[int, Addend] = {}  # by sender, this site included
        self.included: set[int] = set()  # the sites in those
        self._unwilling: set[int] = set()  # peers that are up, but do not work on this slice with us
        self._calls: dict[int, object] = {}  # the latest of each sender
        self._lagging, self._polling, self._checking = set[int](), set[int](), set[int]()
        self._asked = set[int]()  # for the total
        self._is_stranded: dict[int, bool] = {}  # for each peer that a poll has found at work on this slice
        self._has_news = self._resend = self._is_lost = False
        self._sent_to: int | None = None
        self.lacks_quorum = False  # as the root
        self.is_given_up = False  # it will get no total for its children
        self._changed = Signal()
        self._signals = self._changed, self._peers.changed, *([round.lookout.changed] if round.lookout else [])
        self._silent = round.lookout.silent if round.lookout else set()
        self.total: Total | None = None
        self.settled = Signal()

    @property
    def has_sent(self) -> bool:
        return self._sent_to is not None

    @property
    def depth(self) -> int:
        """The hops that this site's addend has ahead of it."""
        return sum(1 for _ in self._tree.ancestors(self._me))

    def receive(self, sender: int, addend: Addend) -> None:
        """A sender's later addend replaces its earlier one. Nobody waits for the ancestors that it passed over."""
        self._addends[sender], self._has_news = addend, True
        self.included.update(addend.adders, addend.idle)
        if sender != self._me and self._me in (ancestors := list(self._tree.ancestors(sender))):
            self._unwilling.update(ancestors[: ancestors.index(self._me)])
        self._unwilling.discard(sender)
        self._changed.fire()

    @contextmanager
    def holding(self, sender: int) -> Iterator[None]:
        """The sender's call, which is held until there is a total."""
        call = self._calls[sender] = object()
        try:
            yield
        finally:
            if not self.total:
                self._round.context.tasks.spawn(self._withdraw(sender, call))

    def lacks(self, sender: int, sites: int) -> bool:
        return sender not in self._addends or _sites_in(self._addends[sender]) < sites

    def passed_over_by(self, sender: int) -> list[int]:
        """The first few sites that the sender would rather have sent to."""
        return list(takewhile(lambda site: site != self._me, islice(self._tree.candidates(sender), CANDIDATES_POLLED)))

    def sends_past(self, peer: int) -> bool:
        """Whether this site has passed over an ancestor, which then need not wait for it."""
        passed = takewhile(lambda site: site != self._sent_to, self._tree.ancestors(self._me))
        return self._sent_to is not None and peer in passed

    def has_strayed_from(self, peer: int) -> bool:
        return self._sent_to not in (None, peer)

    def awaited(self) -> list[int]:
        """The peers that this site is waiting for."""
        parent = self._parent()
        return self._awaited_children() or ([] if parent is None else [parent])

    async def run(self, overdue_s: float) -> Total:
        looking = [self._look_out(self._round.lookout, now() + overdue_s)] if self._round.lookout else []
        await race(until(lambda: self.total, self.settled), self._climb(), self._mend_when_overdue(overdue_s), *looking)
        assert self.total
        return self.total

    async def _withdraw(self, sender: int, call: object) -> None:
        """Unless it calls again, the sender has another parent, and must not count towards a majority here too."""
        await asyncio.sleep(self._round.context.patience_s / 2)
        if self._calls[sender] is call and sender in self._addends:
            del self._addends[sender]
            self.included = {site for addend in self._addends.values() for site in addend.adders + addend.idle}
            self._unwilling.add(sender)
            self._changed.fire()

    async def _climb(self) -> None:
        context, lit, signals, stalled_at = self._round.context, self._round.lit, self._signals, math.inf
        lookout = self._round.lookout
        while await until(lambda: self._me in self._addends and not self._awaited_children(), *signals):
            self._has_news = self._resend = self._is_lost = self.lacks_quorum = False
            parent = self._sent_to = self._parent()
            self._unwilling |= self._silent.intersection(self._tree.ancestors(self._me))  # or two roots might finish
            addend = await self._round.add(self._name, self._distinct(), parent is None)
            if parent is not None:
                await race(self._send(parent, addend), until(partial(self._must_send_again, parent), *signals))
            elif len(lit.intersection(addend.adders + addend.idle)) < majority(len(lit)):
                stalled_at, self.lacks_quorum = min(stalled_at, now()), True
                self._changed.fire()
                if not self._has_news:
                    await change(*signals)
            elif now() > stalled_at + context.patience_s:  # a shorter lack was only a guest's delay
                stalled_at = math.inf  # each side of a healed partition has a root, and both may gain a majority now
                await asyncio.sleep(2 * lookout.look_s if lookout and lookout.is_alert else context.patience_s)
            else:
                self.settle(self._round.finish(addend))
            if self.total:
                return

    def _parent(self) -> int | None:
        parent = self._tree.parent(self._me, self._is_usable)
        while higher := [site for site in self._above_stranded(parent) if site in self._is_stranded]:
            parent = higher[0]
        return parent

    def _above_stranded(self, site: int | None) -> Iterator[int]:
        if site is not None and self._is_stranded.get(site):
            yield from filter(self._is_usable, self._tree.candidates(site))

    def _must_send_again(self, parent: int) -> bool:
        return self._resend or self._parent() != parent

    async def _send(self, parent: int, addend: Addend) -> None:
        """A held call cannot judge the parent. One that is silent between two breaks gets a plain poll, which does."""
        context, sites, broke_at = self._round.context, _sites_in(addend), -math.inf
        retries = context.backoff(1 / 256, growth=1.3)
        request: Addend | PollTotal = addend
        while not self.total:
            try:
                reply = await self._round.ask(parent, request)
            except Interrupted:
                request = PollTotal(self._name, sites=sites, holds=self._peers.heard_at(parent, 0) > broke_at)
                broke_at = now()
                for peer in set(self._round.ahead) - {parent}:
                    await self._poll(peer)
                yielding_s = HANDSHAKE_ROUND_TRIPS * context.plan.link.round_trip_s * (parent < self._me)
                await asyncio.sleep(broke_at + retries.delay_s() + yielding_s - now())
                continue
            if reply and reply.total:
                self._round.ahead[:] = [parent]
                return self.settle(reply.total)
            if not (reply and reply.working and isinstance(request, PollTotal)):
                break
            if request.holds and not reply.lacks_addend:
                break
            request = addend if reply.lacks_addend else PollTotal(self._name, sites=sites, holds=True)
        if self._peers.is_up(parent):  # one that is down is tried again as soon as it is back
            self._unwilling.add(parent)

    def _distinct(self) -> list[Addend]:
        """A site whose parent died before answering sends again, though the parent may have passed its addend on.

        Of two sums that overlap, the smaller is left out. Its other sites still count as heard, and so for a majority.
        """
        heard, distinct = set[int](), []
        for addend in sorted(self._addends.values(), key=_sites_in, reverse=True):
            if heard.isdisjoint(sites := addend.adders + addend.idle):
                heard.update(sites)
                distinct.append(addend)
        left_out = tuple(sorted(self.included - heard))
        return [*distinct, self._standing_for(left_out, distinct)] if left_out else distinct

    def _standing_for(self, left_out: Sites, distinct: list[Addend]) -> Addend:
        return Addend(self._name, b"", (), left_out)

    def _awaited_children(self) -> list[int]:
        below = self._tree.below(self._me, self._is_heard)
        return [site for site in below if site not in self.included and self._is_usable(site)]

    def _is_usable(self, site: int) -> bool:
        return self._peers.is_up(site) and site not in self._unwilling and site not in self._silent

    def _is_heard(self, site: int) -> bool:
        return site in self._addends or self._is_usable(site)

    async def _look_out(self, lookout: Lookout, overdue_at: float) -> None:
        """On the alert, a site checks on those that it waits for whenever nothing has happened for a moment."""
        context, due_at, looks = self._round.context, now() + self._round.due_s, 0
        seen: tuple[int, int | None] | None = None
        await until(lambda: lookout.is_alert, lookout.changed)
        await until(lambda: self._me in self._addends, self._changed)
        parent, leader = next(self._tree.ancestors(self._me), None), None
        while await until(context.reaches_quorum, self._peers.changed):
            before, seen = seen, (len(self.included), self._sent_to)
            looks, children = looks + 1 if seen == before else 0, self._awaited_children()
            is_due = now() >= due_at or self._sent_to not in (None, parent)
            is_late = looks and (is_due or 2 * len(children) <= len(self._addends) + 1)
            for peer in (children if is_late else ()) if children else self.awaited() if is_due else ():
                lookout.check_on(peer)
            if is_late and looks % STRAY_LOOKS == 0:
                self._check({*children, *(self._unwilling if self.lacks_quorum else ())}, may_lag=now() < overdue_at)
            if looks and leader is not None:
                self.check_on_leader(leader)
            if self._has_news and not children:
                self._resend = True
                self._changed.fire()
            leader = lookout.leader
            await asyncio.sleep(lookout.look_s * QUIET_GROWTH ** min(max(0, looks - QUICK_LOOKS), 64))

    def check_on_leader(self, peer: int) -> None:
        """It is in a later round, so it has the total."""
        self._check([peer])

    def _check(self, peers: Iterable[int], *, may_lag: bool = False) -> None:
        for peer in sorted(filter(self._peers.is_up, set(peers) - self._checking - self._silent)):
            self._checking.add(peer)
            self._round.context.tasks.spawn(self._poll(peer, may_lag=may_lag, may_stray=False))

    async def _mend_when_overdue(self, overdue_s: float) -> None:
        await asyncio.sleep(overdue_s)
        await race(self._keep_polling(overdue_s), self._pass_on_late_addends())

    async def _pass_on_late_addends(self) -> None:
        """They have gone round a broken link, so the root is waiting for them. Others may be close behind."""
        while await until(lambda: self._has_news and not self._resend, self._changed):
            await asyncio.sleep(self._round.context.patience_s / 2)
            self._resend = self._has_news
            self._changed.fire()

    async def _keep_polling(self, overdue_s: float) -> None:
        """Peers are polled again ever less often. One that is newly waited for is polled at once."""
        context = self._round.context
        give_up_at = now() + overdue_s
        waits = Backoff(overdue_s, context.random)
        polled, again_at = set[int](), now() + waits.delay_s()
        while True:
            await until(context.reaches_quorum, self._peers.changed)
            suspects = self._suspects(polled)
            polled |= suspects
            context.tasks.spawn(self._poll_all(suspects - self._polling, give_up_at))
            if not await until(partial(self._suspects, polled), *self._signals, timeout_s=again_at - now()):
                polled.clear()
                again_at = now() + waits.delay_s()

    async def _poll_all(self, peers: set[int], give_up_at: float) -> None:
        """Sites often go silent together. To find each one only once it is needed would cost a timeout each."""
        context, polls = self._round.context, asyncio.gather(*map(self._poll, sorted(peers)))
        self._polling |= peers
        await asyncio.wait([polls], timeout=context.patience_s / 2)
        if not polls.done():
            self._peers.call_roll(context.patience_s / 2, Purpose.UPKEEP, context.members)
        await polls
        self._polling -= peers
        if now() > give_up_at + LONGEST_WAIT_PATIENCES * context.patience_s:
            self._unwilling.update(self._awaited_children())
            self._has_news |= self._is_lost  # as when the parent has restarted, and the call has not noticed
        self._resend = self._has_news
        self._changed.fire()

    def _suspects(self, polled: set[int]) -> set[int]:
        peers = {*self.awaited(), *self._unwilling, *self._round.ahead}
        if not all(map(self._is_usable, islice(self._tree.ancestors(self._me), 1))):
            peers.update(islice(filter(self._is_usable, self._tree.candidates(self._me)), CANDIDATES_POLLED))
        peers.update(islice(self._above_stranded(self._parent()), CANDIDATES_POLLED))
        if self.lacks_quorum:
            peers.update(islice(filter(self._is_usable, self._tree.guests()), CANDIDATES_POLLED))
        return set(filter(self._peers.is_up, peers - polled))

    async def _poll(self, peer: int, *, may_lag: bool = False, may_stray: bool = True) -> None:
        reply = await self._ask_for_total(peer)
        self._checking.discard(peer)
        if reply and reply.total:
            self.settle(reply.total)
        elif reply and reply.has_strayed and not may_stray and peer in self._awaited_children():
            self._unwilling.add(peer)
        elif reply and reply.working and reply.rounds == self._name.round:
            self._unwilling.discard(peer)
            self._is_stranded[peer] = reply.is_stranded
            self._is_lost = reply.lacks_addend if peer == self._sent_to else self._is_lost
        elif reply and reply.working and (may_lag or peer not in self._lagging):  # our poll shows it where to catch up
            self._lagging.update(() if may_lag else [peer])
        elif self._peers.is_up(peer):
            self._unwilling.add(peer)
        self._changed.fire()

    async def _ask_for_total(self, peer: int) -> AlignReply | None:
        """In an overloaded fleet the total is mostly on its way from the parent, so a first poll asks for no copy."""
        is_coming = self._round.context.slowness > 1 and self.has_sent and peer not in self._asked
        self._asked.add(peer)
        return await self._round.ask(peer, PollTotal(self._name, is_coming * (self._name.round + FAR_AHEAD)))

    def settle(self, total: Total) -> None:
        self.total = self.total or total
        self.settled.fire()
