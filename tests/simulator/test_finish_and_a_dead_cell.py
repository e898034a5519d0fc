"""After an order to seal, the passes outlast an outage. Once they are given up, sites that are down get one wait."""

from simulator.healing import FAULTS
from simulator.orders import give_order
from skerry.merge.seal.proposer import ABSENT_GRACES
from skerry.merge.seal.verdict import UNCOVERED
from tests.simulator.telling import contributors, run_to
from tests.simulator.test_ending import fleet_of, make_passes, order, shipped
from tests.simulator.turns import aligning, run_to_turn


def test_a_dead_cell_is_awaited_once_after_an_order():
    with aligning(12, cell_size=4) as (fleet, trouble):
        fleet.loss = lambda passes: 0.8
        for site in run_to_turn(fleet, 2):
            trouble.crash(site, power_loss=True)
        give_order(fleet, 0, fleet.cutoff_s, quick=True)
        run_to(fleet, "proposing")
        give_order(fleet, 0, fleet.cutoff_s, quick=True, gives_up=True)
        contributors(fleet)
        assert fleet.finals[0].manifest.cut_short == UNCOVERED
        wait_s = ABSENT_GRACES * fleet.plan.merge.grace_s + fleet.plan.align.seal_s
        taken_s = fleet.events("sealed")[0].time_s - fleet.events("proposing")[0].time_s
        assert wait_s < taken_s < 3 * wait_s  # two candidates are also fetched and scored


def test_a_quick_finish_waits_for_a_dead_cell_once_and_not_for_each_candidate():
    with aligning(12, cell_size=4) as (fleet, trouble):
        fleet.loss = lambda passes: 0.8
        for site in run_to_turn(fleet, 2):
            trouble.crash(site, power_loss=True)
        give_order(fleet, 0, fleet.cutoff_s, quick=True)
        contributors(fleet)
        assert fleet.finals[0].manifest.cut_short == UNCOVERED
        wait_s = fleet.plan.align.duration_s
        assert wait_s < fleet.events("sealed")[0].time_s - fleet.events("proposing")[0].time_s < 1.5 * wait_s


def test_a_quick_finish_keeps_its_passes_while_most_of_the_weight_has_no_power():
    with fleet_of(False, 1, size=5) as (fleet, trouble):
        make_passes(fleet, 10)
        heal = FAULTS["power"](trouble, [1, 2])
        order(fleet)
        fleet.run_for(1200)
        heal()
        assert shipped(fleet) >= 9


def test_a_quick_finish_keeps_its_passes_while_the_working_cell_has_full_disks():
    with fleet_of(False, 3) as (fleet, trouble):
        members = run_to_turn(fleet, 1)
        make_passes(fleet, passes := fleet.annals.most_passes + 4)
        heal = FAULTS["full disks"](trouble, members)
        fleet.run_for(10)
        order(fleet)
        fleet.run_for(150)
        heal()
        assert shipped(fleet) >= passes - 1
