import dataclasses

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from skerry.budget.ledger import Ledger
from skerry.budget.meter import Purpose
from skerry.planning.forecast import forecast
from skerry.planning.planner import plan_for
from tests.planning.test_align import northwake, request


def with_sites(usual, count, **changes):
    sites = (*(replace(site, **changes) for site in usual.sites[:count]), *usual.sites[count:])
    return dataclasses.replace(usual, sites=sites)


@pytest.mark.parametrize("turns", ["sketch", "whole"])
def test_one_poor_and_slow_site_changes_the_others_plan_by_under_a_tenth(turns):
    """Sketched passes that fill their time become fewer and larger, by as much as the slow site prolongs the commit."""

    def figures(plan):
        sent = forecast(plan).bytes_by_purpose
        return plan.gossip.rounds, plan.cutoff_s, sent["gossip"], sent["passes"]

    usual = northwake(turns=turns)
    mixed = with_sites(usual, 1, budget_bytes=300_000_000, up_bytes_s=64_000, down_bytes_s=64_000)
    assert figures(plan_for(mixed)) == pytest.approx(figures(plan_for(usual)), rel=0.1)


@settings(derandomize=True, deadline=None, max_examples=30, database=None)
@given(st.integers(5, 300), st.floats(2.2, 5), st.floats(5, 60), st.sampled_from(["sent", "both"]))
def test_the_poorest_site_can_pay_for_the_commit_and_for_some_gossip(sites, poor_models, models, billing):
    ways = 2 if billing == "both" else 1
    usual = request(sites, models=ways * models, billing=billing)
    plan = plan_for(with_sites(usual, 1, budget_bytes=round(ways * poor_models * usual.layout.model_bytes)))
    ledger = Ledger(plan.budget, plan.sites[0].budget_bytes)
    assert ledger.affords(
        gossip_bytes := min(8, plan.gossip.rounds) * plan.gossip.round_bytes, Purpose.GOSSIP, bulk=True
    )
    assert ledger.affords(gossip_bytes + plan.budget.merge_bytes, Purpose.STORE, bulk=True)
    assert plan.sites[0].budget_bytes <= forecast(plan).budget_bytes <= plan.sites[1].budget_bytes


def test_many_poor_sites_set_the_plan():
    plan = plan_for(with_sites(northwake(), 200, budget_bytes=600_000_000))
    assert forecast(plan).budget_bytes == 600_000_000
