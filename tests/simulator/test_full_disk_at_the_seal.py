"""A site whose disk refuses the average has no score on its way, and is awaited like one that is down."""

import pytest

from skerry.merge.seal.proposer import LEAST_TRAINERS_S
from skerry.merge.seal.verdict import UNCOVERED
from tests.simulator.telling import contributors, run_to
from tests.simulator.turns import aligning


@pytest.mark.parametrize("has_room_in_time", [False, True])
def test_a_full_disk_is_awaited_until_the_deadline_and_not_beyond(has_room_in_time):
    with aligning(5) as (fleet, trouble):
        fleet.loss = lambda passes: 0.9
        run_to(fleet, "saved", site=3)
        make_room = trouble.fill_disk(3)
        run_to(fleet, "proposing")
        fleet.run_for(fleet.plan.merge.grace_s / 2)
        assert not fleet.finals
        within_s = fleet.plan.duration_s - fleet.now_s + LEAST_TRAINERS_S / 2
        assert has_room_in_time or fleet.run_until(lambda: fleet.finals, within_s=within_s)
        make_room()
        assert len(contributors(fleet)) == 5
        manifest = fleet.finals[0].manifest
        assert (bool(manifest.corrections), manifest.cut_short) == (
            (True, None) if has_room_in_time else (False, UNCOVERED)
        )
