"""Stories of processors far slower than planned. The fleet may be late, but it wastes no bytes and excludes nobody."""

from collections import Counter

import pytest

from skerry.budget.meter import Purpose
from tests.simulator.telling import contributors, run_to, story

FAST_LINKS = {"cell_size": 6, "rate_bytes_s": 2e6, "round_trip_s": 0.02, "steps": 16}
CALL_S = 0.2  # a handshake then takes twelve seconds at each end, and the plan's patience is three


def sent(fleet):
    return sum(fleet.network.sent_bytes, Counter())


@pytest.fixture(scope="module")
def unhurried_bytes():
    with story(12, **FAST_LINKS) as (fleet, _):
        contributors(fleet)
        return sent(fleet)


@pytest.mark.parametrize(("slow", "call_s"), [(range(12), CALL_S), (range(1), CALL_S / 20)])
@pytest.mark.parametrize("restarted", [False, True])
def test_slow_processors_cost_time_and_nothing_else(unhurried_bytes, slow, call_s, restarted):
    with story(12, **FAST_LINKS) as (fleet, trouble):
        trouble.slow_processors(slow, call_s)
        for site in slow if restarted else ():
            trouble.crash(site)()
        trouble.harmed.clear()
        assert contributors(fleet) == set(range(12))
        assert sent(fleet)[Purpose.UPKEEP] < 2 * unhurried_bytes[Purpose.UPKEEP]
        assert sent(fleet).total() < 1.1 * unhurried_bytes.total()


def test_a_lone_site_that_is_silent_for_longer_than_the_grace_costs_the_others_little(unhurried_bytes):
    with story(12, **FAST_LINKS) as (fleet, trouble):
        trouble.slow_processors([0], CALL_S)
        trouble.harmed.add(0)
        assert contributors(fleet) >= set(range(1, 12))
        assert sent(fleet).total() < 1.1 * unhurried_bytes.total()


def test_a_fleet_that_was_slow_finds_a_silent_site_as_soon_as_ever():
    with story(12, **FAST_LINKS) as (fleet, trouble):
        heal = trouble.slow_processors(range(12), CALL_S)
        fleet.run_for(fleet.plan.cutoff_s / 3)
        heal()
        run_to(fleet, "cutoff")
        trouble.crash(0, power_loss=True)
        assert contributors(fleet) == set(range(1, 12))
        assert fleet.now_s < fleet.plan.cutoff_s + 3 * fleet.plan.merge.grace_s
