"""While missing sites or unreadable rows could turn the verdict, the seal waits by name, and then keeps the loser."""

import asyncio

import pytest
from msgspec.structs import replace

from simulator import healing
from simulator.healing import run_seed
from simulator.orders import give_order
from simulator.plans import HOUR_S, Setting
from simulator.stand_ins import StandInLearner
from skerry.formats.chunks import chunks_series
from skerry.formats.messages import Accept
from skerry.formats.series import piece_key
from skerry.formats.withheld import Gap, Paired, Scored
from skerry.merge.seal.canvass import NoQuorum
from skerry.merge.seal.proposer import Proposer
from skerry.merge.seal.verdict import UNCOVERED
from skerry.verify.use import use_checks
from tests.simulator.given import sealing
from tests.simulator.telling import SEATINGS, contributors, run_to, seat, status

AWAY = 2


def awaited(fleet):
    return [each for site in (0, 1, 3) for each in status(fleet, site).waiting]


def aligned_check(manifest):
    checks = use_checks(manifest, manifest.withheld, None, None, trusted=False)
    return next((each.status for each in checks if each.name == "judged"), None)


def without_a_site(fleet, trouble):
    """A gain that does not cover it."""
    fleet.loss, fleet.aligning_s = lambda passes: 0.9, lambda site: 60
    assert fleet.run_until(lambda: len(fleet.events("averaged")) == 4, within_s=fleet.plan.duration_s)
    heal = trouble.isolate([AWAY])
    run_to(fleet, "proposing")
    return heal


@pytest.mark.parametrize("returns", [True, False])
def test_a_site_that_could_turn_the_verdict_is_awaited_by_name_until_the_deadline(returns):
    with sealing(4, 4, duration_s=20 * HOUR_S) as (fleet, trouble):
        heal = without_a_site(fleet, trouble)
        fleet.run_for(0.9 * (fleet.plan.duration_s - fleet.now_s))
        assert not fleet.events("sealed") and (f"site-{AWAY}",) in [each.sites for each in awaited(fleet)]
        if not returns:
            run_to(fleet, "finished", site=0)
            trouble.crash(0)()
        heal()
        contributors(fleet)
    manifest = fleet.finals[0].manifest
    assert (bool(manifest.corrections), aligned_check(manifest)) == (returns, None if returns else "failed")
    if not returns:
        key = piece_key(chunks_series(bytes.fromhex(manifest.refused.id)), 1)
        assert manifest.cut_short == UNCOVERED and fleet.machines[0].piece_db.values[key]


@pytest.mark.parametrize(("sites", "away"), [(4, [AWAY]), (12, [4, 5, 6, 7]), (12, [1, 5, 9])])
def test_sites_whose_links_heal_shortly_before_the_deadline_are_heard(monkeypatch, sites, away):
    """After hours, each side probes the other only hours apart."""
    monkeypatch.setattr(Setting, "plan", lambda self, plan=Setting.plan: replace(plan(self), duration_s=14 * HOUR_S))
    with sealing(sites, 4) as (fleet, trouble):
        fleet.loss, fleet.aligning_s = lambda passes: 0.9, lambda site: 60
        assert fleet.run_until(lambda: len(fleet.events("averaged")) == sites, within_s=fleet.plan.duration_s)
        heal = trouble.isolate(away)
        fleet.run_for(fleet.plan.duration_s - fleet.now_s - 120)
        assert not fleet.events("sealed")
        heal()
        contributors(fleet)
    assert fleet.finals[0].manifest.corrections


def test_past_the_deadline_lost_trainers_with_most_of_the_weight_still_get_ten_minutes():
    with sealing(4, 4) as (fleet, _):
        fleet.aligning_s = lambda site: fleet.plan.duration_s
        assert fleet.run_until(lambda: len(fleet.events("averaged")) == 4, within_s=fleet.plan.duration_s)
        for learner in (learners := [machine.incarnation.learner for machine in fleet.machines[1:]]):
            learner.has_trainer.clear()
            learner.is_trainer_lost = True
        fleet.record(fleet.machines[1], "FAULT lost trainers")
        run_to(fleet, "proposing")
        fleet.run_for(500)
        for learner in learners:
            learner.has_trainer.set()
        contributors(fleet)
    assert fleet.finals[0].manifest.corrections


