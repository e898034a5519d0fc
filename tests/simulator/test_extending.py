"""`skerry extend`. Every story also passes the checks of the promises."""

from contextlib import contextmanager

import pytest

from simulator.orders import give
from simulator.plans import HOUR_S, planned_passes
from simulator.visit_checks import sealed_states
from skerry.formats.orders import Extend
from skerry.planning.extension import bought
from tests.simulator.telling import DAY_S, run_to, status, story

SMALL = {"parameters": 200_000, "steps": 8, "duration_s": 3 * HOUR_S}
KINDS = {
    "one cell": {"sites": 5, "passes": 64, **SMALL},
    "turns": {"sites": 10, "cell_size": 5, "passes": 64, **SMALL},
    "whole": {"sites": 10, "cell_size": 5, "turns": "whole", "passes": None, **SMALL},
}


@contextmanager
def at_progress(share, **setting):
    with story(**setting) as (fleet, trouble):
        run_to(fleet, "averaged", 0)
        while (status(fleet, 0).align.progress if status(fleet, 0).align else 0) < share:
            fleet.run_for(1)
        yield fleet, trouble


def passes(fleet):
    assert fleet.finish(DAY_S) and not fleet.finals[0].manifest.cut_short
    return fleet.finals[0].manifest.corrections[0].passes


def raised(fleet, times):
    return Extend(HOUR_S, round(times * fleet.plan.sites[0].budget_bytes))


@pytest.mark.parametrize("share", [0, 0.5, 0.93])
@pytest.mark.parametrize("kind", KINDS)
def test_more_bytes_buy_the_passes_that_the_command_names(kind, share):
    with at_progress(share, **KINDS[kind]) as (fleet, _):
        give(fleet, 3, raised(fleet, 1.5))
        more, planned = bought(fleet.plan, fleet.terms), planned_passes(fleet.plan)
        expected = more.passes if kind == "whole" or share < 0.9 else more.site_passes  # the closing has all sites
        assert expected > 0.25 * planned and passes(fleet) > planned + 0.8 * expected
        assert fleet.events("finished")[-1].time_s < fleet.plan.duration_s + fleet.terms.by_s
        assert kind == "whole" or passes(fleet) <= planned + status(fleet, 0).align.more_passes


def test_more_time_buys_whole_passes_where_the_plan_lacked_it():
    hurried = {**KINDS["whole"], "budget_models": 30, "duration_s": 600, "parameters": 1_000_000}
    with story(**hurried) as (twin, _):
        pass
    with at_progress(0.5, **hurried) as (fleet, _):
        give(fleet, 3, Extend(600))
        assert passes(fleet) > 1.8 * passes(twin) and fleet.events("finished")[-1].time_s < 1200


def test_the_rate_rises_again_and_has_fallen_by_the_end():
    with at_progress(0.9, **KINDS["whole"]) as (fleet, _):
        give(fleet, 3, raised(fleet, 2))
        assert fleet.run_until(lambda: status(fleet, 0).align.progress < 0.5, HOUR_S) and passes(fleet)
        assert min(state.steering.progress for state in sealed_states(fleet, fleet.finals[0].manifest)) > 0.9


@pytest.mark.parametrize("disk", ["intact", "old", "empty"])
def test_a_site_that_has_spent_more_than_its_first_budget_goes_on_after_a_restart(disk):
    with at_progress(0.5, **KINDS["whole"]) as (fleet, trouble):
        give(fleet, 3, raised(fleet, 2))
        assert fleet.run_until(lambda: status(fleet, 2).bytes_spent > 1.2 * fleet.plan.sites[2].budget_bytes, DAY_S)
        trouble.crash(2, power_loss=True, disk=disk)()
        give(fleet, 4, raised(fleet, 2))
        assert passes(fleet) and status(fleet, 2).budget_bytes == 2 * fleet.plan.sites[2].budget_bytes


def test_a_site_that_has_not_heard_keeps_its_cap():
    with at_progress(0.5, **KINDS["whole"]) as (fleet, trouble):
        heal = trouble.isolate([2])
        give(fleet, 3, raised(fleet, 2))
        give(fleet, 2, raised(fleet, 3), forged=True)
        fleet.run_for(600)
        assert [status(fleet, site).budget_bytes // fleet.plan.sites[0].budget_bytes for site in (1, 2)] == [2, 1]
        heal()
