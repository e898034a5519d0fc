from collections import Counter
from random import Random

import pytest
from msgspec.structs import replace

from skerry.fleet.cells import Topology, deal
from skerry.formats.plan import SitePlan
from skerry.formats.visit_messages import Baton
from skerry.formats.visits import Lineage, VisitPlan
from skerry.merge.align.visits import course as rules
from skerry.merge.align.visits.dealing import best_view
from skerry.merge.align.visits.seating import MISSED_CALLS, Dealer, with_missed_calls

SMALL, LARGE, ONE = [32_768, *[262_144] * 4, 9_000], [40_000, *[262_144] * 190, 70_000], [50_000]
UNEVEN = [260_000, *[251_904] * 84, *[251_392] * 112, 70_000]  # as when a matrix's sides are no multiples of 512
HALVES, LAPS = [3_125_000] * 16, 36


class Fleet:
    """Pays for visits as the plan has them."""

    def __init__(self, sizes, cells=1, members=32, is_standing=False):
        change, gradient, state, total = (round(bits * sum(sizes) / 8) for bits in (1.4, 0.6, 10, 4))
        visit_bytes = change + gradient + state // members
        self.plan = VisitPlan(LAPS, change, gradient, state, visit_bytes, 0, 60, 10, 1e6, 256)
        self.plan = replace(self.plan, standby_bytes=total) if is_standing else self.plan
        self.sites = [SitePlan(str(site), str(site % 4), 0, 1, 1) for site in range(cells * members)]
        self.topology = Topology(deal([site.region for site in self.sites], members))
        self.dealer, self.sizes = Dealer(self.plan, self.sites, self.topology, sizes), sizes
        self.baton = Baton(0, rules.first(self.plan, cells))
        self.left = Counter(dict.fromkeys(range(len(self.sites)), LAPS * visit_bytes))

    def visit(self, away=(), unfit=()):
        plan, cell = self.plan, self.baton.number % len(self.topology.cells)
        here = [site for site in self.topology.cells[cell] if site not in away]
        seated = [site for owners in self.baton.seats for site in owners]
        fit = {site: self.left[site] for site in (*here, *seated) if site not in (*away, *unfit)}
        course = rules.counted(self.baton.course, cell, [self.left[site] for site in here], ())
        baton = with_missed_calls(replace(self.baton, number=self.baton.number + 1, course=course), fit)
        lots = self.dealer.lots(baton, cell, fit, here, unfit)
        self.sent = Counter(dict.fromkeys(here, plan.gradient_bytes))
        for lot, before in zip(lots, self.baton.seats or [()] * len(lots), strict=False):
            share, owner = sum(self.sizes[part] for part in lot.parts) / sum(self.sizes), lot.owners[0]
            self.sent[owner] += share * (plan.state_bytes * bool({*lot.owners} - {*before}))
            self.sent[owner] += share * plan.total_bytes
            for site in {*here, *lot.owners} - {owner}:
                self.sent[lot.relays.get(site, owner)] += share * plan.change_bytes
        self.left.subtract(self.sent)
        seats = tuple(lot.owners for lot in lots if plan.is_standing)
        self.baton = replace(baton, course=rules.ended(course, 60), seats=seats)
        return lots

    def run(self, visits):
        return [self.visit() for _ in range(visits)][-1]


@pytest.mark.parametrize("sizes", [SMALL, LARGE, ONE])
@pytest.mark.parametrize("count", [1, 2, 4, 32])
def test_each_part_has_one_owner_and_nobody_waits_in_a_circle(sizes, count):
    lots = Fleet(sizes).visit(away=range(count, 32))
    assert sorted(part for lot in lots for part in lot.parts) == list(range(len(sizes)))
    for lot in lots:
        assert len(set(lot.owners)) == len(lot.owners) == min(2, count)
        assert not {*lot.owners, *lot.relays.values()} & lot.relays.keys()


