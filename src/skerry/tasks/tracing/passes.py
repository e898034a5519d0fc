"""Running a model on a made-up batch, in every way that a run may call it, without leaving a mark on it."""

import warnings
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.utils._pytree import tree_leaves

from skerry.formats.structure import Example
from skerry.tasks.objective import Loss
from skerry.tasks.scaling.standardized import clamps_in
from skerry.tasks.undo import eagerly

Call = Callable[[nn.Module, Any], object]

ROWS = 7  # of a made-up batch; no layer is likely to take that for its channels
MODES = {"training": True, "evaluating": False}


def calls_of(loss: Loss | None) -> dict[str, Call]:
    forwards: dict[str, Call] = {"labelled": lambda model, batch: model(*batch[:-1]), "unlabelled": _call_on_all}
    return forwards if loss is None else {"loss": loss, **forwards}


def _call_on_all(model: nn.Module, batch: Any) -> object:
    return model(**batch) if isinstance(batch, Mapping) else model(*batch) if isinstance(batch, list) else model(batch)


def made_up(example: Example, integers: Sequence[int], like: Tensor) -> Any:
    """The same batch on every machine, on the device of `like` and with its type of floats.

    Floats lie between 0 and 1, where logarithms and probabilities are at home.
    """
    random = np.random.Generator(np.random.PCG64(0))

    def fill(part: Example) -> Any:
        if not part.dtype:
            items = [fill(item) for item in part.items]
            return items if part.keys is None else dict(zip(part.keys, items, strict=True))
        dtype, draws = getattr(torch, part.dtype), torch.as_tensor(random.random(part.shape))
        if dtype.is_floating_point:
            return draws.to(like)
        return torch.tensor(integers)[(draws * len(integers)).long()].to(like.device, dtype)

    return fill(example)


def floats_in(anything: object) -> list[Tensor]:
    parts = [inner for leaf in tree_leaves(anything) for inner in tree_leaves(_fields(leaf))]
    return [part for part in parts if isinstance(part, Tensor) and part.is_floating_point()]


def _fields(leaf: object) -> object:
    """A dataclass or a distribution holds its tensors as attributes."""
    return leaf if isinstance(leaf, Tensor | nn.Module) else getattr(leaf, "__dict__", leaf)


def first_weight(model: nn.Module) -> Tensor:
    return next(weight for weight in model.parameters() if weight.is_floating_point())


@contextmanager
def trial_pass(model: nn.Module, *, training: bool, is_made_up: bool = True) -> Iterator[None]:
    """Afterwards the model has its attributes, buffers and weights back, and torch its random state."""
    modes = [(module, dict(vars(module)), dict(module._buffers)) for module in model.modules()]
    kept = [(tensor, tensor.detach().clone()) for tensor in (*model.buffers(), *model.parameters())]
    with ExitStack() as stack:
        stack.enter_context(torch.random.fork_rng(devices=[]))
        stack.enter_context(warnings.catch_warnings(action="ignore"))
        stack.enter_context(eagerly())
        torch.default_generator.manual_seed(0)
        for clamp in clamps_in(model):
            stack.callback(setattr, clamp, "is_on", clamp.is_on)
            clamp.is_on &= not is_made_up
        try:
            model.train(training)
            yield
        finally:
            for module, attributes, buffers in modes:
                vars(module).clear()
                vars(module).update(attributes)
                module._buffers.update(buffers)
            for tensor, values in kept:
                if tensor.grad_fn:  # it was updated from a batch that was being traced
                    tensor.detach_()
                tensor.data = tensor.data.copy_(values) if tensor.shape == values.shape else values
