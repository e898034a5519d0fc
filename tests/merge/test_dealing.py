from collections import Counter
from random import Random

import pytest

from skerry.formats.visits import Lineage, VisitPlan
from skerry.merge.visits.dealing import best_view, deal, means

SMALL, LARGE, ONE = [32_768, *[262_144] * 4, 9_000], [40_000, *[262_144] * 190, 70_000], [50_000]
UNEVEN = [260_000, *[251_904] * 84, *[251_392] * 112, 70_000]  # as when a matrix's sides are no multiples of 512
MEMBERS = range(100, 132)


def plan_for(sizes):
    change, gradient, state = (round(bits * sum(sizes) / 8) for bits in (1.4, 0.6, 10))
    return VisitPlan(36, change, gradient, state, change + gradient + state // 32, 0, 60, 10, 1e6, 256)


def bills(plan, sizes, lots, takers):
    sent = Counter(dict.fromkeys(takers, plan.gradient_bytes))
    for lot in lots:
        share, owner = sum(sizes[part] for part in lot.parts) / sum(sizes), lot.owners[0]
        sent[owner] += share * plan.state_bytes
        for site in set(takers) - {owner}:
            sent[lot.relays.get(site, owner)] += share * plan.change_bytes
    return sent


@pytest.mark.parametrize("sizes", [SMALL, LARGE, ONE])
@pytest.mark.parametrize("count", [1, 2, 4, 32])
def test_each_part_has_one_owner_and_nobody_waits_in_a_circle(sizes, count):
    lots = deal(plan_for(sizes), sizes, dict.fromkeys(MEMBERS[:count], 1.0), MEMBERS[:count])
    assert sorted(part for lot in lots for part in lot.parts) == list(range(len(sizes)))
    for lot in lots:
        assert len(set(lot.owners)) == len(lot.owners) == min(3, count)
        assert not {*lot.owners, *lot.relays.values()} & lot.relays.keys()


@pytest.mark.parametrize(("sizes", "most"), [(LARGE, 1.2), (UNEVEN, 1.2), (SMALL, 2.5)])
def test_no_link_carries_much_more_than_the_mean(sizes, most):
    plan = plan_for(sizes)
    sent = bills(plan, sizes, deal(plan, sizes, dict.fromkeys(MEMBERS, 1.0), MEMBERS), MEMBERS)
    assert max(sent.values()) < most * sent.total() / len(MEMBERS)


@pytest.mark.parametrize("sizes", [SMALL, LARGE, ONE])
@pytest.mark.parametrize("away", [0, 0.15])
def test_members_run_out_together_and_a_poor_one_lasts_too(sizes, away):
    plan, random = plan_for(sizes), Random(1)
    left = Counter(dict.fromkeys(MEMBERS, 36 * plan.visit_bytes) | {MEMBERS[3]: 12 * plan.visit_bytes})
    at_first = left.total()
    while min(left.values()) >= 0:
        here, laps = [site for site in MEMBERS if random.random() >= away], left.total() / 32 / plan.visit_bytes
        left.subtract(bills(plan, sizes, deal(plan, sizes, means(plan, {s: left[s] for s in here}, laps), here), here))
    assert left.total() < (0.16 if sizes is ONE else 0.03) * at_first  # owning all costs a quarter of a site's bytes


def test_a_cell_goes_on_from_the_view_that_costs_it_least():
    old, new, stray = Lineage(6, 1), Lineage(7, 2), Lineage(8, 3)
    lineages = dict.fromkeys(range(18), old) | dict.fromkeys(range(18, 31), new) | {31: stray}
    lineage, sources = best_view(lineages, 0)
    assert lineage == new
    assert [lineages[site] for site in sources] == [new, new]
