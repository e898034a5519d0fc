"""Keeping many peers' answers from flooding one downlink.

A satellite link holds a few dozen packets. Thirty TCP flows overrun it even at their smallest windows, and each lost
packet is paid for twice. So the receiver schedules, as in Homa (Montazeri et al., 2018). A peer offers its answer
when it is ready, and sends only what is granted. Grants go out at the downlink's rate, each to the peer that owes the
least, and stop while a window's worth is owed. A peer that is busy or slow thus gets fewer, and an answer that is
held for hours takes up nothing.

Offering costs a round trip, so answers come unasked as long as all of those expected would fit the link's queue.
"""

import asyncio
import math
import os
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field

from skerry.net.pacing import Bucket

_QUEUE_S = float(os.environ.get("X_QUEUE", 0.8))  # the window is the round trip plus this, at the link's rate
_UNASKED_S = 0.25
_GRANT_S = float(os.environ.get("X_GRANT", 0.15))
_LEAST_GRANT_BYTES = int(os.environ.get("X_LEAST", 11_000))
_STALE_S = float(
    os.environ.get("X_STALE", 2.0)
)  # after the round trip plus this, a silent peer's grants no longer take up the window
_PACE = float(os.environ.get("X_PACE", 1.0))


@dataclass(eq=False, slots=True)
class Inflow:
    """An answer that has been offered."""

    peer: int
    size_bytes: int
    part_bytes: int
    part_cost_bytes: int  # what a part takes of the downlink, with its headers and our uplink's acknowledgements
    send_grant: Callable[[int], None]
    granted_bytes: int = 0
    received_bytes: int = 0
    moved_s: float = field(default_factory=time.monotonic)

    @property
    def owed_bytes(self) -> int:
        return max(0, self.granted_bytes - self.received_bytes)


class Downlink:
    def __init__(self, rate_bytes_s: float, round_trip_s: float) -> None:
        self._bucket = Bucket(rate_bytes_s * _PACE)
        self._round_trip_s = round_trip_s
        self._unasked_bytes = 0
        self._flows: dict[int, list[Inflow]] = {}  # by peer, the one served longest ago first
        self._timer: asyncio.TimerHandle | None = None

    @contextmanager
    def expecting(self, size_bytes: int) -> Iterator[bool]:
        """Yields whether an answer of this size must be offered first."""
        if size_bytes and self._unasked_bytes + size_bytes > _UNASKED_S * self._bucket.rate_bytes_s:
            yield True
            return
        self._unasked_bytes += size_bytes
        try:
            yield False
        finally:
            self._unasked_bytes -= size_bytes

    def add(self, flow: Inflow) -> None:
        self._flows.setdefault(flow.peer, []).append(flow)
        self._grant()

    def remove(self, flow: Inflow) -> None:
        self._flows[flow.peer].remove(flow)
        if not self._flows[flow.peer]:
            del self._flows[flow.peer]
        self._grant()

    def received(self, flow: Inflow, size_bytes: int) -> None:
        flow.received_bytes += size_bytes
        flow.moved_s = time.monotonic()
        if self._bucket.delay_s() <= 0:
            self._grant()

    def _grant(self) -> None:
        if self._timer:
            self._timer.cancel()
        while (delay_s := self._bucket.delay_s()) <= 0 and (flow := self._next()):
            wanted_bytes = max(_LEAST_GRANT_BYTES, _GRANT_S * self._bucket.rate_bytes_s)
            left_bytes = flow.size_bytes - flow.granted_bytes
            size_bytes = math.ceil(wanted_bytes / flow.part_bytes) * flow.part_bytes
            if left_bytes < 1.5 * size_bytes:
                size_bytes = left_bytes
            if not flow.owed_bytes:
                flow.moved_s = time.monotonic()
            flow.granted_bytes += size_bytes
            self._bucket.debit(size_bytes * flow.part_cost_bytes // flow.part_bytes)
            self._flows[flow.peer] = self._flows.pop(flow.peer)
            flow.send_grant(flow.granted_bytes)
        if self._flows:
            self._timer = asyncio.get_running_loop().call_later(
                delay_s + 0.001 if delay_s > 0 else _STALE_S / 4, self._grant
            )

    def _next(self) -> Inflow | None:
        """The oldest unfinished answer of the peer that owes the least, if the window has room."""
        window_bytes = self._bucket.rate_bytes_s * (self._round_trip_s + _QUEUE_S)
        window_bytes = max(window_bytes, 2 * _LEAST_GRANT_BYTES)
        stale_s = time.monotonic() - self._round_trip_s - _STALE_S
        best, least_bytes, owed_bytes = None, math.inf, 0
        for flows in self._flows.values():
            owes_bytes = sum(flow.owed_bytes for flow in flows)
            if owes_bytes and all(flow.moved_s < stale_s for flow in flows if flow.owed_bytes):
                continue
            owed_bytes += owes_bytes
            if owes_bytes < least_bytes:
                for flow in flows:
                    if flow.granted_bytes < flow.size_bytes:
                        best, least_bytes = flow, owes_bytes
                        break
        return best if owed_bytes < window_bytes else None
