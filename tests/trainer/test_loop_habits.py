"""What a loop or a model does besides descending its loss holds in the passes, also after a restart."""

import copy
from functools import partial

import pytest
import torch

import skerry
from skerry.passes.source.modes import set_modes
from skerry.tasks.conversion import convert
from skerry.tasks.model import layout_of
from skerry.tasks.tracing.layout import traced
from skerry.trainer.daemon_link import Stopped
from skerry.trainer.initial import site_task
from skerry.trainer.optimizers import OptimizerWatch
from tests.tasks.test_valid_pytorch import task_with
from tests.trainer.lone_site import LoneSite
from tests.trainer.loops import BATCHES, Lookahead, SharpnessAware, loader_of, loss_of, new_model, plain, with_closure


def clamps(least, every):
    def body(model, optimizer, batch, number):
        plain(model, optimizer, batch, number)
        if number % every == 0:
            model[2].weight.data.clamp_(min=least)

    return body


class Projected(torch.optim.Optimizer):
    def __init__(self, parameters):
        super().__init__(parameters, {"lr": 1e-3})

    def step(self):
        for weight in self.param_groups[0]["params"]:
            if weight.grad is not None:
                self.state[weight]["steps"] = self.state[weight].get("steps", 0) + 1
                weight.data.copy_(self.moved(weight, weight.data - self.param_groups[0]["lr"] * weight.grad))

    def moved(self, weight, values):
        return values.clamp(min=-5)


class Averaging(Projected):
    def moved(self, weight, values):
        return values.lerp(self.state[weight].setdefault("anchor", values.clone()), 0.01)


def found_in(body, batches, kind=torch.optim.SGD, model=None):
    model = model or new_model()
    optimizer, watch = kind(model.parameters()), OptimizerWatch(model)
    with watch.watching():
        for number in range(batches):
            watch.begin_batch(number, True)
            body(model, optimizer, BATCHES[number % 4], number)
            watch.end_batch()
    return watch.constraints.bounds.found


@pytest.mark.parametrize(
    ("kind", "body", "name"),
    [
        (torch.optim.SGD, clamps(-5, every=1), "2.weight"),
        (torch.optim.SGD, clamps(-5, every=2), "2.weight"),
        (torch.optim.SGD, clamps(0, every=3), "2.weight"),
        (Projected, plain, "0.weight"),
        (Averaging, plain, None),
        (partial(Lookahead, rate=0.01), plain, None),
    ],
    ids=["never reached", "every second step", "every third step", "in step", "no constraint", "lookahead"],
)
def test_a_constraint_is_found_in_the_first_batches(kind, body, name):
    assert found_in(body, 8, kind) == name


def test_a_clamp_that_runs_rarely_is_found_too():
    assert found_in(clamps(0.5, every=100), 501) == "2.weight"


def test_a_loop_that_keeps_going_back_to_its_best_weights_has_no_constraint():
    def body(model, optimizer, batch, number):
        plain(model, optimizer, batch, number)
        if number % 30 == 29:
            model.load_state_dict(best)

    best = new_model().state_dict()
    assert found_in(body, 320) is None


def test_a_layer_that_bounds_itself_needs_no_project():
    class Bounding(torch.nn.Linear):
        def forward(self, features):
            self.weight.data.clamp_(min=2)
            return super().forward(features)

    model = Bounding(2, 1)
    assert found_in(plain, 40, model=convert(model, traced(layout_of(model), model))) is None


def test_a_constant_buffer_leaves_a_model_in_training_mode():
    model = new_model().train()
    model.register_buffer("class_weights", torch.ones(3))
    set_modes(convert(model, traced(layout_of(model), model).unscaled), dropout=True)
    assert model.training and not model[1].training


@pytest.mark.parametrize("enters_it_again", [False, True])
def test_a_loop_that_never_leaves_eval_mode_has_its_readings_and_targets_standardised(
    tmp_path, monkeypatch, enters_it_again
):
    text = "def build_model(): return nn.Sequential(nn.Linear(4, 8), nn.Dropout(0), nn.Linear(8, 1))"
    text += "\nX, Y = 690 + X, 1500 + 300 * X[:, :1]"
    model, site = (
        task_with(tmp_path, text).build_model().eval(),
        LoneSite(tmp_path, monkeypatch, tmp_path / "task.py", steps=400),
    )
    rows, site.stop_at = site_task(site.bundle)._module.site_data(None), 100
    optimizer = torch.optim.Adam(model.parameters(), 0.03)
    with pytest.raises(Stopped), skerry.join(site.bundle, model, optimizer, rows=400) as run:
        for batch in run.batches(loader_of(*rows)):
            plain(model.eval() if enters_it_again else model, optimizer, batch, 0)
    assert loss_of(model, rows) < 0.01 * rows[1].var() and not model[1].training


def trained(model, optimizer, body):
    """The watch of a loop that has trained for a while, with the model as it was before."""
    watch, before = OptimizerWatch(model), copy.deepcopy(model.state_dict())
    with watch.watching():
        for number, batch in enumerate(BATCHES):
            watch.begin_batch(number, True)
            body(model, optimizer, batch, number)
            watch.end_batch()
    model.load_state_dict(before)
    return watch


@pytest.mark.parametrize("second", ["one loss", "rival", "takes over"])
def test_two_optimizers_are_rivals_only_if_they_follow_different_losses(second):
    model = new_model()
    parts = (model, model) if second == "takes over" else (model[:2], model[2:])
    optimizers = [torch.optim.SGD(part.parameters()) for part in parts]

    def body(model, _, batch, number):
        loss_of(model, batch).backward()
        optimizers[0].step()
        if second != "one loss":
            (-loss_of(model, batch)).backward()
        optimizers[1].step()

    assert bool(trained(model, None, body).rivalry) == (second == "rival")
    assert not any(parameter._post_accumulate_grad_hooks for parameter in model.parameters())


@pytest.mark.parametrize(
    ("kind", "constrain", "is_found"),
    [
        (torch.optim.SGD, lambda weight: weight.mul_(torch.tensor([1, 0])), True),
        (torch.optim.SGD, lambda weight: weight.abs_(), True),
        (SharpnessAware, lambda weight: None, False),
    ],
)
def test_a_constraint_is_found_although_it_leaves_the_norm_as_it_is(kind, constrain, is_found):
    def body(model, optimizer, batch, number):
        with_closure(model, optimizer, batch, number)
        constrain(model[0].weight.data)

    model = new_model()
    model[0].weight.data.abs_()[:, 1] = 0
    assert bool(trained(model, kind(model.parameters(), 1e-4), body).constraints.changes) == is_found