@pytest.mark.parametrize(("sizes", "most"), [(LARGE, 1.2), (UNEVEN, 1.2), (SMALL, 2.5)])
def test_no_link_carries_much_more_than_the_mean(sizes, most):
    (fleet := Fleet(sizes)).visit()
    assert max(fleet.sent.values()) < most * fleet.sent.total() / 32


@pytest.mark.parametrize("sizes", [SMALL, LARGE, ONE])
@pytest.mark.parametrize("away", [0, 0.15])
def test_members_run_out_together_and_a_poor_one_lasts_too(sizes, away):
    fleet, random = Fleet(sizes), Random(1)
    fleet.left[3] //= 3
    at_first = fleet.left.total()
    while min(fleet.left.values()) >= 0 and fleet.visit([site for site in range(32) if random.random() < away]):
        pass
    assert fleet.left.total() < (0.16 if sizes is ONE else 0.03) * at_first  # owning all costs a quarter of the bytes


def test_no_owner_gets_two_large_parts_while_members_are_idle():
    sizes = [3_000_000, *[2_400_000] * 20, 600_000]
    assert max(sum(sizes[part] for part in lot.parts) for lot in Fleet(sizes).visit()) == 3_000_000


def test_a_standby_is_of_another_cell_and_region_and_seats_are_spread_over_the_cells():
    fleet = Fleet(HALVES, cells=8, is_standing=True)
    pairs = [lot.owners for lot in fleet.run(16)]
    for owner, standby in pairs:
        assert fleet.topology.cell_of(owner) != fleet.topology.cell_of(standby)
        assert fleet.sites[owner].region != fleet.sites[standby].region
    assert max(Counter(fleet.topology.cell_of(site) for pair in pairs for site in pair).values()) <= 5


def test_standing_owners_are_seldom_replaced_and_no_cell_runs_out_early():
    fleet, newcomers, before = Fleet(HALVES, cells=8, is_standing=True), 0, [()] * 16
    for _ in range(8 * LAPS):
        seats = [lot.owners for lot in fleet.visit()]
        newcomers += sum(len({*now} - {*then}) for now, then in zip(seats, before, strict=True))
        before = seats
    assert newcomers < 8 * LAPS * 16 / 15
    assert min(fleet.left.values()) > 0


def test_spent_owners_retire_although_most_sites_at_the_roll_call_are_as_poor():
    fleet = Fleet([3_000_000], cells=2, members=4, is_standing=True)
    pair = fleet.run(2)[0].owners
    mates = [next(site for site in cell if site not in pair) for cell in fleet.topology.cells]
    for site in *pair, *mates:
        fleet.left[site] = fleet.left[site] * 3 // 8
    assert not {*fleet.run(4)[0].owners} & {*pair, *mates}


def test_an_absent_owner_stands_by_for_some_visits_and_is_then_replaced():
    fleet = Fleet(HALVES, cells=3, is_standing=True)
    owner, standby = fleet.run(7)[0].owners
    assert [fleet.visit([owner])[0].owners for _ in range(MISSED_CALLS - 1)] == [(standby, owner)] * (MISSED_CALLS - 1)
    fleet.visit([owner])
    assert len(pair := fleet.visit([owner])[0].owners) == 2 and standby in pair and owner not in pair


def test_an_unfit_site_neither_owns_nor_relays_even_if_its_standby_is_away():
    fleet = Fleet(HALVES, cells=3, is_standing=True)
    owner, standby = fleet.run(7)[0].owners
    for _ in range(3):
        assert all(owner not in (lot.owners[0], *lot.relays.values()) for lot in fleet.visit([standby], [owner]))


def test_a_cell_goes_on_from_the_view_that_costs_it_least():
    old, new, stray = Lineage(6, 1), Lineage(7, 2), Lineage(8, 3)
    lineages = dict.fromkeys(range(18), old) | dict.fromkeys(range(18, 31), new) | {31: stray}
    lineage, sources = best_view(lineages, 0)
    assert lineage == new
    assert [lineages[site] for site in sources] == [new, new]
