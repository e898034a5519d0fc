"""A `Transport` over the simulated network, with the habits of TCP and TLS that the protocols can notice.

Dialling takes three round trips and costs both sides. A crashed process resets its connections, while a machine
without power says nothing. Across a cut, a message is sent again and again until it passes or patience runs out. The
site's meter is charged as the real transport would charge it, and the network keeps a count of its own.
"""

import asyncio
import contextlib
import math
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from simulator.loop import Call, Process, settle
from simulator.network import Link, Network
from simulator.stand_ins import true_size, true_start
from skerry.budget.meter import Meter, OverBudget, Purpose
from skerry.formats.messages import Urgency
from skerry.formats.orders import Admit
from skerry.net.packets import SEGMENT_BYTES, Packets
from skerry.net.patience import HANDSHAKE_ROUND_TRIPS, Patience, Redials, crossing_s, handshake_s
from skerry.net.transport import Handler, Parcel, Refusal, Unreachable
from skerry.waiting import Signal, change, now, until

FRAMING_BYTES = 32  # a frame's header and a TLS record's
HANDSHAKE_BYTES = 2800  # each side
HELLO_BYTES = 600  # of those, the dialler's first message
HANDSHAKE_CALLS = 60  # its processor time at each end, in callbacks
CHUNK_BYTES = 16384
CHUNKS_A_PARCEL = 8  # at most, to keep large runs fast


@dataclass(slots=True)
class Progress:
    """How much of an answer has reached its caller without a gap."""

    payload: bytes = b""
    chunks: int = 1
    arrived: int = 0

    def note(self, chunk: int) -> None:
        self.arrived += chunk == self.arrived

    def start(self) -> bytes:
        return true_start(self.payload, true_size(self.payload) * self.arrived / self.chunks)


class End:
    """One end of a connection."""

    def __init__(self, owner: "SimulatedTransport", other: "End | None" = None) -> None:
        self.owner = owner
        self.other = other or self
        self.open = True
        self.heard_s = 0.0  # when the latest bytes from the other end arrive
        self.free_s = 0.0  # when it has got over its lost packets
        self.calls: dict[asyncio.Future[bytes], Progress] = {}
        self.handlers: dict[asyncio.Future[bytes], asyncio.Task[None]] = {}  # by the caller's future

    @property
    def peer(self) -> int:
        return self.other.owner.site


@dataclass(slots=True)
class Chunk:
    end: End
    size_bytes: int
    purpose: Purpose
    deliver: Callable[[], None]
    room: asyncio.Future[None] | None = None  # for bulk: done when the flow may send its next chunk
    is_last: bool = True  # of its parcel


