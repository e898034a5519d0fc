"""The bytes of one socket, each paid for and paced before the kernel gets it."""

import asyncio
import math
import operator
import os
import socket
import time
from collections import deque
from typing import NamedTuple

from skerry.budget.meter import Purpose
from skerry.net.flow.pacing import PacedQueue, Priority
from skerry.net.flow.uplink_state import Reading, UplinkState
from skerry.net.frames import Malformed
from skerry.net.sockets.kernel import (
    Address,
    acknowledge_lazily,
    counters,
    dial,
    give_up_after,
    retry_within,
    space_packets,
)
from skerry.net.sockets.socket_meter import SocketMeter

_READ_BYTES = 2**14
_MOST_UNREAD_BYTES = 2**22  # beyond this, TCP's window holds the peer back
_MOST_UNPROVEN_BYTES = 2**13  # a handshake and a greeting take under 2 kB
_LONGEST_ACK_DELAY_S = 0.25
_RETRIES_A_PATIENCE = 4  # of a stalled segment, so that the connection goes on soon after an outage
_CATCH_UP = 1.15  # times its pace, for the kernel
_LEAST_KERNEL_SHARE = 0.125  # of the uplink, since control messages wait behind what the kernel holds back


class Stall(NamedTuple):
    """The segment that the kernel keeps sending again, as of the last reading."""

    timeouts: int = 0
    size_bytes: int = 0  # at most
    lasted_s: float = 0.0  # at least
    may_be_forgotten: bool = True  # by a firewall
    may_be_too_large: bool = True  # for the path


