"""A refresh takes no step. So it holds still, or refuses, whatever only steps would show."""

import pytest
import torch
from safetensors.torch import save_file
from torch.utils.data import DataLoader, TensorDataset

import skerry
from skerry.errors import BadInput
from skerry.fleet.config import load_fleet
from skerry.formats.manifest import average_manifest
from skerry.learning.resting import RestingInPasses
from skerry.planning.planner import make_plan
from skerry.tasks.failures import UnfitTraining
from skerry.tasks.loading import load_task
from skerry.tasks.model import describe_run, initial_model, state_of
from skerry.tensors.files import read_state, write_state
from skerry.tensors.state import state_digest
from skerry.trainer import jobs
from tests.fleets import write_fleet
from tests.trainer import task
from tests.trainer.lone_site import LoneSite
from tests.trainer.sites import TASK

MODELS = """
import copy, torch
from torch import nn

class Averaged(nn.Module):
    def __init__(self):
        super().__init__()
        self.net = nn.Sequential(nn.Linear(16, 64), nn.ReLU(), nn.Linear(64, 4))
        self.slow = copy.deepcopy(self.net).requires_grad_(False)

    def forward(self, x):
        return self.net(x) if self.training else self.slow(x)

class Resting(nn.BatchNorm1d):
    def train(self, mode=True):
        return super().train(False)

def Normed():
    norms = nn.BatchNorm1d(64), nn.BatchNorm1d(64).requires_grad_(False), Resting(64)
    return nn.Sequential(nn.Linear(16, 64), *norms, nn.ReLU(), nn.Linear(64, 4))

def Stacked(frozen=1):
    encoder = nn.TransformerEncoder(nn.TransformerEncoderLayer(8, 2, 16, batch_first=True), 2)
    encoder.layers[:frozen].requires_grad_(False)
    return nn.Sequential(nn.Linear(16, 16), nn.Unflatten(1, (2, 8)), encoder, nn.Flatten(), nn.Linear(16, 4))

def site_data(site):
    return (features := torch.randn(400, 16)), features[:, :4].argmax(1)
"""


def with_parent(folder, model):
    """The task, and a parent in which no two tensors are equal."""
    (path := folder / "task.py").write_text(f"{MODELS}\nbuild_model = {model}")
    state = load_task(path).build_model().state_dict()
    state = {name: x + 0.01 * torch.rand(x.shape) if x.is_floating_point() else x for name, x in state.items()}
    save_file(state, parent := folder / "parent.safetensors")
    return path, parent


def planned(folder, steps, model="Averaged", earlier="Averaged"):
    """After a run of the `earlier` model."""

    def plan_of(model, **training):
        (path := folder / f"task_{len(training)}.py").write_text(f"{MODELS}\nbuild_model = {model}")
        fleet = load_fleet(write_fleet(folder, 4, "1h", run={"task": str(path)}, training=training))
        return make_plan(fleet, *describe_run(fleet))

    layout, parent = (first := plan_of(earlier)).layout.plain, with_parent(folder, earlier)[1]
    state = read_state(parent)
    write_state(parent, layout, state, average_manifest(first, [], state_digest(layout, state)))
    return plan_of(model, steps=steps, init_from=str(parent)).layout


def test_frozen_layers_that_are_only_built_alike_are_no_moving_average(tmp_path):
    assert not planned(tmp_path, 0, "Stacked", "lambda: Stacked(0)").structure.copies


def test_a_moving_average_may_go_on_changing_after_a_parent(tmp_path):
    layout = planned(tmp_path, 100)
    assert ("slow.0.weight", "net.0.weight") in layout.structure.copies
    assert all(each.changes for each in layout.tensors if each.name.startswith("slow."))


def test_a_refresh_of_a_model_with_a_moving_average_is_refused(tmp_path):
    with pytest.raises(BadInput, match=r"whether slow.0.weight follows net.0.weight"):
        planned(tmp_path, 0)


@pytest.mark.parametrize("has_parent", [True, False])
def test_passes_from_a_parent_that_nobody_has_trained_keep_only_its_frozen_statistics(tmp_path, has_parent):
    path, parent = with_parent(tmp_path, "Normed")
    model = initial_model(load_task(path), 0, parent if has_parent else None)
    before = {name: each.copy() for name, each in state_of(model).items()}
    resting = RestingInPasses(model, before, before)
    for each in *(model[norm].running_mean for norm in (1, 2, 3)), model[1].bias.data:
        each += 1
    resting.restore()
    names = "1.running_mean", "2.running_mean", "3.running_mean", "1.bias"
    held = {name for name in names if (state_of(model)[name] == before[name]).all()}
    assert held == ({"2.running_mean", "3.running_mean"} if has_parent else set())


@pytest.fixture
def site(tmp_path, monkeypatch):
    site = LoneSite(tmp_path, monkeypatch, TASK, steps=0, align=False)
    site.cutoff_at = 2
    return site


def refresh(site, *, layers=(0, 3), **stated):
    model = task.build_model()
    optimizer = torch.optim.AdamW(weight for layer in layers for weight in model[layer].parameters())
    with skerry.join(site.bundle, model, optimizer, **stated) as run:
        assert not list(run.batches(DataLoader(TensorDataset(*task.rows(0, 600)), 32)))


@pytest.mark.parametrize("loss", ["task", task.loss], ids=["the task's", "its own"])
def test_a_loop_must_state_its_loss(site, loss):
    with pytest.raises(UnfitTraining, match='add loss="task"'):
        refresh(site)
    refresh(site, loss=loss)
    assert site.last().label.weight == 600


def test_a_loop_whose_optimizer_holds_only_the_head_is_refused(site):
    with pytest.raises(UnfitTraining, match=r"no optimizer holds 0\.weight"):
        refresh(site, layers=[3], loss="task")
    assert site.last() is None


def test_the_default_optimizer_holds_every_weight(tmp_path, monkeypatch):
    site = LoneSite(tmp_path, monkeypatch, with_parent(tmp_path, "Normed")[0], steps=0, align=False)
    site.cutoff_at = 2
    jobs.train(site.bundle, "cpu")
    assert site.last().label.weight == 400
