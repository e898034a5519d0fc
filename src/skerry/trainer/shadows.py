"""What the user's code would have made of some weights, had they been huge.

Each simple operation on their memory is repeated on a stand-in for it. The weights themselves are left alone, so
nothing that the user's code computes or keeps is changed. Values that owe nothing to the weights and take their place,
as when a step is taken back, are earlier or other weights, and so would have been huge too.
"""

from collections.abc import Iterable, Mapping, Sequence
from functools import cache
from typing import Any
from weakref import WeakKeyDictionary, WeakSet

import torch
from torch import Tensor, UntypedStorage
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves, tree_map_only

from skerry.data.devices import tolerated
from skerry.tasks.tracing.rewrites import written_by

HUGE, SIGNS = 1e9, 257  # so many signs are drawn, and then repeat
WIDEST = 1e4  # a wider bound only guards against an explosion
FOLLOWED = {"copy", "clone", "to_copy", "fill", "zero", "masked_fill", "index_put", "where", "renorm", "softmax"}
FOLLOWED |= {"linalg_vector_norm", "norm", "sum", "mean", "max", "min", "amax", "amin", "hardtanh", "index"}
FOLLOWED |= {"foreach_clamp_min", "foreach_clamp_max", "foreach_maximum", "foreach_minimum"}
REPLACING = {"copy": [1], "where": [1, 2], "index_put": [2], "lerp": [0, 1]}  # with the places of their values


class Shadows(TorchDispatchMode):
    supports_higher_order_operators = True

    def __init__(self, weights: Iterable[Tensor], random: torch.Generator) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._memory = WeakKeyDictionary[UntypedStorage, UntypedStorage]()
        self._derived = WeakSet[UntypedStorage]()  # from the weights, by an operation that is not followed
        for weight in weights:
            self._cover(weight)
            some = HUGE * (2 * torch.randint(2, (SIGNS,), generator=random, device="cpu").to(weight.device) - 1)
            self.of(weight).copy_(some.repeat(weight.numel() // SIGNS + 1)[: weight.numel()].view(weight.shape))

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
        given = tree_leaves((args, kwargs))
        if _is_followed(func) and any(map(self._covers, given)):
            with tolerated():
                for values in written_by(func, args, kwargs):
                    self._cover(values)
                positional, named = tree_map_only(Tensor, self.of, (list(args), kwargs))
                for place in REPLACING.get(_name(func), ()):
                    if _is_plain(args[place]) and args[place].ndim and not self._follows_from_weights(args[place]):
                        positional[place] = args[place].sign().add(0.5) * HUGE
                shadows = tree_leaves(func(*positional, **named))
        result = func(*args, **kwargs)
        for values, shadow in zip(results := tree_leaves(result), shadows, strict=False):
            if _is_plain(values) and not self._covers(values) and _places(values) == _places(shadow):
                self._memory[values.untyped_storage()] = shadow.untyped_storage()
        if any(map(self._follows_from_weights, given)):
            self._derived.update(each.untyped_storage() for each in filter(_is_plain, results))
        return result

    def shrunk(self, weight: Tensor) -> Tensor:
        """Which of its values are no longer huge."""
        return (self.of(weight).abs() < WIDEST) & self._follows_from_weights(weight)

    def _follows_from_weights(self, values: Any) -> bool:
        return self._covers(values) or (_is_plain(values) and values.untyped_storage() in self._derived)

    def _cover(self, values: Tensor) -> None:
        if not self._covers(values):
            self._memory[values.untyped_storage()] = values.untyped_storage().clone()  # type: ignore[no-untyped-call]

    def _covers(self, values: Any) -> bool:
        return _is_plain(values) and values.untyped_storage() in self._memory


def _name(func: Any) -> str:
    return str(func.overloadpacket.__name__.strip("_"))


@cache
def _is_followed(func: Any) -> bool:
    is_simple = torch.Tag.pointwise in func.tags or _name(func) in FOLLOWED
    return is_simple and torch.Tag.nondeterministic_seeded not in func.tags


def _is_plain(values: object) -> bool:
    return type(values) in (Tensor, torch.nn.Parameter) and getattr(values, "layout", None) == torch.strided


def _places(values: Tensor) -> tuple[object, ...]:
    return values.shape, values.stride(), values.storage_offset()
