"""Nested state, such as an optimizer's, as named arrays: what a checkpoint holds in place of a pickle.

The nesting goes into one array as JSON. Every container and tensor in it is a pair of a kind and its content, so that
tuples, integer keys and dtypes come back as they were.
"""

import io
import json
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Mapping
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from skerry.errors import BadInput
from skerry.tasks.model import to_numpy, to_torch
from skerry.tensors.state import State

OUTLINE = "outline"
SEQUENCES: dict[str, Any] = {each.__name__: each for each in (list, tuple, set, frozenset)}
MAPPINGS: dict[str, Any] = {"counter": Counter, "ordered": OrderedDict, "dict": dict}
FACTORIES = {each.__name__: each for each in (int, float, str, list, set, dict)}  # of a defaultdict
STORABLE = {
    "bool",
    "bfloat16",
    "float16",
    "float32",
    "float64",
    *(f"{u}int{8 << n}" for u in ("", "u") for n in range(4)),
}


def flatten(tree: object) -> State:
    """A copy, which later steps do not change."""
    arrays: list[NDArray[Any]] = []
    outline = json.dumps(_outline(tree, arrays)).encode()
    return {OUTLINE: np.frombuffer(outline, np.uint8), **{str(place): array for place, array in enumerate(arrays)}}


def unflatten(arrays: State) -> Any:
    return _rebuild(json.loads(arrays[OUTLINE].tobytes()), arrays)


def _outline(value: object, arrays: list[NDArray[Any]]) -> object:
    match value:
        case torch.Tensor(is_sparse=True):
            parts = value._indices(), value._values(), tuple(value.shape), value.is_coalesced()
            return ["sparse", _outline(parts, arrays)]
        case torch.Tensor() if value.is_complex():
            return ["complex", _outline(torch.view_as_real(value.resolve_conj()), arrays)]
        case torch.Tensor(layout=torch.strided) if str(value.dtype).removeprefix("torch.") in STORABLE:
            return _keep("tensor", to_numpy(value.detach()), arrays)
        case np.ndarray() if value.dtype.name in STORABLE and value.dtype.isnative:
            return _keep("array", value.copy(), arrays)
        case np.ndarray() if value.dtype == object:
            return ["objects", _outline((value.shape, value.ravel().tolist()), arrays)]
        case np.ndarray() if not value.dtype.hasobject:
            np.save(file := io.BytesIO(), value)
            return ["npy", _outline(file.getvalue(), arrays)]
        case np.generic():
            return ["item", _outline(np.array(value), arrays)]
        case bytes():
            return _keep("bytes", np.frombuffer(value, np.uint8), arrays)
        case None | bool() | int() | float() | str():
            return value
        case defaultdict(default_factory=type() as factory) if factory in FACTORIES.values():
            return ["default", _outline((factory.__name__, dict(value)), arrays)]
        case deque():
            return ["deque", _outline((list(value), value.maxlen), arrays)]
        case Mapping():
            kind = next((name for name, each in MAPPINGS.items() if isinstance(value, each)), "dict")
            return [kind, [[_outline(key, arrays), _outline(item, arrays)] for key, item in value.items()]]
        case list() | tuple() | set() | frozenset():
            kind = next(name for name, each in SEQUENCES.items() if isinstance(value, each))
            return [kind, [_outline(item, arrays) for item in value]]
    what = f"{value.layout} tensor of {value.dtype}" if isinstance(value, torch.Tensor) else type(value).__name__
    raise BadInput(
        f"A checkpoint cannot hold a {what}. Keep only tensors, numbers, text, lists and dicts in each state_dict()."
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
        case ["bytes", name]:
            return arrays[name].tobytes()
        case ["scalar", name]:  # of formats 1 and 2
            return arrays[name][()]
        case [kind, pairs] if kind in MAPPINGS:
            return MAPPINGS[kind]({_rebuild(key, arrays): _rebuild(item, arrays) for key, item in pairs})
        case [kind, items] if kind in SEQUENCES:
            return SEQUENCES[kind](_rebuild(item, arrays) for item in items)
        case [kind, content]:
            return _made_of(kind, _rebuild(content, arrays))
    return value


def _made_of(kind: str, content: Any) -> Any:
    match kind:
        case "sparse":
            return torch.sparse_coo_tensor(*content[:3], is_coalesced=content[3], check_invariants=False)
        case "complex":
            return torch.view_as_complex(content)
        case "objects":
            return np.fromiter(content[1], object).reshape(content[0])
        case "npy":
            return np.load(io.BytesIO(content))
        case "item":
            return content[()]
        case "default":
            return defaultdict(FACTORIES[content[0]], content[1])
    return deque(*content)
