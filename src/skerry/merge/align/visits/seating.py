"""Who owns each lot, and who stands by for it. No I/O.

Both keep their seats from visit to visit, since a newcomer must fetch the lot's state and every cell's view of it.
They trade places when the owner has spent more of its bytes. A seat is given up by a site that stays away, is slow, or
has spent most of its bytes. It then goes to a member of the visiting cell, since the roll call shows what those have.
The two sites of a lot are of different cells, and if possible of different regions, so that few faults take both.
"""

from collections import Counter
from collections.abc import Container, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from statistics import fmean, median

from msgspec.structs import replace

from skerry.fleet.cells import Topology
from skerry.formats.align_messages import Sites
from skerry.formats.plan import SitePlan
from skerry.formats.visit_messages import Baton, Course, Lot
from skerry.formats.visits import VisitPlan
from skerry.merge.align.visits.course import visits_left
from skerry.merge.align.visits.dealing import deal, hub_copies, means, owed_bytes, owning_bytes, sending_bytes, served
from skerry.merge.align.visits.states import newest_holder

SWAPPING = 0.7  # an owner trades places once its bytes would last for less than this share of its standby's time
RETIRING = 0.2  # and either gives its seat to a member, by the same measure
LEAST_LEFT = 0.05  # of a site's bytes, so that sites can be compared even if all are short
OTHER_REGION = 0.3  # a member of another region is preferred, unless its bytes would last for less than this share
POORER = 0.85  # a cell that can afford less than this share of the visiting cell's visits hands on its extra seats
HEAVIER = 0.3  # than the largest part: a lot may be, so that small parts need no owners of their own
SMALL_BYTES = 64_000  # but by no more of a gradient than this, since a visit takes as long as its heaviest lot
EARLY_LAPS = 2  # in which views are still cheap to fetch, so any cell hands on its extra seats
MISSED_CALLS = 3  # in a row, by which a site loses its seats


def with_missed_calls(baton: Baton, fit: Container[int]) -> Baton:
    before, seated = dict(baton.missed_calls), sorted({site for owners in baton.seats for site in owners})
    return replace(baton, missed_calls=tuple((site, before.get(site, 0) + 1) for site in seated if site not in fit))


@dataclass(frozen=True)
class Dealer:
    plan: VisitPlan
    sites: Sequence[SitePlan]
    topology: Topology
    sizes: Sequence[int]  # of the parts

    @cached_property
    def parts(self) -> list[Sites]:
        """Those of each lot: the fewest lots that the members of one cell could own about as quickly."""
        sizes, most = self.sizes, min(len(self.sizes), self.topology.columns)

        def load(lot: Sequence[int]) -> int:
            return sum(sizes[part] for part in lot)

        def packed(count: int) -> list[Sites]:
            lots: list[list[int]] = [[] for _ in range(count)]
            for part in sorted(range(len(sizes)), key=lambda part: -sizes[part]):
                min(lots, key=load).append(part)
            return [tuple(sorted(lot)) for lot in lots]

        limit = float(max(map(load, packed(most))))
        limit += min(HEAVIER * limit, SMALL_BYTES * sum(sizes) / self.plan.gradient_bytes) * (len(sizes) <= most)
        counts = range(min(most, max(1, int(sum(sizes) / limit))), most + 1)
        return next(lots for lots in map(packed, counts) if max(map(load, lots)) <= limit)

    def lots(
        self, baton: Baton, cell: int, spares: Mapping[int, float], senders: Sequence[int],
        unfit: Container[int] = (), sound: Container[int] = (),
    ) -> list[Lot]:  # fmt: skip
        """None, unless each has an owner.

        `spares` has the members and seated sites that may own and relay, and `sound` all whose links are as planned.
        """
        plan, course, cell_of, cells = self.plan, baton.course, self.topology.cell_of, len(self.topology.cells)
        rates = {site: self.sites[site].up_bytes_s for site in spares}
        laps, usual_bytes_s = min(fmean(course.affords), visits_left(plan, course) / cells), median(rates.values())
        free = {site: each * min(1.0, rates[site] / usual_bytes_s) for site, each in means(plan, spares, laps).items()}
        most = {site: each / owning_bytes(plan, len(senders)) for site, each in spares.items()}
        away = [site for site, count in baton.missed_calls if count < MISSED_CALLS]
        shares = [sum(self.sizes[part] for part in lot) / sum(self.sizes) for lot in self.parts]
        kept_bytes = owed_bytes(plan, max(shares)) + (laps + 1) * sending_bytes(plan, len(shares))
        left = {site: max(1.0, LEAST_LEFT * each, each - kept_bytes) for site, each in spares.items()}
        seating = _Seating(self, course, cell, free, left, most, away, unfit)
        seats = seating.standing(shares, self._before(baton)) if plan.is_standing else seating.visiting(shares)
        if not all(seats):
            return []
        # An owner of another cell pays for every visit, and a member for one in a lap.
        paying = {site: each for site, each in free.items() if cell_of(site) == cell}
        paying = {owner: free[owner] / cells for owner, *_ in seats if owner in free} | paying
        hubs = {site: each for site, each in hub_copies(self.sites).items() if site in sound}
        hubs = {site: each for site, each in hubs.items() if plan.hub_share or self.sites[site].role}
        hub_of = served(shares, seats, hubs, len(senders))
        rest = [lot for lot in range(len(seats)) if lot not in hub_of]
        dealt = deal(plan, [shares[lot] for lot in rest], [seats[lot] for lot in rest], paying, senders)
        relays = dict(zip(rest, dealt, strict=True))
        for lot, hub in hub_of.items():
            relays[lot] = {site: hub for site in senders if hub != seats[lot][0] and site not in (hub, *seats[lot])}
        return [Lot(parts, seats[lot], relays[lot]) for lot, parts in enumerate(self.parts)]

    def _before(self, baton: Baton) -> list[Sites]:
        """The seats of the last visit, with the site that made the step first."""
        seats = list(baton.seats or [()] * len(self.parts))
        for lot, parts in enumerate(self.parts):
            if holder := newest_holder(baton, parts[0]):
                seats[lot] = tuple(sorted(seats[lot], key=holder.site.__ne__))
        return seats


