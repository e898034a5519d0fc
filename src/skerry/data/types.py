"""A batch keeps its types. Only floats that the task would fail on are cast, and no more of them than it needs."""

from collections.abc import Callable, Sequence
from typing import Any

import torch
from torch import Tensor, nn

from skerry.data.attached import Attached
from skerry.data.nested import leaves, with_leaves

Types = tuple[torch.dtype, ...]  # of a batch's floats, in their order


class BatchTypes(Attached):
    """`trial()` gives a test of whether the task can train on a batch."""

    def __init__(self, trial: Callable[[], Callable[[Any], bool]]) -> None:
        self._trial, self._found = trial, dict[tuple[Types, Types], Types]()

    def of(self, batch: Any, weights: Types) -> Types | None:
        """None if no types will do, as for a batch with a bad row."""
        given = types_in(batch)
        if (given, weights) in self._found:
            return self._found[given, weights]
        works = self._trial()
        single = tuple(torch.float32 if each == torch.float64 else each for each in given)
        ways = dict.fromkeys([given, single, *((each,) * len(given) for each in weights)])
        if (types := next((each for each in ways if works(cast_to(batch, each))), None)) is None:
            return None
        for place, own in enumerate(given):
            spared = (*types[:place], own, *types[place + 1 :])
            types = spared if types not in (given, spared) and works(cast_to(batch, spared)) else types
        return self._found.setdefault((given, weights), types)


def typed_for(batch: Any, model: nn.Module) -> Any:
    """Without a task to try it on, a type that no weight has gives way to the weights' widest."""
    given, weights = types_in(batch), _weight_types(model)
    if len({*given, *weights}) < 2 or not weights:
        return batch
    known = BatchTypes.on(model)
    types = known.of(batch, weights) if known else None
    return cast_to(batch, types or [each if each in weights else weights[0] for each in given])


def widened(values: Tensor) -> Tensor:
    """In float32, unless it is in float64."""
    return values.to(torch.promote_types(values.dtype, torch.float32))


def types_in(batch: Any) -> Types:
    return tuple(leaf.dtype for leaf in leaves(batch) if _is_float(leaf))


def cast_to(batch: Any, types: Sequence[torch.dtype]) -> Any:
    wanted = iter(types)
    return with_leaves(batch, (leaf.to(next(wanted)) if _is_float(leaf) else leaf for leaf in leaves(batch)))


def _weight_types(model: nn.Module) -> Types:
    """The widest first."""
    found = dict.fromkeys(weight.dtype for weight in model.parameters() if weight.is_floating_point())
    return tuple(sorted(found, key=lambda each: -each.itemsize))


def _is_float(leaf: object) -> bool:
    return isinstance(leaf, Tensor) and leaf.is_floating_point()
