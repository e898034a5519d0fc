"""Who relays what in a visit, and what owning costs. No I/O.

Most of a visit's bytes can be sent by any member. Each gets a share of them by what it has to spare, so all run out
together, a poor site sends only short gradients, and one that was away makes up for it.
"""

import math
from collections import Counter
from collections.abc import Collection, Container, Mapping, Sequence
from statistics import median

from skerry.fleet.cells import rotated
from skerry.formats.align_messages import Sites
from skerry.formats.plan import SitePlan
from skerry.formats.visits import CHANGES_KEPT, Lineage, VisitPlan

SOURCES = 2
MOST_LOAD = 1.3  # of a member, against the median's, since a visit takes as long as its busiest link
TOLERANCE = 0.25  # of the mean load. An owner with no more than this above its share needs no relays
ACK_SHARE, PACKETS = 0.03, 1.15
CALLS_BYTES, OTHER_CALLS = 1000, 3  # a member's calls for one lot, and what its others cost against those
STATE_MARGIN = 1.25  # the last states are the most precise, and an owner must be able to pass its own on
HUB_LOAD = 1.5  # a hub may send for so many times as long as a member needs to fetch its change
MOST_HUBS = 8  # that are called for one visit


def hub_copies(sites: Sequence[SitePlan]) -> dict[int, float]:
    """How many whole changes each unmetered member, and each site that only relays, can send in a visit."""
    usual_bytes_s = median([site.down_bytes_s for site in sites if not (site.is_unmetered or site.role)] or [math.inf])
    hubs = (each for each in enumerate(sites) if (each[1].role == "relays" if each[1].role else each[1].is_unmetered))
    return {place: HUB_LOAD * site.up_bytes_s / usual_bytes_s for place, site in hubs}


def hubs_to_call(sites: Sequence[SitePlan], members: Sequence[int], away: Container[int]) -> list[int]:
    """Enough to serve the cell twice over, with its own. Each cell keeps to its hubs, and so to its connections."""
    copies, chosen = hub_copies(sites), list[int]()
    order = sorted(rotated([*copies], members[0]), key=lambda site: (site in away, site not in members, -copies[site]))
    for site in order[:MOST_HUBS]:
        if sum(copies[each] for each in chosen) < 2 * len(members):
            chosen.append(site)
    return [site for site in chosen if site not in members]


def served(shares: Sequence[float], seats: Sequence[Sites], hubs: Mapping[int, float], takers: int) -> dict[int, int]:
    """The hub of each lot that gets one. `hubs` has the copies that each can send. An owner may be its own."""
    room, found = dict(hubs), dict[int, int]()
    for lot in sorted(range(len(shares)), key=lambda lot: (seats[lot][0] not in hubs, -shares[lot])):
        if able := [hub for hub in room if room[hub] >= takers * shares[lot]]:
            found[lot] = seats[lot][0] if seats[lot][0] in able else max(able, key=room.__getitem__)
            room[found[lot]] -= takers * shares[lot]
    return found


def means(plan: VisitPlan, spares: Mapping[int, float], laps: float) -> dict[int, float]:
    """What each has for owning and relaying, once its own gradients for so many laps are paid."""
    free = {site: max(1.0, spare - laps * plan.gradient_bytes) for site, spare in spares.items()}
    most = MOST_LOAD * median(free.values()) + plan.visit_bytes
    return {site: min(most, each) for site, each in free.items()}


