"""After an order to seal, sites that are down are waited for once, and not for each candidate."""

from simulator.orders import give_order
from skerry.merge.seal.proposer import ABSENT_GRACES
from skerry.merge.seal.verdict import UNCOVERED
from tests.simulator.telling import contributors
from tests.simulator.turns import aligning, run_to_turn


def test_a_dead_cell_is_awaited_once_after_an_order():
    with aligning(12, cell_size=4) as (fleet, trouble):
        fleet.loss = lambda passes: 0.8
        for site in run_to_turn(fleet, 2):
            trouble.crash(site, power_loss=True)
        give_order(fleet, 0, fleet.cutoff_s, quick=True)
        contributors(fleet)
        assert fleet.finals[0].manifest.cut_short == UNCOVERED
        wait_s = ABSENT_GRACES * fleet.plan.merge.grace_s + fleet.plan.align.seal_s
        taken_s = fleet.events("sealed")[0].time_s - fleet.events("proposing")[0].time_s
        assert wait_s < taken_s < 3 * wait_s  # two candidates are also fetched and scored