class MeteredSocket:
    """Every method but `close` raises `OSError` once the connection has failed."""

    def __init__(self, sock: socket.socket, link_state: UplinkState) -> None:
        self._sock, self._descriptor, self._link_state = sock, sock.fileno(), link_state
        self._loop = asyncio.get_running_loop()
        self._spaced_bytes_s = 0.0
        self._space_packets()
        self.meter = SocketMeter(sock, link_state.plan.packet_overhead_bytes, link_state.record)
        self.proven = False
        self.opened_s = self.heard_s = self.wrote_s = time.monotonic()
        self._failure: str | None = None

        self._arrived: deque[bytes | str] = deque()  # ends with the reason why nothing more will
        self._unread_bytes = self._received_bytes = 0
        self._reading = False
        self._readable = asyncio.Event()

        self._unwritten = b""
        self._waiting_bytes = 0  # encrypted, and not yet taken by the kernel
        self._written_bytes = 0
        self._flowing = asyncio.Event()
        self._flowing.set()
        self._pace: PacedQueue | None = None
        self._counted = (0, 0, 0, 0, 0)  # at the last reading
        self._delivered_s = self._stalled_s = 0.0
        self._patience_s = link_state.plan.patience_s  # as the kernel was last told
        self.stall = Stall()
        self._paused_s = self._outlived_s = 0.0  # its longest pause, and the longest after which the peer was heard
        self._full_packet_at = math.inf  # the written bytes that include the first one
        self._is_retried_often = False

    async def connect(self, address: Address, first_bytes: bytes, purpose: Purpose) -> None:
        await self._pay(len(first_bytes), purpose)
        await self._open(address, first_bytes, purpose)

    async def _open(self, address: Address, first_bytes: bytes, purpose: Purpose) -> None:
        self._check()
        self._written_bytes = dial(self._sock, address, first_bytes)
        self._flowing.clear()
        self._loop.add_writer(self._descriptor, self._flowing.set)
        await self._flowing.wait()
        self._check()
        self._loop.remove_writer(self._descriptor)
        if outcome := self._sock.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
            raise OSError(outcome, os.strerror(outcome))
        self.meter.connected(purpose, accepted=False)
        self._start_reading()
        self._transmit(first_bytes[self._written_bytes :])

    async def send_raw(self, data: bytes, purpose: Purpose) -> None:
        if data:
            await self._pay(len(data), purpose)
            self._transmit(data)

    @property
    def is_blocked(self) -> bool:
        return not self._flowing.is_set()

    @property
    def is_quiet(self) -> bool:
        """Whether no packet has come for so long that a firewall may have forgotten the connection."""
        patience_s = self._link_state.patience.usual_s
        if self._failure is not None or time.monotonic() - self.heard_s < patience_s:
            return False
        return counters(self._sock).acked_ms_ago > 1000 * patience_s

    @property
    def _acknowledging_s(self) -> float:
        return _LONGEST_ACK_DELAY_S + 1.5 * self._link_state.plan.round_trip_s

    async def is_acknowledged(self) -> bool:
        """Wait for the acknowledgement that bytes sent just now should draw."""
        before = None if self._failure is not None else counters(self._sock).bytes_acked
        await asyncio.sleep(self._acknowledging_s)
        return self._failure is None and counters(self._sock).bytes_acked != before

    async def is_lost_again(self) -> bool:
        """Wait for the kernel's next try at a stalled segment, and for the acknowledgement that it should draw."""
        if self._failure is not None:
            return False
        before, has_tried = counters(self._sock), False
        while before.timeouts:
            await asyncio.sleep(self._acknowledging_s)
            if self._failure is not None or (now := counters(self._sock)).bytes_acked > before.bytes_acked:
                break
            if has_tried:
                return True
            has_tried = now.timeouts > before.timeouts
        return False

    def pace_debt(self, owed_bytes: int) -> None:
        """On a long link, spread what the peer has granted over a round trip: see `skerry.net.flow.downlink`."""
        if self._link_state.uplink.is_long:
            rate_bytes_s = max(1, owed_bytes) / self._link_state.plan.round_trip_s
            self._pace = self._pace or self._link_state.uplink.paced_queue(rate_bytes_s)
            self._pace.set_rate(rate_bytes_s)

    def send_keepalives(self) -> None:
        for priority in self._pace.priorities() if self._pace else ():
            priority.keepalive()

    def read_counters(self) -> Reading:
        if self._failure is not None:
            return Reading()
        kernel = self.meter.settle(self._waiting_bytes)
        counts = (
            self._written_bytes,
            kernel.bytes_acked,
            kernel.bytes_resent,
            self._received_bytes,
            kernel.packets_out_of_order,
        )
        written, delivered, resent, received, out_of_order = map(operator.sub, counts, self._counted)
        self._counted = counts
        now_s, unacked = time.monotonic(), self._written_bytes - kernel.bytes_acked
        if delivered or not self.stall.timeouts:
            self._stalled_s = now_s
        if kernel.timeouts or self.stall.timeouts:  # only meanwhile, since a crowded link may need longer waits
            wait_s = self._patience_s / _RETRIES_A_PATIENCE if kernel.timeouts else math.inf
            self._is_retried_often = retry_within(self._sock, wait_s)
        self.stall = Stall(kernel.timeouts, min(unacked, kernel.segment_bytes), now_s - self._stalled_s)
        if self._is_retried_often:  # or a new connection would be the quicker way out of an outage too
            self.stall = self.stall._replace(
                may_be_forgotten=self._paused_s > self._outlived_s,
                may_be_too_large=kernel.bytes_acked < self._full_packet_at,
            )
        if self._patience_s != (patience_s := self._link_state.patience.usual_s):
            self._patience_s = patience_s
            give_up_after(self._sock, patience_s)
        if delivered:
            self._delivered_s = now_s
        is_alive = now_s - self._delivered_s < self._link_state.plan.patience_s / 2
        strained = is_alive and (self.is_blocked or unacked > written)
        busy = unacked > 0 or received + out_of_order > 0 or bool(self._pace and self._pace.priorities())
        return Reading(delivered, resent, received, out_of_order, strained, busy)

    async def delivered(self) -> None:
        """Wait until the peer's kernel has all that was sent, or the connection fails. Closing would drop the rest."""
        while self._failure is None and counters(self._sock).bytes_acked < self._written_bytes:
            await asyncio.sleep(0.02 + self._link_state.plan.round_trip_s / 2)

    def close(self, reason: str) -> None:
        if self._failure is not None:
            return
        self._failure, self.stall = reason, Stall()
        self._loop.remove_reader(self._descriptor)
        self._loop.remove_writer(self._descriptor)
        if not self.proven:
            self.meter.refused()
        self.meter.settle(0, closing=True)
        self._sock.close()
        self._arrived.clear()
        if self._pace:
            self._pace.release()
        self._unwritten = b""
        self._readable.set()
        self._flowing.set()

    def _check(self) -> None:
        if self._failure is not None:
            raise ConnectionError(self._failure)

    async def _wait_for_room(self, size_bytes: int, priority: Priority) -> None:
        """Keep to the pace. Then wait while TCP holds back earlier bytes, or they would leave as one burst."""
        self._check()
        if self._pace and priority.granted:
            self._link_state.watch(self)
            await self._pace.take(size_bytes, priority)
            self._check()
            if counters(self._sock).bytes_unsent > size_bytes:
                self._flowing.clear()
                self._loop.add_writer(self._descriptor, self._write)
            self._space_packets(_CATCH_UP * self._pace.rate_bytes_s)
        else:
            self._space_packets()
        await self._flowing.wait()

    def _space_packets(self, rate_bytes_s: float = math.inf) -> None:
        """The kernel is held to a pace too, since it is the one that sends again what was lost."""
        link_bytes_s = self._link_state.uplink.shared.planned_bytes_s
        rate_bytes_s = min(max(rate_bytes_s, _LEAST_KERNEL_SHARE * link_bytes_s), link_bytes_s)
        if rate_bytes_s != self._spaced_bytes_s:
            self._spaced_bytes_s = rate_bytes_s
            space_packets(self._sock, rate_bytes_s)

    async def _pay(self, size_bytes: int, purpose: Purpose, priority: Priority | None = None) -> None:
        self._check()
        amount = self.meter.cost(size_bytes)
        await self._link_state.spend(amount, purpose, priority)
        if self._failure is not None:
            self._link_state.record(-amount, purpose)
        self._check()
        self.meter.paid(amount, purpose)
        self._link_state.watch(self)

    def _transmit(self, data: bytes) -> None:
        self.wrote_s = self._end_pause()
        self._written_bytes += len(data)
        if len(data) >= self.meter.packets.segment_bytes:
            self._full_packet_at = min(self._full_packet_at, self._written_bytes)
        self._waiting_bytes += len(data)
        self._depart(data)
        if self._waiting_bytes:
            self._flowing.clear()

    def _end_pause(self) -> float:
        now_s = time.monotonic()
        if not self.stall.timeouts:
            self._paused_s = max(self._paused_s, now_s - max(self.heard_s, self.wrote_s))
        return now_s

    def _depart(self, data: bytes) -> None:
        self._write(data)

    def _write(self, data: bytes = b"") -> None:
        if self._failure is not None:
            return
        was_stuck = bool(self._unwritten) or not data
        data = self._unwritten + data
        try:
            taken = self._sock.send(data)
        except BlockingIOError:
            taken = 0
        except OSError:
            taken = len(data)  # the connection is gone, and reading reports it
        self._unwritten = data[taken:]
        self._waiting_bytes -= taken
        if self._unwritten:
            self._loop.add_writer(self._descriptor, self._write)
        elif was_stuck:
            self._loop.remove_writer(self._descriptor)
        if not self._waiting_bytes:
            self._flowing.set()

    def _start_reading(self) -> None:
        self._reading = True
        self._loop.add_reader(self._descriptor, self._read)

    def _read(self) -> None:
        """Reads until the socket is empty, because uvloop reports a reset only once, even with data before it."""
        self._link_state.watch(self)
        while self._reading:
            try:
                data: bytes | str = self._sock.recv(_READ_BYTES) or "it closed the connection"
            except BlockingIOError:
                acknowledge_lazily(self._sock)
                return
            except OSError as error:
                data = error.strerror or str(error)
            self._received_bytes += len(data)
            self._unread_bytes += len(data)
            most_bytes = _MOST_UNREAD_BYTES if self.proven else _MOST_UNPROVEN_BYTES
            if isinstance(data, str) or self._unread_bytes > most_bytes:
                self._reading = False
                self._loop.remove_reader(self._descriptor)
            self._arrive(data)

    def _arrive(self, data: bytes | str) -> None:
        self._arrived.append(data)
        self.heard_s = self._end_pause()
        self._outlived_s = max(self._outlived_s, self._paused_s)
        self._readable.set()

    async def _take(self) -> bytes:
        while not self._arrived:
            self._check()
            self._readable.clear()
            await self._readable.wait()
        self._check()
        data = self._arrived.popleft()
        if isinstance(data, str):
            raise ConnectionError(data)
        if not self.proven and self._received_bytes - self._unread_bytes > _MOST_UNPROVEN_BYTES:
            raise Malformed("too many bytes before its greeting")
        self._unread_bytes -= len(data)
        if not self._reading and not self._unread_bytes:
            self._start_reading()
        return data
