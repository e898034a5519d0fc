"""Typed calls to other sites. Their outcomes and the peers' standings drive `health`.

A peer that is down is probed at growing intervals, and at once when it calls this site. Counting a healthy peer as
down is costly, since others then redo its work. So every prompt answer is timed, and `patience` follows those times. A
probe waits far longer than any other call, so that a peer that is merely slow is asked once, and its delay measured.

A site that is no neighbour was only a substitute, and may never be needed again. It is not probed unless it calls, but
after a while it is presumed up. A site that has no news of a peer takes the word of that peer's cell that it is down.
"""

import asyncio
import math
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import suppress
from functools import cache, partial
from itertools import filterfalse
from random import Random
from statistics import median
from typing import Any, TypeVar, overload

import msgspec

from skerry.budget.meter import OverBudget, Purpose
from skerry.errors import BadInput
from skerry.fleet.associates import Directory
from skerry.fleet.cells import Topology
from skerry.formats.messages import Hello, Join, Request, Standing, goes_on_in_a_pause, urgency_of
from skerry.formats.plan import Plan
from skerry.net.health import Health, Pace
from skerry.net.packets import SEGMENT_BYTES
from skerry.net.transport import Interrupted, Parcel, Refusal, Replaced, Transport, Unreachable
from skerry.stopwatch import stopping_timers, uptime_s
from skerry.waiting import Background, Backoff, Signal, now, until

T = TypeVar("T")
STEADY_PATIENCES = 4  # a peer that was up or down for this long is not just flapping
PROBE_PATIENCES = 16
SUBSTITUTE_PATIENCES = 4


@cache
def _decoder(answer_type: Any) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(answer_type)


