"""Hard cases of the align stage. Every story also passes the checks of the commit's promises."""

import asyncio
from collections import Counter
from unittest import mock

import pytest

from simulator.plans import HOUR_S
from skerry.budget.meter import Purpose
from skerry.merge.align.tree import Tree
from skerry.net.packets import Packets
from skerry.planning.forecast import forecast
from tests.simulator.telling import contributors, run_to, status, story

PASSES = 32


def aligning(sites=12, **setting):
    return story(sites, passes=PASSES, **setting)


def log_of(fleet, site):
    return fleet.machines[site].incarnation.site.align.log


def run_to_round(fleet, round, site=0):
    run_to(fleet, "aligning", site)
    while len(log_of(fleet, site)) < round:
        fleet.run_for(0.01)


def root_of(fleet, round, slice=0):
    tree = Tree(fleet.topology, (), round, slice, fleet.plan.align.sums.each_pass.slices)
    return next(site for site in range(len(fleet.machines)) if not list(tree.ancestors(site)))


def corrections(fleet):
    contributors(fleet)
    return Counter(entry.correction for entry in fleet.finals[0].manifest.contributors)


def all_passes_by(fleet, sites):
    (carried, count), *_ = corrections(fleet).most_common()
    first = fleet.finals[0].manifest.corrections[0]
    return (first.id, count) == (carried, sites) and first.passes >= PASSES - 3


def duration_s(fleet):
    return min(event.time_s for event in fleet.events("aligned")) - fleet.plan.cutoff_s


@pytest.mark.parametrize(("sites", "cell_size"), [(4, 4), (12, 32), (40, 10)])
def test_every_site_is_in_every_sum_and_the_plan_knows_the_bytes_and_the_time(sites, cell_size):
    with aligning(sites, cell_size=cell_size) as (fleet, _):
        assert all_passes_by(fleet, sites)
        assert all(machine.incarnation.learner.heard == [sites] * (PASSES + 1) for machine in fleet.machines)
        sent = [each[Purpose.PREVIEW] + each[Purpose.PASSES] for each in fleet.network.sent_bytes]
        expected = forecast(fleet.plan).bytes_by_purpose
        assert sum(sent) / sites == pytest.approx(expected["preview"] + expected["passes"], rel=0.1)
        assert duration_s(fleet) == pytest.approx(fleet.plan.align.expected_s, rel=0.3)


@pytest.mark.parametrize("silently", [False, True])
@pytest.mark.parametrize("cell_size", [32, 6])
def test_a_dead_root_costs_one_wait_and_its_own_addends(silently, cell_size):
    with aligning(18, cell_size=cell_size) as (fleet, trouble):
        run_to_round(fleet, 5)
        root = root_of(fleet, 5)
        fleet.run_for(fleet.plan.align.pass_s / 3)
        trouble.crash(root, power_loss=silently)
        assert all_passes_by(fleet, 17)
        heard = fleet.machines[(root + 1) % 18].incarnation.learner.heard
        assert min(heard) == 17
        assert duration_s(fleet) < 1.3 * fleet.plan.align.expected_s + 3 * fleet.plan.link.patience_s


def test_a_site_that_dies_before_the_preview_leaves_no_hole_in_it():
    with aligning() as (fleet, trouble):
        run_to(fleet, "cutoff")
        trouble.crash(3, power_loss=True)
        assert all_passes_by(fleet, 11)
        assert set(fleet.machines[0].incarnation.learner.heard) == {11}


@pytest.mark.parametrize("share", [0.3, 0.45, 0.6, 0.75])
def test_a_paused_root_that_wakes_up_follows_the_fleets_totals(share):
    with aligning() as (fleet, trouble):
        run_to_round(fleet, 4)
        root = root_of(fleet, 4)
        fleet.run_for(share * fleet.plan.align.pass_s)
        resume = trouble.pause(root)
        run_to_round(fleet, 8, site=(root + 1) % 12)
        resume()
        assert all_passes_by(fleet, 12)
        assert fleet.machines[0].incarnation.learner.heard[-1] == 12


@pytest.mark.parametrize("disk", ["intact", "empty"])
def test_a_restarted_site_copies_the_rounds_that_it_missed_and_is_counted_again(disk):
    with aligning() as (fleet, trouble):
        run_to_round(fleet, 4)
        restart = trouble.crash(5, disk=disk)
        run_to_round(fleet, 8)
        restart()
        assert all_passes_by(fleet, 12)
        assert 12 in fleet.machines[0].incarnation.learner.heard[9:]


def test_the_smaller_side_of_a_partition_takes_no_pass_and_says_why():
    with aligning() as (fleet, trouble):
        run_to_round(fleet, 4)
        heal = trouble.isolate([1, 2, 3, 4])
        run_to_round(fleet, 12)
        assert max(len(log_of(fleet, site)) for site in (1, 2, 3, 4)) <= 5
        assert status(fleet, 2).phase == "aligning"
        assert status(fleet, 2).waiting
        heal()
        assert all_passes_by(fleet, 12)


