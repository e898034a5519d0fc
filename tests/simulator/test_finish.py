"""An order to finish early. Every story ends with all the checkers."""

from random import Random

import pytest

from simulator.orders import give_order
from simulator.plans import HOUR_S
from simulator.scenario import draw_setting, run_seed
from tests.simulator.telling import contributors, run_to, story

SEEDS = [seed for seed in range(1000, 1060) if draw_setting(Random(seed)).sites <= 16]
LONG_RUN = {"cell_size": 4, "duration_s": 72 * HOUR_S}


def order_soon(fleet, site):
    give_order(fleet, site, fleet.now_s + fleet.plan.link.patience_s)


def last_s(fleet, event):
    return max(found.time_s for found in fleet.events(event))


def test_an_order_to_one_site_ends_the_run_with_everyone_in_it():
    with story(12, **LONG_RUN) as (fleet, _):
        fleet.run_for(20 * HOUR_S)
        order_soon(fleet, 5)
        assert contributors(fleet) == set(range(12))
        assert len(fleet.events("finish_ordered")) == 12 and last_s(fleet, "finish_ordered") < fleet.cutoff_s
        assert last_s(fleet, "finished") < fleet.cutoff_s + fleet.plan.duration_s - fleet.plan.cutoff_s


def test_a_forged_order_and_a_later_one_change_nothing():
    with story(8, **LONG_RUN) as (fleet, _):
        give_order(fleet, 0, 100, forged=True)
        give_order(fleet, 1, HOUR_S)
        fleet.run_for(60)
        give_order(fleet, 2, 2 * HOUR_S)
        assert contributors(fleet) == set(range(8))
        assert [event.fields["cutoff_s"] for event in fleet.events("finish_ordered")] == [HOUR_S] * 8


@pytest.mark.parametrize("disk", ["intact", "empty"])
def test_an_order_outlives_a_restart_of_the_whole_fleet(disk):
    with story(10, duration_s=72 * HOUR_S) as (fleet, trouble):
        give_order(fleet, 0, HOUR_S)
        fleet.run_for(60)
        for start in [trouble.crash(site, power_loss=True, disk="intact" if site else disk) for site in range(10)]:
            start()
        assert contributors(fleet) == set(range(10))
        assert last_s(fleet, "finished") < 2 * HOUR_S


@pytest.mark.parametrize("side", ["one site", "a cell"])
def test_an_order_that_reaches_only_one_side_of_a_partition_costs_only_time(side):
    with story(12, **LONG_RUN) as (fleet, trouble):
        fleet.run_for(HOUR_S)
        heal = trouble.isolate([0] if side == "one site" else fleet.topology.members(0))
        order_soon(fleet, 0)
        fleet.run_for(3 * HOUR_S)
        assert not fleet.events("finished")
        heal()
        assert contributors(fleet) == set(range(12))
        assert last_s(fleet, "finished") < 12 * HOUR_S


def test_a_site_that_was_away_hears_the_order_and_gets_the_model():
    with story(8, duration_s=72 * HOUR_S) as (fleet, trouble):
        start = trouble.crash(3)
        fleet.run_for(HOUR_S)
        order_soon(fleet, 0)
        run_to(fleet, "finished")
        fleet.run_for(HOUR_S)
        start()
        assert contributors(fleet) == set(range(8)) - {3}
        assert last_s(fleet, "finished") < 3 * HOUR_S


@pytest.mark.parametrize("group", range(3))
def test_every_promise_holds_under_random_faults(group):
    outcomes, ordered = [], 0
    for seed in SEEDS[group::3]:
        outcome, history = run_seed(seed, finish=True)
        outcomes.append(outcome)
        ordered += any(event.name == "finish_ordered" for event in history)
    assert ordered > len(outcomes) / 2
    assert not [f"seed {outcome.seed}: {outcome.broken}" for outcome in outcomes if outcome.broken]
