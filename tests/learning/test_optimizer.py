"""Each transform of the default optimizer, and the recipe's schedule, by what it does to the weights."""

import copy

import numpy as np
import pytest
import torch
from torch import nn

from skerry.formats.learning import LearningSettings
from skerry.learning.optimizer import FleetSGD
from skerry.learning.recipe import Recipe


def moves(model, gradients, optimizer=None, weight=None, progress=0.99):
    """What each step does to one weight, given its gradients. By default the run is too far on for weight decay."""
    optimizer, weight, found = optimizer or FleetSGD(model), model.weight if weight is None else weight, []
    for gradient in gradients:
        before, weight.grad = weight.detach().clone(), gradient.expand_as(weight).clone()
        optimizer.step_if_finite(progress)
        found.append(weight.detach() - before)
    return torch.stack(found)


def linear(spread=1.0):
    model = nn.Linear(8, 8, bias=False)
    nn.init.constant_(model.weight, spread)
    return model


def steady(steps, size=1.0):
    return torch.full((steps, 1), size)


def test_the_direction_in_which_peers_gradients_are_largest_is_damped_and_a_site_s_own_is_not():
    (site, peer), random = (linear(), linear()), np.random.default_rng(0)
    ours, theirs = FleetSGD(site), FleetSGD(peer)
    for _ in range(10):
        moves(site, torch.eye(8)[[0] * 4], ours)
        moves(peer, torch.eye(8)[[1] * 4], theirs)
        ours.encode(1e4, random)
        ours.merge(theirs.encode(1e4, random), 0.5)
    own, peers, neither = moves(site, steady(60), ours)[-1, 0, :3].abs().tolist()
    assert peers < 0.1 * neither
    assert own == pytest.approx(neither, rel=0.05)


def test_a_site_with_smaller_gradients_than_the_fleet_s_takes_smaller_steps():
    settings = LearningSettings(damped_directions=0)
    (site, peer), random = (linear(), linear()), np.random.default_rng(0)
    ours, theirs = FleetSGD(site, settings=settings), FleetSGD(peer, settings=settings)
    alone = moves(site, steady(400, 0.01), ours)[-1].norm()
    moves(peer, steady(400), theirs)
    ours.merge(theirs.encode(1e4, random), 0.5)
    assert moves(site, steady(30, 0.01), ours)[-1].norm() < 0.05 * alone


def test_one_huge_gradient_moves_the_weights_by_a_few_steps_at_most():
    usual = moves(linear(), steady(200))
    shocked = moves(linear(), torch.cat([steady(150), steady(1, 1e4), steady(49)]))
    assert shocked.abs().max() < 4 * usual.abs().max()


def test_momentum_cancels_gradients_that_swing():
    swinging = moves(linear(), steady(100) * torch.tensor([[1], [-1]]).repeat(50, 1))
    assert swinging[-1].norm() < 0.2 * moves(linear(), steady(100))[-1].norm()


def test_a_step_is_in_proportion_to_the_initial_weights():
    small, large = (float(moves(linear(spread), steady(50))[-1].norm()) for spread in (1.0, 10.0))
    assert large == pytest.approx(10 * small, rel=1e-3)


def test_a_bias_moves_but_far_less_than_a_weight():
    model = nn.Linear(8, 8)
    bias, weight = (moves(model, steady(50), weight=each)[-1].abs().mean() for each in (model.bias, model.weight))
    assert 0.02 * weight < bias < 0.5 * weight


def test_a_table_takes_shorter_steps_than_a_matrix():
    table = nn.Embedding.from_pretrained(torch.ones(8, 8), freeze=False)
    assert moves(table, steady(50))[-1].norm() < 0.5 * moves(linear(), steady(50))[-1].norm()


def normalised():
    return nn.Sequential(linear(), nn.BatchNorm1d(8))


def test_a_layer_before_a_norm_takes_longer_steps():
    model = normalised()
    assert moves(model, steady(50), weight=model[0].weight)[-1].norm() > 1.5 * moves(linear(), steady(50))[-1].norm()


@pytest.mark.parametrize("build", [normalised, lambda: nn.Embedding(8, 8)], ids=["normalised", "table"])
def test_weights_decay_early_in_a_run_and_not_late(build):
    model = build()
    weight = next(model.parameters())
    before = weight.detach().clone()
    moves(model, steady(100, 0.0), weight=weight, progress=0.8)
    assert weight.equal(before)
    moves(model, steady(100, 0.0), weight=weight, progress=0.1)
    assert weight.norm() < 0.9 * before.norm()


def test_an_ordinary_matrix_does_not_decay():
    assert not moves(linear(), steady(100, 0.0), progress=0.1).any()


def test_a_restored_optimizer_goes_on_exactly_as_the_original():
    model, gradients = linear(), torch.randn(40, 8, 8, generator=torch.Generator().manual_seed(0))
    optimizer = FleetSGD(model)
    for part in gradients[:20].split(5):
        moves(model, part, optimizer)
        optimizer.merge(optimizer.encode(1e4, np.random.default_rng(0)), 0.5)
    restored = FleetSGD(twin := linear())
    twin.load_state_dict(model.state_dict())
    restored.load_state_dict(copy.deepcopy(optimizer.state_dict()))
    assert moves(twin, gradients[20:], restored).equal(moves(model, gradients[20:], optimizer))


def recipe_moves(gradients):
    """The lengths of the steps that the recipe makes of plain SGD's, over a whole run."""
    model = nn.Linear(1, 1, bias=False).double()
    recipe, found = Recipe(model, None, lambda p: torch.optim.SGD(p, 1.0), lambda m, g: g * m.weight.sum()), []
    for step, gradient in enumerate(gradients):
        before = model.weight.item()
        recipe.step(gradient, step / len(gradients))
        found.append(before - model.weight.item())
    return found


def test_the_rate_rises_at_the_start_and_falls_to_nothing_at_the_end():
    lengths = recipe_moves([1.0] * 400)
    assert lengths[0] < 0.1
    assert lengths[200] == pytest.approx(1)
    assert lengths[-1] < 0.02


def test_a_huge_gradient_is_clipped_for_a_task_s_own_optimizer():
    assert 2 < recipe_moves([1.0] * 200 + [1e4] + [1.0] * 199)[200] < 10
