"""What a budget pays for besides the bytes that a site meters: the bytes it receives, and an overlay's own packets.

A site can hold back only what it sends. So the plan takes the rest off each budget, and the meter keeps to the
remainder.
"""

import math

import msgspec

from skerry.fleet.overlay import KEEPALIVE_S, retry_ms
from skerry.formats.plan import Plan
from skerry.planning.gossip import MESSAGE_BYTES
from skerry.planning.request import PlanRequest

# For each relay, by the kernel's counters in experiments/overlay/tunnels.py.
KEEPALIVE_BYTES = 160  # 135 B over IPv4
DIAL_BYTES = 3000  # a tunnel's handshake on a long link, or one try at a site that is gone
FEWEST_DIALS = 4
TRIES, TRY_BYTES = 10, 280  # of one dial to a relay that is down, over IPv6. Each has the site's name besides


def outage_bytes(duration_s: float, round_trip_s: float, name: str) -> int:
    """Each pause between tries is one step longer. A dial that has failed begins again with the next keepalive."""
    dial_s = TRIES * (TRIES + 1) / 2 * retry_ms(round_trip_s) / 1000
    dials = 1 + duration_s // (KEEPALIVE_S * math.ceil(dial_s / KEEPALIVE_S))
    return int(dials * TRIES * (TRY_BYTES + len(name.encode())))


def overlay_bytes(request: PlanRequest) -> int:
    """Allows for the relay and each neighbour to be gone for the whole run. Those are tried at doubling intervals."""
    neighbours = max(map(len, request.cells)) + len(request.cells) - 2
    dials = FEWEST_DIALS + math.log2(1 + request.duration_s / KEEPALIVE_S)
    keepalives = 1 + request.duration_s / KEEPALIVE_S
    longest = max((site.name for site in request.sites), key=len) if request.relays else ""
    relay_bytes = max(keepalives * KEEPALIVE_BYTES, outage_bytes(request.duration_s, request.round_trip_s, longest))
    return math.ceil(request.relays * (relay_bytes + neighbours * dials * DIAL_BYTES))


def sendable_bytes(request: PlanRequest, budget_bytes: int) -> int:
    """Over the fleet, a site receives as much as it sends."""
    return max(1, budget_bytes // (2 if request.billing == "both" else 1) - overlay_bytes(request))


def own_sendable_bytes(plan: Plan, request: PlanRequest, budget_bytes: int) -> int:
    """A site that takes a smaller part receives more than it sends.

    That is the whole correction, knocks for gossip, and in whole passes a change that is larger than its gradient.
    """
    most_bytes = sendable_bytes(request, budget_bytes)
    if request.billing == "sent" or (share := plan.budget.share(most_bytes)) >= 1:
        return most_bytes
    unmatched_bytes = (1 - share) * plan.budget.seal_bytes + plan.gossip.rounds * MESSAGE_BYTES
    if plan.align and (visits := plan.align.visits):  # which also get the commit's slack
        passes_bytes = max(0, share) * plan.budget.align_bytes + plan.align.allowance_bytes - plan.budget.align_bytes
        unmatched_bytes += passes_bytes * max(0, visits.change_bytes / visits.gradient_bytes - 1)
    return most_bytes - math.ceil(unmatched_bytes / 2)


def with_billing(plan: Plan, request: PlanRequest) -> Plan:
    if request.billing == "sent" and not request.relays:
        return plan
    replace = msgspec.structs.replace
    sites = tuple(
        replace(
            site,
            budget_bytes=own_sendable_bytes(plan, request, site.budget_bytes),
            stated_budget_bytes=site.budget_bytes,
        )
        for site in plan.sites
    )
    link = replace(plan.link, billing=request.billing, overlay_bytes=overlay_bytes(request))
    return replace(plan, sites=sites, link=link)
