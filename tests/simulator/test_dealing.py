"""A cell that cannot pay for keepers."""

import pytest

from simulator.plans import HOUR_S
from skerry.formats.series import copy_series, piece_key
from tests.simulator.telling import contributors, run_to, story
from tests.simulator.test_running_low import spend


def leave_too_little_for_three_copies(fleet, contributions=2.5):
    merge = fleet.plan.merge
    fleet.run_for(fleet.plan.cutoff_s - 300)
    for site in range(8):
        leaving_bytes = contributions * merge.contribution_bytes + merge.total_bytes
        spend(fleet, site, round(fleet.plan.budget.last_reserve_bytes + leaving_bytes))


def first_decided(fleet):
    run_to(fleet, "decided")
    return int(fleet.events("decided")[0].fields["of"].removeprefix("site-"))


@pytest.mark.parametrize("contributions", [1.5, 2.5])
def test_a_cell_that_is_short_of_bytes_finishes_if_nobody_dies(contributions):
    with story(8) as (fleet, _):
        leave_too_little_for_three_copies(fleet, contributions)
        assert contributors(fleet) == set(range(8))


@pytest.mark.parametrize("contributions", [2.5, 4])
def test_one_death_does_not_stop_a_cell_that_is_short_of_bytes(contributions):
    with story(8) as (fleet, trouble):
        leave_too_little_for_three_copies(fleet, contributions)
        trouble.crash(dead := first_decided(fleet), power_loss=True)
        assert dead in contributors(fleet)


def test_every_piece_is_on_two_disks_when_it_is_proposed_though_a_member_has_a_full_disk():
    with story(8) as (fleet, trouble):
        leave_too_little_for_three_copies(fleet, 3)
        assert fleet.run_until(lambda: len(fleet.events("frozen")) == 8, within_s=HOUR_S)
        heal = trouble.fill_disk(5)
        run_to(fleet, "stored", site=0)
        series = copy_series(0, bytes.fromhex(fleet.events("frozen", 0)[0].fields["digest"]))
        for piece in range(fleet.plan.merge.pieces):
            assert any(machine.piece_db.values.get(piece_key(series, piece)) for machine in fleet.machines[1:])
        heal()


@pytest.mark.parametrize("seed", [1, 2, 10])
def test_the_pieces_of_a_dead_site_are_found_where_they_were_dealt_though_others_add_them(seed):
    """Pulls that were put off end together, or the first site to finish would pay for everybody."""
    with story(8, seed=seed) as (fleet, trouble):
        leave_too_little_for_three_copies(fleet, 3.5)
        run_to(fleet, "cutoff")
        heal = trouble.isolate([7], [0])
        run_to(fleet, "stored", site=0)
        assert fleet.run_until(lambda: any(e.fields["of"] == "site-0" for e in fleet.events("decided")), HOUR_S)
        trouble.crash(0, power_loss=True)
        heal()
        assert 0 in contributors(fleet)
        least_bytes = min(machine.incarnation.site.account.ledger.bulk_room for machine in fleet.running())
        assert least_bytes > fleet.plan.merge.contribution_bytes / 4
