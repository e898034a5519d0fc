"""A restart in a cell that has lost members for good."""

import pytest

from tests.simulator.telling import contributors, story


def finishers_after_a_restart(down):
    with story(5) as (fleet, trouble):
        fleet.run_for(fleet.plan.cutoff_s / 2)
        for site in down:
            trouble.crash(site)
        trouble.crash(0)()
        return contributors(fleet)


def test_a_cell_of_five_with_one_member_down_survives_a_restart():
    assert finishers_after_a_restart([4]) == {0, 1, 2, 3}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restarted member may have an old disk")
def test_a_bare_quorum_survives_a_restart():
    assert finishers_after_a_restart([3, 4]) == {0, 1, 2}
