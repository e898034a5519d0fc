"""The hard cases, told one step at a time. Every story ends with all the checkers."""

import asyncio
from unittest import mock

import pytest

from simulator.checks import Checks
from simulator.fleet import simulate
from simulator.network import Noise
from simulator.plans import HOUR_S, Setting
from skerry.budget.meter import Purpose
from skerry.net.health import Health
from tests.simulator.telling import DAY_S, contributors, holders, run_to, status, story


@pytest.mark.parametrize("precision", [None, "lossless"])
def test_without_faults_everyone_is_saved_and_exits(precision):
    with simulate(Setting(12, cell_size=4, budget_models=12, precision=precision).plan(), seed=1) as fleet:
        checks = Checks(fleet)
        fleet.run_for(DAY_S)
        checks.safety(harmed=set())
        assert len(fleet.events("saved")) == len(fleet.events("exited")) == len(fleet.finals) == 12


@pytest.mark.parametrize("moment", ["saved", "manifest"])
@pytest.mark.parametrize("sites", [8, 16])
def test_a_site_and_two_keepers_die_for_good_just_after_saved(sites, moment):
    with story(sites) as (fleet, trouble):
        run_to(fleet, moment)
        saved = fleet.events("saved")[0].site
        for site in holders(fleet, saved)[:3]:
            trouble.crash(site, power_loss=True)
        assert saved in contributors(fleet)


def test_a_site_that_dies_once_its_thirds_are_out_is_still_counted():
    with story(8) as (fleet, trouble):
        run_to(fleet, "frozen", site=0)
        fleet.run_for(0.45 * fleet.plan.merge.store_s)
        assert not fleet.events("holding")
        trouble.crash(0)
        assert 0 in contributors(fleet)


def copies_that_a_dead_keepers_mates_send(precision, seed=1):
    """The most of any. Without the fault a site sends 3.2 copies. One that restored its own alone would send 4.3."""
    with story(12, precision=precision, seed=seed) as (fleet, trouble):
        run_to(fleet, "frozen", site=0)
        fleet.run_for(0.8 * fleet.plan.merge.store_s)
        trouble.crash(0)
        run_to(fleet, "saved", site=11)
        heal = trouble.isolate(holders(fleet, 11))
        fleet.run_for(HOUR_S)
        mates = holders(fleet, 0)[1:]
        assert all(fleet.events("saved", mate) for mate in mates)
        most_bytes = max(fleet.network.sent_bytes[mate][Purpose.STORE] for mate in mates)
        heal()
    return most_bytes / fleet.plan.merge.contribution_bytes


@pytest.mark.parametrize(
    ("precision", "most", "seed"),
    [*((None, 4.0, seed) for seed in range(1, 9)), (12.1, 3.9, 1)],
)
def test_while_the_merge_waits_the_cell_restores_a_dead_keepers_copies_for_its_mates(precision, most, seed):
    assert copies_that_a_dead_keepers_mates_send(precision, seed) < most


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only they have most of the pieces, which makes 3.93")
def test_a_dead_keepers_mates_send_under_3_9_copies_whatever_the_timing():
    assert all(copies_that_a_dead_keepers_mates_send(None, seed) < 3.9 for seed in range(1, 9))


def test_a_latecomer_whose_cell_has_finished_and_gone_gets_the_model_from_another():
    with story(8, cell_size=4) as (fleet, trouble):
        run_to(fleet, "cutoff")
        restart = trouble.crash(0)
        assert 0 not in contributors(fleet)
        for member in fleet.topology.members(0)[1:]:
            trouble.crash(member)
        restart()
        run_to(fleet, "finished", site=0)


def test_all_four_holders_cut_off_are_named_and_one_is_enough():
    with story(12) as (fleet, trouble):
        run_to(fleet, "saved")
        saved = fleet.events("saved")[0].site
        heals = [trouble.isolate([site]) for site in holders(fleet, saved)]
        fleet.run_for(HOUR_S)
        assert not fleet.finals
        for site in set(range(12)) - set(holders(fleet, saved)):
            waiting = {item.what: set(item.sites) for item in status(fleet, site).waiting}
            assert waiting[f"the contribution of site-{saved}"] >= {f"site-{h}" for h in holders(fleet, saved)}
        heals.pop()()
        assert fleet.run_until(lambda: len(fleet.finals) == 9, within_s=DAY_S)
        for heal in heals:
            heal()
        assert saved in contributors(fleet)


def test_with_all_four_holders_gone_for_good_nobody_finishes():
    with story(12, ending="waiting for a lost contribution") as (fleet, trouble):
        run_to(fleet, "saved")
        for site in holders(fleet, fleet.events("saved")[0].site):
            trouble.crash(site, power_loss=True)
        fleet.run_for(DAY_S)
        assert not fleet.finals


