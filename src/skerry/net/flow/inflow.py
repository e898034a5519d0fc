"""What the two ways of scheduling a downlink have in common: see `downlink` and `shares`.

A peer offers its answer when it is ready, and sends only what is granted. An answer that is held for hours takes up
nothing meanwhile. Offering costs a round trip, so answers come unasked as long as all of those expected would fit the
link's queue.
"""

from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from skerry.formats.messages import Urgency
from skerry.net.flow.pacing import TokenBucket

_UNASKED_S = 0.25  # of the link
_FEWEST_SENDERS = 3


@dataclass(eq=False, slots=True)
class Inflow:
    """An answer that has been offered."""

    peer: int
    urgency: Urgency
    size_bytes: int
    part_bytes: int
    part_cost_bytes: int  # what a part takes of the downlink
    send_grant: Callable[[int], None]
    send_pace: Callable[[int], None]  # the same for all answers on one connection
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


def next_in_turn(flows: list[Inflow]) -> Inflow:
    """One peer's answers come in the order offered. Only a far smaller one overtakes: others often wait for it."""
    smallest = min(flows, key=lambda flow: flow.ungranted_bytes)
    return smallest if 2 * smallest.ungranted_bytes < flows[0].ungranted_bytes else flows[0]


class Scheduler(ABC):
    def __init__(self, rate_bytes_s: float) -> None:
        self._bucket = TokenBucket(rate_bytes_s)
        self._unasked_room_bytes = round(_UNASKED_S * rate_bytes_s)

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

    def observe(self, received_bytes_s: float, *, is_losing: bool) -> None:
        """With only a peer or two sending, the loss may well be on their own links."""
        self._bucket.observe(received_bytes_s, is_overrun=is_losing and len(self._peers()) >= _FEWEST_SENDERS)

    @abstractmethod
    def add(self, flow: Inflow) -> None: ...

    @abstractmethod
    def remove(self, flow: Inflow) -> None: ...

    @abstractmethod
    def received(self, flow: Inflow, size_bytes: int) -> None: ...

    @abstractmethod
    def received_unasked(self, cost_bytes: int) -> None: ...

    @abstractmethod
    def _peers(self) -> set[int]:
        """Those with an answer on offer."""
