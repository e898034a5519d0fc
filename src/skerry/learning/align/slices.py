"""One site's numbers for a round, dealt out to the slices of a sum, and the fleet's means gathered from its totals."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from skerry.formats.align import SumSize
from skerry.tensors import addends
from skerry.tensors.addends import Addend, Values

RUN = 31  # values dealt at a time: a prime, so that no slice gets only the unused columns of a matrix


@dataclass(frozen=True)
class Means:
    """Over the sites that each slice holds. An empty slice gives zeros."""

    exact: Values
    rounded: Values
    weights: list[float]  # of each slice


def deal(exact: Values, rounded: Values, weight: float, size: SumSize, seed: Sequence[int]) -> list[bytes]:
    seeds = np.random.SeedSequence(seed).generate_state(size.slices).tolist()
    exact, rounded = _padded(exact, size.slices, 1), _padded(rounded, size.slices, RUN)
    parts = (Addend(weight, weight * exact[:, s].ravel(), weight * rounded[:, s].ravel()) for s in range(size.slices))
    return [addends.encode(part, size.addend_bytes // size.slices, seeds[s]) for s, part in enumerate(parts)]


def gather(totals: Sequence[bytes], exact_count: int, rounded_count: int) -> Means:
    """Raises ValueError if the totals are not of that many numbers."""
    exact = _padded(np.zeros(exact_count, np.float32), len(totals), 1)
    rounded = _padded(np.zeros(rounded_count, np.float32), len(totals), RUN)
    weights = [0.0] * len(totals)
    for s, total in enumerate(map(addends.decode, totals)):
        if total is not None:
            weights[s] = total.weight
            exact[:, s] = total.exact.reshape(len(exact), 1) / total.weight
            rounded[:, s] = total.rounded.reshape(len(rounded), RUN) / total.weight
    return Means(exact.ravel()[:exact_count], rounded.ravel()[:rounded_count], weights)


def _padded(values: Values, slices: int, run: int) -> Values:
    rounds = -(-len(values) // (slices * run))
    return np.pad(values, (0, rounds * slices * run - len(values))).reshape(rounds, slices, run)
