"""Batches without end from a user's loader, and the random state, both of which a checkpoint can return to."""

import itertools
import random
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any, TypeVar

import numpy as np
import torch

from skerry.errors import BadInput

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
    """Returns to the middle of a pass by starting it from the same random state, and discarding what was used."""

    def __init__(self) -> None:
        self.drawn = 0  # over all lives, including batches whose steps were rolled back
        self._drawn_in_pass = 0
        self._pass_start: dict[str, Any] | None = None

    def batches(self, loader: Loader[Batch]) -> Iterator[Batch]:
        source = self._passes(loader) if isinstance(loader, Iterable) else loader(self.drawn)
        for batch in source:
            self.drawn += 1
            yield batch

    def state_dict(self) -> dict[str, Any]:
        return {"drawn": self.drawn, "drawn_in_pass": self._drawn_in_pass, "pass_start": self._pass_start}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self.drawn, self._drawn_in_pass, self._pass_start = state["drawn"], state["drawn_in_pass"], state["pass_start"]

    def _passes(self, loader: Iterable[Batch]) -> Iterator[Batch]:
        if self._pass_start is not None:
            yield from self._counted(self._replay(loader, self._pass_start))
        while True:
            self._pass_start = {**random_state(), "loader": [g.get_state() for g in _generators(loader)]}
            self._drawn_in_pass = 0
            yield from self._counted(loader)
            if self._drawn_in_pass == 0:
                raise BadInput("The loader gave no batches. Pass one that has rows and can be iterated more than once.")

    def _counted(self, batches: Iterable[Batch]) -> Iterator[Batch]:
        for batch in batches:
            self._drawn_in_pass += 1
            yield batch

    def _replay(self, loader: Iterable[Batch], start: dict[str, Any]) -> Iterator[Batch]:
        with random_state_kept():
            set_random_state(start)
            for generator, state in zip(_generators(loader), start["loader"], strict=False):
                generator.set_state(state)
            batches = iter(loader)
            for _ in itertools.islice(batches, self._drawn_in_pass):
                pass
        yield from batches


def _generators(loader: object) -> list[torch.Generator]:
    """Those that a DataLoader or its sampler shuffles with in place of the global one."""
    samplers = getattr(loader, "sampler", None), getattr(getattr(loader, "batch_sampler", None), "sampler", None)
    found = (getattr(owner, "generator", None) for owner in (loader, *samplers))
    return [generator for generator in found if isinstance(generator, torch.Generator)]
