"""Typed calls to other sites. Their outcomes and the peers' standings drive `health`.

A peer that is down is probed at growing intervals, and at once when it calls this site. Counting a healthy peer as
down is costly, since others then redo its work.
"""

import asyncio
import math
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import suppress
from functools import cache, partial
from random import Random
from statistics import median
from typing import Any, TypeVar, overload

import msgspec

from skerry.budget.meter import OverBudget, Purpose
from skerry.errors import BadInput
from skerry.formats.messages import Hello, Join, Request, Standing, urgency_of
from skerry.formats.plan import Plan
from skerry.net.health import Health, Pace
from skerry.net.transport import Interrupted, Parcel, Refusal, Replaced, Transport, Unreachable
from skerry.waiting import Background, Backoff, Signal, now

T = TypeVar("T")
STEADY_PATIENCES = 4  # a peer that was up or down for this long is not just flapping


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
        self._me, self._neighbours = me, neighbours
        self._transport, self._answer, self._tasks = transport, answer, tasks
        self._patience_s = plan.link.patience_s
        self._retries: dict[int, Backoff] = defaultdict(lambda: Backoff(self._patience_s / 8, random))
        self._wakeups: dict[int, asyncio.Event] = {}  # one for each peer that is being probed
        self._answered_at: dict[int, float] = {}
        self._up_since: dict[int, float] = {}
        self.recovered_at = float("-inf")  # when an outage last ended
        self._next_sweep = self._sweep_gap_s = 0.0
        rates = [min(site.up_bytes_s, site.down_bytes_s) for site in plan.sites]
        usual = median(rates)
        slow = [site for site in (me, *neighbours) if rates[site] < usual / 2]
        self._members = next(cell for cell in plan.cells if me in cell)
        self.health = Health(self._members, len(neighbours), slow, plan.merge.grace_s)
        self.finished: list[int] = []
        self.collecting: set[int] = set()
        self.short: set[int] = set()
        self.standings: dict[int, Standing] = {}  # the latest of each peer
        self.standing = Standing(slow=me in slow)  # our own
        self.changed = Signal()
        # Until these are set, calls other than `Join` wait: see `cell.first_contact`.
        self.may_call_members, self.may_call_others = asyncio.Event(), asyncio.Event()

    def is_up(self, peer: int) -> bool:
        return peer not in self.health.down_since

    def is_own_link_slow(self) -> bool:
        return self._transport.is_slow()

    @overload
    async def ask(
        self, peer: int, request: Request, answer_type: type[T], purpose: Purpose,
        *, bulk: bool = ..., hold_s: float = ..., expect_bytes: int = ..., arrived: bytearray | None = ...,
    ) -> T: ...  # fmt: skip

    @overload
    async def ask(
        self, peer: int, request: Request, answer_type: object, purpose: Purpose,
        *, bulk: bool = ..., hold_s: float = ..., expect_bytes: int = ..., arrived: bytearray | None = ...,
    ) -> Any: ...  # fmt: skip

    async def ask(
        self, peer: int, request: Request, answer_type: object, purpose: Purpose,
        *, bulk: bool = False, hold_s: float = 0, expect_bytes: int = 0, arrived: bytearray | None = None,
    ) -> Any:  # fmt: skip
        """One call, to a peer or to ourselves. `hold_s` is how long the peer may take to start its answer."""
        asked_at = now()
        try:
            if peer == self._me:
                return await self._answer(peer, request)
            if not isinstance(request, Join):
                await (self.may_call_members if peer in self._members else self.may_call_others).wait()
            parcel = Parcel(msgspec.msgpack.encode(request), purpose, bulk, urgency_of(request))
            answer = _decoder(answer_type).decode(await self._call(peer, parcel, hold_s, expect_bytes, arrived))
        except Interrupted:
            raise
        except Replaced as error:  # no quorum would ever count this machine's bytes
            raise BadInput(str(error)) from error
        except (OverBudget, Refusal) as error:  # our own doing, so it says nothing about the peer
            raise Unreachable(str(error)) from error
        except (Unreachable, msgspec.DecodeError) as error:
            is_prompt = not (bulk or hold_s or expect_bytes)  # so the peer has owed the answer from the start
            self._lost(peer, silent_s=min(now() - asked_at, self._patience_s) if is_prompt else 0)
            raise Unreachable(str(error)) from error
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
        self.standing = standing
        self.note(self._me, msgspec.structs.replace(standing, finished=False))
        for peer in filter(self.is_up, self._neighbours if peers is None else peers):
            self._tasks.spawn(self._hello(peer, purpose))

    def hand_off_work(self, *, late: bool = False) -> None:
        """Tell the neighbours to give our share of the merge's work to others."""
        late = late and not self.standing.slow
        self.share_standing(msgspec.structs.replace(self.standing, slow=True, late=late), Purpose.STORE)

    def note(self, peer: int, standing: Standing) -> None:
        self.standings[peer] = standing
        news = standing.slow and self.health.note_pace(peer, Pace.LATE if standing.late else Pace.SLOW)
        for sites, belongs in (self.collecting, standing.collecting), (self.short, standing.short):
            if belongs != (peer in sites):
                sites ^= {peer}
                news = True
        if standing.finished != (peer in self.finished):
            (self.finished.append if standing.finished else self.finished.remove)(peer)
            news = True
        if news:
            self.changed.fire()

    def heard_from(self, peer: int) -> None:
        """The peer can reach this site. Only a probe shows whether this site can reach the peer."""
        if not self.is_up(peer):
            self._wakeups[peer].set()

    def probe_again(self) -> None:
        """Probe the peers that are down as if they had only just failed, however long the intervals had grown."""
        for peer in self.health.down_since:
            self._retries[peer].reset()
            self._wakeups[peer].set()

    async def _call(
        self, peer: int, parcel: Parcel, hold_s: float, expect_bytes: int, arrived: bytearray | None
    ) -> bytes:
        """One broken connection says little about a peer, so it gets a second try. Silence does not."""
        call = partial(self._transport.call, peer, parcel, expect_bytes=expect_bytes, arrived=arrived)
        began = now()
        try:
            return await call(patience_s=self._patience_s + hold_s)
        except Unreachable as error:
            if isinstance(error, Replaced) or parcel.bulk or not self.is_up(peer) or now() - began >= self._patience_s:
                raise
            if arrived:  # the caller's second try will ask for less
                raise Interrupted(str(error)) from error
        return await call(patience_s=self._patience_s + hold_s)

    async def _hello(self, peer: int, purpose: Purpose) -> None:
        if standing := await self.try_ask(peer, Hello(self.standing), Standing, purpose):
            self.note(peer, standing)

    def _lost(self, peer: int, silent_s: float = 0) -> None:
        was_up = self.is_up(peer)
        self.health.mark_down(peer, max(now() - silent_s, self._answered_at.get(peer, -math.inf)))
        if was_up:
            if now() - self._up_since.get(peer, now()) > STEADY_PATIENCES * self._patience_s:
                self._retries[peer].reset()
            if peer not in self._wakeups:
                self._wakeups[peer] = asyncio.Event()
                self._tasks.spawn(self._probe(peer))
            self.changed.fire()

    def _found(self, peer: int) -> None:
        self._answered_at[peer] = now()
        if self.is_up(peer):
            self._up_since.setdefault(peer, now())
            return
        was_cut_off = len(self.health.down_since) > len(self._neighbours) / 3
        outage_s = self.health.mark_up(peer, now())
        self._up_since[peer] = now()
        self._wakeups[peer].set()
        self.changed.fire()
        if (was_cut_off or outage_s > self._patience_s) and now() >= self._next_sweep:
            if now() - self._next_sweep > self._sweep_gap_s:
                self._sweep_gap_s = 0.0
            self._sweep_gap_s = max(2 * self._sweep_gap_s, self._patience_s + outage_s / 8)  # in case a peer flaps
            self._next_sweep = now() + self._sweep_gap_s
            self._sweep(presume_up=was_cut_off)

    def _sweep(self, *, presume_up: bool) -> None:
        """Whatever cut one peer off may have cut off others. If it was many, the fault was probably our own."""
        self.recovered_at = now()
        for peer in list(self.health.down_since):
            self._wakeups[peer].set()
            if presume_up:
                self.health.presume_up(peer)
                self._tasks.spawn(self._hello(peer, Purpose.UPKEEP))

    async def _probe(self, peer: int) -> None:
        wakeup = self._wakeups[peer]
        while not self.is_up(peer):
            with suppress(TimeoutError):
                await asyncio.wait_for(wakeup.wait(), self._retries[peer].delay_s())
            wakeup.clear()
            if not self.is_up(peer):
                await self._hello(peer, Purpose.UPKEEP)
        del self._wakeups[peer]
