"""What a turn's members find on their withheld rows, and which pass they keep.

Sites' losses differ far more than models do, and the sites in a sum change from pass to pass. So each site reports how
other models' losses compare with its own present one, and only those differences are added up.
"""

from typing import NamedTuple

JUDGE_EVERY = 8
ENOUGH = 0.95  # of the largest gain: withheld rows are few, so a later pass that comes this near is taken as better
DOUBT = 0.35  # of the loss: a small fleet that knows its rows by heart can gain this by forgetting a lost site
FALLING = 0.1  # of the loss, gained in the second half of a turn
ENDING = 0.97  # from this share of a turn on, every pass is judged


class Losses(NamedTuple):
    """A site's, or their weighted means over a turn. A site without some kind of loss gives zeros for that kind.

    `best` and the next three are the withheld losses of other models, less the present one.
    """

    has_training: float = 0.0
    training: float = 0.0
    has_withheld: float = 0.0
    has_earlier: float = 0.0
    withheld: float = 0.0
    best: float = 0.0  # of this turn so far
    average: float = 0.0
    earlier_in: float = 0.0  # those that the site's previous turn began and ended with
    earlier_out: float = 0.0
    sites: float = 0.0  # for each row


class Judge:
    """Of one turn. `training` and `withheld` start as the turn before left them."""

    def __init__(self, training: float = 0.0, withheld: float = 0.0) -> None:
        self.training, self.withheld = training, withheld
        self.best_pass, self.best_gain, self.gain, self._most_gain = 0, 0.0, 0.0, 0.0
        self._gains: list[float] = []
        self.loss_in: float | None = None
        self.average_loss: float | None = None
        self.earlier: tuple[float, float] | tuple[None, None] = None, None

    @property
    def is_blind(self) -> bool:
        """Whether no site can tell overfitting. One that has trained on its judging rows gives no training loss."""
        return not (self.withheld and self.training)

    @property
    def overfit(self) -> float | None:
        """From 0, while training rows score no better than withheld ones, to 1, once they are known by heart."""
        return max(0.0, 1 - self.training / self.withheld) if self.withheld > 0 and self.training > 0 else None

    @property
    def is_falling(self) -> bool:
        midway = max([0.0, *self._gains[: len(self._gains) // 2 + 1]])
        return self.loss_in is not None and self.best_gain - midway > FALLING * abs(self.loss_in - self.best_gain)

    def measure(self, turn: Losses) -> None:
        """Only at weights that suit the members no better than any other sites."""
        if turn.has_training and turn.has_withheld:
            fresh = 0.5 if self.withheld else 1
            self.training += (turn.training / turn.has_training - self.training) * fresh
            self.withheld += (turn.withheld / turn.has_withheld - self.withheld) * fresh

    def keeps(self, passes: int, turn: Losses, *, lacks_a_site: bool = False) -> bool:
        """Whether the weights after this many passes are the best so far. With nothing to judge by, the last are."""
        if not turn.has_withheld:
            self.best_pass = passes if self.loss_in is None else self.best_pass
            return self.loss_in is None
        loss, self.gain = turn.withheld / turn.has_withheld, self.best_gain + turn.best / turn.has_withheld
        if self.loss_in is None:
            self.loss_in, self.average_loss = loss + self.gain, loss + turn.average / turn.has_withheld
            if turn.has_earlier:
                self.earlier = loss + turn.earlier_in / turn.has_earlier, loss + turn.earlier_out / turn.has_earlier
        self._most_gain = max(self._most_gain, self.gain)
        self._gains.append(self.gain)
        doubt = DOUBT * abs(self.loss_in) * (self.overfit or 0.0) * lacks_a_site
        if self.gain <= max(doubt, ENOUGH * self._most_gain):
            return False
        self.best_pass, self.best_gain = passes, self.gain
        return True
