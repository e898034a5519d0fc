"""One run has one version of the task, and weights with a flaw are a last resort. Each story ends with all checkers."""

from contextlib import contextmanager

import pytest

from simulator.orders import give_order
from simulator.plans import HOUR_S
from skerry.cell.run_task import STALE
from skerry.formats.manifest import Flaw
from skerry.formats.status import Waiting
from skerry.formats.task_version import TaskVersion
from skerry.merge.average.fitness import EARLIER_TASK, UNTRAINED
from skerry.merge.average.store import BETTER_WEIGHTS
from tests.simulator.telling import DAY_S, contributors, holders, run_to, status, story

FIRST, MENDED, UNDONE = TaskVersion(1, "first"), TaskVersion(2, "mended"), TaskVersion(3, "first")


def give(fleet, version, sites):
    for machine in (fleet.machines[site] for site in sites):
        machine.task = version
        if machine.incarnation:
            machine.incarnation.ask(lambda _, machine=machine: machine.incarnation.task.hold(version))


@contextmanager
def fleet_of(sites, **setting):
    with story(sites, **setting) as (fleet, trouble):
        give(fleet, FIRST, range(sites))
        fleet.run_for(60)
        yield fleet, trouble


def stale(fleet):
    return {each.site for each in fleet.running() if each.incarnation.task.is_stale}


def reasons(fleet):
    return {int(each.site.removeprefix("site-")): each.reason for each in fleet.finals[0].manifest.excluded}


def test_a_mend_at_one_site_reaches_every_cell_and_then_costs_no_bytes():
    with fleet_of(16, cell_size=4, duration_s=72 * HOUR_S) as (fleet, _):
        give(fleet, MENDED, [5])
        fleet.run_for(60)
        assert stale(fleet) == set(range(16)) - {5} == {event.site for event in fleet.events("task_stale")} - {5}
        assert (status(fleet, 0).task, status(fleet, 0).run_task) == ("first", "mended")
        give(fleet, MENDED, range(16))
        fleet.run_for(60)
        upkeep = status(fleet, 0).bytes_by_purpose["upkeep"]
        fleet.run_for(600)
        assert status(fleet, 0).bytes_by_purpose["upkeep"] < upkeep + 1000
        assert contributors(fleet) == set(range(16)) and fleet.finals[0].manifest.task == "mended"


@pytest.mark.parametrize("absence", ["offline", "stopped", "without its disk"])
def test_a_site_that_missed_the_mend_is_told_and_excluded(absence):
    with fleet_of(8) as (fleet, trouble):
        disk = "empty" if absence == "without its disk" else "intact"
        come_back = trouble.go_offline(3) if absence == "offline" else trouble.crash(3, disk=disk)
        give(fleet, MENDED, set(range(8)) - {3})
        fleet.run_for(600)
        come_back()
        assert contributors(fleet) == set(range(8)) - {3}
        assert reasons(fleet) == {3: STALE} and status(fleet, 3).model_digest


def test_the_news_outlives_its_only_source_and_a_power_cut():
    with fleet_of(8) as (fleet, trouble):
        give(fleet, MENDED, [0])
        fleet.run_for(60)
        start_first, *starts = [trouble.crash(site, power_loss=True) for site in range(8)]
        for start in starts:
            start()
        fleet.run_for(60)
        assert stale(fleet) == set(range(1, 8))
        give(fleet, MENDED, range(8))
        start_first()


@pytest.mark.parametrize("remedy", [MENDED, UNDONE])
def test_the_merge_waits_for_a_stale_majority_until_it_is_updated_or_the_mend_is_undone(remedy):
    with fleet_of(8) as (fleet, trouble):
        for machine in fleet.machines:
            machine.trained_on = FIRST
        trouble.harmed |= set(range(8))
        give(fleet, MENDED, [0])
        fleet.run_for(2 * DAY_S)
        assert not fleet.events("manifest")
        assert "a bundle with the run's task" in [each.what for each in status(fleet, 4).waiting]
        give(fleet, remedy, range(8) if remedy == MENDED else [0])
        assert contributors(fleet) == set(range(8))
        manifest = fleet.finals[0].manifest
        earlier = {each.site for each in manifest.contributors if each.earlier_steps == each.steps}
        assert (manifest.task, len(earlier)) == (("mended", 8) if remedy == MENDED else ("first", 1))


