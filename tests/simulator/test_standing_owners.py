"""Faults of a lot's owner and its standby. Every story also passes the checks of the promises."""

import dataclasses
from random import Random

import pytest

from simulator import healing, owner_faults
from simulator.faults import Trouble
from simulator.fleet import simulate
from simulator.owner_faults import seats
from simulator.plans import HOUR_S, Setting, planned_passes
from simulator.visit_checks import mean_steps, sealed_states
from simulator.weather import Weather
from skerry.budget.meter import Purpose
from skerry.merge.align.visits.states import LOST_VISITS
from tests.simulator.telling import DAY_S, SEATINGS, contributors, run_to, seat, story

LOTS = 4


def standing(sites=18, **setting):
    usual = {"turns": "whole", "passes": 6, "steps": 4, "coarse": True, "duration_s": 12 * HOUR_S}
    return story(sites, cell_size=6, is_standing=True, **usual | {"parameters": 4_000_000} | setting)


def site_at(fleet, moment, number):
    def is_there():
        return fleet.history[-1].name == moment and fleet.history[-1].fields["number"] >= number

    run_to(fleet, "cutoff")
    assert fleet.run_until(is_there, DAY_S)
    return fleet.history[-1].site


def steps_in(fleet, number):
    return sum(event.fields["number"] == number for event in fleet.events("visit_stepped"))


def outcome(fleet):
    """The steps that the worst part has lost, and how often any went on from a view."""
    assert fleet.finish(DAY_S)
    states = sealed_states(fleet, fleet.finals[0].manifest)
    visits = len({event.fields["number"] for event in fleet.events("visit_owned")})
    assert mean_steps(fleet, fleet.finals[0].manifest) >= 0.9 * planned_passes(fleet.plan)
    return visits - min(state.steps for state in states), sum(state.restarts for state in states)


def test_in_calm_weather_a_pass_sends_the_total_in_place_of_the_state():
    with standing() as (fleet, _):
        assert outcome(fleet) == (0, 0)
        sent_bytes = sum(sent[Purpose.HANDOVER] for sent in fleet.network.sent_bytes)
        assert sent_bytes < 0.7 * mean_steps(fleet, fleet.finals[0].manifest) * fleet.plan.align.visits.state_bytes


@pytest.mark.parametrize("moment", ["visit_owned", "visit_followed", "visit_gathered", "visit_stepped"])
def test_an_owner_that_dies_at_any_moment_loses_no_step(moment):
    with standing() as (fleet, trouble):
        trouble.crash(owner := site_at(fleet, moment, 8), power_loss=True)
        site_at(fleet, "visit", 14)
        assert all(len(pair) == 2 and owner not in pair for pair in seats(fleet))
        assert outcome(fleet) == (0, 0)


def test_an_owner_that_is_back_after_its_standby_has_stepped_does_not_step_too():
    with standing() as (fleet, trouble):
        heal = trouble.go_offline(site_at(fleet, "visit_followed", 8))
        assert fleet.run_until(lambda: steps_in(fleet, 8) == LOTS, DAY_S)
        heal()
        assert outcome(fleet) == (0, 0)
        assert steps_in(fleet, 8) == LOTS


def test_rivals_lose_no_step_and_take_none_twice():
    with standing() as (fleet, trouble):
        heal = owner_faults.make_rivals(trouble, site_at(fleet, "visit_followed", 8))
        site_at(fleet, "visit_stepped", 11)
        heal()
        assert outcome(fleet) == (0, 0)
        assert steps_in(fleet, 9) > LOTS


@pytest.mark.parametrize("fault", ["both lose power", "both are wiped", "both are split off"])
def test_a_lot_whose_two_sites_are_lost_goes_on_from_the_newest_view(fault):
    with standing(passes=20, budget_models=8) as (fleet, trouble):
        heal = owner_faults.KINDS[fault](trouble, site_at(fleet, "visit_stepped", 12))
        run_to(fleet, "visit_state_lost")
        site_at(fleet, "visit_stepped", fleet.events("visit")[-1].fields["number"] + 2)
        heal()
        lost, restarts = outcome(fleet)
        assert lost <= LOST_VISITS + 2 and restarts


def test_two_sites_that_are_back_within_a_visit_keep_their_lot():
    with standing() as (fleet, trouble):
        heal = owner_faults.split_off_both(trouble, site_at(fleet, "visit_followed", 8))
        fleet.timeline.after(fleet.plan.align.visits.visit_s / 3, heal)
        assert outcome(fleet) == (0, 0)


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_an_owner_that_has_forgotten_its_state_takes_the_standbys(disk):
    with standing() as (fleet, trouble):
        trouble.crash(site_at(fleet, "visit_stepped", 8), disk=disk)()
        assert outcome(fleet) == (0, 0)


@pytest.mark.parametrize("left", [0, 2])
def test_an_owner_that_is_short_of_bytes_loses_no_step(left):
    with standing() as (fleet, trouble):
        owner_faults.drain(trouble, site_at(fleet, "visit_owned", 8), left)
        assert outcome(fleet) == (0, 0)


