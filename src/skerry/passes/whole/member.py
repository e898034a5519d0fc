"""What one site's rows give to whole passes: a gradient for each block, and a reading that steers."""

import math
from collections.abc import Callable

from torch import Tensor

from skerry.formats.class_shares import Present, Unrecorded
from skerry.formats.whole import CodingSettings
from skerry.learning.gradient_mean import UNSOUND
from skerry.merge.align.contradiction import Fit
from skerry.merge.align.whole.gradients import Sender
from skerry.merge.align.whole.pace import ENLARGED, LAST_BOOST
from skerry.merge.align.whole.steering import Loss, Reading, Steering
from skerry.passes.source.modes import set_modes
from skerry.passes.whole.choosing import POOL
from skerry.passes.whole.replica import Replica
from skerry.passes.whole.task_source import TaskSource

LONGEST_LAP = 1.5  # against the usual one, since a cell may begin again
LONGEST_LAP = 1.5  # in visits for each cell, since a cell may begin again
SCARCE = 0.25  # the share of a class's rows that is left while its sites are away


class Member:
    """`rows` is the site's weight. Simulated members may share one `replica`."""

    def __init__(
        self, replica: Replica, source: TaskSource, coding: CodingSettings, rows: int, least_rows: int, cells: int
    ) -> None:
        self._replica, self._source, self._rows, self._least_rows = replica, source, rows, least_rows
        self._senders = [Sender(block, coding) for block in replica.blocks]
        self._trained = self._withheld = self._enlarged = Loss()
        self._wants_enlarged = self._lacks_a_class = False
        self._adjusts, self._averages = False, dict[bool, Loss]()
        self._unrecorded: Unrecorded = ()
        self._fit: Fit | None = None
        self._leaning: float | None = None
        self._cells, self._is_redrawn, self._drawn = cells, False, (Loss(), Loss())
        self._taken_rows = self._visit = self._compared_at = self._made_up_at = self._lap = 0
        self._returned = 0.0
        self._floor, self._wants_floor = replica.floor_share(source.some_rows), False

    def reading(self) -> Reading:
        return Reading(
            self._rows,
            self._source.classes,
            trained=self._trained,
            withheld=self._withheld,
            average=self._average,
            fit=self._fit,
            leaning=self._leaning,
            visit=self._visit,
            drawn=self._drawn if self._is_redrawn else None,
            returned=self._returned,
            floor=self._floor,
            enlarged=self._enlarged,
            lacks_a_class=self._lacks_a_class,
            has_classes=self._source.kind == "classes",
            has_quantities=self._source.kind == "quantities",
            unrecorded=self._source.unrecorded,
        )

    def send(
        self,
        steering: Steering,
        rows: int,
        has_time: Callable[[], bool] = lambda: True,
        size: float = 1.0,
        present: Present = (),
    ) -> list[bytes] | None:
        """At the replica's weights, on as many of these rows as there is time for, but enough to hide one."""
        replica, source, self._adjusts = self._replica, self._source, steering.adjusts
        if steering.unrecorded != self._unrecorded:  # the loss has changed
            self._unrecorded, self._averages = steering.unrecorded, {}
        source.shift.adjust(steering.adjusts, present, steering.unrecorded)
        source.shift.take_leaning()
        wanted = source.begin_pass(steering, min(self._rows, max(rows, self._least_rows)))
        if source.shift.is_drawn and replica.has_parent:
            source.shift.margins = steering.margins
        least, taken, sums = min(wanted, self._least_rows), Loss(), dict[str, Tensor]()
        self._trained = self._withheld = self._enlarged = Loss()
        self._visit, self._is_redrawn, self._drawn = steering.visits, steering.is_redrawn, (Loss(), Loss())
        self._wants_floor = steering.pace.floor < 1
        self._lap = steering.lap or self._cells
        self._wants_enlarged = steering.furthest < LAST_BOOST and not steering.is_redrawn
        self._lacks_a_class = any(left < SCARCE for _, left in present)
        self._compared_at = self._compared_at or steering.visits - steering.away
        set_modes(replica.model, dropout=True)
        while wanted > 0 and (taken.rows < least or has_time()):
            loss = source.backward(replica.norms.watched if replica.norms.means else None)
            is_sound = replica.add_gradient(sums, loss.rows)
            if not loss.rows:
                break
            wanted -= loss.rows
            if is_sound:
                taken = Loss(taken.sum + loss.sum, taken.rows + loss.rows)
            else:
                source.on_error(UNSOUND)
        if not taken.rows or taken.rows < least:
            return None
        self._trained, self._taken_rows, self._leaning = _finite(taken), taken.rows, source.shift.take_leaning()
        try:
            gradients = zip(self._senders, replica.as_blocks(sums, taken.rows), strict=True)
            return [sender.send(gradient, size=size) for sender, gradient in gradients]
        except ValueError:
            source.on_error(UNSOUND)
            return None

    def choose_rows(self, has_time: Callable[[], bool] = lambda: True, pool: int = POOL) -> None:
        """After `send`, at the same weights."""
        loss = self._source.choose(self._taken_rows, pool, has_time)
        if loss.rows:  # chosen rows are no fair sample for either
            self._trained, self._leaning = loss, self._source.shift.take_leaning()

    def score_view(self, has_time: Callable[[], bool] = lambda: True) -> None:
        """After `send`, at the same weights."""
        self._withheld = _finite(self._source.steering_loss())
        self._drawn = _finite(self._source.drawn_loss()) if self._is_redrawn else Loss(), Loss()
        if self._wants_enlarged and self._withheld.rows and has_time():
            with self._replica.enlarged(ENLARGED):
                self._enlarged = _finite(self._source.steering_loss())
        self._fit = self._source.fit(self._least_rows)
        if self._wants_floor:
            self._floor = self._replica.floor_share(self._source.some_rows)
        if not self.wants_average:
            self._compare()

    @property
    def wants_average(self) -> bool:
        return bool(self._drawn[0].rows or (self._withheld.rows and not self._average.rows))

    def score_average(self) -> None:
        """With the replica at its base."""
        if not self._average.rows:
            self._averages[self._adjusts] = _finite(self._source.steering_loss())
        if self._drawn[0].rows:
            self._drawn = self._drawn[0], _finite(self._source.drawn_loss())
        self._compare()

    @property
    def _average(self) -> Loss:
        return self._averages.get(self._adjusts, Loss())

    def _compare(self) -> None:
        """A site that has missed visits gets as many again to teach the model what it forgot meanwhile."""
        view, average = self._drawn if self._is_redrawn else (self._withheld, self._average)
        if not (view.rows and average.rows):
            return
        if self._visit > self._made_up_at:
            self._returned = 0.0
        if (away := self._visit - self._compared_at) > LONGEST_LAP * self._lap:
            self._returned = max(self._returned, view.mean - average.mean)
            self._made_up_at = max(self._made_up_at, self._visit + away - self._lap)
        self._compared_at = self._visit


def _finite(loss: Loss) -> Loss:
    return loss if math.isfinite(loss.sum) else Loss()
