"""A stand-in for a long, faulty link, for rehearsals. It sits between the transport and its sockets.

The kernel sees none of it: TCP runs at the machine's own round trip, and a cut loses no packet but holds the bytes
back until it heals, as TCP's retransmissions would.
"""

import asyncio
import time
from collections import deque
from collections.abc import Callable
from typing import Protocol

_RECHECK_S = 0.1
_TIMER_STEP_S = 0.001


class LinkFaults(Protocol):
    """Read at every use, so they may be changed from another thread or through shared memory."""

    @property
    def cut_off(self) -> bool:
        """Nothing passes either way, and nobody is told."""

    @property
    def speed(self) -> float:
        """The share of its planned rates that the link carries."""


class Lane:
    """One direction: a queue that drains at the link's rate while it is slow, and then a fixed delay."""

    def __init__(self, rate_bytes_s: float, delay_s: float, faults: LinkFaults) -> None:
        self._rate_bytes_s, self._delay_s, self._faults = rate_bytes_s, delay_s, faults
        self._queue: deque[tuple[float, Callable[[], None]]] = deque()
        self._free_s = 0.0

    def carry(self, size_bytes: int, deliver: Callable[[], None]) -> None:
        now_s, speed = time.monotonic(), self._faults.speed
        self._free_s = max(now_s, self._free_s) + (size_bytes / (speed * self._rate_bytes_s) if speed < 1 else 0)
        self._queue.append((self._free_s + self._delay_s, deliver))
        if len(self._queue) == 1:
            self._drain()

    def _drain(self) -> None:
        while self._queue:
            due_s, deliver = self._queue[0]
            wait_s = _RECHECK_S if self._faults.cut_off else due_s - time.monotonic()
            if wait_s > _TIMER_STEP_S:
                asyncio.get_running_loop().call_later(wait_s, self._drain)
                return
            try:
                deliver()
            finally:
                self._queue.popleft()


class EmulatedLink:
    def __init__(self, round_trip_s: float, up_bytes_s: float, down_bytes_s: float, faults: LinkFaults) -> None:
        self.up = Lane(up_bytes_s, 0, faults)
        self.down = Lane(down_bytes_s, round_trip_s / 2, faults)  # the peer's link adds the other half
        self._round_trip_s, self._faults = round_trip_s, faults

    async def dial(self) -> None:
        """Take as long as TCP's own handshake would."""
        await asyncio.sleep(self._round_trip_s)
        while self._faults.cut_off:
            await asyncio.sleep(_RECHECK_S)