def test_an_even_split_waits_and_then_goes_on():
    with aligning() as (fleet, trouble):
        run_to_round(fleet, 4)
        heal = trouble.isolate(range(6))
        fleet.run_for(60)
        assert max(len(log_of(fleet, site)) for site in range(12)) <= 5
        heal()
        assert all_passes_by(fleet, 12)


def test_a_split_that_outlasts_the_stage_still_gives_one_model_from_everyone():
    with aligning() as (fleet, trouble):
        run_to_round(fleet, 4)
        heal = trouble.isolate(range(6))
        fleet.run_for(HOUR_S)
        heal()
        assert len(contributors(fleet)) == 12
        assert (
            max(event.time_s for event in fleet.events("aligned"))
            < fleet.plan.cutoff_s + fleet.plan.align.duration_s + 1
        )


def test_the_whole_fleet_restarts_and_goes_on_from_its_disks():
    with aligning() as (fleet, trouble):
        run_to_round(fleet, 10)
        for restart in [trouble.crash(site) for site in range(12)]:
            restart()
        fleet.run_for(10)
        assert min(event.fields["rounds"] for event in fleet.events("aligning")[12:]) >= 8
        assert len(corrections(fleet)) == 1


@pytest.mark.parametrize(("round", "patiences"), [(0, 2), (10, 2), (10, 4)])
def test_daemons_that_restart_sooner_than_their_trainers_do_not_use_up_the_passes(round, patiences):
    with aligning(round_trip_s=0.02, rate_bytes_s=250_000) as (fleet, trouble):
        run_to_round(fleet, round)
        for machine in fleet.machines:
            machine.trainer_start_s = patiences * fleet.plan.link.patience_s
        for restart in [trouble.crash(site) for site in range(12)]:
            restart()
        assert all_passes_by(fleet, 12)
        assert fleet.machines[0].incarnation.learner.heard.count(12) >= PASSES - 6


def test_a_site_without_a_trainer_relays():
    with aligning() as (fleet, trouble):
        trouble.break_trainer(3)
        trouble.crash(3)()
        assert all_passes_by(fleet, 11)
        assert not log_of(fleet, 0).end.absent
        assert duration_s(fleet) < 1.3 * fleet.plan.align.expected_s


def test_slow_trainers_get_fewer_passes_and_the_last_one_is_still_known_to_be_the_last():
    with aligning(duration_s=600) as (fleet, _):
        for machine in fleet.machines:
            machine.incarnation.learner.gradient_s = fleet.plan.link.patience_s
            fleet.record(machine, "FAULT slow trainer")
        assert fleet.plan.align.duration_s < PASSES * fleet.plan.link.patience_s
        assert len(corrections(fleet)) == 1
        assert all(
            event.fields["complete"] and 8 < event.fields["rounds"] < PASSES for event in fleet.events("aligned")
        )


def test_a_region_that_goes_dark_is_found_in_a_few_rounds_time():
    with aligning(32, cell_size=16) as (fleet, trouble):
        run_to_round(fleet, 3, site=1)
        began_s = fleet.now_s
        for site in range(0, 32, 4):
            trouble.crash(site, power_loss=True)
        run_to_round(fleet, 5, site=1)
        assert log_of(fleet, 1).end.absent == set(range(0, 32, 4))
        assert fleet.now_s - began_s < 12 * fleet.plan.align.pass_s


def test_passes_that_cost_far_more_than_planned_still_come_to_a_last_one():
    with story(6, passes=96, budget_models=3, rate_bytes_s=10**6, round_trip_s=0.02) as (fleet, _):
        run_to(fleet, "aligning")
        for machine in fleet.machines:
            machine.incarnation.transport._packets = Packets(700)
            fleet.record(machine, "FAULT costly packets")
        run_to(fleet, "aligned")
        for machine in fleet.machines:
            machine.incarnation.transport._packets = Packets(0)
        assert len(corrections(fleet)) == 1
        assert all(event.fields["complete"] and event.fields["rounds"] > 16 for event in fleet.events("aligned"))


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


def test_a_site_that_is_storing_can_still_pay_for_the_totals_that_it_could_before_and_no_more():
    with aligning(6) as (fleet, _):
        run_to(fleet, "aligned", site=0)
        ledger = fleet.machines[0].incarnation.site.account.ledger
        room_bytes = ledger.align_room
        run_to(fleet, "saved", site=0)
        assert ledger.align_room < 0
        assert ledger.affords(room_bytes // 2, Purpose.PASSES, bulk=True)
        assert not ledger.affords(room_bytes + fleet.plan.align.pass_bytes, Purpose.PASSES, bulk=True)
