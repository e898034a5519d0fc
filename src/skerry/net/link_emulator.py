"""A stand-in for a long, faulty link, for rehearsals. It sits between the transport and its sockets.

The kernel sees none of it: TCP runs at the machine's own round trip, and a cut loses no packet but holds the bytes
back until it heals, as TCP's retransmissions would.
"""

import asyncio
import socket
import time
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Protocol

from skerry.budget.meter import Purpose
from skerry.net.flow.uplink_state import Reading, UplinkState
from skerry.net.sockets.kernel import Address
from skerry.net.tls.stream import Stream

_RECHECK_S = 0.1
_TIMER_STEP_S = 0.001
_MODEM_QUEUE_S = 0.5


class LinkFaults(Protocol):
    """Read at every use, so they may be changed from another thread or through shared memory."""

    @property
    def cut_off(self) -> bool:
        """Nothing passes, and nobody is told."""

    @property
    def one_way(self) -> bool:
        """The cut spares what the site receives."""

    @property
    def speed(self) -> float:
        """The share of its planned rates that the link carries."""


class Direction:
    """A link's way up or down. While it is slow, the lanes that have something waiting share it evenly."""

    def __init__(self, rate_bytes_s: float, delay_s: float, faults: LinkFaults) -> None:
        self.faults = faults
        self._rate_bytes_s, self._delay_s = rate_bytes_s, delay_s
        self._busy_until_s: dict[Lane, float] = {}

    def arrival_s(self, lane: "Lane", size_bytes: int) -> float:
        now_s, speed = time.monotonic(), self.faults.speed
        if speed >= 1:
            return now_s + self._delay_s
        busy = self._busy_until_s = {other: end_s for other, end_s in self._busy_until_s.items() if end_s > now_s}
        start_s = busy.setdefault(lane, now_s)
        busy[lane] = start_s + size_bytes * len(busy) / (speed * self._rate_bytes_s)
        return busy[lane] + self._delay_s

    def is_overrun(self, lane: "Lane") -> bool:
        """Whether more waits than a modem would hold. Real packets would be lost, acknowledgements among them."""
        return self._busy_until_s.get(lane, 0) > time.monotonic() + _MODEM_QUEUE_S


class Lane:
    """One connection's bytes in one direction, which stay in order."""

    def __init__(self, direction: Direction, is_cut: Callable[[], bool]) -> None:
        self._direction, self._is_cut = direction, is_cut
        self._queue: deque[tuple[float, Callable[[], None]]] = deque()

    def carry(self, size_bytes: int, deliver: Callable[[], None]) -> None:
        self._queue.append((self._direction.arrival_s(self, size_bytes), deliver))
        if len(self._queue) == 1:
            self._drain()

    @property
    def is_overrun(self) -> bool:
        return self._direction.is_overrun(self) and not self._is_cut()

    def clear(self) -> None:
        self._queue.clear()

    def _drain(self) -> None:
        while self._queue:
            wait_s = _RECHECK_S if self._is_cut() else self._queue[0][0] - time.monotonic()
            if wait_s > _TIMER_STEP_S:
                asyncio.get_running_loop().call_later(wait_s, self._drain)
                return
            self._queue.popleft()[1]()


class EmulatedLink:
    """`is_apart` tells whether a partition lies before an address. The end that dialled then holds both directions."""

    def __init__(
        self,
        round_trip_s: float,
        up_bytes_s: float,
        down_bytes_s: float,
        faults: LinkFaults,
        is_apart: Callable[[Address], bool] = lambda _: False,
    ) -> None:
        self.up = Direction(up_bytes_s, 0, faults)
        self.down = Direction(down_bytes_s, round_trip_s / 2, faults)  # the peer's link adds the other half
        self._round_trip_s, self._faults, self._is_apart = round_trip_s, faults, is_apart

    def stream(self, sock: socket.socket, uplink: UplinkState) -> Stream:
        return _EmulatedStream(sock, uplink, self)

    def is_cut(self, dialled: Address | None, *, up: bool) -> bool:
        cut_off = self._faults.cut_off and (up or not self._faults.one_way)
        return cut_off or (dialled is not None and self._is_apart(dialled))

    async def dial(self, address: Address) -> None:
        """Take as long as TCP's own handshake would."""
        await asyncio.sleep(self._round_trip_s)
        while self.is_cut(address, up=True):
            await asyncio.sleep(_RECHECK_S)


class _EmulatedStream(Stream):
    """A stream whose bytes pass through the emulated link on their way to and from the kernel."""

    def __init__(self, sock: socket.socket, uplink: UplinkState, link: EmulatedLink) -> None:
        super().__init__(sock, uplink)
        self._link = link
        self._dialled: Address | None = None
        self._up = Lane(link.up, lambda: link.is_cut(self._dialled, up=True))
        self._down = Lane(link.down, lambda: link.is_cut(self._dialled, up=False))

    def read_counters(self) -> Reading:
        reading = super().read_counters()
        return (
            reading._replace(strained=True, busy=True) if self._down.is_overrun and self._failure is None else reading
        )

    def close(self, reason: str) -> None:
        super().close(reason)
        self._up.clear()
        self._down.clear()

    async def _open(self, address: Address, first_bytes: bytes, purpose: Purpose) -> None:
        self._dialled = address
        await self._link.dial(address)
        await super()._open(address, first_bytes, purpose)

    def _depart(self, data: bytes) -> None:
        self._up.carry(self.meter.cost(len(data)), partial(super()._depart, data))

    def _arrive(self, data: bytes | str) -> None:
        self._down.carry(self.meter.cost(len(data)), partial(super()._arrive, data))
