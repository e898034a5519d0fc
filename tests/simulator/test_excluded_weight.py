"""A site that is lost before the cutoff is not in the average, but gossip has put what it knows there."""

import pytest

from simulator.orders import give_order
from simulator.stand_ins import StandInLearner
from skerry.daemon.learner import weights_in
from skerry.merge.learner import NothingToContribute
from skerry.merge.seal.proposer import UNCOVERED
from tests.simulator.telling import contributors, run_to
from tests.simulator.turns import aligning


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
    async def peers_met(self):
        return met if self._site == 3 else {}

    async def freeze(self, freeze=StandInLearner.freeze):
        if self._site == 0:
            raise NothingToContribute("its disk failed")
        return await freeze(self)

    monkeypatch.setattr(StandInLearner, "peers_met", peers_met)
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
    async def peers_met(self):
        return {0: 500 * met_share**2}

    monkeypatch.setattr(StandInLearner, "peers_met", peers_met)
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
    async def parent_weights(self):
        return before

    monkeypatch.setattr(StandInLearner, "parent_weights", parent_weights)
    with aligning(5, linger_s=600) as (fleet, trouble):
        fleet.loss = lambda passes: 0.7
        trouble.crash(0)
        assert 0 not in contributors(fleet)
        manifest = fleet.finals[0].manifest
        assert (bool(manifest.corrections), manifest.cut_short == UNCOVERED) == (ships, not ships)


NO_TRACE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the manifest does not say who had gossiped")


@pytest.mark.parametrize(
    ("met", "loss"), [({}, 0.7), ({}, 1.1), ({0: 500}, 0.7), pytest.param({0: 500}, 1.1, marks=NO_TRACE)]
)
def test_the_next_run_counts_an_unreachable_site_only_if_it_had_gossiped(monkeypatch, met, loss):
    async def peers_met(self):
        return met

    monkeypatch.setattr(StandInLearner, "peers_met", peers_met)
    with aligning(5, linger_s=600) as (fleet, trouble):
        fleet.loss = lambda passes: loss
        trouble.crash(0)
        contributors(fleet)
    assert ("site-0" in weights_in(fleet.finals[0].manifest)) == bool(met)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it counts by its share of the planned training")
def test_after_an_outage_until_the_cutoff_an_excluded_site_counts_by_the_training_that_took_place(monkeypatch):
    async def peers_met(self):
        return dict.fromkeys(range(5), 500 * 0.05**2)

    monkeypatch.setattr(StandInLearner, "peers_met", peers_met)
    with aligning(5, linger_s=600) as (fleet, trouble):
        fleet.loss = lambda passes: 0.7
        trouble.crash(0)
        contributors(fleet)
    assert fleet.finals[0].manifest.cut_short == UNCOVERED