@pytest.mark.parametrize("quick", [True, False])
def test_an_order_ends_the_wait(quick):
    with sealing(4, 4, duration_s=20 * HOUR_S) as (fleet, trouble):
        heal = without_a_site(fleet, trouble)
        fleet.run_for(0.5 * (fleet.plan.duration_s - fleet.now_s))
        give_order(fleet, 0, fleet.plan.cutoff_s, quick=quick)
        assert fleet.run_until(lambda: fleet.events("sealed"), within_s=180)
        heal()


def test_a_run_that_an_order_has_ended_early_does_not_wait_for_its_deadline():
    with sealing(4, 4, duration_s=20 * HOUR_S) as (fleet, trouble):
        fleet.run_for(10 * HOUR_S)
        give_order(fleet, 0, fleet.now_s + fleet.plan.link.patience_s)
        heal = without_a_site(fleet, trouble)
        assert fleet.run_until(lambda: fleet.events("sealed"), within_s=4 * fleet.plan.merge.grace_s)
        heal()


def test_a_refusal_is_not_proposed_again_once_the_missing_site_is_back(monkeypatch):
    async def ask(self, request, *arguments, original=Proposer._ask):
        if isinstance(request.request, Accept) and not failed:
            failed.append(self)
            heal()
            await asyncio.sleep(600)
        if failed and (self is not failed[0] or len(failed) == 1):
            failed.extend([self] * (self is failed[0]))
            raise NoQuorum
        return await original(self, request, *arguments)

    failed = []
    monkeypatch.setattr(Proposer, "_ask", ask)
    with sealing(4, 4) as (fleet, trouble):
        heal = without_a_site(fleet, trouble)
        contributors(fleet)
    assert failed and fleet.finals[0].manifest.corrections


@pytest.mark.parametrize("returns", [True, False])
def test_unreadable_held_out_rows_are_awaited_and_else_reported(monkeypatch, returns):
    async def score(self, correction, *, adjusts, original=StandInLearner.score):
        sums = await original(self, correction, adjusts=adjusts)
        worse = replace(sums, final=Scored(2 * sums.weight), lead=Paired(-sums.weight, sums.weight))
        return replace(sums, gaps=(Gap(self._site, "heldout"),)) if are_away else replace(sums, heldout=worse)

    are_away = True
    monkeypatch.setattr(StandInLearner, "score", score)
    with sealing(8, 4) as (fleet, _):
        run_to(fleet, "proposing")
        fleet.record(fleet.machines[0], "FAULT files")
        fleet.run_for(400)
        assert not fleet.events("sealed") and any("site_heldout()" in each.what for each in awaited(fleet))
        are_away = not returns
        contributors(fleet)
        if returns:
            fleet.loss = lambda passes: 2  # for the checkers, as those rows have shown
    manifest = fleet.finals[0].manifest
    assert (bool(manifest.corrections), aligned_check(manifest)) == (not returns, None if returns else "not checked")
    assert not manifest.withheld.is_gain_clear


@pytest.mark.parametrize(("passes", "check"), [((), "failed"), ((1000,), None)])
def test_verify_fails_an_average_without_a_rival_and_not_one_that_won(passes, check):
    with sealing(4, 4, passes=lambda site: passes) as (fleet, _):
        fleet.loss = lambda passes: 1.1
        contributors(fleet)
    assert aligned_check(fleet.finals[0].manifest) == check


@SEATINGS
def test_a_quick_finish_keeps_its_passes_while_trainers_hang_for_some_minutes(monkeypatch, is_standing):
    seat(monkeypatch, healing, is_standing)
    outcome, _ = run_seed(33001706, whole=True)
    assert not outcome.broken


def test_a_quick_finish_keeps_its_passes_through_a_power_cut_at_the_only_cell_that_has_them():
    with sealing(makers=lambda _: (1,)) as (fleet, trouble):
        fleet.run_until(lambda: len(fleet.events("sealing")) == 12, 24 * HOUR_S)  # so its bytes are on their disks
        restarts = [trouble.crash(site, power_loss=True) for site in fleet.plan.cells[1]]
        give_order(fleet, fleet.plan.cells[0][0], fleet.cutoff_s, quick=True)
        fleet.run_for(400)
        for restart in restarts:
            restart()
        contributors(fleet)
    assert fleet.finals[0].manifest.corrections
