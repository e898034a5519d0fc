"""Passes go on without a slow link only while it is slow."""

import pytest

from simulator import healing, visit_faults
from simulator.plans import planned_passes
from simulator.stand_ins import weight_of
from tests.simulator.telling import run_to
from tests.simulator.test_ending import fleet_of, shipped


@pytest.mark.parametrize("fault", ["disk", "link"])
def test_a_fault_that_ended_in_the_commit_costs_a_site_no_passes(fault):
    with fleet_of(False, 1, size=12, spare_models=1) as (fleet, trouble):
        site = min(range(12), key=weight_of)
        run_to(fleet, "cutoff")
        heal = trouble.fill_disk(site) if fault == "disk" else trouble.slow_down(site, 0.1)
        run_to(fleet, "slow", site=site)
        heal()
        assert shipped(fleet) >= planned_passes(fleet.plan) - 1
        assert fleet.annals.passes_of(site) >= planned_passes(fleet.plan) - 2


def test_a_short_outage_in_a_handover_does_not_make_the_sites_link_slow():
    assert not healing.run_seed(31001625)[0].broken


def test_an_owner_whose_link_crawls_does_not_make_the_run_late():
    assert not visit_faults.run_lasting(33002309)[0].broken
