"""A site that is lost before the cutoff is not in the average, but gossip has put what it knows there."""

import pytest

from simulator.orders import give_order
from simulator.stand_ins import StandInLearner, weight_of
from skerry.daemon.learner import weights_in
from skerry.formats.plan import SitePlan
from skerry.formats.traces import Meeting
from skerry.merge.learner import Gossiped, NothingToContribute
from skerry.merge.seal.verdict import UNCOVERED
from tests.simulator.telling import contributors, run_to
from tests.simulator.turns import aligning


def met_at(age, rows):
    return {site: Meeting(each, age) for site, each in rows.items()}


@pytest.mark.parametrize(
    ("sites", "met", "is_away", "ships"),
    [
        (6, {0: 5000}, True, False),
        (6, {0: 5000}, False, True),  # it has no contribution, but takes part in the passes
        (6, {0: 5, 1: 5000}, True, True),
        (20, {0: 250}, True, True),
        (6, {0: 5, 6: 5000}, True, False),  # the latter is a site that a salvage has left out
    ],
)
def test_the_gain_must_cover_an_excluded_site_that_has_shaped_the_average(monkeypatch, sites, met, is_away, ships):
    async def gossiped(self, share):
        return Gossiped(met_at(1, met) if self._site == 3 else {}, 1)

    async def freeze(self, freeze=StandInLearner.freeze):
        if self._site == 0:
            raise NothingToContribute("its disk failed")
        return await freeze(self)

    monkeypatch.setattr(StandInLearner, "gossiped", gossiped)
    monkeypatch.setattr(StandInLearner, "freeze", freeze)
    with aligning(sites, cell_size=sites) as (fleet, trouble):
        fleet.loss = lambda passes: 0.7
        trouble.harmed.add(0)
        fleet.run_for(fleet.plan.cutoff_s / 2)
        heal = trouble.isolate([0]) if is_away else lambda: None
        run_to(fleet, "finished", site=5)
        heal()
        assert 0 not in contributors(fleet)
        manifest = fleet.finals[5].manifest
        assert (bool(manifest.corrections), manifest.cut_short == UNCOVERED) == (ships, not ships)


@pytest.mark.parametrize(("met_share", "ships"), [(0.19, False), (0.01, True)])
def test_after_an_early_finish_an_excluded_site_counts_by_the_training_that_took_place(monkeypatch, met_share, ships):
    async def gossiped(self, share):
        return Gossiped(met_at(met_share, {0: 500}), share)

    monkeypatch.setattr(StandInLearner, "gossiped", gossiped)
    with aligning(5, linger_s=600) as (fleet, trouble):
        fleet.loss = lambda passes: 0.7
        trouble.crash(0)
        give_order(fleet, 1, 0.2 * fleet.plan.cutoff_s)
        assert 0 not in contributors(fleet)
        manifest = fleet.finals[0].manifest
        assert (bool(manifest.corrections), manifest.cut_short == UNCOVERED) == (ships, not ships)


@pytest.mark.parametrize(
    ("before", "ships"),
    [({0: 9, 1: 9, 2: 9}, False), ({0: 900, 1: 10**6}, True), ({1: 9}, True), ({1: 9, 5: 9}, False)],
)
def test_a_site_that_is_down_for_a_whole_run_counts_with_its_share_of_the_parent(monkeypatch, before, ships):
    async def inherited(self):
        return before

    monkeypatch.setattr(StandInLearner, "inherited", inherited)
    with aligning(5, linger_s=600) as (fleet, trouble):
        fleet.loss = lambda passes: 0.7
        trouble.crash(0)
        assert 0 not in contributors(fleet)
        manifest = fleet.finals[0].manifest
        assert (bool(manifest.corrections), manifest.cut_short == UNCOVERED) == (ships, not ships)


@pytest.mark.parametrize(("met", "loss"), [({}, 0.7), ({}, 1.1), ({0: 500}, 0.7), ({0: 500}, 1.1)])
def test_the_next_run_counts_an_unreachable_site_only_if_it_had_gossiped(monkeypatch, met, loss):
    async def gossiped(self, share):
        return Gossiped(met_at(1, met), 1)

    monkeypatch.setattr(StandInLearner, "gossiped", gossiped)
    with aligning(5, linger_s=600) as (fleet, trouble):
        fleet.loss = lambda passes: loss
        trouble.crash(0)
        contributors(fleet)
    assert ("site-0" in weights_in(fleet.finals[0].manifest)) == bool(met)


def sealed_without_site_0(monkeypatch, gossiped=lambda site: Gossiped(), inherited=None, loss=0.7, **setting):
    async def gossip(self, share):
        return gossiped(self._site)

    async def inherit(self):
        return inherited or {}

    monkeypatch.setattr(StandInLearner, "gossiped", gossip)
    monkeypatch.setattr(StandInLearner, "inherited", inherit)
    with aligning(5, linger_s=600, **setting) as (fleet, trouble):
        fleet.loss = lambda passes: loss
        trouble.crash(0)
        contributors(fleet)
    return fleet.finals[0].manifest


