"""Reading data so that a restart can find its place again, whatever the reading and the steps draw at random."""

from collections.abc import Iterator, Sequence
from typing import Any, TypeVar

import torch

from skerry.data.batches import Data, shuffled_with_indexes
from skerry.data.usable import RowWatch
from skerry.errors import RunFailed
from skerry.tasks.undo import random_state, random_state_kept, seed_random_state, set_random_state

Item = TypeVar("Item")


class DataGone(Exception):
    """Raised by a function that gives batches, if calling it again would not help."""

    def __init__(self, error: Exception) -> None:
        self.error = error


class OwnRandom:
    """A random state of the CPU that only the reading of data draws on, so that reading again draws the same."""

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
                set_random_state(self.state | {"cuda": []})
                try:
                    item = next(items)
                except StopIteration:
                    return
                finally:
                    self.state = random_state(of_gpus=False)
            yield item


def task_batches(
    data: Data, watch: RowWatch, size: int, seed: Sequence[int], start: int
) -> Iterator[tuple[torch.Tensor, Any]]:
    """`shuffled_with_indexes`. If most rows go, so does the trainer: the next opens and counts them anew."""
    was_unusable = False
    try:
        for indexes, batch in shuffled_with_indexes(data, size, seed, start):
            was_unusable = batch is None
            watch.after_batch(batch, size)
            yield indexes, batch
    except Exception as error:
        if was_unusable or isinstance(error, RunFailed):
            raise DataGone(error) from None
        raise
