"""One site's part in adding up one slice of one round.

The site adds its children's addends to its own, and sends the result to its parent. The parent's answer is the total,
with which the site answers its children. So each edge of the tree costs one call, and nothing is pulled or granted.

Nobody is given up on for being slow, only for failing to answer. Once a round is overdue, a site polls those that it
waits for. A poll finds the dead, and also returns the total if the peer has it. So a substitute root adopts what a
dead root had told some of its children, and does not make a second total.

A root makes a total only from a majority of the fleet. The smaller side of a partition therefore waits.
"""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from functools import partial
from itertools import islice, takewhile

from skerry.cell.context import Context
from skerry.fleet.cells import majority
from skerry.formats.messages import Addend, AlignReply, PollTotal, SliceName, Total
from skerry.merge.align.tree import Tree
from skerry.waiting import Backoff, Signal, change, now, race, until

CANDIDATES_POLLED = 4  # after a parent has failed, since its region may have gone with it
LONGEST_WAIT_PATIENCES = 8  # past the overdue time, for a child that answers polls and still sends nothing


@dataclass(frozen=True)
class Round:
    """What the slices of one round share."""

    context: Context
    ask: Callable[[int, Addend | PollTotal], Awaitable[AlignReply | None]]
    add: Callable[[list[bytes], bool], Awaitable[bytes]]  # the flag says that the sum is the total
    finish: Callable[[Addend], Total]
    returning: set[int]  # absent sites that have asked this one to count them in again
    ahead: list[int]  # peers that were last seen in a later round
    silent: set[int] = field(default_factory=set)  # peers that have left a poll unanswered
    silence: Signal = field(default_factory=Signal)


