"""The tensors and other values in a batch, however its lists, tuples and dicts nest."""

import copy
from collections import UserDict
from collections.abc import Callable, Iterator, Mapping
from typing import Any


def leaves(nested: object) -> Iterator[Any]:
    if isinstance(nested, Mapping | list | tuple):
        for part in nested.values() if isinstance(nested, Mapping) else nested:
            yield from leaves(part)
    else:
        yield nested


def size_bytes(nested: object) -> int:
    return sum(getattr(leaf, "nbytes", 0) for leaf in leaves(nested))


def with_leaves(nested: Any, others: Iterator[Any]) -> Any:
    """The same nesting, around other leaves."""
    if isinstance(nested, Mapping | list | tuple):
        return with_parts(nested, lambda part: with_leaves(part, others))
    return next(others)


def with_parts(nested: Any, change: Callable[[Any], Any]) -> Any:
    """The same list, tuple or dict, with each of its parts changed. Anything else stays as it is."""
    if isinstance(nested, Mapping):
        rebuilt = copy.copy(nested) if isinstance(nested, dict | UserDict) else {}  # a loop may call its methods
        for key, part in nested.items():
            rebuilt[key] = change(part)
        return rebuilt
    if isinstance(nested, list | tuple):
        parts = [change(part) for part in nested]
        return type(nested)(*parts) if hasattr(nested, "_fields") else type(nested)(parts)
    return nested


def rows_in(batch: Any) -> int:
    return next((len(leaf) for leaf in leaves(batch) if getattr(leaf, "ndim", 0)), 1)
