import dataclasses

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from skerry.errors import BadInput
from skerry.formats.layout import Layout, TensorSpec
from skerry.formats.plan import UNMETERED_BYTES, SitePlan
from skerry.merge.align.visits import course
from skerry.planning.align import work_s
from skerry.planning.forecast import forecast
from skerry.planning.planner import plan_for
from skerry.tensors.cutting import block_shapes
from tests.planning.test_align import HOUR_S, northwake, request


@settings(derandomize=True, deadline=None, max_examples=40, database=None)
@given(st.integers(64, 2000), st.floats(3, 60), st.integers(0, 80), st.floats(6, 200))
def test_every_plan_of_visits_fits_its_budget_and_takes_over_half_of_the_run_only_to_fill_it(
    sites, models, overhead, hours
):
    changes = {"turns": "whole", "packet_overhead_bytes": overhead, "duration_s": hours * HOUR_S}
    plan = plan_for(request(sites, models=models, **changes))
    expected, align, held = forecast(plan), plan.align, plan.budget
    visits, cells = align.visits, len(plan.cells)
    assert align.sums.passes(cells) == 0
    assert align.passes(cells) == visits.laps * cells
    assert visits.laps * visits.visit_bytes + visits.closing_bytes < align.allowance_bytes
    assert expected.sent_bytes + expected.reserve_bytes < expected.budget_bytes
    assert held.merge_bytes + held.align_bytes + held.seal_bytes > expected.busiest_merge_bytes
    assert expected.floor_s < expected.window_s < plan.duration_s - plan.cutoff_s <= 0.8 * plan.duration_s + 1e-6
    assert plan.cutoff_s >= plan.duration_s / 2 - 1e-6 or align.expected_s > 0.6 * align.duration_s
    least_s = visits.visit_s - visits.gradient_s + work_s(plan.layout)
    assert 2 * least_s * 0.8 * align.passes(cells) <= visits.duration_s < align.duration_s
    assert plan.gossip.rounds


def test_at_the_real_size_bytes_limit_the_visits_and_time_does_not():
    plan, unhurried = (plan_for(northwake(turns="whole", align_s=each)) for each in (None, 55 * HOUR_S))
    assert plan.align.visits.laps == unhurried.align.visits.laps > 30


def test_outages_lengthen_the_forecast_and_short_ones_most():
    weathers = {}, {"offline": 0.15, "outage_s": HOUR_S}, {"offline": 0.15, "outage_s": 60}, {"offline": 0.3}
    plans = [plan_for(request(96, turns="whole", duration_s=72 * HOUR_S, **each)).align for each in weathers]
    assert [each.visits.visit_s for each in plans] == sorted({each.visits.visit_s for each in plans})
    assert all(each.expected_s < 0.9 * each.duration_s for each in plans)


def test_owners_stand_unless_a_small_model_in_a_large_calm_fleet_cannot_pay_for_it():
    assert plan_for(northwake(turns="whole")).align.visits.is_standing
    assert not plan_for(request(600, turns="whole")).align.visits.is_standing
    assert plan_for(request(600, turns="whole", offline=0.15)).align.visits.is_standing


def test_spare_hours_go_to_the_rows_of_a_large_model_alone_and_only_while_they_are_spare():
    small, large = (plan_for(each).align.visits for each in (request(600, turns="whole"), northwake(turns="whole")))
    assert not small.least_gradient_s and large.gradient_s > 1.4 * large.least_gradient_s
    calm = course.first(large, 18)
    slow = replace(calm, visit_s=1.2 * calm.visit_s)
    assert [course.gradient_s(large, each) for each in (calm, slow)] == [large.gradient_s, large.least_gradient_s]
    assert course.visits_left(large, slow) == course.visits_left(large, calm)


def test_a_larger_model_takes_more_rows_in_a_pass():
    small, large = (plan_for(each).align.visits for each in (request(600, turns="whole"), northwake(turns="whole")))
    assert small.rows == 2048
    assert large.rows > 20 * small.rows


