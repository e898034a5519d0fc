"""Stories of sites that have trouble storing: who is waited for, for how long, and who ends saved."""

from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from simulator.plans import HOUR_S, Setting
from skerry.formats.messages import Kept
from skerry.formats.migration import decode_plan
from skerry.formats.status import Waiting
from skerry.merge.keeping.copies import Copies
from skerry.merge.keeping.placement import Placement
from tests.simulator.telling import contributors, holders, run_to, status, story
from tests.simulator.test_running_low import spend

REAL_SIZE = {"parameters": 50_000_000, "rate_bytes_s": 250_000, "round_trip_s": 1.2, "duration_s": 72 * HOUR_S}
SHORT_RUN = {"rate_bytes_s": 250_000, "duration_s": 180}
CANNOT_STORE = {
    "full disk": lambda trouble: trouble.fill_disk(0),
    "crawling link": lambda trouble: trouble.slow_down(0, 0.02),
    "reaches no quorum": lambda trouble: trouble.cut_one_way(0, range(8), outgoing=True, firewall=True),
}


@pytest.mark.parametrize("fault", CANNOT_STORE)
@pytest.mark.parametrize("setting", [REAL_SIZE, SHORT_RUN], ids=["real size", "short run"])
def test_one_site_that_cannot_store_makes_nobody_miss_the_deadline(setting, fault):
    with story(8, coarse=setting is REAL_SIZE, **setting) as (fleet, trouble):
        run_to(fleet, "cutoff")
        heal = CANNOT_STORE[fault](trouble)
        fleet.run_for(fleet.plan.duration_s - fleet.now_s)
        assert {final.site for final in fleet.finals} >= set(range(1, 8))
        heal()


def test_the_others_name_the_site_that_is_still_storing_and_it_names_its_disk():
    with story(8) as (fleet, trouble):
        run_to(fleet, "cutoff")
        heal = trouble.fill_disk(0)
        fleet.run_for(2.5 * fleet.plan.merge.store_s)
        assert Waiting("members that are still storing their contributions", ("site-0",)) in status(fleet, 5).waiting
        assert any("its own disk" in wait.what for wait in status(fleet, 0).waiting)
        heal()
        assert 0 in contributors(fleet)


def test_undecided_members_are_named_as_soon_as_a_quorum_is_back():
    with story(8) as (fleet, trouble):
        run_to(fleet, "frozen", site=0)
        heal = trouble.isolate(range(4))
        fleet.run_for(3 * fleet.plan.merge.store_s)
        heal()
        while not fleet.events("decided", 0):
            assert status(fleet, 0).waiting
            fleet.run_for(0.1)


def test_a_sound_site_whose_keepers_fail_one_after_another_is_waited_for_in_a_short_run():
    with story(16, **SHORT_RUN) as (fleet, trouble):
        run_to(fleet, "cutoff")
        heals = [trouble.fill_disk(keeper) for keeper in holders(fleet, 0)[1:]]
        run_to(fleet, "finished")
        for heal in heals:
            heal()
        assert 0 in contributors(fleet)


def test_slow_links_in_other_cells_do_not_hide_a_crawling_keeper():
    with story(12, cell_size=4, round_trip_s=1.2) as (fleet, trouble):
        run_to(fleet, "cutoff")
        members = fleet.topology.members(5)
        others = [peer for member in members for peer in fleet.topology.neighbours(member) if peer not in members]
        heals = [trouble.slow_down(site, 0.25) for site in others[::2]] + [trouble.slow_down(members[0], 0.03)]
        run_to(fleet, "manifest")
        for heal in heals:
            heal()
        assert contributors(fleet) >= set(members[1:])


def test_a_site_with_bytes_for_little_more_than_two_copies_contributes_without_delay():
    with story(8) as (fleet, _):
        merge = fleet.plan.merge
        fleet.run_for(fleet.plan.cutoff_s - 300)
        spend(fleet, 0, round(fleet.plan.budget.last_reserve_bytes + 2.5 * merge.contribution_bytes))
        assert contributors(fleet) == set(range(8))
        assert fleet.now_s < fleet.plan.duration_s
        assert [event.site for event in fleet.events("short")] == [0]


