import copy

import numpy as np
import pytest
import torch
from torch import nn

from skerry.formats.learning import DEFAULT_LEARNING, LearningSettings
from skerry.learning.core import Core
from skerry.learning.gossip.mixer import Mixer
from skerry.learning.recipe import Recipe
from skerry.learning.statistics.class_prior import ClassPrior
from skerry.tasks.contract import Contract
from tests.learning.fleet import mlp, plan_for, play_round
from tests.learning.test_core import wired

CENTRES = torch.randn(4, 20, generator=torch.Generator().manual_seed(1))


def rows(classes, count, generator=None):
    labels = torch.tensor(classes)[torch.randint(len(classes), (count,), generator=generator)]
    return 3 + CENTRES[labels] + torch.randn(count, 20, generator=generator), labels


def accuracy(model):
    features, labels = rows([0, 1, 2, 3], 1000)
    return float((model(features).argmax(1) == labels).float().mean())


def merged_model(build_optimizer, method, steps=240):
    """Each of four sites has only two of the four classes."""
    start = mlp(32)
    gossip = plan_for(start, rounds=steps // 4, method=method)
    classes, models = [[0, 1], [1, 2], [2, 3], [3, 0]], [copy.deepcopy(start) for _ in range(4)]
    counts = [500 * torch.tensor(each).bincount() for each in classes]
    recipes = [Recipe(m, c, build_optimizer, sites=4) for m, c in zip(models, counts, strict=True)]
    mixers = [Mixer(gossip, 0, m, r.optimizer, 1000, [r]) for m, r in zip(models, recipes, strict=True)]
    for step in range(steps):
        for recipe, mixer, each in zip(recipes, mixers, classes, strict=True):
            recipe.step(rows(each, 32), step / steps)
            mixer.after_step(step / steps)
        if step % 4 == 3:
            play_round(mixers, step // 4)
    start.load_state_dict({name: sum(m.state_dict()[name] for m in models) / 4 for name in start.state_dict()})
    return start, models


@pytest.mark.parametrize(
    "build_optimizer",
    [None, lambda p: torch.optim.AdamW(p, 3e-3), lambda p: torch.optim.SGD(p, 0.02, momentum=0.9)],
    ids=["default", "adamw", "momentum"],
)
def test_sites_learn_the_classes_that_they_never_see(build_optimizer):
    merged, models = merged_model(build_optimizer, "sketch")
    assert accuracy(merged) > 0.95
    assert min(map(accuracy, models)) > 0.9


def test_without_gossip_they_do_not():
    assert max(map(accuracy, merged_model(None, "none")[1])) < 0.6


@pytest.mark.parametrize("scale", [1e-6, 1, 1e6])
def test_the_default_optimizer_does_not_care_how_the_loss_is_scaled(scale):
    model = mlp(32)
    recipe = Recipe(model, None, loss=lambda m, batch: scale * nn.functional.cross_entropy(m(batch[0]), batch[1]))
    for step in range(200):
        recipe.step(rows([0, 1, 2, 3], 32), step / 200)
    assert accuracy(model) > 0.95


@pytest.mark.parametrize("build_optimizer", [None, torch.optim.AdamW])
def test_a_gradient_that_is_not_finite_changes_nothing(build_optimizer):
    model = mlp()
    recipe = Recipe(model, None, build_optimizer)
    features, labels = rows([0, 1], 8)
    recipe.step((features, labels), 0.0)
    before = copy.deepcopy(model.state_dict())
    recipe.step((features * float("inf"), labels), 0.1)
    assert all(torch.equal(value, before[name]) for name, value in model.state_dict().items())


@pytest.mark.parametrize("build_optimizer", [None, lambda p: torch.optim.SGD(p, 0.1)])
@pytest.mark.parametrize(
    ("model", "features", "labels"),
    [
        (nn.Conv2d(2, 3, 1), torch.ones(4, 2, 5, 6), torch.ones(4, 5, 6, dtype=torch.long)),
        (nn.Embedding(9, 3, sparse=True), torch.arange(8).view(2, 4), torch.ones(2, 4, dtype=torch.long)),
        (nn.Linear(3, 1), torch.ones(4, 3), torch.full((4,), 2.0)),
        (nn.Linear(3, 2).bfloat16(), torch.ones(4, 3).bfloat16(), torch.ones(4, dtype=torch.long)),
    ],
    ids=["pixels", "sparse tokens", "regression", "bfloat16"],
)
def test_the_default_loss_falls_for_each_form_of_output(model, features, labels, build_optimizer):
    counts = None if labels.is_floating_point() else torch.tensor([4, 4])
    contract = Contract(outputs=lambda result: result.movedim(1, -1) if result.ndim == 4 else result)
    recipe = Recipe(copy.deepcopy(model), counts, build_optimizer, contract=contract)
    losses = [recipe.step((features, labels), step / 100) for step in range(60)]
    assert losses[-1] < 0.9 * losses[0]


def pooled(counts, settings=DEFAULT_LEARNING):
    priors = [ClassPrior(torch.tensor(each), len(each), len(counts), settings) for each in counts]
    random = np.random.default_rng(0)
    for _ in range(40 * len(priors)):
        a, b = random.choice(priors, 2, replace=False)
        encoded = a.encode(1000, random), b.encode(1000, random)
        a.merge(encoded[1], 0.5)
        b.merge(encoded[0], 0.5)
    return priors


def test_an_imbalance_that_all_sites_share_stays_in_the_model():
    shift = pooled([[900, 100, 0], [900, 0, 100]] * 8, LearningSettings(imbalance_blend=0))[0].shift(torch.tensor([0]))[
        0
    ]
    assert float(shift[1] - shift[0]) == pytest.approx(np.log(2), abs=0.1)
    assert shift[2] < shift[0] - 4


def test_a_site_without_a_class_that_is_rare_everywhere_still_competes_with_it():
    shift = pooled([[900, 100, 0], [900, 0, 100]] * 8)[0].shift(torch.tensor([0]))[0]
    assert shift[0] - 2 < shift[2] < shift[0] < shift[1]


def test_the_default_loss_leaves_a_class_alone_that_the_site_lacks():
    model = nn.Linear(20, 4)
    recipe = Recipe(model, torch.tensor([500, 500]), sites=2)
    peer = Recipe(nn.Linear(20, 4), torch.tensor([250, 250, 750, 750]), sites=2)
    for each in recipe, peer:
        each.loss(rows([0, 1], 8))
    recipe.merge(peer.encode(1e4, np.random.default_rng(0)), 0.5)
    nn.init.zeros_(model.weight)
    recipe.loss(rows([0, 1], 64)).backward()
    assert model.bias.grad[2:].abs().max() < 0.02


@pytest.mark.parametrize(("fleet_rows", "decays"), [(10_000, True), (10_000_000, False)])
def test_a_classifier_s_weights_decay_only_in_a_fleet_with_few_rows(fleet_rows, decays):
    model = nn.Linear(20, 2)
    recipe, before = Recipe(model, torch.tensor([50, 50]), sites=fleet_rows // 100), model.weight.detach().norm()
    for step in range(300):
        recipe.step((torch.zeros(2, 20), torch.tensor([0, 1])), step / 1000)
    assert float(model.weight.detach().norm() / before) == pytest.approx(0.72 if decays else 1, abs=0.05)


def test_an_imbalance_that_chance_explains_is_taken_out():
    shift = pooled([[900, 50, 50], [50, 900, 50], [50, 50, 900], [900, 50, 50]])[0].shift(torch.tensor([0]))[0]
    assert float(shift[0] - shift[1]) == pytest.approx(np.log(900 / 50), abs=0.05)


def test_a_row_competes_with_the_classes_that_its_own_never_meets_and_with_no_others():
    """Classes 0 and 1 meet here, and 0 and 2 elsewhere. Class 3 keeps to itself."""
    site = pooled([[500, 500, 0, 0], [500, 0, 500, 0], [0, 0, 0, 1000], [0, 500, 500, 0]] * 2)[0]
    odds = site.shift(torch.tensor([0]))[0].softmax(0)
    assert odds[2] < 0.002
    assert odds[3] > 0.05


def test_a_prior_of_very_many_classes_tells_no_pairs_and_skips_ignored_labels():
    prior = ClassPrior(torch.ones(50_000), 50_000, 4, DEFAULT_LEARNING)
    assert len(prior.encode(1e9, np.random.default_rng(0))) < 5 * 50_000
    assert prior.shift(torch.tensor([7, -100])).isfinite().all()


def test_rows_of_an_embedding_that_nobody_uses_fade():
    table = nn.Embedding(3, 8)
    recipe, unused = Recipe(table, None), table.weight[2].detach().clone()
    for step in range(400):
        recipe.step((torch.tensor([0, 1]), torch.tensor([0, 1])), step / 800)
    assert table.weight[2].norm() < 0.7 * unused.norm()


def test_a_pretrained_model_keeps_its_unused_rows_and_what_lies_outside_the_core():
    model = nn.Sequential(nn.Embedding(3, 8), nn.Linear(8, 200), nn.BatchNorm1d(200), nn.Linear(200, 2))
    start, recipe = copy.deepcopy(model), Recipe(model, None, pretrained=True)
    Core(wired(model), 1).confine(recipe.optimizer)
    for step in range(20):
        recipe.step((torch.tensor([0, 1]), torch.tensor([0, 1])), step / 800)
    for layer in 0, 1:
        assert model[layer].weight[-1].equal(start[layer].weight[-1])
        assert not model[layer].weight[0].equal(start[layer].weight[0])
