"""The transport of real sites: one TLS connection for each pair, dialled by whichever end needs it first.

There are no keepalives, which a metered link would pay for all through a run. So a firewall may forget a connection,
and a connection may outlive its other end. The kernel shows both as bytes that it sends again and again. The site then
dials anew, and if the new connection works where the old one does not, it takes over the calls. But a connection that
has outlived as long a pause before has probably met an outage. It is kept until the kernel gives it up.

A second connection with the same peer has one of five causes:

- The path no longer carries the first one, or not its full packets, as above.
- Both ends dialled at once, and slowly. The site with the lower index retires the older one, whose calls run out.
- The peer lost the first one. We write to it, and the peer's kernel resets it.
- The peer restarted. Our calls to its old process fail at once, and the old connection goes as above.
- Two copies of the peer are running. Both are answered, and our calls go to the one that connected last.
"""

import asyncio
import math
import socket
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from typing import Protocol

from skerry.budget.meter import Meter, OverBudget, Purpose
from skerry.fleet.cells import Topology
from skerry.formats.events import Emit
from skerry.formats.messages import OBSERVERS
from skerry.formats.orders import Admit
from skerry.formats.plan import Plan
from skerry.net.addresses import AddressBook
from skerry.net.connector import FAILURES, Connector, describe
from skerry.net.flow.downlink import Downlink
from skerry.net.flow.uplink_state import UplinkState
from skerry.net.path_mtu import LEAST_IPV6_MSS, PathMtu
from skerry.net.patience import HANDSHAKE_ROUND_TRIPS, MARGIN, Patience
from skerry.net.rpc.calls import Rerouted
from skerry.net.rpc.channel import CallSettings
from skerry.net.rpc.connection import Connection
from skerry.net.rpc.tasks import Tasks
from skerry.net.sockets.kernel import Address, require_counters
from skerry.net.tls.generations import Generations
from skerry.net.tls.greeting import OwnKeyRetired
from skerry.net.tls.handshake import Handshakes, PeerInfo
from skerry.net.tls.identity import Identity
from skerry.net.tls.stream import Stream
from skerry.net.transport import Handler, Parcel, Replaced, Unreachable
from skerry.waiting import Signal, change, now

_MOST_CONNECTIONS = 256  # beyond this, idle ones are closed. An owner of whole passes needs one to each site on shift
_MOST_DETOURS = 16  # dials under way to sites that are no neighbours
_SPARE_PAYLOAD_BYTES = 2**22
_OBSERVER_BYTES_S = 12.5e6  # the observer has an office's link
_SMALLEST_CALL_BYTES = 200
_TIMEOUTS_OF_A_BLACK_HOLE = 2  # in a row, for one large segment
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

    def spares(self, amount: int, purpose: Purpose) -> bool:
        return True


