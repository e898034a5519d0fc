"""Faults in whole passes. Every story also passes the checks of the promises."""

import pytest

from simulator import visit_faults, weather
from simulator.broken import Broken
from simulator.desk import StandInDesk
from simulator.plans import HOUR_S, planned_passes
from simulator.visit_checks import mean_steps
from tests.simulator.telling import DAY_S, run_to, story


def visiting(sites=15, cell_size=5):
    return story(sites, cell_size=cell_size, turns="whole", passes=8, steps=8, duration_s=3 * HOUR_S)


def site_at(fleet, moment, number=8):
    def sites():
        return [event.site for event in fleet.events(moment) if event.fields.get("number", number) >= number]

    run_to(fleet, "cutoff")
    assert fleet.run_until(lambda: fleet.history[-1].name == moment and sites(), DAY_S)
    return sites()[0]


def has_all_steps(fleet):
    assert fleet.finish(DAY_S)
    return mean_steps(fleet, fleet.finals[0].manifest) >= planned_passes(fleet.plan)


def lose_power(trouble, sites, for_s):
    starts = [trouble.crash(site, power_loss=True) for site in sites]
    trouble.fleet.run_for(for_s)
    for start in starts:
        start()


@pytest.mark.parametrize("moment", visit_faults.MOMENTS)
def test_a_fleet_that_loses_power_at_any_moment_loses_no_passes(moment):
    with visiting() as (fleet, trouble):
        site_at(fleet, moment)
        lose_power(trouble, range(15), for_s=900)
        assert has_all_steps(fleet)


@pytest.mark.parametrize("moment", visit_faults.MOMENTS)
def test_nor_does_a_site_that_is_wiped_at_any_moment(moment):
    with visiting() as (fleet, trouble):
        start = trouble.crash(site_at(fleet, moment), power_loss=True, disk="empty")
        fleet.run_for(60)
        start()
        assert has_all_steps(fleet)


def test_the_seal_waits_for_the_only_cells_that_have_the_result():
    with visiting(20, cell_size=4) as (fleet, trouble):
        site_at(fleet, "visits_over")
        (name,) = map(bytes.fromhex, fleet.annals.corrections)
        holders = [each.site for each in fleet.machines if each.incarnation.site.align._chunks.holds(name)]
        fleet.run_for(1)
        lose_power(trouble, {member for site in holders for member in fleet.topology.members(site)}, for_s=900)
        assert has_all_steps(fleet)


def test_the_result_outlives_the_cell_that_made_it():
    with visiting() as (fleet, trouble):
        for site in fleet.topology.members(site_at(fleet, "visits_over")):
            trouble.crash(site, power_loss=True)
        assert has_all_steps(fleet)


def test_a_full_disk_at_the_site_that_makes_the_result_stops_nobody(monkeypatch):
    async def correction(desk, states, original=StandInDesk.correction):
        heals.append(heals[0] if heals else trouble.fill_disk(desk._site))
        return await original(desk, states)

    heals = []
    monkeypatch.setattr(StandInDesk, "correction", correction)
    with visiting() as (fleet, trouble):
        assert fleet.run_until(lambda: fleet.finals, fleet.plan.duration_s)
        heals[0]()
        assert has_all_steps(fleet)


@pytest.mark.parametrize("site", [13, 14])
def test_nor_does_a_full_disk_at_a_site_that_should_pass_the_result_on(site):
    setting = {"turns": "whole", "passes": 6, "steps": 8, "duration_s": 3 * HOUR_S, "round_trip_s": 0.05}
    with story(17, cell_size=4, **setting) as (fleet, trouble):
        site_at(fleet, "visit_stepped", number=1)
        heal = trouble.fill_disk(site)
        assert fleet.run_until(lambda: fleet.finals, fleet.plan.duration_s - fleet.now_s)
        heal()
        assert has_all_steps(fleet)


def test_nor_does_an_owner_that_answers_but_has_no_quorum_to_release_its_bytes():
    with visiting() as (fleet, trouble):
        site = site_at(fleet, "visit_followed")
        heal = trouble.isolate([site], [each for each in fleet.topology.members(site) if each != site][1:])
        assert fleet.run_until(lambda: fleet.finals, fleet.plan.duration_s - fleet.now_s)
        heal()
        assert has_all_steps(fleet)


@pytest.mark.parametrize("may_miss", [0.5, 0.1], ids=["the task allows for it", "it is awaited until the deadline"])
def test_nor_does_a_cell_whose_trainers_never_come_back(monkeypatch, may_miss):
    monkeypatch.setattr("skerry.formats.plan.MAY_MISS", may_miss)
    with visiting() as (fleet, trouble):
        members = fleet.topology.members(site_at(fleet, "visit_stepped"))
        for site in members:
            trouble.break_trainer(site)
        lose_power(trouble, members, for_s=0)
        until_deadline_s = fleet.plan.duration_s - fleet.now_s + 60
        assert fleet.run_until(
            lambda: fleet.finals, fleet.plan.align.duration_s if may_miss > 0.1 else until_deadline_s
        )
        assert fleet.finals[0].manifest.corrections and bool(fleet.finals[0].manifest.unheard) == (may_miss == 0.1)


def test_steps_that_are_lost_between_two_regions_are_not_stated_as_passes():
    with visiting() as (fleet, trouble):
        site_at(fleet, "visit", number=1)
        trouble.isolate(range(0, 15, 4), range(1, 15, 4))
        assert fleet.finish(DAY_S)
        manifest = fleet.finals[0].manifest
        assert manifest.corrections[0].passes == pytest.approx(mean_steps(fleet, manifest), abs=1)


def test_the_checks_notice_steps_that_are_counted_and_then_dropped(monkeypatch):
    async def step(desk, part, state, *others, original=StandInDesk.step):
        return state if part % 2 else await original(desk, part, state, *others)

    monkeypatch.setattr(StandInDesk, "step", step)
    with pytest.raises(Broken, match="of 24 passes, and no reason is named"), visiting():
        pass


@pytest.mark.parametrize("seed", range(12))
@pytest.mark.parametrize(("first", "kind"), [(0, {}), (100, {"small": True}), (200, {"finish": True})])
def test_every_promise_holds(first, kind, seed):
    assert not visit_faults.run_seed(first + seed, **kind)[0].broken


@pytest.mark.parametrize("seed", range(4))
def test_they_are_made_in_time_whatever_keeps_striking(seed):
    assert not weather.run_seed(seed, whole=True)[0].broken
