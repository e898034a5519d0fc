"""The transport of real sites: one TLS connection for each pair, dialled by whichever end needs it first.

There are no keepalives, so a connection may outlive its other end unnoticed. A second connection with the same peer
is how we find out, and it has one of four causes:

- Both ends dialled at once. The site with the lower index retires the older one, and the calls on it run to their end.
- The peer lost the first one. We write to it, and the peer's kernel resets it.
- The peer restarted. Our calls to its old process fail at once, and the old connection goes as above.
- Two copies of the peer are running. Both are answered, and our calls go to the one that connected last.
"""

import asyncio
import socket
from collections import defaultdict
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from typing import Protocol

from skerry.budget.meter import Meter, OverBudget, Purpose
from skerry.formats.events import Emit
from skerry.formats.plan import OBSERVER, Plan
from skerry.net.flow.downlink import Downlink
from skerry.net.flow.pacing import is_long
from skerry.net.flow.shares import Shares
from skerry.net.flow.uplink_state import UplinkState
from skerry.net.frames import Malformed
from skerry.net.rpc.channel import CallSettings
from skerry.net.rpc.connection import Connection
from skerry.net.rpc.tasks import Tasks
from skerry.net.sockets.kernel import Address, new_socket, require_counters
from skerry.net.sockets.listener import Listener
from skerry.net.tls.greeting import Mismatch, OwnKeyRetired
from skerry.net.tls.handshake import Handshakes, PeerInfo
from skerry.net.tls.identity import Generations, Identity
from skerry.net.tls.stream import Stream
from skerry.net.transport import Handler, Parcel, Replaced, Unreachable
from skerry.waiting import Signal, until

_MOST_CONNECTIONS = 112  # beyond this, idle ones are closed
_MOST_UNPROVEN = 256
_LEAST_HANDSHAKE_S = 60  # giving up on a busy peer would only make both ends do the handshake again
_HANDSHAKE_ROUND_TRIPS = 3
_SPARE_PAYLOAD_BYTES = 2**22
_OBSERVER_BYTES_S = 12.5e6  # the observer has an office's link
_SMALLEST_CALL_BYTES = 200
_LOOKUP_PACKETS, _QUERY_BYTES = 4, 66  # a resolver asks for both families, up to twice; a query has the name besides
_STRANGER = "a stranger"
_LATECOMER = -2  # in place of the index of a site that is in an earlier run


class Link(Protocol):
    """What a rehearsal puts between the transport and its sockets."""

    def stream(self, sock: socket.socket, uplink: UplinkState) -> Stream: ...


class Unmetered:
    """The meter of a visitor that has no budget of its own."""

    async def spend(self, amount: int, purpose: Purpose, *, bulk: bool) -> None:
        pass

    def record(self, amount: int, purpose: Purpose) -> None:
        pass

    def affords(self, amount: int, purpose: Purpose, *, bulk: bool) -> bool:
        return True


