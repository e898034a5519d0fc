"""An outage of hours costs time at any stage of aligning and sealing, and changes nothing else."""

import asyncio

import pytest

from simulator.plans import HOUR_S
from simulator.stand_ins import StandInLearner
from skerry.merge.align.turns.rounds import Rounds
from skerry.merge.align.turns.trainer_port import TrainerPort
from tests.simulator.telling import DAY_S, contributors, run_to
from tests.simulator.turns import PASSES, align_of, aligning, has_all_passes, heard, run_to_pass, run_to_turn, sealed

LONG_S = 3 * HOUR_S
LAG_S = 60  # by which some come back later than the others


@pytest.fixture(autouse=True)
def orders_take_time(monkeypatch):
    """As they do between processes. A stand-in obeys before anybody can ask about it."""
    exchange = TrainerPort.exchange

    async def delayed(port, offer):
        order = await exchange(port, offer)
        await asyncio.sleep(0.5)
        return order

    monkeypatch.setattr(TrainerPort, "exchange", delayed)


def strike(trouble, fault, sites):
    """Returns what heals each site."""
    if fault == "cut":
        return [trouble.isolate([site]) for site in sites]
    return [trouble.pause(site) if fault == "pause" else trouble.crash(site, power_loss=True) for site in sites]


def outage(fleet, trouble, fault, sites, late=(), lasts_s=LONG_S):
    heals = dict(zip(sites, strike(trouble, fault, sites), strict=True))
    for wait_s, group in (lasts_s, [site for site in sites if site not in late]), (LAG_S, late):
        fleet.run_for(wait_s)
        for site in group:
            heals[site]()


def run_to_stage(fleet, stage):
    if isinstance(stage, str):
        run_to(fleet, stage)
    else:
        run_to_pass(fleet, stage)


@pytest.mark.parametrize("stage", ["averaged", 5, PASSES - 1, PASSES, "handed_over", "sealing", "proposing"])
@pytest.mark.parametrize(("fault", "struck"), [("cut", 2), ("pause", 2), ("pause", 4), ("power", 2)])
def test_an_outage_of_hours_costs_no_pass(stage, fault, struck):
    with aligning(4) as (fleet, trouble):
        run_to_stage(fleet, stage)
        outage(fleet, trouble, fault, range(4 - struck, 4))
        assert has_all_passes(fleet, but=1)
        assert len(contributors(fleet)) == 4


@pytest.mark.parametrize("passes", [0, 3, "last"])
@pytest.mark.parametrize("fault", ["cut", "pause", "power"])
@pytest.mark.parametrize("late", [0, 1])
def test_a_cell_that_is_back_a_minute_after_the_others_keeps_its_turn(passes, fault, late):
    with aligning(12, cell_size=4) as (fleet, trouble):
        members = run_to_turn(fleet, 1)
        assert fleet.run_until(lambda: fleet.events("turn", members[0]), within_s=DAY_S)
        last = align_of(fleet, members[0]).rounds.turn.passes - 1
        run_to_pass(fleet, last if passes == "last" else passes, members[0])
        outage(fleet, trouble, fault, range(12), fleet.topology.cells[late])
        assert has_all_passes(fleet)
        assert not fleet.events("turn_skipped")


@pytest.mark.parametrize("lasts_s", [400, LONG_S])
@pytest.mark.parametrize("struck", [5, 9])
@pytest.mark.parametrize("fault", ["cut", "pause"])
def test_a_third_of_the_members_that_are_back_a_minute_later_miss_few_passes(fault, struck, lasts_s):
    with aligning(9) as (fleet, trouble):
        run_to_pass(fleet, 5)
        outage(fleet, trouble, fault, range(9 - struck, 9), range(6, 9), lasts_s)
        assert has_all_passes(fleet)
        assert heard(fleet, 0).count(9) >= PASSES - 3


@pytest.mark.parametrize("passes", [5, PASSES - 1])
def test_trainers_that_read_their_data_for_long_after_a_power_cut_forfeit_nothing(passes):
    with aligning(4) as (fleet, trouble):
        run_to_pass(fleet, passes)
        for machine in fleet.machines:
            machine.trainer_start_s = HOUR_S / 2
        outage(fleet, trouble, "power", range(4))
        assert has_all_passes(fleet, but=1)
        assert len(sealed(fleet).shaped_by) == 4


def test_loops_that_take_five_minutes_to_join_after_a_power_cut_forfeit_nothing(monkeypatch):
    async def unseen(learner, delay_s, start=StandInLearner.start_trainer):
        learner.is_trainer_starting = False
        await start(learner, delay_s)

    monkeypatch.setattr(StandInLearner, "start_trainer", unseen)
    with aligning(4) as (fleet, trouble):
        run_to_pass(fleet, PASSES - 1)
        for machine in fleet.machines:
            machine.trainer_start_s = 300
        for start in [trouble.crash(site, power_loss=True) for site in range(4)]:
            start()
        contributors(fleet)
        assert fleet.finals[0].manifest.corrections
        assert has_all_passes(fleet, but=1)


def test_a_pause_does_not_count_towards_giving_up_on_a_turn_that_stands_still(monkeypatch):
    async def held(rounds, names, sums, contribute=Rounds._contribute):
        while is_held:
            await asyncio.sleep(1)
        await contribute(rounds, names, sums)

    is_held = False
    monkeypatch.setattr(Rounds, "_contribute", held)
    with aligning(4) as (fleet, trouble):
        run_to_pass(fleet, 5)
        is_held = True
        while not all(align_of(fleet, site)._watch._standstill for site in range(4)):
            fleet.run_for(1)
            assert not fleet.events("aligned")
        outage(fleet, trouble, "pause", range(4))
        is_held = False
        assert has_all_passes(fleet, but=1)
