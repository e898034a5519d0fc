"""What `watch` costs the sites, and when."""

import math
from collections import Counter
from itertools import pairwise

import pytest
from msgspec.structs import replace

from skerry.formats.evidence import evidence_bytes
from skerry.ops.watch.page import Page
from tests.ops.watched import Fleet, plan_of

HOUR_S = 3600


@pytest.mark.parametrize("allowed_bytes", [20_000, 108_000, 550_000])
@pytest.mark.parametrize("trouble", ["none", "firewall", "restarts", "overdue"])
def test_half_of_the_allowance_and_all_of_the_evidences_bytes_are_left(allowed_bytes, trouble):
    fleet = Fleet(plan := plan_of(4, allowed_bytes), keeps_connections=trouble != "firewall")
    fleet.end_s = math.inf if trouble == "overdue" else fleet.end_s
    fleet.run(300 if trouble == "overdue" else 75, 600, fleet.restart_watch if trouble == "restarts" else lambda: None)
    assert len(fleet.sent) == 4
    assert allowed_bytes - max(fleet.sent.values()) >= max(allowed_bytes / 2, evidence_bytes(plan))


def test_the_looks_last_from_the_start_to_the_end_and_then_stop():
    fleet = Fleet(plan_of(4))
    sight = fleet.run(100)
    times_s = sorted(time_s for times_s in fleet.asked.values() for time_s in times_s)
    assert 0 <= times_s[0] < HOUR_S and 71 * HOUR_S <= times_s[-1] < 73 * HOUR_S
    assert max(later - earlier for earlier, later in pairwise(times_s) if earlier > 48 * HOUR_S) < 3 * HOUR_S
    assert sight.overview.phases == {"finished": 4} and not sight.due_s


def test_sites_are_asked_at_different_times_so_nearly_every_pass_is_seen():
    fleet = Fleet(plan_of(128), keeps_connections=False)
    sight = fleet.run(71)
    assert max(map(len, fleet.asked.values())) <= 7
    assert len(sight.losses) > 0.8 * 138
    fleet.restart_watch()
    assert fleet.watcher.sight == sight


def test_a_look_is_counted_even_if_watch_dies_before_the_answer():
    fleet = Fleet(plan_of(4))

    def tick_and_die():
        tick = fleet.watcher.tick
        fleet.watcher.tick = lambda observer: (tick(observer), fleet.restart_watch(), tick_and_die())

    tick_and_die()
    fleet.run(100, 1800)
    assert 0 < max(fleet.sent.values()) <= 27_000


def test_what_status_has_spent_counts_too():
    fleet = Fleet(plan_of(4))
    fleet.sent[0] = 30_000
    fleet.run(100)
    assert len(fleet.asked[0]) == 1 and len(fleet.asked[1]) > 10


def test_a_site_that_keeps_losing_its_count_gets_no_more_looks():
    fleet = Fleet(plan_of(4), keeps_connections=False)
    fleet.run(100, between=fleet.sent.clear)
    assert 3 <= len(fleet.asked[0]) <= 7


def test_nor_does_one_that_is_killed_before_it_has_counted_each_answer():
    fleet = Fleet(plan_of(4), keeps_connections=False)

    def kill():
        fleet.pid, fleet.sent[0] = fleet.pid + 1, 1000 * len(fleet.asked[0])

    fleet.run(100, between=kill)
    assert 3 <= len(fleet.asked[0]) <= 7


def test_a_site_with_a_smaller_budget_pays_less():
    plan = plan_of(4)
    usual_bytes = plan.sites[0].budget_bytes
    poor = replace(plan.sites[0], budget_bytes=(usual_bytes + plan.budget.essential_bytes) // 2)
    fleet = Fleet(replace(plan, sites=(poor, *plan.sites[1:]), budget=replace(plan.budget, usual_bytes=usual_bytes)))
    fleet.run(100)
    assert fleet.sent[0] <= 13_500 < fleet.sent[1]


def test_silence_is_paid_for_but_a_node_that_starts_late_is_soon_seen():
    fleet = Fleet(plan_of(4))
    fleet.down = {0: "no reply", 1: "Connection refused"}
    fleet.run(0.5, 30)
    del fleet.down[1]
    assert fleet.run(1, 30).overview.unreachable == {"s0": "no reply"}
    fleet.run(100)
    assert len(fleet.asked[0]) <= 6 and len(fleet.asked[1]) > 10


def test_once_one_site_has_finished_the_others_are_asked_before_they_leave():
    fleet = Fleet(plan_of(128))
    fleet.end_s = 50 * HOUR_S
    assert fleet.run(50.5).overview.phases == {"finished": 128}


@pytest.mark.parametrize("allowed_bytes", [40_000, 60_000, 108_000])
@pytest.mark.parametrize("end_h", [71, 74])
def test_the_end_is_seen_on_a_small_allowance_although_connections_are_lost_now_and_then(allowed_bytes, end_h):
    fleet = Fleet(plan_of(6, allowed_bytes))
    fleet.end_s = end_h * HOUR_S
    sight = fleet.run(100, between=lambda: fleet.now_s > 60 * HOUR_S and fleet.connected.clear())
    states = Counter(Page(sight, fleet.now_s).states)
    assert states["finished"] >= 6 - (end_h > 72) and set(states) <= {"finished", "no_longer_asked"}
