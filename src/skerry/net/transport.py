"""What the protocols need of a network: calls between sites. TCP provides it, and so does the simulator."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Protocol

from skerry.budget.meter import Meter, Purpose
from skerry.formats.messages import Urgency
from skerry.formats.orders import Admit
from skerry.net.patience import Patience


class Unreachable(Exception):
    """A call got no answer. The peer may or may not have handled it."""


class Interrupted(Unreachable):
    """The connection broke while the answer was arriving. The peer is probably still there."""


class Replaced(Unreachable):
    """The peer says that another machine has taken this one's place."""


class Refusal(Exception):
    """Raised by a handler that will not answer. The caller gets `Unreachable`, with this message."""


@dataclass(frozen=True, slots=True)
class Parcel:
    """A request or an answer. Control parcels go first; the most urgent bulk ones share the rest of the link."""

    payload: bytes
    purpose: Purpose
    bulk: bool = False
    urgency: Urgency = Urgency.KEEPING  # a request's also ranks its answer on the caller's downlink


Handler = Callable[[int, bytes], Awaitable[Parcel]]  # takes the caller's proven index and its request


class Transport(Protocol):
    patience: Patience  # the transport tells it of this site's own lag, and callers tell it of their peers'

    async def start(self, meter: Meter, handler: Handler) -> None:
        """Listen. Each request is handled in a task of its own, which is cancelled if its caller goes away."""

    async def call(
        self, peer: int, request: Parcel, *, patience_s: float, expect_bytes: int = 0, arrived: bytearray | None = None
    ) -> bytes:
        """Dial `peer` if need be, send one request and return its answer.

        Only a request whose connection was stuck may be sent twice, and never one of gossip.

        Raises `Unreachable` if the connection fails or the peer makes no progress for `patience_s`, plus whatever
        measured delays add to the plan's patience. Raises `OverBudget` if our own meter refuses. Cancelling the call
        stops the peer's answer. `expect_bytes` is the likely size of a bulk answer, so that concurrent answers can be
        kept from flooding our downlink. If the call fails or is cancelled, `arrived` holds the start of the answer.
        """

    def quiet_s(self, peer: int) -> float:
        """For how long no bytes have come from `peer`. It is infinite without a connection."""

    def admit(self, admission: Admit) -> None:
        """Learn the name and the address of a site that the bundle does not have."""

    def is_paused(self, peer: int) -> bool:
        """Whether this site would not dial `peer` now, because its dials kept failing or their connections breaking."""

    def is_slow(self, share: float = 0.5) -> bool:
        """Whether this site's own link lately carried less than this share, at most half, of its planned rate."""

    async def close(self) -> None: ...
