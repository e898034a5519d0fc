"""Shuffles the batches of a stream that has a fixed order. That of a log would teach only its last weather.

Each batch keeps its rows in their order, since a `collate` may take their differences.
"""

import heapq
import sys
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from time import monotonic
from typing import TypeVar

import numpy as np

from skerry.data.nested import leaves

MOST_BYTES, UPKEEP_BYTES = 256 << 20, 2048  # that are held at once; and that a batch takes beside its values
MOST_READS = 8  # of a pass that does not fit, each for a part of its order
LEAST_WAIT_S, MOST_WAIT_S, WAIT_SHARE = 5.0, 60.0, 0.05  # of the training time, for reading those

Batch = TypeVar("Batch")


def mixed(
    batches_from: Callable[[int], Iterator[Batch]], a_pass: int, seed: Sequence[int], training_s: float, start: int
) -> Iterator[Batch]:
    """From batch number `start`, a pass at a time.

    If that is too large or slow, as many at a time as fit. If those are too slow or fail, it goes on in its order.
    """
    most_s = min(max(LEAST_WAIT_S, WAIT_SHARE * training_s), MOST_WAIT_S)
    for span in _spans(batches_from, max(1, a_pass)):
        with suppress(Exception):  # which reading in order meets again
            source, reached = iter(list[Batch]()), -1
            while True:
                number, used = divmod(start, span)
                source = source if reached == number else batches_from(number * span)
                ranks = np.random.default_rng([*seed, number]).permutation(span).argsort() - used
                held, reached = _next_ones(source, ranks.tolist(), most_s), number + 1
                while held:
                    yield held.pop()
                    start += 1
    yield from batches_from(start)


def _spans(batches_from: Callable[[int], Iterator[Batch]], a_pass: int) -> Iterator[int]:
    with suppress(Exception):
        fitting = max(1, MOST_BYTES // _size_bytes(next(batches_from(0))))
        yield from [a_pass] * (a_pass <= MOST_READS * fitting) + [fitting] * (fitting < a_pass)


def _next_ones(source: Iterator[Batch], ranks: Sequence[int], most_s: float) -> list[Batch]:
    """As many as fit of the batches with the lowest ranks from 0, the highest first."""
    held, held_bytes, end = list[tuple[int, int, Batch]](), 0, len(ranks)
    for rank, batch in zip(ranks, _in_time(source, len(ranks), most_s), strict=True):
        if 0 <= rank < end:
            heapq.heappush(held, (-rank, size_bytes := _size_bytes(batch), batch))
            held_bytes += size_bytes
        while held_bytes > MOST_BYTES and len(held) > 1:
            end, held_bytes = -held[0][0], held_bytes - heapq.heappop(held)[1]
    return [batch for _, _, batch in sorted(held)]


def _size_bytes(batch: object) -> int:
    return UPKEEP_BYTES + sum(getattr(leaf, "nbytes", 0) or sys.getsizeof(leaf) for leaf in leaves(batch))


def _in_time(source: Iterator[Batch], count: int, most_s: float) -> Iterator[Batch]:
    """Gives up as soon as it falls behind."""
    yield next(source)  # which may have had to find its place
    began_s = monotonic()
    for number in range(1, count):
        yield next(source)
        if monotonic() - began_s > most_s * max(0.2, number / count):
            raise TimeoutError
