import numpy as np
import pytest
import torch

from skerry.formats.align import AlignSettings
from skerry.passes.sketched.judge import Judge, Losses
from skerry.passes.sketched.sketch import Directions, RankScheduler
from skerry.passes.sketched.whitening import Side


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


def test_a_sample_can_reject_passes_but_does_not_lift_their_limits():
    judge = Judge()
    assert not judge.keeps(8, Losses(has_withheld=1, withheld=3.0, best=-2.5))
    assert judge.is_blind
    judge.measure(Losses(has_withheld=1, withheld=0.4, best=0.1, has_training=1, training=0.3))
    assert not judge.is_blind
