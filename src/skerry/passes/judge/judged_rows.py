"""The rows on which a site tries models for the seal, without those that a model cannot score."""

import copy
import math
from collections.abc import Callable, Collection, Iterable, Sequence
from dataclasses import dataclass, field
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.utils.data import Subset, TensorDataset

from skerry.data.batches import Data, Rows, Table, row_count, skipped_rows, unguarded
from skerry.data.joined import Joined
from skerry.data.nested import leaves, rows_in
from skerry.data.sifting import Cause, Drawn, unusable
from skerry.tasks.counting import sparse_columns
from skerry.tasks.objective import are_known
from skerry.tasks.scoring import BATCH_ROWS
from skerry.validation.sums import Trial

MOST_HELDOUT = 16_384  # rows. Of more, an even spread is taken
HELDOUT_PARTS = 8  # at least, which show how sure a loss is

Attempt = Callable[[Any], Cause | None]


@dataclass
class JudgedRows:
    """Some batches, and what each model has made of them."""

    draws: list[Drawn] = field(default_factory=list)
    data: Data | None = None  # that their numbers are indexes of, for the task's own metric
    batches: list[Any] = field(default_factory=list)
    weights: list[Tensor] = field(default_factory=list)  # of each batch's rows, if they differ
    tried: dict[str, Trial] = field(default_factory=dict)
    skipped: set[int] = field(default_factory=set)  # the average cannot score them, as training could not
    lost: set[int] = field(default_factory=set)  # only the candidate cannot, so they count against it
    known_share: float = 1.0  # of the rows, that have a target
    _attempt: Attempt | None = None

    @classmethod
    def of(cls, draws: Iterable[Drawn], data: Data | None = None) -> "JudgedRows":
        (rows := cls(list(draws), data)).leave_out(())
        return rows

    @classmethod
    def held_out(cls, data: Data, most: int = MOST_HELDOUT) -> "JudgedRows":
        """Raises if they cannot be read."""
        count = row_count(data)
        size, most = min(BATCH_ROWS, max(2, math.ceil(count / HELDOUT_PARTS))), min(count, most)
        spread = torch.arange(most) * count // most
        rows = cls.of((Drawn.of(data, some) for some in torch.split(spread, size)), data)
        return rows.checked(data, most)

    def __len__(self) -> int:
        return sum(map(rows_in, self.batches))

    @property
    def numbers(self) -> list[int]:
        return [number for each in self.draws for number in each.numbers.tolist()]

    @property
    def lost_share(self) -> float:
        return len(self.lost) / (len(self.lost) + len(self) or 1)

    @property
    def shares(self) -> Tensor | None:
        return torch.cat(self.weights) if self.weights else None

    def weigh(self, batches_of: Callable[[Collection[int]], Iterable[tuple[Any, Tensor]]]) -> None:
        if self and (weighted := list(batches_of(self.numbers))):
            self.batches, self.weights = map(list, zip(*weighted, strict=True))

    def counting(self, least_rows: int) -> int:
        """How many of them hide each other. A quantity that hardly any of them has is left out of the guesses."""
        known = [are_known(each.targets) for each in self.tried["average"].guesses] if "average" in self.tried else []
        drawn = len(self.numbers)  # a batch's first axis may be that of time
        drawn = drawn if self.data is None else min(drawn, row_count(self.data))
        if not known:
            return round(self.known_share * min(len(self), drawn))
        lines, first = torch.cat([each.any(1) for each in known]), self.tried["average"].guesses[0]
        rows = round(int(lines.sum()) * min(1, drawn / len(lines)))
        if first.classes or first.ranks is not None or len({each.shape[1] for each in known}) > 1:
            return rows
        sparse, fewest = sparse_columns(torch.cat(known).sum(0).tolist(), least_rows)
        for trial in self.tried.values() if sparse.any() else ():
            gaps = torch.from_numpy(sparse)
            trial.guesses[:] = [x._replace(targets=x.targets.masked_fill(gaps, math.nan)) for x in trial.guesses]
        return rows if fewest >= least_rows else min(rows, round(fewest))

    def checked(self, data: Data, wanted: int) -> "JudgedRows":
        """Raises if most of the rows are missing because their files cannot be read."""
        if 2 * len(self) < wanted and isinstance(cause := skipped_rows(data).last_cause, OSError):
            raise cause
        if wanted and not self:
            raise skipped_rows(data).give_up("the task")
        return self

    def sift(self, name: str, *attempts: Attempt) -> None:
        """At the average and then at the candidate, by the first of the `attempts` that suits some of the rows."""
        if name == "average":
            for attempt in attempts:
                if (faults := unusable(self.draws, attempt)) is not None:
                    self._attempt = attempt
                    return self.fail(name, faults)
        elif self._attempt:
            faults = unusable(self.draws, self._attempt)
            self.fail(name, self.numbers if faults is None else faults)

    def fail(self, name: str, numbers: Collection[int]) -> None:
        (self.skipped if name == "average" else self.lost).update(numbers)
        if numbers:
            self.leave_out(numbers)

    def leave_out(self, numbers: Collection[int]) -> None:
        self.draws = [each.without(numbers) for each in self.draws]
        self.batches = [batch for each in self.draws if (batch := each.batch) is not None]

    def as_data(self) -> Data | None:
        if self.data is None or len(self.numbers) == row_count(self.data):
            return self.data
        return Subset(self.data, self.numbers)


def as_given(data: Data, places: Sequence[int] | None) -> Data:
    """These rows, or all. A task's metrics may reach into its tensors, so those stay tensors."""
    while type(data) is Subset:
        places = data.indices if places is None else [data.indices[place] for place in places]
        data = data.dataset
    if places is None:
        return unguarded(data)
    if isinstance(data, Table) and len(batch := data.take(torch.tensor(list(places)))) == 2:
        return Rows(*batch)
    if type(whole := unguarded(data)) is TensorDataset:
        return TensorDataset(*whole[torch.tensor(list(places))])
    if isinstance(whole, Joined) and type(whole.own) is TensorDataset:
        return TensorDataset(*whole.taken(whole.own.__getitem__, torch.tensor(list(places))))
    return Subset(whole, list(places))


def of_own_class(part: Data) -> Data:
    """A part of a user's Dataset as an object of its class, for metrics that read its arrays.

    Raises unless cutting those arrays gives just the same rows.
    """
    if not isinstance(part, Subset):
        raise TypeError("it is of its own class already")
    whole, places = part.dataset, list(part.indices)
    if isinstance(whole, Joined):  # rows that were kept from earlier months are in none of its arrays
        places = [place for place in places if place < whole.own_rows]
        whole = whole.own
    narrow = copy.copy(whole)
    for name, held in vars(whole).items():
        if isinstance(held, Tensor | np.ndarray) and held.shape[:1] == (row_count(whole),):
            vars(narrow)[name] = held[places]
        elif isinstance(held, list) and len(held) == row_count(whole):
            vars(narrow)[name] = [held[place] for place in places]
    ours = leaves([narrow[place] for place in range(row_count(narrow))])
    theirs = leaves([whole[place] for place in places])
    for one, other in zip(ours, theirs, strict=True):
        np.testing.assert_array_equal(one, other)
    return narrow
