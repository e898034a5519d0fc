"""Nested state, such as an optimizer's, as named arrays: what a checkpoint holds in place of a pickle.

The nesting goes into one array as JSON. Every container and tensor in it is a pair of a kind and its content, so that
tuples, integer keys and dtypes come back as they were.
"""

import json
from collections import Counter
from collections.abc import Mapping
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from skerry.errors import BadInput
from skerry.tasks.model import to_numpy, to_torch
from skerry.tensors.state import State

OUTLINE = "outline"


def flatten(tree: object) -> State:
    """A copy, which later steps do not change."""
    arrays: list[NDArray[Any]] = []
    outline = json.dumps(_outline(tree, arrays)).encode()
    return {OUTLINE: np.frombuffer(outline, np.uint8), **{str(place): array for place, array in enumerate(arrays)}}


def unflatten(arrays: State) -> Any:
    return _rebuild(json.loads(arrays[OUTLINE].tobytes()), arrays)


def _outline(value: object, arrays: list[NDArray[Any]]) -> object:
    match value:
        case torch.Tensor():
            return _keep("tensor", to_numpy(value.detach()), arrays)
        case np.ndarray():
            return _keep("array", value.copy(), arrays)
        case np.generic():
            return _keep("scalar", np.array(value), arrays)
        case None | bool() | int() | float() | str():
            return value
        case Mapping():
            kind = "counter" if isinstance(value, Counter) else "dict"
            return [kind, [[_outline(key, arrays), _outline(item, arrays)] for key, item in value.items()]]
        case list() | tuple():
            return ["list" if isinstance(value, list) else "tuple", [_outline(item, arrays) for item in value]]
    raise BadInput(
        f"A checkpoint cannot hold a {type(value).__name__}. "
        "Keep only tensors, numbers, text, lists and dicts in each state_dict()."
    )


def _keep(kind: str, array: NDArray[Any], arrays: list[NDArray[Any]]) -> list[str]:
    arrays.append(array)
    return [kind, str(len(arrays) - 1)]


def _rebuild(value: Any, arrays: State) -> Any:
    match value:
        case ["tensor", name]:
            return to_torch(arrays[name])
        case ["array", name]:
            return arrays[name]
        case ["scalar", name]:
            return arrays[name][()]
        case ["dict" | "counter" as kind, pairs]:
            items = {_rebuild(key, arrays): _rebuild(item, arrays) for key, item in pairs}
            return Counter(items) if kind == "counter" else items
        case ["list", items]:
            return [_rebuild(item, arrays) for item in items]
        case ["tuple", items]:
            return tuple(_rebuild(item, arrays) for item in items)
    return value
