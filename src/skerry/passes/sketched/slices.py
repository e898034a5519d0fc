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
    """Over the sites that each slice holds. An empty slice gives no exact numbers, and zeros for its rounded ones."""

    exact: list[Values]  # of each slice, as are the weights
    rounded: Values
    weights: list[float]


def deal(exact: Sequence[Values], rounded: Values, weight: float, size: SumSize) -> list[bytes]:
    """`exact` has the exact numbers of the first few slices."""
    exact, hands = [*exact, *[rounded[:0]] * size.slices], _padded(rounded, size.slices)
    parts = (Addend(weight, weight * exact[s], weight * hands[:, s].ravel()) for s in range(size.slices))
    return [addends.encode(part, size.addend_bytes // size.slices) for part in parts]


def gather(totals: Sequence[bytes], count: int) -> Means:
    """Raises ValueError unless the totals hold that many rounded numbers."""
    hands = _padded(np.zeros(count, np.float32), len(totals))
    exact, weights = [np.zeros(0, np.float32)] * len(totals), [0.0] * len(totals)
    for s, total in enumerate(map(addends.decode, totals)):
        if total is not None:
            exact[s], weights[s] = total.exact / total.weight, total.weight
            hands[:, s] = total.rounded.reshape(len(hands), RUN) / total.weight
    return Means(exact, hands.ravel()[:count], weights)


def spread(values: Values) -> float:
    """The root mean square, to the same last bit on every processor: a running sum cannot be reordered."""
    return float(np.sqrt(np.square(values, dtype=np.float64).cumsum()[-1] / values.size))


def _padded(values: Values, slices: int) -> Values:
    rounds = -(-len(values) // (slices * RUN))
    return np.pad(values, (0, rounds * slices * RUN - len(values))).reshape(rounds, slices, RUN)
