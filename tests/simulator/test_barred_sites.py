"""A site that the passes have left out for wrong data must not judge, although it has forgotten that."""

import pytest

from simulator.stand_ins import weight_of
from tests.simulator.telling import contributors
from tests.simulator.turns import aligning, run_to_pass

FLIPPED = 3


def judges(said, *, others_restart=False):
    """Whether it does so after losing its disk, if its trainer has `said` whether it is barred."""
    with aligning(4) as (fleet, trouble):
        for number, is_barred in enumerate(said):
            run_to_pass(fleet, 3 * number + 3)
            fleet.machines[FLIPPED].incarnation.learner.bars.put_nowait(is_barred)
        run_to_pass(fleet, 12)
        for site in range(FLIPPED * others_restart):
            trouble.crash(site)()
            fleet.run_for(10)
        trouble.crash(FLIPPED, disk="empty")()
        contributors(fleet)
    return fleet.finals[0].manifest.judged_weight - sum(map(weight_of, range(FLIPPED))) == weight_of(FLIPPED)


@pytest.mark.parametrize("others_restart", [False, True])
def test_a_left_out_site_that_loses_its_disk_does_not_judge(others_restart):
    assert not judges([True], others_restart=others_restart)


@pytest.mark.parametrize("said", [[], [True, False]])
def test_a_site_that_was_never_left_out_or_is_back_in_does(said):
    assert judges(said)
