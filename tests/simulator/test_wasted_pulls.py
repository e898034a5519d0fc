"""Stories of pulls that lead nowhere: from a relay that gets nothing, and for work that is done or under way."""

import pytest

from simulator.plans import HOUR_S
from skerry.budget.meter import Purpose
from tests.simulator.telling import contributors, holders, run_to, story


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


@pytest.mark.parametrize(("sites", "moment"), [(4, "cutoff"), (8, "cutoff"), (8, "stored")])
def test_one_crawling_downlink_does_not_make_the_others_miss_the_deadline(sites, moment):
    with story(sites) as (fleet, trouble):
        run_to(fleet, moment)
        trouble.harmed.add(0)
        fleet.machines[0].link.down_bytes_s /= 30
        fleet.run_for(fleet.plan.duration_s - fleet.now_s)
        assert {final.site for final in fleet.finals} >= set(range(1, sites))
        assert [event.site for event in fleet.events("slow")] == [0]


@pytest.mark.parametrize("passes", [0, 16])
def test_two_last_holders_in_one_cell_send_each_other_their_copies(passes):
    with story(8, round_trip_s=0.6, passes=passes) as (fleet, trouble):
        run_to(fleet, "manifest")
        last, other, *rest = fleet.topology.members(0)
        assert {*holders(fleet, last), *holders(fleet, other)} == set(range(8))
        for site in rest:
            trouble.rot_pieces(site, 1, checkpoint=True)
        for site in fleet.topology.keepers(last)[:2]:
            trouble.crash(site, power_loss=True)
        assert contributors(fleet) == set(range(8))


def test_a_downlink_at_a_tenth_of_its_rate_does_not_make_three_other_sites_miss_the_deadline():
    with story(4) as (fleet, trouble):
        run_to(fleet, "cutoff")
        trouble.harmed.add(0)
        fleet.machines[0].link.down_bytes_s /= 10
        fleet.run_for(fleet.plan.duration_s - fleet.now_s)
        assert {final.site for final in fleet.finals} >= {1, 2, 3}