class Peers:
    def __init__(
        self,
        plan: Plan,
        me: int,
        neighbours: Sequence[int],
        transport: Transport,
        answer: Callable[[int, Request], Awaitable[object]],
        random: Random,
        tasks: Background,
    ) -> None:
        self._me, self._neighbours = me, dict.fromkeys(neighbours)
        self._sites, self.directory = len(plan.sites), Directory(plan)
        self._transport, self._answer, self._tasks = transport, answer, tasks
        self.patience = transport.patience
        self._retries: dict[int, Backoff] = defaultdict(lambda: Backoff(lambda: self.patience.usual_s / 8, random))
        self._rests: dict[int, Backoff] = defaultdict(
            lambda: Backoff(lambda: SUBSTITUTE_PATIENCES * self.patience.usual_s, random)
        )
        self._wakeups: dict[int, asyncio.Event] = {}  # one for each peer that is being probed
        self._answered_at: dict[int, float] = {}
        self._called_at: dict[int, float] = {}  # when each last called this site
        self._reported_at: dict[int, float] = {}  # when each was last said to be silent
        self._greeting: set[int] = set()
        self._up_since: dict[int, float] = {}
        self.recovered_at = float("-inf")  # when an outage last ended
        self._next_sweep = self._sweep_gap_s = 0.0
        rates = [min(site.up_bytes_s, site.down_bytes_s) for site in plan.everyone]
        usual = median(rates[: self._sites])
        slow = [site for site in (me, *neighbours) if rates[site] < usual / 2]
        self._members = Topology(plan.cells).members(me)
        self.health = Health(self._members, len(neighbours), slow, plan.merge.grace_s)
        self.averaged: list[int] = []
        self.sealed: list[int] = []
        self.short: set[int] = set()
        self.is_cell_leaving = False
        self.standings: dict[int, Standing] = {}  # the latest of each peer
        self.standing = Standing(slow=me in slow)  # our own
        self.on_standing: Callable[[Standing], None] = lambda _: None  # a peer's
        self.on_orders: Callable[[int, int], None] = lambda _, __: None  # a peer, and the mark in its standing
        self.changed = Signal()
        # Until these are set, calls other than `Join` wait: see `cell.first_contact`.
        self.may_call_members, self.may_call_others = asyncio.Event(), asyncio.Event()
        self._pauses, self._unpaused = 0, Signal()  # it counts their beginnings and their ends

    @property
    def is_paused(self) -> bool:
        return self._pauses % 2 == 1

    def set_paused(self, is_paused: bool) -> None:
        self._pauses += is_paused != self.is_paused
        self._unpaused.fire()

    async def wait_out_pause(self, request: Request) -> None:
        if self.is_paused and not goes_on_in_a_pause(request):
            await until(lambda: not self.is_paused, self._unpaused)

    def is_up(self, peer: int) -> bool:
        return peer not in self.health.down_since

    def unreachable(self) -> list[int]:
        """Of the neighbours. Nobody keeps track of the rest."""
        return [peer for peer in self.health.down_since if peer in self._neighbours]

    def is_own_link_slow(self) -> bool:
        return self._transport.is_slow()

    @overload
    async def ask(
        self, peer: int, request: Request, answer_type: type[T], purpose: Purpose,
        *, bulk: bool = ..., hold_s: float = ..., expect_bytes: int = ..., arrived: bytearray | None = ...,
        is_resumed: bool = ...,
    ) -> T: ...  # fmt: skip

    @overload
    async def ask(
        self, peer: int, request: Request, answer_type: object, purpose: Purpose,
        *, bulk: bool = ..., hold_s: float = ..., expect_bytes: int = ..., arrived: bytearray | None = ...,
        is_resumed: bool = ...,
    ) -> Any: ...  # fmt: skip

    async def ask(
        self, peer: int, request: Request, answer_type: object, purpose: Purpose,
        *, bulk: bool = False, hold_s: float = 0, expect_bytes: int = 0, arrived: bytearray | None = None,
        is_resumed: bool = False,
    ) -> Any:  # fmt: skip
        """One call, to a peer or to ourselves. `hold_s` is how long the peer may take to start its answer.

        If the caller says that it `is_resumed`, a failure raises `Interrupted`, and its next call judges the peer.
        """
        asked_at = now()
        try:
            if peer == self._me:
                await self.wait_out_pause(request)
                return await self._answer(peer, request)
            if peer not in self.directory:
                raise Refusal("this site has yet to hear of its admission")
            if not isinstance(request, Join):
                await (self.may_call_members if peer in self._members else self.may_call_others).wait()
            await self.wait_out_pause(request)
            asked_at = now()
            parcel = Parcel(msgspec.msgpack.encode(request), purpose, bulk, urgency_of(request))
            is_probe = isinstance(request, Hello) and not self.is_up(peer)
            call = partial(self._call, peer, parcel, hold_s, expect_bytes, arrived, is_probe)
            payload = await self._across_pauses(request, call, lambda: not (bulk or arrived))
            answer = _decoder(answer_type).decode(payload)
        except Interrupted:
            raise
        except Replaced as error:  # no quorum would ever count this machine's bytes
            raise BadInput(str(error)) from error
        except (OverBudget, Refusal) as error:  # our own doing, so it says nothing about the peer
            raise Unreachable(str(error)) from error
        except (Unreachable, msgspec.DecodeError) as error:
            if is_resumed:
                raise Interrupted(str(error)) from error
            is_prompt = not (bulk or hold_s or expect_bytes)  # so the peer has owed the answer from the start
            self._lost(peer, silent_s=min(now() - asked_at, self.patience.with_s(peer)) if is_prompt else 0)
            raise Unreachable(str(error)) from error
        is_small = not (bulk or expect_bytes) and len(payload) < SEGMENT_BYTES  # others wait their turn on the link
        if is_small and (took_s := now() - asked_at - hold_s) > 0:
            self.patience.note(peer, took_s)
        self._found(peer)
        return answer

    async def try_ask(
        self, peer: int, request: Request, answer_type: type[T], purpose: Purpose, *, hold_s: float = 0
    ) -> T | None:
        try:
            return await self.ask(peer, request, answer_type, purpose, hold_s=hold_s)
        except Unreachable:
            return None

    def tell(self, peers: Iterable[int], notice: Request, purpose: Purpose) -> None:
        """Send a notice to those of the peers that are up. It may be lost."""
        for peer in peers:
            if peer != self._me and self.is_up(peer):
                self._tasks.spawn(self.try_ask(peer, notice, object, purpose))

    def share_standing(self, standing: Standing, purpose: Purpose, peers: Iterable[int] | None = None) -> None:
        """Trade standings with those of the peers that are up; by default, of all neighbours."""
        had_averaged, had_sealed, self.standing = self.standing.averaged, self.standing.sealed, standing
        if standing.sealed != had_sealed:
            self.changed.fire()
        self.note(self._me, msgspec.structs.replace(standing, averaged=False, sealed=False))
        hosted = self.directory.hosted_by(self._me) if standing.averaged > had_averaged or standing.sealed else []
        for peer in filter(self.is_up, [*self._neighbours, *hosted] if peers is None else peers):
            self._tasks.spawn(self._hello(peer, purpose))

    def hand_off_work(self, *, late: bool = False) -> None:
        """Tell the neighbours to give our share of the merge's work to others."""
        late = late and not self.standing.slow
        self.share_standing(msgspec.structs.replace(self.standing, slow=True, late=late), Purpose.STORE)

    def note(self, peer: int, standing: Standing) -> None:
        self.standings[peer] = standing
        self.on_standing(standing)
        if peer != self._me:
            self.on_orders(peer, standing.orders)
        if peer >= self._sites:  # nobody gives an associate work, or asks it for the result
            return self.changed.fire() if standing.sealed else None
        news = standing.slow and self.health.note_pace(peer, Pace.LATE if standing.late else Pace.SLOW)
        for site in standing.silent if peer != self._me else ():
            if site != self._me and site < self._sites and not self._has_news_of(site):
                self._reported_at[site] = now()
                news |= self._mark_down(site, now())
        if standing.short != (peer in self.short):
            self.short ^= {peer}
            news = True
        if standing.leaving and peer in self._members and not self.is_cell_leaving:
            self.is_cell_leaving = news = True
        for done, is_done in (self.averaged, standing.averaged), (self.sealed, standing.sealed):
            if is_done != (peer in done):
                (done.append if is_done else done.remove)(peer)
                news = True
        if news:
            self.changed.fire()

    def heard_from(self, peer: int) -> None:
        """The peer can reach this site. Only a probe shows whether this site can reach the peer."""
        self._called_at[peer] = now()
        if not self.is_up(peer):
            self._wakeups[peer].set()

    def expect_back(self, peer: int) -> None:
        """Others have heard from the peer again, so its last failure here says no more."""
        if not self.is_up(peer):
            self.health.presume_up(peer)
            self._wakeups[peer].set()
            self._note_health()

    def heard_at(self, peer: int, default: float) -> float:
        """Unlike `health.down_since`, this outlasts an outage of the site's own."""
        return max((times[peer] for times in (self._answered_at, self._called_at) if peer in times), default=default)

    def quiet_since(self, peer: int, default: float) -> float:
        """Like `heard_at`, but an answer that is still arriving counts too."""
        return max(self.heard_at(peer, default), now() - self._transport.quiet_s(peer))

    def call_roll(self, quiet_s: float, purpose: Purpose, peers: Iterable[int] | None = None) -> None:
        """Greet those that have been quiet for so long, by default of all neighbours, to find the dead early."""
        for peer in filter(self.is_up, self._neighbours if peers is None else peers):
            if now() - self.heard_at(peer, -math.inf) > quiet_s and peer != self._me and peer not in self._greeting:
                self._tasks.spawn(self._hello(peer, purpose))

    def probe_again(self) -> None:
        """Probe the peers that are down as if they had only just failed, however long the intervals had grown."""
        for peer in self.unreachable():
            self._retries[peer].reset()
            self._wakeups[peer].set()

    async def _across_pauses(
        self, request: Request, call: Callable[[], Awaitable[bytes]], may_repeat: Callable[[], bool]
    ) -> bytes:
        """A peer that a pause has kept from answering is not down. An answer that comes in a pause is kept back."""
        while True:
            pauses = self._pauses
            try:
                with stopping_timers(False):
                    payload = await call()
            except Unreachable as error:
                if pauses == self._pauses or goes_on_in_a_pause(request):
                    raise
                await self.wait_out_pause(request)
                if not may_repeat():
                    raise Interrupted(str(error)) from error
            else:
                await self.wait_out_pause(request)
                return payload

    async def _call(
        self, peer: int, parcel: Parcel, hold_s: float, expect_bytes: int, arrived: bytearray | None, is_probe: bool
    ) -> bytes:
        """A broken connection says little about a peer. It gets a second try, and more while it is heard from."""
        call = partial(self._transport.call, peer, parcel, expect_bytes=expect_bytes, arrived=arrived)
        began, began_s, planned_s = now(), uptime_s(), self.patience.planned_s
        patience_s = hold_s + (PROBE_PATIENCES * self.patience.with_s(peer) if is_probe else planned_s)
        broke_at = -math.inf
        while True:
            try:
                return await call(patience_s=patience_s)
            except Unreachable as error:
                is_silence = (
                    uptime_s() - began_s >= self.patience.with_s(peer) or self.heard_at(peer, began) <= broke_at
                )
                if isinstance(error, Replaced) or parcel.bulk or not self.is_up(peer) or is_silence:
                    raise
                if arrived:  # the caller's second try will ask for less
                    raise Interrupted(str(error)) from error
                broke_at = now()

    async def _hello(self, peer: int, purpose: Purpose) -> None:
        self._greeting.add(peer)
        if standing := await self.try_ask(peer, Hello(self.standing), Standing, purpose):
            self.note(peer, standing)
        self._greeting.discard(peer)

    def _has_news_of(self, site: int) -> bool:
        answered_at = self._answered_at.get(site)
        return answered_at is not None and (site in self._neighbours or now() - answered_at < self.patience.usual_s)

    def _is_reported(self, site: int) -> bool:
        """Whether a substitute is down by the recent word of its own cell, which goes on probing it."""
        recent_s = SUBSTITUTE_PATIENCES * self.patience.usual_s
        return site not in self._neighbours and now() - self._reported_at.get(site, -math.inf) < recent_s

    def _note_health(self) -> None:
        """A site that misses many members may itself be cut off, so it names none."""
        silent = () if self.health.has_many_absent() else tuple(filterfalse(self.is_up, self._members))
        self.standing = msgspec.structs.replace(self.standing, silent=silent)
        self.changed.fire()

    def _lost(self, peer: int, silent_s: float = 0) -> None:
        if self._mark_down(peer, max(now() - silent_s, self._answered_at.get(peer, -math.inf))):
            self._note_health()

    def _mark_down(self, peer: int, since_s: float) -> bool:
        """Returns whether that is news."""
        was_up = self.is_up(peer)
        self.health.mark_down(peer, since_s)
        if was_up:
            if now() - self._up_since.get(peer, now()) > STEADY_PATIENCES * self.patience.with_s(peer):
                self._retries[peer].reset()
            if peer not in self._wakeups:
                self._wakeups[peer] = asyncio.Event()
                with stopping_timers(False):  # or an order to resume might not get through
                    self._tasks.spawn(self._probe(peer))
        return was_up

    def _found(self, peer: int) -> None:
        is_new, last_at = peer not in self._answered_at, self._answered_at.get(peer, -math.inf)
        self._answered_at[peer] = now()
        if self.is_up(peer):
            self._up_since.setdefault(peer, now())
            return
        was_cut_off = len(self.unreachable()) > len(self._neighbours) / 3
        outage_s = self.health.mark_up(peer, now(), is_new=is_new)
        self._up_since[peer] = now()
        self._wakeups[peer].set()
        if (was_cut_off or outage_s > self.patience.usual_s) and now() >= self._next_sweep:
            if now() - self._next_sweep > self._sweep_gap_s:
                self._sweep_gap_s = 0.0
            self._sweep_gap_s = max(2 * self._sweep_gap_s, self.patience.usual_s + outage_s / 8)  # a peer may flap
            self._next_sweep = now() + self._sweep_gap_s
            self._sweep(last_at - self.patience.planned_s if was_cut_off else math.inf)
        self._note_health()

    def _sweep(self, cut_off_at: float) -> None:
        """Whatever cut one peer off may have cut off others. If it was many, the fault was probably our own.

        That does not explain a peer that had failed before this site was cut off.
        """
        self.recovered_at = now()
        for peer, since in list(self.health.down_since.items()):
            presume_up = since >= cut_off_at
            if not presume_up and self._is_reported(peer):
                continue
            self._wakeups[peer].set()
            if presume_up or peer not in self._neighbours:
                self.health.presume_up(peer)
            if presume_up and peer in self._neighbours:
                self._tasks.spawn(self._hello(peer, Purpose.UPKEEP))

    async def _probe(self, peer: int) -> None:
        wakeup, delays = self._wakeups[peer], (self._retries if peer in self._neighbours else self._rests)[peer]
        while not self.is_up(peer):
            if self._is_reported(peer):  # it has cost this site nothing
                delays.reset()
            with suppress(TimeoutError):
                await asyncio.wait_for(wakeup.wait(), delays.delay_s())
            is_wanted = wakeup.is_set() or peer in self._neighbours
            wakeup.clear()
            if not self.is_up(peer) and is_wanted:
                await self._hello(peer, Purpose.UPKEEP)
            elif not self.is_up(peer) and not self._is_reported(peer):
                self.health.presume_up(peer)
                self.changed.fire()
        del self._wakeups[peer]
