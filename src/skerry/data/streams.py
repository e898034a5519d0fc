"""Reads a task's `IterableDataset` once, into memory. Its rows then have numbers, and are shuffled and withheld.

See journal/stated-loops.md.
"""

from collections.abc import Iterable, Sized
from contextlib import suppress
from itertools import islice
from typing import Any, cast

import torch
from torch import Tensor
from torch.utils.data import Dataset

from skerry.data.nested import copied, leaves, size_bytes
from skerry.data.skipping import Guarded, without_locals
from skerry.errors import BadInput

MOST_BYTES = 2 << 30
COMPARED_ROWS = 256  # of a second reading
LEAF_BYTES = 512  # that a tensor takes beside its values

_UPGRADE = "Return list(the_stream), or a Dataset with __len__ and __getitem__, such as skerry.read_rows gives."


class UnfitStream(BadInput):
    """No reading of this stream could go better, so `plan` refuses it too."""


class ListedStream(Dataset[Any]):
    """An iterator may go on after an exception. A generator cannot, so the rest of its rows count as unreadable."""

    def __init__(self, stream: Dataset[Any], place: str, *, has_collate: bool) -> None:
        if has_collate:
            raise UnfitStream(
                f"{place} returned a stream, whose rows skerry shuffles. So collate(rows) must not count on their "
                f"order, as by taking differences. If it does not: {_UPGRADE}"
            )
        self._stream = stream
        self._rows = _rows_of(stream, place)
        if isinstance(self._rows[-1], Exception):  # a second reading may get further
            self._rows = min(self._rows, _rows_of(stream, place), key=_failures)
        elif _has_others(stream, self._rows):
            raise UnfitStream(
                f"{place} returned a stream that gives other rows at each reading, and skerry reads it only once. "
                "Return a Dataset with __len__ and __getitem__ that holds all of them, and draws any noise there. Or "
                "return [row for _ in range(64) for row in the_stream], with as many readings as cover its rows."
            )
        self._traces = {id(row): row.__traceback__ for row in self._rows if isinstance(row, Exception)}

    def __len__(self) -> int:
        return len(self._rows)

    def __getitem__(self, index: int) -> Any:
        if isinstance(row := self._rows[index], Exception):
            raise row.with_traceback(self._traces[id(row)])  # or each raise would lengthen it
        return row

    def __getattr__(self, name: str) -> Any:
        """For a task's `metrics`, which may look at its own stream."""
        return object.__getattribute__(self, name) if name.startswith("_") else getattr(self._stream, name)


def _rows_of(stream: Dataset[Any], place: str) -> list[Any]:
    stated, source, rows, held_bytes = len(cast(Sized, stream)), iter(cast(Iterable[Any], stream)), list[Any](), 0
    while len(rows) <= stated:
        Guarded.on_row()
        try:
            rows.append(row := copied(next(source)))  # it may fill one buffer again and again
        except StopIteration:
            break
        except Exception as error:
            rows.append(without_locals(error))
        else:
            held_bytes += size_bytes(row) + LEAF_BYTES * len([*leaves(row)])
        if held_bytes * stated > MOST_BYTES * max(len(rows), min(stated, 100)):  # as a hundred rows or more foretell
            raise UnfitStream(
                f"{place} returned a stream of over 2 GB, and skerry needs its rows by number. {_UPGRADE}"
            )
    if not rows:
        raise BadInput(f"{place} returned no rows. Give it data, or take the site off the roster.")
    if isinstance(last := rows[-1], Exception):
        return rows[:stated] + [last] * (stated - len(rows))
    if len(rows) > stated:
        raise UnfitStream(
            f"{place} returned a stream with more rows than the {stated:,} of its __len__. Mend that number. "
            f"If it has no end, return list(itertools.islice(the_stream, {100 * stated})), with as many rows as "
            "the site is to train on in all."
        )
    return rows


def _has_others(stream: Dataset[Any], rows: list[Any]) -> bool:
    """Whether a second reading begins with any that are not among these rows. It may have no rows left."""
    again = set[int]()
    with suppress(Exception):
        again.update(map(_content, islice(cast(Iterable[Any], stream), min(len(rows), COMPARED_ROWS))))
    for row in rows:
        if not again:
            break
        again.discard(_content(row))
    return bool(again)


def _content(row: Any) -> int:
    Guarded.on_row()
    return hash(tuple(map(_values, leaves(row))))


def _values(leaf: Any) -> bytes | str:
    """An object of any other kind counts as equal to all."""
    if isinstance(leaf, Tensor):
        return leaf.detach().cpu().to_dense().flatten().contiguous().view(torch.uint8).numpy().tobytes()
    return leaf.tobytes() if hasattr(leaf, "tobytes") else repr(leaf) * isinstance(leaf, int | float | str | bytes)


def _failures(rows: list[Any]) -> int:
    return sum(isinstance(row, Exception) for row in rows)
