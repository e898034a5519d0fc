import dataclasses

import pytest

from skerry.fleet.units import parse_span
from skerry.formats.layout import Layout, TensorSpec
from skerry.formats.plan import SitePlan
from skerry.planning.forecast import forecast
from skerry.planning.planner import commit_bits, plan_for
from skerry.planning.request import PlanRequest

HOUR_S = 3600


def request(sites, shapes=((1000, 1000),), models=5.0, rate_bytes_s=62_500, **changes):
    layout = Layout(tuple(TensorSpec(f"w{index}", shape, "float32") for index, shape in enumerate(shapes)))
    budget_bytes = round(models * layout.model_bytes)
    roster = tuple(SitePlan(f"s{index}", "", budget_bytes, rate_bytes_s, rate_bytes_s) for index in range(sites))
    fields = {"duration_s": 100 * HOUR_S, "round_trip_s": 0.1, "turns": "sketch"} | changes
    return PlanRequest(name="run", sites=roster, layout=layout, initial_digest="", **fields)


def northwake(sites=600, **changes):
    return request(sites, [(5000, 10_000)], rate_bytes_s=250_000, duration_s=72 * HOUR_S, round_trip_s=1.2, **changes)


@pytest.mark.parametrize("shapes", [[(1000, 1000)], [(410, 410)], [(250_000, 4)], [(1_000_000,), ()]])
@pytest.mark.parametrize("sites", [8, 600])
def test_any_model_spends_a_larger_budget_on_more_and_larger_passes(shapes, sites):
    plans = [plan_for(request(sites, shapes, models)).align for models in (6, 15, 40)]
    assert plans[0].sums.site_passes < plans[1].sums.site_passes <= plans[2].sums.site_passes
    assert plans[0].pass_bytes < plans[1].pass_bytes < plans[2].pass_bytes


def test_turns_buy_ten_times_the_passes_that_a_site_pays_for_within_a_quarter_of_the_run():
    plan = plan_for(northwake())
    assert plan.align.sums.passes(len(plan.cells)) > 10 * plan.align.sums.site_passes > 2000
    assert forecast(plan).window_s < plan.duration_s - plan.cutoff_s <= plan.duration_s / 4 + 1e-6


@pytest.mark.parametrize(("text", "hours"), [("6h", 6), ("5 %", 3.6), ("40 min", 2 / 3)])
def test_less_time_widens_the_turns(text, hours):
    plan = plan_for(northwake(align_s=parse_span(text).to_seconds(72 * HOUR_S)))
    sums = plan.align.sums
    assert plan.align.expected_s < plan.align.duration_s == pytest.approx(hours * HOUR_S)
    assert sums.width > plan_for(northwake()).align.sums.width


def test_one_slow_site_does_not_set_the_pace_of_the_passes():
    usual = northwake()
    slow = SitePlan("slow", "", usual.sites[0].budget_bytes, 62_500, 62_500)
    mixed = plan_for(dataclasses.replace(usual, sites=(slow, *usual.sites[1:])))
    assert mixed.cutoff_s == pytest.approx(plan_for(usual).cutoff_s, abs=HOUR_S)


def test_one_poor_site_does_not_set_the_passes_of_the_others():
    usual = northwake()
    poor = SitePlan("poor", "", 300_000_000, 250_000, 250_000)
    rich, mixed = plan_for(usual), plan_for(dataclasses.replace(usual, sites=(poor, *usual.sites[1:])))
    assert mixed.align.sums.passes(len(mixed.cells)) > 0.9 * rich.align.sums.passes(len(rich.cells))


def test_a_pass_is_not_padded_far_past_the_whole_gradient():
    assert plan_for(request(8, [(30, 30)], 1e5)).align.sums.each_pass.total_bytes < 2000


def test_there_is_no_aligning_where_too_few_passes_fit():
    assert plan_for(request(8, align_s=1.0)).align is None


def test_larger_fleets_commit_in_fewer_bits():
    assert commit_bits(6) > commit_bits(96) > commit_bits(1000) > 1


def test_aligning_never_takes_the_time_for_training():
    plan = plan_for(request(4, [(200, 200)], 7, 125_000, duration_s=175, grace_s=120.0))
    assert plan.cutoff_s >= 0.2 * plan.duration_s - 1e-6
