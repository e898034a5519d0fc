"""What the seal makes of sites that are in the average, and then stay away."""

import copy
import dataclasses

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from simulator.plans import REGIONS
from simulator.stand_ins import StandInLearner, weight_of
from skerry.daemon.learner import weights_in
from skerry.formats.class_shares import encode_shares
from skerry.formats.tally import Tally
from skerry.formats.traces import Meeting
from skerry.merge.learner import Gossiped, Inherited
from skerry.merge.seal.proposer import RETIRED, UNCOVERED
from skerry.trainer.class_counter import ClassCounter
from tests.simulator.telling import contributors, run_to
from tests.simulator.turns import aligning, run_to_pass, run_to_turn

SITES = 20


@pytest.mark.parametrize(("away", "ships"), [(range(0, SITES, REGIONS), False), (range(5), True)])
def test_other_regions_do_not_vouch_for_one_that_is_wholly_away(away, ships):
    with aligning(SITES, cell_size=SITES) as (fleet, trouble):
        fleet.loss = lambda passes: 0.7
        run_to_pass(fleet, 2, site=5)
        heal = trouble.isolate(list(away))
        run_to(fleet, "finished", site=5)
        heal()
        contributors(fleet)
        manifest = fleet.finals[5].manifest
        assert (bool(manifest.corrections), manifest.cut_short == UNCOVERED) == (ships, not ships)


def give_a_class_to(monkeypatch, owner, lone=2):
    """The other sites have classes 0 and 1, and gain three points on them."""

    def trained(self, steps, original=StandInLearner._trained):
        counter = ClassCounter()
        counter.see((torch.ones(2), torch.tensor([lone, lone] if self._site == owner else [0, 1])))
        return dataclasses.replace(original(self, steps), classes=counter.shares)

    async def score(self, correction, *, adjusts, original=StandInLearner.score):
        sums, unseen = await original(self, correction, adjusts=adjusts), [0] * (lone - 1)
        final, average = (Tally("classes", [[right, right, *unseen], [100, 100, *unseen]]) for right in (93, 90))
        return replace(sums, final=replace(sums.final, tally=final), average=replace(sums.average, tally=average))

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


@pytest.mark.parametrize(("owner", "age", "ships"), [(7, 1, False), (8, 1, True), (7, 0.1, False), (8, 0.1, True)])
def test_the_class_of_an_excluded_site_is_guarded(monkeypatch, owner, age, ships):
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
    manifest = fleet.finals[0].manifest
    assert bool(manifest.corrections) == ships
    assert manifest.absent == {"site-7": round(weight_of(7) * (1 if owner == 7 else age**2))}


def sealed_without_an_early_leaver(monkeypatch, sites, its_mix, mix, recalls):
    """The others have `mix`. The average's recall of each class is 0.8, and the candidate has `recalls`."""

    def trained(self, steps, original=StandInLearner._trained):
        return dataclasses.replace(original(self, steps), classes=encode_shares(np.array(mix)))

    async def gossiped(self, share):
        return Gossiped({0: Meeting(1500, 0.1, encode_shares(np.array(its_mix)))}, 1)

    async def score(self, correction, *, adjusts, original=StandInLearner.score):
        sums = await original(self, correction, adjusts=adjusts)
        rows = sums.weight * np.array(mix)
        final, average = (Tally("classes", [(each * rows).tolist(), rows.tolist()]) for each in (recalls, 0.8))
        return replace(sums, final=replace(sums.final, tally=final), average=replace(sums.average, tally=average))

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
    assert (manifest.absent["site-0"] < 100) if ships else (manifest.absent["site-0"] > 1000), "for the next run"


