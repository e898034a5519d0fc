"""Keeping to a link's planned rate, so that packets wait in our own queues and not in the modem's."""

import asyncio
import time

_HEADROOM = 0.995  # lets the modem's queue drain after a burst
_BURST_S = 0.3  # how much lost time may be made up for, as after a stall of the event loop


class Bucket:
    """A token bucket that can go into debt. Waiters are served in the order in which they came."""

    def __init__(self, rate_bytes_s: float) -> None:
        self.rate_bytes_s = rate_bytes_s * _HEADROOM
        self._free_s = 0.0
        self._line = asyncio.Lock()

    def debit(self, amount: int) -> None:
        self._free_s = max(self._free_s, time.monotonic() - _BURST_S) + amount / self.rate_bytes_s

    def delay_s(self) -> float:
        return self._free_s - time.monotonic()

    async def take(self, amount: int) -> None:
        async with self._line:
            if (delay_s := self.delay_s()) > 0:
                await asyncio.sleep(delay_s)
            self.debit(amount)


class Uplink:
    """Control messages wait only for each other. Bulk gets what they and the kernel's own packets leave."""

    def __init__(self, rate_bytes_s: float) -> None:
        self._control = Bucket(rate_bytes_s)
        self.shared = Bucket(rate_bytes_s)

    async def turn(self, amount: int, *, bulk: bool) -> None:
        if bulk:
            await self.shared.take(amount)
        else:
            await self._control.take(amount)
            self.shared.debit(amount)