def test_a_site_that_is_updated_too_late_to_train_gives_way_to_those_that_did():
    with fleet_of(8) as (fleet, trouble):
        fleet.machines[2].trained_on = FIRST
        trouble.harmed.add(2)
        give(fleet, MENDED, range(8))
        assert contributors(fleet) == set(range(8)) - {2} and reasons(fleet) == {2: EARLIER_TASK}


def test_a_site_that_is_cut_off_until_it_has_frozen_gives_way_too():
    with fleet_of(8) as (fleet, trouble):
        trouble.harmed.add(3)
        come_back = trouble.go_offline(3)
        give(fleet, MENDED, set(range(8)) - {3})
        run_to(fleet, "frozen", 3)
        come_back()
        assert contributors(fleet) == set(range(8)) - {3} and reasons(fleet) == {3: EARLIER_TASK}


def test_a_mend_on_which_few_sites_have_trained_makes_no_model_of_those_alone():
    with fleet_of(8) as (fleet, trouble):
        trouble.harmed |= set(range(8))
        for machine in fleet.machines[2:]:
            machine.trained_on = FIRST
        give(fleet, MENDED, range(8))
        assert contributors(fleet) == set(range(8))


def test_a_late_mend_does_not_let_unjudged_readings_in():
    with fleet_of(8) as (fleet, trouble):
        trouble.harmed |= set(range(8))
        for machine in fleet.machines:
            machine.trained_on = FIRST
        fleet.machines[3].flaw = Flaw.UNJUDGED
        give(fleet, MENDED, range(8))
        assert contributors(fleet) == set(range(8)) - {3}


def test_a_saved_contribution_stays_when_the_task_is_mended_and_the_manifest_says_so():
    with fleet_of(8) as (fleet, _):
        run_to(fleet, "cutoff")
        late = next(site for site in range(1, 8) if site not in holders(fleet, 0))
        fleet.machines[late].incarnation.learner._freeze_s = 2 * fleet.plan.merge.store_s
        run_to(fleet, "saved", 0)
        give(fleet, MENDED, range(8))
        assert contributors(fleet) == set(range(8))
        manifest = fleet.finals[0].manifest
        earlier = {each.site: each.earlier_steps == each.steps for each in manifest.contributors}
        assert manifest.task == "mended" and earlier["site-0"] and not earlier[f"site-{late}"]


def test_no_score_by_the_earlier_version_counts_in_the_seal():
    """By the first version the correction gains. By the mended one it does harm."""
    with fleet_of(8, passes=32) as (fleet, trouble):
        run_to(fleet, "proposing")
        wake_trainers = trouble.upset_trainers(range(2, 8), "hangs")
        fleet.run_for(120)
        assert fleet.annals.was_judged and not fleet.events("sealed")
        fleet.loss = lambda passes: 1.01
        give(fleet, MENDED, range(8))
        wake_trainers()
        assert contributors(fleet) == set(range(8))
        manifest = fleet.finals[0].manifest
        assert (manifest.average_task, manifest.task, manifest.corrections) == ("first", "mended", ())


@pytest.mark.parametrize("flaw", [Flaw.UNJUDGED, Flaw.BEHIND])
@pytest.mark.parametrize("is_one_dead", [False, True])
def test_weights_with_a_flaw_make_the_average_if_no_site_has_better(flaw, is_one_dead):
    with story(12, cell_size=4) as (fleet, trouble):
        for machine in fleet.machines:
            machine.flaw = flaw
        if is_one_dead:
            trouble.crash(11, power_loss=True)
            fleet.run_for(DAY_S)
            assert not fleet.events("manifest")
            give_order(fleet, 0, fleet.plan.cutoff_s)
        assert contributors(fleet) == set(range(12 - is_one_dead))
        assert {each.flaw for each in fleet.finals[0].manifest.contributors} == {flaw.name.lower()}


