"""Tells whoever has called a task what `read_rows` was asked for, even where the files cannot be read."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar

from skerry.data.options import Options, column_key
from skerry.formats.lineage import Names

_listener: ContextVar[list[Names] | None] = ContextVar("listener", default=None)


@contextmanager
def names_into(found: list[Names]) -> Iterator[None]:
    token = _listener.set(found)
    try:
        yield
    finally:
        _listener.reset(token)


def tell_names(features: Sequence[str] | None, options: Options) -> None:
    """`features` are the fleet's names for those of `options`."""
    if (found := _listener.get()) is None or not features:
        return
    inputs = list[str]()
    for name, column in zip(features, options.features or features, strict=True):
        words = options.categories.get(column_key(column))
        inputs += [name] if words is None else [f"{name}={word}" for word in words]
    outputs = options.classes or (options.labels if options.regression or len(options.labels) > 1 else ())
    if (names := Names(tuple(inputs), options.window, tuple(outputs))) not in found:
        found.append(names)
