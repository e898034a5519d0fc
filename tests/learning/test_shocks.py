"""How long the gradient of a batch with a far value may be."""

import pytest
import torch

from skerry.learning.shocks import Shocks


def clipped(shocks, length, *, is_far):
    (weight := torch.zeros(1)).grad, shocks.is_due = torch.tensor([float(length)]), is_far
    shocks.before_step([weight])
    return weight.grad.item()


def test_only_a_far_batch_is_clipped_and_no_number_of_them_raises_the_limit():
    shocks = Shocks(torch.nn.Identity())
    clipped(shocks, 1e9, is_far=True)
    assert clipped(shocks, 100, is_far=False) == 100
    (resumed := Shocks(torch.nn.Identity())).load_state_dict(shocks.state_dict())
    assert [clipped(resumed, 1e9, is_far=True) for _ in range(100)] == pytest.approx([800] * 100)
    assert clipped(resumed, 1e9, is_far=False) == 1e9


def test_a_large_loss_is_not_held_back_for_good_where_every_batch_has_a_far_value():
    shocks = Shocks(torch.nn.Identity())
    lengths = [clipped(shocks, 100, is_far=True) for _ in range(250)]
    assert lengths[0] == pytest.approx(1) and lengths[-1] == 100
