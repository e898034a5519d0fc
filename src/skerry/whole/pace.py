"""The rate and the decay of each visit, from the losses that members report. See journal/steering-whole-passes.md.

The full rate suits a model that has most of its learning ahead, and soon leaves nothing of the weights it began with.
If those were good, as pretrained ones are, the loss shows it. The passes then go back to them, and try a lower rate.
"""

import math
from collections.abc import Iterable, Sequence
from statistics import median
from typing import NamedTuple, Self

from msgspec import Struct
from msgspec.structs import replace

from skerry.formats.whole import PaceSettings
from skerry.whole.steps import Pace

WILDEST = 16.0  # in medians of its cell: no member's loss counts for more
CHANCE = 3.0  # standard errors
FEWEST_VISITS = 650  # fewer get only their share of the decay, since their steps could not make up for more
PARENTS_VISITS = 300  # for which `parents_share` holds. Fewer take longer steps: journal/bug-124-few-passes.md
EARLY, ALIKE = 0.085, 1.05  # withheld rows that are so much harder by this progress are unlike the trained ones
TRIAL, LAST_RETREAT = 0.25, 0.6  # of the progress: for how long a rate is on trial, and the latest that one can fail
LOST_GAIN = 0.25  # of what the loss had fallen by. A smaller rise is no harm, however near to 0 the loss was
BY_HEART = 3.0  # the withheld loss over the trained one, at which few rows are replacing what a parent knew
SETTLING_LAPS = 1.3  # until the losses that members report are those of a new attempt
FIRST_LAPS = 0.3  # whose losses are taken together as the first
RETREAT_VISITS = 3  # since a block may miss one


class Loss(NamedTuple):
    sum: float = 0.0
    rows: int = 0


Report = tuple[Loss, Loss, Loss]  # of one member: trained, withheld, and the average's on those withheld rows


class Losses(NamedTuple):
    """Fading sums of two losses. Both count by the rows of a member's first, so that what sets sites apart cancels."""

    first: float = 0.0
    second: float = 0.0
    rows: float = 0.0

    @property
    def chance(self) -> float:
        """The share by which the draw of the rows alone may set them apart."""
        return CHANCE / math.sqrt(self.rows or 1)

    def plus(self, kept: float, pairs: Iterable[tuple[Loss, Loss]]) -> Self:
        means = [(a.sum / a.rows, b.sum / b.rows, a.rows) for a, b in pairs if _is_sound(a) and _is_sound(b)]
        most = WILDEST * median([abs(a) + abs(b) for a, b, _ in means] or [0])
        first, second, rows = (kept * each for each in self)
        for a, b, count in means:
            weight = count * most / (abs(a) + abs(b)) if abs(a) + abs(b) > most else count
            first, second, rows = first + weight * a, second + weight * b, rows + count
        return type(self)(first, second, rows)


class Attempt(Struct, frozen=True, array_like=True):
    """A rise and fall of the rate, from the average's weights."""

    number: int = 0
    start: float = 0.0  # its progress
    visits: int = 0
    laps: float = 0.0  # with losses that count, or until there are any
    trained: Losses = Losses()
    gain: Losses = Losses()  # on withheld rows: of the views, and of the average
    extremes: tuple[float, float] | None = None  # the first trained loss, and the lowest

    def after(self, settings: PaceSettings, reports: Sequence[Report], laps: float, progress: float) -> "Attempt":
        """With a visit's roll call, which has this share of the fleet.

        It fails if its trained loss rises early on, or if its withheld loss is far above the average's. The first from
        a parent also fails if it soon knows its rows by heart, since a new class makes any model beat the average.
        """
        losses = [trained if trained.rows else withheld for trained, withheld, _ in reports]
        now = replace(self, visits=self.visits + 1, laps=self.laps + laps * any(each.rows for each in losses))
        if progress > LAST_RETREAT or now.laps < 0:
            return now
        trained = self.trained.plus(math.exp(-2 * laps), ((each, each) for each in losses))
        gain = self.gain.plus(math.exp(-laps), (each[1:] for each in reports))
        now = replace(now, trained=trained, gain=gain)
        if not trained.rows or now.laps < FIRST_LAPS:
            return now
        loss = trained.first / trained.rows
        first, lowest = self.extremes or (loss, loss)
        has_risen = loss - lowest > max(settings.harm * abs(lowest), LOST_GAIN * (first - lowest))
        is_worse = gain.first > (1 + settings.harm + gain.chance) * gain.second > 0
        is_by_heart = gain.first > (BY_HEART + gain.chance) * loss * gain.rows > 0
        is_too_bold = has_risen or (is_by_heart and settings.has_parent and not self.number)
        if is_worse or (is_too_bold and progress < self.start + TRIAL):
            return Attempt(self.number + 1, progress, laps=-SETTLING_LAPS)
        return replace(now, extremes=(first, min(lowest, loss)))

    def with_another_loss(self) -> "Attempt":
        return Attempt(self.number, self.start, self.visits, -SETTLING_LAPS if self.laps else 0.0)

    def pace(self, settings: PaceSettings, decay: float, progress: float, share: float) -> Pace:
        """`decay` is for all visits together. It follows the rate."""
        if self.number and self.visits < RETREAT_VISITS:
            return Pace(0.0, retreats=True)
        few = min(1.0, settings.parents_share * math.sqrt(max(1.0, PARENTS_VISITS * share)))
        first, caution = (few, settings.parents_share) if settings.has_parent else (1.0, settings.caution)
        done, boldness = (progress + share / 2 - self.start) / (1 - self.start), math.pow(caution, self.number)
        rate = first * max(0.0, min(1.0, done / settings.warm_up, (1 - done) / settings.tail))
        area = 1 - (settings.warm_up + settings.tail) / 2
        return Pace(boldness * rate, min(0.5, boldness**2 * decay * rate * min(share, 1 / FEWEST_VISITS) / area))


def are_unlike(overfit: Losses) -> bool:
    """Only early on, when little can have been learned by heart."""
    return overfit.first > (ALIKE + overfit.chance) * overfit.second > 0


def decay_for(settings: PaceSettings, overfit: Losses | None) -> float:
    """It grows with the withheld loss over the trained one.

    Decay gains 2 points where a model learns noisy rows by heart, and can lose 15 elsewhere. So in doubt it is low.
    """
    if not overfit or not overfit.first > overfit.second > 0:
        return settings.decay
    excess = max(0.0, overfit.first / overfit.second - 1 - overfit.chance)
    return min(settings.most_decay, settings.decay + settings.decay_slope * excess)


def _is_sound(loss: Loss) -> bool:
    return 0 < loss.rows < 1 << 40 and abs(loss.sum) < 1e100
