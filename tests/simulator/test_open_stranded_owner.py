"""An open bug: an owner whose cell has lost its majority still answers, but cannot release more bytes."""

from itertools import pairwise, product

import pytest

from simulator.owner_faults import seats
from skerry.formats.visits import cell_of
from tests.simulator.telling import DAY_S
from tests.simulator.test_ending import fleet_of, make_passes

QUICK = {"passes": 12, "parts": 1, "rate_bytes_s": 5e6, "round_trip_s": 0.005, "is_standing": True, "offline": 0.3}


def longest_visit_s(silent, seed, passes):
    """So many of the owner's three mates fall silent during their own visit. No absence is waited for."""

    def is_owners_visit():
        last, cell = fleet.history[-1], fleet.topology.cell_of(seats(fleet)[0][0])
        return last.name == "visit_owned" and cell_of(last.fields["number"], 3) == cell

    with fleet_of(True, 3, seed=seed, **QUICK) as (fleet, trouble):
        make_passes(fleet, passes)
        assert fleet.run_until(is_owners_visit, DAY_S)
        owners, began_s = seats(fleet)[0], fleet.now_s
        mates = [site for site in fleet.topology.members(owners[0]) if site not in owners]
        heals = [trouble.pause(site) for site in mates[:silent]]
        make_passes(fleet, fleet.annals.most_passes + 6)
        times_s = [began_s, *(each.time_s for each in fleet.events("visit_offered") if each.time_s > began_s)]
        for heal in heals:
            heal()
    return max(later - earlier for earlier, later in pairwise(times_s))


STALLS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a visit waits about 90 s for that owner")


@pytest.mark.parametrize(("silent", "seeds"), [(1, 1), pytest.param(2, 16, marks=STALLS)])
def test_an_owner_whose_cell_falls_silent_does_not_stall_the_other_cells(silent, seeds):
    """Its released bytes run out just then in about one timing of four, and the first such ends the test."""
    assert all(longest_visit_s(silent, *timing) < 40 for timing in product(range(1, 1 + seeds), (3, 5)))