class SliceSum:
    def __init__(self, name: SliceName, tree: Tree, round: Round) -> None:
        self._name, self._tree, self._round = name, tree, round
        self._me, self._peers = round.context.me, round.context.peers
        self._addends: dict[int, Addend] = {}  # by sender, this site included
        self._unwilling: set[int] = set()  # peers that are up, but do not work on this slice with us
        self._lagging: set[int] = set()
        self._has_news = self._resend = False
        self._sent_to: int | None = None
        self._changed = Signal()
        self._signals = self._changed, self._peers.changed, round.silence
        self.total: Total | None = None
        self.settled = Signal()

    def receive(self, sender: int, addend: Addend) -> None:
        """A sender's later addend replaces its earlier one. Nobody waits for the ancestors that it passed over."""
        self._addends[sender], self._has_news = addend, True
        if sender != self._me and self._me in (ancestors := list(self._tree.ancestors(sender))):
            self._unwilling.update(ancestors[: ancestors.index(self._me)])
        self._unwilling.discard(sender)
        self._round.silent.discard(sender)
        self._changed.fire()

    def withdraw(self, sender: int, addend: Addend) -> None:
        """The sender has turned to another parent, so it must not count towards a majority here as well."""
        if self._addends.get(sender) is addend:
            del self._addends[sender]
            self._unwilling.add(sender)

    def sends_past(self, peer: int) -> bool:
        """Whether this site has passed over an ancestor, which then need not wait for it."""
        passed = takewhile(lambda site: site != self._sent_to, self._tree.ancestors(self._me))
        return self._sent_to is not None and peer in passed

    def awaited(self) -> list[int]:
        """The peers that this site is waiting for."""
        parent = self._tree.parent(self._me, self._is_usable)
        return self._awaited_children() or ([] if parent is None else [parent])

    async def run(self, overdue_s: float) -> Total:
        await race(until(lambda: self.total, self.settled), self._climb(), self._poll_when_overdue(overdue_s))
        assert self.total
        return self.total

    async def _climb(self) -> None:
        context, signals, was_stalled = self._round.context, self._signals, False
        while await until(lambda: self._me in self._addends and not self._awaited_children(), *signals):
            self._has_news = self._resend = False
            parent = self._sent_to = self._tree.parent(self._me, self._is_usable)
            addend = await self._combined(is_total=parent is None)
            if parent is not None:
                await race(self._send(parent, addend), until(partial(self._must_send_again, parent), *signals))
            elif addend.sites < majority(len(context.plan.sites)):
                was_stalled = True
                if not self._has_news:
                    await change(*signals)
            elif was_stalled:  # each side of a healed partition has a root, and both may gain a majority at once
                was_stalled = False
                await asyncio.sleep(context.patience_s)
            else:
                self._settle(self._round.finish(addend))
            if self.total:
                return

    def _must_send_again(self, parent: int) -> bool:
        return self._resend or self._tree.parent(self._me, self._is_usable) != parent

    async def _send(self, parent: int, addend: Addend) -> None:
        reply = await self._round.ask(parent, addend)
        if reply and reply.total:
            self._settle(reply.total)
        else:
            self._unwilling.add(parent)

    async def _combined(self, *, is_total: bool) -> Addend:
        addends = [addend for sender, addend in self._addends.items() if not self._is_counted_above(sender)]
        missing = {site for site in self._tree.below(self._me, self._is_heard) if not self._is_heard(site)}
        staying = (sender for sender, addend in self._addends.items() if sender not in addend.missing)
        missing = missing.union(*(addend.missing for addend in addends)).difference(staying)
        return Addend(
            self._name,
            await self._round.add([addend.payload for addend in addends if addend.payload], is_total),
            sites=sum(addend.sites for addend in addends),
            short=sum(addend.short for addend in addends),
            rounds_left=sum(addend.rounds_left for addend in addends),
            missing=tuple(sorted(missing)),
            back=tuple(sorted(self._round.returning.union(*(addend.back for addend in addends)))),
        )

    def _is_counted_above(self, sender: int) -> bool:
        """A site whose parent died before answering sends again, though the parent may have passed its addend on."""
        relayed = (self._addends.get(site) for site in self._tree.ancestors(sender) if site != self._me)
        return sender != self._me and any(addend and sender not in addend.missing for addend in relayed)

    def _awaited_children(self) -> list[int]:
        below = self._tree.below(self._me, self._is_heard)
        return [site for site in below if site not in self._addends and self._is_usable(site)]

    def _is_usable(self, site: int) -> bool:
        return self._peers.is_up(site) and site not in self._unwilling and site not in self._round.silent

    def _is_heard(self, site: int) -> bool:
        return site in self._addends or self._is_usable(site)

    async def _poll_when_overdue(self, overdue_s: float) -> None:
        """Peers are polled again ever less often. One that is newly waited for is polled at once."""
        context = self._round.context
        last_call = now() + 2 * overdue_s + LONGEST_WAIT_PATIENCES * context.patience_s
        waits, timeout_s = Backoff(overdue_s, context.random), overdue_s + 2 * context.plan.link.round_trip_s
        await waits.sleep()
        polled, again_at = set[int](), now() + waits.delay_s()
        while True:
            if not context.reaches_quorum():
                await until(context.reaches_quorum, self._peers.changed)
                waits.reset()
            suspects = self._suspects(polled)
            polled |= suspects
            await asyncio.gather(*(self._poll(peer, timeout_s) for peer in sorted(suspects)))
            if now() > last_call:
                self._unwilling.update(self._awaited_children())
            self._resend = self._has_news
            self._changed.fire()
            if not await until(partial(self._suspects, polled), *self._signals, timeout_s=again_at - now()):
                polled.clear()
                again_at = now() + waits.delay_s()

    def _suspects(self, polled: set[int]) -> set[int]:
        peers = {*self.awaited(), *self._unwilling, *self._round.ahead}
        if not all(map(self._is_usable, islice(self._tree.ancestors(self._me), 1))):
            peers.update(islice(filter(self._is_usable, self._tree.candidates(self._me)), CANDIDATES_POLLED))
        return set(filter(self._peers.is_up, peers - polled - self._round.silent))

    async def _poll(self, peer: int, timeout_s: float) -> None:
        """Passing over a live peer costs it a round or two, so this waits far less than the commit would."""
        asking = self._round.context.tasks.spawn(self._hear_from(peer))
        if not (await asyncio.wait([asking], timeout=timeout_s))[0]:
            self._round.silent.add(peer)
            self._round.silence.fire()

    async def _hear_from(self, peer: int) -> None:
        reply = await self._round.ask(peer, PollTotal(self._name))
        self._round.silent.discard(peer)  # it has answered, or now counts as down
        self._round.silence.fire()
        if reply and reply.total:
            self._settle(reply.total)
        elif reply and reply.working and reply.rounds == self._name.round:
            self._unwilling.discard(peer)
        elif reply and reply.working and peer not in self._lagging:  # our poll shows it where to catch up
            self._lagging.add(peer)
        else:
            self._unwilling.add(peer)
        self._changed.fire()

    def _settle(self, total: Total) -> None:
        self.total = self.total or total
        self.settled.fire()