def test_a_minority_cut_off_before_the_cutoff_is_told_when_it_returns():
    with story(14, cell_size=7) as (fleet, trouble):
        run_to(fleet, "cutoff")
        heal = trouble.isolate([0, 1, 2])
        assert fleet.run_until(lambda: len(fleet.finals) == 11, within_s=HOUR_S)
        assert status(fleet, 0).outcome == "unknown"
        heal()
        assert contributors(fleet) == set(range(3, 14))
        assert status(fleet, 0).reason == "its cell could not reach it after the cutoff"


@pytest.mark.parametrize("outage_s", [HOUR_S, DAY_S])
def test_an_even_split_waits_and_then_includes_everyone(outage_s):
    with story() as (fleet, trouble):
        run_to(fleet, "cutoff")
        heal = trouble.isolate(range(4))
        fleet.run_for(outage_s)
        assert not fleet.events("decided")
        assert status(fleet, 0).waiting[0].what == "a quorum of its cell"
        heal()
        assert contributors(fleet) == set(range(8))


@pytest.mark.parametrize("disk", ["empty", "old", "corrupt"])
@pytest.mark.parametrize("moment", ["cutoff", "frozen", "stored", "saved", "manifest", "finished"])
def test_a_site_returns_with_a_bad_disk(moment, disk):
    with story(6) as (fleet, trouble):
        run_to(fleet, moment, site=0)
        restart = trouble.crash(0, disk=disk)
        fleet.run_for(1)
        restart()
        assert contributors(fleet) >= set(range(1, 6))


def test_an_empty_disk_cannot_tip_a_second_majority():
    with story(7) as (fleet, trouble):
        run_to(fleet, "cutoff")
        first, second = holders(fleet, 0), sorted(set(range(7)) - set(holders(fleet, 0)))
        heal = trouble.isolate(second)
        run_to(fleet, "saved", site=0)
        restart = trouble.crash(first[-1], disk="empty")
        heal()
        heal = trouble.isolate(first[:-1])
        restart()
        fleet.run_for(HOUR_S)
        assert status(fleet, first[-1]).phase == "catching_up"
        heal()
        assert 0 in contributors(fleet)


def test_lost_disks_do_not_refill_a_greedy_sites_budget():
    with story(6) as (fleet, trouble):
        trouble.gossip_greedily(0)
        for _ in range(3):
            fleet.run_for(fleet.plan.cutoff_s / 4)
            trouble.crash(0, disk="empty")()
        assert contributors(fleet) == set(range(6))


def test_a_site_killed_again_and_again_in_training_still_contributes():
    with story(6) as (fleet, trouble):
        for _ in range(10):
            fleet.run_for(60)
            trouble.crash(0)()
        assert contributors(fleet) == set(range(6))


@pytest.mark.parametrize("moment", ["cutoff", "frozen", "holding", "stored", "saved", "manifest"])
def test_the_whole_fleet_restarts_one_site_at_a_time(moment):
    with story() as (fleet, trouble):
        run_to(fleet, moment)
        restarts = [trouble.crash(site, power_loss=True, disk="empty" if site == 0 else "intact") for site in range(8)]
        for restart in restarts:
            fleet.run_for(3)
            restart()
        assert contributors(fleet) >= set(range(1, 8))


def test_a_site_with_a_broken_trainer_still_keeps_and_is_told():
    with story(4) as (fleet, trouble):
        trouble.break_trainer(0)
        trouble.crash(0)()
        assert contributors(fleet) == {1, 2, 3}
        assert status(fleet, 0).reason == "its trainer is broken"


@pytest.mark.parametrize("error_s", [-5 * HOUR_S, 5 * HOUR_S])
def test_a_wrong_clock_excludes_nobody(error_s):
    with story(5) as (fleet, trouble):
        trouble.shift_clock(0, error_s)
        trouble.crash(0)()
        assert contributors(fleet) == set(range(5))


@pytest.mark.parametrize("firewall", [False, True])
@pytest.mark.parametrize("outgoing", [False, True])
def test_one_sites_one_way_link_excludes_nobody_else(outgoing, firewall):
    with story() as (fleet, trouble):
        heal = trouble.cut_one_way(0, [1, 2, 3], outgoing=outgoing, firewall=firewall)
        trouble.crash(0)()
        fleet.run_for(2 * HOUR_S)
        heal()
        assert contributors(fleet) >= set(range(1, 8))


def test_of_two_copies_of_a_site_one_stops():
    with story(6) as (fleet, trouble):
        heal = trouble.clone(0, "intact")
        run_to(fleet, "failed")
        assert "another copy" in fleet.events("failed")[0].fields["cause"]
        heal()


