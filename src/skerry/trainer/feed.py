"""Batches without end from a user's loader, to any of which a checkpoint can return."""

import inspect
import itertools
import math
from collections.abc import Callable, Iterable, Iterator
from typing import Any, TypeGuard, TypeVar

import torch
from torch.utils.data import DataLoader, IterableDataset

from skerry.data.nested import rows_in
from skerry.errors import BadInput
from skerry.trainer.streams import DataGone, OwnRandom

MOST_FAILURES_IN_A_ROW = 16  # of batches; past this, the data itself has gone

Batch = TypeVar("Batch")
Loader = Iterable[Batch] | Callable[[int], Iterable[Batch]]


class Feed:
    """Returns to the middle of an epoch by starting it from the same random state, and discarding what was used.

    With `exact`, that also holds for a loader's workers, whose own random state would otherwise outlast an epoch.
    """

    def __init__(self, *, exact: bool = True, planned_updates: int | None = None) -> None:
        self.on_replay: Callable[[], None] = lambda: None  # for each batch that is discarded
        self.on_epoch: Callable[[int], None] = lambda _: None  # before each, with its number over all restarts
        self._planned_updates = planned_updates
        self.drawn = 0  # over all restarts, including batches whose steps were rolled back
        self.updates = 0  # of the plan's that are over, likewise
        self.skipped = 0  # batches
        self.exact = exact
        self._drawn_in_epoch = 0
        self._epoch_start: dict[str, Any] | None = None

    def batches(self, loader: Loader[Batch], rows: float = math.inf) -> Iterator[Batch | Exception]:
        """An exception stands for a batch that could not be read. It is raised if no others follow."""
        source = self._epochs(self._repeatable(loader), rows) if isinstance(loader, Iterable) else self._calls(loader)
        failures = 0
        for batch in source:
            failures = failures + 1 if isinstance(batch, Exception) else 0
            if isinstance(batch, Exception) and failures >= MOST_FAILURES_IN_A_ROW:
                raise batch
            self.drawn += 1
            yield batch

    @property
    def has_begun_epoch(self) -> bool:
        """With the last batch. Those of a function have no epochs."""
        return self._drawn_in_epoch == 1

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
        if self._planned_updates and (planned := state.get("planned")):  # they differ if the site's rows have changed
            self.updates = self.updates * self._planned_updates // planned

    def _repeatable(self, loader: Iterable[Batch]) -> Iterable[Batch]:
        if self.exact and is_plain(loader) and loader.persistent_workers:
            return rebuilt(loader, persistent_workers=False)
        return loader

    def _calls(self, loader: Callable[[int], Iterable[Batch]]) -> Iterator[Batch | Exception]:
        while True:
            try:
                yield from loader(self.drawn)
                return
            except DataGone as gone:
                raise gone.error from gone.error.__cause__
            except Exception as error:
                yield error

    def _epochs(self, loader: Iterable[Batch], rows: float) -> Iterator[Batch | Exception]:
        random = OwnRandom(self._epoch_start)
        if self._epoch_start is not None:
            yield from self._counted(random.read(self._replay(loader, rows, self._epoch_start)))
        while True:
            self.on_epoch(number := _number(self._epoch_start) + 1 if self._epoch_start else 0)
            self._epoch_start = {
                **random.state,
                "number": number,
                "loader": [g.get_state() for g in _generators(loader)],
            }
            self._epoch_start["epochs"] = [getattr(owner, name) for owner, name in _epoch_counts(loader)]
            self._drawn_in_epoch = 0
            yield from self._counted(random.read(one_epoch(loader, rows)))
            if self._drawn_in_epoch == 0:
                raise BadInput("The loader gave no batches. Pass one that has rows and can be iterated more than once.")

    def _counted(self, batches: Iterable[Batch | Exception]) -> Iterator[Batch | Exception]:
        for batch in batches:
            self._drawn_in_epoch += 1
            yield batch

    def _replay(self, loader: Iterable[Batch], rows: float, start: dict[str, Any]) -> Iterator[Batch | Exception]:
        self.on_epoch(_number(start))
        for generator, state in zip(_generators(loader), start["loader"], strict=False):
            generator.set_state(state)
        for (owner, _), epoch in zip(_epoch_counts(loader), start.get("epochs", ()), strict=False):
            owner.set_epoch(epoch)
        batches = one_epoch(loader, rows)
        for _ in itertools.islice(batches, self._drawn_in_epoch):
            self.on_replay()
        yield from batches


def _number(start: dict[str, Any]) -> int:
    """Of an epoch. Up to 0.9.0, only its samplers' counts were kept."""
    return int(start.get("number", max(start.get("epochs", ()), default=0)))


def one_epoch(loader: Iterable[Batch], rows: float = math.inf) -> Iterator[Batch | Exception]:
    """A DataLoader goes on after a row that it cannot read. A stream cannot, and may lose up to half of its `rows`."""
    goes_on = isinstance(loader, DataLoader) and not isinstance(loader.dataset, IterableDataset)
    batches, found = iter(loader), 0
    while True:
        try:
            batch = next(batches)
        except StopIteration:
            return
        except Exception as error:
            if not goes_on and 2 * found < rows:
                raise
            yield error
            if not goes_on:
                return
        else:
            found += 0 if goes_on or 2 * found >= rows else rows_in(batch)
            yield batch


def is_plain(loader: object) -> TypeGuard[DataLoader[Any]]:
    return isinstance(loader, DataLoader) and (type(loader).__iter__ is DataLoader.__iter__ or _is_prepared(loader))


def rebuilt(loader: DataLoader[Any], **changes: Any) -> DataLoader[Any]:
    """A loader that differs from this one only by the changes."""
    names = inspect.signature(DataLoader).parameters.keys() - {"shuffle", "batch_size", "drop_last", "sampler"}
    arguments = {name: getattr(loader, name) for name in names}
    if isinstance(loader.dataset, IterableDataset):
        arguments |= {"batch_sampler": None, "batch_size": loader.batch_size, "drop_last": loader.drop_last}
    elif loader.batch_sampler is None:
        arguments |= {"sampler": loader.sampler, "batch_size": None}
    if _is_prepared(loader):
        return type(loader)(**arguments | changes | {"device": vars(loader)["device"]})
    return DataLoader(**arguments | changes)


def _is_prepared(loader: object) -> bool:
    """By Accelerate, so that it only moves a plain loader's batches to a device."""
    is_shard = type(loader).__name__ == "DataLoaderShard" and not vars(loader).get("skip_batches")
    return is_shard and type(vars(loader).get("base_dataloader")) is DataLoader


def _generators(loader: object) -> list[torch.Generator]:
    """Those that a DataLoader or its sampler shuffles with in place of the global one."""
    samplers = getattr(loader, "sampler", None), getattr(getattr(loader, "batch_sampler", None), "sampler", None)
    found = (getattr(owner, "generator", None) for owner in (loader, *samplers))
    return [generator for generator in found if isinstance(generator, torch.Generator)]


def _epoch_counts(owner: Any) -> Iterator[tuple[Any, str]]:
    """Where a loader and its samplers keep what `set_epoch` tells them. Accelerate's seed each order with it."""
    if hasattr(owner, "set_epoch"):
        yield from ((owner, name) for name in ("iteration", "epoch") if isinstance(getattr(owner, name, None), int))
    for name in "sampler", "batch_sampler":
        if (inner := getattr(owner, name, None)) is not None and inner is not owner:
            yield from _epoch_counts(inner)
