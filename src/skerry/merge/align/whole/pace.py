"""The rate and the decay of each visit, from the losses that members report. See journal/steering-whole-passes.md.

The full rate suits a model that has most of its learning ahead, and soon leaves nothing of the weights it began with.
If those were good, as pretrained ones are, `harm` shows it. The passes then go back to them, and try a lower rate.

Steps make the matrices grow, and the decay shrinks them. A model without normalisation needs them large enough. So if
withheld rows have a lower loss once the matrices are enlarged, the steps get longer: journal/finding-the-rate.md.
"""

import math

from msgspec import Struct

from skerry.formats.whole import PaceSettings
from skerry.merge.align.whole.losses import Losses
from skerry.merge.align.whole.steps import Pace

FEWEST_VISITS = 650  # fewer get only their share of the decay, since their steps could not make up for more
PARENTS_VISITS = 300  # for which `parents_share` holds. Fewer take longer steps: journal/bug-124-few-passes.md
EARLY, ALIKE = 0.085, 1.05  # withheld rows that are so much harder by this progress are unlike the trained ones
RETREAT_VISITS = 3  # since a block may miss one
ENLARGED, LAST_BOOST = 1.03, 0.6  # members try matrices that are so many times as large, until that progress
STEEPEST, BOOST_SPEED = 0.5, 15.0  # at that slope of the loss, the boost doubles in a tenth of the passes
BLUNT, SHARP = 0.1, 0.2  # slopes between which a classifier loses its own decay
MOST_BOOST = 4.0
LATER_CAUTION = 1 / 3  # of the rate, at each retreat after the first


class Attempt(Struct, frozen=True, array_like=True):
    """A rise and fall of the rate, from the average's weights."""

    number: int = 0
    start: float = 0.0  # its progress
    visits: int = 0

    @property
    def own_visits(self) -> int:
        """The latest, whose views have nothing of an earlier attempt."""
        return self.visits - RETREAT_VISITS * bool(self.number)

    def pace(self, settings: PaceSettings, decay: float, progress: float, share: float) -> Pace:
        """`decay` is for all visits together. It follows the rate."""
        if self.number and self.visits < RETREAT_VISITS:
            return Pace(0.0, retreats=True)
        few = min(1.0, settings.parents_share * math.sqrt(max(1.0, PARENTS_VISITS * share)))
        first, caution = (few, settings.parents_share) if settings.has_parent else (1.0, settings.caution)
        boldness = caution * math.pow(LATER_CAUTION, self.number - 1) if self.number else 1.0
        done = (progress + share / 2 - self.start) / (1 - self.start)
        rate = first * max(0.0, min(1.0, done / settings.warm_up, (1 - done) / settings.tail))
        area = 1 - (settings.warm_up + settings.tail) / 2
        decay *= boldness**2 if settings.has_parent else boldness  # a parent knows more than these rows can restore
        return Pace(boldness * rate, min(0.5, decay * rate * min(share, 1 / FEWEST_VISITS) / area))


def slope_of(growth: Losses) -> float | None:
    """Of the withheld loss by the matrices' size, both as logarithms."""
    return math.log(growth.first / growth.second, ENLARGED) if growth.first > 0 and growth.second > 0 else None


def boost_for(boost: float, slope: float, share: float) -> float:
    """After a visit that takes this share of all."""
    return min(MOST_BOOST, max(1.0, boost * math.exp(-BOOST_SPEED * share * min(STEEPEST, max(-STEEPEST, slope)))))


def classifiers_decay(settings: PaceSettings, slope: float) -> float:
    """Decay forgets the noise of earlier steps, which gains up to 3 points even if no row is ever taken twice.

    It also keeps the steps long against the weights. That costs up to 10 if so small a change raises the loss.
    """
    return settings.balanced_decay * min(1.0, max(0.0, (SHARP - slope) / (SHARP - BLUNT)))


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
