"""A site's gradients are held to its peers', unless its loss explains their size."""

import math

import numpy as np
import pytest
import torch

from experiments.influence import unusual
from experiments.influence.faults import run_with
from skerry.learning.influence.readings import GossipGauge, PassGauge
from skerry.trainer.tree import flatten, unflatten
from tests.learning.test_accuracy import FOLDER

WEIGHTS = {"a.weight": torch.ones(4, 4), "a.bias": torch.ones(4), "b.weight": torch.ones(2, 4)}


class Site:
    """Its gradients are `sizes` times the usual ones, in its two layers."""

    def __init__(self, sizes=(1, 1), loss=1.0, first_loss=1.0, kind=GossipGauge, pretrained=False):
        self.gauge, self.sizes, self.loss = kind(WEIGHTS, pretrained), sizes, loss
        if kind is GossipGauge:
            self.gauge.note_loss(first_loss)

    def step(self):
        gradients = {name: each * self.sizes[name[0] == "b"] for name, each in WEIGHTS.items()}
        self.gauge.hold(gradients, self.loss)
        return [float(gradients[name][0, 0]) for name in ("a.weight", "b.weight")]


def gossip(sites, rounds=5):
    for _ in range(rounds):
        for site in sites:
            for _ in range(16):
                site.step()
        for site in sites:
            for number, peer in enumerate(sites):
                if peer is not site:
                    site.gauge.meet(number, peer.gauge.encode())
    return [number for number, site in enumerate(sites) if site.gauge.suspicion]


@pytest.mark.parametrize("peers", [2, 3, 9])
@pytest.mark.parametrize("factor", [16, 65536, 1 / 16, 1 / 65536])
def test_only_the_faulty_layer_of_the_faulty_site_is_brought_back(factor, peers):
    sites = [Site((factor, 1)), *(Site() for _ in range(peers))]
    assert gossip(sites) == [0]
    assert sites[0].step() == pytest.approx([1, 1], rel=0.02)
    assert all(site.step() == [1, 1] for site in sites[1:])
    assert "a.weight to a.bias" in sites[0].gauge.suspicion
    assert ("too large" if factor > 1 else "too small") in sites[0].gauge.suspicion


@pytest.mark.parametrize(
    ("size", "loss"), [(100, 100), (30, 900), (0.001, 0.001), (3, 1), (20, math.nan), (20, -1), (0, 1)]
)
def test_a_gradient_that_its_loss_explains_is_left_alone(size, loss):
    sites = [Site((size, size), loss), Site(), Site(), Site()]
    assert not gossip(sites)
    assert sites[0].step() == pytest.approx([size, size])


@pytest.mark.parametrize(("factor", "has_classes"), [(16, True), (256, False)])
def test_a_loss_that_was_out_of_scale_from_the_start_explains_nothing(factor, has_classes):
    sites = [Site((factor, factor), factor / 10, factor), *(Site(loss=0.1) for _ in range(3))]
    sites[0].gauge.has_classes = has_classes
    assert gossip(sites) == [0]
    assert sites[0].step() == pytest.approx([1, 1], rel=0.02)


@pytest.mark.parametrize(("size", "loss"), [(1 / 9, 0.8), (1 / 500, 0.1)])
def test_a_site_whose_easy_rows_have_reached_the_floor_of_its_loss_is_left_alone(size, loss):
    """Label smoothing and a penalty on the weights leave a loss that has next to no gradient."""
    sites = [Site((size, size), loss), Site(), Site(), Site()]
    assert not gossip(sites)
    assert sites[0].step() == pytest.approx([size, size])


@pytest.mark.parametrize(("loss", "first_loss"), [(1e-8, 1), (1e-8, 1e-7), (1e-8, math.nan), (math.nan, 1)])
def test_a_tiny_gradient_is_left_alone_if_the_fleets_loss_may_have_vanished(loss, first_loss):
    sites = [Site((1e-12, 1e-12), loss, first_loss), *(Site((1e-7, 1e-7), loss, first_loss) for _ in range(3))]
    assert not gossip(sites)
    assert sites[0].step() == pytest.approx([1e-12, 1e-12], abs=0, rel=1e-6)


def test_a_small_gradient_stays_corrected_once_the_model_has_learned_that_sites_rows():
    gossip(sites := [Site((1 / 256, 1), loss=2), Site(), Site(), Site()])
    sites[0].loss = 0.9
    assert gossip(sites) == [0] and sites[0].step()[0] > 0.9


BRANCH = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it reads like a layer whose gradient is faulty")


@pytest.mark.parametrize("other", [150, pytest.param(1, marks=BRANCH)])
def test_a_branch_that_a_sites_rows_hardly_reach_is_not_scaled_up(other):
    gossip(sites := [Site((1 / 150, other), loss=2), Site(), Site(), Site()])
    assert sites[0].step()[0] == pytest.approx(1 / 150)


def test_an_idle_site_under_an_absolute_error_is_no_suspect():
    """All 32 rows of its batch pull the same way, however small their error, while its peers' rows cancel."""
    assert not gossip([Site((32**0.5, 32**0.5), loss=0.1), Site(), Site(), Site()])