MISSES_ITS_STEP = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a step does not wait for a member that began last and then left"
)


@pytest.mark.parametrize("begins", ["first", pytest.param("last", marks=MISSES_ITS_STEP)])
def test_a_member_that_leaves_while_it_sends_its_gradient_sends_only_the_rest(begins):
    def sent_bytes(pause_s):
        with standing(parameters=20_000_000, passes=4) as (fleet, trouble):
            site_at(fleet, "visit", 7)
            site_at(fleet, "visit_followed", 7)
            unseated = {*fleet.plan.cells[0]}.difference(*seats(fleet))
            assert begins == "last" or fleet.run_until(
                lambda: (at := fleet.history[-1]).name == "visit_updated" and at.site in unseated, DAY_S
            )
            member = fleet.history[-1].site if begins == "first" else min(unseated)
            for other in {*fleet.plan.cells[0]} - {member}:  # so that it is back before they have sent theirs
                trouble.slow_down(other, 0.6)
            sent = len(fleet.events("visit_sent", member))
            assert fleet.run_until(lambda: len(fleet.events("visit_sent", member)) > sent, DAY_S)
            before = fleet.network.sent_bytes[member][Purpose.PASSES]
            while fleet.network.sent_bytes[member][Purpose.PASSES] < before + gradient_bytes(fleet) * 0.6:
                fleet.run_for(1)
            fleet.timeline.after(pause_s, trouble.go_offline(member))
            site_at(fleet, "visit_stepped", 7)
            assert fleet.history[-1].fields["members"] == 6
            assert fleet.run_until(lambda: steps_in(fleet, 7) == len(seats(fleet)), DAY_S)
            return fleet.network.sent_bytes[member][Purpose.PASSES] - before

    def gradient_bytes(fleet):
        return fleet.plan.align.visits.gradient_bytes

    assert sent_bytes(pause_s=20) < 1.3 * sent_bytes(pause_s=0)


def test_a_slow_site_never_writes_the_result_although_it_has_saved_the_most():
    with standing() as (fleet, trouble):
        run_to(fleet, "averaged")
        for site in (slow := {cell[2] for cell in fleet.plan.cells}):
            trouble.slow_down(site, 0.1)
        assert fleet.finish(DAY_S)
        assert not slow & {event.site for event in fleet.events("result_written")}
        assert not slow & {event.site for event in fleet.events("visit_owned") if event.fields["number"] > 9}


@pytest.mark.parametrize("spell_s", [60, 240])
def test_outages_around_the_cutoff_exclude_only_the_dead(spell_s):
    with standing(passes=20, budget_models=8) as (fleet, trouble):
        fleet.run_for(fleet.plan.cutoff_s - 10 * spell_s)
        trouble.crash(0, power_loss=True)
        is_over = False

        def leave(site):
            return (lambda: None) if is_over else trouble.go_offline(site)

        trouble.churn(leave, 0.15, spell_s, Random(0))
        run_to(fleet, "visit")
        is_over = True
        assert contributors(fleet) == set(range(1, 18))


@SEATINGS
@pytest.mark.parametrize("seed", [32002910, 31001739], ids=["half of a cell's disks are full", "an owner is busy"])
def test_faults_that_once_cost_steps(monkeypatch, seed, is_standing):
    seat(monkeypatch, healing, is_standing)
    assert not healing.run_seed(seed, whole=True)[0].broken


def test_outages_in_a_large_average_cost_time_and_few_bytes():
    def summing_bytes(share):
        plan = Setting(16, 8, 50_000_000, rate_bytes_s=250e3, duration_s=3 * DAY_S, steps=4, passes=None, coarse=True)
        with simulate(plan := dataclasses.replace(plan, turns="whole").plan(), 1) as fleet:
            fleet.network.whole_gossip = True
            Weather(60, share, from_s=plan.cutoff_s).begin(Trouble(fleet), Random(1))
            run_to(fleet, "cutoff")
            run_to(fleet, "averaged")
            return sum(sent[Purpose.STORE] + sent[Purpose.SUM] for sent in fleet.network.sent_bytes)

    assert summing_bytes(0.15) < 1.1 * summing_bytes(0)


def test_a_member_that_is_back_before_the_next_visit_begins_is_in_the_step():
    with standing() as (fleet, trouble):
        site_at(fleet, "visit", 8)
        member = next(site for site in fleet.plan.cells[1] if not any(site in pair for pair in seats(fleet)))
        assert fleet.run_until(lambda: fleet.history[-1][1:3] == (member, "visit_sent"), DAY_S)
        heal = trouble.go_offline(member)
        resume = trouble.pause(site_at(fleet, "visit_calling", 9))
        fleet.timeline.after(2, heal)
        fleet.run_for(fleet.plan.align.visits.visit_s / 2)
        resume()
        assert outcome(fleet) == (0, 0)
        assert max(e.fields["members"] for e in fleet.events("visit_stepped") if e.fields["number"] == 8) == 6
