"""Stories of wall clocks that are wrong, or that step. Every one also passes the checkers."""

import asyncio

import pytest

from simulator.plans import HOUR_S, Setting
from skerry.budget.meter import Purpose
from skerry.cell.clock import RunClock
from skerry.waiting import now
from tests.simulator.telling import DAY_S, contributors, status, story


def is_on_time(fleet, site):
    return status(fleet, site).elapsed_s == pytest.approx(fleet.now_s, abs=fleet.plan.link.patience_s)


def test_a_wrong_clock_counts_once_however_often_it_answers():
    with story(4) as (fleet, trouble):
        trouble.shift_clock(1, 5 * HOUR_S)
        starts = [trouble.crash(site) for site in range(4)]
        starts[0](), starts[1]()
        fleet.run_for(60)
        starts[2](), starts[3]()
        assert contributors(fleet) == set(range(4))


@pytest.mark.parametrize(("sites", "wrong", "late"), [(5, 2, 1), (9, 4, 2)])
def test_wrong_clocks_do_not_win_by_being_installed_first(sites, wrong, late):
    with story(sites) as (fleet, trouble):
        for site in range(wrong):
            trouble.shift_clock(site, -DAY_S)
        starts = [trouble.crash(site) for site in range(sites)]
        for some in starts[:-late], starts[-late:]:
            for start in some:
                start()
            fleet.run_for(120)
        assert all(is_on_time(fleet, site) for site in range(sites))
        assert contributors(fleet) == set(range(sites))


@pytest.mark.parametrize(("sites", "wrong", "late"), [(7, 3, 2), (9, 4, 3)])
def test_clocks_that_are_ahead_do_not_begin_the_merge_by_being_installed_first(sites, wrong, late):
    with story(sites) as (fleet, trouble):
        for site in range(wrong):
            trouble.shift_clock(site, DAY_S)
        starts = [trouble.crash(site) for site in range(sites)]
        for some in starts[:-late], starts[-late:]:
            for start in some:
                start()
            fleet.run_for(300)
        assert all(is_on_time(fleet, site) for site in range(sites))
        assert contributors(fleet) == set(range(sites))


def test_clocks_that_are_ahead_do_not_begin_the_merge_while_right_ones_are_down():
    with story(5) as (fleet, trouble):
        starts = [trouble.crash(site) for site in (3, 4)]
        for site in (0, 1):
            trouble.shift_clock(site, DAY_S)
        fleet.run_for(600)
        for start in starts:
            start()
        assert contributors(fleet) == set(range(5))


def test_a_site_that_restarts_among_late_clocks_and_dead_members_merges_when_its_cell_does():
    with story(7) as (fleet, trouble):
        fleet.run_for(60)
        for site in (1, 2):
            trouble.shift_clock(site, -10 * DAY_S)
            trouble.crash(4 + site)
        trouble.crash(0)()
        assert contributors(fleet) == set(range(5))


def test_a_clock_from_before_the_provisioning_holds_nobody_back():
    async def elapsed_s(provisioned_unix_s):
        clock = RunClock(plan, 7, lambda: plan.start_unix_s, provisioned_unix_s)
        clock.set([plan.start_unix_s - now() - days * DAY_S for days in (0, 0, 9, 9)])
        return clock.elapsed_s()

    plan = Setting(7).plan()
    assert asyncio.run(elapsed_s(plan.start_unix_s - 10 * DAY_S)) < -8 * DAY_S
    assert abs(asyncio.run(elapsed_s(plan.start_unix_s - DAY_S))) < HOUR_S


def test_wrong_clocks_do_not_win_by_answering_first():
    with story(7) as (fleet, trouble):
        for site in (0, 1, 2):
            trouble.shift_clock(site, 5 * HOUR_S)
        start = trouble.crash(0)
        resumes = [trouble.pause(site) for site in (5, 6)]
        start()
        fleet.run_for(fleet.plan.link.patience_s / 2)
        for resume in resumes:
            resume()
        assert contributors(fleet) == set(range(7))


@pytest.mark.parametrize("corrected", [5, 4])
def test_a_fleet_that_starts_before_its_clocks_are_set_follows_them_once_most_are(corrected):
    with story(5) as (fleet, trouble):
        corrections = [trouble.shift_clock(site, -3650 * DAY_S) for site in range(5)]
        for start in [trouble.crash(site) for site in range(5)]:
            start()
        fleet.run_for(60)
        assert all(status(fleet, site).phase == "waiting_for_start" for site in range(5))
        for correct in corrections[:corrected]:
            correct()
            fleet.run_for(90)
        assert all(is_on_time(fleet, site) for site in range(5))
        assert contributors(fleet) == set(range(5))


def test_a_clock_that_keeps_stepping_costs_few_bytes():
    with story(5) as (fleet, trouble):
        while fleet.now_s < fleet.plan.cutoff_s - 60:
            trouble.shift_clock(0, -fleet.now_s)
            fleet.run_for(10)
        sent = [each[Purpose.UPKEEP] for each in fleet.network.sent_bytes]
        assert sent[0] < 1.5 * sent[1] + 40_000 and is_on_time(fleet, 0)
        assert contributors(fleet) == set(range(5))


@pytest.mark.parametrize("wrong", [3, 4])
def test_most_clocks_cannot_end_a_run_in_which_nobody_has_trained(wrong):
    with story(4) as (fleet, trouble):
        fleet.run_for(30)
        for machine in fleet.machines:
            machine.incarnation.ask(lambda site: setattr(site.order, "readiness", lambda: "untrained"))
        mends = [trouble.shift_clock(site, DAY_S) for site in range(wrong)]
        fleet.run_for(300)
        assert not fleet.events("decided")
        for mend in mends:
            mend()
        fleet.run_for(300)
        assert all(is_on_time(fleet, site) for site in range(4))
        assert contributors(fleet) == set(range(4))