@pytest.mark.parametrize(
    ("met", "ages", "weight", "loss"),
    [
        pytest.param(0.05, [0.05] * 4, 500, 0.7, id="all stopped"),
        pytest.param(0.05, [0.1] * 4, 125, 0.9, id="the others were back for the end"),
        pytest.param(0.05, [0.05, 0.05, 0.05, 0.55], 500, 0.7, id="one went on alone"),
        pytest.param(1, [0.05, 0.05, 0.05, 1], 500, 0.7, id="it went on with one"),
    ],
)
def test_after_an_outage_until_the_cutoff_an_excluded_site_counts_by_the_training_that_took_place(
    monkeypatch, met, ages, weight, loss
):
    def gossiped(site):
        age = ages[(site or 1) - 1]
        return Gossiped(met_at(min(met, age), dict.fromkeys(range(5), 500)), age)

    manifest = sealed_without_site_0(monkeypatch, gossiped, loss=loss)
    assert (manifest.cut_short, manifest.absent) == (UNCOVERED, {"site-0": weight})


def test_a_site_that_left_early_costs_no_gain_although_a_judge_stopped_with_it(monkeypatch):
    manifest = sealed_without_site_0(monkeypatch, lambda site: Gossiped(met_at(0.2, {5: 500}), 0.2 if site == 1 else 1))
    assert manifest.corrections


@pytest.mark.parametrize("loss", [0.7, 1.1])
def test_the_next_run_guards_a_site_that_a_salvage_went_without(monkeypatch, loss):
    gone = {5: SitePlan("north", "", 1, 1, 1), 6: SitePlan("never ran", "", 1, 1, 1)}
    gossiped = Gossiped(met_at(1, {5: 500}), 1, gone)
    weights = weights_in(sealed_without_site_0(monkeypatch, lambda site: gossiped, loss=loss))
    assert weights["north"] == 500 and not weights.keys() & {"never ran", "site-0"}


def test_the_next_run_guards_a_site_that_gossiped_in_a_run_that_did_not_align(monkeypatch):
    manifest = sealed_without_site_0(monkeypatch, lambda site: Gossiped(met_at(1, {0: 500}), 1), passes=0)
    assert "site-0" in weights_in(manifest)


def test_a_site_that_only_gossiped_in_a_run_that_did_not_align_is_named_as_unjudged_in_the_next(monkeypatch):
    last = sealed_without_site_0(monkeypatch, lambda site: Gossiped(met_at(1, {0: 500}), 1), passes=0)
    assert "site-0" not in weights_in(sealed_without_site_0(monkeypatch, passes=0)), "unlike one that never ran"
    manifest = sealed_without_site_0(
        monkeypatch, inherited={int(name[5:]): each for name, each in weights_in(last).items()}
    )
    assert manifest.cut_short == UNCOVERED and manifest.scorecard.unjudged.sites == ("site-0",)


def test_a_salvage_that_goes_without_a_fifth_of_the_weight_says_so_although_its_gain_ships(monkeypatch):
    async def gossiped(self, share):
        gone = {site: SitePlan(f"gone-{site}", "", 1, 1, 1) for site in (5, 6)}
        return Gossiped(met_at(1, dict.fromkeys(gone, sum(map(weight_of, range(1, 5))) // 8)), 1, gone)

    monkeypatch.setattr(StandInLearner, "gossiped", gossiped)
    with aligning(5, linger_s=600) as (fleet, trouble):
        fleet.loss = lambda passes: 0.3
        trouble.crash(0)  # so that the sites look up whom they have met, as a salvage's always do
        contributors(fleet)
    manifest = fleet.finals[1].manifest
    assert manifest.corrections and manifest.unheard.share == pytest.approx(0.2, abs=0.01)


def test_the_next_run_guards_a_site_that_is_down_until_it_is_retired(monkeypatch):
    weights = dict.fromkeys(range(1, 5), 100)
    down = sealed_without_site_0(monkeypatch, inherited=weights | {0: 100})
    assert down.cut_short == UNCOVERED and down.scorecard.unjudged.sites == ("site-0",)
    assert sealed_without_site_0(monkeypatch, inherited=weights).corrections


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a retired site does not count")
def test_the_next_run_guards_a_retired_site_that_had_no_class_of_its_own(monkeypatch):
    """It guards the same share of the parent if the site is only down."""
    weights = dict.fromkeys(range(1, 5), 100)
    assert not sealed_without_site_0(monkeypatch, inherited=weights).corrections


@pytest.mark.parametrize(("before", "is_handed_on"), [({0: 9, 1: 9}, True), ({0: 1, 1: 50}, False)])
def test_a_share_of_the_parent_is_handed_on_until_a_gain_has_outweighed_it(monkeypatch, before, is_handed_on):
    manifest = sealed_without_site_0(monkeypatch, inherited=before)
    assert ("site-0" in weights_in(manifest), not manifest.corrections) == (is_handed_on, is_handed_on)
