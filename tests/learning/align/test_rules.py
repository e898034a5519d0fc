import numpy as np
import pytest
import torch

from skerry.formats.align import AlignSettings
from skerry.learning.align.judge import Judge, Losses
from skerry.learning.align.sketch import Directions, RankScheduler
from skerry.learning.align.whitening import Side
from skerry.whole.class_mix import ClassMix, wants_adjustment


def adjusts(training, heldout):
    weights = training.sum(axis=1)
    fleet = training.sum(axis=0) / weights.sum()
    evidence = [ClassMix(*counts, fleet).evidence(counts[0].sum()) for counts in zip(training, heldout, strict=True)]
    return wants_adjustment(np.average(evidence, axis=0, weights=weights), weights.sum())


@pytest.mark.parametrize("sites", [6, 16, 200])
def test_the_loss_is_adjusted_only_where_any_class_is_scored_at_any_site(sites):
    random = np.random.default_rng(sites)
    mixes = random.dirichlet(np.full(12, 0.1), sites)
    training = random.multinomial(1400, mixes)
    assert adjusts(training, random.multinomial(600, np.full(12, 1 / 12), sites))
    assert not adjusts(training, random.multinomial(600, mixes))
    assert not adjusts(training, random.multinomial(600, mixes.mean(axis=0), sites))


@pytest.mark.parametrize("heldout", [[1, 0, 0, 0], [0.97, 0.01, 0.01, 0.01], [0, 1 / 3, 1 / 3, 1 / 3]])
def test_held_out_rows_of_a_quiet_spell_or_of_a_breakdown_do_not_adjust_the_loss(heldout):
    random = np.random.default_rng(0)
    assert not adjusts(random.multinomial(8000, [0.7, 0.1, 0.1, 0.1], 4), random.multinomial(500, heldout, 4))


@pytest.mark.parametrize("heldout", [[0.75, 0.25, 0], [0.76, 0.12, 0.12]], ids=["an icy week", "old faults"])
def test_held_out_rows_with_more_faults_do_not_adjust_the_loss(heldout):
    random = np.random.default_rng(0)
    assert not adjusts(random.multinomial(8000, [0.94, 0.02, 0.04], 4), random.multinomial(2000, heldout, 4))


def test_an_adjusted_loss_owes_nothing_to_the_held_out_mix():
    own, fleet = np.array([900, 100, 0]), np.array([0.94, 0.03, 0.03])
    assert np.array_equal(*(ClassMix(own, np.array(each), fleet).shift(3) for each in ([50, 50, 0], [34, 33, 33])))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no setting says that any class may occur at any site")
def test_held_out_rows_do_not_decide_whether_a_sites_own_mix_is_taken_out():
    random = np.random.default_rng(0)
    training = random.multinomial(1400, random.dirichlet(np.full(12, 0.1), 16))
    assert adjusts(training, random.multinomial(600, np.full(12, 1 / 12), 16)) == adjusts(training, training)


def test_sites_with_one_class_of_many_each_keep_the_plain_loss():
    random = np.random.default_rng(0)
    training = 500 * np.eye(30, dtype=np.int64)[random.integers(30, size=100)]
    assert not adjusts(training, random.multinomial(600, np.full(30, 1 / 30), 100))


def test_a_later_pass_wins_a_near_tie_but_the_loss_cannot_creep_up():
    judge, kept_loss = Judge(), 2.0
    for steps, loss in enumerate([2.0, 1.0, 1.03, 1.06, 1.09]):
        if judge.keeps(steps, Losses(has_withheld=1, withheld=loss, best=kept_loss - loss)):
            kept_loss = loss
    assert (judge.best_pass, judge.loss_in) == (2, 2.0)


@pytest.mark.parametrize(("lacks_a_site", "training_loss", "is_kept"), [(0, 0.01, 1), (1, 0.75, 1), (1, 0.01, 0)])
def test_a_small_gain_is_doubted_where_forgetting_a_lost_site_could_explain_it(lacks_a_site, training_loss, is_kept):
    judge, losses = Judge(), Losses(1, training_loss, 1, withheld=0.8, best=0.2)
    judge.measure(losses)
    assert judge.keeps(8, losses, lacks_a_site=lacks_a_site) == is_kept


def test_ranks_follow_worths_and_fill_each_pass():
    shapes = [(100, 100), (100, 100), (1000, 50), (30, 1)]
    scheduler = RankScheduler(shapes, 2000)
    ranks = np.array([scheduler.ranks([4, 1, 0.25, 100]) for _ in range(400)])
    values = ranks @ [200, 200, 1050, 30]
    assert values.min() > 1800 and values.max() <= 2000
    assert ranks.mean(axis=0) / ranks[:, 1].mean() == pytest.approx([4, 1, 0.25, 1 / ranks[:, 1].mean()], rel=0.1)


def test_sketches_soon_find_a_gradient_of_low_rank():
    torch.manual_seed(0)
    remainder, directions = torch.randn(200, 2) @ torch.randn(2, 300), Directions((200, 300), 0, torch.device("cpu"))
    sides = [Side(length, 0, AlignSettings(), torch.Generator(), remainder) for length in remainder.shape]
    before = remainder.norm()
    for _ in range(3):
        sketch = directions.sketch(2)
        parts = sketch.project(remainder, *sides)
        left, right = sketch.factors(parts)
        remainder -= left.T @ right
        directions.follow(parts)
    assert remainder.norm() < before / 50