@dataclass(frozen=True)
class _Seating:
    dealer: Dealer
    course: Course
    cell: int  # that is visiting
    means: Mapping[int, float]  # of each fit site: what it has for owning, as far as its link can use that
    left: Mapping[int, float]  # its bytes, without those for its own gradients to the end and for handing a lot on
    most: Mapping[int, float]  # the share of the model for which each of those could pay in this visit
    away: Container[int]  # others, which keep their seats for now
    unfit: Container[int]  # those that have answered the roll call, but are slow or have a failing disk

    def standing(self, shares: Sequence[float], before: Sequence[Sites]) -> list[Sites]:
        """Each lot's owner and standby."""
        seats: list[list[int]] = [[] for _ in shares]
        order = sorted(range(len(shares)), key=lambda lot: -shares[lot])
        for lot in order:
            held = _held(shares, seats)
            staying = [site for site in before[lot] if self.most.get(site, 0) >= held[site] + shares[lot]]
            waiting = [site for site in before[lot] if site in self.away and (staying or site not in self.unfit)]
            seats[lot] = [*staying, *waiting]
        for lot in order:
            self._reseat(shares, seats, lot)
        return list(map(tuple, seats))

    def visiting(self, shares: Sequence[float]) -> list[Sites]:
        """For this visit only: a member owns each lot, and another stands in for it without keeping its state."""
        seats: list[list[int]] = [[] for _ in shares]
        for place in range(2):
            for lot in sorted(range(len(shares)), key=lambda lot: -shares[lot]):
                held = _held(shares, [each[place:] for each in seats])
                if len(seats[lot]) == place and (member := self._best(held, shares[lot], seats[lot])) is not None:
                    seats[lot].append(member)
        return list(map(tuple, seats))

    def _reseat(self, shares: Sequence[float], seats: list[list[int]], lot: int) -> None:
        """At most one newcomer, so that the lot always has a site that is ready."""
        owners, share, held = seats[lot], shares[lot], _held(shares, seats)
        present = [site for site in owners if site in self.means]
        if len(owners) < 2:
            is_needed = not present or self._cell_of(owners[0]) != self.cell
            if is_needed and (member := self._best(held, share, owners)) is not None:
                owners.insert(len(present), member)
        elif len(present) == 2:
            for site, partner in zip(owners[::-1], owners, strict=True):
                member = self._best(held, share, [partner, site]) if self._cell_of(partner) != self.cell else None
                if member is not None and self._hands_on(site, member, partner, held, share):
                    owners[:] = partner, member
                    return
            (owner, standby), owned = owners, _held(shares, [each[:1] for each in seats])
            if self.left[owner] / owned[owner] < SWAPPING * self.left[standby] / (owned[standby] + share):
                owners.reverse()

    def _cell_of(self, site: int) -> int:
        return self.dealer.topology.cell_of(site)

    def _best(self, held: Mapping[int, float], share: float, owners: Sequence[int]) -> int | None:
        """The member whose bytes would last longest, beside those owners."""

        def worth(site: int) -> float:
            is_near = bool(owners) and self.dealer.sites[site].region == self.dealer.sites[owners[0]].region
            return self.means[site] / (held[site] + share) * (OTHER_REGION if is_near else 1)

        members = (site for site in self.means if self._cell_of(site) == self.cell and site not in owners)
        return max((site for site in members if self.most[site] >= held[site] + share), key=worth, default=None)

    def _hands_on(self, site: int, member: int, partner: int, held: Mapping[int, float], share: float) -> bool:
        """A cell with more than its share of the seats would run out of bytes before the others."""
        cell, affords = self._cell_of(site), self.course.affords
        fair, seated = 2 / len(affords), [0.0] * len(affords)
        for each, its_share in held.items():
            seated[self._cell_of(each)] += its_share
        lasting = self.left[site] / held[site] / (self.left[member] / (held[member] + share))
        if cell == self._cell_of(partner) or lasting < RETIRING / 2:
            return True
        if self.dealer.sites[site].is_unmetered or (cell != self.cell and seated[self.cell] >= fair):
            return False
        is_poorer = self.course.tries < EARLY_LAPS * len(seated) or affords[cell] < POORER * affords[self.cell]
        is_crowded = cell != self.cell and is_poorer and seated[cell] - share >= seated[self.cell] + share / 2
        return lasting < RETIRING or (is_crowded and seated[cell] - share / 2 > fair)


def _held(shares: Sequence[float], seats: Sequence[Sequence[int]]) -> Counter[int]:
    """The share of the model for which each site has a seat."""
    held = Counter[int]()
    for share, owners in zip(shares, seats, strict=True):
        held.update(dict.fromkeys(owners, share))
    return held