def test_a_few_rows_of_an_early_leavers_own_class_do_not_put_its_other_classes_at_risk(monkeypatch):
    manifest = sealed_without_an_early_leaver(monkeypatch, 5, [0.5, 0.495, 0.005], [0.5, 0.5, 0], [0.85, 0.85, 0])
    assert manifest.corrections, manifest.cut_short


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a manifest does not tell a site's classes")
def test_the_class_of_a_site_that_is_down_for_a_whole_run_is_guarded(monkeypatch):
    async def inherited(self):
        return Inherited({site: weight_of(site) for site in range(SITES)})

    give_a_class_to(monkeypatch, 7)
    monkeypatch.setattr(StandInLearner, "inherited", inherited)
    with aligning(SITES, cell_size=SITES, linger_s=600) as (fleet, trouble):
        trouble.crash(7)
        contributors(fleet)
    assert not fleet.finals[0].manifest.corrections


@pytest.mark.parametrize(
    ("owner", "retired", "ships"),
    [
        pytest.param(None, 100, False, id="no site has the class"),
        pytest.param(3, 100, True, id="another site has it"),
        pytest.param(None, 5, True, id="the retired site was small"),
        pytest.param(None, 5000, True, id="the parent is another fleet's"),
    ],
)
def test_the_next_run_guards_what_a_retired_site_has_put_into_its_parent(monkeypatch, owner, retired, ships):
    give_a_class_to(monkeypatch, owner)
    manifest = sealed_after(monkeypatch, Inherited(dict.fromkeys(range(5), 100), retired))
    assert (bool(manifest.corrections), manifest.cut_short) == (ships, None if ships else RETIRED)
    assert len(weights_in(manifest)) == 5, "it costs no later run its gain"


def sealed_after(monkeypatch, parent, **setting):
    async def inherited(self):
        return parent

    monkeypatch.setattr(StandInLearner, "inherited", inherited)
    with aligning(5, **setting) as (fleet, trouble):
        trouble.crash(4)()  # the simulator accepts no reason for keeping the average in a run without any fault
        contributors(fleet)
    return fleet.finals[0].manifest


@pytest.mark.parametrize(
    ("owner", "setting", "ships"),
    [
        pytest.param(None, {}, True, id="a spare output"),
        pytest.param(3, {}, False, id="the retired site's class"),
        pytest.param(
            None,
            {"passes": 0},
            True,
            id="a spare output of a parent that did not align",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a seal lists untaught classes"),
        ),
    ],
)
def test_a_retirement_costs_no_gain_for_a_class_that_the_parent_was_never_taught(monkeypatch, owner, setting, ships):
    give_a_class_to(monkeypatch, owner)
    last = sealed_after(monkeypatch, Inherited(), **setting)
    monkeypatch.undo()
    give_a_class_to(monkeypatch, None)
    manifest = sealed_after(monkeypatch, Inherited(dict.fromkeys(range(5), 100), 100, last.untaught))
    assert (bool(manifest.corrections), manifest.cut_short) == (ships, None if ships else RETIRED)


@pytest.mark.parametrize("untaught", [(), (2,)])
def test_a_site_that_is_down_for_a_whole_run_may_have_any_class_that_the_parent_was_taught(monkeypatch, untaught):
    async def inherited(self):
        return Inherited(dict.fromkeys(range(5), 100), 0, untaught)

    give_a_class_to(monkeypatch, None)
    monkeypatch.setattr(StandInLearner, "inherited", inherited)
    with aligning(5, linger_s=600) as (fleet, trouble):
        trouble.crash(0)
        contributors(fleet)
    assert fleet.finals[1].manifest.untaught == untaught


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the gain does not cover what the dark cell could lose")
def test_two_cells_of_three_seal_a_moderate_gain_without_the_third():
    with aligning(12, cell_size=4) as (fleet, trouble):
        fleet.loss = lambda passes: 0.8
        heal = trouble.isolate(run_to_turn(fleet, 2))
        run_to(fleet, "finished", site=0)
        heal()
    manifest = fleet.finals[0].manifest
    assert manifest.corrections, manifest.cut_short
