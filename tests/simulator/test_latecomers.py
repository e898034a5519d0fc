"""Stories of sites that come back after the others have finished."""

import pytest

from simulator.plans import HOUR_S
from skerry.formats.status import Waiting
from tests.simulator.telling import DAY_S, contributors, run_to, status, story

SHORT_RUN = {"duration_s": 180, "rate_bytes_s": 500_000, "linger_s": None}


def test_by_default_the_fleet_stays_for_two_that_were_cut_off_and_then_exits():
    with story(16, **SHORT_RUN) as (fleet, trouble):
        run_to(fleet, "cutoff")
        heal = trouble.isolate([0, 1])
        fleet.run_for(DAY_S)
        assert len(fleet.finals) == 14 and not fleet.events("exited")
        assert status(fleet, 2).waiting == (Waiting("latecomers, to tell them the result", ("site-0", "site-1")),)
        heal()
        assert contributors(fleet) == set(range(2, 16))
        assert {event.site for event in fleet.events("excluded")} == {0, 1}
        assert fleet.run_until(lambda: len(fleet.events("exited")) == 16, within_s=5 * DAY_S)


def test_a_linger_that_the_user_set_is_honoured_though_a_site_is_untold():
    with story(6, linger_s=600) as (fleet, trouble):
        trouble.crash(0)
        run_to(fleet, "finished")
        fleet.run_for(590)
        assert not fleet.events("exited")
        fleet.run_for(60)
        assert len(fleet.events("exited")) == 5


def test_a_site_that_reboots_after_everyone_was_told_does_not_wait_for_them():
    with story(6, **SHORT_RUN) as (fleet, _):
        assert fleet.run_until(lambda: len(fleet.events("exited")) == 6, within_s=HOUR_S)
        fleet.start(fleet.machines[0])
        assert fleet.run_until(lambda: len(fleet.events("exited", 0)) == 2, within_s=HOUR_S)


@pytest.mark.parametrize("disk", ["intact", "empty"])
@pytest.mark.parametrize("reboots", [0, 1, 6])
@pytest.mark.parametrize("last", ["member", "counterpart"])
def test_one_finished_peer_is_enough_even_after_reboots(last, reboots, disk):
    with story(12, cell_size=6, linger_s=None) as (fleet, trouble):
        run_to(fleet, "cutoff")
        restart = trouble.crash(0, disk=disk)
        assert 0 not in contributors(fleet)
        fleet.run_for(5)
        peer = fleet.topology.neighbours(0)[2 if last == "member" else -1]
        for site in set(range(1, 12)) - {peer}:
            trouble.crash(site, power_loss=True)
        for _ in range(reboots):
            trouble.crash(peer, power_loss=True)()
            fleet.run_for(HOUR_S)
        restart()
        run_to(fleet, "finished", site=0)
        assert status(fleet, 0).outcome == "excluded"
