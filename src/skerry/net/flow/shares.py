"""Dividing a long downlink among the peers that send to it.

Grants alone cannot keep a long link's queue short. A round trip's worth is always owed, many times what the queue
holds, and each sender pays when it happens to be free. One lost packet then stalls its stream for a round trip and
shrinks TCP's window for twenty more. So here the receiver tells each sender a *pace*, and the paces add up to the link.
Grants only keep well ahead of them.

The link goes to the most urgent senders, evenly. One that does not keep up is given a little more than it lately sent,
and the others get the rest. A new pace shows a round trip later, so a sender that will be done by then needs none.
"""

import asyncio
import math
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import groupby

from skerry.formats.messages import Urgency
from skerry.net.flow.inflow import Inflow, Scheduler, next_in_turn

_TICKS = 4  # a round trip
_MEMORY_TICKS = 8  # of the averages
_FORGOTTEN_TICKS = 24
_AHEAD_ROUND_TRIPS = 2.5  # a grant may have to wait while a lost packet before it is sent again
_GRANT_ROUND_TRIPS, _LEAST_GRANT_BYTES = 0.5, 24_000
_GROWTH = 0.12  # the room that a sender has to show that it could send more

_NOTABLE_CHANGE = 0.1  # of one sender's pace

# Shares of the link.
_FILL = 0.99
_LEAST_PACE = 0.002
_TOLERANCE = 0.005  # of the paces' sum


@dataclass(eq=False, slots=True)
class _Sender:
    """One connection. Its bytes are those of the answers, without what they cost on top."""

    send_pace: Callable[[int], None]
    flows: list[Inflow] = field(default_factory=list)
    urgency: Urgency = Urgency.RESTORING  # of its most urgent answer
    pace_bytes_s: float = 0.0  # as it was last told
    rate_bytes_s: float = math.inf  # what it sends when it has something to send, once that is known
    shares: deque[float] = field(default_factory=lambda: deque([0.0] * _TICKS, _TICKS))  # in the last round trip
    arrived_bytes: int = 0  # since the last tick
    idle_ticks: int = 0

    def measure(self, took_s: float) -> None:
        if self.shares[0]:
            self.rate_bytes_s = _averaged(self.rate_bytes_s, self.arrived_bytes / took_s)
        self.arrived_bytes = 0
        self.idle_ticks = 0 if self.flows else self.idle_ticks + 1
        urgency = min((flow.urgency for flow in self.flows), default=self.urgency)
        if urgency < self.urgency:  # its uplink will now favour us, so the past says nothing
            self.rate_bytes_s = math.inf
            self.shares.extend([0.0] * _TICKS)
        self.urgency = urgency

    def unsent_bytes(self, tick_s: float) -> float:
        """What it should have left when a pace that we send now reaches it."""
        coming_bytes = tick_s * sum(min(share, self.rate_bytes_s) for share in self.shares)
        owed_bytes = sum(flow.owed_bytes for flow in self.flows)
        return sum(flow.ungranted_bytes for flow in self.flows) + max(0, owed_bytes - coming_bytes)


