"""Who owns and relays what in a visit. No I/O.

Most of a visit's bytes can be sent by any member. Each gets a share of them by what it has to spare, so all run out
together, a poor site sends only short gradients, and one that was away makes up for it.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping, Sequence
from statistics import median

from skerry.fleet.cells import rotated
from skerry.formats.visit_messages import Lot
from skerry.formats.visits import CHANGES_KEPT, Lineage, VisitPlan

STAND_INS, SOURCES = 2, 2
MOST_LOAD = 1.3  # of a member, against the median's, since a visit takes as long as its busiest link
TOLERANCE = 0.25  # of the mean load. An owner with no more than this above its share needs no relays
ACK_SHARE = 0.03
STATE_MARGIN = 1.25  # the last states are the most precise, and an owner must be able to pass its own on


def means(plan: VisitPlan, spares: Mapping[int, float], laps: float) -> dict[int, float]:
    """What each has for owning and relaying, once its own gradients for so many laps are paid."""
    free = {site: max(1.0, spare - laps * plan.gradient_bytes) for site, spare in spares.items()}
    most = MOST_LOAD * median(free.values()) + plan.visit_bytes
    return {site: min(most, each) for site, each in free.items()}


def deal(plan: VisitPlan, sizes: Sequence[int], means: Mapping[int, float], takers: Collection[int]) -> list[Lot]:
    """`means` has those that may own and relay, in the order of their seats. `takers` need every update."""
    shares = [size / sum(sizes) for size in sizes]
    all_bytes = plan.state_bytes + len(takers) * (plan.change_bytes + ACK_SHARE * plan.gradient_bytes)
    room = {site: all_bytes * each / sum(means.values()) for site, each in means.items()}
    seats, owned = {site: seat for seat, site in enumerate(means)}, defaultdict[int, list[int]](list)
    for size in sorted(set(sizes), reverse=True):
        parts, owners = [part for part, each in enumerate(sizes) if each == size], []
        is_small = sum(each for each in sizes if each <= size) * len(means) < TOLERANCE * sum(sizes)
        for part in parts:  # those that together are too small to matter go with others, which saves calls
            owners.append(owner := max(owned if is_small else room, key=room.__getitem__))
            room[owner] -= all_bytes * shares[part]
        for part, owner in zip(parts, sorted(owners, key=seats.__getitem__), strict=True):
            owned[owner].append(part)  # neighbours stay together, so an owner fetches from one or two holders
    relays = {}
    for owner in sorted(owned, key=room.__getitem__):
        copy_bytes = max(1.0, plan.change_bytes * sum(shares[part] for part in owned[owner]))
        is_overloaded = -room[owner] > TOLERANCE * all_bytes / len(means)
        relays[owner] = _relays(owner, copy_bytes, room, takers) if is_overloaded else Counter()
    able = [site for site in means if means[site] >= median(means.values()) / 2]
    lots = []
    for owner, parts in owned.items():  # sites in the next seats are of the same region
        across = rotated(able, len(able) * seats[owner] // len(means) + len(able) // 3)
        stand_ins = [site for site in across[:: max(1, len(able) // 3)] if site != owner][:STAND_INS]
        served = (site for site in takers if site not in (owner, *stand_ins, *relays[owner]))
        asks = dict(zip(served, relays[owner].elements(), strict=False))
        lots.append(Lot(tuple(sorted(parts)), (owner, *stand_ins), asks))
    return lots


def unusable_bytes(plan: VisitPlan, sizes: Sequence[int], members: int) -> float:
    """What the mean member has left when the richest can no longer own the largest part."""
    copies = min(members - 1, math.isqrt(members) + STAND_INS)
    return max(sizes) / sum(sizes) * ((STATE_MARGIN - 0.5) * plan.state_bytes + copies * plan.change_bytes / 2)


def owning_bytes(plan: VisitPlan, sizes: Sequence[int], lot: Lot, takers: int) -> float:
    share = sum(sizes[part] for part in lot.parts) / sum(sizes)
    return owed_bytes(plan, share) + share * (takers - 1 - len(lot.relays)) * plan.change_bytes


def owed_bytes(plan: VisitPlan, share: float) -> float:
    """What the owner of this share of the model keeps, to pass its states on."""
    return STATE_MARGIN * plan.state_bytes * share


def _relays(owner: int, copy_bytes: float, room: dict[int, float], takers: Collection[int]) -> Counter[int]:
    """How many copies each relay passes on. Each copy goes to whoever has the most room, which is changed."""
    copies, others = Counter[int](), [site for site in takers if site in room and site != owner]
    while others and copies.total() + len(copies) + 1 + STAND_INS < len(takers):
        is_full = len(copies) >= math.isqrt(len(takers))  # each relay costs the owner a copy
        relay = max(copies if is_full else others, key=room.__getitem__)
        if room[relay] - copy_bytes <= room[owner]:
            break
        copies[relay] += 1
        room[relay] -= copy_bytes
        room[owner] += copy_bytes
    return copies


def best_view(lineages: Mapping[int, Lineage], part: int) -> tuple[Lineage, tuple[int, ...]]:
    """The one that costs the cell least to go on from, and some members that have it."""
    counts = Counter(lineages.values())

    def changes_between(old: Lineage, new: Lineage) -> int:
        behind = new.changes - old.changes
        return behind if old == new or 0 < behind < CHANGES_KEPT else CHANGES_KEPT

    best = min(counts, key=lambda new: sum(count * changes_between(old, new) for old, count in counts.items()))
    sources = rotated([site for site, lineage in lineages.items() if lineage == best], part)
    return best, tuple(sources[:: max(1, len(sources) // SOURCES)][:SOURCES])
