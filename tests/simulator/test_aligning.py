"""Hard cases within one turn. Every story also passes the checks of the promises."""

import asyncio
from unittest import mock

import pytest

from simulator.orders import give_order
from simulator.plans import HOUR_S
from skerry.budget.meter import Purpose
from skerry.merge.align.dialogue import Offer
from skerry.merge.align.turns.attendance import SLOW_SITES_EVERY, Attendance
from skerry.merge.align.turns.steering import ORDERED, SHORT_OF_BYTES, STUCK
from skerry.merge.align.turns.trainer_port import TrainerPort
from skerry.net.packets import Packets
from skerry.planning.forecast import forecast
from tests.simulator.telling import contributors, run_to, status, story
from tests.simulator.turns import (
    PASSES,
    align_of,
    aligning,
    duration_s,
    has_all_passes,
    heard,
    log_of,
    root_of,
    run_to_pass,
    run_until_absent,
    sealed,
)


@pytest.mark.parametrize(("sites", "cell_size"), [(4, 4), (12, 32), (40, 10)])
def test_every_member_is_in_every_sum_and_the_plan_knows_the_bytes_and_the_time(sites, cell_size):
    with aligning(sites, cell_size=cell_size) as (fleet, _):
        assert has_all_passes(fleet, but=0)
        assert len(sealed(fleet).shaped_by) == sites
        sums = fleet.plan.align.sums
        expected = [min(sites, cell_size)] * sums.laps * sums.turn_passes + [sites] * sums.closing_passes
        assert all(heard(fleet, site) == expected for site in range(sites))
        sent = [each[Purpose.PASSES] for each in fleet.network.sent_bytes]
        assert sum(sent) / sites == pytest.approx(forecast(fleet.plan).bytes_by_purpose["passes"], rel=0.1)
        assert duration_s(fleet) == pytest.approx(fleet.plan.align.expected_s, rel=0.3)


@pytest.mark.parametrize("silently", [False, True])
@pytest.mark.parametrize("cell_size", [32, 6])
def test_a_dead_root_costs_one_wait_and_its_own_addends(silently, cell_size):
    with aligning(18, cell_size=cell_size) as (fleet, trouble):
        run_to_pass(fleet, 5)
        root, members = root_of(fleet), fleet.topology.members(0)
        fleet.run_for(fleet.plan.align.pass_s / 3)
        trouble.crash(root, power_loss=silently)
        assert has_all_passes(fleet)
        assert min(heard(fleet, next(site for site in members if site != root))) == len(members) - 1
        assert duration_s(fleet) < 1.3 * fleet.plan.align.expected_s + 3 * fleet.plan.link.patience_s


def test_a_root_that_reboots_with_the_others_addends_in_hand_gets_them_again():
    with aligning(5) as (fleet, trouble):
        run_to_pass(fleet, 3)
        root = root_of(fleet)
        fleet.machines[root].incarnation.learner.gradient_s = 100  # so that it holds their calls
        with mock.patch("skerry.merge.align.turns.pacing.OVERDUE", 3):
            run_to_pass(fleet, 4)
            fleet.run_for(1.5 * fleet.plan.align.pass_s)
            trouble.crash(root, power_loss=True)()
        assert fleet.finish(within_s=fleet.plan.align.expected_s + 30 * fleet.plan.link.patience_s)
        assert has_all_passes(fleet)


def test_a_site_that_died_before_the_average_has_not_shaped_the_correction():
    with aligning() as (fleet, trouble):
        run_to(fleet, "cutoff")
        trouble.crash(3, power_loss=True)
        assert has_all_passes(fleet)
        assert set(heard(fleet, 0)) == {11}
        assert "site-3" not in sealed(fleet).shaped_by


def test_a_site_that_missed_the_average_still_adds_its_gradients():
    with aligning() as (fleet, trouble):
        run_to(fleet, "cutoff")
        heal = trouble.isolate([3])
        run_to(fleet, "manifest")
        heal()
        assert 3 not in contributors(fleet)
        assert "site-3" in sealed(fleet).shaped_by


@pytest.mark.parametrize("share", [0.3, 0.45, 0.6, 0.75])
def test_a_paused_root_that_wakes_up_follows_the_others_totals(share):
    with aligning() as (fleet, trouble):
        run_to_pass(fleet, 4)
        root = root_of(fleet)
        fleet.run_for(share * fleet.plan.align.pass_s)
        resume = trouble.pause(root)
        run_to_pass(fleet, 8, site=(root + 1) % 12)
        resume()
        assert has_all_passes(fleet)
        assert heard(fleet, 0)[-1] == 12


