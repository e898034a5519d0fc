"""When sites gossip, with whom, and how much they say. Every site derives the same answers from the plan."""

import math
import random
from collections.abc import Sequence

from msgspec.structs import replace

from skerry.formats.gossip import GossipPlan, Method
from skerry.formats.layout import Layout
from skerry.formats.plan import Plan
from skerry.net.packets import Packets

DEFAULT_STEPS = 2048

MESSAGES = 2  # that each side sends in one exchange
MESSAGE_BYTES = 130  # framing, TLS, and the headers of a message's last packet
GREETING_BYTES = 1024  # room in a turn for what is not weights, with `TENSOR_BYTES` for each tensor
TENSOR_BYTES = 32
MOST_BYTES_A_VALUE = 0.5  # that a sketch can use in one round
HELD_BYTES_A_VALUE = 1  # a round's room for buffers that sites must agree on, which may outweigh the weights

MOST_ROUNDS = 1024
USUAL_ROUNDS, AMPLE_ROUND_BYTES = 256, 24_000  # a run without `steps` has more rounds only once each is that large
STEPS_A_ROUND = 8
FEW_ROUNDS = 128  # a run of few steps has up to twice as many rounds for its steps, to come near this
LEAST_ROUND_BYTES = 4000  # below this, headers and scales take too large a share
LEAST_ROUND_S = 0.2  # for the arithmetic, and for waiting on the end of a step
CORE_BYTES_A_VALUE = 30  # of gossip over the whole run, which carries each weight of the core some 80 times
ACROSS_EVERY = 3  # in one round out of this many, sites meet their counterparts in another cell
PACED_SHARE = 0.8  # of a poor site's gossip. The rest is for its start and its upkeep
CATCH_UP_PARTS = 8  # a site that is behind fetches the model in this many parts, each from any peer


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
    core: bool = True,
) -> GossipPlan:
    """The best schedule whose `gossip_bytes` fit in the allowance, and whose exchanges fit in the training time."""
    trained = [tensor for tensor in layout.tensors if tensor.trainable and tensor.size]
    values, extra_bytes = sum(tensor.size for tensor in trained), GREETING_BYTES + TENSOR_BYTES * len(trained)
    if method == "none" or not values:
        return GossipPlan()
    held = sum(tensor.size for tensor in layout.tensors if layout.structure and tensor.name in layout.structure.held)
    most_bytes = extra_bytes + int(MOST_BYTES_A_VALUE * values) + HELD_BYTES_A_VALUE * held
    least_bytes = min(max(LEAST_ROUND_BYTES, 2 * extra_bytes), most_bytes)

    allowance_bytes = min(allowance_bytes, int(training_s * up_bytes_s / 3))  # the two sides take turns
    wire_share, fixed_bytes = _wire_share(packet_overhead_bytes), _fixed_bytes(packet_overhead_bytes)
    waiting_s = training_s - 2 * allowance_bytes / up_bytes_s
    rounds = min(
        MOST_ROUNDS,
        _useful_rounds(steps, allowance_bytes),
        int(waiting_s / (MESSAGES * round_trip_s + LEAST_ROUND_S)),
        int(allowance_bytes / (least_bytes * wire_share + fixed_bytes)),
    )
    if rounds < 1:
        return GossipPlan()
    round_bytes = min(most_bytes, int((allowance_bytes / rounds - fixed_bytes) / wire_share))
    core_values = rounds * round_bytes // CORE_BYTES_A_VALUE
    buffers_bytes = round_bytes if any(not tensor.trainable for tensor in layout.own_tensors) else 0
    plan = GossipPlan("sketch", rounds, round_bytes, turn_bytes=most_bytes + values + round_bytes + buffers_bytes)
    return replace(plan, core_values=core_values if core else 0) if core_values < values else plan


def gossip_bytes(gossip: GossipPlan, packet_overhead_bytes: int = 0) -> int:
    """What one site's gossip costs on the wire if it misses no round."""
    each_bytes = gossip.round_bytes * _wire_share(packet_overhead_bytes) + _fixed_bytes(packet_overhead_bytes)
    return math.floor(gossip.rounds * each_bytes)


def paced_bytes(plan: Plan, site: int) -> float:
    """What is released evenly over the training time, for a site that cannot pay for every round."""
    share = plan.budget.share(plan.site(site).budget_bytes)
    return PACED_SHARE * share * gossip_bytes(plan.gossip, plan.link.packet_overhead_bytes) if share < 1 else 0.0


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


def _useful_rounds(steps: int | None, allowance_bytes: int) -> int:
    if steps is None:
        return max(USUAL_ROUNDS, allowance_bytes // AMPLE_ROUND_BYTES)
    return max(steps // STEPS_A_ROUND, min(2 * steps // STEPS_A_ROUND, FEW_ROUNDS))


def _match(members: Sequence[int], member: int, seed: str) -> int | None:
    order = random.Random(seed).sample(members, len(members))
    place = order.index(member) ^ 1
    return order[place] if place < len(order) else None


def _wire_share(packet_overhead_bytes: int) -> float:
    return 1 + Packets(packet_overhead_bytes).two_way_share


def _fixed_bytes(packet_overhead_bytes: int) -> int:
    return MESSAGES * (MESSAGE_BYTES + packet_overhead_bytes)
