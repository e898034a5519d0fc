"""`finish` lets the passes go on without the sites that are away, and without no others."""

import pytest

from simulator.healing import FAULTS
from simulator.orders import give_order
from simulator.plans import planned_passes
from skerry.merge.align.holding import HELD, PACED, STALLS, Waits
from tests.simulator.telling import status
from tests.simulator.test_ending import KINDS, fleet_of, make_passes, shipped, waits
from tests.simulator.test_holding import hold, own_classes  # noqa: F401


@KINDS
@pytest.mark.usefixtures("own_classes")
def test_the_passes_still_wait_for_a_site_that_leaves_after_the_order(whole, cells):
    with fleet_of(whole, cells, size=5, spare_models=1) as (fleet, trouble):
        witness, dead, later = fleet.plan.cells[0][:3]
        make_passes(fleet, 2)
        returns = [trouble.crash(dead, power_loss=True)]
        passes = hold(fleet)
        give_order(fleet, witness, fleet.cutoff_s, excused=(dead,))
        make_passes(fleet, passes + 2)
        assert fleet.now_s < fleet.plan.duration_s - 600
        returns.append(trouble.go_offline(later))
        fleet.run_for(400)
        assert HELD in waits(fleet) and fleet.annals.most_passes < planned_passes(fleet.plan) - 4
        for come_back in returns:
            come_back()


def test_the_wait_for_many_sites_is_named_and_ended_like_any_other(monkeypatch):
    monkeypatch.setattr(Waits, "wait_s", lambda *_: 0.0)  # as in a run with no time to spare
    with fleet_of(False, 1, size=5) as (fleet, trouble):
        make_passes(fleet, 2)
        returns = [trouble.crash(site, power_loss=True) for site in (3, 4)]
        fleet.run_for(60)
        passes = fleet.annals.most_passes
        assert [wait.sites for wait in status(fleet, 0).waiting if wait.what == HELD] == [("site-3", "site-4")]
        give_order(fleet, 0, fleet.cutoff_s, excused=(3, 4))
        fleet.run_for(60)
        assert fleet.annals.most_passes > passes + 2
        for come_back in returns:
            come_back()


@KINDS
@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.usefixtures("own_classes")
def test_an_excused_site_that_has_returned_is_awaited_again(whole, cells, restarts):
    with fleet_of(whole, cells, size=5, spare_models=1) as (fleet, trouble):
        witness, site = fleet.plan.cells[0][:2]
        make_passes(fleet, 2)
        restart = trouble.crash(site, power_loss=True)
        hold(fleet)
        give_order(fleet, witness, fleet.cutoff_s, excused=(site,), number=1)
        restart()
        before = fleet.annals.passes_of(site)
        assert fleet.run_until(lambda: fleet.annals.passes_of(site) >= before + 3, 3600)
        heal = trouble.go_offline(site)
        fleet.run_for(5)
        for other in set(range(len(fleet.machines) * restarts)) - {site}:
            trouble.crash(other, power_loss=True)()
        fleet.run_for(400)
        passes = fleet.annals.most_passes
        assert HELD in waits(fleet) and passes < planned_passes(fleet.plan) - 2
        give_order(fleet, witness, fleet.cutoff_s, excused=(site,), number=2)
        assert fleet.run_until(lambda: fleet.annals.most_passes >= passes + 2, 200)
        heal()


@pytest.mark.usefixtures("own_classes")
def test_a_slow_site_that_sets_the_pace_says_so_and_can_be_excused():
    with fleet_of(False, 1, size=5, spare_models=1) as (fleet, trouble):
        make_passes(fleet, 2)
        heal = trouble.slow_down(4, 0.05)
        assert fleet.run_until(lambda: PACED in waits(fleet), 600)
        give_order(fleet, 0, fleet.cutoff_s, excused=(4,), number=1)
        make_passes(fleet, fleet.annals.most_passes + 16)
        assert PACED not in waits(fleet) and fleet.annals.passes_of(4) < fleet.annals.most_passes - 8
        heal()


@KINDS
@pytest.mark.usefixtures("own_classes")
def test_a_quick_order_ends_a_wait_that_began_after_an_excuse(whole, cells):
    with fleet_of(whole, cells, size=5, spare_models=1) as (fleet, trouble):
        witness, dead = fleet.plan.cells[0][:2]
        make_passes(fleet, 2)
        give_order(fleet, witness, fleet.cutoff_s, number=1)
        restart = trouble.crash(dead, power_loss=True)
        hold(fleet)
        fleet.run_for(300)
        assert HELD in waits(fleet)
        give_order(fleet, witness, fleet.cutoff_s, quick=True)
        assert fleet.run_until(lambda: fleet.events("sealing"), 200)
        restart()


@pytest.mark.parametrize("whole", [False, True])
@pytest.mark.parametrize("fault", ["split", "trainers fail"])
def test_sites_tell_finish_of_a_wait_that_no_excuse_can_end(whole, fault):
    with fleet_of(whole, 2, spare_models=1) as (fleet, trouble):
        make_passes(fleet, 2)
        heal = FAULTS[fault](trouble, fleet.plan.cells[1] if fault == "split" else range(8))
        fleet.run_for(400)
        assert any(each.startswith(STALLS) for each in waits(fleet))
        give_order(fleet, 0, fleet.cutoff_s, number=1)
        heal()
        assert shipped(fleet) >= planned_passes(fleet.plan) - 1
