"""The constraint that a user's own optimizer puts on the weights inside its step, as projected descent does."""

import copy
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress

import torch
from torch import Tensor
from torch.optim import Optimizer

from skerry.trainer.optimizers import wrapped_by


def project(optimizer: Optimizer) -> bool:
    """Returns whether a weight has moved. Call it between batches.

    The optimizer takes steps at a rate of 0, with gradients of 0. A projection does the same to the same weights every
    time, and nothing to its own result. Any other change is undone.
    """
    is_torchs = type(optimizer).step.__module__.startswith("torch.optim.")
    if is_torchs or wrapped_by(optimizer) or not all("lr" in group for group in optimizer.param_groups):
        return False
    weights = [weight for group in optimizer.param_groups for weight in group["params"] if weight.requires_grad]
    before = kept = _copies(weights)
    with suppress(Exception), _state_kept(optimizer):  # it may need a closure
        first = _idle_step(optimizer, weights, before)
        tries = zip(first, _idle_step(optimizer, weights, before), _idle_step(optimizer, weights, first), strict=True)
        kept = [
            new if new.allclose(again) and new.dist(twice) <= 0.01 * new.dist(old) else old
            for old, (new, again, twice) in zip(before, tries, strict=True)
        ]
    for weight, values in zip(weights, kept, strict=True):
        weight.data.copy_(values)
        weight.grad = None
    return not all(map(torch.equal, kept, before))


def _idle_step(optimizer: Optimizer, weights: list[Tensor], start: list[Tensor]) -> list[Tensor]:
    for group in optimizer.param_groups:
        group["lr"] = 0.0
    for weight, values in zip(weights, start, strict=True):
        weight.data.copy_(values)
        weight.grad = torch.zeros_like(weight)
    optimizer.step()
    return _copies(weights)


@contextmanager
def _state_kept(optimizer: Optimizer) -> Iterator[None]:
    state, groups = dict(optimizer.state), [dict(group) for group in optimizer.param_groups]
    optimizer.state.update({weight: copy.deepcopy(each) for weight, each in state.items()})
    try:
        yield
    finally:
        optimizer.state.clear()
        optimizer.state.update(state)
        for group, settings in zip(optimizer.param_groups, groups, strict=True):
            group.update(settings)


def _copies(weights: Iterable[Tensor]) -> list[Tensor]:
    return [weight.detach().clone() for weight in weights]
