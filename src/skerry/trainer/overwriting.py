"""Whether a user's own optimizer overwrites the weights, even at a rate of 0."""

import copy
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import torch
from torch import Tensor
from torch.nn import Module
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler
from torch.optim.optimizer import _global_optimizer_post_hooks, _global_optimizer_pre_hooks

from skerry.data.devices import tolerated
from skerry.data.nested import leaves
from skerry.tasks.undo import random_state_kept
from skerry.trainer.optimizers import nest_of, parameters_of


def overwrites(optimizer: Optimizer) -> bool:
    """Whether it computes most weights from its own state, whatever they were, as one with master copies does.

    Only copies of it step, and no hook hears of that.
    """
    if all(type(each).step.__module__.startswith("torch.optim.") for each in nest_of(optimizer)):
        return False
    with tolerated(), random_state_kept(), _without_global_hooks():
        above, below = (_step_from_afar(optimizer, side) for side in (1, -1))
        same = sum(one.numel() for one, other in zip(above, below, strict=True) if one.equal(other))
        return 2 * same > sum(map(torch.numel, above))
    return False


def _step_from_afar(optimizer: Optimizer, side: int) -> list[Tensor]:
    """The weights of a copy, after a step from far away at a rate of 0 and with gradients of 0."""
    twin = _twin(optimizer)
    weights = [weight for weight in parameters_of(twin) if weight.requires_grad]
    for group in (group for each in nest_of(twin) for group in each.param_groups):
        group.update({"lr": 0.0} if "lr" in group else {})
    for weight in weights:
        weight.data.add_(side * (1 + weight.data.abs()))
        weight.grad = torch.zeros_like(weight)
    twin.step()
    return weights


def _twin(optimizer: Optimizer) -> Optimizer:
    """With weights of its own. `deepcopy` would drop an optimizer's attributes, and copy all that those lead to."""
    twins = {each: object.__new__(type(each)) for each in nest_of(optimizer)}
    held: dict[Optimizer, dict[str, object]] = {
        each: {name: {} if name.endswith("_hooks") else value for name, value in vars(each).items() if name != "step"}
        for each in twins
    }
    shared = {id(leaf): leaf for leaf in leaves(held) if not isinstance(leaf, Tensor | Module | LRScheduler)}
    memo = shared | {id(each): twin for each, twin in twins.items()}
    for each, twin in twins.items():
        vars(twin).update(copy.deepcopy(held[each], memo))
    return twins[optimizer]


@contextmanager
def _without_global_hooks() -> Iterator[None]:
    registries: list[dict[int, Any]] = [_global_optimizer_pre_hooks, _global_optimizer_post_hooks]
    kept = [dict(hooks) for hooks in registries]
    for hooks in registries:
        hooks.clear()
    try:
        yield
    finally:
        for hooks, before in zip(registries, kept, strict=True):
            hooks.update(before)
