"""Aligning among live sites, some pairs of which cannot reach each other."""

import pytest

from tests.simulator.telling import contributors, run_to
from tests.simulator.turns import aligning, duration_s, has_all_passes


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="both ends of each link count as absent, and are awaited")
def test_two_broken_links_among_six_sites_cost_no_passes_and_little_time():
    with aligning(6, passes=105) as (fleet, trouble):
        run_to(fleet, "averaged")
        trouble.isolate([0], [4])
        trouble.isolate([3], [5])
        contributors(fleet)
        assert has_all_passes(fleet) and duration_s(fleet) < 2 * fleet.plan.align.duration_s