def test_a_wiped_keeper_gets_its_pieces_to_add_when_peers_cannot_afford_to_restore_its_copies():
    with story(6) as (fleet, trouble):
        run_to(fleet, "manifest", site=0)
        for _ in range(3):
            trouble.crash(0, disk="empty")()
            fleet.run_for(20)


def test_a_site_that_keeps_restarting_after_it_finished_can_still_download_the_model():
    with story(5) as (fleet, trouble):
        run_to(fleet, "finished", site=0)
        for disk in "intact", "intact", "empty":
            fleet.run_for(10)
            trouble.crash(0, disk=disk)()


def test_a_day_without_a_quorum_costs_a_small_part_of_the_budget():
    with story(6) as (fleet, trouble):
        run_to(fleet, "cutoff")
        heal = trouble.isolate([0, 1])
        before_bytes = fleet.network.sent_bytes[0].total()
        fleet.run_for(DAY_S)
        assert fleet.network.sent_bytes[0].total() - before_bytes < 0.05 * fleet.plan.sites[0].budget_bytes
        heal()


def test_a_day_in_a_majority_that_cannot_vote_costs_a_small_part_of_the_budget():
    with story(7) as (fleet, trouble):
        run_to(fleet, "frozen", site=0)
        heal = trouble.isolate([0, 1, 2, 3])
        trouble.crash(0, disk="empty")()
        before_bytes = fleet.network.sent_bytes[1].total()
        fleet.run_for(DAY_S)
        assert fleet.network.sent_bytes[1].total() - before_bytes < 0.1 * fleet.plan.sites[1].budget_bytes
        heal()


def test_a_latecomer_that_cannot_catch_up_is_still_told_that_it_was_excluded():
    with story(5) as (fleet, trouble):
        restart = trouble.crash(0, disk="empty")
        assert contributors(fleet) == {1, 2, 3, 4}
        fleet.run_for(HOUR_S)
        trouble.isolate([0], from_sites=[2, 3, 4])
        restart()


@pytest.mark.parametrize("sites", [4, 8])
def test_a_keeper_with_a_full_disk_excludes_nobody_else(sites):
    with story(sites) as (fleet, trouble):
        run_to(fleet, "frozen", site=0)
        heal = trouble.fill_disk(0)
        fleet.run_for(HOUR_S)
        heal()
        assert contributors(fleet) >= set(range(1, sites))


def test_a_site_whose_frozen_pieces_rot_freezes_them_again():
    with story(4) as (fleet, trouble):
        run_to(fleet, "frozen", site=0)
        trouble.rot_pieces(0, share=1)
        assert contributors(fleet) == set(range(4))


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("checkpoint", ["kept", "lost"])
def test_a_contribution_that_rots_at_all_four_holders_is_made_again_from_its_checkpoint(checkpoint, restarts):
    with story(4, ending="finished" if checkpoint == "kept" else "waiting for a lost contribution") as (fleet, trouble):
        run_to(fleet, "stored", site=0)
        run_to(fleet, "decided", site=0)
        for site in range(4):
            trouble.rot_pieces(site, share=1, checkpoint=checkpoint == "lost")
        if restarts:
            trouble.crash(0)()


def test_finished_sites_whose_pieces_have_all_rotted_still_give_a_latecomer_both_files():
    with story(5, passes=16) as (fleet, trouble):
        restart = trouble.crash(0)
        assert contributors(fleet) == {1, 2, 3, 4}
        for site in range(1, 5):
            trouble.rot_pieces(site, share=1)
        restart()
        run_to(fleet, "finished", site=0)
        assert fleet.finals[-1].manifest.corrections


LASTING_FAULTS = {
    "full disk": lambda trouble: trouble.fill_disk(0),
    "pause": lambda trouble: trouble.pause(0),
    "crawling link": lambda trouble: trouble.slow_down(0, 0.01),
    "cut from its group": lambda trouble: trouble.isolate([0], from_sites=holders(trouble.fleet, 0)),
    "cut from the other group": lambda trouble: trouble.isolate([0], from_sites=holders(trouble.fleet, 4)),
    "cut from most": lambda trouble: trouble.isolate([0], from_sites=range(2, 7)),
}


@pytest.mark.parametrize("fault", LASTING_FAULTS)
@pytest.mark.parametrize("moment", ["frozen", "saved"])
def test_one_sites_lasting_fault_holds_up_nobody_else(moment, fault):
    with story(9, parameters=200_000) as (fleet, trouble):
        run_to(fleet, moment, site=0)
        heal = LASTING_FAULTS[fault](trouble)
        fleet.run_for(HOUR_S)
        assert {final.site for final in fleet.finals} >= set(range(1, 9))
        heal()


