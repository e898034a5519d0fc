"""Dialling a peer afresh at its request, which shows its `doctor` whether that peer can accept connections."""

import msgspec

from skerry.budget.meter import Meter, OverBudget, Purpose
from skerry.daemon.inspection import PULSE
from skerry.fleet.bundle import Bundle
from skerry.formats.messages import Inspect
from skerry.net.tcp import TcpTransport
from skerry.net.tls.identity import Identity
from skerry.net.transport import Parcel, Refusal, Unreachable

CALL_BACK = Inspect("call_back")


async def call_back(bundle: Bundle, meter: Meter, peer: int) -> bytes:
    """Returns why the call failed, or nothing. A transport of its own avoids the peer's connection."""
    identity = Identity.load(bundle.identity_dir)
    transport = TcpTransport(bundle.plan, bundle.index, bundle.addresses, identity, lambda *_, **__: None, listen=False)
    await transport.start(meter, refuse)
    try:
        request = Parcel(msgspec.msgpack.encode(PULSE), Purpose.UPKEEP)
        await transport.call(peer, request, patience_s=bundle.plan.link.patience_s)
    except Unreachable as error:
        return str(error).removeprefix(f"{bundle.plan.sites[peer].name}: ").encode()
    except OverBudget as error:
        raise Refusal(str(error)) from error
    finally:
        await transport.close()
    return b""


async def refuse(peer: int, request: bytes) -> Parcel:
    raise Refusal("a visitor answers no questions")
