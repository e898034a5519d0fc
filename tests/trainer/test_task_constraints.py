"""A clamp in a task's optimizer or loss holds in the model that the fleet ships."""

import copy

import pytest
import torch

from skerry.trainer.projections import project
from tests.trainer.loops import Lookahead, Wrapper


def patched(optimizer, weight):
    def both(step=optimizer.step):
        step()
        weight.data.clamp_(min=0)

    optimizer.step = both
    return optimizer


class Clamping(Wrapper):
    def step(self):
        self.inner.step()
        self.param_groups[0]["params"][0].data.clamp_(min=0)


class Bare(torch.optim.Optimizer):
    """Like Accelerate's wrapper, it never calls `Optimizer.__init__`."""

    param_groups = property(lambda self: self.inner.param_groups)
    state = property(lambda self: self.inner.state)

    def __init__(self, parameters):
        self.inner = torch.optim.AdamW(parameters)

    def state_dict(self):
        return self.inner.state_dict()

    def step(self):
        self.inner.step()
        self.param_groups[0]["params"][0].data.clamp_(min=0)


class LookingAhead(Lookahead):
    period = 5

    def step(self):
        self.inner.step()
        self.count, weight = self.count + 1, self.param_groups[0]["params"][0]
        if self.count % self.period == 0:
            weight.data.copy_(self.slow[0].lerp_(weight.data, 0.5))
        weight.data.clamp_(min=0)


@pytest.mark.parametrize("steps", range(5))
@pytest.mark.parametrize(
    "build",
    [
        lambda weight: Clamping([weight], 0.1),
        lambda weight: Bare([weight]),
        lambda weight: LookingAhead([weight], 0.1),
        lambda weight: patched(torch.optim.AdamW([weight]), weight),
    ],
    ids=["wrapper", "bare wrapper", "lookahead", "replaced step"],
)
def test_a_clamp_around_another_optimizers_step_is_applied_and_nothing_else_changes(build, steps):
    optimizer = build(weight := torch.nn.Parameter(torch.ones(3)))
    for _ in range(steps):
        weight.grad = torch.ones(3)
        optimizer.step()
    weight.data.copy_(torch.tensor([-1.0, 2, 3]))

    def state():
        return copy.deepcopy([optimizer.state_dict(), *map(vars(optimizer).get, ("slow", "count"))])

    before = state()
    assert project(optimizer) and weight.tolist() == [0, 2, 3]
    assert repr(state()) == repr(before)


@pytest.mark.parametrize("kind", [torch.optim.AdamW, Lookahead])
def test_an_optimizer_without_a_clamp_moves_nothing(kind):
    optimizer = kind([weight := torch.nn.Parameter(-torch.ones(3))], 0.1)
    assert not project(optimizer) and weight.tolist() == [-1] * 3


@pytest.mark.parametrize("period", range(2, 9))
def test_a_clamp_is_applied_in_an_optimizer_that_pulls_the_weights_in_every_second_step(period):
    for count in range(period):
        optimizer = LookingAhead([weight := torch.nn.Parameter(torch.ones(3))], 0.1)
        optimizer.period, optimizer.count = period, count
        weight.data.copy_(torch.tensor([-2.0, 2, 3]))
        assert project(optimizer) and weight.tolist() == [0, 2, 3]
        assert (optimizer.count, optimizer.slow[0].tolist()) == (count, [0, 0, 0])


def test_a_clamp_is_applied_although_the_optimizer_pulls_the_weights_back_across_it():
    optimizer = LookingAhead([weight := torch.nn.Parameter(torch.tensor([-1.0, 2, 3]))], 0.1)
    optimizer.period = 2
    project(optimizer)
    assert weight.min() >= 0


def decaying(weight):
    optimizer = torch.optim.SGD([weight])
    optimizer.register_step_post_hook(lambda *_: weight.data.mul_(0.9))
    return optimizer


def test_a_pull_in_every_step_is_no_constraint():
    assert not project(decaying(weight := torch.nn.Parameter(torch.tensor([-1.0, 2, 3]))))
    assert weight.tolist() == [-1, 2, 3]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no step is free of the pull")
def test_a_clamp_is_applied_in_an_optimizer_that_pulls_the_weights_in_every_step():
    weight = torch.nn.Parameter(torch.tensor([-1.0, 2, 3]))
    project(patched(decaying(weight), weight))
    assert weight.min() >= 0
