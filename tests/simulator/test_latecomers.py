"""Stories of sites that come back after the others have finished."""

import pytest

from simulator.plans import HOUR_S
from skerry.budget.meter import Purpose
from skerry.formats.status import Waiting
from tests.simulator.telling import DAY_S, contributors, run_to, status, story
from tests.simulator.test_running_low import SMALL, spend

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


def test_aligning_on_the_default_budget_leaves_one_rebooted_peer_the_bytes_for_both_files():
    with story(6, passes=None, linger_s=None) as (fleet, trouble):
        run_to(fleet, "cutoff")
        restart = trouble.crash(0)
        contributors(fleet)
        fleet.run_for(5)
        peer = max(range(1, 6), key=lambda site: status(fleet, site).bytes_spent)
        for site in range(1, 6):
            trouble.crash(site, power_loss=True)
        fleet.start(fleet.machines[peer])
        restart()
        run_to(fleet, "finished", site=0)
        assert fleet.finals[-1].manifest.corrections


@pytest.mark.parametrize("round_trips", [0.25, 0.75, 1.5])
def test_a_power_cut_as_the_fleet_finishes_does_not_forfeit_the_bytes_for_latecomers(round_trips):
    with story(6, passes=16, round_trip_s=0.6) as (fleet, trouble):
        run_to(fleet, "finished", site=1)
        used_bytes = status(fleet, 1).bytes_spent
        fleet.run_for(round_trips * 0.6)
        for start in [trouble.crash(site, power_loss=True) for site in range(6)]:
            start()
        fleet.run_for(HOUR_S)
        assert status(fleet, 1).bytes_spent - used_bytes < 1.5 * fleet.plan.budget.tranche_bytes


def test_a_site_that_froze_as_it_caught_up_hears_of_the_copy_that_ran_meanwhile():
    with story(5) as (fleet, trouble):
        trouble.crash(2)()
        voter, resumes = fleet.machines[2].incarnation.site._voter, []
        write = voter.write

        async def freeze_at_the_last_write(*sites):
            if len(sites) > 1 and not resumes:
                resumes.append(trouble.pause(2))
            return await write(*sites)

        voter.write = freeze_at_the_last_write
        fleet.run_for(60)
        heal = trouble.clone(2, "empty")
        run_to(fleet, "finished", site=2)
        resumes[0]()
        resumed_s = fleet.now_s
        fleet.run_for(10)
        first = next(event for event in fleet.events("caught_up", 2) if event.time_s > resumed_s)
        assert first.fields["bytes_spent"] > fleet.plan.merge.total_bytes
        heal()


def test_a_site_that_restarts_before_its_cell_has_recorded_what_it_prepaid_can_draw_on_it_before_it_finishes():
    with story(6, passes=16, round_trip_s=0.6) as (fleet, trouble):
        run_to(fleet, "finished", site=1)
        fleet.run_for(0.3)
        assert not fleet.events("prepaid", 1)
        trouble.rot_pieces(1, share=1)
        trouble.crash(1)()
        run_to(fleet, "prepaid", site=1)
        assert status(fleet, 1).phase != "finished"


