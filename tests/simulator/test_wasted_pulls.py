"""Stories of pulls that lead nowhere: from a relay that gets nothing, and for work that is done or under way."""

from simulator.plans import HOUR_S
from skerry.budget.meter import Purpose
from tests.simulator.telling import contributors, run_to, story


def test_a_keeper_whose_downlink_crawls_gets_no_sound_site_excluded():
    with story(8) as (fleet, trouble):
        run_to(fleet, "cutoff")
        trouble.harmed.add(0)
        fleet.machines[0].link.down_bytes_s /= 100
        assert contributors(fleet) >= set(range(1, 8))


def test_a_last_holder_on_a_slow_link_sends_each_piece_about_once():
    with story(8, cell_size=4, rate_bytes_s=125_000, round_trip_s=0.6) as (fleet, trouble):
        last, *others = fleet.topology.members(0)
        assert fleet.run_until(lambda: all(fleet.events("stored", site) for site in (last, *others)), within_s=HOUR_S)
        for site in others:
            trouble.rot_pieces(site, 1, checkpoint=True)
        trouble.slow_down(last, 0.25)
        assert contributors(fleet) == set(range(8))
        assert fleet.network.sent_bytes[last][Purpose.SUM] < 4.5 * fleet.plan.merge.contribution_bytes


def test_a_site_that_returns_to_a_finished_fleet_takes_up_no_sums():
    with story(24, cell_size=4) as (fleet, trouble):
        run_to(fleet, "manifest", site=0)
        restart = trouble.crash(0)
        assert fleet.run_until(lambda: len(fleet.finals) == 23, within_s=HOUR_S)
        before_bytes = fleet.network.sent_bytes[0][Purpose.SUM]
        restart()
        contributors(fleet)
        assert fleet.network.sent_bytes[0][Purpose.SUM] == before_bytes
