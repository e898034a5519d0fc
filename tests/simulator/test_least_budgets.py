"""When nothing fails, a plan finishes within each site's bill, also on the least budget that `plan` accepts."""

import bisect
import dataclasses
from collections import Counter
from random import Random
from unittest import mock

import pytest
from msgspec.structs import replace

from simulator.fleet import simulate
from simulator.network import Link
from simulator.plans import HOUR_S, Setting
from skerry.errors import BadInput
from skerry.planning.planner import plan_for
from tests.simulator.telling import contributors


def drawn_plan(seed):
    """One site, a few or all have the least budget, or some more. Others may have slow links."""
    random = Random(seed)
    count = random.choice([4, 5, 6, 8, 11, 12, 16, 20])
    poor = random.sample(range(count), random.choice([1, 1, max(1, count // 5), count]))
    slow, more = random.sample(range(count), random.choice([0, 1])), random.choice([1, 1, 1.3, 2])
    aligns, method = random.random() < 0.8, random.choice(["sketch"] * 4 + ["whole", "none"])

    def planned(request, budget_bytes):
        sites = [replace(s, budget_bytes=budget_bytes) if i in poor else s for i, s in enumerate(request.sites)]
        sites = [replace(s, up_bytes_s=s.up_bytes_s / 4) if i in slow else s for i, s in enumerate(sites)]
        try:
            return plan_for(dataclasses.replace(request, sites=tuple(sites), align=aligns, gossip_method=method))
        except BadInput:
            return None

    def least(request):
        budgets = [round(100_000 * 1.02**step) for step in range(400)]
        first = bisect.bisect_left(budgets, True, key=lambda each: bool(planned(request, each)))
        return next(filter(None, (planned(request, round(more * each)) for each in budgets[first:])))

    cell_size = random.choice([4, 5, 8, 32])
    setting = Setting(
        count,
        cell_size,
        parameters=random.choice([40_000, 250_000, 1_000_000]),
        budget_models=random.choice([20, 40, 80]),
        precision=random.choice([None, None, None, 8.0]),
        rate_bytes_s=random.choice([62_500, 250_000]),
        round_trip_s=random.choice([0.05, 0.6]),
        packet_overhead_bytes=random.choice([0, 80]),
        duration_s=6 * HOUR_S,
        steps=random.choice([256, 1024]),
        billing=random.choice(["sent", "both", "both"]),
        turns="whole" if count >= 2 * cell_size and random.random() < 0.4 else "sketch",
        passes=48,
    )
    with mock.patch("simulator.plans.plan_for", least):
        return setting._planned()


def billed_shares(plan, parts=None):
    received = Counter()

    def counted(link, now_s, left_s, size_bytes, *, bulk, receive=Link.receive):
        received[id(link)] += size_bytes * (plan.link.billing == "both")
        return receive(link, now_s, left_s, size_bytes, bulk=bulk)

    with mock.patch.object(Link, "receive", counted), simulate(plan, seed=1, parts=parts) as fleet:
        fleet.network.whole_gossip = True
        fleet.run_for(10)
        assert contributors(fleet) == set(range(len(plan.sites)))
        bills = (
            sent.total() + received[id(m.link)]
            for m, sent in zip(fleet.machines, fleet.network.sent_bytes, strict=True)
        )
        return [bill / site.billed_budget_bytes for bill, site in zip(bills, plan.sites, strict=True)]


@pytest.mark.parametrize("seed", [49, 66, 1, 53])
def test_every_site_finishes_within_its_bill(seed):
    assert max(billed_shares(drawn_plan(seed))) <= 1


def test_a_standing_owner_stays_within_its_bill_although_it_gets_more_than_it_sends():
    setting = Setting(12, 4, 4_000_000, 24, rate_bytes_s=1e6, duration_s=24 * HOUR_S, steps=4, passes=None, coarse=True)
    plan = dataclasses.replace(setting, billing="both", turns="whole", is_standing=True).plan()
    assert 0.8 < max(billed_shares(plan, parts=2)) <= 1