@pytest.mark.parametrize("disk", ["intact", "empty"])
def test_a_restarted_site_copies_the_rounds_that_it_missed_and_is_counted_again(disk):
    with aligning() as (fleet, trouble):
        run_to_pass(fleet, 4)
        restart = trouble.crash(5, disk=disk)
        run_to_pass(fleet, 8)
        restart()
        assert has_all_passes(fleet)
        assert 12 in heard(fleet, 0)[9:]
        assert heard(fleet, 0)[-6:] == [12] * 6


@pytest.mark.parametrize(("every_s", "passes"), [(0.25, 48), (0.5, 48), (1, 64)])
def test_connections_that_keep_breaking_cost_little_but_their_handshakes(every_s, passes):
    """At four aborts a second, handshakes take over a third of the bytes."""
    with aligning(8, passes=96) as (fleet, _):
        run_to_pass(fleet, 2)
        deadline_s = fleet.now_s + 3 * fleet.plan.align.expected_s
        fleet.record(fleet.machines[0], "FAULT aborted connections")
        while not fleet.events("aligned"):
            transport = fleet.random.choice(fleet.machines).incarnation.transport
            for end in list(transport._ends):
                transport._hang_up(end, "aborted")
            fleet.run_for(every_s)
            assert fleet.now_s < deadline_s
        assert sealed(fleet).passes >= passes


def test_the_smaller_side_of_a_partition_takes_no_pass_and_says_why():
    with aligning() as (fleet, trouble):
        run_to_pass(fleet, 4)
        heal = trouble.isolate([1, 2, 3, 4])
        run_to_pass(fleet, 12)
        assert max(log_of(fleet, site).end.passes for site in (1, 2, 3, 4)) <= 5
        assert status(fleet, 2).phase == "aligning"
        assert status(fleet, 2).waiting
        heal()
        assert has_all_passes(fleet)


@pytest.mark.parametrize("when", ["at the cutoff", "in a pass"])
def test_a_third_of_the_members_are_waited_for_through_a_short_outage(when):
    with aligning() as (fleet, trouble):
        run_to(fleet, "cutoff") if when == "at the cutoff" else run_to_pass(fleet, 4)
        heal = trouble.isolate([1, 2, 3, 4])
        fleet.run_for(150)
        assert any("site-1" in waiting.sites for waiting in status(fleet, 0).waiting)
        heal()
        assert has_all_passes(fleet)
        assert heard(fleet, 0).count(12) >= PASSES - 3


@pytest.mark.parametrize("lasts_s", [60, HOUR_S])
def test_an_even_split_waits_and_then_makes_all_passes(lasts_s):
    with aligning() as (fleet, trouble):
        run_to_pass(fleet, 4)
        heal = trouble.isolate(range(6))
        fleet.run_for(lasts_s)
        assert max(log_of(fleet, site).end.passes for site in range(12)) <= 5
        assert all(status(fleet, site).waiting for site in range(12))
        heal()
        assert has_all_passes(fleet)
        assert len(contributors(fleet)) == 12


@pytest.mark.parametrize("dark_s", [0, HOUR_S])
def test_the_whole_fleet_restarts_and_goes_on_from_its_disks(dark_s):
    with aligning() as (fleet, trouble):
        run_to_pass(fleet, 10)
        restarts = [trouble.crash(site, power_loss=bool(dark_s)) for site in range(12)]
        fleet.run_for(dark_s)
        for restart in restarts:
            restart()
        fleet.run_for(10)
        assert [event.fields["rounds"] >= 8 for event in fleet.events("turn")[12:]] == [True] * 12
        assert has_all_passes(fleet)


@pytest.mark.parametrize(("passes", "patiences"), [(0, 2), (10, 2), (10, 4), (10, 20), (PASSES, 4)])
def test_daemons_that_restart_sooner_than_their_trainers_do_not_use_up_the_passes(passes, patiences):
    with aligning(round_trip_s=0.02, rate_bytes_s=250_000) as (fleet, trouble):
        run_to_pass(fleet, passes)
        for machine in fleet.machines:
            machine.trainer_start_s = patiences * fleet.plan.link.patience_s
        for restart in [trouble.crash(site) for site in range(12)]:
            restart()
        assert has_all_passes(fleet)
        assert heard(fleet, 0).count(12) >= PASSES - 6


def test_a_site_without_a_trainer_relays():
    with aligning() as (fleet, trouble):
        trouble.break_trainer(3)
        trouble.crash(3)()
        run_to(fleet, "aligned")
        assert not log_of(fleet, 0).end.absent
        assert has_all_passes(fleet)
        assert len(sealed(fleet).shaped_by) == 11
        assert duration_s(fleet) < 1.3 * fleet.plan.align.expected_s


