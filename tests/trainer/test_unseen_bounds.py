"""A bound on a weight must be refused, or be stated by `project` and hold for the weights that users get."""

import pytest
import torch

import skerry
from skerry.errors import BadInput
from skerry.tasks.conversion import convert, scalers_of
from skerry.tasks.model import layout_of
from skerry.tasks.tracing.layout import traced
from skerry.tensors.scales import fold
from skerry.trainer import jobs
from skerry.trainer.bounds import Bounds
from skerry.trainer.daemon_link import Stopped
from skerry.trainer.initial import site_task
from skerry.trainer.optimizers import OptimizerWatch
from tests.trainer.lone_site import LoneSite
from tests.trainer.loops import loader_of

BOUND = 0.05
TASK = f"""
import torch

def build_model():
    model = torch.nn.Linear(4, 1)
    torch.nn.init.zeros_(model.weight)
    return model

def site_data(site):
    x = torch.randn(640, 4, generator=torch.Generator().manual_seed(0))
    return x, 300 * (x[:, :1] - x[:, 1:2])

def build_optimizer(parameters):
    optimizer = torch.optim.Adam(parameters, lr=0.001)
    optimizer.register_step_post_hook(lambda *_: parameters[0].data.clamp_(-{BOUND}, {BOUND}))
    return optimizer
"""


def by_the_task(bundle):
    jobs.train(bundle, "cpu")


def by_a_loop_that_reaches_it_after_fifty_batches(bundle, is_due=lambda _: True, project=None):
    task = site_task(bundle)
    model, rows = task.build_model(), task._module.site_data(None)
    optimizer, batches = torch.optim.Adam(model.parameters()), loader_of(*rows, size=16)
    with skerry.join(bundle, model, optimizer, rows=640, project=project) as run:
        for features, targets in run.batches(batches):
            optimizer.zero_grad()
            torch.nn.functional.mse_loss(model(features), targets).backward()
            optimizer.step()
            if is_due(model.weight):
                model.weight.data.clamp_(-BOUND, BOUND)


def by_a_loop_that_looks_first(bundle):
    by_a_loop_that_reaches_it_after_fifty_batches(bundle, lambda weight: weight.abs().max() > BOUND)


def by_a_loop_that_states_it(bundle):
    by_a_loop_that_reaches_it_after_fifty_batches(bundle, lambda _: False, lambda m: m.weight.clamp_(-BOUND, BOUND))


@pytest.mark.parametrize(
    "train",
    [by_the_task, by_a_loop_that_reaches_it_after_fifty_batches, by_a_loop_that_looks_first, by_a_loop_that_states_it],
)
def test_a_bound_on_a_standardised_layer_is_refused_or_holds_in_raw_units(tmp_path, monkeypatch, train):
    (tmp_path / "task.py").write_text(TASK)
    monkeypatch.setattr(torch, "set_flush_denormal", bool)
    site = LoneSite(tmp_path, monkeypatch, tmp_path / "task.py", steps=400)
    site.stop_at = 120
    with pytest.raises((BadInput, Stopped)) as ending:
        train(site.bundle)
    assert ("to a bound" in str(ending.value)) == (train is not by_a_loop_that_states_it)
    if train is by_a_loop_that_states_it:
        shipped, scales = fold(site.bundle.plan.layout, site.last().weights)
        assert scales and abs(shipped["weight"]).max() == pytest.approx(BOUND)


def is_refused(after, optimizer=torch.optim.AdamW, **settings):
    """Also checks that the weights end as they do unwatched."""
    results = []
    for is_watching in (False, True):
        torch.manual_seed(0)
        model = torch.nn.Linear(4, 3)
        scalers_of(convert(model, traced(layout_of(model), model)))[0].values.fill_(3)
        bounds, stepped, kept = Bounds(model), optimizer(model.parameters(), **settings), model.weight.detach().clone()
        for _ in range(3):
            model(torch.randn(8, 4)).square().mean().backward()
            if is_watching:
                bounds.before_step(stepped)
            stepped.step()
            with torch.no_grad():
                after(model.weight, kept)
            bounds.end_batch()
        results.append(torch.cat([model.weight, kept]))
    assert torch.equal(*results)
    try:
        bounds.check()
    except BadInput:
        return True
    return False


def max_norm(weight, _):
    norms = weight.norm(dim=1, keepdim=True)
    weight *= norms.clamp(max=50) / (norms + 1e-8)


FAR_BOUNDS = {
    "one side": lambda weight, _: weight.clamp_(max=50),
    "signs": lambda weight, _: weight.clamp_(min=0),
    "a rotation": lambda weight, _: weight.copy_(torch.linalg.qr(weight.T)[0].T),
    "a length": lambda weight, _: weight.renorm_(2, 0, 50),
    "a length by hand": max_norm,
    "new data": lambda weight, _: setattr(weight, "data", weight.data.clamp(-50, 50)),
    "by a mask": lambda weight, _: weight.__setitem__(weight > 50, 50),
    "one column": lambda weight, _: weight[:, 1].copy_(weight[:, 1].clip(-50, 50)),
}
NO_BOUNDS = {
    "a moving average": lambda weight, kept: kept.lerp_(weight, 0.01),
    "a return to it": lambda weight, kept: weight.copy_(kept.lerp_(weight, 0.001)),
    "shrinking": lambda weight, _: weight.copy_(weight.sign() * (weight.abs() - 0.01).relu()),
    "decay by a mask": lambda weight, kept: weight.__setitem__(kept > 0, 0.999 * weight[kept > 0]),
    "noise": lambda weight, _: weight.add_(torch.randn_like(weight)),
    "a guard": lambda weight, _: weight.nan_to_num_().clamp_(-1e6, 1e6),
    "fewer digits": lambda weight, _: weight.copy_(weight.half()),
    "a look": lambda weight, kept: kept.add_(weight.clamp(-1, 1) @ torch.eye(4) + weight.norm().item()),
}


