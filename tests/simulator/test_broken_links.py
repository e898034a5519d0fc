"""Aligning among live sites, over links that are broken or slow."""

import pytest

from tests.simulator.telling import contributors, run_to
from tests.simulator.turns import aligning, duration_s, has_all_passes, heard, log_of, planned_passes, run_to_pass


def test_two_broken_links_among_six_sites_cost_no_passes_and_little_time():
    with aligning(6, passes=105) as (fleet, trouble):
        run_to(fleet, "averaged")
        trouble.isolate([0], [4])
        trouble.isolate([3], [5])
        contributors(fleet)
        assert has_all_passes(fleet) and duration_s(fleet) < 2 * fleet.plan.align.duration_s


@pytest.mark.parametrize(
    ("sites", "links"), [(6, [(0, 4)]), (4, [(0, 1), (2, 3)]), (6, [(0, 1), (0, 2), (0, 3)]), (16, [(0, 15)])]
)
def test_both_ends_of_a_broken_link_add_to_every_slice_of_nearly_all_passes(sites, links):
    with aligning(sites) as (fleet, trouble):
        run_to(fleet, "averaged")
        for site, other in links:
            trouble.isolate([site], [other])
        assert has_all_passes(fleet) and duration_s(fleet) < fleet.plan.align.duration_s
        assert sum(count < sites for count in heard(fleet, 0)) <= 6


def test_the_trees_use_a_link_again_once_it_is_mended_and_list_none_for_a_dead_site():
    with aligning(6, passes=105) as (fleet, trouble):
        run_to(fleet, "averaged")
        heal = trouble.isolate([0], [4])
        run_to_pass(fleet, 10)
        trouble.crash(2)
        run_to_pass(fleet, 20)
        assert set(map(frozenset, log_of(fleet, 0).end.broken)) == {frozenset((0, 4))}
        heal()
        run_to_pass(fleet, 90)
        assert not log_of(fleet, 0).end.broken


def test_a_link_that_was_slow_in_the_commit_does_not_make_a_relay_of_one_that_still_crawls():
    with aligning(6, passes=16) as (fleet, trouble):
        run_to(fleet, "cutoff")
        heal = trouble.slow_down(0, 0.03)
        fleet.machines[1].incarnation.ask(lambda site: site.peers.hand_off_work())
        run_to(fleet, "aligned", site=2)
        assert all(position.slow == {0} for position in log_of(fleet, 2).positions if position.passes)
        heal()


@pytest.mark.parametrize("site", range(4))
def test_a_site_that_reaches_only_one_peer_does_not_halt_the_others(site):
    with aligning(4) as (fleet, trouble):
        run_to_pass(fleet, 3)
        mate, *others = ((site + step) % 4 for step in (1, 2, 3))
        heal = trouble.isolate([site], others)
        run_to(fleet, "aligned", site=mate)
        assert fleet.events("aligned")[0].fields["passes"] >= planned_passes(fleet) - 3
        heal()
