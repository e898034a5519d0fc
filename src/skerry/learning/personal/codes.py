"""Where a row's codes become numbers that a made row can move: journal/classes-without-rows.md.

No gradient reaches a code, and a made-up one could be out of range. So what moves is its entry in a table, or its
encoding, one-hot or any other, where that meets weights or readings. A mask or a length meets neither in that way.
"""

from collections import Counter
from collections.abc import Callable
from typing import Any

import torch
from torch import Tensor, nn
from torch.overrides import TorchFunctionMode

from skerry.data.nested import leaves, with_leaves

Place = tuple[str, int]  # a kind of value, and its number in a pass

_TABLES, _INDEXES = {"embedding", "embedding_bag"}, {"__getitem__", "index_select"}
_JOINS = {"cat", "concat", "concatenate", "stack", "hstack", "column_stack"}
_LAYERS = {"linear", "bilinear", "matmul", "__matmul__", "mm", "addmm", "einsum", "conv1d", "conv2d", "conv3d"}
_LAYERS |= {"batch_norm", "layer_norm", "group_norm", "gru", "lstm", "rnn_tanh", "rnn_relu"}


class MovedCodes(TorchFunctionMode):
    """For one pass of a model. `move` gets what each table gives, and the encodings at `places`."""

    def __init__(self, move: Callable[[Place, Tensor], Tensor], places: set[Place]) -> None:
        self._move, self.places, self._counts = move, places, Counter[str]()

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        return self._call(func, getattr(func, "__name__", ""), args, kwargs or {})

    def _call(self, func: Any, name: str, args: Any, kwargs: Any) -> Any:
        if (name in _JOINS or name in _LAYERS) and (floats := [*filter(torch.is_floating_point, _tensors(args))]):
            args = with_leaves(args, (self._operand(name, each, floats) for each in leaves(args)))
        result = func(*args, **kwargs)
        if name in _TABLES or (name in _INDEXES and args and isinstance(args[0], nn.Parameter)):
            self.places.add(place := self._next("table"))
            return self._move(place, result) if result.is_floating_point() else result
        return result

    def _operand(self, name: str, operand: Any, floats: list[Tensor]) -> Any:
        if not (isinstance(operand, Tensor) and self._is_encoding(place := self._next(name), operand, floats)):
            return operand
        return self._move(place, operand if operand.is_floating_point() else operand.to(floats[0].dtype))

    def _is_encoding(self, place: Place, operand: Tensor, floats: list[Tensor]) -> bool:
        return place in self.places

    def _next(self, kind: str) -> Place:
        self._counts[kind] += 1
        return kind, self._counts[kind]


class FoundCodes(MovedCodes):
    """Finds the `places`: operands that come from the `inputs`, but have no gradient. `move` must give them one."""

    def __init__(self, move: Callable[[Place, Tensor], Tensor], inputs: Any) -> None:
        super().__init__(move, set())
        self._of_inputs = {id(each): each for each in _tensors(inputs)}

    def _call(self, func: Any, name: str, args: Any, kwargs: Any) -> Any:
        result = super()._call(func, name, args, kwargs)
        takes_only_shape = name.startswith("new_") or name.endswith("_like")
        if not takes_only_shape and any(id(each) in self._of_inputs for each in _tensors((args, kwargs))):
            self._of_inputs |= {id(each): each for each in _tensors(args[0] if name == "__setitem__" else result)}
        return result

    def _is_encoding(self, place: Place, operand: Tensor, floats: list[Tensor]) -> bool:
        meets_moved = any(each.requires_grad for each in floats)  # as a mask does in a product that pools
        is_read = meets_moved == (place[0] in _JOINS)
        if is_read and id(operand) in self._of_inputs and not operand.requires_grad:
            self.places.add(place)
        return place in self.places


def _tensors(nested: Any) -> list[Tensor]:
    return [each for each in leaves(nested) if isinstance(each, Tensor)]
