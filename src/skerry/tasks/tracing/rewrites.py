"""Which trained weights a forward pass writes to, as a lookup with `max_norm` or a layer that bounds itself does.

Such a weight cannot be cut, since a contribution has no room for changes outside a core. Nor can other units be folded
into it, since the bound would then act on other values. A bound may not be reached yet, so every write counts.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from typing import Any

import torch
from torch import Tensor, nn
from torch.utils._pytree import tree_leaves

from skerry.data.attached import Attached
from skerry.tasks.dispatch import EagerMode
from skerry.tasks.tracing.passes import Call, calls_of, trial_pass

_TABLES = (nn.Embedding, nn.EmbeddingBag)


class Projection(Attached):
    """The `project` of a task or a loop."""

    def __init__(self, project: Callable[[nn.Module], object]) -> None:
        self._project = project

    def __call__(self, model: nn.Module) -> None:
        with torch.no_grad():
            self._project(model)


def projected_weights(model: nn.Module) -> set[str]:
    """The names of those that its `project` writes to, even if they are within their bounds."""
    if (project := Projection.on(model)) is None:
        return set()
    found = rewritten_weights(model, [lambda model, _: project(model)], None)
    return {name for name, weight in model.named_parameters() if weight in found}


def self_bounding(model: nn.Module, batch: Any) -> set[str]:
    """The names of the weights that the model itself writes to, in any use of it."""
    with torch.no_grad():
        found = rewritten_weights(model, calls_of(None).values(), batch)
    tables = {each.weight for each in model.modules() if isinstance(each, _TABLES) and each.max_norm}
    return {name for name, weight in model.named_parameters() if weight in found or weight in tables}


def rewritten_weights(model: nn.Module, calls: Iterable[Call], batch: Any) -> set[nn.Parameter]:
    before, watch = {weight: weight.data for weight in model.parameters() if weight.requires_grad}, _WriteWatch()
    with trial_pass(model, training=True), watch:
        for call in calls:
            with suppress(Exception):
                call(model, batch)
    return {w for w, old in before.items() if _memory(old) in watch.written or _memory(old) != _memory(w)}


class _WriteWatch(EagerMode):  # type: ignore[no-untyped-call]
    def __init__(self) -> None:
        super().__init__()
        self.written: set[int] = set()

    def __torch_dispatch__(
        self, func: Any, types: Sequence[type], args: Sequence[Any] = (), kwargs: Mapping[str, Any] | None = None
    ) -> Any:
        targets = written_by(func, args, kwargs or {})
        self.written |= {_memory(each) for each in targets if each.layout == torch.strided}
        return func(*args, **(kwargs or {}))


def written_by(func: Any, args: Sequence[Any], kwargs: Mapping[str, Any]) -> list[Tensor]:
    arguments = func._schema.arguments
    given = {each.name: value for each, value in zip(arguments, args, strict=False)} | dict(kwargs)
    outputs = (each.name for each in arguments if each.alias_info and each.alias_info.is_write)
    return [each for each in tree_leaves([given.get(name) for name in outputs]) if isinstance(each, Tensor)]


def _memory(tensor: Tensor) -> int:
    return tensor.untyped_storage().data_ptr()
