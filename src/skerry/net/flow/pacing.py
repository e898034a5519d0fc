"""Keeping to a link's rate, so that packets wait in our own queues and not in the modem's."""

import asyncio
import math
import time
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from skerry.formats.messages import Urgency
from skerry.net.packets import is_long

SLOW_SHARE = 0.5  # of its planned rate: a link that carries less is slow
_BACKOFF, _LEAST_SPEED, _DOUBLING_S = 0.7, 1 / 32, 6.0
_HEADROOM = 0.995  # lets the modem's queue drain after a burst
_BURST_S = 0.3  # how much lost time may be made up for, as after a stall of the event loop
_TIGHT_BURST_S = 0.02  # the same on a long link that has lost packets: its queue may be short, and each loss is dear
_PART_S, _LONG_PART_S = 0.03, 0.01  # of the uplink, for one bulk frame


class TokenBucket:
    """A token bucket that can go into debt. It fills more slowly while the link carries far less than was planned."""

    def __init__(self, rate_bytes_s: float, burst_s: Callable[[], float] = lambda: _BURST_S) -> None:
        self.planned_bytes_s = self._carried_bytes_s = rate_bytes_s * _HEADROOM
        self._burst_s, self._free_s = burst_s, 0.0
        self._slowed_to, self._slowed_at_s = 1.0, 0.0

    @property
    def speed(self) -> float:
        """The share of the planned rate. It climbs back by itself, to find out whether the link has recovered."""
        doublings = (time.monotonic() - self._slowed_at_s) / _DOUBLING_S
        return 1.0 if doublings >= -math.log2(self._slowed_to) else self._slowed_to * math.pow(2, doublings)

    def debit(self, amount: int) -> None:
        since_s = max(self._free_s, time.monotonic() - self._burst_s())
        self._free_s = since_s + amount / (self.speed * self.planned_bytes_s)

    def drop_credit(self, keep_s: float) -> None:
        self._free_s = max(self._free_s, time.monotonic() - keep_s)

    def set_rate(self, rate_bytes_s: float) -> None:
        """What is still owed is paid at the new rate."""
        if (delay_s := self.delay_s()) > 0:
            self._free_s += delay_s * (self.planned_bytes_s / rate_bytes_s - 1)
        self.planned_bytes_s = rate_bytes_s

    def delay_s(self) -> float:
        return self._free_s - time.monotonic()

    def observe(self, carried_bytes_s: float, *, is_overrun: bool) -> None:
        self._carried_bytes_s = (self._carried_bytes_s + carried_bytes_s) / 2
        if is_overrun and (share := self._carried_bytes_s / self.planned_bytes_s) < SLOW_SHARE:
            self._slowed_to = max(min(share, self.speed), _BACKOFF * self.speed, _LEAST_SPEED)
            self._slowed_at_s = time.monotonic()


class Priority(NamedTuple):
    """How bulk bytes wait for the uplink."""

    urgency: Urgency
    keepalive: Callable[[], None]  # tells the peer that the bytes are still to come
    granted: bool = False  # only granted answers keep to their stream's pace


class _Waiter(NamedTuple):
    amount: int
    turn: asyncio.Future[None]
    priority: Priority


class PacedQueue:
    """Waiters for one bucket: the most urgent first, and those in the order in which they came."""

    def __init__(self, bucket: TokenBucket) -> None:
        self._bucket = bucket
        self._queues: list[deque[_Waiter]] = [deque() for _ in Urgency]
        self._timer: asyncio.Handle | None = None

    async def take(self, amount: int, priority: Priority) -> None:
        if self._timer is None:
            self._serve_when_free()
        waiter = _Waiter(amount, asyncio.get_running_loop().create_future(), priority)
        self._queues[priority.urgency].append(waiter)
        await waiter.turn

    @property
    def is_idle(self) -> bool:
        return self._timer is None

    @property
    def rate_bytes_s(self) -> float:
        return self._bucket.planned_bytes_s

    def priorities(self) -> list[Priority]:
        return [waiter.priority for queue in self._queues for waiter in queue if not waiter.turn.done()]

    def set_rate(self, rate_bytes_s: float) -> None:
        self._bucket.set_rate(rate_bytes_s)
        if self._timer:
            self._timer.cancel()
            self._serve_when_free()

    def release(self) -> None:
        """Let all go at once, because their stream has failed."""
        for queue in self._queues:
            for waiter in queue:
                if not waiter.turn.done():
                    waiter.turn.set_result(None)

    def _serve_when_free(self) -> None:
        self._timer = asyncio.get_running_loop().call_later(max(0, self._bucket.delay_s()), self._serve)

    def _serve(self) -> None:
        """One at a time, even after a stall: whoever was served may be back at once with something more urgent."""
        self._timer = None
        for queue in self._queues:
            while queue:
                waiter = queue.popleft()
                if not waiter.turn.done():
                    waiter.turn.set_result(None)
                    self._bucket.debit(waiter.amount)
                    self._serve_when_free()
                    return


class Uplink:
    """Control messages wait only for each other. Bulk gets what they and the kernel's own packets leave."""

    def __init__(self, rate_bytes_s: float, round_trip_s: float) -> None:
        self.is_long, self._is_tight = is_long(rate_bytes_s, round_trip_s), False
        self.most_part_bytes = int(rate_bytes_s * _HEADROOM * (_LONG_PART_S if self.is_long else _PART_S))
        self.shared, self._control = TokenBucket(rate_bytes_s, self._burst_s), TokenBucket(rate_bytes_s)
        self._bulk_queue = PacedQueue(self.shared)

    def paced_queue(self, rate_bytes_s: float) -> PacedQueue:
        """For the bulk of one stream, which has a pace of its own."""
        return PacedQueue(TokenBucket(rate_bytes_s, self._burst_s))

    def note_losses(self) -> None:
        self._is_tight = self.is_long

    async def turn(self, amount: int, priority: Priority | None) -> None:
        """Bytes without a priority are control messages."""
        if priority:
            if self.is_long and self._bulk_queue.is_idle:  # or each pass would begin by flooding the modem's queue
                self.shared.drop_credit(_TIGHT_BURST_S)
            await self._bulk_queue.take(amount, priority)
        else:
            delay_s = self._control.delay_s()
            self._control.debit(amount)
            if delay_s > 0:
                await asyncio.sleep(delay_s)
            self.shared.debit(amount)

    def send_keepalives(self) -> None:
        for priority in self._bulk_queue.priorities():
            priority.keepalive()

    def _burst_s(self) -> float:
        return _TIGHT_BURST_S if self._is_tight else _BURST_S