class TcpTransport:
    """With `listen=False` it is a visitor, such as the observer or `doctor`: peers answer it but never call it."""

    def __init__(
        self,
        plan: Plan,
        index: int,
        addresses: AddressBook | Sequence[Address],
        identity: Identity,
        emit: Emit,
        *,
        generations_path: Path | None = None,
        listen: bool = True,
        only_looks: bool = False,
        link: Link | None = None,
        earlier_runs: Mapping[str, Handler] | None = None,
    ) -> None:
        """`earlier_runs` answers the sites that are still in an earlier run, by the digest of its plan."""
        self._earlier_runs = earlier_runs or {}
        addresses = addresses if isinstance(addresses, AddressBook) else AddressBook(addresses, time.time())
        self._plan, self._index, self._addresses, self._emit = plan, index, addresses, emit
        self._new_stream = link.stream if link else Stream
        self._listens = listen and index not in OBSERVERS
        self.generations = Generations(plan, identity, generations_path, emit, self._spread_retirements)
        self._handshakes = Handshakes(plan, index, identity, self.generations, addresses, self._listens, only_looks)
        self._path_mtu = PathMtu(LEAST_IPV6_MSS) if index in OBSERVERS else PathMtu()  # no site can dial the observer
        self.patience = Patience(plan.link.patience_s, index, time.monotonic)
        self._link_state: UplinkState | None = None
        self._settings: CallSettings
        self._connector: Connector
        self._connections: dict[int, list[Connection]] = {}  # by peer, oldest first
        self._dials: dict[int, asyncio.Task[None]] = {}
        self._detours: dict[int, float] = {}  # until when each counts
        self._neighbours = set(Topology(plan.cells).neighbours(index)) if self._listens else range(len(plan.everyone))
        self._connected = Signal()
        self._tasks = Tasks(*FAILURES)

    async def start(self, meter: Meter, handler: Handler) -> None:
        require_counters()
        plan, site = self._plan, None if self._index in OBSERVERS else self._plan.site(self._index)
        up_bytes_s, down_bytes_s = (site.up_bytes_s, site.down_bytes_s) if site else (_OBSERVER_BYTES_S,) * 2
        largest_bytes = max(plan.layout.model_bytes, plan.merge.batch_bytes, plan.gossip.turn_bytes)
        downlink = Downlink(down_bytes_s, plan.link.round_trip_s, self._index)
        most_bytes = 2 * largest_bytes + _SPARE_PAYLOAD_BYTES
        self._settings = CallSettings(handler, downlink, most_bytes, self.patience, self.generations.hear)
        self._link_state = UplinkState(plan.link, up_bytes_s, downlink, meter, self.patience, self._review)
        self._connector = Connector(
            plan,
            self._addresses,
            self._handshakes,
            self._link_state,
            self._new_stream,
            self._emit,
            self._adopt,
            self._review,
        )
        if self._listens:
            self._connector.listen(self._addresses.listed(self._index), self._earlier_runs)

    async def call(
        self, peer: int, request: Parcel, *, patience_s: float, expect_bytes: int = 0, arrived: bytearray | None = None
    ) -> bytes:
        """A turn of gossip is large, in no hurry, and must not arrive twice. So a quiet path is probed first."""
        is_gossip, answer = request.purpose is Purpose.GOSSIP, bytearray() if arrived is None else arrived
        if is_gossip and (connection := self._current(peer)) and connection.stream.is_quiet:
            await connection.confirm()
        while True:
            connection = self._current(peer) or await self._connect(peer, patience_s)
            try:
                return await connection.calls.make(request, patience_s, expect_bytes, answer)
            except Rerouted:
                if is_gossip or answer:
                    raise

    def quiet_s(self, peer: int) -> float:
        return time.monotonic() - connection.stream.heard_s if (connection := self._current(peer)) else math.inf

    def admit(self, admission: Admit) -> None:
        self.generations.names[admission.index] = admission.site.name
        self._addresses.admit(admission.index, admission.address)
        for connection in self._connections.get(admission.index, ()):
            if connection.name != admission.site.name:
                connection.close("another site was admitted in its place")

    def is_paused(self, peer: int) -> bool:
        return self._link_state is not None and self._connector.is_paused(peer)

    def is_slow(self, share: float = 0.5) -> bool:
        return self._link_state is not None and self._link_state.slow_link.is_slow(share)

    async def close(self) -> None:
        """Gives the answers that were just sent a moment to arrive."""
        if self._link_state is None:
            return
        self._connector.stop_listening()
        self._link_state = None
        try:
            with suppress(TimeoutError):
                async with asyncio.timeout(1 + 2 * self._plan.link.round_trip_s):
                    for connection in self._all():
                        await connection.stream.delivered()
        finally:
            self._close_all("this site is stopping")
            for task in (tasks := self._tasks | self._connector.tasks):
                task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    def _all(self) -> list[Connection]:
        return [connection for connections in self._connections.values() for connection in connections]

    def _current(self, peer: int) -> Connection | None:
        usable = (c for c in reversed(self._connections.get(peer, ())) if c.process is not None and not c.retired)
        return next(usable, None)

    async def _connect(self, peer: int, patience_s: float) -> Connection:
        name = self._handshakes.name_of(peer)
        if peer not in self._neighbours and self._link_state:
            await self._wait_to_detour(peer)
        if self._link_state is None:
            raise Unreachable(f"{name}: this site is stopping")
        if connection := self._current(peer):
            return connection
        dial = self._dial(peer, self._path_mtu.mss_bytes(peer))
        due_s = now() + patience_s + HANDSHAKE_ROUND_TRIPS * self._plan.link.round_trip_s
        while not (dial.done() or self._current(peer)):
            if (left_s := due_s + HANDSHAKE_ROUND_TRIPS * self.patience.extra_s(peer) - now()) <= 0:
                break
            await change(self._connected, deadline=now() + left_s)
        if connection := self._current(peer):
            return connection
        error = dial.exception() if dial.done() and not dial.cancelled() else None
        if isinstance(error, OverBudget):
            raise OverBudget(*error.args)
        failure = Replaced if isinstance(error, OwnKeyRetired) else Unreachable
        raise failure(f"{name}: {describe(error or TimeoutError())}")

    async def _wait_to_detour(self, peer: int) -> None:
        """A site that finds its neighbours slow looks for substitutes, and would otherwise dial the whole fleet."""
        while not self._current(peer):
            counted = ((site, until_s) for site, until_s in self._detours.items() if until_s > now())
            self._detours = {site: until_s for site, until_s in counted if self._is_dialling(site)}
            if peer in self._detours or len(self._detours) < _MOST_DETOURS:
                self._detours.setdefault(peer, now() + self.patience.usual_s)
                return
            await change(self._connected, deadline=min(self._detours.values()))

    def _dial(self, peer: int, mss_bytes: int) -> asyncio.Task[None]:
        """Unless a dial is under way already."""
        if not self._is_dialling(peer):
            self._dials[peer] = self._tasks.spawn(self._connector.dial(peer, mss_bytes))
            self._dials[peer].add_done_callback(lambda _: self._connected.fire())
        return self._dials[peer]

    def _is_dialling(self, peer: int) -> bool:
        return peer in self._dials and not self._dials[peer].done()

    def _check_path(self, connection: Connection) -> None:
        """Dial again if the kernel is stuck on a connection that may be forgotten, or on a segment that is large."""
        peer, stall = connection.peer, connection.stream.stall
        is_delayed = MARGIN * stall.lasted_s < self.patience.extra_s(peer)  # by no more than answers lately were
        if not stall.timeouts or is_delayed or self._is_dialling(peer):
            return
        may_be_dropped = stall.may_be_too_large and stall.timeouts >= _TIMEOUTS_OF_A_BLACK_HOLE
        if stall.may_be_forgotten and connection.stream.is_quiet:
            connection.is_suspect = True
            self._dial(peer, self._path_mtu.mss_bytes(peer))
        elif may_be_dropped and (mss := self._path_mtu.next_to_try(peer, stall.size_bytes)):
            connection.is_suspect = True
            self._tasks.spawn(self._try_smaller_packets(connection, self._dial(peer, mss), mss))

    async def _try_smaller_packets(self, stuck: Connection, dial: asyncio.Task[None], mss_bytes: int) -> None:
        """The size is to blame if the large segment is lost once more while small ones keep getting through."""
        await asyncio.shield(dial)
        if not (fresh := self._current(stuck.peer)) or fresh is stuck:
            return
        losing = asyncio.create_task(stuck.stream.is_lost_again())  # which ends with the connection
        while not losing.done() and await fresh.is_prompt():
            await asyncio.wait([losing], timeout=self._plan.link.round_trip_s)
        if not losing.cancel() and losing.result():
            self._path_mtu.learn(stuck.peer, mss_bytes)
            if self._connector.listener:
                self._connector.listener.limit_segments(self._path_mtu.own_mss_bytes)
            self._emit("smaller_packets", peer=stuck.name, segment_bytes=mss_bytes)
            stuck.close("the path drops full packets")

    def _adopt(self, stream: Stream, peer: int, info: PeerInfo) -> None:
        settings = self._settings
        if info.earlier_plan:
            answer, index_then = self._earlier_runs[info.earlier_plan], peer
            peer, settings = _LATECOMER, replace(settings, handler=lambda _, request: answer(index_then, request))
        fresh = Connection(stream, peer, info.name or self._handshakes.name_of(peer), info, settings)
        for older in self._connections.setdefault(peer, []):
            if fresh.process is None or older.process is None:
                continue
            older.is_suspect = older.process == fresh.process
            if older.process != fresh.process:
                older.calls.fail("it has restarted")
            elif older.stream.heard_s < stream.opened_s and older.stream.is_quiet:
                older.close("the path has forgotten the connection")
                continue
            older.probe()
            if older.process == fresh.process and self._index < peer and not older.retired:
                older.retire()
        everyone = [] if self._index in OBSERVERS else self._all()  # the observer talks to the whole fleet at once
        if len(everyone) >= _MOST_CONNECTIONS and (idle := [c for c in everyone if c.is_idle]):
            min(idle, key=lambda c: (c.process is not None, c.stream.heard_s)).close("too many connections")
        self._connections[peer].append(fresh)
        self._tasks.spawn(self._serve(fresh, info))
        if info.told != self.generations.by_index():
            self._apply_retirements(fresh)
        self._connected.fire()

    def _spread_retirements(self) -> None:
        for connection in self._all():
            self._apply_retirements(connection)

    def _apply_retirements(self, connection: Connection) -> None:
        if connection.generation < self.generations.least(connection.name):
            connection.close("its machine has been replaced")
        elif self._listens and connection.process is not None:
            connection.tell_of_keys(self.generations.by_index())

    async def _serve(self, connection: Connection, info: PeerInfo) -> None:
        try:
            await connection.run(info.frames)
        except BaseException as error:
            connection.close(describe(error))
            self._connector.drop(connection.stream, connection.name, error)
            self._connections[connection.peer].remove(connection)
            raise

    def _review(self) -> None:
        """Runs now and then while any socket is busy. With no budget left, even acknowledgements must stop."""
        if self._link_state is None:
            return
        if not self._link_state.meter.affords(_SMALLEST_CALL_BYTES, Purpose.UPKEEP, bulk=False):
            self._close_all("this site's budget is spent")
        if self._connector.listener:
            self._connector.listener.review()
        for connection in filter(None, map(self._current, self._connections)):
            self._check_path(connection)

    def _close_all(self, reason: str) -> None:
        for connection in self._all():
            connection.close(reason)
        self._connector.close_unproven(reason)
