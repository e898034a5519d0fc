"""When sites gossip, with whom, and how much they say. Every site derives the same answers from the plan."""

import math
import random
from collections.abc import Sequence

from skerry.formats.gossip import GossipPlan, Method
from skerry.formats.layout import Layout
from skerry.formats.plan import Plan

MESSAGES = 2  # that each side sends in one exchange
MESSAGE_BYTES = 130  # framing, TLS, and the headers of a message's last packet
SEGMENT_BYTES = 1448
SEGMENT_HEADER_BYTES = 52
PACKETS_A_SEGMENT = 2  # the segment and, at worst, an acknowledgement of the peer's
HEADER_BYTES = 256  # room in a turn for what is not weights

MOST_ROUNDS = 1024
STEPS_A_ROUND = 4
LEAST_ROUND_BYTES = 4000  # below this, headers and scales take too large a share
LEAST_ROUND_S = 0.25  # for the arithmetic, and for waiting on the end of a step
ACROSS_EVERY = 3  # in one round out of this many, sites meet their counterparts in another cell
CATCH_UP_PARTS = 8  # a site that is behind fetches the model in this many parts, each from any peer

DEFAULT_STEPS = 2048


def plan_gossip(
    layout: Layout,
    method: Method,
    allowance_bytes: int,
    *,
    training_s: float,
    steps: int | None,
    round_trip_s: float,
    up_bytes_s: float,
    packet_overhead_bytes: int = 0,
) -> GossipPlan:
    """The best schedule whose `gossip_bytes` fit in the allowance, and whose exchanges fit in the training time."""
    values = sum(tensor.size for tensor in layout.tensors if tensor.trainable)
    allowance_bytes = min(allowance_bytes, int(training_s * up_bytes_s / 3))  # the two sides take turns
    payload_share = 1 / _wire_share(packet_overhead_bytes)
    fixed_bytes = _fixed_bytes(packet_overhead_bytes)
    talking_s = 2 * allowance_bytes / up_bytes_s
    in_time = int((training_s - talking_s) / (MESSAGES * round_trip_s + LEAST_ROUND_S))
    rounds = min(MOST_ROUNDS, in_time, (steps or MOST_ROUNDS * STEPS_A_ROUND) // STEPS_A_ROUND)

    least_bytes = 4 * values + HEADER_BYTES if method == "whole" else min(LEAST_ROUND_BYTES, values + 4 * HEADER_BYTES)
    rounds = min(rounds, int(allowance_bytes / (least_bytes / payload_share + fixed_bytes)))
    if method == "none" or rounds < 1 or not values:
        return GossipPlan()
    affordable_bytes = int((allowance_bytes / rounds - fixed_bytes) * payload_share)
    round_bytes = least_bytes if method == "whole" else min(affordable_bytes, values + 4 * HEADER_BYTES)
    return GossipPlan(method, rounds, round_bytes, max(2 * round_bytes, values // CATCH_UP_PARTS) + 4 * HEADER_BYTES)


def gossip_bytes(gossip: GossipPlan, packet_overhead_bytes: int = 0) -> int:
    """What one site's gossip costs on the wire if it misses no round."""
    each_bytes = gossip.round_bytes * _wire_share(packet_overhead_bytes) + _fixed_bytes(packet_overhead_bytes)
    return math.floor(gossip.rounds * each_bytes)


def round_progress(gossip: GossipPlan, round: int) -> float:
    """The share of the training time after which this round begins. Rounds count from 0."""
    return (round + 1) / (gossip.rounds + 1)


def partner(plan: Plan, round: int, site: int) -> int | None:
    """The neighbour that this site meets in this round, and that meets it. An odd site out has none."""
    return partner_in(plan.cells, plan.seed, round, site)


def partner_in(cells: Sequence[Sequence[int]], seed: int, round: int, site: int) -> int | None:
    cell = next(index for index, members in enumerate(cells) if site in members)
    free = cells[cell]
    if round % ACROSS_EVERY == 0:
        other = _match(range(len(cells)), cell, f"{seed} {round}")
        if other is not None:
            if free.index(site) < len(cells[other]):
                return cells[other][free.index(site)]
            free = free[len(cells[other]) :]
    return _match(free, site, f"{seed} {round} {cell}")


def leads(round: int, site: int, peer: int) -> bool:
    """Whether this site opens the exchange. The two roles send different amounts, so they alternate."""
    return (site < peer) == (round % 2 == 0)


def _match(members: Sequence[int], member: int, seed: str) -> int | None:
    order = random.Random(seed).sample(members, len(members))
    place = order.index(member) ^ 1
    return order[place] if place < len(order) else None


def _wire_share(packet_overhead_bytes: int) -> float:
    return 1 + PACKETS_A_SEGMENT * (SEGMENT_HEADER_BYTES + packet_overhead_bytes) / SEGMENT_BYTES


def _fixed_bytes(packet_overhead_bytes: int) -> int:
    return MESSAGES * (MESSAGE_BYTES + packet_overhead_bytes)
