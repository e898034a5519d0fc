"""A site's last checkpoint for `fetch --snapshot`, rounded as finely as the observer's allowance pays for."""

import asyncio
import bisect
import math

import msgspec
from msgspec import Struct

from skerry.budget.ledger import Ledger
from skerry.budget.meter import Purpose
from skerry.daemon.checkpoints import Checkpoints
from skerry.daemon.folder import StateFolder
from skerry.fleet.bundle import Bundle
from skerry.fleet.units import format_bytes
from skerry.formats.layout import Layout
from skerry.formats.plan import Plan
from skerry.net.packets import Packets
from skerry.net.path_mtu import LEAST_IPV6_MSS
from skerry.net.transport import Refusal
from skerry.tensors.codec import Codec
from skerry.tensors.fidelity import Unfit
from skerry.tensors.sizes import Sizes
from skerry.tensors.state import State

BITS = [quarters / 4 for quarters in range(6, 33)]  # from 1.5, below which the model would mislead, to 8
ROOM_SHARE = 0.85  # of what is left of the allowance; the rest is for resent packets and for `status`
VALUES_A_PIECE = 65536


class RoundedModel(Struct, frozen=True, array_like=True):
    steps: int
    bits: float
    pieces: list[bytes]

    def decode(self, layout: Layout, initial: State) -> State:
        return assembled(Codec(layout, self.bits, len(self.pieces)), self.pieces, initial)


def assembled(codec: Codec, pieces: list[bytes], initial: State) -> State:
    totals = [codec.add_sums(i, [codec.add_parts(i, [piece], [1])], 1) for i, piece in enumerate(pieces)]
    return codec.assemble(totals, 1, initial)


async def rounded_model(bundle: Bundle, ledger: Ledger) -> bytes:
    """Raises `Refusal`, with the reason."""
    return await asyncio.to_thread(round_checkpoint, bundle, affordable_bits(bundle.plan, ledger))


def affordable_bits(plan: Plan, ledger: Ledger) -> float:
    packets = Packets(plan.link.packet_overhead_bytes, segment_bytes=LEAST_IPV6_MSS)

    def cost_bytes(bits: float) -> int:
        return round(packets.sent_bytes(Sizes(plan.layout, bits, _pieces(plan)).contribution_bytes) / ROOM_SHARE)

    def is_too_much(bits: float) -> bool:
        amount = cost_bytes(bits)
        return not (ledger.affords(amount, Purpose.OBSERVER, bulk=True) and ledger.spares(amount, Purpose.OBSERVER))

    count = bisect.bisect(BITS, False, key=is_too_much)
    if not count:
        raise Refusal(f"less is left of the observer's allowance than the {format_bytes(cost_bytes(BITS[0]))} it takes")
    return BITS[count - 1]


def round_checkpoint(bundle: Bundle, bits: float) -> bytes:
    plan, checkpoint = bundle.plan, Checkpoints.of(bundle).last(weights_only=True, gives_up=True)
    initial = StateFolder(bundle.state_dir).initial_weights(plan)
    if checkpoint is None or initial is None or checkpoint.label.behind or not checkpoint.label.steps:
        raise Refusal("it has no checkpoint of the fleet's model yet")
    if checkpoint.label.refused:
        raise Refusal(f"it shares no weights: {checkpoint.label.refused}")
    try:
        encoded = Codec(plan.layout, bits, _pieces(plan)).encode(checkpoint.weights, initial, 1, 1, plan.seed)
    except Unfit as error:
        raise Refusal(str(error)) from error
    return msgspec.msgpack.encode(RoundedModel(checkpoint.label.steps, bits, encoded))


def _pieces(plan: Plan) -> int:
    return math.ceil(plan.layout.size / VALUES_A_PIECE)
