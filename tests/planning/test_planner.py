import dataclasses
import re

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from skerry.errors import BadInput
from skerry.fleet.units import parse_budget, parse_duration
from skerry.formats.layout import Layout, TensorSpec
from skerry.formats.plan import Plan, SitePlan
from skerry.planning.forecast import forecast
from skerry.planning.planner import plan_for
from skerry.planning.request import PlanRequest

SHAPES = [(1024, 96), (1024,), (896, 1024), (896,), (12, 896), (12,)]
LAYOUT = Layout(tuple(TensorSpec(f"t{index}", shape, "float32") for index, shape in enumerate(SHAPES)))
M = LAYOUT.model_bytes


def request(sites=600, models=5.0, **changes):
    roster = tuple(SitePlan(f"s{index}", "", round(models * M), 62_500, 62_500) for index in range(sites))
    fields = {"duration_s": 7200, "round_trip_s": 0.1, "steps": 2048} | changes
    return PlanRequest(name="run", sites=roster, layout=LAYOUT, initial_digest="", **fields)


@settings(derandomize=True, deadline=None, max_examples=60, database=None)
@given(st.integers(4, 1000), st.floats(2, 60), st.integers(0, 80), st.sampled_from(["sketch", "whole", "none"]))
def test_every_plan_fits_its_budget_and_deadline(sites, models, overhead, method):
    plan = plan_for(request(sites, models, packet_overhead_bytes=overhead, gossip_method=method))
    expected, held = forecast(plan), plan.budget
    before_cutoff = expected.bytes_by_purpose["gossip"] + expected.bytes_by_purpose["upkeep"] + held.observer_bytes
    merge_bytes = held.merge_bytes + held.align_bytes + held.seal_bytes
    assert before_cutoff + merge_bytes + held.last_reserve_bytes + held.margin_bytes <= round(models * M)
    assert merge_bytes > expected.busiest_merge_bytes >= expected.merge_bytes
    assert plan.align or models < 2.5  # a few sites' commit and the reserves take nearly all of less
    assert expected.merge_share_of_bytes > 0.5 or not plan.align
    assert 0 < plan.cutoff_s < plan.duration_s - expected.window_s - plan.merge.grace_s
    assert plan.merge.pieces % min(map(len, plan.cells)) == 0
    assert msgspec.json.decode(msgspec.json.encode(plan), type=Plan).digest == plan.digest


def test_the_reference_budget_is_spent_and_none_of_it_on_precision():
    assert forecast(plan_for(request())).unspent_bytes < 0.05 * M
    plan = plan_for(request(align_s=3500))
    assert plan.merge.bits == plan_for(request(models=30)).merge.bits < 3
    expected = forecast(plan)
    assert expected.unspent_bytes < 0.05 * M
    assert expected.commit_floor_s <= expected.model_time_s
    assert expected.merge_bytes > expected.bytes_by_purpose["gossip"] >= 1.28 * M - plan.align.visits.closing_bytes
    assert expected.bytes_by_purpose["gossip"] >= 1.13 * M


def test_without_aligning_the_plan_is_one_lean_commit_at_the_cutoff():
    plain, aligned = plan_for(request(align=False)), plan_for(request())
    assert plain.align is None
    assert plain.merge == aligned.merge
    assert plain.cutoff_s == pytest.approx(aligned.cutoff_s + aligned.align.duration_s)
    assert forecast(plain).window_s == forecast(plain).commit_window_s


def test_a_small_fleet_gets_more_bits():
    assert plan_for(request(16, models=2)).merge.bits > plan_for(request(600, models=2)).merge.bits
    assert plan_for(request(models=2)).gossip.rounds > 0


def test_a_larger_budget_is_put_to_use():
    assert forecast(plan_for(request(models=30, duration_s=6 * 3600, turns="sketch"))).sent_bytes > 25 * M


@pytest.mark.parametrize("hours", [6, 72])
def test_by_default_a_larger_budget_is_put_to_use_unless_the_passes_fill_their_time(hours):
    usual, rich = (plan_for(request(models=models, duration_s=hours * 3600)) for models in (5, 30))
    assert rich.align.passes(len(rich.cells)) > 1.5 * usual.align.passes(len(usual.cells))
    if hours == 6:
        assert rich.align.expected_s > 0.6 * rich.align.duration_s and rich.cutoff_s < 0.51 * rich.duration_s
    else:
        assert forecast(rich).unspent_bytes < M


def test_gossip_passes_the_merge_when_told_to():
    told = forecast(plan_for(request(models=30, gossip_bytes=20 * M, turns="sketch")))
    assert told.bytes_by_purpose["gossip"] > 18 * M


def test_the_commit_must_suit_the_poorest_and_the_slowest_site():
    plain = request(16)
    sites = (SitePlan("poor", "", 3 * M, 62_500, 62_500), SitePlan("slow", "", 9 * M, 1e6, 31_250), *plain.sites[2:])
    mixed, usual = forecast(plan_for(dataclasses.replace(plain, sites=sites))), forecast(plan_for(plain))
    assert mixed.sent_bytes == pytest.approx(usual.sent_bytes, rel=0.02)
    assert mixed.commit_floor_s == pytest.approx(2 * usual.commit_floor_s, rel=0.03)
    with pytest.raises(BadInput, match="the budget of poor"):
        plan_for(dataclasses.replace(plain, sites=sites, precision="lossless"))


@pytest.mark.parametrize("changes", [{}, {"precision": "lossless"}, {"precision": 16.0}, {"gossip_bytes": 3 * M}])
@pytest.mark.parametrize("sites", [4, 600])
def test_a_refusal_names_a_budget_and_a_duration_that_just_fit(sites, changes):
    with pytest.raises(BadInput) as refusal:
        plan_for(request(sites, 0.5, duration_s=20, **changes))
    in_bytes, in_models, duration = re.search(r"least (.+?) \((.+?)\)\..+least (.+)\.$", str(refusal.value)).groups()
    for budget in (in_bytes, in_models):
        models = parse_budget(budget).to_bytes(M) / M
        plan_for(request(sites, models, duration_s=parse_duration(duration), **changes))
        with pytest.raises(BadInput, match=r"run\.budget"):
            plan_for(request(sites, 0.9 * models, **changes))
    with pytest.raises(BadInput, match=r"run\.duration"):
        plan_for(request(sites, 50, duration_s=0.9 * parse_duration(duration), **changes))
