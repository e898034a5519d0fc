"""The losses that members report, and fading sums of them."""

import math
from collections.abc import Mapping
from statistics import median
from typing import NamedTuple, Self

WILDEST = 16.0  # in medians of its cell: no member's loss counts for more
CHANCE = 3.0  # standard errors


class Loss(NamedTuple):
    sum: float = 0.0
    rows: int = 0

    @property
    def is_sound(self) -> bool:
        return 0 < self.rows < 1 << 40 and abs(self.sum) < 1e100

    @property
    def mean(self) -> float:
        return self.sum / self.rows

    def within(self, most_mean: float) -> Self:
        return self._replace(sum=math.copysign(min(abs(self.sum), most_mean * self.rows), self.sum))


class Losses(NamedTuple):
    """Fading sums of two losses. Both count by the rows of a member's first, so that what sets sites apart cancels."""

    first: float = 0.0
    second: float = 0.0
    rows: float = 0.0

    @property
    def chance(self) -> float:
        """The share by which the draw of the rows alone may set them apart."""
        return CHANCE / math.sqrt(self.rows or 1)

    def plus(self, kept: float, pairs: Mapping[int, tuple[Loss, Loss]]) -> Self:
        first, second, rows = (kept * each for each in self)
        for site, (a, b) in bounded_means(pairs).items():
            count = pairs[site][0].rows
            first, second, rows = first + count * a, second + count * b, rows + count
        return type(self)(first, second, rows)


def bounded_means(pairs: Mapping[int, tuple[Loss, Loss]]) -> dict[int, tuple[float, float]]:
    """Of the sound pairs. A wild one is scaled down as a whole."""
    means = {site: (a.mean, b.mean) for site, (a, b) in pairs.items() if a.is_sound and b.is_sound}
    sizes = {site: abs(a) + abs(b) for site, (a, b) in means.items()}
    most = WILDEST * median(sizes.values() or [0])
    scales = {site: most / size if size > most else 1.0 for site, size in sizes.items()}
    return {site: (scales[site] * a, scales[site] * b) for site, (a, b) in means.items()}


def mean_loss(losses: Mapping[int, Loss]) -> float | None:
    bounded = [loss for loss, _ in each_bounded({site: (loss, loss) for site, loss in losses.items()}).values()]
    return sum(each.sum for each in bounded) / sum(each.rows for each in bounded) if bounded else None


def each_bounded(pairs: Mapping[int, tuple[Loss, Loss]]) -> dict[int, tuple[Loss, Loss]]:
    """By its own median, for losses so far apart that a bound on their sum would hold only the larger."""
    sound = {site: pair for site, pair in pairs.items() if all(each.is_sound for each in pair)}
    most_a, most_b = (WILDEST * median([abs(pair[at].mean) for pair in sound.values()] or [0]) for at in (0, 1))
    return {site: (a.within(most_a), b.within(most_b)) for site, (a, b) in sound.items()}