def test_reset_connections_do_not_start_substitutes():
    with story(6) as (fleet, trouble):
        run_to(fleet, "saved")
        trouble.add_noise(Noise(lost=0.02))


def test_sites_that_were_cut_off_do_not_redo_everyones_work():
    with story(12) as (fleet, trouble):
        run_to(fleet, "manifest")
        heals = [trouble.isolate([site]) for site in (0, 1, 2)]
        fleet.run_for(5 * fleet.plan.link.patience_s)
        for heal in heals:
            heal()


def test_a_site_that_restarts_alone_still_knows_what_it_has_sent():
    with story(5) as (fleet, trouble):
        run_to(fleet, "saved", site=0)
        heal = trouble.isolate([0])
        trouble.crash(0, power_loss=True)()
        fleet.run_for(60)
        assert status(fleet, 0).bytes_spent >= fleet.network.sent_bytes[0].total()
        heal()


@pytest.mark.parametrize("returns", [True, False])
def test_when_nobody_contributes_the_cell_lingers_for_a_site_that_is_away(returns):
    with story(4, ending="nobody contributed") as (fleet, trouble):
        for site in range(4):
            trouble.break_trainer(site)
        restarts = [trouble.crash(site) for site in range(4)]
        for restart in restarts[:3]:
            restart()
        run_to(fleet, "manifest")
        fleet.run_for(HOUR_S)
        assert [wait.sites for wait in status(fleet, 0).waiting] == [("site-3",)]
        if returns:
            restarts[3]()
        fleet.run_for(HOUR_S)
        assert bool(fleet.events("excluded", 3)) == bool(fleet.events("failed", 3)) == returns


def test_when_nobody_contributes_and_all_are_there_they_fail_at_once():
    with story(4, ending="nobody contributed") as (fleet, trouble):
        for site in range(4):
            trouble.break_trainer(site)
            trouble.crash(site)()
        run_to(fleet, "manifest")
        fleet.run_for(2 * fleet.plan.merge.grace_s)
        assert len(fleet.events("failed")) == 4


def test_a_keeper_that_seems_to_come_and_go_does_not_put_off_its_substitute():
    with (
        story(8, rate_bytes_s=125_000) as (fleet, trouble),
        mock.patch.object(Health, "has_many_absent", lambda _: True),
    ):
        _, second, third, *_ = fleet.topology.keepers(0)
        run_to(fleet, "cutoff")
        trouble.crash(second)
        trouble.crash(third)
        for _ in range(9):
            fleet.run_for(0.9 * fleet.plan.merge.grace_s)
            fleet.machines[0].incarnation.ask(lambda site: site.peers._found(second))
        assert 0 in contributors(fleet)


@pytest.mark.parametrize("moment", ["frozen", "decided"])
@pytest.mark.parametrize("turns", range(1, 5))
def test_a_keeper_that_is_down_for_an_instant_is_not_taken_to_be_done(moment, turns):
    async def blink(peers, keeper):
        peers._lost(keeper)
        for _ in range(turns):
            await asyncio.sleep(0)
        peers._found(keeper)

    with story(8) as (fleet, _):
        assert fleet.run_until(
            lambda: any(event.fields.get("of", "site-0") == "site-0" for event in fleet.events(moment, 0)), DAY_S
        )
        fleet.run_for(0.01)
        keeper = fleet.topology.keepers(0)[0]
        fleet.machines[0].incarnation.ask(lambda site: site._tasks.spawn(blink(site.peers, keeper)))
        run_to(fleet, "saved", site=0)
        assert len(fleet.events("acknowledged_by", 0)) == 3
        held = [event for event in fleet.events("holding") if event.fields["of"] == "site-0"]
        assert sum(event.time_s <= fleet.events("stored", 0)[0].time_s for event in held) >= 2


def test_pieces_of_the_sum_that_cannot_be_made_again_are_gathered_from_whoever_has_them():
    with story(8) as (fleet, trouble):
        run_to(fleet, "averaged")
        fleet.run_for(60)
        pieces, restarts = fleet.plan.merge.pieces, [trouble.crash(site) for site in range(8)]
        for machine in fleet.machines:
            disk, machine.final = machine.piece_db, None
            (series,) = {key.rpartition("#")[0] for key in disk.values if key.startswith("total/")}
            kept = {f"{series}#{piece}" for piece in range(pieces) if 1 + piece * 7 // pieces == machine.site}
            disk.write(fleet.now_s, {key: None for key in disk.values if key not in kept})
        for restart in restarts[1:]:
            restart()