@pytest.mark.parametrize("name", FAR_BOUNDS | NO_BOUNDS)
def test_a_bound_shows_long_before_it_is_reached_and_other_habits_are_none(name):
    assert is_refused((FAR_BOUNDS | NO_BOUNDS)[name]) == (name in FAR_BOUNDS)


@pytest.mark.parametrize("name", ["SGD", "Adam", "AdamW", "RMSprop", "Adagrad", "Adadelta", "NAdam", "ASGD"])
@pytest.mark.parametrize("foreach", [False, True])
def test_an_optimizers_own_update_is_no_bound(name, foreach):
    assert not is_refused(lambda *_: None, getattr(torch.optim, name), weight_decay=0.1, foreach=foreach)


def test_a_frozen_copy_that_follows_halfway_is_no_bound():
    model = torch.nn.ModuleDict({"student": torch.nn.Linear(4, 8), "teacher": torch.nn.Linear(4, 8)})
    model.teacher.requires_grad_(False).load_state_dict(model.student.state_dict())
    model.forward = lambda x: model.student(x) - model.teacher(x)
    scaler = scalers_of(convert(model, traced(layout_of(model), model)))[0]
    scaler.values.fill_(3)
    bounds = Bounds(model)
    for _ in range(3):
        bounds.before_step(torch.optim.SGD(model.student.parameters()))
        model.teacher.bias.lerp_(model.student.bias.detach(), 0.5)
        bounds.end_batch()
    assert "teacher" in scaler.scaling.modules
    bounds.check()


def bound_found(model, step, batches):
    watch = OptimizerWatch(model)
    with watch.watching():
        for number in range(batches):
            watch.begin_batch(number, True)
            model.weight.grad = torch.ones_like(model.weight)
            step(number)
            watch.end_batch()
    return watch.constraints.bounds.found


class ClampingNowAndThen(torch.optim.SGD):
    def __init__(self, weight, period):
        super().__init__([weight], 0.01)
        self.weight, self.period, self.count = weight, period, 0

    def step(self):
        super().step()
        self.count += 1
        if self.count % self.period == 0:
            self.weight.data.clamp_(min=0)


@pytest.mark.parametrize("period", [10, 50])
def test_a_rare_clamp_inside_an_optimizers_step_is_found(period):
    optimizer = ClampingNowAndThen((model := torch.nn.Linear(30, 1)).weight, period)
    assert bound_found(model, lambda _: optimizer.step(), 400)


def test_so_is_one_behind_an_if_in_an_optimizers_hook():
    def hook(*_):
        if model.weight.min() < -1:
            model.weight.data.clamp_(min=-1)

    optimizer = torch.optim.SGD((model := torch.nn.Linear(30, 1)).parameters(), 0.01)
    optimizer.register_step_post_hook(hook)
    assert bound_found(model, lambda _: optimizer.step(), 150)


TAKING_BACK = {
    "a copy": lambda weight, before: weight.data.copy_(before),
    "new data": lambda weight, before: setattr(weight, "data", before),
    "a blend": lambda weight, before: weight.data.lerp_(before, 1.0),
    "a part": lambda weight, before: weight.data.copy_(torch.where(torch.rand_like(before) < 0.5, before, weight.data)),
}


@pytest.mark.parametrize("has_clamp", [False, True])
@pytest.mark.parametrize("way", TAKING_BACK)
def test_a_step_that_is_taken_back_is_no_bound(way, has_clamp):
    optimizer = torch.optim.SGD((model := torch.nn.Linear(30, 1)).parameters(), 0.01)

    def step(number):
        before = model.weight.detach().clone()
        optimizer.step()
        if number % 4 == 3:
            TAKING_BACK[way](model.weight, before)
        model.weight.data.clamp_(min=-5 if has_clamp else -torch.inf)

    assert bool(bound_found(model, step, 12)) == has_clamp


@pytest.mark.parametrize("way", TAKING_BACK)
def test_many_steps_that_are_taken_back_by_lot_are_no_bound(way):
    torch.manual_seed(0)
    optimizer = torch.optim.SGD((model := torch.nn.Linear(30, 1)).parameters(), 0.01)

    def step(_):
        model.bias.grad, before = torch.ones(1), {each: each.detach().clone() for each in model.parameters()}
        optimizer.step()
        for pair in (pair for pair in before.items() if torch.rand(()) < 0.5):
            TAKING_BACK[way](*pair)

    assert not bound_found(model, step, 200)


def test_units_that_an_optimizer_rarely_resets_are_no_bound():
    def reset(*_):
        if (count := next(steps)) % 40 == 0:
            model.weight.data[0, count // 40] = 0

    optimizer, steps = torch.optim.SGD((model := torch.nn.Linear(30, 1)).parameters(), 0.01), iter(range(1, 131))
    optimizer.register_step_post_hook(reset)
    assert not bound_found(model, lambda _: optimizer.step(), 130)
