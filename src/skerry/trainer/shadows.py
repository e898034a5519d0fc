"""What the user's code would have made of some weights, had they been huge.

Each simple operation on their memory is repeated on a stand-in for it. The weights themselves are left alone, so
nothing that the user's code computes or keeps is changed.
"""

from collections.abc import Iterable, Mapping, Sequence
from typing import Any
from weakref import WeakKeyDictionary

import torch
from torch import Tensor, UntypedStorage
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves, tree_map_only

from skerry.data.devices import tolerated
from skerry.tasks.tracing.rewrites import written_by

HUGE = 1e9
FOLLOWED = {"copy", "clone", "to_copy", "fill", "zero", "masked_fill", "index_put", "where", "renorm", "softmax"}
FOLLOWED |= {"linalg_vector_norm", "norm", "sum", "mean", "max", "min", "amax", "amin", "hardtanh", "index"}
FOLLOWED |= {"foreach_clamp_min", "foreach_clamp_max", "foreach_maximum", "foreach_minimum"}


class Shadows(TorchDispatchMode):
    supports_higher_order_operators = True

    def __init__(self, weights: Iterable[Tensor], random: torch.Generator) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._memory = WeakKeyDictionary[UntypedStorage, UntypedStorage]()
        for weight in weights:
            self._cover(weight)
            self.of(weight).copy_(HUGE * (2 * torch.randint(2, weight.shape, generator=random, device="cpu") - 1))

    def of(self, values: Tensor) -> Tensor:
        """The stand-in, or else the values themselves."""
        if not self._covers(values):
            return values
        memory = self._memory[values.untyped_storage()]
        return values.new_empty(0).set_(memory, values.storage_offset(), values.shape, values.stride())

    def __torch_dispatch__(
        self, func: Any, types: Sequence[type], args: Sequence[Any] = (), kwargs: Mapping[str, Any] | None = None
    ) -> Any:
        kwargs, shadows = dict(kwargs or {}), []
        with tolerated():
            if _is_followed(func) and any(map(self._covers, tree_leaves((args, kwargs)))):
                for values in written_by(func, args, kwargs):
                    self._cover(values)
                positional, named = tree_map_only(Tensor, self.of, (args, kwargs))
                shadows = tree_leaves(func(*positional, **named))
        result = func(*args, **kwargs)
        for values, shadow in zip(tree_leaves(result), shadows, strict=False):
            if _is_plain(values) and not self._covers(values) and _places(values) == _places(shadow):
                self._memory[values.untyped_storage()] = shadow.untyped_storage()
        return result

    def _cover(self, values: Tensor) -> None:
        if not self._covers(values):
            self._memory[values.untyped_storage()] = values.untyped_storage().clone()  # type: ignore[no-untyped-call]

    def _covers(self, values: Any) -> bool:
        return _is_plain(values) and values.untyped_storage() in self._memory


def _is_followed(func: Any) -> bool:
    is_simple = torch.Tag.pointwise in func.tags or func.overloadpacket.__name__.strip("_") in FOLLOWED
    return is_simple and torch.Tag.nondeterministic_seeded not in func.tags


def _is_plain(values: object) -> bool:
    return type(values) in (Tensor, torch.nn.Parameter) and getattr(values, "layout", None) == torch.strided


def _places(values: Tensor) -> tuple[object, ...]:
    return values.shape, values.stride(), values.storage_offset()
