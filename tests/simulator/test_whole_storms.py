"""Whole passes keep their pace on fast links that lose packets, with slow and absent members."""

import dataclasses
from collections import Counter, defaultdict
from itertools import cycle

import pytest
from msgspec.structs import replace

from simulator import weather
from simulator.desk import StandInDesk
from simulator.faults import Trouble, each
from simulator.fleet import simulate
from simulator.plans import Setting, planned_passes
from simulator.transport import SimulatedTransport
from skerry.budget.meter import Purpose
from skerry.merge.align.visits import caller
from skerry.merge.align.visits.gauge import Gauge
from tests.simulator.telling import DAY_S, SEATINGS, run_to, seat

SITES, LAPS = 24, 12


def planned(room, **setting):
    """The visits have `room` times their forecast."""
    fast = Setting(SITES, 8, rate_bytes_s=2e6, round_trip_s=0.02, turns="whole", passes=LAPS, steps=4, coarse=True)
    plan = dataclasses.replace(fast, **setting).plan()
    visits = replace(plan.align.visits, duration_s=room * plan.align.visits.visit_s * planned_passes(plan))
    return replace(plan, align=replace(plan.align, visits=visits))


def run_visits(fleet):
    run_to(fleet, "cutoff")
    assert fleet.run_until(lambda: fleet.history[-1].name == "visits_over", DAY_S)
    return fleet.now_s - fleet.events("visit")[0].time_s, fleet.history[-1].fields["passes"]


@pytest.mark.parametrize("packet_loss", [0, 0.03])
@SEATINGS
def test_a_slow_link_that_its_own_gauge_misses_owns_nothing_when_time_is_short(monkeypatch, packet_loss, is_standing):
    monkeypatch.setattr(SimulatedTransport, "is_slow", lambda *_: False)  # short transfers strain no connection
    judged, original = Counter(), caller._slow
    monkeypatch.setattr(caller, "_slow", lambda *given: judged.update(found := original(*given)) or found)
    with simulate(planned(room=0.9, is_standing=is_standing), 0, parts=4) as fleet:
        slow = {cell[3] for cell in fleet.plan.cells}
        for site in slow:
            Trouble(fleet).slow_down(site, 0.1)
        fleet.network.packet_loss = packet_loss
        run_visits(fleet)
        owners = {event.site for event in fleet.events("visit_owned") if event.fields["number"] > 3}
    assert not owners & slow and {site for site, visits in judged.items() if visits > 1} == slow
    assert is_standing or owners == set(range(SITES)) - slow


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the baton goes to the first member that answers")
def test_a_slow_link_calls_no_visit_since_its_rosters_would_come_late(monkeypatch):
    monkeypatch.setattr(SimulatedTransport, "is_slow", lambda *_: False)
    with simulate(planned(room=10), 0, parts=4) as fleet:
        for site in (slow := {cell[n + k] for n, cell in enumerate(fleet.plan.cells) for k in (0, 3)}):
            Trouble(fleet).slow_down(site, 0.1)
        run_visits(fleet)
        callers = [event.site for event in fleet.events("visit_calling") if event.fields["number"] > 6]
    assert len(callers) > 2 * LAPS and not slow & {*callers}


@SEATINGS
def test_a_member_that_its_timings_call_slow_owns_nothing_even_with_time_to_spare(monkeypatch, is_standing):
    rates = defaultdict(cycle([1, 2_000_000, 2_000_000]).__next__)
    monkeypatch.setattr(Gauge, "best_bytes_s", property(rates.__getitem__))
    with simulate(planned(room=10, is_standing=is_standing), 0, parts=4) as fleet:
        run_visits(fleet)
        gauges = (machine.incarnation.site.align.visits._calls.gauge for machine in fleet.machines)
        quick = {site for site, gauge in enumerate(gauges) if gauge.best_bytes_s > 1}
        owners = {event.site for event in fleet.events("visit_owned")}
        assert owners <= quick < set(range(SITES)) and (is_standing or owners == quick)


def test_a_member_that_only_its_timings_call_slow_is_still_waited_for(monkeypatch):
    rates = defaultdict(cycle([1, 2_000_000, 2_000_000, 2_000_000]).__next__)
    monkeypatch.setattr(Gauge, "best_bytes_s", property(rates.__getitem__))
    with simulate(planned(room=0.9), 0, parts=4) as fleet:
        for site in range(SITES):
            Trouble(fleet).slow_arithmetic(site, 1 + site / 100)
        run_visits(fleet)
        assert {event.fields["members"] for event in fleet.events("visit_stepped") if event.fields["number"] > 1} == {8}


def test_on_long_links_that_carry_less_than_planned_nobody_sends_the_result_over_three_times():
    far = Setting(32, 16, 20_000_000, rate_bytes_s=250e3, round_trip_s=1.2, duration_s=3 * DAY_S, steps=4, coarse=True)
    with simulate(plan := dataclasses.replace(far, turns="whole", passes=1).plan(), 0, parts=16) as fleet:
        for site in range(32):
            Trouble(fleet).slow_down(site, 0.8)
        run_visits(fleet)
        assert max(sent[Purpose.SEAL] for sent in fleet.network.sent_bytes) < 3 * plan.align.visits.result_bytes


