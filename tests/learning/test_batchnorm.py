import copy

import numpy as np
import pytest
import torch
from msgspec import msgpack
from torch import nn

from skerry.learning.coding import BadTurn
from skerry.learning.gossip.mixer import Mixer
from skerry.learning.recipe import Recipe
from skerry.learning.statistics.batchnorm import FleetNorms
from skerry.trainer.tree import flatten, unflatten
from tests.learning.fleet import plan_for, play_round

CENTRES = 2 * torch.randn(4, 4, 6, generator=torch.Generator().manual_seed(1))


@pytest.fixture(autouse=True)
def seeded():
    torch.manual_seed(0)


def by_layer(norms, room_bytes=1e6, random=None):
    return msgpack.decode(norms.encode(room_bytes, random or np.random.default_rng(0)))


def build():
    convolution = [nn.Conv1d(4, 8, 3, padding=1, groups=2), nn.BatchNorm1d(8), nn.ReLU(inplace=True), nn.Flatten()]
    return nn.Sequential(*convolution, nn.Linear(48, 16), nn.BatchNorm1d(16), nn.ReLU(), nn.Linear(16, 4))


def rows(label, count=32):
    return 3 + CENTRES[label] + torch.randn(count, 4, 6), torch.full((count,), label)


def everyone(count):
    return map(torch.cat, zip(*(rows(label, count) for label in range(4)), strict=True))


def gradient(model, features, labels):
    model.zero_grad()
    nn.functional.cross_entropy(model(features), labels).backward()
    return torch.cat([p.grad.flatten() for p in model.parameters()])


def settled(steps=5):
    model = build()
    norms = FleetNorms(model)
    for _ in range(steps):
        gradient(model, *everyone(8))
    return model, norms


def test_the_gradients_of_sites_with_one_class_each_add_up_to_that_of_one_pooled_batch():
    plain = build()
    models = [copy.deepcopy(plain) for _ in range(4)]
    sites, random = [FleetNorms(model) for model in models], np.random.default_rng(0)
    for step in range(300):
        ours = sum(gradient(model, *rows(label, 256)) for label, model in enumerate(models)) / 4
        for a, b in ((0, 1), (2, 3)) if step % 2 else ((0, 2), (1, 3)):
            encoded = sites[a].encode(1e6, random), sites[b].encode(1e6, random)
            sites[a].merge(encoded[1], 0.5)
            sites[b].merge(encoded[0], 0.5)
    pooled = gradient(plain, *everyone(4096))
    by_own_batches = sum(gradient(plain, *rows(label, 256)) for label in range(4)) / 4
    assert (ours - pooled).norm() < 0.2 * pooled.norm()
    assert (by_own_batches - pooled).norm() > 0.8 * pooled.norm()


