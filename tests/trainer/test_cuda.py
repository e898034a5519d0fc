"""What differs when a site trains on a GPU. All of it is skipped without one."""

import copy
import signal
from pathlib import Path

import numpy as np
import pytest
import torch

from skerry.data.batches import as_data, for_model, label_counts, shuffled
from skerry.learning.gossip.mixer import Mixer
from skerry.learning.recipe import Recipe
from skerry.tasks.loading import SiteInfo, load_task
from skerry.tasks.model import initial_model, state_of
from skerry.tasks.scoring import score
from skerry.trainer.tree import flatten, unflatten
from tests.learning.fleet import Site, mlp, plan_for, play_round
from tests.trainer import own_loop

STEPS = 240

pytestmark = pytest.mark.skipif(not torch.cuda.is_available(), reason="no GPU")


def test_a_killed_node_ends_with_the_weights_of_an_uninterrupted_one(site):
    site.start_node(mischief="hang", gpu=True)
    site.wait_for("checkpoint")
    (trainer,) = site.children()
    assert "nvidia" in Path(f"/proc/{trainer}/maps").read_text()
    site.kill()
    site.start_node(gpu=True)
    interrupted = site.weights_after(STEPS)
    assert 0 < site.events("resumed")[-1]["steps"] < STEPS
    site.wipe()
    site.start_node(gpu=True)
    np.testing.assert_equal(interrupted, site.weights_after(STEPS))


@pytest.mark.parametrize("first_on_gpu", [True, False])
def test_a_checkpoint_moves_between_a_gpu_and_a_cpu(site, first_on_gpu):
    site.start_node(mischief="hang", gpu=first_on_gpu)
    site.wait_for("checkpoint")
    site.kill()
    site.start_node(gpu=not first_on_gpu)
    site.weights_after(STEPS)
    assert site.events("resumed")
    assert not site.events("trainer_failed")


def test_an_own_loop_in_mixed_precision_resumes_exactly(site):
    for steps in (75, 140):
        site.fork(own_loop.train, (steps, "SIGKILL"), None, "cuda")
        assert site.wait() == -signal.SIGKILL
    site.fork(own_loop.train, None, None, "cuda")
    interrupted = site.weights_after(STEPS)
    assert site.events("resumed")[-1]["steps"] > 0
    site.wipe()
    site.fork(own_loop.train, None, None, "cuda")
    np.testing.assert_equal(interrupted, site.weights_after(STEPS))


@pytest.mark.parametrize("name", ["turbine", "vibration", "alarms"])
def test_a_site_on_a_gpu_gossips_with_one_on_a_cpu_and_restores_its_state(name):
    task = load_task(f"skerry.tasks.{name}")
    start = initial_model(task, 1)
    gossip = plan_for(start, rounds=12, round_bytes=30_000, core=True)

    def site(index, device):
        model, data = copy.deepcopy(start).to(device), task.site_data(SiteInfo(index, 4, "site", "", 1))
        recipe = Recipe(model, label_counts(data), sites=2)
        return model, recipe, Mixer(gossip, 1, model, recipe.optimizer, 100, [recipe]), shuffled(data, 16, [1])

    def train(sites, steps):
        for step in steps:
            for model, recipe, mixer, batches in sites:
                assert np.isfinite(recipe.step(for_model(next(batches), model), step / 47))
                mixer.after_step(step / 46)
            if step % 4 == 3:
                play_round([mixer for _, _, mixer, _ in sites], step // 4)

    first, peer, restored = site(0, "cuda"), site(1, "cpu"), site(0, "cuda")
    train([first, peer], range(24))
    for old, new in zip((*first[:3], first[1].optimizer), (*restored[:3], restored[1].optimizer), strict=True):
        new.load_state_dict(unflatten(flatten(old.state_dict())))
    train([restored, peer], range(24, 48))
    assert restored[2].report().exchanges >= 8
    assert all(np.isfinite(values).all() for values in state_of(restored[0]).values())


@pytest.mark.parametrize("precision", ["highest", "high", "medium"])
def test_gossip_is_as_fine_when_matrix_products_are_set_to_be_rough(precision):
    """Sites that tune a trained model differ by less than TF32 can show. One of these two has no GPU."""
    start = mlp(256)
    gossip = plan_for(start, round_bytes=20_000)
    a, b = Site(copy.deepcopy(start).cuda(), gossip), Site(start, gossip)
    for index, each in enumerate((a, b)):
        each.wander(2e-4, seed=100)
        each.wander(5e-6, seed=index)
    before = (a.weights.cpu() - b.weights).norm()
    torch.set_float32_matmul_precision(precision)
    try:
        for round in range(60):
            play_round([a.mixer, b.mixer], round)
    finally:
        torch.set_float32_matmul_precision("highest")
    assert (a.weights.cpu() - b.weights).norm() < 0.5 * before


def test_a_tasks_metrics_need_not_know_of_the_gpu(tmp_path):
    (tmp_path / "task.py").write_text(
        "from skerry.tasks.tiny import *\n"
        "def metrics(model, data): return {'first': model(data[0][0]).argmax().numpy()}\n"
    )
    task = load_task(tmp_path / "task.py")
    model, data = task.build_model(), task.site_heldout(SiteInfo(0, 4, "site", "", 1))
    assert score(task, model, data)["first"] == score(task, model.cuda(), data)["first"]
    assert next(model.parameters()).is_cuda


def test_rows_that_a_task_put_on_the_gpu_can_be_batched():
    data = as_data((torch.randn(10, 3).cuda(), torch.arange(10).cuda()), "the task")
    assert next(shuffled(data, 4, [0]))[0].shape == (4, 3)
    assert label_counts(data).tolist() == [1] * 10
