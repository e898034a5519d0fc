"""A site with a smaller budget takes part until the last passes."""

from dataclasses import replace
from functools import partial

import pytest
from msgspec.structs import replace as with_fields

from simulator.checks import Checks
from simulator.desk import StandInDesk
from simulator.fleet import simulate
from simulator.plans import Setting, planned_passes
from skerry.budget.meter import Purpose
from tests.simulator.telling import DAY_S, run_to

SMALL = Setting(6, parameters=50_000, budget_models=20, steps=4, passes=96, poor_sites=1, coarse=True)


@pytest.mark.parametrize(
    "setting",
    [SMALL, replace(SMALL, sites=10, cell_size=5)],
    ids=["one cell", "turns"],
)
def test_a_poor_site_is_among_those_that_finish_the_passes(monkeypatch, setting):
    monkeypatch.setattr("simulator.plans._poor", lambda site: with_fields(site, budget_bytes=site.budget_bytes // 4))
    with simulate(setting.plan(), 1, parts=2) as fleet:
        checks = Checks(fleet)
        assert fleet.run_until(lambda: fleet.finals, DAY_S)
        checks.safety(harmed=set())
        model = fleet.machines[1].incarnation.site.align.batons.current.handover.model
        assert 0 in model.finishers and model.passes >= 0.9 * planned_passes(fleet.plan)


def test_a_poor_site_sends_short_gradients_in_nearly_all_whole_passes(monkeypatch):
    async def gradients(desk, steering, within_s, size, present, original=StandInDesk.gradients):
        sizes.append(size)
        return await original(desk, steering, within_s, size, present)

    sizes = []
    monkeypatch.setattr(StandInDesk, "gradients", gradients)
    monkeypatch.setattr("simulator.plans._poor", lambda site: with_fields(site, budget_bytes=site.budget_bytes // 2))
    setting = replace(SMALL, parameters=1_000_000, budget_models=5, sites=12, cell_size=6, turns="whole", passes=None)
    with simulate(replace(setting, duration_s=DAY_S / 2).plan(), 1, parts=2) as fleet:
        checks = Checks(fleet)
        run_to(fleet, "averaged", 0)
        visits, machine = fleet.plan.align.visits, fleet.machines[0]
        kept_bytes = visits.closing_bytes + visits.result_bytes + visits.laps * visits.gradient_bytes * 2 // 3
        lost_bytes = machine.incarnation.site.account.ledger.align_room - kept_bytes
        machine.incarnation.ask(lambda site: site.account.record(lost_bytes, Purpose.UPKEEP))
        fleet.record(machine, "FAULT lost bytes")
        assert fleet.run_until(lambda: fleet.finals, DAY_S)
        checks.safety(harmed=set())
        poor, usual = (
            [each.fields["number"] for each in fleet.events("visit_sent", site)] for site in fleet.plan.cells[0][:2]
        )
        assert len(poor) >= 0.9 * len(usual) and poor[-1] >= usual[-2] and min(sizes) < 0.7


def test_a_third_of_the_sites_that_faults_have_made_poor_finish_the_sketched_passes():
    with simulate(replace(SMALL, poor_sites=0).plan(), 1) as fleet:
        for machine in fleet.machines[:2]:
            run_to(fleet, "averaged", machine.site)
            lost_bytes = machine.incarnation.site.account.ledger.align_room - fleet.plan.align.allowance_bytes // 2
            machine.incarnation.ask(lambda site, lost=lost_bytes: site.account.record(lost, Purpose.UPKEEP))
        run_to(fleet, "aligned", 2)
        assert 0 in fleet.machines[2].incarnation.site.align.batons.current.handover.model.finishers


@pytest.mark.parametrize(
    ("shares", "has_slow_link"),
    [([0.4], True), ([0.4, 0.4], True), ([0.25, 0.8, 0.8], False), ([0.3, 0.3, 0.3, 0.8, 0.8], False)],
    ids=["beside a slow link", "a third beside a slow link", "in a shortened turn", "half in a shortened turn"],
)
def test_all_poor_sites_finish_the_sketched_passes(shares, has_slow_link):
    with simulate(replace(SMALL, poor_sites=0).plan(), 1) as fleet:

        def impoverish(_, event):
            if event.name == "averaged" and event.site < len(shares):
                incarnation = fleet.machines[event.site].incarnation
                kept_bytes = int(shares[event.site] * fleet.plan.align.allowance_bytes)
                fleet.timeline.after(0.001, incarnation.ask, partial(lose_all_but, kept_bytes))

        fleet.watchers.append(impoverish)
        run_to(fleet, "manifest")
        fleet.machines[5].incarnation.site.peers.is_own_link_slow = lambda: has_slow_link
        run_to(fleet, "aligned", 5)
        assert len(fleet.machines[5].incarnation.site.align.batons.current.handover.model.finishers) == 6


def lose_all_but(kept_bytes, site):
    site.account.record(site.account.ledger.align_room - kept_bytes, Purpose.UPKEEP)