def with_a_silent_site_in_each_cell(room):
    with simulate(plan := planned(room), 0, parts=4) as fleet:
        run_to(fleet, "visit")
        for cell in plan.cells:
            Trouble(fleet).go_offline(cell[3])
        took_s, passes = run_visits(fleet)
    return took_s, passes, plan.align.visits.duration_s


def test_a_fleet_that_is_short_of_time_waits_less_for_the_absent():
    (hurried_s, hurried, _), (easy_s, easy, _) = map(with_a_silent_site_in_each_cell, (1.5, 10))
    assert hurried_s / hurried < 0.8 * easy_s / easy


def test_the_time_of_roll_calls_counts_towards_the_end():
    took_s, _, allowed_s = with_a_silent_site_in_each_cell(room=2)
    assert took_s < 1.1 * allowed_s


TOO_SLOW = pytest.mark.xfail(strict=True, reason="the passes give up only a fifth of their time")


@pytest.mark.parametrize("speed", [0.45, 0.4, pytest.param(0.3, marks=TOO_SLOW)])
def test_a_fleet_whose_links_are_all_slower_than_planned_ends_by_its_deadline(speed):
    plan = Setting(SITES, 8, duration_s=1800, turns="whole", passes=None, steps=4, coarse=True).plan()
    with simulate(plan, 0, parts=8) as fleet:
        for site in range(SITES):
            Trouble(fleet).slow_down(site, speed)
        assert fleet.run_until(lambda: all(machine.final for machine in fleet.machines), DAY_S)
        assert fleet.now_s < plan.duration_s
        assert fleet.finals[0].manifest.corrections[0].passes > planned_passes(plan) / 2


@SEATINGS
def test_a_churning_fleet_that_would_end_in_time_keeps_its_passes(monkeypatch, is_standing):
    seat(monkeypatch, weather, is_standing)
    assert weather.run_seed(42027, whole=True)[0].broken is None


@pytest.mark.parametrize("room", [10, 1])
def test_a_member_whose_processor_is_three_times_slower_is_in_half_of_its_cells_steps(monkeypatch, room):
    async def total(desk, part, gradients, steering, original=StandInDesk.total):
        steps.update(list(gradients))
        return await original(desk, part, gradients, steering)

    steps = Counter()
    monkeypatch.setattr(StandInDesk, "total", total)
    with simulate(planned(room, sites=16, parameters=20_000_000, passes=8), 0, parts=4) as fleet:
        for cell in fleet.plan.cells:
            Trouble(fleet).slow_arithmetic(cell[3], 3)
        run_visits(fleet)
    assert min(steps[site] for site in range(16)) >= max(steps.values()) / 2


def test_owners_that_pause_again_and_again_cost_time_and_no_passes():
    def passes(pauses):
        plan = planned(room=1.6, is_standing=True)
        with simulate(plan, 0, parts=4) as fleet:
            run_to(fleet, "visit_owned")
            for _ in range(pauses):
                owners = {event.site for event in fleet.events("visit_owned")[-4:]}
                heal = each(Trouble(fleet).pause, owners)
                fleet.run_for(10 * plan.align.visits.visit_s)
                heal()
                fleet.run_for(2 * plan.align.visits.visit_s)
            run_to(fleet, "visits_over")
            return fleet.events("visits_over")[0].fields["passes"]

    assert passes(5) >= 0.9 * passes(0)


def wait_for_a_dead_site_s(planned_s, dead_for_s):
    """How long after the cutoff the contributors are settled, while the other members keep leaving."""
    plan = planned(room=10, sites=32, cell_size=16)
    plan = replace(plan, align=replace(plan.align, visits=replace(plan.align.visits, absence_s=planned_s)))
    with simulate(plan, 0, parts=4) as fleet:
        trouble, (dead, *others) = Trouble(fleet), plan.cells[0]

        def leave(site):
            fleet.timeline.after(40, trouble.go_offline(site))

        for turn in range(-10, 150):  # so that no member is there for a whole wait
            fleet.timeline.at(fleet.cutoff_s + 10 * turn, leave, others[turn % len(others)])
        fleet.timeline.at(fleet.cutoff_s - dead_for_s, trouble.die, dead)
        assert fleet.run_until(lambda: fleet.events("manifest"), DAY_S)
        waited_s = fleet.now_s - fleet.cutoff_s
        assert fleet.events("manifest")[0].fields["contributors"] == len(plan.sites) - 1
    return waited_s


def test_members_that_keep_leaving_wait_for_a_dead_site_once_and_not_twice():
    assert 400 < wait_for_a_dead_site_s(planned_s=400.0, dead_for_s=60) < 800


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a site's silence counts only from the cutoff")
def test_the_average_does_not_wait_long_for_a_site_that_died_long_before_the_cutoff():
    assert wait_for_a_dead_site_s(planned_s=400.0, dead_for_s=900) < 400
