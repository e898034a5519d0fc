"""A disk on which writes neither fail nor end, while its site still answers."""

import pytest

from simulator.plans import HOUR_S
from tests.simulator.telling import run_to, status, story


@pytest.mark.parametrize("moment", ["cutoff", "stored"])
def test_a_site_whose_pieces_never_reach_its_disk_says_so_and_holds_nobody_up(moment):
    with story(5, passes=16, parameters=200_000, steps=8) as (fleet, trouble):
        run_to(fleet, moment, site=0)
        trouble._note("hung disk", [0])
        fleet.machines[0].incarnation.piece_db._idle_at_s = fleet.now_s + HOUR_S
        assert fleet.run_until(lambda: len(fleet.finals) == 4, within_s=HOUR_S / 4)
        assert "its own disk (a write is taking very long)" in [wait.what for wait in status(fleet, 0).waiting]
