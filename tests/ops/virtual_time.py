"""How long a real fleet's merge takes on virtual time, where a busy machine cannot slow it."""

from simulator.fleet import simulate
from simulator.orders import give_order

LOOPBACK_BYTES_S, ORDER_AT_S = 25e6, 30.0
LONGEST_MERGE_S = 150  # for about a thousand passes of four sites, so hardly any of them may wait for a timeout


def merge_s(plan):
    """From an order to finish until every site has the final model, on links as fast as those of one machine."""
    with simulate(plan, seed=1) as fleet:
        fleet.network.one_way_s = 0.001
        for machine in fleet.machines:
            machine.link.up_bytes_s = machine.link.down_bytes_s = LOOPBACK_BYTES_S
        fleet.run_for(ORDER_AT_S)
        give_order(fleet, 0, ORDER_AT_S)
        assert fleet.finish(within_s=plan.duration_s)
        assert fleet.finals[0].manifest.corrections[0].passes == plan.align.passes(len(plan.cells))
        return fleet.now_s - ORDER_AT_S
