"""A score that one relay cannot get may come through another."""

import pytest

from simulator.plans import HOUR_S
from skerry.merge.seal.stage import proposers
from tests.simulator.telling import contributors, run_to
from tests.simulator.turns import aligning, run_to_pass, run_to_turn


@pytest.mark.parametrize("cut", [1, 2])
def test_a_site_that_missed_the_passes_and_is_cut_from_the_proposer_still_vouches_for_the_gain(cut):
    with aligning(5) as (fleet, trouble):
        fleet.loss = lambda passes: 0.9
        first, *_, last = proposers(fleet.plan)
        others = [site % 5 for site in range(first, first + 5) if site % 5 != last]
        run_to_pass(fleet, 2, site=first)
        heal_links, heal_site = trouble.isolate([last], others[:cut]), trouble.isolate([last])
        run_to(fleet, "sealing", site=first)
        heal_site()
        run_to(fleet, "finished", site=first)
        heal_links()
        contributors(fleet)
        manifest = fleet.finals[first].manifest
        assert manifest.corrections and manifest.judged_weight == sum(each.weight for each in manifest.contributors)


def is_judged_by_all(fleet):
    manifest = fleet.finals[0].manifest
    return manifest.corrections and manifest.judged_weight == sum(each.weight for each in manifest.contributors)


def test_a_cell_that_missed_the_passes_and_is_cut_from_the_proposers_still_vouches_for_the_gain():
    with aligning(12, cell_size=4) as (fleet, trouble):
        fleet.loss = lambda passes: 0.8
        first = proposers(fleet.plan)[0]
        near = fleet.topology.members(first)
        far = next(cell for cell in fleet.plan.cells if first not in cell)
        run_to_turn(fleet, 2)
        heal_links, heal_cell = trouble.isolate(far, near), trouble.isolate(far)
        run_to(fleet, "proposing")
        heal_cell()
        run_to(fleet, "finished", site=first)
        heal_links()
        contributors(fleet)
        assert is_judged_by_all(fleet)


def test_sites_with_most_of_the_weight_that_are_cut_from_the_proposer_after_the_passes_still_judge():
    with aligning(5) as (fleet, trouble):
        run_to(fleet, "aligned")
        weights = {int(each.site[5:]): each.weight for each in fleet.averages[0].manifest.contributors}
        first, giants = proposers(fleet.plan)[0], sorted(weights, key=weights.get)[-2:]
        assert first not in giants and 2 * sum(map(weights.get, giants)) > sum(weights.values())
        heal = trouble.isolate(giants, [first])
        run_to(fleet, "finished", site=first)
        heal()
        contributors(fleet)
        assert is_judged_by_all(fleet)


@pytest.mark.parametrize("dead", [(0, 1), (1, 2), (2, 3)])
def test_a_relay_that_reaches_no_majority_does_not_keep_a_bare_quorum_from_sealing(dead):
    with aligning(5) as (fleet, trouble):
        fleet.loss = lambda passes: 0.9
        run_to_pass(fleet, 2)
        for site in dead:
            trouble.crash(site)
        run_to(fleet, "aligned")
        one, other, _ = (site for site in range(5) if site not in dead)
        heal = trouble.isolate([one], [other])
        assert fleet.run_until(lambda: fleet.finals, within_s=HOUR_S)
        heal()
        assert len(contributors(fleet)) == 5
