"""A random sample of a site's batches, which judges the passes where no rows can be withheld from training.

The site has trained on these rows, so they flatter the average, and the fleet errs towards keeping no pass. They are
kept out of the passes if the site's batches all fit in memory. Otherwise the passes see each row only a few times.
"""

import copy
import itertools
import math
import random
from collections.abc import Iterator
from typing import Any

from skerry.data import nested

MOST_BATCHES, MOST_BYTES = 512, 64 << 20
JUDGING_SHARE, MOST_JUDGING = 0.1, 16  # of the batches, to steer by, and again to judge by


class BatchSample:
    """Of the first batches that hold as many `rows` as the site has, so that few rows are in it twice."""

    def __init__(self, rows: int) -> None:
        self._rows_left, self._seen, self._room = rows, 0, MOST_BATCHES
        self._batches: list[Any] = []  # in a random order
        self._random = random.Random(rows)

    @property
    def is_complete(self) -> bool:
        return self._rows_left <= 0

    def see(self, batch: Any, rows: int) -> None:
        if self.is_complete:
            return
        if not self._seen:
            size_bytes = nested.size_bytes(batch)
            self._room = min(MOST_BATCHES, max(2, MOST_BYTES // size_bytes)) if size_bytes else MOST_JUDGING
        self._rows_left, self._seen = self._rows_left - rows, self._seen + 1
        if (place := self._random.randrange(self._seen)) < self._room:
            try:
                self._batches.insert(place, copy.deepcopy(batch))
            except Exception:
                self._rows_left, self._batches = 0, []
            del self._batches[self._room :]

    def __iter__(self) -> Iterator[Any]:
        """The batches that steer the passes."""
        return map(copy.deepcopy, self._batches[: self._judging])

    def judging(self) -> Iterator[Any]:
        """As many others, for the seal. The same must do where there are none."""
        return map(copy.deepcopy, self._batches[self._judging : 2 * self._judging] or self._batches)

    def others(self) -> Iterator[Any] | None:
        """All the site's other batches, shuffled and without end. None if the sample does not hold them all."""
        others = self._batches[2 * self._judging :]
        if self._rows_left > 0 or len(self._batches) < self._seen or not others:
            return None
        epochs = (self._random.sample(others, len(others)) for _ in itertools.count())
        return map(copy.deepcopy, itertools.chain.from_iterable(epochs))

    @property
    def _judging(self) -> int:
        return min(MOST_JUDGING, math.ceil(JUDGING_SHARE * self._seen))
