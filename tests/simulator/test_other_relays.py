"""A score that one relay cannot get may come through another."""

import pytest

from skerry.merge.seal.stage import proposers
from tests.simulator.telling import contributors, run_to
from tests.simulator.turns import aligning, run_to_pass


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