def test_a_site_without_the_bytes_for_one_copy_says_so_and_delays_nobody():
    with story(8) as (fleet, trouble):
        trouble.harmed.add(0)
        fleet.run_for(fleet.plan.cutoff_s - 300)
        spend(fleet, 0, fleet.plan.budget.last_reserve_bytes + fleet.plan.merge.contribution_bytes // 4)
        assert contributors(fleet) == set(range(1, 8))
        assert fleet.now_s < fleet.plan.duration_s
        assert status(fleet, 0).reason == "its budget was spent"


def test_the_mates_of_a_dead_keeper_are_saved_though_the_merge_ends_first():
    with story(12) as (fleet, trouble):
        run_to(fleet, "frozen", site=0)
        fleet.run_for(0.5 * fleet.plan.merge.store_s)
        trouble.crash(0)
        contributors(fleet)
        fleet.run_for(fleet.plan.merge.store_deadline_s)
        assert {event.site for event in fleet.events("saved")} == set(range(1, 12))


def test_a_keeper_whose_disk_stays_full_for_a_day_drains_nobody():
    with story(4) as (fleet, trouble):
        run_to(fleet, "cutoff")
        heal = trouble.fill_disk(0)
        assert fleet.run_until(lambda: len(fleet.finals) == 3, within_s=HOUR_S)
        before_bytes = fleet.network.sent_bytes[1].total()
        fleet.run_for(24 * HOUR_S)
        assert fleet.network.sent_bytes[1].total() - before_bytes < fleet.plan.merge.contribution_bytes / 4
        heal()


def test_a_keeper_that_says_no_and_is_forgiven_in_the_same_instant_is_asked_again():
    answer, refused = Copies.answer, set()

    async def refuse_once(copies, request):
        if request.decided and (asked := (copies, request.record.site)) not in refused:
            refused.add(asked)
            return Kept(willing=False)
        return await answer(copies, request)

    with (
        mock.patch.object(Copies, "answer", refuse_once),
        mock.patch.object(Placement, "_able", lambda _, keepers: list(keepers)),
        story(4) as (fleet, _),
    ):
        assert fleet.run_until(lambda: len(fleet.events("saved")) == 4, within_s=2 * HOUR_S)


def test_a_site_whose_keeper_dies_silently_is_safe_before_that_death_can_be_known():
    with story(8, rate_bytes_s=1_000_000, round_trip_s=0.3, passes=16) as (fleet, trouble):
        run_to(fleet, "frozen", site=0)
        trouble.crash(holders(fleet, 0)[1], power_loss=True)
        fleet.run_for(0.9 * fleet.plan.link.patience_s)
        trouble.crash(0, power_loss=True)
        assert 0 in contributors(fleet)


def test_a_substitute_that_returns_after_a_day_to_a_cell_that_stays_degraded_keeps_the_third_copy():
    with story(5) as (fleet, trouble):
        run_to(fleet, "frozen", site=0)
        *_, dead, substitute = fleet.topology.keepers(0)
        trouble.crash(dead)
        restart = trouble.crash(substitute)
        assert 0 in contributors(fleet)
        fleet.run_for(24 * HOUR_S)
        restart()
        fleet.run_for(HOUR_S)
        assert fleet.events("saved", 0)


def test_sites_with_nothing_to_store_do_not_make_the_slow_rest_late():
    with story(4, **SHORT_RUN) as (fleet, trouble):
        for site in (2, 3):
            trouble.break_trainer(site)
            trouble.crash(site)()
        run_to(fleet, "cutoff")
        for site in range(4):
            trouble.slow_down(site, 0.02)
        assert contributors(fleet) == {0, 1}


def test_a_site_that_waits_for_its_trainer_as_long_as_it_may_still_contributes():
    with story(8, **SHORT_RUN) as (fleet, _):
        run_to(fleet, "cutoff")
        merge = fleet.plan.merge
        fleet.machines[0].incarnation.learner._freeze_s = (merge.grace_s + merge.store_deadline_s) / 2
        fleet.record(fleet.machines[0], "FAULT stalled trainer")
        assert 0 in contributors(fleet)


def test_full_disks_beside_sites_with_nothing_to_store_hold_nobody_up():
    with story(5, **SHORT_RUN) as (fleet, trouble):
        for site in (3, 4):
            trouble.break_trainer(site)
            trouble.crash(site)()
        run_to(fleet, "cutoff")
        heals = [trouble.fill_disk(site) for site in (0, 1)]
        assert fleet.run_until(lambda: fleet.events("manifest", 2), within_s=HOUR_S)
        for heal in heals:
            heal()
        assert contributors(fleet) == {2}


def test_full_disks_hold_nobody_up_under_a_plan_with_no_first_deadline(monkeypatch):
    def as_of_version_1(setting, planned=Setting.plan):
        plan = planned(setting)
        old = replace(plan, version=1, merge=replace(plan.merge, own_fault_deadline_s=None))
        return replace(plan, merge=decode_plan(msgspec.json.encode(old)).merge)

    monkeypatch.setattr(Setting, "plan", as_of_version_1)
    test_full_disks_beside_sites_with_nothing_to_store_hold_nobody_up()