@pytest.mark.parametrize("build_optimizer", [None, lambda p: torch.optim.AdamW(p, 3e-3)], ids=["default", "adamw"])
def test_sites_with_one_class_each_merge_into_a_working_plain_model(build_optimizer):
    plain, steps = build(), 240
    gossip, models = plan_for(plain, rounds=steps // 2, round_bytes=8000), [copy.deepcopy(plain) for _ in range(4)]
    recipes = [Recipe(m, 500 * torch.eye(4)[label], build_optimizer, sites=4) for label, m in enumerate(models)]
    mixers = [Mixer(gossip, 0, m, r.optimizer, 500, [r]) for m, r in zip(models, recipes, strict=True)]
    for step in range(steps):
        for label, (recipe, mixer) in enumerate(zip(recipes, mixers, strict=True)):
            recipe.step(rows(label), step / steps)
            mixer.after_step(step / steps)
        if step % 2:
            play_round(mixers, step // 2)
    plain.load_state_dict({name: sum(m.state_dict()[name] for m in models) / 4 for name in plain.state_dict()})
    features, labels = everyone(250)
    assert (plain.eval()(features).argmax(1) == labels).float().mean() > 0.95


def test_the_plain_model_computes_in_eval_mode_what_was_trained():
    (model, _), plain, (features, _) = settled(), build(), rows(0)
    trained = model(features)
    plain.load_state_dict(model.state_dict())
    assert torch.allclose(plain.eval()(features), trained, atol=1e-4)
    assert torch.equal(plain(features), model.eval()(features))


@pytest.mark.parametrize("between", [nn.ReLU(), nn.ReLU(inplace=True)], ids=["copied", "in place"])
def test_a_norm_that_does_not_directly_follow_its_layer_keeps_to_its_batch(between):
    plain, features = nn.Sequential(nn.Linear(3, 5), between, nn.BatchNorm1d(5)), torch.randn(8, 3)
    model = copy.deepcopy(plain)
    norms = FleetNorms(model)
    assert torch.equal(model(features), plain(features))
    assert by_layer(norms) == [b""]


@pytest.mark.parametrize("fault", [float("nan"), float("inf"), 1e15])
def test_a_broken_batch_leaves_no_lasting_harm(fault):
    (model, _), (features, labels) = settled(60), everyone(64)
    before = model(features)
    gradient(model, features * fault, labels)
    assert all(buffer.isfinite().all() for buffer in model.buffers())
    for _ in range(200):
        assert gradient(model, features, labels).isfinite().all()
    assert torch.allclose(model(features), before, atol=0.1)


@pytest.mark.parametrize("scale", [0.1, 1e4])
def test_the_scale_of_the_features_is_soon_taken_out(scale):
    model = nn.Sequential(nn.Linear(3, 5), nn.BatchNorm1d(5, affine=False))
    FleetNorms(model)
    spreads = [float(model(scale * (2 + torch.randn(256, 3))).detach().std()) for _ in range(40)]
    assert max(spreads) < 6
    assert spreads[-1] == pytest.approx(1, abs=0.2)


def test_a_resumed_site_goes_on_exactly_and_one_that_rolled_back_starts_over():
    (model, norms), resumed, batch = settled(), build(), rows(1)
    resumed_norms = FleetNorms(resumed)
    resumed.load_state_dict(model.state_dict())
    resumed_norms.load_state_dict(unflatten(flatten(norms.state_dict())))
    assert torch.equal(gradient(resumed, *batch), gradient(model, *batch))
    model.load_state_dict(resumed.state_dict())
    assert by_layer(norms) == [b"", b""]


def test_the_statistics_keep_to_their_room_on_average():
    model = nn.Sequential(nn.Linear(8, 8), nn.BatchNorm1d(8), nn.Linear(8, 4000), nn.BatchNorm1d(4000))
    norms, random = FleetNorms(model), np.random.default_rng(0)
    model(torch.randn(32, 8)).pow(3).sum().backward()
    encoded = [by_layer(norms, 1000, random) for _ in range(500)]
    assert all(narrow for narrow, _ in encoded)
    assert 500 < np.mean([len(narrow + wide) for narrow, wide in encoded]) < 1250


def test_statistics_that_are_cut_short_are_refused():
    _, norms = settled()
    with pytest.raises(BadTurn):
        norms.merge(msgpack.encode([each[:-3] for each in by_layer(norms)]), 0.5)


def test_a_layer_that_works_in_place_after_a_norm_without_gains_changes_no_gradient():
    start, batch, gradients = nn.Linear(3, 4), (torch.randn(16, 3), torch.arange(16) % 4), []
    for inplace in (False, True):
        model = nn.Sequential(copy.deepcopy(start), nn.BatchNorm1d(4, affine=False), nn.LeakyReLU(inplace=inplace))
        FleetNorms(model)
        gradients.append(gradient(model, *batch))
    assert torch.equal(*gradients)


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float64])
def test_a_model_of_another_type_trains(dtype):
    model, (features, labels) = build().to(dtype), everyone(8)
    recipe = Recipe(model, labels.bincount())
    losses = [recipe.step((features.to(dtype), labels), step / 200) for step in range(100)]
    assert losses[-1] < 0.5 * losses[0]


def test_a_model_in_training_mode_runs_under_inference_mode():
    model, _ = settled()
    with torch.inference_mode():
        assert model(rows(0)[0]).isfinite().all()
