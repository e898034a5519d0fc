"""What no site's training moves stays as it began, and what any site's training moves is shared."""

import copy

import numpy as np
import pytest
import torch
from torch import nn
from torch.optim.optimizer import register_optimizer_step_pre_hook

from skerry.formats.whole import WholeSettings
from skerry.learning.resting import RestingInPasses, Unmoved
from skerry.passes.whole.replica import Replica
from skerry.tasks.model import state_of
from tests.learning.fleet import Site, plan_for, play_round


def tagger(tied=False):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Embedding(32, 32, padding_idx=3), nn.Linear(32, 32), nn.Tanh(), nn.Linear(32, 32))
    model[3].weight = model[0].weight if tied else model[3].weight
    model.unused = nn.Parameter(torch.tensor(0.3))
    return model


def step(model, layers, seed, rate=0.5):
    codes = torch.randint(32, (64,), generator=torch.Generator().manual_seed(seed))
    model.zero_grad()
    nn.functional.cross_entropy(model(codes), (codes + 1) % 32).backward()
    torch.optim.SGD({weight: 0 for layer in layers for weight in model[layer].parameters()}.keys(), rate).step()


def gossiped(start, layers_by_site):
    sites = [Site(start, plan_for(start), site=index) for index in range(len(layers_by_site))]
    for round in range(60):
        for index, (site, layers) in enumerate(zip(sites, layers_by_site, strict=True)):
            step(site.model, layers, 100 * index + round)
            site.mixer.after_step(round / 100)
        play_round([site.mixer for site in sites], round)
    return [site.model for site in sites]


def assert_rested(model, start):
    assert not model[0].weight[3].any() and model.unused == start.unused
    assert model[1].weight.equal(start[1].weight) and model[1].bias.equal(start[1].bias)
    assert not model[0].weight[4].equal(start[0].weight[4])


def test_gossip_moves_no_padding_and_no_layer_that_all_sites_hold_still():
    for model in gossiped(start := tagger(), [(0, 3), (0, 3)]):
        assert_rested(model, start)


def test_gossip_shares_a_layer_and_a_tied_padding_row_that_only_one_site_trains():
    trained, idle = gossiped(start := tagger(tied=True), [(0, 1, 3), (1,)])
    for of in (lambda model: model[3].bias, lambda model: model[0].weight[3]):
        assert (of(idle) - of(trained)).norm() < 0.3 * (of(start) - of(trained)).norm()


@pytest.mark.parametrize("has_trained", [True, False])
def test_whole_passes_leave_what_an_average_that_has_trained_left(has_trained):
    model = copy.deepcopy(start := tagger())
    if has_trained:
        step(model, (0, 3), 0)
    replica, sums = Replica(model, WholeSettings(), None, RestingInPasses(model, state_of(model), state_of(start))), {}
    replica.load((block, block.base + np.float32(0.1)) for block in replica.blocks)
    model(torch.arange(8)).sum().backward()
    assert replica.add_gradient(sums, 8) and ("1.weight" in sums) != has_trained
    if has_trained:
        assert_rested(model, start)
    else:
        assert not model[1].weight.equal(start[1].weight)


@pytest.mark.parametrize("layers", [(0, 1, 3), (0, 3)])
@pytest.mark.parametrize(("steps", "rate"), [(1, 0.5), (2, 0.5), (3, 1e-6)])
def test_the_passes_train_the_layers_under_a_head_that_began_at_zero(steps, rate, layers):
    nn.init.zeros_((start := tagger())[3].weight)
    unmoved = Unmoved(model := copy.deepcopy(start))
    with register_optimizer_step_pre_hook(lambda optimizer, *_: unmoved.before_step(optimizer)):
        for seed in range(steps):
            step(model, layers, seed, rate)
            unmoved.end_update()
    resting = RestingInPasses(model, state_of(model), state_of(start), ["", unmoved.encode()])
    replica, sums = Replica(model, WholeSettings(), None, resting), {}
    model(torch.arange(8)).square().sum().backward()
    assert replica.add_gradient(sums, 8) and ("1.weight" in sums) == (1 in layers)
    assert bool(unmoved.encode()) == (steps != 2)


def test_a_gradient_that_a_hook_keeps_at_zero_is_not_taken_for_one_that_waits():
    nn.init.zeros_((model := tagger())[3].weight)
    model[1].weight.register_hook(torch.zeros_like)
    unmoved = Unmoved(model)
    with register_optimizer_step_pre_hook(lambda optimizer, *_: unmoved.before_step(optimizer)):
        for seed in range(2):
            step(model, (0, 1, 3), seed)
            unmoved.end_update()
    assert not unmoved.encode()