def test_trainers_that_keep_failing_at_one_pass_are_waited_for_by_name():
    exchange = TrainerPort.exchange

    async def failing(port, offer):
        if offer.passes == 5 and fleet.now_s < 3 * HOUR_S:
            await asyncio.sleep(30)
            offer = Offer()
        return await exchange(port, offer)

    with mock.patch.object(TrainerPort, "exchange", failing), aligning(6) as (fleet, _):
        fleet.record(fleet.machines[0], "FAULT failing trainers")
        fleet.run_for(2 * HOUR_S)
        assert "trainers that can go on with the passes" in [each.what for each in status(fleet, 0).waiting]
        assert fleet.finish(within_s=3 * HOUR_S - fleet.now_s + fleet.plan.align.duration_s)
        assert sealed(fleet).passes >= 0.9 * PASSES


def test_slow_processors_make_the_fleet_late_and_cost_it_no_passes_and_few_bytes():
    with aligning(round_trip_s=0.02, rate_bytes_s=2e6) as (fleet, trouble):
        run_to_pass(fleet, 2)
        trouble.slow_processors(range(12), call_s=0.03)
        assert has_all_passes(fleet)
        assert heard(fleet, 0).count(12) >= PASSES - 3
        assert duration_s(fleet) > 10 * fleet.plan.align.expected_s
        sent = [each[Purpose.PASSES] for each in fleet.network.sent_bytes]
        assert sum(sent) / 12 < 1.04 * forecast(fleet.plan).bytes_by_purpose["passes"]


def test_slow_trainers_make_the_fleet_late_and_cost_it_no_passes():
    with aligning(duration_s=900) as (fleet, _):
        for machine in fleet.machines:
            machine.incarnation.learner.gradient_s = 2 * fleet.plan.link.patience_s
            fleet.record(machine, "FAULT slow trainer")
        assert has_all_passes(fleet)
        assert duration_s(fleet) > fleet.plan.align.duration_s
        assert heard(fleet, 0).count(12) >= PASSES - 3


def test_a_slow_link_relays_nothing_and_is_waited_for_only_now_and_then():
    with aligning(round_trip_s=1.2, rate_bytes_s=250_000) as (fleet, trouble):
        trouble.slow_down(3, 0.25)
        run_to_pass(fleet, PASSES - 1)
        assert log_of(fleet, 0).end.slow == {3}
        assert has_all_passes(fleet)
        assert heard(fleet, 0).count(12) >= PASSES // SLOW_SITES_EVERY - 1
        assert duration_s(fleet) < 1.7 * fleet.plan.align.expected_s


def test_a_link_too_slow_to_follow_the_totals_holds_up_one_pass():
    with aligning() as (fleet, trouble):
        trouble.slow_down(3, 0.25)
        assert has_all_passes(fleet)
        assert duration_s(fleet) < 1.5 * fleet.plan.align.expected_s


def test_a_region_that_goes_dark_is_found_in_a_few_rounds_time():
    with aligning(32, cell_size=16) as (fleet, trouble):
        members = fleet.topology.cells[0]
        witness, region = members[-1], {site for site in members if site % 4 == 0}
        run_to_pass(fleet, 3, site=witness)
        began_s = fleet.now_s
        for site in range(0, 32, 4):
            trouble.crash(site, power_loss=True)
        run_to_pass(fleet, 5, site=witness)
        assert log_of(fleet, witness).end.absent == region
        assert fleet.now_s - began_s < 12 * fleet.plan.align.pass_s


def test_the_passes_do_not_wait_for_sites_that_never_came():
    with aligning(6) as (fleet, trouble):
        starts = [trouble.crash(site, power_loss=True) for site in range(6)]
        for start in starts[:4]:  # so they have never heard of the others
            start()
        assert has_all_passes(fleet)
        assert duration_s(fleet) < 1.5 * fleet.plan.align.expected_s


def test_passes_that_cost_far_more_than_planned_still_come_to_a_last_one():
    with story(6, passes=96, budget_models=3, rate_bytes_s=10**6, round_trip_s=0.02) as (fleet, _):
        run_to(fleet, "aligning")
        for machine in fleet.machines:
            machine.incarnation.transport._packets = Packets(700)
            fleet.record(machine, "FAULT costly packets")
        run_to(fleet, "aligned")
        for machine in fleet.machines:
            machine.incarnation.transport._packets = Packets(0)
        assert 16 < sealed(fleet).passes < 96
        assert fleet.finals[0].manifest.cut_short == SHORT_OF_BYTES


@pytest.mark.parametrize("spent", [range(12), range(5)])
def test_a_fleet_out_of_bytes_goes_to_the_seal_at_once_with_what_it_has(spent):
    with aligning() as (fleet, _):
        run_to_pass(fleet, 10)
        began_s = fleet.now_s
        for machine in (fleet.machines[site] for site in spent):
            machine.incarnation.ask(lambda site: site.account.record(site.account.ledger.align_room, Purpose.UPKEEP))
            fleet.record(machine, "FAULT lost bytes")
        assert sealed(fleet).passes >= 10
        assert fleet.finals[0].manifest.cut_short == SHORT_OF_BYTES
        assert fleet.events("sealing")[0].time_s - began_s < 4 * fleet.plan.align.pass_s + fleet.plan.link.patience_s


