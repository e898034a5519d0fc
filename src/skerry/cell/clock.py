"""The run's clock: the median of the cell's wall clocks, carried forward on this machine's monotonic one.

While members are missing, the wrong clocks may be most of those that were read. A late clock costs only time, but an
early cutoff cannot be taken back. So the run's clock is never ahead of all the clocks that may be right.
It leaves out the time of pauses.
"""

import math
from collections.abc import Callable, Sequence
from statistics import median_low

from skerry.fleet.cells import majority
from skerry.formats.orders import Purchase, Terms
from skerry.formats.plan import Plan
from skerry.stopwatch import uptime_s
from skerry.waiting import Signal, change, now

ROUGHLY_S = 60.0  # how far apart two right clocks may be


class RunClock:
    def __init__(self, plan: Plan, members: int, wall_clock: Callable[[], float], provisioned_unix_s: float) -> None:
        self.wall_clock = wall_clock
        self._earliest_unix_s = provisioned_unix_s - ROUGHLY_S
        self._most_wrong, self._has_merge_begun = members - majority(members), False
        self.cutoff_s = plan.cutoff_s  # until an order moves it
        self._start_unix_s, self._merge_s = plan.start_unix_s, plan.duration_s - plan.cutoff_s
        self.terms, self.purchase = Terms(), Purchase()  # of the observer's orders
        self._tolerance_s = plan.link.patience_s / 2
        self._offset_s: float | None = None  # from monotonic to Unix time
        self._own_offset_s = 0.0  # the same for this machine's wall clock, when it was last looked at
        self.is_untrained: Callable[[], bool] = lambda: False
        self.is_doubted = False
        self.moved, self.doubted = Signal(), Signal()

    def elapsed_s(self) -> float:
        """Since the run's start. Until the site has caught up, by its own wall clock."""
        return self.terms.elapsed_s(self.since_start_s())

    def since_start_s(self) -> float:
        """With the time of pauses."""
        return self._unix_s() - self._start_unix_s

    def is_overdue(self) -> bool:
        """Whether the merge has had its planned time. An order moves the deadline along with the cutoff."""
        return self.elapsed_s() > self.cutoff_s + self._merge_s + self.terms.by_s

    def error_s(self) -> float:
        return self.wall_clock() - self._unix_s()

    async def until(self, elapsed_s: float) -> None:
        while elapsed_s > self.elapsed_s():
            await self._until_moved_or(elapsed_s)

    @property
    def is_agreed(self) -> bool:
        return self._offset_s is not None

    async def until_cutoff(self) -> None:
        while self.cutoff_s > self.elapsed_s():
            await self._until_moved_or(self.cutoff_s)

    async def _until_moved_or(self, elapsed_s: float) -> None:
        remaining_s = self.terms.since_start_s(elapsed_s) - self.since_start_s()
        await change(self.moved, deadline=now() + remaining_s if remaining_s < math.inf else None)

    def advance_cutoff(self, cutoff_s: float) -> None:
        self.cutoff_s = min(self.cutoff_s, cutoff_s)
        self.moved.fire()

    def set(self, offsets_s: Sequence[float]) -> bool:
        """Take peers' wall clocks, each less our monotonic one. Returns whether that has moved the run's."""
        earliest_s, _ = self._span_s(offsets_s)
        if self._offset_s is None:
            self._offset_s = self._own_offset_s = self.wall_clock() - uptime_s()
            has_moved = abs(earliest_s - self._offset_s) > self._tolerance_s
        else:
            has_moved = not self.fits(offsets_s)
        if has_moved:
            self._offset_s = earliest_s
        self.moved.fire()
        return has_moved

    def fits(self, offsets_s: Sequence[float], error_s: float = 0) -> bool:
        """A small difference is only the network's delay. Slow answers may be off by more: up to `error_s`."""
        tolerance_s = max(self._tolerance_s, error_s)
        earliest_s, median_s = self._span_s(offsets_s)
        return self._offset_s is not None and earliest_s - tolerance_s <= self._offset_s <= median_s + tolerance_s

    def are_alike(self, offsets_s: Sequence[float], error_s: float) -> bool:
        """Whether these peers' clocks all agree with this machine's."""
        return all(abs(uptime_s() + each - self.wall_clock()) <= max(self._tolerance_s, error_s) for each in offsets_s)

    def doubt(self) -> None:
        self.is_doubted = True
        self.doubted.fire()

    def note_merge(self, patience_s: float) -> None:
        """A member is past the cutoff, so it cannot come too early any more."""
        self._has_merge_begun = True
        if self.cutoff_s - self.elapsed_s() > patience_s:
            self.doubt()

    def note_step(self) -> bool:
        """Whether this machine's wall clock has jumped against its monotonic one since the last time that it did."""
        own_s = self.wall_clock() - uptime_s()
        if has_stepped := abs(own_s - self._own_offset_s) > self._tolerance_s:
            self._own_offset_s = own_s
        return has_stepped

    def _span_s(self, offsets_s: Sequence[float]) -> tuple[float, float]:
        """A time that has surely come, if most of the whole cell's clocks are right, and the median of those read."""
        read_s = sorted([self.wall_clock() - uptime_s(), *offsets_s], reverse=True)
        median_s, surely_wrong = median_low(read_s), sum(uptime_s() + each < self._earliest_unix_s for each in read_s)
        may_be_ahead = 0 if self._has_merge_begun else max(0, self._most_wrong - surely_wrong)
        earliest_s = min(median_s, *read_s[: may_be_ahead + 1])
        is_past_cutoff = uptime_s() + earliest_s >= self._start_unix_s + self.terms.since_start_s(self.cutoff_s)
        if is_past_cutoff and self.is_untrained() and not self._has_merge_begun:  # that would leave no model
            so_far_s = earliest_s if self._offset_s is None else self._offset_s
            plausible_s = (each for each in (*read_s, so_far_s) if uptime_s() + each >= self._earliest_unix_s)
            earliest_s = min(plausible_s, default=earliest_s)
        return earliest_s, median_s

    def _unix_s(self) -> float:
        return self.wall_clock() if self._offset_s is None else uptime_s() + self._offset_s
