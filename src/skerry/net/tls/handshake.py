"""From a bare socket to a peer that has proved who it is and agrees on the run.

    dialler                                  listener
    preamble, TLS hello     ------------>    checks the token (see `skerry.net.sockets.listener`)
    checks the certificate  <------------    TLS hello and certificate
    certificate, GREETING   ------------>    checks both
    checks it               <------------    GREETING

The listener greets back even when it will refuse, so that both ends can name the cause.
"""

import hmac
import ssl
from collections.abc import Iterable
from typing import NamedTuple

from msgspec.structs import replace

from skerry.budget.meter import Purpose
from skerry.formats.messages import OBSERVERS
from skerry.formats.plan import Plan
from skerry.net.addresses import AddressBook
from skerry.net.frames import Frame, Kind, Malformed
from skerry.net.sockets.kernel import Address
from skerry.net.sockets.listener import fleet_token
from skerry.net.sockets.steering import PREAMBLE, claim_of
from skerry.net.tls.generations import Generations
from skerry.net.tls.greeting import Greeting, Mismatch
from skerry.net.tls.identity import FIRST_GENERATION, OBSERVER_NAME, Identity, holder
from skerry.net.tls.stream import Stream

_UNKNOWN_AUTHORITY_ALERT = bytes([21, 3, 3, 0, 2, 2, 48])  # RFC 8446, section 6
_OTHER_FLEET = "it belongs to another fleet; provision both with the same authority"
_RETIRED = "its key was retired when its machine was replaced or left the roster; stop the old machine"


class PeerInfo(NamedTuple):
    process: int | None
    generation: int
    frames: list[Frame]  # that came right behind the greeting
    earlier_plan: str | None = None  # the digest of the earlier run that the peer is still in
    told: dict[int, int] | None = None  # the generations in our own greeting
    name: str | None = None  # that of a dialler's certificate


class Handshakes:
    """The methods raise `Mismatch`, `Malformed`, `OverBudget` or `OSError`."""

    def __init__(
        self,
        plan: Plan,
        index: int,
        identity: Identity,
        generations: Generations,
        addresses: AddressBook,
        listening: bool,
        only_looks: bool,
    ) -> None:
        self._addresses = addresses
        self._plan, self.index, self._identity, self._generations = plan, index, identity, generations
        self._greeting = Greeting.of(plan, listening=listening)
        replacements = identity.generations.get(identity.name, FIRST_GENERATION) - FIRST_GENERATION
        self._claim = claim_of(index, replacements, only_looks=only_looks)
        self.token = fleet_token(identity.knock_key)

    def name_of(self, peer: int) -> str:
        if peer in OBSERVERS:
            return OBSERVER_NAME
        return self._generations.names.get(peer, f"site number {peer}")

    async def dial(self, stream: Stream, peer: int, address: Address) -> PeerInfo:
        await stream.connect(address, PREAMBLE.pack(self.token, self._claim), Purpose.UPKEEP)
        name, generation = await _handshake(stream, self._identity.dialling, Purpose.UPKEEP, listening=False)
        if name != self.name_of(peer):
            raise Mismatch(f"{name} answers at its address; correct the roster, or give that machine its own bundle")
        if generation < self._generations.least(name):
            raise Mismatch(_RETIRED)
        self._generations.meet(name, generation)
        addresses = {} if self._greeting.process is None else self._addresses.to_tell(self.index)
        own = replace(self._greeting, generations=self._generations.by_index(), addresses=addresses)
        await stream.send(Frame(Kind.GREETING, Purpose.UPKEEP, body=own.encode()))
        greeting, frames = await _greeting(stream)
        return PeerInfo(self._hear(name, generation, own.check(greeting)), generation, frames, told=own.generations)

    async def read_preamble(self, stream: Stream) -> int:
        """Returns the dialler's claim."""
        token, peer = PREAMBLE.unpack(await stream.accept(PREAMBLE.size))
        if not hmac.compare_digest(token, self.token):
            await stream.send_raw(_UNKNOWN_AUTHORITY_ALERT, Purpose.STRANGERS)
            raise Mismatch(_OTHER_FLEET)
        return int(peer)

    async def accept(self, stream: Stream, peer: int, purpose: Purpose, earlier_plans: Iterable[str]) -> PeerInfo:
        name, generation = await _handshake(stream, self._identity.listening, purpose, listening=True)
        greeting, frames = await _greeting(stream)
        earlier_plan, own = self._greeting.for_earlier_run(greeting, earlier_plans) or (None, self._greeting)
        # A name that this run lacks has left only if it calls from an earlier run. It may be new in a later one.
        has_left = bool(earlier_plan) and name not in self._generations.names.values()
        retired = has_left or generation < self._generations.least(name)
        own = replace(own, retired=retired, generations={} if earlier_plan else self._generations.by_index())
        if name == self.name_of(peer) != OBSERVER_NAME and not retired and not earlier_plan:
            own = replace(own, addresses=self._addresses.latest_moves())
        elif peer >= len(self._plan.sites) and peer not in OBSERVERS and name not in self._generations.names.values():
            own = replace(own, holder="" if earlier_plan else self._generations.names.get(peer, ""))
        await stream.send(Frame(Kind.GREETING, purpose, body=own.encode()))
        stream.flush()
        if retired:
            raise Mismatch(_RETIRED)
        self._generations.meet(name, generation)
        theirs = own.check(greeting)
        if earlier_plan:  # the roster may have changed since, so its index says nothing
            return PeerInfo(None, generation, frames, earlier_plan, name=name)
        names = self._generations.names  # a new site brings its admission, and until then may ask nothing else
        is_new = peer >= len(self._plan.sites) and peer not in names and name not in names.values()
        if name != self.name_of(peer) and not is_new:
            raise Mismatch(f"its certificate is that of {name}; give that machine its own bundle")
        process = None if peer in (*OBSERVERS, self.index) else self._hear(name, generation, theirs)
        return PeerInfo(process, generation, frames, told=own.generations, name=name)

    def _hear(self, name: str, generation: int, theirs: Greeting) -> int | None:
        """Returns the peer's process. Its key may have been retired during the handshake."""
        if generation < self._generations.least(name):
            raise Mismatch(_RETIRED)
        if theirs.process is not None:
            self._generations.hear(theirs.generations)
            self._addresses.hear(theirs.addresses)
        return theirs.process


async def _handshake(stream: Stream, context: ssl.SSLContext, purpose: Purpose, *, listening: bool) -> tuple[str, int]:
    try:
        return holder(await stream.handshake(context, purpose, listening=listening))
    except ssl.SSLError as error:
        if isinstance(error, ssl.SSLCertVerificationError) or error.reason == "TLSV1_ALERT_UNKNOWN_CA":
            raise Mismatch(_OTHER_FLEET) from None
        raise Malformed(f"no TLS handshake of skerry's ({error.reason})") from None


async def _greeting(stream: Stream) -> tuple[bytes, list[Frame]]:
    while not (frames := list(await stream.receive())):
        pass
    if frames[0].kind != Kind.GREETING:
        raise Malformed(f"{frames[0].kind.name} before its greeting")
    return frames[0].body, frames[1:]
