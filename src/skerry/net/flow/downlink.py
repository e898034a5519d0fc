"""Keeping many peers' answers from flooding a downlink.

A thin link's queue holds a few dozen packets. Thirty TCP flows overrun it even at their smallest windows, and each lost
packet is paid for twice. So the receiver schedules, as in Homa (Montazeri et al., 2018). A peer offers its answer when
it is ready, and sends only what is granted. Offering costs a round trip, so answers come unasked as long as all of
those expected would fit the link's queue.

Grants go out at the downlink's rate, each to the most urgent answer, and among those to the peer that owes the least,
so a busy or slow peer gets fewer. What peers owe may all arrive at once, so it is kept within a window. While that is
full, a peer that owes nothing still gets one grant at a time, and so is never held up by the others. A peer's debts
count for each urgency apart, since it pays the urgent ones first.

Among peers that owe as little, a site finishes one answer before it begins the next, going round the fleet from its own
place. So in an exchange of all with all, sites favour different senders, and a few brisk flows do the work of thirty
thin ones, which lose more packets and draw more acknowledgements. Only a keeper takes its few sources in turns, because
its fellows wait for what it relays.

Thirty single grants are more than the link holds, and their senders may all fall idle at the same moment. Lost
packets then come again on top of what is newly granted, and the flood would never end. So while packets are being lost
all debts together must fit the link's queue, and a transfer that can wait never gets a grant beyond the window.

On a long link a round trip's worth is always owed, many times what the queue holds. So there a sender spreads what it
owes over a round trip, and the senders' rates add up to that of the grants.
"""

import asyncio
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from operator import itemgetter

from skerry.formats.messages import Urgency
from skerry.net.flow.pacing import TokenBucket
from skerry.net.packets import is_long

# Amounts, in seconds of the link. The windows hold a round trip more.
_WINDOW_S = 1.5
_PEER_WINDOW_S = 0.5
_LOSING_WINDOW_S = 0.35
_GRANT_S = 0.04
_UNASKED_S = 0.25

_LEAST_GRANT_BYTES = 9_000  # a grant and its acknowledgement cost 1.5% of this
_FEWEST_SENDERS = 3
_STALE_S = 3.0  # a peer that has been silent for a round trip and this much no longer takes up the window


@dataclass(eq=False, slots=True)
class Inflow:
    """An answer that has been offered."""

    peer: int
    urgency: Urgency
    size_bytes: int
    part_bytes: int
    part_cost_bytes: int  # what a part takes of the downlink
    send_grant: Callable[[int], None]
    granted_bytes: int = 0
    owed_bytes: int = 0  # granted, and not yet received
    moved_s: float = 0.0
    lap: int = 0  # each answer of a peer is one lap behind the one before

    @property
    def ungranted_bytes(self) -> int:
        return self.size_bytes - self.granted_bytes

    def grant(self, about_bytes: float) -> int:
        """In whole parts, and leaving no crumb at the end. Returns how much it was."""
        size_bytes = max(1, round(about_bytes / self.part_bytes)) * self.part_bytes
        if self.ungranted_bytes < 1.5 * size_bytes:
            size_bytes = self.ungranted_bytes
        self.granted_bytes += size_bytes
        self.owed_bytes += size_bytes
        self.send_grant(self.granted_bytes)
        return size_bytes


def _next_in_turn(flows: list[Inflow]) -> Inflow:
    """One peer's answers come in the order offered. Only a far smaller one overtakes: others often wait for it."""
    smallest = min(flows, key=lambda flow: flow.ungranted_bytes)
    return smallest if 2 * smallest.ungranted_bytes < flows[0].ungranted_bytes else flows[0]


