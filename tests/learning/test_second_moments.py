import copy

import numpy as np
import pytest
import torch
from torch import nn

from skerry.learning.coding import BadTurn
from skerry.learning.core import Core
from skerry.learning.gossip.mixer import Mixer
from skerry.learning.statistics.second_moments import SecondMoments
from tests.learning.fleet import plan_for, play_round

START = nn.Linear(8, 2, bias=False)


def after_gossip(*row_gradients):
    """Each site's Adam sees steady gradients of these sizes in its two rows. Returns each site's next step, by row."""
    models = [copy.deepcopy(START) for _ in row_gradients]
    optimizers = [torch.optim.AdamW(model.parameters(), 1e-3, weight_decay=0) for model in models]
    mixers = [Mixer(plan_for(START), 0, m, o, 100) for m, o in zip(models, optimizers, strict=True)]

    def step():
        before = torch.stack([model.weight.detach().clone() for model in models])
        for model, optimizer, sizes in zip(models, optimizers, row_gradients, strict=True):
            model.weight.grad = torch.tensor(sizes)[:, None].repeat(1, 8)
            optimizer.step()
        return (torch.stack([model.weight.detach() for model in models]) - before).mean(2).abs() / 1e-3

    for _ in range(50):
        step()
    play_round(mixers, 0)
    return step()


def test_a_row_that_matters_only_at_other_sites_takes_small_steps_here():
    (busy, idle), _ = after_gossip([1.0, 0.01], [1.0, 1.0]).tolist()
    assert busy == pytest.approx(1, rel=0.2)
    assert idle < 0.05


def test_one_site_s_huge_gradients_do_not_stall_its_peer():
    assert after_gossip([1.0, 1.0], [1e6, 1e6])[0].min() > 0.3


def stepped(model, build_optimizer=torch.optim.Adam):
    optimizer = build_optimizer(model.parameters(), 0.1)
    sum((weight * torch.rand_like(weight)).sum() for weight in model.parameters()).backward()
    optimizer.step()
    return SecondMoments(optimizer, Core(model))


def test_the_moments_keep_to_their_room_on_average():
    moments, random = stepped(nn.Sequential(nn.Embedding(4000, 4), nn.Linear(4, 8))), np.random.default_rng(0)
    assert 300 < np.mean([len(moments.encode(500, random)) for _ in range(400)]) < 650


def test_an_optimizer_without_second_moments_sends_and_takes_none():
    plain, random = stepped(nn.Linear(4, 4), torch.optim.SGD), np.random.default_rng(0)
    assert plain.encode(500, random) == b""
    plain.merge(stepped(nn.Linear(4, 4)).encode(500, random), 0.5)


def test_moments_that_are_cut_short_are_refused():
    moments = stepped(nn.Linear(4, 4))
    with pytest.raises(BadTurn):
        moments.merge(moments.encode(500, np.random.default_rng(0))[:-3], 0.5)
