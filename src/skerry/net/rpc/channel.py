"""What the calling and the answering half of a connection share: its stream, its tasks and the site's settings."""

import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from skerry.budget.meter import OverBudget, Purpose
from skerry.formats.plan import OBSERVER
from skerry.net.flow.downlink import Downlink
from skerry.net.flow.pacing import Priority
from skerry.net.frames import Frame, Kind
from skerry.net.patience import Patience
from skerry.net.rpc.tasks import Tasks
from skerry.net.tls.stream import Stream
from skerry.net.transport import Handler, Parcel
from skerry.waiting import Signal

MOST_REASON_BYTES = 300
_QUIET_PATIENCES = 0.3  # the rest is for the probe to arrive, even if it is lost at first


@dataclass(frozen=True, slots=True)
class CallSettings:
    """What all of a site's connections have in common."""

    handler: Handler
    downlink: Downlink
    most_payload_bytes: int
    patience: Patience
    hear_of_keys: Callable[[dict[int, int]], None]


class Channel:
    def __init__(self, stream: Stream, peer: int, settings: CallSettings) -> None:
        self.stream, self.peer, self.settings = stream, peer, settings
        self.tasks = Tasks(ConnectionError)  # a failed stream is reported by whoever reads it
        self.call_ended = Signal()

    def notify(self, kind: Kind, number: int = 0, body: bytes = b"") -> None:
        """If there is no budget even for this, closing the connection tells the peer instead."""
        purpose = Purpose.OBSERVER if self.peer == OBSERVER else Purpose.UPKEEP

        async def send() -> None:
            try:
                await self.stream.send(Frame(kind, purpose, number, body))
            except OverBudget:
                self.stream.close("this site's budget is spent")

        self.tasks.spawn(send())

    def priority(self, parcel: Parcel, *, granted: bool = False) -> Priority | None:
        return Priority(parcel.urgency, self._keepalive, granted) if parcel.bulk else None

    def _keepalive(self) -> None:
        """While more urgent transfers keep this one from the link, an occasional probe shows that the site is up."""
        if time.monotonic() - self.stream.wrote_s > _QUIET_PATIENCES * self.settings.patience.planned_s:
            self.stream.wrote_s = time.monotonic()
            self.notify(Kind.PROBE)


def cut(kind: Kind, number: int, parcel: Parcel, part_bytes: int) -> Iterator[Frame]:
    payload = parcel.payload
    for start in range(0, len(payload) or 1, part_bytes):
        end = start + part_bytes
        yield Frame(kind, parcel.purpose, number, payload[start:end], more=end < len(payload))
