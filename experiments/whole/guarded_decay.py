"""Two guards on the decay that lost. See journal/steering-whole-passes.md."""

from collections.abc import Sequence
from statistics import median

from msgspec import Struct

from skerry.formats.whole import PaceSettings
from skerry.merge.align.whole.losses import Losses

STALL = 0.05
STRETCHES = 12  # of the progress


class Decay(Struct, frozen=True, array_like=True):
    stretch: int = 0
    unlike: float | None = None  # how much harder withheld rows were, before much could be learned by heart
    trained: float = 0.0  # the loss as this stretch began
    stalls: int = 0  # stretches in which that hardly fell

    def after(self, settings: PaceSettings, overfit: Losses, progress: float) -> "Decay":
        if (stretch := int(STRETCHES * progress)) <= self.stretch or overfit.second <= 0 or not overfit.rows:
            return self
        trained = overfit.second / overfit.rows
        has_stalled = self.unlike is not None and trained > (1 - STALL) * self.trained
        excess = max(0.0, overfit.first / overfit.rows - (1 + overfit.chance) * trained)
        return Decay(stretch, excess if self.unlike is None else self.unlike, trained, self.stalls + has_stalled)

    def size(self, settings: PaceSettings, overfit: Losses, classes: Sequence[int]) -> float:
        """For all visits together. The two losses do not compare if rare `classes` are drawn more often."""
        if classes and max(classes) > 2 * median(classes):
            wanted = settings.balanced_decay
        elif self.unlike is not None and overfit.second > 0:
            ratio = (overfit.first - self.unlike * overfit.rows) / overfit.second
            wanted = settings.decay_slope * (ratio - 1 - overfit.chance)
        else:
            wanted = 0.0
        return max(settings.decay, min(wanted, settings.most_decay) / (1 << min(self.stalls, STRETCHES)))
