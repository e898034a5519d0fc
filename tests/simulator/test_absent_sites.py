"""What the seal makes of sites that are in the average, and then stay away."""

import asyncio
import copy
import dataclasses

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from simulator.plans import REGIONS, Setting
from simulator.stand_ins import StandInLearner, weight_of
from skerry.formats.class_shares import encode_shares
from skerry.formats.lineage import Form, Inheritance, Taught
from skerry.formats.tally import Tally
from skerry.formats.traces import Meeting
from skerry.merge.learner import Gossiped
from skerry.merge.seal.value import MISSED
from skerry.merge.seal.verdict import UNCOVERED
from skerry.trainer.class_counter import ClassCounter
from skerry.verify.findings import not_judged
from skerry.verify.use import use_checks
from skerry.verify.wording import seal_rows
from tests.contracts import CLASSES
from tests.simulator.telling import contributors, run_to
from tests.simulator.turns import aligning, run_to_pass, run_to_turn

SITES = 20


@pytest.mark.parametrize(("away", "ships"), [(range(0, SITES, REGIONS), False), ([0], True)])
def test_a_moderate_gain_ships_without_one_site_of_twenty_but_not_without_a_region(away, ships):
    with aligning(SITES, cell_size=SITES) as (fleet, trouble):
        fleet.loss = lambda passes: 0.7
        run_to_pass(fleet, 2, site=5)
        heal = trouble.isolate(list(away))
        run_to(fleet, "finished", site=5)
        heal()
        contributors(fleet)
        manifest = fleet.finals[5].manifest
        assert (bool(manifest.corrections), manifest.cut_short == UNCOVERED) == (ships, not ships)
        assert bool(manifest.unheard) != ships


def with_recalls(sums, rows, final, average):
    final, average = (Tally("classes", [(each * rows).tolist(), rows.tolist()]) for each in (final, average))
    sums = replace(sums, final=replace(sums.final, tally=final), average=replace(sums.average, tally=average))
    return replace(sums, class_rows=Tally("classes", [rows.tolist()]))


def give_a_class_to(monkeypatch, owner, lone=2):
    """The other sites have classes 0 and 1, and gain three points on them."""

    def trained(self, steps, original=StandInLearner._trained):
        counter = ClassCounter()
        counter.see((torch.ones(2), torch.tensor([lone, lone] if self._site == owner else [0, 1])), CLASSES)
        return dataclasses.replace(original(self, steps), classes=counter.shares)

    async def score(self, correction, *, adjusts, original=StandInLearner.score):
        sums, unseen = await original(self, correction, adjusts=adjusts), [0] * (lone - 1)
        return with_recalls(sums, sums.weight * np.array([0.5, 0.5, *unseen]), 0.93, 0.9)

    monkeypatch.setattr(StandInLearner, "_trained", trained)
    monkeypatch.setattr(StandInLearner, "score", score)


@pytest.mark.parametrize(("owner", "is_back", "ships"), [(7, False, False), (8, False, True), (7, True, True)])
def test_a_gain_of_three_points_does_not_make_up_for_a_class_that_only_an_absent_site_has(
    monkeypatch, owner, is_back, ships
):
    give_a_class_to(monkeypatch, owner)
    with aligning(SITES, cell_size=SITES) as (fleet, trouble):
        run_to_pass(fleet, 2, site=5)
        heal = trouble.isolate([7])
        run_to(fleet, "aligned" if is_back else "finished", site=5)
        heal()
        contributors(fleet)
        manifest = fleet.finals[5].manifest
        assert (bool(manifest.corrections), manifest.cut_short == UNCOVERED) == (ships, not ships)


@pytest.mark.parametrize(("owner", "ships"), [(7, False), (8, True)])
@pytest.mark.parametrize("lone", [63, 64, 500])
def test_the_class_of_an_absent_site_is_guarded_among_many_classes(monkeypatch, lone, owner, ships):
    give_a_class_to(monkeypatch, owner, lone)
    with aligning(SITES, cell_size=SITES) as (fleet, trouble):
        run_to_pass(fleet, 2, site=5)
        trouble.crash(7)
        contributors(fleet)
    assert bool(fleet.finals[0].manifest.corrections) == ships