def test_when_half_of_a_cell_has_left_for_the_seal_the_rest_follow():
    with aligning(4) as (fleet, _):
        run_to_pass(fleet, 5)
        for machine in fleet.machines[:2]:
            machine.incarnation.ask(lambda site: site.align._part.leave())
            fleet.record(machine, "FAULT lost bytes")
        assert fleet.finish(within_s=600)
        assert fleet.finals[0].manifest.cut_short == SHORT_OF_BYTES
        assert sealed(fleet).passes >= 5


def test_members_that_reach_each_other_and_cannot_go_on_seal_the_passes_that_they_have():
    with aligning(4) as (fleet, trouble):
        run_to_pass(fleet, 3)
        heal = trouble.isolate([3])
        run_to_pass(fleet, 10)
        trouble.crash(0, power_loss=True)
        align_of(fleet, 3).rounds._catch_up._fetch = mock.AsyncMock(return_value=None)  # as if all had rotted
        heal()
        assert fleet.finish(within_s=15 * fleet.plan.align.expected_s)
        assert sealed(fleet).passes >= 10
        assert fleet.finals[0].manifest.cut_short == STUCK


def test_sites_that_must_leave_before_the_last_roll_call_take_their_passes_along():
    with aligning(5) as (fleet, trouble):
        run_to_pass(fleet, PASSES - 1)
        align_of(fleet, 4).trainer.result = lambda: None  # so that it dies before it has answered that roll call
        assert fleet.run_until(lambda: len(fleet.events("handed_over")) == 5, within_s=60)
        trouble.crash(4, power_loss=True)
        fleet.run_for(0.5)
        assert not fleet.events("aligned")
        for machine in fleet.machines[:4]:
            machine.incarnation.ask(lambda site: site.align._part.leave())
        assert sealed(fleet).passes == PASSES


def test_an_order_closes_aligning_at_once_and_keeps_its_passes():
    with aligning() as (fleet, _):
        run_to_pass(fleet, 10)
        give_order(fleet, 3, fleet.plan.cutoff_s, quick=True)
        assert 10 <= sealed(fleet).passes <= 12
        assert fleet.finals[0].manifest.cut_short == ORDERED


def test_late_answers_do_not_move_a_right_clock():
    with aligning(6) as (fleet, _):
        site = fleet.machines[0].incarnation.site
        try_ask, errors_s = site.peers.try_ask, []

        async def late(*arguments, **options):
            answer = await try_ask(*arguments, **options)
            await asyncio.sleep(0.8 * fleet.plan.link.patience_s)
            return answer

        with mock.patch.object(site.peers, "try_ask", late):
            while fleet.now_s < fleet.plan.cutoff_s:
                fleet.run_for(60)
                errors_s.append(abs(status(fleet, 0).clock_error_s))
        assert max(errors_s) < 0.1


def test_a_root_without_a_majority_finds_the_members_that_its_log_calls_absent():
    with aligning(8) as (fleet, trouble):
        first, second, ahead, behind = 0, 1, [2, 3, 4], [5, 6, 7]
        run_to_pass(fleet, 3)
        heal = trouble.isolate(ahead)
        run_until_absent(fleet, ahead)
        fleet.run_for(1)
        heal()
        heal = trouble.isolate(behind)
        run_until_absent(fleet, behind)
        fleet.run_for(1)
        trouble.crash(first)
        trouble.crash(second)
        heal()
        assert log_of(fleet, ahead[0]).end.absent == set(behind)
        assert log_of(fleet, behind[0]).end.absent == set(ahead)
        assert has_all_passes(fleet)


def test_the_passes_go_round_a_broken_link_to_the_only_member_of_a_cell_that_counts_as_present():
    with aligning(8, cell_size=4, width=2) as (fleet, trouble):
        (head, *_), (other, *returning) = fleet.plan.cells
        run_to_pass(fleet, 3)
        with mock.patch.object(Attendance, "_asks_to_return", lambda _: False):  # as after several absences
            for count, site in enumerate(returning, 1):
                heal = trouble.isolate([site])
                run_until_absent(fleet, returning[:count])
                heal()
                fleet.run_for(1)
        trouble.isolate([head], [other])
        contributors(fleet)
        assert fleet.finals[0].manifest.corrections and has_all_passes(fleet)


def test_a_reason_is_named_if_three_sites_of_eight_miss_nearly_all_passes():
    with aligning(8) as (fleet, trouble):
        run_to_pass(fleet, 3)
        heal = trouble.isolate([5, 6, 7])
        run_to(fleet, "aligned")
        heal()
        contributors(fleet)
        assert fleet.finals[0].manifest.cut_short
