"""The tensors and other values in a batch, however its lists, tuples, dicts and dataclasses nest."""

import copy
from collections import UserDict
from collections.abc import Callable, Iterator, Mapping
from dataclasses import fields, is_dataclass
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from torch import Tensor


def leaves(nested: object) -> Iterator[Any]:
    if isinstance(nested, Mapping | list | tuple):
        for part in nested.values() if isinstance(nested, Mapping) else nested:
            yield from leaves(part)
    elif parts := _fields(nested):
        yield from leaves(parts)
    else:
        yield nested


def size_bytes(nested: object) -> int:
    return sum(getattr(leaf, "nbytes", 0) for leaf in leaves(nested))


def with_leaves(nested: Any, others: Iterator[Any]) -> Any:
    """The same nesting, around other leaves."""
    if isinstance(nested, Mapping | list | tuple) or _fields(nested):
        return with_parts(nested, lambda part: with_leaves(part, others))
    return next(others)


def tensors_by_place(batch: Any) -> "dict[int, Tensor]":
    """The last one has the place -1."""
    tensors = [leaf for leaf in leaves(batch) if hasattr(leaf, "requires_grad")]
    return dict(enumerate(tensors, -len(tensors)))


def with_tensors(batch: Any, others: "dict[int, Tensor]") -> Any:
    """The batch with those tensors in their places."""
    tensors = iter((tensors_by_place(batch) | others).values())
    return with_leaves(batch, (next(tensors) if hasattr(x, "requires_grad") else x for x in leaves(batch)))


def copied(nested: Any) -> Any:
    """With tensors and arrays of its own. A view would keep all that it is a part of alive."""
    parts = (x.clone() if hasattr(x, "clone") else x.copy() if hasattr(x, "base") else x for x in leaves(nested))
    return with_leaves(nested, parts)


def with_parts(nested: Any, change: Callable[[Any], Any]) -> Any:
    """The same list, tuple, dict or dataclass, with each of its parts changed. Anything else stays as it is."""
    if isinstance(nested, Mapping):
        rebuilt = copy.copy(nested) if isinstance(nested, dict | UserDict) else {}  # a loop may call its methods
        for key, part in nested.items():
            rebuilt[key] = change(part)
        return rebuilt
    if isinstance(nested, list | tuple):
        parts = [change(part) for part in nested]
        return type(nested)(*parts) if hasattr(nested, "_fields") else type(nested)(parts)
    if named := _fields(nested):
        nested = copy.copy(nested)
        for name, part in named.items():
            object.__setattr__(nested, name, change(part))  # it may be frozen
    return nested


def _fields(nested: Any) -> dict[str, Any]:
    """Empty unless it is a dataclass."""
    names = (each.name for each in fields(nested)) if is_dataclass(type(nested)) else ()
    return {name: getattr(nested, name) for name in names if hasattr(nested, name)}


def rows_in(batch: Any) -> int:
    return next((len(leaf) for leaf in leaves(batch) if getattr(leaf, "ndim", 0)), 1)