@pytest.mark.parametrize(("sizes", "loss"), [((11, 42), 0.7), ((3.8, 6.7), 1.2)])
def test_a_precise_site_under_a_likelihood_is_not_scaled(sizes, loss):
    """These are the sizes in `experiments/influence/precise.py`, late and early in its run."""
    assert not gossip(sites := [Site(sizes, loss), Site(), Site(), Site()])
    assert sites[0].step() == pytest.approx(sizes)


@pytest.mark.parametrize(("sizes", "loss"), [((16, 1), 0.1), ((16, 16), 1), ((256, 256), 0.1)])
def test_that_excuses_no_single_layer_and_no_large_factor(sizes, loss):
    assert gossip([Site(sizes, loss), Site(), Site(), Site()]) == [0]


def test_a_site_with_something_new_for_a_trained_model_is_left_alone():
    assert not gossip([Site((50, 50), 5, 5), *(Site(loss=0.05, first_loss=0.05) for _ in range(3))])


@pytest.mark.parametrize(
    ("size", "loss", "pretrained"), [(8, 64, False), (100, 100, False), (40, 50, True), (100, 400, True)]
)
def test_a_site_whose_errors_are_large_from_the_start_is_left_alone(size, loss, pretrained):
    assert not gossip([Site((size, size), loss, loss, pretrained=pretrained), Site(), Site(), Site()])


@pytest.mark.parametrize(("size", "loss", "first_loss", "named"), [(150, 50, 3000, []), (1e6, 1e6, 1e6, [0])])
def test_after_a_parent_only_a_vast_first_loss_is_in_other_units(size, loss, first_loss, named):
    """The first site is new, and the parent knows all the others well. The second counts watts for kilowatts."""
    sites = [Site((size, size), loss, first_loss, pretrained=True), *(Site(pretrained=True) for _ in range(3))]
    assert gossip(sites) == named


def test_of_two_sites_neither_is_blamed():
    assert not gossip([Site((256, 256)), Site()], rounds=20)


def test_a_fault_that_begins_or_ends_lets_no_huge_gradient_through():
    gossip(sites := [Site(), Site(), Site(), Site()])
    for size in (65536, 1, 1 / 65536, 1):
        sites[0].sizes = size, 1
        held = [sites[0].step()[0] for _ in range(100)]
        assert max(held[1:]) < 5 and held[-1] == pytest.approx(1, rel=0.02)


def test_a_restarted_site_goes_on_correcting():
    gossip(sites := [Site((256, 1)), Site(), Site()])
    again = Site((256, 1))
    again.gauge = GossipGauge(WEIGHTS)
    again.gauge.load_state_dict(unflatten(flatten(sites[0].gauge.state_dict())))
    assert again.step() == pytest.approx([1, 1], rel=0.02) and again.gauge.suspicion


@pytest.mark.parametrize("holds_own", [True, False])
def test_each_member_reads_the_others_from_one_sum(holds_own):
    sites = [Site((256 if number < 5 else 1, 1), kind=PassGauge) for number in range(96)]
    for _ in range(3):
        addends = [site.step() and site.gauge.addend() for site in sites]
        for site, own in zip(sites, addends, strict=True):
            site.gauge.take(np.sum(addends, 0) - own * (not holds_own), holds_own=holds_own)
    assert [number for number, site in enumerate(sites) if site.gauge.suspicion] == list(range(5))
    assert all(site.step()[0] < 1.3 for site in sites)


FLEET = {"task": str(FOLDER / "clusters.py"), "sites": "4", "seed": "1", "steps": "512", "gossip": "100"}
FLEET |= {"align.models": "100", "align.most_passes": "96"}
LOOP = {"own_loop": "true", "optimizer": "adamw", "rate": "0.003"}


@pytest.mark.parametrize(
    ("settings", "sound_score"),
    [
        ({}, 72.9),
        ({"fault": "hidden", "factor": "16"}, 72.9),
        ({"fault": "all", "factor": "0.0000153"}, 72.9),
        ({"fault": "hidden", "factor": "65536", "onset": "0.5"}, 72.9),
        ({"fault": "loss", "factor": "256", "onset": "0.5"}, 72.9),
        (LOOP | {"fault": "loss", "factor": "256"}, 71.4),
    ],
)
def test_one_faulty_site_of_four_costs_under_a_point_and_is_named(settings, sound_score):
    """The scores are those of the same fleets without a fault, and without any bound from peers."""
    figures, named = run_with(FLEET | settings)
    assert figures["balanced_accuracy"] > sound_score - 1
    assert {site for site, _ in named} == ({0} if "fault" in settings else set())


@pytest.mark.parametrize("settings", [{}, {"own_loop": "true", "optimizer": "sgd", "rate": "0.001"}])
def test_sound_sites_with_unusual_rows_are_neither_harmed_nor_named(settings):
    """Without any bound from peers, these fleets score 97.2 and 97.0."""
    fleet = {"task": unusual.__file__, "sites": "8", "gossip": "20", "align.models": "20", "align.most_passes": "64"}
    figures, named = run_with(FLEET | fleet | settings)
    assert figures["r2"] > 96.5 and not named


def test_a_site_whose_loss_has_been_rounded_to_nothing_is_left_alone():
    sites = [Site() for _ in range(4)]
    assert not gossip(sites)
    sites[0].sizes, sites[0].loss = (1e-6, 1e-6), 0.0
    assert not gossip(sites)
