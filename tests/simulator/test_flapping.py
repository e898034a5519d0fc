"""A member that keeps dropping out renews nobody else's grace period, and still gets the model."""

import pytest

from simulator.network import Noise
from simulator.plans import HOUR_S
from tests.simulator.telling import contributors, run_to, status, story


def with_long_grace(sites):
    return story(sites, duration_s=4 * HOUR_S, steps=8, parameters=8_000_000, coarse=True)


def exclusions(fleet):
    return [event for event in fleet.events("decided") if event.fields["outcome"] == "excluded"]


@pytest.mark.parametrize(("sites", "fault"), [(4, "cut"), (5, "cut"), (5, "power")])
def test_a_dead_member_is_excluded_while_another_flaps(sites, fault):
    with with_long_grace(sites) as (fleet, trouble):
        run_to(fleet, "cutoff")
        trouble.crash(0, power_loss=True)
        for _ in range(6):
            fleet.run_for(0.5 * fleet.plan.merge.grace_s)
            heal = trouble.isolate([1]) if fault == "cut" else trouble.crash(1, power_loss=True)
            fleet.run_for(0.3 * fleet.plan.merge.grace_s)
            heal()
        assert {event.fields["of"] for event in exclusions(fleet)} == {"site-0"}
        assert contributors(fleet) == set(range(1, sites))


def test_short_absences_of_a_member_that_is_heard_in_between_do_not_add_up():
    with with_long_grace(5) as (fleet, trouble):
        run_to(fleet, "cutoff")
        for _ in range(8):
            heal = trouble.isolate([1])
            fleet.run_for(0.5 * fleet.plan.merge.grace_s)
            heal()
            fleet.run_for(0.3 * fleet.plan.merge.grace_s)
        assert contributors(fleet) == set(range(5))


def test_a_dead_member_is_excluded_while_one_that_the_quorum_needs_keeps_restarting():
    with with_long_grace(4) as (fleet, trouble):
        run_to(fleet, "cutoff")
        trouble.crash(0, power_loss=True)
        for _ in range(10):
            fleet.run_for(0.5 * fleet.plan.merge.grace_s)
            restart = trouble.crash(1, power_loss=True)
            fleet.run_for(0.3 * fleet.plan.merge.grace_s)
            restart()
        assert {event.fields["of"] for event in exclusions(fleet)} == {"site-0"}


RUNS_DRY = pytest.mark.xfail(strict=True, raises=AssertionError, reason="handshakes use up the bytes of the merge")


@pytest.mark.parametrize("lost", [0, 0.02, pytest.param(0.1, marks=RUNS_DRY)])
def test_on_a_small_budget_a_site_whose_link_flaps_through_the_merge_is_saved_and_gets_the_model(lost):
    """The audit's `flapping`. Here a lost message resets its connection, so it costs far more than a lost packet."""
    small = {"parameters": 83_000, "budget_models": 3, "precision": 6, "rate_bytes_s": 125_000, "round_trip_s": 0.02}
    with story(6, duration_s=200, passes=None, **small) as (fleet, trouble):
        trouble.add_noise(Noise(lost=lost))
        fleet.run_for(0.2 * fleet.plan.cutoff_s)
        while fleet.now_s < fleet.plan.duration_s + 30:
            heal = trouble.isolate([0])
            fleet.run_for(fleet.random.uniform(1, 9))
            heal()
            fleet.run_for(fleet.random.uniform(1, 3))
        assert contributors(fleet) == set(range(6))
        assert fleet.events("saved", 0) and status(fleet, 0).model_digest
