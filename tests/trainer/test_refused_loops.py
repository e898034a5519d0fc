"""A loop whose work the fleet would lose or spoil is refused at its start, and its sound neighbours are not."""

import threading
from functools import partial

import pytest
import torch
from torch import nn
from torch.optim.optimizer import register_optimizer_step_post_hook

import skerry
from skerry.errors import BadInput
from skerry.trainer.daemon_link import Stopped
from skerry.trainer.initial import site_task
from skerry.trainer.overwriting import overwrites
from tests.trainer.lone_site import LoneSite
from tests.trainer.loops import Lookahead, Wrapper, loader_of
from tests.trainer.test_loop_habits import Averaging, Projected

TASK = """
import torch

def build_model():
    return torch.nn.Linear(4, 1)

def site_data(site):
    x = torch.randn(640, 4, generator=torch.Generator().manual_seed(0))
    return {spread} * (x + 1), {spread} * (x[:, :1] - x[:, 1:2])
"""


def train(folder, monkeypatch, *, kind=torch.optim.Adam, after=lambda _: None, spread=300, project=None, statuses=None):
    (folder / "task.py").write_text(TASK.format(spread=spread))
    site = LoneSite(folder, monkeypatch, folder / "task.py", steps=400)
    site.statuses = [] if statuses is None else statuses
    task, site.stop_at = site_task(site.bundle), 40
    model, rows = task.build_model(), task._module.site_data(None)
    optimizer, batches = kind(model.parameters()), loader_of(*rows, size=16)
    with skerry.join(site.bundle, model, optimizer, rows=640, project=project) as run:
        for features, targets in run.batches(batches):
            optimizer.zero_grad()
            nn.functional.mse_loss(model(features), targets).backward()
            optimizer.step()
            after(model.weight.data)


class Unbounded(Projected):
    def moved(self, weight, values):
        return values


class Master(Projected):
    def moved(self, weight, values):
        master = self.state[weight].setdefault("master", weight.data.clone())
        return master.add_(values - weight.data)


class Following(Master):
    def moved(self, weight, values):
        if (master := self.state[weight].get("master")) is not None:
            master.add_(weight.data - master.to(weight.dtype))
        return super().moved(weight, values)


class WrappedMaster(torch.optim.Optimizer):
    def __init__(self, parameters):
        super().__init__(parameters, {})
        self.masters = [weight.detach().clone() for weight in self.param_groups[0]["params"]]
        self.inner = torch.optim.Adam(self.masters)

    def step(self):
        for master, weight in zip(self.masters, self.param_groups[0]["params"], strict=True):
            master.grad = weight.grad
        self.inner.step()
        for master, weight in zip(self.masters, self.param_groups[0]["params"], strict=True):
            weight.data.copy_(master)


class Remembering(Projected):
    def __init__(self, parameters):
        super().__init__(parameters)
        self.mean, self.lock = self.param_groups[0]["params"][0].detach().clone(), threading.Lock()
        self.scheduler = torch.optim.lr_scheduler.StepLR(self, 1)

    def step(self):
        with self.lock:
            super().step()
        self.mean.lerp_(self.param_groups[0]["params"][0].data, 0.1)
        self.scheduler.step()


@pytest.mark.parametrize("kind", [Master, WrappedMaster])
def test_an_optimizer_that_overwrites_the_weights_with_its_own_copy_is_refused(tmp_path, monkeypatch, kind):
    with pytest.raises(BadInput, match="Master computes the weights from its own state"):
        train(tmp_path, monkeypatch, kind=kind, spread=1)


@pytest.mark.filterwarnings("ignore:Seems like")
def test_trying_an_optimizer_leaves_no_trace_in_its_hooks_or_attributes():
    optimizer, calls = Remembering(nn.Linear(4, 1).parameters()), []
    mean = optimizer.mean.clone()
    optimizer.register_step_post_hook(lambda *_: calls.append("its own"))
    with register_optimizer_step_post_hook(lambda *_: calls.append("every optimizer's")):
        assert not overwrites(optimizer)
        assert not calls and optimizer.mean.equal(mean) and optimizer.scheduler.last_epoch == 0
        optimizer.step()
    assert set(calls) == {"its own", "every optimizer's"}


@pytest.mark.parametrize(
    "kind", [Following, Unbounded, Averaging, partial(Wrapper, rate=0.01), partial(Lookahead, rate=0.01)]
)
def test_an_optimizer_that_goes_on_from_the_weights_is_not(tmp_path, monkeypatch, kind):
    with pytest.raises(Stopped):
        train(tmp_path, monkeypatch, kind=kind, spread=1)


HABITS = {
    "a sum of 1": lambda weight: weight.div_(weight.abs_().sum()),
    "a clamp": lambda weight: weight.clamp_(-0.01, 0.01),
    "a length": lambda weight: weight.renorm_(2, 0, 0.01),
    "signs": lambda weight: weight.clamp_(min=0),
    "a mask": lambda weight: weight[:, 2].zero_(),
    "decay": lambda weight: weight.mul_(0.999),
    "noise": lambda weight: weight.add_(torch.randn_like(weight), alpha=1e-3),
}


@pytest.mark.parametrize("spread", [1, 300])
@pytest.mark.parametrize("habit", ["a sum of 1", "a clamp", "a length", "signs", "a mask"])
def test_a_constraint_without_a_project_is_refused_with_the_line_to_add(tmp_path, monkeypatch, habit, spread):
    with pytest.raises(BadInput, match=r"holds weight to a bound.*project\(model\)"):
        train(tmp_path, monkeypatch, after=HABITS[habit], spread=spread)


def test_a_run_that_began_while_constraints_were_inferred_goes_on_but_does_not_align(tmp_path, monkeypatch):
    (tmp_path / "task.py").write_text(TASK.format(spread=1))
    site = LoneSite(tmp_path, monkeypatch, tmp_path / "task.py", steps=400)
    task, site.stop_at = site_task(site.bundle), 40
    model, rows = task.build_model(), task._module.site_data(None)
    optimizer = torch.optim.Adam(model.parameters())
    with pytest.raises(Stopped), skerry.join(site.bundle, model, optimizer, rows=640) as run:
        run._source.load_state_dict({"found": [False, False], "has_matched": False, "sampled": None})  # as 0.7.0 wrote
        for features, targets in run.batches(loader_of(*rows)):
            nn.functional.mse_loss(model(features), targets).backward()
            optimizer.step()
            HABITS["a clamp"](model.weight.data)
    assert site.last().label.steps == 40 and run._source.state_dict()["is_lenient"]
    assert run._source.gradients() is None


@pytest.mark.parametrize("habit", ["decay", "noise"])
def test_another_habit_is_named_in_the_status(tmp_path, monkeypatch, habit):
    with pytest.raises(Stopped):
        train(tmp_path, monkeypatch, after=HABITS[habit], statuses=(statuses := []))
    assert "writes to weight by hand" in statuses[-1].problem


@pytest.mark.parametrize("habit", HABITS)
def test_with_a_project_nothing_is_inferred(tmp_path, monkeypatch, habit):
    with pytest.raises(Stopped):
        train(tmp_path, monkeypatch, after=HABITS[habit], project=lambda _: None, statuses=(statuses := []))
    assert statuses[-1].problem is None