def pieces(shapes, merge_hours=36):
    """Of the first matrix."""
    times = {"duration_s": 72 * HOUR_S, "align_s": merge_hours * HOUR_S, "round_trip_s": 1.2}
    asked = request(600, shapes, rate_bytes_s=250_000, turns="whole", **times)
    return len(block_shapes(shapes[0], plan_for(asked).align.visits.settings))


def test_wide_matrices_stay_whole_or_are_halved_as_far_as_the_hours_allow():
    assert pieces([(2500, 2500)] * 8, merge_hours=57) <= 2 < pieces([(2500, 2500)] * 8, merge_hours=12)
    assert pieces([(768, 1536)] * 8) == pieces([(512, 512)] * 40) == 1


def test_quick_links_bring_no_block_that_would_fill_an_owners_memory():
    asked = request(600, [(2500, 2500)] * 8, rate_bytes_s=1e8, duration_s=72 * HOUR_S, turns="whole")
    assert len(block_shapes((2500, 2500), plan_for(asked).align.visits.settings)) == 2


def test_one_matrix_that_is_the_whole_model_has_several_owners():
    assert pieces([(1000, 1000)]) == 4


def test_a_small_model_in_a_hurry_gets_more_owners():
    hurried, unhurried = (plan_for(request(600, turns="whole", duration_s=hours * HOUR_S)) for hours in (6, 100))
    assert hurried.align.visits.settings.most_values < unhurried.align.visits.settings.most_values == 512**2
    assert hurried.align.visits.laps > 0.85 * unhurried.align.visits.laps


def test_turns_of_none_leave_only_the_closing():
    align = plan_for(northwake(turns="none")).align
    assert align.passes(18) == align.sums.closing_passes > 0
    assert plan_for(northwake(turns="sketch")).align.sums.laps


@pytest.mark.parametrize(
    ("sites", "wrong", "words", "remedy"),
    [
        (16, {}, "Set cell_size = 8", {"cell_size": 8}),
        (6, {}, "Use 8 sites or more", None),
        (64, {"models": 1.7}, "Raise run.budget", {"models": 5}),
        (600, {"duration_s": 900}, "Raise run.duration", {"duration_s": 9000}),
        (600, {"align_s": 60}, "Raise merge.align_time", {"align_s": 6000}),
    ],
)
def test_whole_passes_that_cannot_work_are_refused_with_the_remedy(sites, wrong, words, remedy):
    with pytest.raises(BadInput, match=f"merge.turns: .*{words}"):
        plan_for(request(sites, turns="whole", **wrong))
    assert not remedy or plan_for(request(sites, turns="whole", **remedy)).align.visits


@pytest.mark.parametrize(
    ("sites", "changes", "turns"),
    [
        (600, {}, "whole"),
        (2000, {}, "whole"),
        (200, {"models": 20}, "whole"),
        (200, {}, "sketch"),
        (96, {"models": 30}, "sketch"),
        (16, {}, "sketch"),
        (600, {"parent": "last-month"}, "whole"),
        (600, {"duration_s": 1800}, "sketch"),
        (600, {"models": 2}, "sketch"),
        (600, {"shapes": [(480, 480)], "models": 20}, "sketch"),
    ],
)
def test_auto_takes_whole_passes_where_enough_of_them_fit(sites, changes, turns):
    assert plan_for(request(sites, turns="auto", **changes)) == plan_for(request(sites, turns=turns, **changes))


@pytest.mark.parametrize(("name", "shape"), [("backbone", (500, 500)), ("norm.running_var", (64,))])
def test_auto_keeps_sketched_passes_for_a_frozen_backbone_and_for_batchnorm(name, shape):
    usual = request(600, turns="auto")
    layout = Layout((*usual.layout.tensors, TensorSpec(name, shape, "float32", trainable=False)))
    assert not plan_for(dataclasses.replace(usual, layout=layout)).align.visits


@pytest.mark.parametrize("parent", [None, "last-month"])
def test_the_passes_are_told_of_a_parent(parent):
    assert plan_for(request(600, turns="auto", parent=parent)).align.visits.settings.pace.has_parent == bool(parent)


