"""A member that keeps dropping out renews nobody else's grace period."""

import pytest

from simulator.plans import HOUR_S
from tests.simulator.telling import contributors, run_to, story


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
