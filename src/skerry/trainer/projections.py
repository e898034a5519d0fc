"""What a user's own optimizer does to the weights even at a rate of 0: it may project them, or overwrite them."""

import copy
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from typing import Any

import torch
from torch import Tensor
from torch.nn import Module
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler
from torch.optim.optimizer import _global_optimizer_post_hooks, _global_optimizer_pre_hooks

from skerry.data.nested import leaves
from skerry.tasks.undo import random_state_kept
from skerry.trainer.optimizers import wrapped_by

# A trial compares three steps, so many apart. One step in a few may do more, as Lookahead's does, and for any period
# above 1 some trial misses those.
STRIDES = (1, 1, 1, 2, 2, 3, 3)


def project(optimizer: Optimizer) -> bool:
    """Returns whether a weight has moved. Call it between batches.

    The optimizer takes steps at a rate of 0, with gradients of 0. A projection does the same to the same weights every
    time, and nothing to its own result. Any other change is undone.
    """
    nest = _nest(optimizer)
    has_rates = all("lr" in group for each in nest if not wrapped_by(each) for group in each.param_groups)
    if not has_rates or all(_is_torchs(each) and not _is_hooked(each) for each in nest):
        return False
    before = kept = _copies(weights := _weights(optimizer))
    with suppress(Exception), ExitStack() as undo:  # it may need a closure
        for each in nest:
            undo.enter_context(_state_kept(each))
        for stride in STRIDES:
            first = _idle_step(optimizer, weights, before)
            again, twice = (_last_idle_step(optimizer, weights, start, stride) for start in (before, first))
            holds = [*map(_is_projection, before, first, again, twice)]
            kept = [new if is_held else old for old, new, is_held in zip(kept, first, holds, strict=True)]
            if all(holds):
                break
    for weight, values in zip(weights, kept, strict=True):
        weight.data.copy_(values)
        weight.grad = None
    return not all(map(torch.equal, kept, before))


def overwrites(optimizer: Optimizer) -> bool:
    """Whether it computes most weights from its own state, whatever they were, as one with master copies does.

    Only copies of it step, and no hook hears of that.
    """
    if all(map(_is_torchs, _nest(optimizer))):
        return False
    with suppress(Exception), random_state_kept(), _without_global_hooks():
        above, below = (_step_from_afar(optimizer, side) for side in (1, -1))
        same = sum(one.numel() for one, other in zip(above, below, strict=True) if one.equal(other))
        return 2 * same > sum(map(torch.numel, above))
    return False


def keep_repeated(weights: Sequence[Tensor], results: list[list[Tensor]]) -> bool:
    """Takes the values that two tries from the present weights both gave. Returns whether a weight has moved."""
    has_moved = False
    for weight, first, second in zip(weights, *results, strict=True) if len(results) == 2 else ():
        if torch.allclose(first, second) and not torch.allclose(second, weight):
            weight.data.copy_(second)
            has_moved = True
    return has_moved


def _is_torchs(optimizer: Optimizer) -> bool:
    return type(optimizer).step.__module__.startswith("torch.optim.")


def _is_hooked(optimizer: Optimizer) -> bool:
    """Whether the user has added to the step of one of torch's. A scheduler also replaces it, to count the steps."""
    step: Any = vars(optimizer).get("step")
    while getattr(step, "__globals__", {}).get("__name__", "").startswith("torch.optim."):
        step = getattr(step, "__wrapped__", None)
        if step is type(optimizer).step:
            step = None
    return bool(step or optimizer._optimizer_step_pre_hooks or optimizer._optimizer_step_post_hooks)


def _is_projection(old: Tensor, new: Tensor, again: Tensor, twice: Tensor) -> bool:
    return new.allclose(again) and bool(new.dist(twice) <= 0.01 * new.dist(old))


def _weights(optimizer: Optimizer) -> list[Tensor]:
    return [weight for group in optimizer.param_groups for weight in group["params"] if weight.requires_grad]


def _nest(optimizer: Optimizer) -> list[Optimizer]:
    """It, and all that it wraps."""
    found = [optimizer]
    for each in found:
        found.extend(inner for inner in wrapped_by(each) if inner not in found)
    return found


def _step_from_afar(optimizer: Optimizer, side: int) -> list[Tensor]:
    weights = _weights(twin := _twin(optimizer))
    return _idle_step(twin, weights, [old + side * (1 + old.abs()) for old in _copies(weights)])


def _twin(optimizer: Optimizer) -> Optimizer:
    """With weights of its own. `deepcopy` would drop an optimizer's attributes, and copy all that those lead to."""
    twins = {each: object.__new__(type(each)) for each in _nest(optimizer)}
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


def _idle_step(optimizer: Optimizer, weights: list[Tensor], start: list[Tensor]) -> list[Tensor]:
    for group in (group for each in _nest(optimizer) for group in each.param_groups):
        group.update({"lr": 0.0} if "lr" in group else {})
    for weight, values in zip(weights, start, strict=True):
        weight.data.copy_(values)
        weight.grad = torch.zeros_like(weight)
    optimizer.step()
    return _copies(weights)


def _last_idle_step(optimizer: Optimizer, weights: list[Tensor], start: list[Tensor], steps: int) -> list[Tensor]:
    for _ in range(steps - 1):
        _idle_step(optimizer, weights, start)
    return _idle_step(optimizer, weights, start)


@contextmanager
def _state_kept(optimizer: Optimizer) -> Iterator[None]:
    state, groups = dict(optimizer.state), [dict(group) for group in optimizer.param_groups]
    held = [*leaves([value for name, value in vars(optimizer).items() if name != "state"])]
    tensors = [each for each in held if isinstance(each, Tensor)]
    owners = [optimizer, *(each for each in held if isinstance(each, LRScheduler))]
    attributes, values = [dict(vars(owner)) for owner in owners], _copies(tensors)
    optimizer.state.update({weight: copy.deepcopy(each) for weight, each in state.items()})
    try:
        yield
    finally:
        for owner, kept in zip(owners, attributes, strict=True):
            vars(owner).update(kept)
        optimizer.state.clear()
        optimizer.state.update(state)
        for group, settings in zip(optimizer.param_groups, groups, strict=True):
            group.update(settings)
        for tensor, old in zip(tensors, values, strict=True):
            tensor.data.copy_(old)


def _copies(weights: Iterable[Tensor]) -> list[Tensor]:
    return [weight.detach().clone() for weight in weights]