def with_hubs(count, speed=25, **changes):
    asked = northwake(128, turns="whole", **changes)
    hubs = (
        SitePlan(each.name, each.region, UNMETERED_BYTES, speed * 250_000, speed * 250_000)
        for each in asked.sites[:count]
    )
    return plan_for(dataclasses.replace(asked, sites=(*hubs, *asked.sites[count:])))


def test_one_unmetered_site_on_a_quick_link_nearly_doubles_the_visits_within_the_same_budgets():
    plain, hubbed, slow, many = with_hubs(0), with_hubs(1), with_hubs(1, speed=1), with_hubs(120)
    assert hubbed.align.visits.laps > 1.9 * plain.align.visits.laps > 1.9 * 0.95 * slow.align.visits.laps
    assert many.align.visits.laps > hubbed.align.visits.laps
    assert all(forecast(plan).sent_bytes < plain.sites[0].budget_bytes for plan in (hubbed, many))
    assert not with_hubs(1, billing="both").align.visits.hub_share
    with pytest.raises(BadInput, match="every site is unmetered"):
        with_hubs(128)


def test_a_very_large_fleet_gets_cells_that_spend_its_bytes_in_the_same_hours():
    chosen, stated = (plan_for(northwake(2000, turns="auto", cell_size=each)) for each in (None, 32))
    assert len(stated.cells) == 62 and len(chosen.cells) <= 31
    assert forecast(chosen).useful_bytes > 0.9 * forecast(plan_for(northwake(turns="auto"))).useful_bytes
    assert forecast(chosen).useful_bytes > 1.5 * forecast(stated).useful_bytes


def test_a_small_budget_gets_smaller_cells_and_so_more_passes():
    chosen, stated = (plan_for(request(600, models=3, turns="whole", cell_size=each)) for each in (None, 32))
    assert min(map(len, chosen.cells)) >= 16
    assert chosen.align.passes(len(chosen.cells)) > 1.25 * stated.align.passes(len(stated.cells))


@pytest.mark.parametrize("asked", [northwake(turns="auto"), request(300, turns="whole"), request(600, turns="sketch")])
def test_other_fleets_keep_the_usual_cells(asked):
    assert plan_for(asked).cells == asked.cells


def test_many_sites_round_the_result_to_fewer_bits_the_more_they_are_short_of_passes():
    asked = [(600, 5, "whole"), (300, 5, "whole"), (600, 2.5, "whole"), (600, 5, "sketch"), (96, 5, "whole")]
    plans = (plan_for(request(sites, models=models, turns=turns)) for sites, models, turns in asked)
    assert [plan.align.sums.final_bits for plan in plans] == [7.5, 6.5, 5.5, 8, 8]


def test_cells_take_shifts_only_with_enough_cells_and_laps_and_no_parent():
    asked = [(600, {}), (600, {"models": 3}), (600, {"parent": "last-month"}), (200, {})]
    plans = (plan_for(request(sites, turns="whole", **changes)) for sites, changes in asked)
    assert [bool(plan.align.visits.shift_cells) for plan in plans] == [True, False, False, False]


def test_many_sites_damp_steep_directions_unless_they_have_a_parent_and_fewer_passes_take_longer_steps():
    asked = [(600, {}), (600, {"models": 2.5}), (600, {"parent": "last-month"}), (96, {})]
    found = [plan_for(request(sites, turns="whole", **changes)).align.visits.settings for sites, changes in asked]
    assert [bool(each.step.damping) for each in found] == [True, True, False, False]
    assert 1.3 < found[0].pace.least_boost < 0.8 * found[1].pace.least_boost
    assert not found[2].pace.least_boost and not found[3].pace.least_boost


def test_a_damped_step_takes_shifts_in_fewer_laps():
    visits = plan_for(request(600, turns="whole", most_passes=18)).align.visits
    assert visits.shift_cells and visits.laps == 18
    assert not plan_for(request(96, turns="whole", most_passes=18, cell_size=8)).align.visits.shift_cells
