"""What one pass of aligning costs on the wire and in time, and how its sum is best cut into slices."""

import math

from msgspec.structs import replace

from skerry.formats.align import SumSize
from skerry.merge.align.turns.tree import SUBSTITUTES
from skerry.net.packets import SEGMENT_BYTES
from skerry.planning.costs import Costs

PACKETS_A_SLICE = 8, 4, 2, 1
LEAST_FAN_IN = 6  # a narrower tree would spend more time on hops than it saves on bytes
FEWER_SLICES_WORTH = 1.1  # in time
SPARE_BYTES = 20  # in a slice's last packet, for naming absent sites
CALL_S = 0.002  # of a daemon's processor, for one child's addend and the answer
MESSAGE_BYTES = 80  # a slice's name and counts, its frame and its TLS record


def sum_bytes(size: SumSize, costs: Costs) -> int:
    """What one sum costs the mean site. A tree has one edge fewer than it has sites."""
    packets = costs.packets
    messages = (amount // size.slices + MESSAGE_BYTES for amount in (size.addend_bytes, size.total_bytes))
    each_bytes = sum(
        packets.sent_bytes(amount) + packets.ack_bytes(amount, costs.acks_a_segment) for amount in messages
    )
    return round(size.slices * each_bytes * (1 - 1 / costs.sites))


def sum_hops(size: SumSize, costs: Costs) -> list[int]:
    """The number of children at each level of a slice's tree."""
    width, levels = size.fan_in, []
    for nodes in (costs.members, costs.cells):
        below, reach = nodes - 1, 1
        while below > 0:
            levels.append(min(width, math.ceil(below / reach)))
            reach *= width
            below -= reach
    return levels


def sum_s(size: SumSize, costs: Costs) -> float:
    """Each level receives its children's addends, and later sends each of them the total."""
    levels = sum_hops(size, costs)
    slices_in_turn = max(sum(levels), size.slices)
    return slices_in_turn * _slice_s(size, costs) + len(levels) * costs.round_trip_s


def sliced(size: SumSize, costs: Costs) -> SumSize:
    """Each slice fills whole packets. More slices climb their trees sooner, but cost more headers and processing."""
    rooms = (packets * SEGMENT_BYTES - MESSAGE_BYTES - SPARE_BYTES for packets in PACKETS_A_SLICE)
    seats = costs.columns  # past one slice each, all seats relay equally many, of two packets or more
    most = min(max(seats, size.total_bytes // (2 * SEGMENT_BYTES)), SUBSTITUTES * seats)
    counts = [min(math.ceil(size.total_bytes / room), most) or 1 for room in rooms]
    cuts = [replace(size, slices=count if count < seats else seats * round(count / seats)) for count in counts]
    stars = [replace(cut, fan_in=max(cut.slices, costs.members)) for cut in cuts]
    trees = [replace(cut, fan_in=max(cut.slices, LEAST_FAN_IN)) for cut in cuts]

    def troubled_s(cut: SumSize) -> float:
        """When a site has died, and another relays its slice as well."""
        return sum_s(cut, costs) + sum_hops(cut, costs)[0] * _slice_s(cut, costs)

    cuts = [cut for pair in zip(stars, trees, strict=True) for cut in pair]
    return next(cut for cut in cuts if troubled_s(cut) <= FEWER_SLICES_WORTH * min(map(troubled_s, cuts[-2:])))


def _slice_s(size: SumSize, costs: Costs) -> float:
    """What one child takes of its parent's link, or of its processor if the link is fast."""
    return max(sum_bytes(size, costs) / size.slices / costs.rate_bytes_s, CALL_S)
