"""A site with a smaller budget takes part until the last passes."""

from dataclasses import replace

import pytest
from msgspec.structs import replace as with_fields

from simulator.checks import Checks
from simulator.fleet import simulate
from simulator.plans import Setting, planned_passes
from tests.simulator.telling import DAY_S

SMALL = Setting(6, parameters=50_000, budget_models=20, steps=4, passes=96, poor_sites=1, coarse=True)


@pytest.mark.parametrize(
    "setting",
    [SMALL, replace(SMALL, sites=10, cell_size=5), replace(SMALL, sites=10, cell_size=5, turns="whole", passes=None)],
    ids=["one cell", "turns", "whole"],
)
def test_a_poor_site_is_among_those_that_finish_the_passes(monkeypatch, setting):
    monkeypatch.setattr("simulator.plans._poor", lambda site: with_fields(site, budget_bytes=site.budget_bytes // 4))
    with simulate(setting.plan(), 1, parts=2) as fleet:
        checks = Checks(fleet)
        assert fleet.run_until(lambda: fleet.finals, DAY_S)
        checks.safety(harmed=set())
        model = fleet.machines[1].incarnation.site.align.batons.current.handover.model
        assert 0 in model.finishers and model.passes >= 0.9 * planned_passes(fleet.plan)


def test_a_poor_site_saves_no_bytes_for_visits_that_only_the_others_could_pay_for(monkeypatch):
    monkeypatch.setattr("simulator.plans._poor", lambda site: with_fields(site, budget_bytes=site.budget_bytes // 7))
    setting = replace(SMALL, parameters=20_000, budget_models=50, sites=8, cell_size=4, turns="whole", passes=None)
    with simulate(setting.plan(), 1, parts=2) as fleet:
        assert fleet.run_until(lambda: fleet.finals, DAY_S)
        assert len(fleet.events("visit_sent", 0)) >= len(fleet.events("visit_sent", 1)) - 1
