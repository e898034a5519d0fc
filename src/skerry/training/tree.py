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
    arrays: dict[str, NDArray[Any]] = {}

    def keep(array: NDArray[Any]) -> str:
        arrays[name := str(len(arrays))] = array
        return name

    def outline(value: object) -> object:
        match value:
            case torch.Tensor():
                return ["tensor", keep(to_numpy(value.detach()))]
            case np.ndarray():
                return ["array", keep(value.copy())]
            case np.generic():
                return ["scalar", keep(np.array(value))]
            case None | bool() | int() | float() | str():
                return value
            case Mapping():
                kind = "counter" if isinstance(value, Counter) else "dict"
                return [kind, [[outline(key), outline(item)] for key, item in value.items()]]
            case list() | tuple():
                return ["list" if isinstance(value, list) else "tuple", [outline(item) for item in value]]
        raise BadInput(
            f"A checkpoint cannot hold a {type(value).__name__}. "
            "Keep only tensors, numbers, text, lists and dicts in each state_dict()."
        )

    arrays[OUTLINE] = np.frombuffer(json.dumps(outline(tree)).encode(), np.uint8)
    return arrays


def unflatten(arrays: State) -> Any:
    def rebuild(value: Any) -> Any:
        match value:
            case ["tensor", name]:
                return to_torch(arrays[name])
            case ["array", name]:
                return arrays[name]
            case ["scalar", name]:
                return arrays[name][()]
            case ["dict" | "counter" as kind, pairs]:
                items = {rebuild(key): rebuild(item) for key, item in pairs}
                return Counter(items) if kind == "counter" else items
            case ["list", items]:
                return [rebuild(item) for item in items]
            case ["tuple", items]:
                return tuple(rebuild(item) for item in items)
        return value

    return rebuild(json.loads(arrays[OUTLINE].tobytes()))