def sealed_without_site_7(monkeypatch, owner, age):
    async def gossiped(self, share):
        absent = copy.copy(self)
        absent._site = 7
        return Gossiped({7: Meeting(absent._trained(1).weight, age, absent._trained(1).classes)}, 1)

    give_a_class_to(monkeypatch, owner)
    monkeypatch.setattr(StandInLearner, "gossiped", gossiped)
    with aligning(SITES, cell_size=SITES) as (fleet, trouble):
        run_to(fleet, "cutoff")
        trouble.crash(7)
        contributors(fleet)
    return fleet.finals[0].manifest


@pytest.mark.parametrize(("owner", "age", "ships"), [(7, 1, False), (8, 1, True), (7, 0.1, False), (8, 0.1, True)])
def test_the_class_of_an_excluded_site_is_guarded(monkeypatch, owner, age, ships):
    manifest = sealed_without_site_7(monkeypatch, owner, age)
    assert bool(manifest.corrections) == ships
    assert manifest.absent == {"site-7": round(weight_of(7) * age**2)}


def sealed_without_an_early_leaver(monkeypatch, sites, its_mix, mix, recalls):
    """The others have `mix`. The average's recall of each class is 0.8, and the candidate has `recalls`."""

    def trained(self, steps, original=StandInLearner._trained):
        return dataclasses.replace(original(self, steps), classes=encode_shares(np.array(mix)))

    async def gossiped(self, share):
        return Gossiped({0: Meeting(1500, 0.1, encode_shares(np.array(its_mix)))}, 1)

    async def score(self, correction, *, adjusts, original=StandInLearner.score):
        sums = await original(self, correction, adjusts=adjusts)
        return with_recalls(sums, sums.weight * np.array(mix), recalls, 0.8)

    for name, function in {"_trained": trained, "gossiped": gossiped, "score": score}.items():
        monkeypatch.setattr(StandInLearner, name, function)
    with aligning(sites, cell_size=sites, linger_s=600) as (fleet, trouble):
        trouble.crash(0)
        contributors(fleet)
    return fleet.finals[1].manifest


@pytest.mark.parametrize(
    ("sites", "others", "recall", "ships"),
    [
        pytest.param(5, 0.02, 0.8, True, id="a class that the others have little of is kept"),
        pytest.param(5, 0.02, 0.0, False, id="it is lost"),
        pytest.param(5, 0.06, 0.0, False, id="they have more of it, and it is lost"),
        pytest.param(SITES, 0.02, 0.8, True, id="it is kept in a larger fleet"),
        pytest.param(SITES, 0.06, 0.0, False, id="it is lost there"),
    ],
)
def test_the_judges_own_rows_show_whether_an_early_leavers_class_is_kept(monkeypatch, sites, others, recall, ships):
    manifest = sealed_without_an_early_leaver(monkeypatch, sites, [0.02, 0.98], [1 - others, others], [0.9, recall])
    assert (bool(manifest.corrections), manifest.cut_short == UNCOVERED) == (ships, not ships)


def test_a_few_rows_of_an_early_leavers_own_class_do_not_put_its_other_classes_at_risk(monkeypatch):
    manifest = sealed_without_an_early_leaver(monkeypatch, 5, [0.5, 0.495, 0.005], [0.5, 0.5, 0], [0.85, 0.85, 0])
    assert manifest.corrections, manifest.cut_short


def sealed_with_the_owner_down(monkeypatch, weight_of=weight_of):
    async def inherited(self):
        return {site: weight_of(site) for site in range(SITES)}

    give_a_class_to(monkeypatch, 7)
    monkeypatch.setattr(StandInLearner, "inherited", inherited)
    with aligning(SITES, cell_size=SITES, linger_s=600) as (fleet, trouble):
        trouble.crash(7)
        contributors(fleet)
    return fleet.finals[0].manifest


def test_the_class_of_a_site_that_is_down_for_a_whole_run_is_listed_as_unjudged_with_that_site(monkeypatch):
    unjudged = sealed_with_the_owner_down(monkeypatch).scorecard.unjudged
    assert (unjudged.classes, unjudged.sites) == (("2",), ("site-7",))


def test_status_and_verify_say_that_a_site_without_a_score_was_excluded(monkeypatch):
    manifest = sealed_with_the_owner_down(monkeypatch)
    assert "site-7, excluded from the average" in dict(seal_rows(manifest.withheld, None))["Not judged"]
    assert "site-7, excluded from the average" in "".join(not_judged(manifest.scorecard, has_parent=False))