class TcpTransport:
    """With `listen=False` it is a visitor, such as the observer or `doctor`: peers answer it but never call it."""

    def __init__(
        self,
        plan: Plan,
        index: int,
        addresses: Sequence[Address],
        identity: Identity,
        emit: Emit,
        *,
        generations_path: Path | None = None,
        listen: bool = True,
        link: Link | None = None,
        earlier_runs: Mapping[str, Handler] | None = None,
    ) -> None:
        """`earlier_runs` answers the sites that are still in an earlier run, by the digest of its plan."""
        self._earlier_runs = earlier_runs or {}
        self._plan, self._index, self._addresses, self._emit = plan, index, addresses, emit
        self._new_stream = link.stream if link else Stream
        self._listens = listen and index != OBSERVER
        generations = Generations(identity.generations, generations_path, emit)
        self._handshakes = Handshakes(plan, index, identity, generations, self._listens)
        self._handshake_s = max(_LEAST_HANDSHAKE_S, 2 * plan.link.patience_s)
        self._link_state: UplinkState | None = None
        self._settings: CallSettings
        self._listener: Listener | None = None
        self._connections: dict[int, list[Connection]] = {}  # by peer, oldest first
        self._dials: dict[int, asyncio.Task[None]] = {}
        self._unproven: dict[Stream, None] = {}  # that others have dialled, oldest first
        self._connected = Signal()
        self._tasks = Tasks(OSError, Mismatch, Malformed, OverBudget)
        self._refused: dict[str, set[str]] = defaultdict(set)

    async def start(self, meter: Meter, handler: Handler) -> None:
        require_counters()
        plan, site = self._plan, None if self._index == OBSERVER else self._plan.sites[self._index]
        up_bytes_s, down_bytes_s = (site.up_bytes_s, site.down_bytes_s) if site else (_OBSERVER_BYTES_S,) * 2
        largest_bytes = max(plan.layout.model_bytes, plan.merge.batch_bytes, plan.gossip.turn_bytes)
        link = down_bytes_s, plan.link.round_trip_s
        downlink = Shares(*link) if is_long(*link) else Downlink(*link, self._index)
        self._settings = CallSettings(handler, downlink, 2 * largest_bytes + _SPARE_PAYLOAD_BYTES, plan.link.patience_s)
        self._link_state = UplinkState(plan.link, up_bytes_s, downlink, meter, self._review)
        if self._listens:
            self._listener = Listener(
                self._addresses[self._index], plan.link, self._handshakes.token, meter, self._admit
            )

    async def call(
        self, peer: int, request: Parcel, *, patience_s: float, expect_bytes: int = 0, arrived: bytearray | None = None
    ) -> bytes:
        connection = self._current(peer) or await self._connect(peer, patience_s)
        return await connection.calls.make(
            request, patience_s, expect_bytes, bytearray() if arrived is None else arrived
        )

    def is_slow(self) -> bool:
        return self._link_state is not None and self._link_state.slow_link.is_slow()

    async def close(self) -> None:
        """Gives the answers that were just sent a moment to arrive."""
        if self._listener:
            self._listener.close()
        self._link_state = self._listener = None
        try:
            with suppress(TimeoutError):
                async with asyncio.timeout(1 + 2 * self._plan.link.round_trip_s):
                    for connection in self._all():
                        await connection.stream.delivered()
        finally:
            self._close_all("this site is stopping")
            for task in self._tasks:
                task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def _all(self) -> list[Connection]:
        return [connection for connections in self._connections.values() for connection in connections]

    def _current(self, peer: int) -> Connection | None:
        usable = (c for c in reversed(self._connections.get(peer, ())) if c.process is not None and not c.retired)
        return next(usable, None)

    async def _connect(self, peer: int, patience_s: float) -> Connection:
        name = self._handshakes.name_of(peer)
        if self._link_state is None:
            raise Unreachable(f"{name}: this site is stopping")
        if (dial := self._dials.get(peer)) is None or dial.done():
            dial = self._dials[peer] = self._tasks.spawn(self._dial(peer, self._link_state))
            dial.add_done_callback(lambda _: self._connected.fire())
        timeout_s = patience_s + _HANDSHAKE_ROUND_TRIPS * self._plan.link.round_trip_s
        await until(lambda: dial.done() or self._current(peer), self._connected, timeout_s=timeout_s)
        if connection := self._current(peer):
            return connection
        error = dial.exception() if dial.done() and not dial.cancelled() else None
        if isinstance(error, OverBudget):
            raise OverBudget(*error.args)
        failure = Replaced if isinstance(error, OwnKeyRetired) else Unreachable
        raise failure(f"{name}: {_describe(error or TimeoutError())}")

    async def _dial(self, peer: int, link_state: UplinkState) -> None:
        async with asyncio.timeout(self._handshake_s):
            family, address = await _resolve(self._addresses[peer], link_state)
            stream = self._new_stream(new_socket(family, self._plan.link), link_state)
            try:
                info = await self._handshakes.dial(stream, peer, address)
            except BaseException as error:
                self._drop(stream, self._handshakes.name_of(peer), error)
                raise
        self._adopt(stream, peer, info)

    def _admit(self, sock: socket.socket, host: str) -> None:
        """Whoever has waited longest makes room, so that those who only wait cannot keep peers out."""
        assert self._link_state
        stream = self._new_stream(sock, self._link_state)
        self._unproven[stream] = None
        self._tasks.spawn(self._accept(stream, host))
        if len(self._unproven) > _MOST_UNPROVEN:
            del self._unproven[oldest := next(iter(self._unproven))]
            oldest.close("too many others were waiting")

    async def _accept(self, stream: Stream, host: str) -> None:
        """A connection's bytes count as a stranger's, except while there is hope that it is a peer."""
        name, purpose = _STRANGER, Purpose.STRANGERS
        try:
            async with asyncio.timeout(self._handshake_s):
                peer = await self._handshakes.read_preamble(stream)
                if OBSERVER <= peer < len(self._plan.sites):
                    name = self._handshakes.name_of(peer)
                purpose = Purpose.OBSERVER if peer == OBSERVER else Purpose.UPKEEP
                stream.meter.move(Purpose.STRANGERS, purpose)
                info = await self._handshakes.accept(stream, peer, purpose, self._earlier_runs)
        except BaseException as error:
            if isinstance(error, Mismatch):
                with suppress(TimeoutError, asyncio.CancelledError):
                    await asyncio.wait_for(stream.delivered(), 2 * self._plan.link.round_trip_s + 0.1)
            self._drop(stream, name, error)
            if purpose != Purpose.STRANGERS:
                stream.meter.move(purpose, Purpose.STRANGERS)
                if self._listener:
                    self._listener.block(host)
            self._review()
            raise
        finally:
            self._unproven.pop(stream, None)
        self._adopt(stream, _LATECOMER if info.earlier_plan else peer, info)

    def _adopt(self, stream: Stream, peer: int, info: PeerInfo) -> None:
        stream.proven = True
        settings = (
            replace(self._settings, handler=self._earlier_runs[info.earlier_plan])
            if info.earlier_plan
            else self._settings
        )
        fresh = Connection(stream, peer, self._handshakes.name_of(peer), info, settings)
        self._refused.pop(fresh.name, None)
        for older in self._connections.setdefault(peer, []):
            if older.generation < fresh.generation:
                older.close("its machine has been replaced")
            if fresh.process is None or older.process is None:
                continue
            if older.process != fresh.process:
                older.calls.fail("it has restarted")
            older.probe()
            if older.process == fresh.process and self._index < peer and not older.retired:
                older.retire()
        everyone = [] if self._index == OBSERVER else self._all()  # the observer talks to the whole fleet at once
        if len(everyone) >= _MOST_CONNECTIONS and (idle := [c for c in everyone if c.is_idle]):
            min(idle, key=lambda c: (c.process is not None, c.stream.heard_s)).close("too many connections")
        self._connections[peer].append(fresh)
        self._tasks.spawn(self._serve(fresh, info))
        self._connected.fire()

    async def _serve(self, connection: Connection, info: PeerInfo) -> None:
        try:
            await connection.run(info.frames)
        except BaseException as error:
            connection.close(_describe(error))
            self._drop(connection.stream, connection.name, error)
            self._connections[connection.peer].remove(connection)
            raise

    def _drop(self, stream: Stream, name: str, error: BaseException) -> None:
        """Each cause is reported once, and then not until that peer has been info, so nobody can flood the log."""
        reason = _describe(error)
        stream.close(reason)
        cause = reason if isinstance(error, Mismatch) and name != _STRANGER else "nonsense"
        if isinstance(error, Mismatch | Malformed) and cause not in self._refused[name]:
            self._refused[name].add(cause)
            self._emit("refused", peer=name, reason=reason)

    def _review(self) -> None:
        """With no budget left, even acknowledgements must stop."""
        if self._link_state and not self._link_state.meter.affords(_SMALLEST_CALL_BYTES, Purpose.UPKEEP, bulk=False):
            self._close_all("this site's budget is spent")
        if self._listener:
            self._listener.review()

    def _close_all(self, reason: str) -> None:
        for connection in self._all():
            connection.close(reason)
        for stream in self._unproven:
            stream.close(reason)


async def _resolve(address: Address, link_state: UplinkState) -> tuple[int, Address]:
    """Prefers IPv4, whose headers are shorter. An address in digits needs no thread, and costs no bytes."""
    try:
        found = socket.getaddrinfo(*address, type=socket.SOCK_STREAM, flags=socket.AI_NUMERICHOST)
    except socket.gaierror:
        query_bytes = _QUERY_BYTES + len(address[0]) + link_state.plan.packet_overhead_bytes
        await link_state.spend(_LOOKUP_PACKETS * query_bytes, Purpose.UPKEEP)
        found = list(await asyncio.get_running_loop().getaddrinfo(*address, type=socket.SOCK_STREAM))
    family, *_, (host, *_) = min(found, key=lambda entry: entry[0])
    return family, (str(host), address[1])


def _describe(error: BaseException) -> str:
    match error:
        case Malformed():
            return f"it sent {error}"
        case TimeoutError():
            return "no reply"
        case OSError(strerror=str(text)):
            return text
    return str(error) or "the connection was closed"
