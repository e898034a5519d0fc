"""What all of one site's sockets share: the meter, the uplink, and a timer that runs only while any of them is busy."""

import asyncio
import time
from collections.abc import Callable
from typing import NamedTuple, Protocol

from skerry.budget.meter import Meter, Purpose
from skerry.formats.plan import LinkPlan
from skerry.net.gauge import Gauge
from skerry.net.link import EmulatedLink
from skerry.net.pacing import Uplink


class Reading(NamedTuple):
    delivered_bytes: int
    received_bytes: int
    strained: bool
    busy: bool  # the kernel may have more to send


class Watched(Protocol):
    def read_counters(self) -> Reading: ...


class Wire:
    def __init__(
        self,
        plan: LinkPlan,
        up_bytes_s: float,
        meter: Meter,
        link: EmulatedLink | None,
        after_settling: Callable[[], None],
    ) -> None:
        self.plan, self.meter, self.link = plan, meter, link
        self.uplink = Uplink(up_bytes_s)
        self._sample_s = 0.5 + 1.5 * plan.round_trip_s  # a healthy link delivers what it is handed well within this
        self.gauge = Gauge(up_bytes_s, plan.patience_s, self._sample_s)
        self._after_settling = after_settling
        self._busy: set[Watched] = set()
        self._timer: asyncio.TimerHandle | None = None

    async def spend(self, amount: int, purpose: Purpose, *, bulk: bool) -> None:
        """Wait until these bytes are paid for, and it is their turn on the uplink."""
        await self.meter.spend(amount, purpose, bulk=bulk)
        try:
            await self.uplink.turn(amount, bulk=bulk)
        except asyncio.CancelledError:
            self.meter.record(-amount, purpose)
            raise

    def record(self, amount: int, purpose: Purpose) -> None:
        if amount:
            self.meter.record(amount, purpose)
            self.uplink.shared.debit(amount)

    def watch(self, stream: Watched) -> None:
        self._busy.add(stream)
        if self._timer is None:
            self._timer = asyncio.get_running_loop().call_later(self._sample_s, self._settle, time.monotonic())

    def _settle(self, since_s: float) -> None:
        readings = {stream: stream.read_counters() for stream in self._busy}
        self._busy, self._timer = set(), None
        for stream, reading in readings.items():
            if reading.busy:
                self.watch(stream)
        delivered_bytes, received_bytes, strained, _ = map(sum, zip(*readings.values(), strict=True))
        self.gauge.sample(time.monotonic() - since_s, max(delivered_bytes, received_bytes), strained)
        self._after_settling()