@pytest.mark.parametrize("owner", [None, 3])
def test_a_class_that_no_judge_has_rows_of_costs_no_gain_while_all_sites_score(monkeypatch, owner):
    """It may be a spare output, or a retired site's. Training keeps what the parent knew of it."""
    give_a_class_to(monkeypatch, owner)
    with aligning(5) as (fleet, _):
        contributors(fleet)
    manifest = fleet.finals[0].manifest
    assert manifest.corrections and manifest.scorecard.unjudged.classes == ("2",)


def sealed_without_a_cell():
    with aligning(12, cell_size=4) as (fleet, trouble):
        fleet.loss = lambda passes: 0.8
        heal = trouble.isolate(dark := run_to_turn(fleet, 2))
        run_to(fleet, "finished", site=0)
        heal()
    return fleet.finals[0].manifest, {f"site-{site}" for site in dark}


@pytest.fixture(scope="module")
def without_an_unknown_cell():
    return sealed_without_a_cell()


def test_two_cells_of_three_keep_the_average_for_a_moderate_gain_and_name_the_third(without_an_unknown_cell):
    """Two fleets that differ only in the dark cell's rows look the same to the others, and one of them would lose."""
    manifest, dark = without_an_unknown_cell
    assert (manifest.corrections, manifest.cut_short) == ((), UNCOVERED)
    assert set(manifest.scorecard.unjudged.sites) == dark


def test_an_average_that_only_beat_the_passes_of_a_few_sites_is_not_taken_for_the_best():
    with aligning(5) as (fleet, trouble):
        fleet.loss = lambda passes: 1.05
        heavy, light = (order := sorted(range(5), key=weight_of))[3:], order[0]
        run_to_pass(fleet, 2, site=light)
        heal = trouble.isolate(heavy)
        run_to(fleet, "sealing", site=light)
        heal()
        contributors(fleet)
    manifest = fleet.finals[0].manifest
    assert manifest.judged_weight == sum(map(weight_of, order))
    assert (manifest.cut_short, manifest.is_unjudged, bool(manifest.refused)) == (MISSED, True, True)


def test_a_correction_that_most_of_the_weight_only_scored_ships_and_fails_verify():
    with aligning(5) as (fleet, trouble):
        heavy, light = (order := sorted(range(5), key=weight_of))[3:], order[0]
        run_to_pass(fleet, 2, site=light)
        heal = trouble.isolate(heavy)
        run_to(fleet, "sealing", site=light)
        heal()
        contributors(fleet)
    manifest = fleet.finals[0].manifest
    failed = [each.name for each in use_checks(manifest, None, None, None, trusted=False) if each.status == "failed"]
    assert manifest.corrections and failed == ["heard"]


@pytest.mark.parametrize("last_month", ["it contributed", "it left early"])
def test_verify_fails_a_run_that_lacks_the_only_site_with_a_class_of_its_parent(monkeypatch, last_month):
    """That site may be down or retired. Either way the others report that no row of its class judged."""
    with monkeypatch.context() as first:
        give_a_class_to(first, 4)
        early = Meeting(weight_of(4), 0.1, encode_shares(np.eye(3)[2]))
        first.setattr(StandInLearner, "gossiped", lambda *_: asyncio.sleep(0, Gossiped({4: early}, 1)))
        first.setattr(Setting, "_planned", with_a_form)
        with aligning(5, linger_s=600) as (fleet, trouble):
            if last_month == "it left early":
                trouble.crash(4)
            contributors(fleet)
    parent = fleet.finals[0].manifest
    give_a_class_to(monkeypatch, None)
    monkeypatch.setattr(Setting, "_planned", lambda setting: with_a_form(setting, parent))
    with aligning(4) as (fleet, _):
        contributors(fleet)
    manifest = fleet.finals[0].manifest
    checks = use_checks(manifest, None, None, None, trusted=False, card=manifest.scorecard)
    assert [each.name for each in checks if each.status == "failed"] == ["classes"]


def with_a_form(setting, parent=None, planned=Setting._planned):
    """So the manifest records what the run has taught."""
    plan = planned(setting)
    layout = replace(plan.layout, form=Form(), inherited=Inheritance(taught=parent.taught if parent else Taught()))
    return replace(plan, layout=layout, parent=parent and parent.run)