def test_a_whole_cell_with_a_flaw_gives_way_to_the_other_cells():
    with story(12, cell_size=4) as (fleet, trouble):
        trouble.harmed |= (flawed := set(fleet.topology.members(0)))
        for site in flawed:
            fleet.machines[site].flaw = Flaw.UNJUDGED
        assert contributors(fleet) == set(range(12)) - flawed


def test_sites_with_a_flaw_wait_for_the_only_sound_one_to_restart():
    with story(8) as (fleet, trouble):
        trouble.harmed |= set(range(8))
        for machine in fleet.machines[1:]:
            machine.flaw = Flaw.BEHIND if machine.site % 2 else Flaw.UNJUDGED
        run_to(fleet, "cutoff")
        start = trouble.crash(0)
        fleet.run_for(fleet.plan.merge.grace_s / 2)
        start()
        assert contributors(fleet) == {0}


@pytest.mark.parametrize("sites", [8, 12])
def test_weights_with_a_flaw_stay_out_although_the_only_sound_site_is_away_for_long(sites):
    with story(sites, cell_size=8 if sites == 8 else 4) as (fleet, trouble):
        trouble.harmed |= set(range(sites))
        for machine in fleet.machines[1:]:
            machine.flaw = Flaw.BEHIND
        run_to(fleet, "cutoff")
        start = trouble.crash(0)
        fleet.run_for(DAY_S)
        mate = fleet.topology.members(0)[-1]
        assert Waiting(BETTER_WEIGHTS, ("site-0",)) in status(fleet, mate).waiting and not fleet.events("frozen")
        start()
        assert contributors(fleet) == {0}


@pytest.mark.parametrize("is_paused", [False, True])
def test_members_without_weights_wait_for_the_only_sound_site_too(is_paused):
    with story(8, cell_size=4) as (fleet, trouble):
        trouble.harmed |= set(range(8))
        for machine in fleet.machines[1:]:
            machine.flaw = Flaw.BEHIND
        for site in (mates := fleet.topology.members(0)[1:]):
            fleet.machines[site].trainer_broken = True
            trouble.crash(site)()
            fleet.run_for(10)
        run_to(fleet, "cutoff")
        start = trouble.pause(0) if is_paused else trouble.crash(0)
        fleet.run_for(fleet.plan.merge.store_deadline_s if is_paused else DAY_S)
        assert Waiting(BETTER_WEIGHTS, ("site-0",)) in status(fleet, mates[0]).waiting and not fleet.events("frozen")
        start()
        assert contributors(fleet) == {0}


def test_sites_with_a_flaw_give_way_to_a_sound_one_that_is_not_their_neighbour():
    with story(12, cell_size=4) as (fleet, trouble):
        trouble.harmed |= set(range(12))
        for machine in fleet.machines[1:]:
            machine.flaw = Flaw.BEHIND
        trouble.crash(fleet.topology.members(0)[1], power_loss=True)
        assert contributors(fleet) == {0}


@pytest.mark.parametrize(
    ("training", "excluded"),
    [
        ([12, *[100] * 7], {0}),
        ([12, 60, 70, *[100] * 5], {0, 1}),
        ([3, 16, *[20] * 6], {0}),  # the run was told to finish early
        ([1, *[4] * 7], set()),
        ([100, *[25] * 7], set()),  # a lone survivor may know only its own classes
    ],
)
def test_a_site_that_has_hardly_trained_gives_way_to_most_of_its_cell(training, excluded):
    with story(8) as (fleet, trouble):
        trouble.harmed |= excluded
        for machine, percent in zip(fleet.machines, training, strict=True):
            machine.training = percent
        assert contributors(fleet) == set(range(8)) - excluded and set(reasons(fleet).values()) <= {UNTRAINED}
        assert {event.site for event in fleet.events("frozen")}.isdisjoint(excluded)
        listed = {int(each.site[5:]): each.training for each in fleet.finals[0].manifest.contributors}
        assert listed.items() <= dict(enumerate(training)).items()


def test_sites_that_have_all_trained_little_do_not_wait_for_a_dead_one():
    with story(8) as (fleet, trouble):
        for machine in fleet.machines:
            machine.training = 20
        trouble.crash(7, power_loss=True)
        assert contributors(fleet) == set(range(7))
