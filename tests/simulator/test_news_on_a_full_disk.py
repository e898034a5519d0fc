"""What a site hears while its disk is full is written once there is room, so a restart in an outage keeps it."""

import pytest

from simulator.orders import give_order
from tests.simulator.test_ending import fleet_of, make_passes
from tests.simulator.test_holding import hold, own_classes  # noqa: F401
from tests.simulator.test_one_task import MENDED, give, stale
from tests.simulator.test_one_task import fleet_of as fleet_with_a_task


def restart_alone(fleet, trouble, site):
    heal = trouble.go_offline(site)
    trouble.crash(site, power_loss=True)()
    fleet.run_for(20)
    return heal


def test_a_mend():
    with fleet_with_a_task(8) as (fleet, trouble):
        make_room = trouble.fill_disk(3)
        give(fleet, MENDED, [0])
        fleet.run_for(60)
        assert 3 in stale(fleet)
        make_room()
        fleet.run_for(120)
        heal = restart_alone(fleet, trouble, 3)
        assert 3 in stale(fleet)
        heal()
        give(fleet, MENDED, range(8))


@pytest.mark.usefixtures("own_classes")
def test_the_return_of_an_excused_site():
    with fleet_of(True, 3, size=5, spare_models=1) as (fleet, trouble):
        witness, site, other = fleet.plan.cells[0][:3]

        def excused():
            return fleet.machines[other].incarnation.site._context.excuses.sites

        make_passes(fleet, 2)
        restart = trouble.crash(site, power_loss=True)
        hold(fleet)
        give_order(fleet, witness, fleet.cutoff_s, excused=(site,), number=1)
        fleet.run_for(10)
        assert excused() == {site}
        make_room = trouble.fill_disk(other)
        restart()
        assert fleet.run_until(lambda: not excused(), 3600)
        fleet.run_for(1)
        make_room()
        fleet.run_for(30)
        heal = restart_alone(fleet, trouble, other)
        assert not excused()
        heal()
