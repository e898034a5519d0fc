"""What the two ends of a new connection tell each other first, and the reasons for going no further."""

import secrets
from collections.abc import Iterable
from contextlib import suppress
from typing import Self

import msgspec
from blake3 import blake3
from msgspec import Struct

from skerry.formats.plan import Plan
from skerry.net.addresses import Listing
from skerry.net.frames import Malformed

WIRE_VERSION = 14
_DIGEST_BYTES = 8
OTHER_RUN = ", as when one has moved on to a later run; give both bundles from one `provision`"


class Mismatch(Exception):
    """The peer may not take part in this run. The message names the cause and the fix."""


class OwnKeyRetired(Mismatch):
    pass


class _Versioned(Struct, array_like=True):
    version: int


class Greeting(Struct, frozen=True, array_like=True):
    version: int  # first, in every wire version
    model: bytes
    plan: bytes
    process: int | None  # drawn at each start; None from a visitor, which makes calls but takes none
    retired: bool = False  # the receiver's key has been replaced
    generations: dict[int, int] = {}  # of the machines that the sender knows to be replaced, by index
    addresses: dict[int, Listing] = {}  # of the sender, and of the sites that it knows to have moved
    holder: str = ""  # another site, which was admitted under the index that the receiver has claimed

    @classmethod
    def of(cls, plan: Plan, *, listening: bool) -> Self:
        model = blake3(msgspec.json.encode((plan.layout, plan.initial_digest))).digest(_DIGEST_BYTES)
        process = secrets.randbits(63) if listening else None
        return cls(WIRE_VERSION, model, bytes.fromhex(plan.digest)[:_DIGEST_BYTES], process)

    def encode(self) -> bytes:
        return msgspec.msgpack.encode(msgspec.structs.astuple(self)[: None if self.holder else -1])

    def for_earlier_run(self, body: bytes, plans: Iterable[str]) -> "tuple[str, Greeting] | None":
        """If the peer's greeting is for one of these plans: that plan's digest, and a greeting that agrees with it."""
        with suppress(msgspec.DecodeError, RecursionError):  # `check` names the cause
            theirs = msgspec.msgpack.decode(body, type=Greeting)
            for plan in plans:
                if bytes.fromhex(plan)[:_DIGEST_BYTES] == theirs.plan != self.plan:
                    return plan, msgspec.structs.replace(self, model=theirs.model, plan=theirs.plan)
        return None

    def check(self, body: bytes) -> "Greeting":
        """Decode the peer's greeting, and raise `Mismatch` unless it agrees with ours."""
        try:
            version = msgspec.msgpack.decode(body, type=_Versioned).version
            if version != self.version:
                raise Mismatch(
                    f"it speaks wire version {version}, and this site {self.version}; "
                    "install the same release of skerry on both"
                )
            theirs = msgspec.msgpack.decode(body, type=Greeting)
        except (msgspec.DecodeError, RecursionError) as error:
            raise Malformed(f"a greeting that cannot be read ({error})") from None
        if theirs.retired:
            raise OwnKeyRetired(
                "this site's key was retired when its machine was replaced or left the roster; use its newest bundle. "
                "If this is it, authority/ is from an older backup: `provision --replace` this machine again"
            )
        if theirs.holder and theirs.plan == self.plan:
            raise OwnKeyRetired(
                f"{theirs.holder} was admitted in this site's place, so authority/ is from a backup. Put its row "
                "back, provision where the sites can be reached, and start this site from its new bundle alone"
            )
        if theirs.model != self.model:
            raise Mismatch(f"it has another model or other initial weights{OTHER_RUN}")
        if theirs.plan != self.plan:
            raise Mismatch(f"it has another plan{OTHER_RUN}")
        return theirs
