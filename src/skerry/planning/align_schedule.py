"""What the align stage's sums cost on the wire and in time, and the largest stage that fits an allowance of both."""

import bisect
import math

from msgspec.structs import replace

from skerry.formats.align import AlignPlan, SumSize
from skerry.formats.plan import AlignSchedule
from skerry.merge.align.pacing import SPARE_ROUNDS
from skerry.merge.align.tree import SUBSTITUTES, fan_in
from skerry.net.packets import SEGMENT_BYTES
from skerry.planning.align import plan_align
from skerry.planning.costs import Costs
from skerry.planning.request import PlanRequest

PACKETS_A_SLICE = 8, 4, 2, 1
FEWER_SLICES_WORTH = 1.1  # in time
SPARE_BYTES = 20  # in a slice's last packet, for naming absent sites
MESSAGE_BYTES = 80  # a slice's name and counts, its frame and its TLS record
UNEVEN_SHARE = 0.03  # by which a site's relaying may pass the mean
PASS_WORK_S, PASS_WORK_S_A_VALUE = 0.02, 2e-8  # a guess at a processor's time for one gradient and one step
TIME_SLACK = 3.0  # the stage may take this many times its forecast
SHORT_RUN_SHARE, SHORT_RUN_S = 0.3, 1800.0  # a short run is bound by processors, whose speed no plan knows
MOST_TIME_SHARE = 0.45  # of the time before the commit
BUSY_SHARE = 0.7  # of the stage's time, at most, is planned to be used


def sum_bytes(size: SumSize, costs: Costs) -> int:
    """What one sum costs the mean site. A tree has one edge fewer than it has sites."""
    packets = costs.packets
    messages = (amount // size.slices + MESSAGE_BYTES for amount in (size.addend_bytes, size.total_bytes))
    each_bytes = sum(
        packets.sent_bytes(amount) + packets.ack_bytes(amount, costs.acks_a_segment) for amount in messages
    )
    return round(size.slices * each_bytes * (1 - 1 / costs.sites))


def stage_bytes(sums: AlignPlan, costs: Costs) -> int:
    return sum_bytes(sums.preview, costs) + sums.passes * sum_bytes(sums.each_pass, costs)


def sum_hops(size: SumSize, costs: Costs) -> list[int]:
    """The number of children at each level of a slice's tree."""
    width, levels = fan_in(size.slices), []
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
    return slices_in_turn * sum_bytes(size, costs) / size.slices / costs.rate_bytes_s + len(levels) * costs.round_trip_s


def floor_of(schedule: AlignSchedule, costs: Costs) -> float:
    """The least that the stage can take: a site's bytes, and the hops that must follow each other.

    Gradients must too, but no plan knows how long they take.
    """
    sums = schedule.sums
    hops_s = len(sum_hops(sums.each_pass, costs)) * costs.round_trip_s
    return stage_bytes(sums, costs) / costs.rate_bytes_s + (sums.passes + 1) * hops_s


def schedule_align(
    request: PlanRequest, costs: Costs, allowance_bytes: int, before_commit_s: float, moved_values: int | None
) -> AlignSchedule | None:
    """None if the bytes or the time are too few for aligning to be of use."""
    layout = request.layout
    most_s, work_s = MOST_TIME_SHARE * before_commit_s, PASS_WORK_S + PASS_WORK_S_A_VALUE * layout.size
    most_passes = int(BUSY_SHARE**2 * most_s / (sum_s(SumSize(1, 0, 0), costs) + work_s))
    most_passes = min(most_passes, request.most_passes or most_passes)

    def schedule(payload_bytes: int) -> AlignSchedule | None:
        sums = plan_align(layout, payload_bytes, most_passes, moved_values=moved_values)
        if sums is None:
            return None
        sums = replace(sums, preview=_sliced(sums.preview, costs), each_pass=_sliced(sums.each_pass, costs))
        preview_s, pass_s = sum_s(sums.preview, costs) + 4 * work_s, sum_s(sums.each_pass, costs) + work_s
        pass_bytes = sum_bytes(sums.each_pass, costs)
        expected_s = preview_s + sums.passes * pass_s
        duration_s = min(most_s, max(TIME_SLACK * expected_s, min(SHORT_RUN_SHARE * before_commit_s, SHORT_RUN_S)))
        return AlignSchedule(
            sums=sums,
            allowance_bytes=round(stage_bytes(sums, costs) * (1 + UNEVEN_SHARE) + 2 * SPARE_ROUNDS * pass_bytes),
            pass_bytes=pass_bytes,
            duration_s=duration_s,
            preview_s=preview_s,
            pass_s=pass_s,
            gradient_s=min(work_s + BUSY_SHARE * (duration_s - expected_s) / sums.passes, max(1.0, pass_s)),
        )

    def is_too_large(payload_bytes: int) -> bool:
        found = schedule(payload_bytes)
        return found is not None and (found.allowance_bytes > allowance_bytes or found.expected_s > BUSY_SHARE * most_s)

    payloads = range(0, max(0, allowance_bytes), max(1, allowance_bytes // 1024))
    fitting = bisect.bisect_left(payloads, True, key=is_too_large)
    return schedule(payloads[fitting - 1]) if fitting else None


def _sliced(size: SumSize, costs: Costs) -> SumSize:
    """Each slice fills whole packets. More slices climb their trees sooner, but cost more headers and processing."""
    rooms = (packets * SEGMENT_BYTES - MESSAGE_BYTES - SPARE_BYTES for packets in PACKETS_A_SLICE)
    seats = costs.columns  # past one slice each, all seats relay equally many, of two packets or more
    most = min(max(seats, size.total_bytes // (2 * SEGMENT_BYTES)), SUBSTITUTES * seats)
    counts = [min(math.ceil(size.total_bytes / room), most) or 1 for room in rooms]
    cuts = [replace(size, slices=count if count < seats else seats * round(count / seats)) for count in counts]

    def troubled_s(cut: SumSize) -> float:
        """When a site has died, and another relays its slice as well."""
        return sum_s(cut, costs) + sum_hops(cut, costs)[0] * sum_bytes(cut, costs) / cut.slices / costs.rate_bytes_s

    return next(cut for cut in cuts if troubled_s(cut) <= FEWER_SLICES_WORTH * troubled_s(cuts[-1]))
