"""Faults that never heal. Every story also passes the checks of the promises."""

from random import Random
from unittest import mock

import pytest
from msgspec.structs import replace

from simulator import weather
from simulator.faults import Trouble
from simulator.fleet import simulate
from simulator.plans import HOUR_S, Setting
from skerry.merge.align.turns.steering import CHURN, STUCK
from tests.simulator.telling import run_to, story
from tests.simulator.turns import (
    align_of,
    aligning,
    duration_s,
    heard,
    leave_no_spare_time,
    log_of,
    planned_passes,
    root_of,
    run_to_pass,
)

FAR = {"round_trip_s": 1.2, "steps": 8, "spare_models": 1}


def churn(fleet, trouble, spell_s):
    weather.Weather(spell_s, from_s=fleet.now_s).begin(trouble, Random(1))


def first_final(fleet, within_s):
    assert fleet.run_until(lambda: fleet.finals, within_s)
    return fleet.finals[0].manifest


def passes(manifest):
    return sum(correction.passes for correction in manifest.corrections)


@pytest.mark.parametrize("seed", range(4))
def test_small_fleets_seal_in_time_whatever_keeps_striking_them(seed):
    assert not weather.run_seed(seed)[0].broken


@pytest.mark.parametrize(("sites", "cell_size", "width"), [(16, 16, 1), (24, 8, 3)])
def test_all_sites_make_their_passes_though_one_leaves_in_most_of_them(sites, cell_size, width):
    with aligning(sites, cell_size=cell_size, width=width, **FAR) as (fleet, trouble):
        run_to(fleet, "aligning")
        churn(fleet, trouble, spell_s=20)
        assert passes(first_final(fleet, HOUR_S)) >= planned_passes(fleet) - 1
        assert duration_s(fleet) < 4 * fleet.plan.align.expected_s


@pytest.mark.parametrize("may_send", [False, True])
def test_under_churn_a_root_that_leaves_costs_its_slice_and_no_timeout(monkeypatch, may_send):
    leave_no_spare_time(monkeypatch)
    with aligning(12, **FAR) as (fleet, trouble):
        run_to_pass(fleet, 1)
        for site in 9, 10, 11:
            trouble.crash(site)
            run_to_pass(fleet, log_of(fleet, 0).end.passes + 2)
        for site in 9, 10, 11:
            fleet.start(fleet.machines[site])
        for machine in () if may_send else fleet.machines:  # since the root may be a little ahead when it leaves
            machine.incarnation.learner.gradient_s = fleet.plan.link.round_trip_s
        while log_of(fleet, 0).end.absent:
            run_to_pass(fleet, log_of(fleet, 0).end.passes + 1)
        assert log_of(fleet, 0).end.is_brisk
        root, made, began_s = root_of(fleet), log_of(fleet, 0).end.passes, fleet.now_s
        witness = (root + 1) % 9
        trouble.go_offline(root)
        run_to_pass(fleet, made + 1, witness)
        assert fleet.now_s - began_s < fleet.plan.align.pass_s + fleet.plan.link.patience_s / 2
        run_to_pass(fleet, made + 3, witness)
        assert heard(fleet, witness)[made : made + 2] == [0, 11]
        fleet.network.offline.clear()


def test_turns_that_churn_makes_too_long_are_shortened_and_the_closing_is_not():
    plan = Setting(24, cell_size=12, passes=64, linger_s=HOUR_S, **FAR).plan()
    plan = replace(plan, align=replace(plan.align, duration_s=1.1 * plan.align.expected_s))
    with simulate(plan, seed=1) as fleet:
        run_to(fleet, "aligning")
        churn(fleet, Trouble(fleet), spell_s=20)
        manifest = first_final(fleet, HOUR_S)
        assert manifest.cut_short == CHURN
        assert planned_passes(fleet) / 2 <= passes(manifest) < 0.9 * planned_passes(fleet)
        ends = sorted((event.fields["number"], event.fields["passes"]) for event in fleet.events("turn_over"))
        *turns, closing = dict(ends).values()  # by the longest log, since a site that was away has a shorter one
        assert min(closing, passes(manifest) - sum(turns)) >= plan.align.sums.closing_passes


def test_a_stuck_turn_ends_though_some_peer_is_always_coming_back():
    with aligning(5) as (fleet, trouble):
        run_to_pass(fleet, 3)
        heal = trouble.isolate([3, 4])
        run_to_pass(fleet, 10)
        for site in 3, 4:
            align_of(fleet, site).rounds._catch_up._fetch = mock.AsyncMock(return_value=None)  # as if all had rotted
        trouble.crash(0, power_loss=True)
        heal()
        began_s = fleet.now_s
        while not fleet.finals:
            back = trouble.go_offline(4)
            fleet.run_for(60)
            back()
            fleet.run_for(60)
            assert fleet.now_s < began_s + 2 * HOUR_S
        assert fleet.finals[0].manifest.cut_short == STUCK
        assert passes(fleet.finals[0].manifest) >= 10


def test_a_small_budget_keeps_its_passes_when_a_third_of_the_sites_are_gone():
    small = {"parameters": 43_000, "budget_models": 10, "rate_bytes_s": 125_000, "round_trip_s": 0.02, "steps": 8}
    with story(32, duration_s=240, passes=None, **small) as (fleet, trouble):
        fleet.run_for(70)
        for site in range(0, 32, 3):
            trouble.crash(site, power_loss=True)
        assert not first_final(fleet, HOUR_S).cut_short


def test_a_far_fleet_meets_its_deadline_though_a_site_leaves_every_few_seconds():
    """Passes that waited out a timeout for each would end long after it."""
    plan = Setting(12, passes=24, linger_s=HOUR_S, duration_s=1.25 * HOUR_S, **FAR).plan()
    with simulate(plan, seed=0) as fleet:
        assert not weather.endure(fleet, weather.Weather(20, from_s=plan.cutoff_s - 160), Random(0), plan.duration_s)
