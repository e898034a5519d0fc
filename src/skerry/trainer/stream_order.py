"""Shuffles the batches of a stream that has a fixed order. That of a log would teach only its last weather.

Each batch keeps its rows in their order, since a `collate` may take their differences.
"""

import itertools
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from time import monotonic
from typing import TypeVar

import numpy as np

from skerry.data.nested import size_bytes

MOST_BYTES, UPKEEP_BYTES = 256 << 20, 2048  # that are held at once; and that a batch takes beside its values
LEAST_WAIT_S, MOST_WAIT_S, WAIT_SHARE = 5.0, 60.0, 0.05  # of the training time, for reading those

Batch = TypeVar("Batch")


def mixed(
    batches_from: Callable[[int], Iterator[Batch]], a_pass: int, seed: Sequence[int], training_s: float, start: int
) -> Iterator[Batch]:
    """From batch number `start`, a pass at a time if that fits. A stream that is slow or fails goes on in its order."""
    most_s = min(max(LEAST_WAIT_S, WAIT_SHARE * training_s), MOST_WAIT_S)
    with suppress(Exception):  # which reading in order meets again
        count = max(1, min(a_pass, MOST_BYTES // (size_bytes(next(batches_from(0))) + UPKEEP_BYTES)))
        source = batches_from(start - start % count)
        for number in itertools.count(start // count):
            held = list(_in_time(source, count, most_s))
            for place in np.random.default_rng([*seed, number]).permutation(count)[start % count :]:
                yield held[place]
                start += 1
            held.clear()
    yield from batches_from(start)


def _in_time(source: Iterator[Batch], count: int, most_s: float) -> Iterator[Batch]:
    """Gives up as soon as it falls behind."""
    yield next(source)  # which may have had to find its place
    began_s = monotonic()
    for number in range(1, count):
        yield next(source)
        if monotonic() - began_s > most_s * max(0.2, number / count):
            raise TimeoutError
