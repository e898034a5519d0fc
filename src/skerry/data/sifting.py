"""Finds the rows that break a batch, for training, the passes and judging alike, so that the others can be used."""

from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import partial
from typing import Any

import torch
from torch import Tensor

from skerry.data.batches import Data, shuffled_with_indexes, take
from skerry.data.devices import is_device_error
from skerry.data.nested import leaves, rows_in, with_leaves, with_parts
from skerry.data.skipping import without_locals

NOT_FINITE = "its loss or its gradient is NaN or infinite"
PROBES = 32  # rows. If so many fail alone, the fault lies with the model or with the batch as a whole

Cause = Exception | str
Faults = dict[int, Cause]  # by the numbers of their rows


@dataclass(frozen=True)
class Drawn:
    """A batch that can be made again of fewer rows."""

    numbers: Tensor
    pick: Callable[[Tensor], Any]

    @classmethod
    def of(cls, data: Data, indexes: Tensor) -> "Drawn":
        return cls(indexes, partial(take, data))

    @classmethod
    def of_batch(cls, batch: Any, first: int = 0) -> "Drawn":
        """For rows without indexes. Unless all of its tensors have one line for each, they stand or fall together."""
        count = rows_in(batch)
        is_stacked = all(_is_stacked(leaf, count) for leaf in leaves(batch))

        def pick(numbers: Tensor) -> Any:
            if len(set(numbers.tolist())) == count:
                return with_leaves(
                    batch, (each.clone() if isinstance(each, Tensor) else each for each in leaves(batch))
                )
            return _some(batch, numbers - first, count) if is_stacked else None

        return cls(first + torch.arange(count), pick)

    @property
    def batch(self) -> Any:
        """None if no row can be used."""
        return self.pick(self.numbers) if len(self.numbers) else None

    def without(self, numbers: Collection[int]) -> "Drawn":
        kept = self.numbers[~torch.isin(self.numbers, torch.tensor(list(numbers)))] if numbers else self.numbers
        return self if len(kept) == len(self.numbers) else self._only(kept)

    def faults(self, attempt: Callable[[Any], Cause | None]) -> Faults:
        """Of a batch that has failed. `attempt` raises or returns why one does. Empty if all rows fail, or none."""

        found: Faults = {}

        def halve(numbers: Tensor) -> None:
            for half in numbers.chunk(2):
                if (batch := self._only(half).batch) is None or (cause := cause_of(attempt, batch)) is None:
                    continue
                if len(half) == 1:
                    found[int(half)] = cause
                else:
                    halve(half)

        numbers = torch.tensor([*dict.fromkeys(self.numbers.tolist())])
        probes = (self._only(some[:1]).batch for some in numbers.chunk(PROBES))
        if any(batch is not None and cause_of(attempt, batch) is None for batch in probes):
            halve(numbers)
        return found

    def _only(self, numbers: Tensor) -> "Drawn":
        return replace(self, numbers=numbers.repeat(2) if len(numbers) == 1 else numbers)  # BatchNorm refuses one row


def numbered(batches: Iterable[Any]) -> Iterator[Drawn]:
    """Their rows are numbered in turn."""
    first = 0
    for batch in batches:
        yield (drawn := Drawn.of_batch(batch, first))
        first += len(drawn.numbers)


def shuffled_draws(data: Data, size: int, seed: Sequence[int]) -> Iterator[tuple[Drawn, Any]]:
    """The batches of `shuffled`, each after its draw."""
    for indexes, batch in shuffled_with_indexes(data, size, seed):
        if batch is not None:
            yield Drawn.of(data, indexes), batch


def with_draw(batch: Any) -> tuple[Drawn, Any]:
    return (drawn := Drawn.of_batch(batch)), drawn.batch


def cause_of(attempt: Callable[[Any], Cause | None], batch: Any) -> Cause | None:
    try:
        return attempt(batch)
    except Exception as error:
        if is_device_error(error):
            raise
        return without_locals(error)


def unusable(draws: Iterable[Drawn], attempt: Callable[[Any], Cause | None]) -> Faults | None:
    """The rows without which all of these batches work. None if that leaves nothing."""
    found, has_some = Faults(), False
    for drawn in draws:
        if (batch := drawn.batch) is None:
            continue
        if (cause := cause_of(attempt, batch)) is not None:
            found |= (faults := drawn.faults(attempt))
            if (rest := drawn.without(faults).batch) is None or cause_of(attempt, rest) is not None:
                found |= dict.fromkeys(drawn.numbers.tolist(), cause)
                continue
        has_some = True
    return found if has_some else None


def _is_stacked(leaf: Any, count: int) -> bool:
    if hasattr(leaf, "ndim"):
        return not leaf.ndim or (len(leaf) == count and getattr(leaf, "layout", torch.strided) == torch.strided)
    return leaf is None or isinstance(leaf, str | bytes | int | float)


def _some(part: Any, places: Tensor, count: int) -> Any:
    if getattr(part, "ndim", 0):
        return part[places.tolist()]
    if type(part) in (list, tuple) and len(part) == count and all(isinstance(each, str | bytes) for each in part):
        return type(part)(part[place] for place in places.tolist())
    return with_parts(part, lambda each: _some(each, places, count))
