"""An unmetered site on a quick link, in whole passes. Every story also passes the checks of the promises."""

import pytest

from simulator.plans import planned_passes
from skerry.budget.meter import Purpose
from skerry.formats.visits import cell_of
from tests.simulator.telling import run_to
from tests.simulator.test_standing_owners import outcome, site_at, standing

HUB = 17


def test_metered_members_send_no_changes_and_the_hub_owns_a_lot():
    with standing(hubs=1) as (fleet, _):
        assert outcome(fleet) == (0, 0)
        visits, owners = fleet.plan.align.visits, {event.site for event in fleet.events("visit_owned")}
        plain = [site for site in range(HUB) if site not in owners]
        for site in plain:
            made = len(fleet.events("visit_sent", site))
            assert fleet.network.sent_bytes[site][Purpose.PASSES] < 1.25 * made * visits.gradient_bytes
        assert len(plain) > 6 and len(fleet.events("visit_owned", HUB)) > planned_passes(fleet.plan) / 2


@pytest.mark.parametrize("moment", ["visit_calling", "visit_followed"])
def test_a_hub_that_dies_at_any_moment_loses_no_step_and_no_gradient(moment):
    with standing(hubs=1) as (fleet, trouble):
        site_at(fleet, moment, 8)
        trouble.crash(HUB, power_loss=True)
        assert outcome(fleet) == (0, 0)
        for fields in (event.fields for event in fleet.events("visit_stepped") if event.fields["number"] >= 8):
            assert fields["members"] == len({*fleet.plan.cells[cell_of(fields["number"], 3)]} - {HUB})


def test_a_hub_needs_no_trainer():
    with standing(hubs=1) as (fleet, trouble):
        trouble.break_trainer(HUB)
        run_to(fleet, "cutoff")
        assert outcome(fleet) == (0, 0)
        changes_bytes = 4 * planned_passes(fleet.plan) * fleet.plan.align.visits.change_bytes
        assert fleet.network.sent_bytes[HUB][Purpose.PASSES] > changes_bytes
