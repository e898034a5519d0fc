"""Batches without end from a user's loader or a task's rows, to any of which a checkpoint can return."""

import itertools
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, TypeVar

import torch

from skerry.data.batches import Data, shuffled_with_indexes
from skerry.data.usable import RowWatch
from skerry.errors import BadInput, RunFailed
from skerry.tasks.undo import random_state, random_state_kept, seed_random_state, set_random_state

MOST_FAILURES_IN_A_ROW = 16  # of batches; past this, the data itself has gone

Batch = TypeVar("Batch")
Loader = Iterable[Batch] | Callable[[int], Iterable[Batch]]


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

    def read(self, items: Iterator[Batch]) -> Iterator[Batch]:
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


class Feed:
    """Returns to the middle of an epoch by starting it from the same random state, and discarding what was used.

    A task's batches come from a function of their number. With `exact`, a restart must change no later step.
    """

    def __init__(self, *, exact: bool = True, planned_updates: int | None = None) -> None:
        self.on_replay: Callable[[], None] = lambda: None  # for each batch that is discarded
        self._planned_updates = planned_updates
        self.drawn = 0  # over all restarts, including batches whose steps were rolled back
        self.updates = 0  # of the plan's that are over, likewise
        self.skipped = 0  # batches
        self.exact = exact
        self._drawn_in_epoch = 0
        self._epoch_start: dict[str, Any] | None = None

    def batches(self, loader: Loader[Batch]) -> Iterator[Batch | Exception]:
        """An exception stands for a batch that could not be read. It is raised if no others follow."""
        source = self._epochs(loader) if isinstance(loader, Iterable) else self._calls(loader)
        failures = 0
        for batch in source:
            failures = failures + 1 if isinstance(batch, Exception) else 0
            if isinstance(batch, Exception) and failures >= MOST_FAILURES_IN_A_ROW:
                raise batch
            self.drawn += 1
            yield batch

    def state_dict(self) -> dict[str, Any]:
        counts = {
            "drawn": self.drawn,
            "updates": self.updates,
            "skipped": self.skipped,
            "planned": self._planned_updates,
        }
        return {**counts, "drawn_in_pass": self._drawn_in_epoch, "pass_start": self._epoch_start}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self.drawn = state["drawn"]
        self._drawn_in_epoch, self._epoch_start = state["drawn_in_pass"], state["pass_start"]
        self.updates, self.skipped = state.get("updates", self.drawn), state.get("skipped", 0)
        planned, self._planned_updates = self._planned_updates, state.get("planned")
        self.plan_for(planned)

    def plan_for(self, updates: int | None) -> None:
        """The planned number changes with the site's rows. The share of it that is over stays the same."""
        if updates and self._planned_updates:
            self.updates = self.updates * updates // self._planned_updates
        self._planned_updates = updates

    def _calls(self, loader: Callable[[int], Iterable[Batch]]) -> Iterator[Batch | Exception]:
        while True:
            try:
                yield from loader(self.drawn)
                return
            except DataGone as gone:
                raise gone.error from gone.error.__cause__
            except Exception as error:
                yield error

    def _epochs(self, loader: Iterable[Batch]) -> Iterator[Batch | Exception]:
        random = OwnRandom(self._epoch_start)
        if self._epoch_start is not None:
            yield from self._counted(random.read(self._replay(loader)))
        while True:
            self._epoch_start, self._drawn_in_epoch = random.state, 0
            yield from self._counted(random.read(one_epoch(loader)))
            if self._drawn_in_epoch == 0:
                raise BadInput("The loader's dataset has lost all of its rows.")

    def _counted(self, batches: Iterable[Batch | Exception]) -> Iterator[Batch | Exception]:
        for batch in batches:
            self._drawn_in_epoch += 1
            yield batch

    def _replay(self, loader: Iterable[Batch]) -> Iterator[Batch | Exception]:
        batches = one_epoch(loader)
        for _ in itertools.islice(batches, self._drawn_in_epoch):
            self.on_replay()
        yield from batches


def one_epoch(loader: Iterable[Batch]) -> Iterator[Batch | Exception]:
    """A DataLoader goes on after a batch that it cannot read."""
    batches = iter(loader)
    while True:
        try:
            batch = next(batches)
        except StopIteration:
            return
        except Exception as error:
            yield error
        else:
            yield batch


def task_batches(
    data: Data, watch: RowWatch, size: int, seed: Sequence[int], start: int
) -> Iterator[tuple[torch.Tensor, Any]]:
    """`shuffled_with_indexes`. If most rows go, so does the trainer: the next opens and counts them anew."""
    was_unusable = False
    try:
        for indexes, batch in shuffled_with_indexes(data, size, seed, start):
            was_unusable = batch is None
            watch.after_batch(batch, int((indexes < watch.all_rows).sum()))  # any others were kept from earlier months
            yield indexes, batch
    except Exception as error:
        if was_unusable or isinstance(error, RunFailed):
            raise DataGone(error) from None
        raise