def test_the_last_site_with_the_result_and_bytes_for_one_download_does_not_share_them_between_two():
    with story(5, passes=None) as (fleet, trouble):
        contributors(fleet)
        fleet.run_for(60)
        budget, prepaid_bytes = fleet.plan.budget, fleet.events("prepaid", 0)[0].fields["bytes"]
        spend(fleet, 0, budget.last_reserve_bytes + budget.seal_bytes * 11 // 10 - prepaid_bytes)
        for site in range(1, 5):
            trouble.crash(site)
        for site in 1, 2:
            trouble.rot_pieces(site, share=1, checkpoint=True)
            fleet.machines[site].final = None
            fleet.start(fleet.machines[site])


def test_the_last_site_with_the_average_serves_one_peer_at_a_time_when_it_is_short_while_aligning():
    with story(5, passes=16) as (fleet, trouble):
        assert fleet.run_until(lambda: len(fleet.events("averaged")) == 5, within_s=HOUR_S)
        restarts = [trouble.crash(site) for site in range(1, 5)]
        for site in range(1, 5):
            trouble.rot_pieces(site, share=1, checkpoint=True)
        left_bytes, ledger = 3 * fleet.plan.merge.total_bytes // 2, fleet.machines[0].incarnation.site.account.ledger
        fleet.machines[0].incarnation.ask(
            lambda site: site.account.record(ledger.bulk_room - left_bytes, Purpose.STRANGERS)
        )
        fleet.run_for(5)
        for restart in (*restarts, trouble.crash(0)):
            restart()


def test_a_neighbour_that_dies_unnoticed_as_the_seal_begins_is_provided_for():
    with story(6, passes=None, linger_s=None, **SMALL) as (fleet, trouble):
        run_to(fleet, "aligned", site=0)
        restart = trouble.crash(0, power_loss=True, disk="empty")
        assert fleet.run_until(lambda: len(fleet.events("finished")) == 5, within_s=HOUR_S)
        fleet.run_for(4 * fleet.plan.link.patience_s)
        peer = min(range(1, 6), key=lambda site: fleet.events("prepaid", site)[-1].fields["bytes"])
        for site in set(range(1, 6)) - {peer}:
            trouble.crash(site, power_loss=True)
        restart()
        run_to(fleet, "finished", site=0)
        assert fleet.finals[-1].manifest.corrections


@pytest.mark.parametrize("backed_up", ["cutoff", "sealing"])
@pytest.mark.parametrize("first", ["rolled back", "finished"])
def test_a_site_that_is_rolled_back_after_all_have_left_gets_the_result_from_one_of_another_cell(backed_up, first):
    with story(8, cell_size=4, passes=16, linger_s=120) as (fleet, _):
        run_to(fleet, backed_up, site=0)
        backed_up_s, machine = fleet.now_s, fleet.machines[0]
        assert fleet.run_until(lambda: len(fleet.events("exited")) == 8, within_s=DAY_S)
        machine.control_db, machine.piece_db = (db.as_of(backed_up_s) for db in (machine.control_db, machine.piece_db))
        machine.final, server = None, fleet.machines[fleet.topology.neighbours(0)[-1]]
        starts = [(machine, HOUR_S), (server, 0)] if first == "rolled back" else [(server, 30), (machine, 0)]
        for each, wait_s in starts:
            fleet.start(each)
            fleet.run_for(wait_s)
        assert fleet.run_until(lambda: len(fleet.events("finished", 0)) == 2, within_s=HOUR_S)


@pytest.mark.parametrize("is_watched", [False, True])
def test_after_whole_passes_the_poorest_neighbour_alone_gives_a_latecomer_both_files(is_watched):
    whole = {"turns": "whole", "passes": None, "budget_models": 3.2, "steps": 8, "duration_s": 6 * HOUR_S}
    with story(16, cell_size=8, linger_s=600, **whole) as (fleet, _):
        for machine in fleet.machines * is_watched:
            machine.incarnation.ask(
                lambda site: site.account.record(fleet.plan.budget.observer_bytes, Purpose.OBSERVER)
            )
        assert fleet.run_until(lambda: len(fleet.events("exited")) == 16, within_s=DAY_S)
        assert fleet.finals[0].manifest.corrections and (is_watched or not fleet.finals[0].manifest.cut_short)
        peer = max(range(16), key=lambda site: fleet.network.sent_bytes[site].total())
        late = fleet.machines[fleet.topology.neighbours(peer)[0]]
        late.control_db, late.piece_db = late.control_db.as_of(-1), late.piece_db.as_of(-1)
        fleet.start(fleet.machines[peer]), fleet.start(late)
        assert fleet.run_until(lambda: len(fleet.events("finished", late.site)) == 2, within_s=HOUR_S)
