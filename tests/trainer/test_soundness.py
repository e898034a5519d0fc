import pytest
import torch
from torch import nn

import skerry
from skerry.errors import BadInput
from skerry.tasks.model import layout_of
from skerry.trainer.checkpointer import Checkpointer
from skerry.trainer.soundness import Soundness
from tests.trainer import task
from tests.trainer.lone_site import LoneSite
from tests.trainer.loops import loader_of


@pytest.fixture
def model():
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(300, 300), nn.BatchNorm1d(300))
    model.register_buffer("mask", torch.full((2,), -torch.inf))
    return model


def grow(model, factor):
    for parameter in model.parameters():
        parameter.data *= factor


def settled(model, steps):
    soundness = Soundness(model, layout_of(model))
    assert all(soundness.holds(step) for step in range(steps))
    return soundness


@pytest.mark.parametrize("tensor", ["0.weight", "1.running_var"])
@pytest.mark.parametrize("value", [torch.nan, torch.inf])
def test_one_bad_value_is_unsound(model, tensor, value):
    soundness = settled(model, 3)
    model.state_dict()[tensor].view(-1)[0] = value
    assert not soundness.holds(3)


@pytest.mark.parametrize("value", [0.5, torch.inf, torch.nan])
def test_a_buffer_that_starts_infinite_may_not_change(model, value):
    soundness = settled(model, 3)
    model.mask[0] = value
    with pytest.raises(BadInput, match="mask starts with infinities"):
        soundness.holds(3)


@pytest.mark.parametrize("factor", [1.02, 1.5, 50])
def test_an_explosion_is_caught_early_however_steady(model, factor):
    soundness, steps = settled(model, 500), 500
    while soundness.holds(steps):
        grow(model, factor)
        steps += 1
    assert factor ** (steps - 501) < 6


def growth_let_through(model, start, grow):
    soundness, steps = settled(model, start), start
    while soundness.holds(steps):
        grow()
        steps += 1
    return 1.02 ** (steps - start - 1)


@pytest.mark.parametrize("start", [300, 310, 320, 5000])
def test_weights_that_swell_by_two_percent_a_step_are_stopped_before_they_double(model, start):
    assert growth_let_through(model, start, lambda: grow(model, 1.02)) < 2


def test_honest_weights_may_swell_from_the_first_step():
    """A layer that learns outputs of unit variance grows by 2% a step, along the direction that it starts with."""
    torch.manual_seed(0)
    nn.init.normal_((model := nn.Linear(256, 64, bias=False)).weight, std=0.01)
    soundness, first = settled(model, 1), model.weight.detach().flatten().clone()
    optimizer = torch.optim.SGD(model.parameters(), 0.005)
    for step in range(1, 71):
        optimizer.zero_grad()
        (model(torch.randn(1024, 256)).square().mean(0) - 1).square().sum().backward()
        optimizer.step()
        assert soundness.holds(step)
    last = model.weight.detach().flatten()
    assert last.norm() > 3 * first.norm() and torch.cosine_similarity(last, first, 0) > 0.99


def test_the_fastest_honest_growth_is_sound(model):
    """Every weight moves the same way at every step, at a rate that is still warming up."""
    soundness = settled(model, 1)
    for step in range(1, 1000):
        model[0].weight.data += 1e-4 * step
        assert soundness.holds(step)


def test_a_small_model_may_find_its_scale():
    model = nn.Linear(1, 1)
    soundness = settled(model, 1)
    model.bias.data += 500
    assert all(soundness.holds(step) for step in range(1, 100))


def test_gossip_moves_the_limit_both_ways(model):
    soundness = settled(model, 500)
    for factor in (20, 1 / 20):
        with soundness.gossiping():
            grow(model, factor)
        assert soundness.holds(500)
    grow(model, 10)
    assert not soundness.holds(500)


@pytest.mark.parametrize(("factor", "first"), [(1.5, 60), (1.1, 60), (1.5, 0)])
def test_no_explosion_creeps_into_the_checkpoints_by_way_of_its_rollbacks(tmp_path, monkeypatch, factor, first):
    """Weights that a rollback has restored meet peers with no stride, so nothing else would hold them back."""
    site = LoneSite(tmp_path, monkeypatch, task.__file__, steps=400, align=False)
    site.cutoff_at = 300
    monkeypatch.setattr("skerry.trainer.pace.FIRST_REST_SHARE", 0)
    monkeypatch.setattr("skerry.trainer.run.CHECK_SHARE", float("inf"))
    model, rows = task.build_model(), task.rows(0, 1600)
    optimizer, restored = torch.optim.AdamW(model.parameters(), lr=0.01), []

    def norm():
        return float(torch.cat([weight.detach().flatten() for weight in model.parameters()]).norm())

    def is_due(checkpointer):
        checkpointer.wait()
        return run.steps > checkpointer.durable_steps and (bool(restored) or run.steps == first - 1)

    site.emit = lambda event, **_: event == "rolled_back" and restored.append(norm())
    with skerry.join(site.bundle, model, optimizer, rows=1600) as run:
        run._source.loop.take(loader := loader_of(*rows, size=16))
        run.take_task(None)
        monkeypatch.setattr(Checkpointer, "is_due", is_due)
        for drawn, batch in enumerate(run.batches(loader)):
            optimizer.zero_grad()
            nn.functional.cross_entropy(model(batch[0]), batch[1]).backward()
            optimizer.step()
            model[0].weight.data *= factor if drawn >= first else 1
    assert len(restored) > 2 and max(restored) < 1.2 * restored[0]
