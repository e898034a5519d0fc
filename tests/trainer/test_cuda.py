"""What differs when a site trains on a GPU. All of it is skipped without one."""

import copy
import signal
from pathlib import Path

import numpy as np
import pytest
import torch

import skerry
from skerry.data.batches import as_data, for_model, label_counts, shuffled
from skerry.errors import BadInput
from skerry.learning.gossip.mixer import Mixer
from skerry.learning.recipe import Recipe
from skerry.tasks.loading import SiteInfo, load_task
from skerry.tasks.model import initial_model, state_of
from skerry.tasks.scoring import score
from skerry.trainer import jobs
from skerry.trainer.daemon_link import Stopped
from skerry.trainer.feed import OwnRandom
from skerry.trainer.initial import site_task
from skerry.trainer.tree import flatten, unflatten
from tests.learning.fleet import Site, mlp, plan_for, play_round
from tests.tasks.test_valid_pytorch import task_with
from tests.trainer import own_loop
from tests.trainer.lone_site import LoneSite
from tests.trainer.loops import loader_of

STEPS, DEVICE = 240, "cuda"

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


BOUNDED = """
X = (X @ torch.randn(4, 12, generator=torch.Generator().manual_seed(1))).sigmoid()
def build_model(): return nn.Sequential(nn.Linear(12, 32), nn.ReLU(), nn.Linear(32, 12), nn.Sigmoid())
def site_data(site): return (X,)
loss = nn.BCELoss()
"""
UNSCALABLE = """
class Net(nn.Module):
    def __init__(self):
        super().__init__()
        self.mix, self.last = nn.Parameter(torch.randn(4, 64) / 2), nn.Linear(64, 1)
    def forward(self, x): return self.last(torch.einsum("bi,ih->bh", x, self.mix).tanh())
def build_model(): return Net()
def site_data(site): return 1400 + 200 * X, 60 + 5 * X[:, :1]
"""
CODES = """
X = torch.randint(20, (400, 4), generator=torch.Generator().manual_seed(0))
Y = X[:, 0] % 3
def build_model(): return nn.Sequential(nn.Embedding(20, 8), nn.Flatten(), nn.Linear(32, 3))
def heldout(): return X.clamp(0, 19), Y.clamp(0, 2)
"""


def lone_site(folder, monkeypatch, text, stop_at):
    task_with(folder, text)
    site = LoneSite(folder, monkeypatch, folder / "task.py", steps=400)
    site.stop_at = stop_at
    return site


def test_no_trial_gives_the_gpu_a_chance_out_of_range(tmp_path, monkeypatch):
    site = lone_site(tmp_path, monkeypatch, BOUNDED, 60)
    with pytest.raises(Stopped):
        jobs.train(site.bundle, DEVICE)
    last = site.statuses[-1]
    assert (last.steps, last.problem, last.metric.name) == (60, None, "r2")
    assert torch.ones(1, device=DEVICE).item() == 1


def test_raw_units_are_checked_although_a_loops_loss_moves_its_batch(tmp_path, monkeypatch):
    def loss(model, batch):
        return torch.nn.functional.mse_loss(model(batch[0].to(DEVICE)), batch[1].to(device=torch.device(DEVICE)))

    site = lone_site(tmp_path, monkeypatch, UNSCALABLE, 60)
    task = site_task(site.bundle)
    model, rows = task._module.build_model().to(DEVICE), task._module.site_data(None)
    optimizer, batches = torch.optim.AdamW(model.parameters()), loader_of(*rows, size=16)
    with (
        pytest.raises(BadInput, match="the readings are in raw units"),
        skerry.join(site.bundle, model, optimizer, rows=400, loss=loss) as run,
    ):
        for batch in run.batches(batches):
            optimizer.zero_grad()
            loss(model, batch).backward()
            optimizer.step()


@pytest.mark.parametrize("damage", ["X[7::100, 2] = 20", "Y[7::100] = 3\nloss = nn.CrossEntropyLoss()"])
def test_a_row_out_of_range_is_skipped_and_counted(tmp_path, monkeypatch, damage):
    site = lone_site(tmp_path, monkeypatch, CODES + damage, 120)
    with pytest.raises(Stopped):
        jobs.train(site.bundle, DEVICE)
    last = site.statuses[-1]
    assert last.steps == 120 and 0 < last.skipped_rows <= 4 and last.accuracy > 95
    assert torch.ones(1, device=DEVICE).item() == 1


def test_reading_a_batch_does_not_set_the_gpus_random_state(monkeypatch):
    torch.rand(1, device="cuda")
    reading = OwnRandom()
    monkeypatch.setattr(torch.cuda, "set_rng_state", lambda *_: pytest.fail("cuDNN would rebuild its dropout"))
    assert len({torch.rand(1, device="cuda").item() for _ in reading.read(iter(range(4)))}) == 4


def test_a_recurrent_model_with_dropout_trains_and_is_scored(tmp_path, monkeypatch):
    text = """
        X = torch.randn(400, 6, 4, generator=torch.Generator().manual_seed(0))
        Y = (X[:, -1, 0] > 0).long()
        class Net(nn.Module):
            def __init__(self):
                super().__init__()
                self.rnn, self.last = nn.LSTM(4, 16, 2, batch_first=True, dropout=0.1), nn.Linear(16, 2)
            def forward(self, x): return self.last(self.rnn(x)[0][:, -1])
        def build_model(): return Net()
        CONTRACT = skerry.Contract(skerry.Classes())
        def loss(model, batch): return F.cross_entropy(model(batch[0]), batch[1])
    """
    site = lone_site(tmp_path, monkeypatch, text, 100)
    with pytest.raises(Stopped):
        jobs.train(site.bundle, DEVICE)
    assert site.statuses[-1].accuracy > 85 and not site.statuses[-1].skipped_batches
