"""Stories that still end badly. The README lists each."""

from random import Random

import pytest

from simulator import weather
from simulator.broken import Broken
from simulator.faults import Trouble
from simulator.fleet import simulate
from simulator.plans import HOUR_S, Setting, planned_passes
from skerry.formats.chunks import CHUNKS_PREFIX
from tests.simulator.telling import DAY_S, contributors, run_to, status, story
from tests.simulator.test_ending import fleet_of, shipped
from tests.simulator.test_running_low import SMALL, spend


def known(reason, raises=AssertionError):
    return pytest.mark.xfail(strict=True, raises=raises, reason=reason)


@known("each lost disk forfeits bytes, and a site without any cannot ask for the model")
def test_a_finished_site_that_loses_its_disk_twenty_times_gets_the_model_again():
    with story(7, passes=None, **SMALL) as (fleet, trouble):
        run_to(fleet, "prepaid", site=0)
        for _ in range(20):
            trouble.crash(0, disk="empty")()
            fleet.run_for(HOUR_S)
        assert status(fleet, 0).model_digest


@known("two copies of a site each forfeit the other's open tranche, again and again", Broken)
def test_a_site_on_a_small_budget_gets_the_model_though_a_copy_of_it_ran_in_the_merge():
    with story(12, cell_size=16, passes=None, **SMALL | {"round_trip_s": 0.05}) as (fleet, trouble):
        run_to(fleet, "frozen", site=0)
        spend(fleet, 0, leaving_bytes=1_400_000)
        fleet.run_for(2)
        trouble.crash(0)()
        heal = trouble.clone(0, "old")
        fleet.run_for(HOUR_S)
        heal()


@known("a spare cannot tell itself from a site that has lost its disk, and the keepers ask it for the pieces")
def test_a_spare_machine_without_a_checkpoint_does_not_get_its_site_excluded():
    with story(6) as (fleet, trouble):
        fleet.run_for(fleet.plan.cutoff_s - 6 - fleet.now_s)
        heal = trouble.clone(0, "empty")
        fleet.clones[0].incarnation.learner._steps = 0
        run_to(fleet, "manifest")
        heal()
        found = contributors(fleet)
    assert 0 in found


@known("a site with an empty disk must send a few kB to learn that it may send nothing")
def test_a_spent_site_stays_within_its_cap_however_often_it_is_wiped():
    with simulate(Setting(4, **SMALL).plan(), seed=1) as fleet:
        trouble = Trouble(fleet)
        fleet.run_for(10)
        spend(fleet, 0, leaving_bytes=0)
        for _ in range(60):
            trouble.crash(0, disk="empty")()
            fleet.run_for(60)
        assert fleet.network.sent_bytes[0].total() <= fleet.plan.sites[0].budget_bytes


@known("only a finished site's own disk counts what it serves without a quorum")
def test_a_finished_site_whose_disk_is_rolled_back_does_not_spend_its_prepaid_bytes_again():
    with simulate(Setting(6, linger_s=10 * DAY_S, passes=None).plan(), seed=1) as fleet:
        trouble = Trouble(fleet)
        fleet.run_for(10)
        trouble.crash(5)
        run_to(fleet, "prepaid", site=0)
        fleet.run_for(60)
        server, latecomer, backed_up_s = fleet.machines[0], fleet.machines[5], fleet.now_s
        for site in range(1, 5):
            trouble.crash(site)
        for _ in range(12):
            trouble.crash(0)
            server.control_db = server.control_db.as_of(backed_up_s)
            fleet.start(server)
            trouble.crash(5)
            latecomer.control_db, latecomer.piece_db = latecomer.control_db.as_of(-1), latecomer.piece_db.as_of(-1)
            fleet.start(latecomer)
            fleet.run_for(HOUR_S)
        assert fleet.network.sent_bytes[0].total() <= fleet.plan.sites[0].budget_bytes


@known("while no member of its cell hears it, only a site's own disk counts its calls", Broken)
def test_a_site_that_keeps_restarting_while_cut_off_and_is_then_wiped_forgets_no_more_than_the_margin():
    with story(7, **SMALL) as (fleet, trouble):
        heal = trouble.isolate([0])
        for _ in range(40):
            trouble.crash(0)()
            fleet.run_for(HOUR_S)
        restart = trouble.crash(0, disk="empty")
        heal()
        restart()


@known("upkeep and repairs come out of aligning's bytes")
def test_three_cells_on_a_small_budget_keep_their_passes_when_a_third_of_the_sites_are_gone():
    small = {"parameters": 43_000, "budget_models": 10, "rate_bytes_s": 125_000, "round_trip_s": 0.02}
    plan = Setting(96, duration_s=240, passes=None, turns="whole", **small).plan()
    with simulate(plan, seed=1) as fleet:
        fleet.run_for(plan.cutoff_s / 2)
        for site in (site for cell in plan.cells for site in cell[:11]):
            Trouble(fleet).crash(site, power_loss=True)
        fleet.run_until(lambda: fleet.finals, HOUR_S)
        assert not fleet.finals[0].manifest.cut_short


@known("upkeep and repairs come out of aligning's bytes")
def test_a_small_budget_keeps_half_of_its_passes_under_churn():
    small = {"parameters": 43_000, "budget_models": 10, "rate_bytes_s": 125_000, "round_trip_s": 0.02}
    plan = Setting(32, duration_s=240, packet_overhead_bytes=66, steps=512, passes=None, **small).plan()
    with simulate(plan, seed=1) as fleet:
        fleet.timeline.calls_left *= 100
        weather.Weather(19, from_s=30).begin(Trouble(fleet), Random(1))
        fleet.run_until(lambda: fleet.events("aligned"), HOUR_S)
        assert 2 * fleet.events("aligned")[0].fields["passes"] >= planned_passes(plan)


@known("nothing makes the result again", Broken)
def test_passes_outlast_the_loss_of_every_copy_of_their_result():
    with fleet_of(True, 3, size=5) as (fleet, trouble):
        run_to(fleet, "aligned")
        for machine in fleet.machines:
            lost = {key: None for key in machine.piece_db.values if key.startswith(CHUNKS_PREFIX)}
            machine.piece_db.write(fleet.now_s, lost)
            trouble.crash(machine.site)()
        assert shipped(fleet)


@known("whole passes offer only their last model")
def test_whole_passes_whose_last_model_loses_offer_an_earlier_one():
    with fleet_of(True, 2) as (fleet, _):
        fleet.loss = lambda passes: 0.5 if passes < 12 else 1.1
        assert shipped(fleet)


@known("alone, a site can send only what it has prepaid")
def test_a_lone_finished_site_serves_three_latecomers_in_turn():
    with simulate(Setting(9, linger_s=10 * DAY_S, passes=None, **SMALL).plan(), seed=1) as fleet:
        trouble = Trouble(fleet)
        fleet.run_for(10)
        starts = {site: trouble.crash(site) for site in (6, 7, 8)}
        run_to(fleet, "prepaid", site=0)
        fleet.run_for(60)
        for site in range(1, 6):
            trouble.crash(site)
        for site, start in starts.items():
            start()
            fleet.run_for(HOUR_S)
            assert status(fleet, site).model_digest
            trouble.crash(site)
