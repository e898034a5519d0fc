"""Reading data so that a restart can find its place again, whatever the reading and the steps draw at random."""

import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from itertools import islice
from typing import Any, TypeVar, cast

import numpy as np
import torch

from skerry.data.batches import Data, shuffled_with_indexes
from skerry.data.nested import leaves, size_bytes, with_leaves
from skerry.data.skipping import GuardedStream, StreamRow
from skerry.data.usable import RowWatch, is_too_slow
from skerry.errors import RunFailed
from skerry.tasks.undo import random_state, random_state_kept, seed_random_state, set_random_state

SAMPLED_BATCHES, SAMPLED_ROWS, MOST_SAMPLED_BYTES = 32, 32, 64 << 20  # the second in each batch

Item = TypeVar("Item")


class DataGone(Exception):
    """Raised by a function that gives batches, if calling it again would not help."""

    def __init__(self, error: Exception) -> None:
        self.error = error


class OwnRandom:
    """A random state that only the reading of data draws on, so that reading again draws the same."""

    def __init__(self, state: dict[str, Any] | None = None) -> None:
        """By default it is seeded by one draw on the program's."""
        if state is None:
            seed = int(torch.randint(2**62, (), device="cpu"))
            with random_state_kept():
                seed_random_state([seed])
                state = random_state()
        self.state = state

    def read(self, items: Iterator[Item]) -> Iterator[Item]:
        while True:
            with random_state_kept():
                set_random_state(self.state)
                try:
                    item = next(items)
                except StopIteration:
                    return
                finally:
                    self.state = random_state()
            yield item


def stream_sample(data: Data, within_s: float) -> list[Any]:
    """Batches of rows from all along a stream, whose first rows may show only one weather.

    There are none if those first rows are all of it, or if a pass would take longer.
    """
    wanted, batches = SAMPLED_BATCHES * SAMPLED_ROWS, []
    if not isinstance(data, GuardedStream) or len(data) <= wanted:
        return []
    random, began_s, rows = np.random.default_rng(0), time.monotonic(), list[StreamRow]()
    with suppress(Exception), random_state_kept():  # training will meet the same fault, and name it
        first = next(row for _, row in data if not isinstance(row, Exception))
        wanted = min(wanted, MOST_SAMPLED_BYTES // max(1, size_bytes(first)))
        chosen = set(random.choice(len(data), wanted, replace=False).tolist())
        for number, row in islice(data, len(data)):
            if is_too_slow(began_s, within_s, number / len(data)):
                return []
            if number in chosen and not isinstance(row, Exception):
                rows.append(StreamRow(number, with_leaves(row, map(_own_copy, leaves(row)))))
        batches = [*data.batches((rows[place] for place in random.permutation(len(rows))), SAMPLED_ROWS)]
    return [batch for batch in batches if batch is not None]


def _own_copy(leaf: Any) -> Any:
    """A row may be a view, which would keep its whole file in memory."""
    return leaf.clone() if isinstance(leaf, torch.Tensor) else leaf.copy() if isinstance(leaf, np.ndarray) else leaf


def task_batches(
    data: Data, rows: int, size: int, seed: Sequence[int], on_row: Callable[[], None], start: int
) -> Iterator[tuple[torch.Tensor | None, Any]]:
    """`shuffled_with_indexes`, with each pass over a stream under a seed of its own.

    `rows` could be read at the start. If most of them go, so does the trainer: the next opens and counts them anew.
    """
    watch = RowWatch(data, rows)

    def read_pass(number: int) -> Iterator[Any]:
        seed_random_state([*seed, number])
        found = 0
        for row in cast(GuardedStream, data):
            on_row()
            found += not isinstance(row.row, Exception)
            yield row
        watch.after_pass(found)

    batches, was_unusable = shuffled_with_indexes(data, size, seed, start, read_pass), False
    try:
        for indexes, batch in OwnRandom(random_state()).read(batches) if isinstance(data, GuardedStream) else batches:
            was_unusable = batch is None
            if indexes is not None:
                watch.after_batch(batch, size)
            yield indexes, batch
    except Exception as error:
        if was_unusable or isinstance(error, RunFailed):
            raise DataGone(error) from None
        raise
