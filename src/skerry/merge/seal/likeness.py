"""How far an absent site's rows are like the judges', by its recorded means: journal/bug-98-seal-gives-up.md.

The yardstick of a class is the distance from its mean at the judges to that of the nearest other class. If a share of
a site's rows has other readings or other labels, its mean moves by about that share of the yardstick. Twice as many
are counted. The nearer that chance and the judges' own variety come to the yardstick, the less is known.

Quantities have a low and a high half in place of classes. A windier site has both higher, so the means are first moved
to the same targets, along the line through the judges'. Targets beyond those of every judge count as a gap too.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from itertools import pairwise
from statistics import fmean

import numpy as np

from skerry.formats.class_means import FEATURES, Half, Mean
from skerry.formats.tally import CLEARLY, Floats

CHANCE = CLEARLY * math.sqrt(2 / FEATURES)  # by which a squared distance may exceed its noise
APART = 2.0  # times as far as any judge is from the others
CAUTION = 2.0


class Judges:
    def __init__(self, judges: Iterable[tuple[Floats, Mapping[int, Mean]]]) -> None:
        """Each has its rows of each class, and its means."""
        self._classes = defaultdict[int, list[tuple[float, Mean]]](list)
        for rows, means in judges:
            for label, mean in means.items():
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

    def at_risk(self, means: Mapping[int, Mean], rows: Floats, all_rows: Floats, lone: float) -> float:
        """The share of a site's rows that no judge stands for. `lone` is the chance of that where nothing is known.

        A rare class counts as much as any other, if that gives more.
        """
        risks = np.full(len(rows), lone, np.float64)
        for label, mean in means.items():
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


class JudgesOfQuantities:
    def __init__(self, judges: Sequence[tuple[int, Sequence[Half]]]) -> None:
        """Each has its weight, and both halves."""
        weights = [weight for weight, _ in judges]
        targets = np.array([[half.target for half in halves] for _, halves in judges])
        low, high = np.average([[half.mean.features for half in halves] for _, halves in judges], 0, weights)
        self._targets, self._range = np.average(targets, 0, weights), (targets.min(), targets.max())
        self._slope = (high - low) / (np.ptp(self._targets) or math.inf)
        self._judges = Judges((np.full(2, weight, np.float64), self._moved(halves)) for weight, halves in judges)

    def at_risk(self, halves: Sequence[Half], lone: float) -> float:
        """The halves may differ in size, so the less alike stands for both."""
        return max(self._judges.at_risk(self._moved(halves), rows, rows, lone) for rows in np.eye(2))

    def _moved(self, halves: Sequence[Half]) -> dict[int, Mean]:
        moved = {}
        for label, (mean, target) in enumerate(halves):
            beyond = np.linalg.norm(self._slope) * (target - np.clip(target, *self._range))
            features = mean.features - self._slope * (target - self._targets[label])
            moved[label] = Mean(np.append(features, beyond), mean.noise)
        return moved


def _pooled(parts: list[tuple[float, Mean]], variety: float) -> Mean:
    shares = np.array([rows for rows, _ in parts]) / sum(rows for rows, _ in parts)
    features, noises = [mean.features for _, mean in parts], [mean.noise + variety for _, mean in parts]
    return Mean(shares @ features, float(shares**2 @ noises))


def _squared_gap(one: Mean, other: Mean, doubt: float = 0.0) -> float:
    """Without what their noise adds."""
    return math.dist(one.features, other.features) ** 2 - (1 + doubt) * (one.noise + other.noise)
