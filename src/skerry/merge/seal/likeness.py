"""How far an absent site's rows are like the judges', by its recorded means: journal/bug-98-seal-gives-up.md.

The yardstick of a class is the distance from its mean at the judges to that of the nearest other class. If a share of
a site's rows has other readings or other labels, its mean moves by about that share of the yardstick. Twice as many
are counted. The nearer that chance and the judges' own variety come to the yardstick, the less is known.
"""

import math
from collections import defaultdict
from collections.abc import Iterable
from itertools import pairwise
from statistics import fmean

import numpy as np

from skerry.formats.class_means import FEATURES, Mean, decode_means
from skerry.formats.tally import CLEARLY, Floats

CHANCE = CLEARLY * math.sqrt(2 / FEATURES)  # by which a squared distance may exceed its noise
APART = 2.0  # times as far as any judge is from the others
CAUTION = 2.0


class Judges:
    def __init__(self, judges: Iterable[tuple[Floats, bytes]]) -> None:
        """Each has its rows of each class, and its means."""
        self._classes = defaultdict[int, list[tuple[float, Mean]]](list)
        for rows, encoded in judges:
            for label, mean in decode_means(encoded).items():
                if label < len(rows) and rows[label]:
                    self._classes[label].append((rows[label], mean))
        pairs = [pair for each in self._classes.values() for pair in pairwise(mean for _, mean in each)]
        gaps, weights = [_squared_gap(*pair) for pair in pairs], [1 / (one.noise + other.noise) for one, other in pairs]
        self._variety = max(0.0, fmean(gaps, weights) / 2) if pairs else 0.0  # of judges, which counts as noise
        self._pools = {label: _pooled(each, self._variety) for label, each in self._classes.items()}
        self._yardsticks = {label: self._yardstick(label) for label in self._pools}
        self._furthest = {
            label: max(math.dist(mean.features, self._pools[label].features) for _, mean in each)
            for label, each in self._classes.items()
        }

    def at_risk(self, encoded: bytes, rows: Floats, all_rows: Floats, lone: float) -> float:
        """The share of a site's rows that no judge stands for. `lone` is the chance of that where nothing is known.

        A rare class counts as much as any other, if that gives more.
        """
        risks = np.full(len(rows), lone, np.float64)
        for label, mean in decode_means(encoded).items():
            if yardstick := self._yardsticks.get(label):
                mean, pool = Mean(mean.features, mean.noise + self._variety), self._pools[label]
                gap = math.sqrt(max(0, _squared_gap(mean, pool, CHANCE)))
                unknown = min(1, CAUTION * CHANCE * (mean.noise + pool.noise) / yardstick**2)
                most = 1 if gap > APART * self._furthest[label] else lone
                risks[label] = min(most, CAUTION * gap / yardstick + unknown * lone)
        evenly = rows / np.where(all_rows > 0, all_rows, 1)
        return max(float(np.average(risks, weights=each)) for each in (rows, evenly)) if rows.any() else lone

    def _yardstick(self, label: int) -> float:
        gaps = (_squared_gap(self._pools[label], each) for other, each in self._pools.items() if other != label)
        return math.sqrt(max(0, min(gaps, default=0)))


def _pooled(parts: list[tuple[float, Mean]], variety: float) -> Mean:
    shares = np.array([rows for rows, _ in parts]) / sum(rows for rows, _ in parts)
    features, noises = [mean.features for _, mean in parts], [mean.noise + variety for _, mean in parts]
    return Mean(shares @ features, float(shares**2 @ noises))


def _squared_gap(one: Mean, other: Mean, doubt: float = 0.0) -> float:
    """Without what their noise adds."""
    return math.dist(one.features, other.features) ** 2 - (1 + doubt) * (one.noise + other.noise)
