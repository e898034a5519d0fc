"""What the seal makes of sites that are in the average, and then stay away."""

import pytest

from simulator.plans import REGIONS
from skerry.merge.seal.proposer import UNCOVERED
from tests.simulator.telling import contributors, run_to
from tests.simulator.turns import aligning, run_to_pass

SITES = 20


@pytest.mark.parametrize(("away", "ships"), [(range(0, SITES, REGIONS), False), (range(5), True)])
def test_other_regions_do_not_vouch_for_one_that_is_wholly_away(away, ships):
    with aligning(SITES, cell_size=SITES) as (fleet, trouble):
        fleet.loss = lambda passes: 0.7
        run_to_pass(fleet, 2, site=5)
        heal = trouble.isolate(list(away))
        run_to(fleet, "finished", site=5)
        heal()
        contributors(fleet)
        manifest = fleet.finals[5].manifest
        assert (bool(manifest.corrections), manifest.cut_short == UNCOVERED) == (ships, not ships)
