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
CHANCE_RATIO = 1.02  # of withheld to trained loss, which the draw of the rows alone can give
TRIAL, LAST_RETREAT = 0.25, 0.6  # of the progress: for how long a rate is on trial, and the latest that one can fail
LOST_GAIN = 0.25  # of what the loss had fallen by. A smaller rise is no harm, however near to 0 the loss was
SETTLING_LAPS = 1.3  # until the losses that members report are those of a new attempt
FIRST_LAPS = 0.3  # whose losses are taken together as the first
RETREAT_VISITS = 3  # since a block may miss one


class Loss(NamedTuple):
    sum: float = 0.0
    rows: int = 0


class Losses(NamedTuple):
    """Fading sums of two losses. Both count by the rows of a member's first, so that what sets sites apart cancels."""

    first: float = 0.0
    second: float = 0.0
    rows: float = 0.0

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
    loss: Losses = Losses()  # on trained rows, since learning those by heart is no reason for a lower rate
    extremes: tuple[float, float] | None = None  # the first such loss, and the lowest

    def after(self, settings: PaceSettings, losses: Sequence[Loss], laps: float, progress: float) -> "Attempt":
        """With a visit's roll call, which has this share of the fleet."""
        now = replace(self, visits=self.visits + 1, laps=self.laps + laps * any(each.rows for each in losses))
        if progress > min(self.start + TRIAL, LAST_RETREAT) or now.laps < 0:
            return now
        now = replace(now, loss=self.loss.plus(math.exp(-2 * laps), ((each, each) for each in losses)))
        if not now.loss.rows or now.laps < FIRST_LAPS:
            return now
        loss = now.loss.first / now.loss.rows
        first, lowest = self.extremes or (loss, loss)
        if loss - lowest > max(settings.harm * abs(lowest), LOST_GAIN * (first - lowest)):
            return Attempt(self.number + 1, progress, laps=-SETTLING_LAPS)
        return replace(now, extremes=(first, min(lowest, loss)))

    def with_another_loss(self) -> "Attempt":
        return Attempt(self.number, self.start, self.visits, -SETTLING_LAPS if self.laps else 0.0)

    def pace(self, settings: PaceSettings, overfit: Losses, progress: float, share: float) -> Pace:
        """The decay follows the rate, and grows with the withheld loss over the trained one."""
        if self.number and self.visits < RETREAT_VISITS:
            return Pace(0.0, retreats=True)
        done, boldness = (progress + share / 2 - self.start) / (1 - self.start), math.pow(settings.caution, self.number)
        rate = max(0.0, min(1.0, done / settings.warm_up, (1 - done) / settings.tail))
        area = 1 - (settings.warm_up + settings.tail) / 2
        ratio = overfit.first / overfit.second if overfit.first > overfit.second > 0 else 1.0
        decay = min(settings.most_decay, settings.decay + settings.decay_slope * max(0.0, ratio - CHANCE_RATIO))
        return Pace(boldness * rate, min(0.5, boldness**2 * decay * rate * share / area))


def _is_sound(loss: Loss) -> bool:
    return 0 < loss.rows < 1 << 40 and abs(loss.sum) < 1e100
