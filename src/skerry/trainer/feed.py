"""Batches without end from a user's loader, and the random state, both of which a checkpoint can return to."""

import copy
import itertools
import random
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any, TypeVar

import numpy as np
import torch
from torch.utils.data import DataLoader, IterableDataset

from skerry.errors import BadInput

MOST_FAILURES_IN_A_ROW = 16  # of batches; past this, the data itself has gone

Batch = TypeVar("Batch")
Loader = Iterable[Batch] | Callable[[int], Iterable[Batch]]


def random_state() -> dict[str, Any]:
    return {
        "python": random.getstate(),
        "numpy": np.random.get_state(),
        "torch": torch.get_rng_state(),
        "cuda": torch.cuda.get_rng_state_all() if torch.cuda.is_initialized() else [],  # type: ignore[no-untyped-call]
    }


def set_random_state(state: dict[str, Any]) -> None:
    random.setstate(state["python"])
    np.random.set_state(state["numpy"])
    torch.set_rng_state(state["torch"])
    torch.cuda.set_rng_state_all(state["cuda"][: torch.cuda.device_count()])


@contextmanager
def random_state_kept() -> Iterator[None]:
    state = random_state()
    try:
        yield
    finally:
        set_random_state(state)


def seed_random_state(seed: Sequence[int]) -> None:
    number = int(np.random.SeedSequence(seed).generate_state(1)[0])
    random.seed(number)
    np.random.seed(number)
    torch.manual_seed(number)


class Feed:
    """Returns to the middle of a pass by starting it from the same random state, and discarding what was used.

    With `exact`, that also holds for a loader's workers, whose own random state would otherwise outlast a pass.
    """

    def __init__(self, *, exact: bool = True) -> None:
        self.drawn = 0  # over all restarts, including batches whose steps were rolled back
        self.updates = 0  # of the plan's that are over, likewise
        self.skipped = 0  # batches
        self._exact = exact
        self._drawn_in_pass = 0
        self._pass_start: dict[str, Any] | None = None

    def batches(self, loader: Loader[Batch]) -> Iterator[Batch | Exception]:
        """An exception stands for a batch that could not be read. It is raised if no others follow."""
        source = self._passes(self._repeatable(loader)) if isinstance(loader, Iterable) else self._calls(loader)
        failures = 0
        for batch in source:
            failures = failures + 1 if isinstance(batch, Exception) else 0
            if isinstance(batch, Exception) and failures >= MOST_FAILURES_IN_A_ROW:
                raise batch
            self.drawn += 1
            yield batch

    def state_dict(self) -> dict[str, Any]:
        counts = {"drawn": self.drawn, "updates": self.updates, "skipped": self.skipped}
        return {**counts, "drawn_in_pass": self._drawn_in_pass, "pass_start": self._pass_start}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self.drawn, self._drawn_in_pass, self._pass_start = state["drawn"], state["drawn_in_pass"], state["pass_start"]
        self.updates, self.skipped = state.get("updates", self.drawn), state.get("skipped", 0)

    def _repeatable(self, loader: Iterable[Batch]) -> Iterable[Batch]:
        if self._exact and isinstance(loader, DataLoader) and loader.persistent_workers:
            loader = copy.copy(loader)
            vars(loader).update(persistent_workers=False, _iterator=None)
        return loader

    def _calls(self, loader: Callable[[int], Iterable[Batch]]) -> Iterator[Batch | Exception]:
        while True:
            try:
                yield from loader(self.drawn)
                return
            except Exception as error:
                yield error

    def _passes(self, loader: Iterable[Batch]) -> Iterator[Batch | Exception]:
        if self._pass_start is not None:
            yield from self._counted(self._replay(loader, self._pass_start))
        while True:
            self._pass_start = {**random_state(), "loader": [g.get_state() for g in _generators(loader)]}
            self._drawn_in_pass = 0
            yield from self._counted(_one_pass(loader))
            if self._drawn_in_pass == 0:
                raise BadInput("The loader gave no batches. Pass one that has rows and can be iterated more than once.")

    def _counted(self, batches: Iterable[Batch | Exception]) -> Iterator[Batch | Exception]:
        for batch in batches:
            self._drawn_in_pass += 1
            yield batch

    def _replay(self, loader: Iterable[Batch], start: dict[str, Any]) -> Iterator[Batch | Exception]:
        with random_state_kept():
            set_random_state(start)
            for generator, state in zip(_generators(loader), start["loader"], strict=False):
                generator.set_state(state)
            batches = _one_pass(loader)
            for _ in itertools.islice(batches, self._drawn_in_pass):
                pass
        yield from batches


def _one_pass(loader: Iterable[Batch]) -> Iterator[Batch | Exception]:
    """A DataLoader goes on after a row that it cannot read. A stream cannot, and would lose all rows that follow."""
    goes_on = isinstance(loader, DataLoader) and not isinstance(loader.dataset, IterableDataset)
    batches = iter(loader)
    while True:
        try:
            yield next(batches)
        except StopIteration:
            return
        except Exception as error:
            if not goes_on:
                raise
            yield error


def _generators(loader: object) -> list[torch.Generator]:
    """Those that a DataLoader or its sampler shuffles with in place of the global one."""
    samplers = getattr(loader, "sampler", None), getattr(getattr(loader, "batch_sampler", None), "sampler", None)
    found = (getattr(owner, "generator", None) for owner in (loader, *samplers))
    return [generator for generator in found if isinstance(generator, torch.Generator)]
