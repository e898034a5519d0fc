"""What all of one site's sockets share: the meter, the uplink, and a timer that runs only while any of them is busy."""

import asyncio
import time
from collections.abc import Callable
from typing import NamedTuple, Protocol

from skerry.budget.meter import Meter, Purpose
from skerry.formats.plan import LinkPlan
from skerry.net.flow.downlink import Downlink
from skerry.net.flow.pacing import Priority, Uplink
from skerry.net.flow.slow_link import SlowLinkDetector
from skerry.net.packets import SEGMENT_BYTES
from skerry.net.patience import Patience

_FLOOD_SHARE = 0.1  # of what was sent, what was sent again; of what arrived, what came behind a gap
_LOSS_SHARE = 0.005
_RAMP_ROUND_TRIPS = 40  # until TCP has opened its windows, a healthy link looks slow


class Reading(NamedTuple):
    """Of one stream since its last reading, or of all of them added up."""

    delivered_bytes: int = 0
    resent_bytes: int = 0
    received_bytes: int = 0
    packets_out_of_order: int = 0
    strained: int = 0
    busy: int = 0  # the kernel may have more to send


class Watched(Protocol):
    def read_counters(self) -> Reading: ...

    def send_keepalives(self) -> None: ...


class UplinkState:
    def __init__(
        self,
        plan: LinkPlan,
        up_bytes_s: float,
        downlink: Downlink,
        meter: Meter,
        patience: Patience,
        after_settling: Callable[[], None],
    ) -> None:
        self.plan, self.meter, self.patience = plan, meter, patience
        self.uplink, self._downlink = Uplink(up_bytes_s, plan.round_trip_s), downlink
        self._sample_s = 0.5 + 1.5 * plan.round_trip_s  # a healthy link delivers what it is handed well within this
        self.slow_link = SlowLinkDetector(
            up_bytes_s, max(plan.patience_s, _RAMP_ROUND_TRIPS * plan.round_trip_s), self._sample_s
        )
        self._after_settling = after_settling
        self._busy: set[Watched] = set()
        self._timer: asyncio.TimerHandle | None = None

    async def spend(self, amount: int, purpose: Purpose, priority: Priority | None = None) -> None:
        """Wait until these bytes are paid for, and it is their turn on the uplink. Only bulk has a priority."""
        await self.meter.spend(amount, purpose, bulk=priority is not None)
        try:
            await self.uplink.turn(amount, priority)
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
        self.patience.note_lag(time.monotonic() - since_s - self._sample_s)
        readings = {stream: stream.read_counters() for stream in self._busy}
        self._busy, self._timer = set(), None
        for stream, reading in readings.items():
            stream.send_keepalives()
            if reading.busy:
                self.watch(stream)
        took_s, total = time.monotonic() - since_s, Reading(*map(sum, zip(*readings.values(), strict=True)))
        self.slow_link.sample(took_s, max(total.delivered_bytes, total.received_bytes), total.strained)
        if total.resent_bytes > max(SEGMENT_BYTES, _LOSS_SHARE * total.delivered_bytes):
            self.uplink.note_losses()
        is_resending = total.resent_bytes > _FLOOD_SHARE * total.delivered_bytes
        self.uplink.shared.observe(total.delivered_bytes / took_s, is_overrun=is_resending and self.slow_link.is_slow())
        is_losing = total.packets_out_of_order * SEGMENT_BYTES > _FLOOD_SHARE * total.received_bytes
        self._downlink.observe(total.received_bytes / took_s, is_losing=is_losing)
        self.uplink.send_keepalives()
        self._after_settling()
