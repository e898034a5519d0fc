"""Stories in which bytes run short. Most use a small model, for which upkeep is a large part of the budget."""

from itertools import product
from unittest import mock

import pytest

from simulator.checks import OUT_OF_BUDGET, Checks
from simulator.faults import Trouble
from simulator.fleet import simulate
from simulator.network import Noise
from simulator.plans import HOUR_S, Setting
from skerry.budget import account
from skerry.budget.meter import Purpose
from skerry.formats.series import copy_series, piece_key
from skerry.formats.status import Waiting
from skerry.merge.average.store import SAVED
from skerry.merge.keeping.copy import Copy
from tests.simulator.given import sealing
from tests.simulator.telling import DAY_S, contributors, holders, run_to, status, story

SMALL = {"parameters": 200_000, "rate_bytes_s": 125_000, "round_trip_s": 1.2, "packet_overhead_bytes": 60}


def spend(fleet, site, leaving_bytes):
    """As if the site had sent all but this much of what it may send, a little at a time."""
    budget, incarnation = fleet.plan.budget, fleet.machines[site].incarnation
    limit_bytes = fleet.plan.sites[site].budget_bytes - budget.untouched_bytes - leaving_bytes
    while (left_bytes := limit_bytes - incarnation.site.account.ledger.spent) > 0:
        amount = min(left_bytes, max(left_bytes // 4, 2000))
        fleet.network.sent_bytes[site][Purpose.UPKEEP] += amount
        incarnation.ask(lambda running, amount=amount: running.account.record(amount, Purpose.UPKEEP))
        fleet.run_for(3 * fleet.plan.link.round_trip_s)


@pytest.mark.parametrize("sites", [4, 12])
def test_a_spent_site_that_is_wiped_twice_for_each_peer_stays_within_its_cap(sites):
    with story(sites, ending=OUT_OF_BUDGET, **SMALL) as (fleet, trouble):
        spend(fleet, 0, leaving_bytes=0)
        for _ in range(2 * (sites - 1)):
            trouble.crash(0, disk="empty")()
            fleet.run_for(60)
        assert [waiting.what for waiting in status(fleet, 0).waiting] == ["a new run, as its budget is spent"]


def test_a_wiped_site_that_reaches_no_quorum_still_learns_what_it_has_sent():
    with story(7) as (fleet, trouble):
        fleet.run_for(fleet.plan.cutoff_s / 2)
        heal = trouble.isolate([0, fleet.topology.members(0)[1]])
        trouble.crash(0, disk="empty")()
        fleet.run_for(60)
        assert status(fleet, 0).phase == "catching_up"
        assert status(fleet, 0).bytes_spent >= fleet.network.sent_bytes[0].total()
        heal()


def test_each_lost_disk_is_charged_for_once():
    with story(12, **SMALL) as (fleet, trouble):
        for _ in range(8):
            trouble.crash(0, disk="empty")()
            fleet.run_for(30)
        assert contributors(fleet) == set(range(12))


@pytest.mark.parametrize("moment", ["frozen", "holding", "stored"])
def test_the_fleet_restarts_twice_inside_the_merge_and_comes_back_slowly(moment):
    with story(11, parameters=200_000, round_trip_s=0.05) as (fleet, trouble):
        run_to(fleet, moment)
        for _ in range(2):
            for restart in [trouble.crash(site) for site in range(11)]:
                fleet.run_for(3)
                restart()
            fleet.run_for(2)


def test_a_cell_that_cannot_afford_three_copies_goes_on_with_fewer():
    with story(8) as (fleet, _):
        merge = fleet.plan.merge
        fleet.run_for(fleet.plan.cutoff_s - 300)
        for site in range(8):
            leaving_bytes = fleet.plan.budget.last_reserve_bytes + 3.5 * merge.contribution_bytes + merge.total_bytes
            spend(fleet, site, round(leaving_bytes))
        assert contributors(fleet) == set(range(8))
        assert not fleet.events("saved")


@pytest.mark.parametrize("sites", [4, 12])
def test_a_last_holder_that_has_wasted_one_contribution_still_sends_four(sites):
    with story(sites, cell_size=4) as (fleet, trouble):
        fleet.run_for(fleet.plan.cutoff_s - 60)
        budget = fleet.plan.budget
        spend(fleet, 0, budget.last_reserve_bytes + budget.merge_bytes - fleet.plan.merge.contribution_bytes)
        group = holders(fleet, 0)
        assert fleet.run_until(lambda: all(fleet.events("stored", site) for site in group), within_s=HOUR_S)
        for site in group[1:]:
            trouble.rot_pieces(site, share=1, checkpoint=True)
        assert contributors(fleet) == set(range(sites))


def test_sites_that_are_briefly_cut_off_together_finish_though_one_is_short():
    with story(12) as (fleet, trouble):
        run_to(fleet, "cutoff")
        budget = fleet.plan.budget
        spend(fleet, 0, budget.last_reserve_bytes + budget.merge_bytes - fleet.plan.merge.contribution_bytes)
        run_to(fleet, "manifest")
        heal = trouble.isolate([0, 1, 2, 3, 4])
        fleet.run_for(fleet.plan.merge.grace_s)
        heal()
        assert contributors(fleet) == set(range(12))


def test_a_week_of_waiting_for_a_lost_contribution_leaves_the_bytes_to_say_so():
    with story(16, ending="waiting for a lost contribution", **SMALL) as (fleet, trouble):
        run_to(fleet, "saved")
        for site in holders(fleet, fleet.events("saved")[0].site):
            trouble.crash(site, power_loss=True)
        fleet.run_for(2 * DAY_S)


def test_connections_that_break_all_through_the_merge_waste_little():
    with story(8, round_trip_s=0.05, packet_overhead_bytes=60) as (fleet, trouble):
        run_to(fleet, "cutoff")
        trouble.add_noise(Noise(lost=0.02))
        assert contributors(fleet) == set(range(8))


@pytest.mark.parametrize("precision", [None, 12.4])
def test_the_last_of_a_group_rescues_its_dead_mates_and_still_places_its_own(precision):
    with story(11, rate_bytes_s=125_000, round_trip_s=0.05, precision=precision) as (fleet, trouble):
        first = fleet.topology.keepers(0)[0]  # all of its holders will die, so it must not get decided
        assert fleet.run_until(
            lambda: len(fleet.events("holding", 0)) == 2 or fleet.events("stored", first), within_s=HOUR_S
        )
        fleet.crash(fleet.machines[first], power_loss=True)
        assert fleet.run_until(lambda: len(fleet.events("holding", 0)) == 2, within_s=HOUR_S)
        for site in fleet.topology.keepers(0)[:4]:
            trouble.crash(site, power_loss=True)
        assert 0 in contributors(fleet)


def test_on_a_tight_budget_sites_at_under_half_speed_keep_their_work():
    with story(12, precision=12.1) as (fleet, trouble):
        for site in (0, 5):
            trouble.slow_down(site, 0.45)
        assert contributors(fleet) == set(range(12))
        assert not fleet.events("slow")
        assert max(sent[Purpose.SPREAD] for sent in fleet.network.sent_bytes) < 1.2 * fleet.plan.merge.total_bytes


def test_restarts_do_not_hide_a_slow_keeper():
    with story(7, rate_bytes_s=125_000, round_trip_s=0.6, budget_models=12, precision="lossless") as (fleet, trouble):
        trouble.slow_down(0, 0.03)
        run_to(fleet, "stored")
        trouble.crash(5)()
        assert contributors(fleet) >= set(range(1, 7))


@pytest.mark.parametrize("precision", [None, 12.4])
def test_bytes_held_back_for_pieces_that_nobody_wants_go_to_the_spread_in_the_end(precision):
    with story(12, cell_size=4, precision=precision) as (fleet, _):
        run_to(fleet, "cutoff")
        assert fleet.run_until(lambda: len(fleet.events("stored")) == 12, within_s=HOUR_S)
        merge = fleet.plan.merge
        with mock.patch.object(Copy, "is_orphan", return_value=True):  # as after false signs of lost disks
            for site in range(12):
                ledger = fleet.machines[site].incarnation.site.account.ledger
                ledger.charge(
                    ledger.bulk_room - round(0.8 * merge.contribution_bytes + merge.total_bytes), Purpose.UPKEEP
                )
            assert contributors(fleet) == set(range(12))


def test_the_margin_covers_a_first_start_that_met_many_cells_and_was_then_forgotten():
    with simulate(Setting(96, cell_size=4, round_trip_s=0.6).plan(), seed=1) as fleet:
        checks, trouble = Checks(fleet), Trouble(fleet)
        run_to(fleet, "caught_up", 90)
        trouble.crash(90, disk="empty")()
        assert fleet.run_until(lambda: len(fleet.events("caught_up", 90)) == 2, within_s=HOUR_S)
        checks.safety(trouble.harmed)


def test_a_latecomer_that_loses_only_its_meter_is_charged_for_its_earlier_lives():
    with story(4, round_trip_s=0.6) as (fleet, trouble):
        heal = trouble.crash(3, disk="empty")
        assert fleet.run_until(lambda: len(fleet.events("finished")) == 3, within_s=2 * HOUR_S)
        for _ in range(6):
            heal()
            fleet.run_for(4)  # long enough to meet its cell, but not to have a tranche recorded
            heal = trouble.crash(3)
            fleet.run_for(1)
            fleet.machines[3].control_db.write(fleet.now_s, {account.KEY: None})
        heal()


@pytest.mark.parametrize("company", [[], [1]])
def test_a_site_that_is_cut_off_for_a_day_in_mid_transfer_and_then_wiped_forgets_no_more_than_the_margin(company):
    with story(5, rate_bytes_s=125_000, packet_overhead_bytes=60) as (fleet, trouble):
        run_to(fleet, "frozen", site=0)
        fleet.run_for(5)
        heal = trouble.isolate([0, *company])
        fleet.run_for(DAY_S)
        restart = trouble.crash(0, disk="empty")
        heal()
        restart()


def test_a_site_that_loses_its_disk_again_and_again_in_the_spread_drains_nobody():
    with story(4, rate_bytes_s=125_000, round_trip_s=0.6) as (fleet, trouble):
        run_to(fleet, "manifest", site=0)
        for _ in range(14):
            trouble.crash(0, disk="empty")()
            fleet.run_for(15)


def flicker(fleet, trouble):
    for pair in ([4, 5], [8, 9]):
        heal = trouble.isolate(pair)
        fleet.run_for(25)
        heal()
        fleet.run_for(3)


def test_a_flickering_cell_does_not_wait_again_for_a_member_that_it_has_excluded():
    with story(12, rate_bytes_s=250_000, round_trip_s=1.2) as (fleet, trouble):
        run_to(fleet, "cutoff")
        trouble.crash(0, power_loss=True)
        flicker(fleet, trouble)
        run_to(fleet, "manifest")
        assert fleet.run_until(lambda: fleet.finals, within_s=fleet.plan.merge.grace_s)


@pytest.mark.parametrize("flickering", [(), (6, 7, 10), (4, 4, 4)])
@pytest.mark.parametrize("precision", [None, 12.1])
def test_a_flickering_cell_names_the_contributor_that_it_waits_for_and_counts_from_when_it_went(flickering, precision):
    with story(12, rate_bytes_s=250_000, round_trip_s=1.2, precision=precision) as (fleet, trouble):
        run_to(fleet, "cutoff")
        heal = trouble.slow_down(7, 0.05)  # so that the manifest comes well after the death
        run_to(fleet, "stored", site=0)
        trouble.crash(0, power_loss=True)
        fleet.timeline.after(fleet.plan.merge.grace_s, heal)
        if flickering:
            fleet.run_for(fleet.plan.merge.grace_s)
        else:
            flicker(fleet, trouble)
        for site, peer in product(range(1, 12), flickering):  # in place of real cuts
            fleet.machines[site].incarnation.ask(lambda s, peer=peer: (s.peers._lost(peer), s.peers._found(peer)))
        assert fleet.run_until(lambda: len(fleet.events("manifest")) == 11, within_s=HOUR_S)
        fleet.run_for(5)
        wait = Waiting("members that may return before it redoes their sums", ("site-0",))
        waiter, *_ = (site for site in range(1, 12) if wait in status(fleet, site).waiting)
        fleet.run_for(fleet.events("manifest", waiter)[0].time_s + 2 * fleet.plan.merge.grace_s - 1 - fleet.now_s)
        assert fleet.events("finished", waiter)
        assert 0 in contributors(fleet)


@pytest.mark.parametrize("disk", ["empty", "old", "corrupt"])
def test_a_site_that_finishes_on_a_spent_budget_and_then_keeps_losing_its_disk_gets_the_model_again(disk):
    with story(7, passes=None, **SMALL) as (fleet, trouble):
        run_to(fleet, "prepaid", site=0)
        for _ in range(6):
            trouble.crash(0, disk=disk)()
            fleet.run_for(15)


def test_restarts_of_the_fleet_while_it_aligns_buy_no_more_copies():
    with story(8, passes=16) as (fleet, trouble):
        assert fleet.run_until(lambda: len(fleet.events("averaged")) == len(fleet.events("saved")) == 8, HOUR_S)
        fleet.run_for(1)
        before_bytes = sum(sent[Purpose.STORE] for sent in fleet.network.sent_bytes)
        for _ in range(2):
            for start in [trouble.crash(site) for site in range(8)]:
                start()
                fleet.run_for(5)
            fleet.run_for(30)
        contributors(fleet)
        assert all(status(fleet, site).saved for site in range(8))
        stored_bytes = sum(sent[Purpose.STORE] for sent in fleet.network.sent_bytes) - before_bytes
        assert stored_bytes < fleet.plan.merge.contribution_bytes / 10


def test_a_third_copy_leaves_the_seal_its_bytes():
    with sealing(4) as (fleet, trouble):
        fleet.aligning_s = lambda site: HOUR_S
        assert fleet.run_until(lambda: len(fleet.events("averaged")) == 4, HOUR_S)
        budget = fleet.plan.budget
        for site in range(1, 4):
            spend(fleet, site, budget.last_reserve_bytes + budget.seal_bytes)
        before = [sent[Purpose.STORE] for sent in fleet.network.sent_bytes[1:]]
        trouble.crash(0, disk="empty")()
        run_to(fleet, "sealing")
        stored_bytes = sum(sent[Purpose.STORE] for sent in fleet.network.sent_bytes[1:]) - sum(before)
        assert stored_bytes < fleet.plan.merge.contribution_bytes / 4


def test_a_spent_keeper_still_gives_out_the_few_pieces_that_only_it_has():
    with sealing(8, cell_size=8) as (fleet, trouble):
        fleet.aligning_s = lambda site: HOUR_S
        assert fleet.run_until(lambda: len(fleet.events("averaged")) == 8, HOUR_S)
        last, budget = holders(fleet, 0)[1], fleet.plan.budget
        spend(fleet, last, budget.last_reserve_bytes + fleet.plan.merge.total_bytes // 6)
        contributors(fleet)
        fleet.run_for(60)
        series = copy_series(0, bytes.fromhex(fleet.events("frozen", 0)[0].fields["digest"]))
        for machine, piece in product(fleet.machines, range(3)):
            if machine.site != last:
                machine.piece_db.write(fleet.now_s, {piece_key(series, piece): None})
        fleet.machines[0].piece_db.write(fleet.now_s, {piece_key(SAVED, 0): None})
        trouble.rot_pieces(0, 0, checkpoint=True)
        for site in set(holders(fleet, 0)) - {last}:
            trouble.crash(site)()
        assert fleet.run_until(lambda: len(fleet.events("saved", 0)) == 2, DAY_S)


def test_keepers_that_were_catching_up_for_hours_are_asked_again_once_the_cell_decides():
    with story(5) as (fleet, trouble):
        run_to(fleet, "cutoff")
        for site in 0, 2:
            trouble.crash(site, power_loss=True)
        restart = trouble.crash(1)
        trouble.crash(4)
        for site in 0, 2:
            fleet.start(fleet.machines[site])
        fleet.run_for(3 * HOUR_S)
        assert not fleet.events("decided")
        restart()
        assert contributors(fleet) == {0, 1, 2, 3}


@pytest.mark.parametrize("moment", ["manifest", "finished"])
def test_a_site_in_a_crash_loop_with_every_kind_of_bad_disk_gets_the_model(moment):
    with story(13, cell_size=6, rate_bytes_s=125_000, round_trip_s=0.05, passes=16) as (fleet, trouble):
        run_to(fleet, moment, site=10)
        for disk in "corrupt", "empty", "intact", "intact", "old", "empty", "intact", "empty":
            trouble.crash(10, disk=disk, power_loss=True)()
            fleet.run_for(4)