def deal(
    plan: VisitPlan,
    shares: Sequence[float],
    seats: Sequence[Sites],
    means: Mapping[int, float],
    takers: Collection[int],
) -> list[dict[int, int]]:
    """Whom each taker asks for each lot's update, if not the owner. `means` has the owners and those that may relay."""
    passing_bytes = plan.total_bytes + plan.change_bytes if plan.is_standing else plan.state_bytes
    all_bytes = passing_bytes + len(takers) * (plan.change_bytes + ACK_SHARE * plan.gradient_bytes)
    room = {site: all_bytes * sum(shares) * each / sum(means.values()) for site, each in means.items()}
    for share, (owner, *_) in zip(shares, seats, strict=True):
        room[owner] = room.get(owner, 0) - all_bytes * share
    excess = (
        min(-room[owner], len(takers) * plan.change_bytes * share)
        for share, (owner, *_) in zip(shares, seats, strict=True)
    )
    used = min(1.0, sum(max(0.0, each) for each in excess) / (sum(max(0.0, each) for each in room.values()) or 1))
    room = {site: each * used if each > 0 else each for site, each in room.items()}  # or the last would stay idle
    relays: list[dict[int, int]] = [{} for _ in seats]
    for lot in sorted(range(len(seats)), key=lambda lot: room[seats[lot][0]]):
        owner, others = seats[lot][0], [site for site in takers if site not in seats[lot]]
        if -room[owner] > TOLERANCE * all_bytes / len(means):
            copies = _relays(owner, max(1.0, plan.change_bytes * shares[lot]), room, others, len(seats))
            relays[lot] = dict(zip((site for site in others if site not in copies), copies.elements(), strict=False))
    return relays


def unusable_bytes(plan: VisitPlan, sizes: Sequence[int], members: int) -> float:
    """What the mean member has left when the richest can no longer own the largest part."""
    return (
        max(sizes)
        / sum(sizes)
        * (owning_bytes(plan, members) - plan.state_bytes / 2 - _copies_bytes(plan, members) / 2)
    )


def owning_bytes(plan: VisitPlan, takers: int) -> float:
    """What a site must have in order to own the whole model for one more visit, and then hand it on."""
    return owed_bytes(plan, 1) + plan.total_bytes + _copies_bytes(plan, takers)


def sending_bytes(plan: VisitPlan, lots: int) -> float:
    """What a visit costs a member that only sends its gradient, with some to spare."""
    return PACKETS * plan.gradient_bytes + (lots + OTHER_CALLS) * CALLS_BYTES


def owed_bytes(plan: VisitPlan, share: float) -> float:
    """What the owner of this share of the model keeps, to hand its states on."""
    return STATE_MARGIN * plan.state_bytes * share


def _copies_bytes(plan: VisitPlan, takers: int) -> float:
    """For the relays and the standby."""
    return min(takers - (not plan.is_standing), math.isqrt(takers) + 1) * plan.change_bytes


def _relays(owner: int, copy_bytes: float, room: dict[int, float], takers: Collection[int], lots: int) -> Counter[int]:
    """How many copies each relay passes on. Each copy is taken from the `room` of its relay, which is changed.

    A relay costs the owner a copy, and can start only once it has its own. So each gets all that it has room for
    before the next gets any, but fewer than there are lots, or its takers could not fill their links.
    """
    copies, others = Counter[int](), [site for site in takers if site in room]
    while others and copies.total() + len(copies) < len(takers):
        relay = max(copies, key=room.__getitem__, default=None)
        may_add = len(copies) < math.isqrt(len(takers)) and copies.total() + len(copies) + 2 <= len(takers)
        if may_add and (relay is None or room[relay] < copy_bytes / 2 or copies[relay] >= lots - 1):
            relay = max((site for site in others if site not in copies), key=room.__getitem__, default=relay)
        if relay is None or room[relay] - copy_bytes <= room[owner]:
            break
        copies[relay] += 1
        room[relay] -= copy_bytes
        room[owner] += copy_bytes
    return copies


def best_view(lineages: Mapping[int, Lineage], part: int) -> tuple[Lineage, tuple[int, ...]]:
    """The one that costs the cell least to go on from, and some that have it. `lineages` has the richest first."""
    counts = Counter(lineages.values())

    def changes_between(old: Lineage, new: Lineage) -> int:
        behind = new.changes - old.changes
        return behind if old == new or 0 < behind < CHANGES_KEPT else CHANGES_KEPT

    best = min(counts, key=lambda new: sum(count * changes_between(old, new) for old, count in counts.items()))
    having = [site for site, lineage in lineages.items() if lineage == best]
    sources = rotated(having[: max(SOURCES, len(having) // 2)], part)
    return best, tuple(sources[:: max(1, len(sources) // SOURCES)][:SOURCES])