class Shares(Scheduler):
    def __init__(self, rate_bytes_s: float, round_trip_s: float) -> None:
        super().__init__(rate_bytes_s)
        self._round_trip_s, self._tick_s = round_trip_s, round_trip_s / _TICKS
        self._senders: dict[Callable[[int], None], _Sender] = {}
        self._unasked_bytes, self._unasked_bytes_s = 0, 0.0

    def add(self, flow: Inflow) -> None:
        if not self._senders:
            self._unasked_bytes, self._unasked_bytes_s = 0, 0.0
            asyncio.get_running_loop().call_soon(self._tick, time.monotonic() - self._tick_s)
        sender = self._senders.setdefault(flow.send_pace, _Sender(flow.send_pace))
        sender.flows.append(flow)
        self._grant(sender)

    def remove(self, flow: Inflow) -> None:
        self._senders[flow.send_pace].flows.remove(flow)

    def received(self, flow: Inflow, size_bytes: int) -> None:
        flow.owed_bytes -= min(size_bytes, flow.owed_bytes)
        self._senders[flow.send_pace].arrived_bytes += size_bytes

    def received_unasked(self, cost_bytes: int) -> None:
        self._unasked_bytes += cost_bytes

    def _peers(self) -> set[int]:
        return {flow.peer for sender in self._senders.values() for flow in sender.flows}

    def _tick(self, since_s: float) -> None:
        now_s = time.monotonic()
        self._unasked_bytes_s = _averaged(self._unasked_bytes_s, self._unasked_bytes / (now_s - since_s))
        self._unasked_bytes = 0
        for sender in self._senders.values():
            sender.measure(now_s - since_s)
        self._senders = {key: sender for key, sender in self._senders.items() if sender.idle_ticks < _FORGOTTEN_TICKS}
        active = [sender for sender in self._senders.values() if sender.unsent_bytes(self._tick_s)]
        shares = self._divide(active) if active else {}
        self._tell(shares)
        for sender in self._senders.values():
            sender.shares.append(shares.get(sender, 0.0))
            if sender in shares and sender.rate_bytes_s == math.inf:
                sender.rate_bytes_s = shares[sender]
            self._grant(sender)
        if self._senders:
            asyncio.get_running_loop().call_later(self._tick_s, self._tick, now_s)

    def _divide(self, senders: list[_Sender]) -> dict[_Sender, float]:
        link_bytes_s, flow = _FILL * self._bucket.speed * self._bucket.planned_bytes_s, senders[0].flows[0]
        left = max(link_bytes_s - self._unasked_bytes_s, link_bytes_s / 2) * flow.part_bytes / flow.part_cost_bytes
        least = _LEAST_PACE * left
        step = _GROWTH * left / len(senders) / 2 + flow.part_bytes / (_MEMORY_TICKS * self._tick_s)

        def limit(sender: _Sender) -> float:
            return min((1 + _GROWTH) * sender.rate_bytes_s + step, sender.unsent_bytes(self._tick_s) / self._tick_s)

        shares = {}
        for _, group in groupby(sorted(senders, key=lambda s: (s.urgency, limit(s))), key=lambda s: s.urgency):
            equals = list(group)
            for served, sender in enumerate(equals):
                shares[sender] = max(least, min(limit(sender), left / (len(equals) - served)))
                left -= shares[sender]
        return {sender: max(least, share + max(0, left) / len(senders)) for sender, share in shares.items()}

    def _tell(self, shares: dict[_Sender, float]) -> None:
        """Each message costs bytes, so small changes are made only as far as the sum of the paces needs them."""
        link_bytes_s = self._bucket.planned_bytes_s
        changes = {sender: share - sender.pace_bytes_s for sender, share in shares.items()}
        shortfall = sum(changes.values())
        for sender, change in sorted(changes.items(), key=lambda entry: -abs(entry[1])):
            is_notable = abs(change) > _NOTABLE_CHANGE * sender.pace_bytes_s
            if is_notable or (abs(shortfall) > _TOLERANCE * link_bytes_s and change * shortfall > 0):
                shortfall -= change
                sender.pace_bytes_s = shares[sender]
                sender.send_pace(math.ceil(sender.pace_bytes_s))

    def _grant(self, sender: _Sender) -> None:
        if not sender.shares[-1]:
            return
        flight_bytes = sender.pace_bytes_s * self._round_trip_s
        room_bytes = _AHEAD_ROUND_TRIPS * flight_bytes
        spare_bytes = max(_LEAST_GRANT_BYTES, _GRANT_ROUND_TRIPS * flight_bytes)
        for urgency in Urgency:
            flows = [flow for flow in sender.flows if flow.urgency == urgency]
            room_bytes -= sum(flow.owed_bytes for flow in flows)
            while room_bytes > 0 and (waiting := [flow for flow in flows if flow.ungranted_bytes]):
                room_bytes -= next_in_turn(waiting).grant(room_bytes + spare_bytes)


def _averaged(average: float, latest: float) -> float:
    return average + (latest - average) / _MEMORY_TICKS