class Downlink:
    def __init__(self, rate_bytes_s: float, round_trip_s: float, site: int) -> None:
        self._bucket = TokenBucket(rate_bytes_s)
        self._unasked_room_bytes = round(_UNASKED_S * rate_bytes_s)
        self._site = site
        self._grant_bytes = max(_LEAST_GRANT_BYTES, _GRANT_S * rate_bytes_s)
        round_trip_s *= 2 if is_long(rate_bytes_s, round_trip_s) else 1  # until a grant is paid
        self._window_bytes = (round_trip_s + _WINDOW_S) * rate_bytes_s
        self._losing_window_bytes = (round_trip_s + _LOSING_WINDOW_S) * rate_bytes_s
        self._peer_window_bytes = (round_trip_s + _PEER_WINDOW_S) * rate_bytes_s
        self._stale_s = round_trip_s + _STALE_S
        self._flows: list[dict[int, list[Inflow]]] = [{} for _ in Urgency]  # by peer, the one served longest ago first
        self._owed_bytes = 0
        self._is_losing = False
        self._timer: asyncio.Handle | None = None

    @contextmanager
    def expecting(self, size_bytes: int) -> Iterator[bool]:
        """Yields whether an answer of this size must be offered first."""
        must_offer = size_bytes > self._unasked_room_bytes
        taken_bytes = 0 if must_offer else size_bytes
        self._unasked_room_bytes -= taken_bytes
        try:
            yield must_offer
        finally:
            self._unasked_room_bytes += taken_bytes

    def add(self, flow: Inflow) -> None:
        by_peer = self._flows[flow.urgency]
        if flow.peer in by_peer:
            flow.lap = by_peer[flow.peer][-1].lap + 1
        else:
            flow.lap = min((flows[0].lap for flows in by_peer.values()), default=0)
        by_peer.setdefault(flow.peer, []).append(flow)
        self._grant_soon()

    def remove(self, flow: Inflow) -> None:
        self._owe(flow, -flow.owed_bytes)
        by_peer = self._flows[flow.urgency]
        by_peer[flow.peer].remove(flow)
        if not by_peer[flow.peer]:
            del by_peer[flow.peer]
        self._grant_soon()

    def received(self, flow: Inflow, size_bytes: int) -> None:
        self._owe(flow, -min(size_bytes, flow.owed_bytes))
        flow.moved_s = time.monotonic()
        self._grant_soon()

    def received_unasked(self, cost_bytes: int) -> None:
        self._bucket.debit(cost_bytes)

    def observe(self, received_bytes_s: float, *, is_losing: bool) -> None:
        """With only a peer or two sending, the loss may well be on their own links."""
        senders = {peer for by_peer in self._flows for peer in by_peer}
        self._bucket.observe(received_bytes_s, is_overrun=is_losing and len(senders) >= _FEWEST_SENDERS)
        was_losing, self._is_losing = self._is_losing, is_losing
        if was_losing:
            self._grant_soon()

    def _owe(self, flow: Inflow, change_bytes: int) -> None:
        flow.owed_bytes += change_bytes
        self._owed_bytes += change_bytes

    def _grant_soon(self) -> None:
        if self._timer is None:
            self._timer = asyncio.get_running_loop().call_later(max(0, self._bucket.delay_s()), self._grant)

    def _grant(self) -> None:
        self._timer = None
        if flow := self._choose():
            if not flow.owed_bytes:
                flow.moved_s = time.monotonic()
            size_bytes = flow.grant(self._bucket.speed * self._grant_bytes)
            self._owed_bytes += size_bytes
            self._bucket.debit(size_bytes * flow.part_cost_bytes // flow.part_bytes)
            by_peer = self._flows[flow.urgency]
            by_peer[flow.peer] = by_peer.pop(flow.peer)
            self._grant_soon()

    def _choose(self) -> Inflow | None:
        speed, stale_s = self._bucket.speed, time.monotonic() - self._stale_s
        if self._is_losing and self._owed_bytes >= speed * self._losing_window_bytes:
            return None
        window_bytes = speed * self._window_bytes
        is_overdrawn = self._owed_bytes >= window_bytes
        for by_peer in self._flows[: Urgency.RESTORING if is_overdrawn else None]:
            candidates = []
            for flows in by_peer.values():
                owed_bytes = sum([flow.owed_bytes for flow in flows])
                if owed_bytes and all(flow.moved_s < stale_s for flow in flows if flow.owed_bytes):
                    continue
                window_bytes -= owed_bytes
                waiting = [flow for flow in flows if flow.ungranted_bytes]
                if waiting and owed_bytes < self._peer_window_bytes:
                    candidates.append(((owed_bytes, *self._place(waiting[0])), waiting))
            if candidates:
                (least_bytes, *_), chosen = min(candidates, key=itemgetter(0))
                if window_bytes > 0 or not least_bytes:
                    return _next_in_turn(chosen)
        return None

    def _place(self, flow: Inflow) -> tuple[int, ...]:
        return () if flow.urgency is Urgency.KEEPING else (flow.lap, flow.peer < self._site, flow.peer)
