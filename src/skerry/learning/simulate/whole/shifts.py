"""The order of the cells' visits, with shifts, which real nodes do not have yet. See journal/shifts.md.

A view's error is a share of what has changed since its cell's last visit. So a few cells rotate for some laps, and then
the next few. A round gives every cell one such shift, and so the same number of visits. A model forgets what only
resting cells know. If their withheld losses show that, the rounds end, and all cells rotate.
"""

import math
from collections import deque
from collections.abc import Mapping
from statistics import fmean
from typing import NamedTuple

from skerry.learning.simulate.trial import Shifts
from skerry.whole.losses import Loss, each_bounded

FEWEST_LAPS = 3  # of a shift. Fewer do not pay for the fine change with which a cell joins


class Turn(NamedTuple):
    cell: int
    coarseness: float = 1.0  # of its change
    joins: bool = False
    leaves: bool = False


class Rota:
    def __init__(self, settings: Shifts, cells: int) -> None:
        self._settings, self._cells, self._turns = settings, cells, deque[Turn]()
        self._is_wide = not 0 < settings.width <= cells // 2
        self._joined, self._left = list[float](), list[float]()  # the logarithms of this round's losses, by cell
        self.rounds, self.forgetting = 0, 0.0

    def next_turn(self, progress: float, visits_left: int) -> Turn:
        if not self._turns:
            laps = visits_left / self._cells * (self._settings.until - progress) / max(1e-9, 1 - progress)
            self._turns.extend(self._round(min(self._settings.stay, round(laps))))
        return self._turns.popleft()

    def note(self, turn: Turn, losses: Mapping[int, Loss]) -> None:
        """Members' withheld losses at the view of this turn."""
        bounded = [loss for loss, _ in each_bounded({site: (loss, loss) for site, loss in losses.items()}).values()]
        if (turn.joins or turn.leaves) and (total := sum(each.sum for each in bounded)) > 0:
            (self._joined if turn.joins else self._left).append(math.log(total / sum(each.rows for each in bounded)))

    def _round(self, stay: int) -> list[Turn]:
        settings, cells = self._settings, self._cells
        # Each shift joins as the one before it leaves, so what the model learns meanwhile does not count.
        if (joined := self._joined[settings.width :]) and (left := self._left[: -settings.width]):
            self.forgetting = max(self.forgetting, math.exp(fmean(joined) - fmean(left)))
        self._joined, self._left = [], []
        was_wide = self._is_wide
        self._is_wide |= stay < FEWEST_LAPS or self.forgetting > settings.most_forgetting
        if self._is_wide:
            return [Turn(cell, 1.0 if was_wide or not self.rounds else settings.joining) for cell in range(cells)]
        self.rounds, count = self.rounds + 1, round(cells / settings.width)
        return [
            Turn(cell, settings.staying if lap else settings.joining, lap == 0, lap == stay - 1)
            for shift in range(count)
            for lap in range(stay)
            for cell in range(shift * cells // count, (shift + 1) * cells // count)
        ]
