"""A loop that unfreezes or freezes a layer once goes on like that after a restart."""

import pytest
import torch

import skerry
from skerry.formats.whole import WholeSettings
from skerry.learning.resting import RestingInPasses
from skerry.passes.sketched.batchnorm import NormSurvey
from skerry.passes.whole.replica import Replica
from skerry.tasks.conversion import convert
from skerry.tasks.model import layout_of, state_of
from skerry.trainer.aligning.follower import Follower
from skerry.trainer.daemon_link import Stopped
from skerry.trainer.frozen import Frozen
from tests.trainer import task
from tests.trainer.lone_site import LoneSite
from tests.trainer.loops import loader_of


@pytest.fixture
def site(tmp_path, monkeypatch):
    return LoneSite(tmp_path, monkeypatch, task.__file__, steps=100)


def trains_at(stop_at, site, model, at_first, flips_at=None):
    site.stop_at, (*weights, _) = stop_at, model.parameters()
    optimizer = torch.optim.SGD(model.parameters())
    for weight in weights:
        weight.requires_grad_(at_first)
    with pytest.raises(Stopped), skerry.join(site.bundle, model, optimizer, rows=100) as run:
        for features, labels in run.batches(loader_of(*task.rows(0, 100))):
            for weight in weights * (run.steps == flips_at):
                weight.requires_grad_(not at_first)
            optimizer.zero_grad()
            torch.nn.functional.cross_entropy(model(features), labels).backward()
            optimizer.step()
    return [weight.requires_grad for weight in weights]


@pytest.mark.parametrize("at_first", [False, True])
def test_a_restart_keeps_what_the_loop_has_frozen_or_thawed(site, at_first):
    for stop_at in 4, 6, 8:
        assert {*trains_at(stop_at, site, task.build_model(), at_first, flips_at=2)} == {not at_first}


def test_unless_the_program_was_mended(site):
    for stop_at, trains in (2, True), (4, False), (6, True):
        assert {*trains_at(stop_at, site, task.build_model(), trains)} == {trains}


@pytest.mark.parametrize("flips_at", [None, 2])
@pytest.mark.parametrize("at_first", [False, True])
def test_the_passes_get_gradients_for_all_that_the_task_trains_whatever_the_loop_has_frozen(
    site, monkeypatch, at_first, flips_at
):
    def follow(_, gradients):
        model.zero_grad()
        gradients.backward(next(gradients.batches))
        assert all(weight.grad.any() for weight in model.parameters())
        raise Stopped

    monkeypatch.setattr(Follower, "follow", follow)
    site.cutoff_at, model = 6, task.build_model()
    assert {*trains_at(99, site, model, at_first, flips_at)} == {at_first ^ bool(flips_at)}
    is_named = "freeze it in build_model()" in (site.statuses[-1].problem or "")
    assert is_named == bool(at_first and flips_at)


def with_batchnorm(is_frozen):
    """As Lightning freezes it, in a model that was planned to train."""
    torch.manual_seed(0)
    model = torch.nn.Sequential(torch.nn.Linear(4, 8), torch.nn.BatchNorm1d(8), torch.nn.Linear(8, 2))
    convert(model, layout_of(model))
    model[1].requires_grad_(not is_frozen).track_running_stats = not is_frozen
    return model


def test_the_passes_have_one_shape_at_sites_that_have_frozen_a_batchnorm_and_at_others():
    def shapes(model):
        initial = state_of(model)
        resting = RestingInPasses(model, {name: each + 1 for name, each in initial.items()}, initial)
        return NormSurvey(model, resting.statistics).size, Replica(model, WholeSettings(16**2), resting=resting).kinds

    assert shapes(with_batchnorm(True)) == shapes(with_batchnorm(False))


def test_a_restart_keeps_the_statistics_of_a_thawed_batchnorm_running():
    saved = None
    for _ in range(2):
        (frozen := Frozen(model := with_batchnorm(True), layout_of(model))).enter_loop(saved)
        assert model[1].track_running_stats == model[1].weight.requires_grad == bool(saved)
        model[1].requires_grad_().track_running_stats = True
        saved = frozen.state_dict()