class SimulatedTransport:
    def __init__(
        self, network: Network, site: int, link: Link, process: Process, crash_point: Callable[[str], None]
    ) -> None:
        self.site = site
        self.link = link
        self.process = process
        self._network = network
        self._timeline = network.timeline
        self._crash_point = crash_point
        self._packets = Packets(network.plan.link.packet_overhead_bytes)
        self._empty_bytes = self._wire_bytes(0)
        self.patience = Patience(network.plan.link.patience_s, site, process.uptime_s)
        self._redials = Redials(network.plan, lambda: not self._meter.affords(1, Purpose.PASSES, bulk=False))
        self._ends: dict[End, None] = {}
        self._latest: dict[int, End] = {}
        self._dials: dict[int, asyncio.Task[str]] = {}
        self._greeting: dict[asyncio.Future[bool], SimulatedTransport] = {}  # the dials of others, under way
        self._connected = defaultdict[int, Signal](Signal)
        self._felt_speed = 1.0
        self._flows = 0  # of bulk, under way
        self._sending = self._receiving = 0  # those that a standby's copies wait for, as long as its patience allows
        self._flow_ended = Signal()

    def admit(self, admission: Admit) -> None:
        """An index is an address here."""

    async def start(self, meter: Meter, handler: Handler) -> None:
        self._meter, self.handler = meter, handler
        if self.process.alive:
            self._network.listeners[self.site].append(self)

    async def call(
        self, peer: int, request: Parcel, *, patience_s: float, expect_bytes: int = 0, arrived: bytearray | None = None
    ) -> bytes:
        end = await self._connect(peer, patience_s)
        answer: asyncio.Future[bytes] = self.process.create_future()
        progress = end.calls[answer] = Progress()
        far = end.other.owner
        watchdog: Call | None = None

        def watch(again: Callable[..., None], sent_s: float, due_s: float) -> None:
            """It is handed itself, as a closure that names itself keeps the whole call until the next collection."""
            nonlocal watchdog
            self.patience.note_lag(self._timeline.now_s - due_s)
            if (due_s := max(sent_s, end.heard_s) + patience_s + self.patience.extra_s(peer)) > self._timeline.now_s:
                watchdog = self.process.at(due_s, again, again, sent_s, due_s)
            else:
                settle(answer, Unreachable("no progress"))
                cancel()

        def cancel() -> None:
            self._meter.record(self._empty_bytes, request.purpose)
            self._post(Chunk(end, self._empty_bytes, request.purpose, partial(far._on_cancel, end.other, answer)))

        try:
            await self._send(end, request, partial(far._on_request, end.other, request.payload, answer))
            watch(watch, self._timeline.now_s, self._timeline.now_s)
            return await answer
        except asyncio.CancelledError:
            cancel()
            raise
        finally:
            del end.calls[answer]
            if arrived is not None and 0 < progress.arrived < progress.chunks:
                arrived += progress.start()
            if watchdog:
                watchdog.cancel()

    def quiet_s(self, peer: int) -> float:
        return max(0.0, self._timeline.now_s - end.heard_s) if (end := self._latest.get(peer)) else math.inf

    def is_paused(self, peer: int) -> bool:
        return self._redials.is_paused(peer, self.process.uptime_s())

    def is_slow(self, share: float = 0.5) -> bool:
        return self._felt_speed < share

    async def close(self) -> None:
        self.vanish(quietly=False)

    def vanish(self, *, quietly: bool) -> None:
        """Stop listening and drop every connection. A kernel that still has power tells the peers."""
        with contextlib.suppress(ValueError):
            self._network.listeners[self.site].remove(self)
        for end in list(self._ends):
            self._hang_up(end, "closed", quietly=quietly)
        for accepted, dialler in self._greeting.items():
            delay_s = dialler._give_up_s() if quietly else self._network.one_way_s
            dialler.process.call_later(delay_s, settle, accepted, False)

    async def _connect(self, peer: int, patience_s: float) -> End:
        """A dial goes on after its callers have given up."""
        if peer not in self._latest and peer not in self._dials:
            self._dials[peer] = self.process.create_task(self._dial(peer))
            self._dials[peer].add_done_callback(lambda _: self._connected[peer].fire())
        dial, due_s = self._dials.get(peer), now() + patience_s + 2 * HANDSHAKE_ROUND_TRIPS * self._network.one_way_s
        while peer not in self._latest:
            assert dial
            if dial.done():
                raise OverBudget if dial.result() == "over budget" else Unreachable(dial.result())
            if (left_s := due_s + HANDSHAKE_ROUND_TRIPS * self.patience.extra_s(peer) - now()) <= 0:
                raise Unreachable("no reply")
            await change(self._connected[peer], deadline=now() + left_s)
        return self._latest[peer]

    async def _dial(self, peer: int) -> str:
        network, retry_s, cost_bytes = self._network, 1.0, 0
        give_up_s, syn_bytes = self._timeline.now_s + self._give_up_s(), self._packets.header_bytes + 8
        try:
            if not self._redials.may_dial(peer, self.process.uptime_s()):
                return "left alone"
            if any(dialler.site == peer for dialler in self._greeting.values()) and await self._is_connected_soon(peer):
                return "closed"
            while not self._answers_dials(peer):
                await self._spend(syn_bytes, Purpose.UPKEEP)
                cost_bytes += syn_bytes
                await self.process.sleep_until(min(self._timeline.now_s + retry_s, give_up_s))
                retry_s *= 2
                if self._timeline.now_s >= give_up_s:
                    return "timed out"
            if not network.listeners[peer]:
                await self._spend(syn_bytes, Purpose.UPKEEP)
                cost_bytes += syn_bytes
                await asyncio.sleep(2 * network.one_way_s)
                return "refused"
            other = network.random.choice(network.listeners[peer])
            hello_bytes = HELLO_BYTES + 3 * self._packets.header_bytes
            await self._spend(hello_bytes, Purpose.UPKEEP)
            cost_bytes += hello_bytes
            await self.process.sleep_until(
                self.link.send(self._timeline.now_s, hello_bytes, bulk=False) + 3 * network.one_way_s
            )
            if await self._is_crossed_by(other):
                cost_bytes = 0
                return "closed"
            await self._spend(rest_bytes := self._handshake_bytes() - hello_bytes, Purpose.UPKEEP)
            cost_bytes += rest_bytes
            sent_s = self.link.send(self._timeline.now_s, rest_bytes, bulk=False)
            self.process.work(HANDSHAKE_CALLS)
            end = End(self)
            end.other = End(other, end)
            accepted: asyncio.Future[bool] = self.process.create_future()
            other.process.at(sent_s + 2 * network.one_way_s, other._accept, end, accepted)
            other._greeting[accepted] = self
            self.process.call_later(handshake_s(self.patience.with_s(peer)), settle, accepted, False)
            end.open = await accepted
            del other._greeting[accepted]
            if not end.open:
                return "no handshake"
            self._adopt(end)
            cost_bytes = 0
            return "closed"
        except OverBudget:
            return "over budget"
        finally:
            del self._dials[peer]
            if cost_bytes:
                self._redials.note_in_vain(peer, cost_bytes, self.process.uptime_s())

    async def _is_crossed_by(self, other: "SimulatedTransport") -> bool:
        """As in `Connector`, the site with the lower index hangs up on a hello if its own dial gets through."""
        if other.site > self.site or self.site not in other._dials or not await self._is_connected_soon(other.site):
            return False
        other.process.call_soon(other._record, 7 * self._packets.header_bytes, Purpose.UPKEEP)
        return True

    async def _is_connected_soon(self, peer: int) -> bool:
        timeout_s = crossing_s(self._network.plan)
        return await until(lambda: peer in self._latest, self._connected[peer], timeout_s=timeout_s)

    def _give_up_s(self) -> float:
        """When the kernel does."""
        return 2 * self.patience.usual_s

    def _answers_dials(self, peer: int) -> bool:
        network = self._network
        powered = peer not in network.dark or bool(network.listeners[peer])
        return powered and network.passes(self.site, peer, dialling=True) and network.passes(peer, self.site)

    def _accept(self, caller: End, accepted: asyncio.Future[bool]) -> None:
        size_bytes = self._handshake_bytes()
        if self in self._network.listeners[self.site] and self._meter.affords(size_bytes, Purpose.UPKEEP, bulk=False):
            self._record(size_bytes if caller.open else size_bytes // 2, Purpose.UPKEEP)
            self.process.work(HANDSHAKE_CALLS)
            if not caller.open:
                return
            self._adopt(caller.other)
            sent_s = self.link.send(self._timeline.now_s, size_bytes, bulk=False)
            caller.owner.process.at(sent_s + self._network.one_way_s, settle, accepted, True)
        else:
            caller.owner.process.call_later(self._network.one_way_s, settle, accepted, False)

    def _adopt(self, end: End) -> None:
        self._ends[end] = None
        self._latest[end.peer] = end
        self._redials.note_connected(end.peer, self.process.uptime_s())
        self._connected[end.peer].fire()

    def _hang_up(self, end: End, why: str, *, quietly: bool = False) -> None:
        if not end.open:
            return
        end.open = False
        self._ends.pop(end, None)
        if self._latest.get(end.peer) is end:
            del self._latest[end.peer]
        for answer in end.calls:
            settle(answer, Unreachable(why))
        for task in end.handlers.values():
            task.cancel()
        if not quietly:
            self._reset(end)

    def _reset(self, end: End) -> None:
        other = end.other.owner
        if self._network.passes(self.site, other.site):
            arrives_s = max(end.other.heard_s, self._timeline.now_s + self._network.one_way_s)
            other.process.at(arrives_s + 1e-5, lambda: other._hang_up(end.other, "reset", quietly=True))

    def _on_request(self, end: End, payload: bytes, answer: asyncio.Future[bytes]) -> None:
        end.handlers[answer] = self.process.create_task(self._serve(end, payload, answer))
        noise, random = self._network.noise, self._network.random
        if noise and random.random() < noise.repeated:
            self.process.call_later(random.uniform(0, noise.latest_s), self._repeat, end.peer, payload)

    def _repeat(self, peer: int, payload: bytes) -> None:
        async def handle() -> None:
            with contextlib.suppress(Refusal):
                await self.handler(peer, payload)

        if self in self._network.listeners[self.site]:
            self.process.create_task(handle())

    async def _serve(self, end: End, payload: bytes, answer: asyncio.Future[bytes]) -> None:
        try:
            try:
                parcel = await self.handler(end.peer, payload)
                await self._send(end, parcel, partial(settle, answer, parcel.payload), end.other.calls.get(answer))
            except (Refusal, OverBudget) as refusal:
                await self._send(end, Parcel(b"", Purpose.UPKEEP), partial(settle, answer, Unreachable(str(refusal))))
        except OverBudget:
            pass
        finally:
            end.handlers.pop(answer, None)

    def _on_cancel(self, end: End, answer: asyncio.Future[bytes]) -> None:
        if task := end.handlers.pop(answer, None):
            task.cancel()

    async def _send(
        self, end: End, parcel: Parcel, deliver: Callable[[], None], progress: Progress | None = None
    ) -> None:
        """Returns once the last of the parcel is in the kernel's hands."""
        size_bytes = self._wire_bytes(true_size(parcel.payload))
        if not parcel.bulk:
            await self._meter.spend(size_bytes, parcel.purpose, bulk=False)
            self._post(Chunk(end, size_bytes, parcel.purpose, deliver))
            return
        is_whole = self._network.whole_gossip and parcel.purpose is Purpose.GOSSIP
        chunks = 1 if is_whole else min(CHUNKS_A_PARCEL, math.ceil(size_bytes / CHUNK_BYTES))
        chunk_bytes = math.ceil(size_bytes / chunks)
        progress = progress or Progress()
        progress.payload, progress.chunks = parcel.payload, chunks
        unsent_bytes = size_bytes
        is_spare = parcel.purpose is Purpose.HANDOVER and parcel.urgency is Urgency.RESTORING
        far = end.other.owner

        def is_idle() -> bool:
            return not (self._sending or far._receiving)

        self._flows, self._sending, far._receiving = (
            self._flows + 1,
            self._sending + (not is_spare),
            far._receiving + (not is_spare),
        )
        try:
            for number in range(chunks):
                if is_spare:  # the only urgency that is simulated
                    await until(is_idle, self._flow_ended, far._flow_ended, timeout_s=self.patience.planned_s / 2)
                await self._meter.spend(chunk_bytes, parcel.purpose, bulk=True)
                self._felt_speed = self.link.speed
                room: asyncio.Future[None] = self.process.create_future()
                effect = deliver if number == chunks - 1 else partial(progress.note, number)
                self._post(Chunk(end, chunk_bytes, parcel.purpose, effect, room, number == chunks - 1))
                unsent_bytes -= chunk_bytes
                await room
                if not end.open:
                    return
        finally:
            if unsent_bytes > 0 and self.process.alive and not (end.open and self._network.passes(self.site, end.peer)):
                window_bytes = self.link.up_bytes_s * self.link.speed * 2 * self._network.one_way_s / self._flows
                self.process.create_task(self._waste(min(unsent_bytes, round(window_bytes)), parcel.purpose))
            self._flows, self._sending, far._receiving = (
                self._flows - 1,
                self._sending - (not is_spare),
                far._receiving - (not is_spare),
            )
            self._flow_ended.fire()
            far._flow_ended.fire()

    async def _waste(self, size_bytes: int, purpose: Purpose) -> None:
        """A flow goes on sending into a broken connection for a round trip, at its share of the link."""
        with contextlib.suppress(OverBudget):
            await self._spend(size_bytes, purpose, bulk=True)

    def _post(self, chunk: Chunk) -> None:
        if self.process.alive:
            if chunk.end.open:
                self._network.sent_bytes[self.site][chunk.purpose] += chunk.size_bytes
            self._transmit(chunk, 0.0)
            self._crash_point("send")

    def _transmit(self, chunk: Chunk, waited_s: float) -> None:
        network, now_s, end, far = self._network, self._timeline.now_s, chunk.end, chunk.end.other.owner
        noise, bulk = network.noise, chunk.room is not None
        heard = network.passes(self.site, far.site) and (far.process.alive or far.site not in network.dark)
        stuck = not heard or (bulk and (far.process.paused or not network.passes(far.site, self.site)))
        if stuck and waited_s >= self._give_up_s():
            self._hang_up(end, "timed out")
        if noise and end.open and network.random.random() < noise.lost:
            self._hang_up(end, "reset")
        if not end.open:
            if chunk.room:
                settle(chunk.room, None)
            return
        if stuck:
            if waited_s:
                self._record(min(chunk.size_bytes, self._packets.sent_bytes(SEGMENT_BYTES)), chunk.purpose)
            retry_s = waited_s + 2 * network.one_way_s + 0.2
            self.process.at(now_s + retry_s, self._transmit, chunk, waited_s + retry_s)
            return
        left_s = self.link.send(now_s, chunk.size_bytes, bulk=bulk)
        if network.packet_loss:
            lossy_s = network.lossy_s(chunk.size_bytes, is_last=chunk.is_last)
            left_s = max(left_s, free_s := max(now_s, end.free_s) + lossy_s)
            end.free_s = free_s
        through_s = far.link.receive(now_s, left_s, chunk.size_bytes, bulk=bulk)
        arrives_s = through_s + network.one_way_s
        end.other.heard_s = max(end.other.heard_s, arrives_s)
        if chunk.room:
            self.process.at(max(left_s, through_s - 2 * network.one_way_s), settle, chunk.room, None)
        if not end.other.open:
            self.process.at(arrives_s + network.one_way_s, lambda: self._hang_up(end, "reset", quietly=True))
        elif noise and network.random.random() < noise.late:
            far.process.at(arrives_s + network.random.uniform(0, noise.latest_s), far._arrive_late, chunk)
        else:
            far.process.at(arrives_s, far._arrive, chunk, arrives_s)

    def _arrive(self, chunk: Chunk, due_s: float) -> None:
        self.patience.note_lag(self._timeline.now_s - due_s)
        if chunk.end.other.open:
            self._record(self._packets.ack_bytes(chunk.size_bytes), chunk.purpose)
            chunk.deliver()

    def _arrive_late(self, chunk: Chunk) -> None:
        """Harsher than TCP: the message counts even if its connection has been reset since."""
        if self in self._network.listeners[self.site]:
            chunk.deliver()

    async def _spend(self, size_bytes: int, purpose: Purpose, *, bulk: bool = False) -> None:
        await self._meter.spend(size_bytes, purpose, bulk=bulk)
        if self.process.alive:
            self._network.sent_bytes[self.site][purpose] += size_bytes

    def _record(self, size_bytes: int, purpose: Purpose) -> None:
        self._meter.record(size_bytes, purpose)
        self._network.sent_bytes[self.site][purpose] += size_bytes
        if not self._meter.affords(self._empty_bytes, Purpose.UPKEEP, bulk=False):
            for end in list(self._ends):
                self._hang_up(end, "the budget is spent")

    def _wire_bytes(self, payload_bytes: int) -> int:
        stream_bytes = payload_bytes + FRAMING_BYTES * (1 + payload_bytes // CHUNK_BYTES)
        return self._packets.sent_bytes(stream_bytes)

    def _handshake_bytes(self) -> int:
        return HANDSHAKE_BYTES + 6 * self._packets.header_bytes
