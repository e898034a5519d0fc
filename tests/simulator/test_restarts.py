"""Restarts and resets that go on and on cost time, and no more bytes than the bill has."""

from functools import cache

import pytest

from simulator.faults import Trouble
from simulator.fleet import simulate
from simulator.network import Link, Noise
from simulator.plans import Setting
from skerry.budget.restarts import PAUSE
from tests.simulator.telling import DAY_S, contributors, run_to, status, story
from tests.simulator.test_running_low import SMALL


def test_a_fleet_that_keeps_restarting_in_the_merge_finishes():
    with story(6, **SMALL) as (fleet, trouble):
        run_to(fleet, "frozen")
        for _ in range(150):
            for start in [trouble.crash(site) for site in range(6)]:
                start()
            fleet.run_for(5)
        assert contributors(fleet)


def test_a_crash_loop_is_named_and_costs_only_a_short_pause_once_it_has_ended():
    with story(6, passes=16, **SMALL) as (fleet, trouble):
        run_to(fleet, "frozen")
        for _ in range(60):
            for start in [trouble.crash(site) for site in range(6)]:
                start()
            fleet.run_for(12)
        assert [wait.what for wait in status(fleet, 0).waiting] == [PAUSE]
        fleet.run_for(30)
        assert PAUSE not in [wait.what for wait in status(fleet, 0).waiting]
        assert contributors(fleet) == set(range(6))


def test_restarts_that_the_budget_can_pay_for_cause_no_pause():
    with story(5) as (fleet, trouble):
        for _ in range(20):
            trouble.crash(0)()
            fleet.run_for(60)
        assert PAUSE not in [event.fields["what"] for event in fleet.events("waiting")]


@pytest.mark.parametrize("lost", [0.1, 0.3])
def test_a_fleet_whose_connections_keep_breaking_has_the_bytes_to_finish_once_they_hold(lost):
    small = {"parameters": 83_000, "budget_models": 3, "precision": 6, "rate_bytes_s": 125_000, "round_trip_s": 0.02}
    with story(6, duration_s=200, passes=None, **small) as (fleet, trouble):
        heal = trouble.add_noise(Noise(lost=lost))
        fleet.run_for(600)
        heal()
        assert contributors(fleet)


@cache
def after_broken_connections(seed):
    """Each site's waits just after they hold again, and whether the fleet goes on within a minute.

    Where a site is in its pause at that moment is a matter of chance, so the tests ask several seeds.
    """
    small = {"parameters": 83_000, "budget_models": 3, "precision": 6, "rate_bytes_s": 125_000, "round_trip_s": 0.02}
    with story(6, seed=seed, duration_s=200, passes=None, **small) as (fleet, trouble):
        heal = trouble.add_noise(Noise(lost=0.3))
        fleet.run_for(600)
        heal()
        fleet.run_for(10)
        waits = [[wait.what for wait in status(fleet, site).waiting] for site in range(6)]
        return waits, fleet.run_until(lambda: fleet.events("decided"), 50)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the pause follows the length of the trouble")
def test_a_fleet_goes_on_within_a_minute_of_its_connections_holding_again():
    assert all(after_broken_connections(seed)[1] for seed in range(1, 9))


def test_a_site_names_the_pause_that_outlasts_its_broken_connections():
    fleets = [after_broken_connections(seed) for seed in range(1, 9)]
    for waits, _ in fleets:
        assert sum("calls kept failing" in each[-1] for each in waits) > 3
    without_quorum = [all(each[0] == "a quorum of its cell" for each in waits) for waits, _ in fleets]
    assert sum(without_quorum) >= 7  # in the other, two sites have found one by then
    assert all(goes_on or lacks for (_, goes_on), lacks in zip(fleets, without_quorum, strict=True))


def test_a_site_that_is_billed_both_ways_and_keeps_losing_its_disk_stays_within_its_bill(monkeypatch):
    def counted(link, now_s, left_s, size_bytes, *, bulk, receive=Link.receive):
        if link is fleet.machines[0].link:
            received.append(size_bytes)
        return receive(link, now_s, left_s, size_bytes, bulk=bulk)

    received = []
    monkeypatch.setattr(Link, "receive", counted)
    with simulate(Setting(7, passes=None, budget_models=10, billing="both", linger_s=DAY_S).plan(), seed=1) as fleet:
        trouble = Trouble(fleet)
        run_to(fleet, "finished", site=0)
        for _ in range(10):
            trouble.crash(0, disk="empty")()
            fleet.run_for(600)
        assert sum(received) + fleet.network.sent_bytes[0].total() <= fleet.plan.sites[0].stated_budget_bytes


@pytest.mark.parametrize("moment", ["caught_up", "stored", "finished"])
def test_such_a_site_still_gets_the_model_after_one_lost_disk(moment):
    with story(5, passes=16, budget_models=10, billing="both", **SMALL) as (fleet, trouble):
        run_to(fleet, moment, site=0)
        fleet.run_for(10)
        trouble.crash(0, disk="empty")()
        assert contributors(fleet) == set(range(5))
