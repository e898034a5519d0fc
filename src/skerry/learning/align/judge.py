"""Which pass the fleet keeps, by its loss on withheld rows.

Sites' losses differ far more than passes do, and the sites in a sum change from pass to pass. So each site reports how
its loss compares with its own at the best pass, and only those differences are added up.
"""

from typing import NamedTuple

JUDGE_EVERY = 8
ENOUGH = 0.95  # of the largest gain: withheld rows are few, so a later pass that comes this near is taken as better
DOUBT = 0.15  # of the loss: less than this gain may be mere caution, in a model that knows its training rows by heart
CLOSING = 0.97  # from this progress on, every pass is judged


class Losses(NamedTuple):
    """A site's, or their weighted means over the fleet. A site without some kind of loss gives zeros for that kind."""

    has_withheld: float = 0.0
    withheld: float = 0.0
    gain: float = 0.0  # the withheld loss at the best pass, less the present one
    has_training: float = 0.0
    training: float = 0.0


class Judge:
    def __init__(self) -> None:
        self.best_pass = 0
        self.loss_before: float | None = None
        self.gain = self._most_gain = 0.0
        self.is_harmed = False  # whether the last pass that was judged is no better than the preview
        self._withheld, self._training = 0.0, 0.0
        self._has_training = False

    @staticmethod
    def is_due(steps: int, progress: float) -> bool:
        return steps % JUDGE_EVERY == 0 or progress >= CLOSING

    @property
    def is_blind(self) -> bool:
        """Whether no site can tell overfitting. One that has trained on its judging rows gives no training loss."""
        return self.loss_before is None or not self._has_training

    @property
    def overfit(self) -> float | None:
        """From 0, while training rows score no better than withheld ones, to 1, once they are known by heart."""
        return max(0.0, 1 - self._training / self._withheld) if self._withheld > 0 and self._training > 0 else None

    def keeps(self, steps: int, fleet: Losses) -> bool:
        """Whether the weights after this many steps are the best so far. With nothing to judge by, the last are."""
        if fleet.has_training:
            self._has_training = True
            self._training += (fleet.training / fleet.has_training - self._training) * (0.2 if self._training else 1)
        if not fleet.has_withheld:
            self.best_pass = steps if self.loss_before is None else self.best_pass
            return self.loss_before is None
        self._withheld, gain = fleet.withheld / fleet.has_withheld, self.gain + fleet.gain / fleet.has_withheld
        if self.loss_before is None:
            self.loss_before = self._withheld + gain
        self._most_gain, self.is_harmed = max(self._most_gain, gain), gain <= 0
        overfit = self.overfit or 0.0
        least_gain = DOUBT * abs(self.loss_before) * overfit * overfit * overfit
        if gain <= max(least_gain, ENOUGH * self._most_gain):
            return False
        self.best_pass, self.gain = steps, gain
        return True
