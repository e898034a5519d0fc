import numpy as np
import pytest
import torch
from torch.utils.data import TensorDataset

from skerry.learning.align.class_mix import ClassMix, wants_adjustment
from skerry.learning.align.judge import Judge, Losses
from skerry.learning.align.sketch import Directions, RankScheduler
from skerry.learning.align.withheld import split_rows, withheld_rows


def adjusts(training, heldout):
    weights = training.sum(axis=1)
    evidence = [ClassMix(*counts).evidence(counts[0].sum()) for counts in zip(training, heldout, strict=True)]
    return wants_adjustment(np.average(evidence, axis=0, weights=weights), weights.sum())


@pytest.mark.parametrize("sites", [6, 16, 200])
def test_the_loss_is_adjusted_only_where_any_class_is_scored_at_any_site(sites):
    random = np.random.default_rng(sites)
    mixes = random.dirichlet(np.full(12, 0.1), sites)
    training = random.multinomial(1400, mixes)
    assert adjusts(training, random.multinomial(600, np.full(12, 1 / 12), sites))
    assert not adjusts(training, random.multinomial(600, mixes))
    assert not adjusts(training, random.multinomial(600, mixes.mean(axis=0), sites))


def test_sites_with_one_class_of_many_each_keep_the_plain_loss():
    random = np.random.default_rng(0)
    training = 500 * np.eye(30, dtype=np.int64)[random.integers(30, size=100)]
    assert not adjusts(training, random.multinomial(600, np.full(30, 1 / 30), 100))


def test_withheld_rows_are_few_and_apart_from_the_training_rows():
    data = TensorDataset(torch.arange(1000))
    training, withheld = ([int(row[0]) for row in part] for part in split_rows(data, site=3, sites=16, seed=1))
    assert len(withheld) == 40
    assert sorted(training + withheld) == list(range(1000))
    assert len(withheld_rows(16_000_000, site=0, sites=600, seed=1)[0]) == 32


def test_withheld_windows_share_no_reading_with_those_that_are_trained_on():
    withheld, untrained = withheld_rows(5000, site=0, sites=16, seed=1, window=30)
    trained = np.setdiff1d(np.arange(5000), untrained)
    assert len(withheld) >= 32 and len(trained) > 4500
    assert np.abs(trained[:, None] - withheld).min() == 30


def test_small_sites_withhold_their_share_by_chance():
    counts = [len(withheld_rows(5, site=site, sites=1000, seed=1)[0]) for site in range(1000)]
    assert max(counts) == 1
    assert 150 < sum(counts) < 250
    assert not any(len(withheld_rows(1, site=site, sites=1000, seed=1)[0]) for site in range(200))


def test_a_later_pass_wins_a_near_tie_but_the_loss_cannot_creep_up():
    judge, kept_loss = Judge(), 2.0
    for steps, loss in enumerate([2.0, 1.0, 1.03, 1.06, 1.09]):
        if judge.keeps(steps, Losses(1, loss, kept_loss - loss)):
            kept_loss = loss
    assert (judge.best_pass, judge.loss_before) == (2, 2.0)


@pytest.mark.parametrize(("training_loss", "is_kept"), [(0.9, True), (0.01, False)])
def test_a_small_gain_is_doubted_where_training_rows_are_known_by_heart(training_loss, is_kept):
    assert Judge().keeps(8, Losses(1, 0.95, 0.05, 1, training_loss)) == is_kept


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
    before = remainder.norm()
    for _ in range(3):
        sketch = directions.sketch(2)
        parts = sketch.project(remainder)
        left, right = sketch.factors(parts)
        remainder -= left.T @ right
        directions.follow(parts)
    assert remainder.norm() < before / 50
