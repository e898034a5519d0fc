"""The run's clock: the median of the cell's wall clocks, carried forward on this machine's monotonic one."""

from collections.abc import Callable, Sequence
from statistics import median_low

from skerry.formats.plan import Plan
from skerry.waiting import Signal, change, now


class RunClock:
    def __init__(self, plan: Plan, wall_clock: Callable[[], float]) -> None:
        self.wall_clock = wall_clock
        self.cutoff_s = plan.cutoff_s  # until an order moves it
        self._start_unix_s, self._merge_s = plan.start_unix_s, plan.duration_s - plan.cutoff_s
        self._tolerance_s = plan.link.patience_s / 2
        self._offset_s: float | None = None  # from monotonic to Unix time
        self._own_offset_s = 0.0  # the same for this machine's wall clock, when it was last looked at
        self.is_doubted = False
        self.moved, self.doubted = Signal(), Signal()

    def elapsed_s(self) -> float:
        """Since the run's start. Until the site has caught up, by its own wall clock."""
        return self._unix_s() - self._start_unix_s

    def is_overdue(self) -> bool:
        """Whether the merge has had its planned time. An order moves the deadline along with the cutoff."""
        return self.elapsed_s() > self.cutoff_s + self._merge_s

    def error_s(self) -> float:
        return self.wall_clock() - self._unix_s()

    async def until(self, elapsed_s: float) -> None:
        while (remaining_s := elapsed_s - self.elapsed_s()) > 0:
            await change(self.moved, deadline=now() + remaining_s)

    @property
    def is_agreed(self) -> bool:
        return self._offset_s is not None

    async def until_cutoff(self) -> None:
        while (remaining_s := self.cutoff_s - self.elapsed_s()) > 0:
            await change(self.moved, deadline=now() + remaining_s)

    def advance_cutoff(self, cutoff_s: float) -> None:
        self.cutoff_s = min(self.cutoff_s, cutoff_s)
        self.moved.fire()

    def set(self, offsets_s: Sequence[float]) -> bool:
        """Take peers' wall clocks, each less our monotonic one. Returns whether that has moved the run's."""
        if self._offset_s is None:
            self._offset_s = self._own_offset_s = self.wall_clock() - now()
        if has_moved := not self.fits(offsets_s):
            self._offset_s = self._median_s(offsets_s)
        self.moved.fire()
        return has_moved

    def fits(self, offsets_s: Sequence[float], error_s: float = 0) -> bool:
        """A small difference is only the network's delay. Slow answers may be off by more: up to `error_s`."""
        tolerance_s = max(self._tolerance_s, error_s)
        return self._offset_s is not None and abs(self._median_s(offsets_s) - self._offset_s) <= tolerance_s

    def are_alike(self, offsets_s: Sequence[float], error_s: float) -> bool:
        """Whether these peers' clocks all agree with this machine's."""
        return all(abs(now() + each - self.wall_clock()) <= max(self._tolerance_s, error_s) for each in offsets_s)

    def doubt(self) -> None:
        self.is_doubted = True
        self.doubted.fire()

    def note_step(self) -> bool:
        """Whether this machine's wall clock has jumped against its monotonic one since the last time that it did."""
        own_s = self.wall_clock() - now()
        if has_stepped := abs(own_s - self._own_offset_s) > self._tolerance_s:
            self._own_offset_s = own_s
        return has_stepped

    def _median_s(self, offsets_s: Sequence[float]) -> float:
        return median_low([self.wall_clock() - now(), *offsets_s])

    def _unix_s(self) -> float:
        return self.wall_clock() if self._offset_s is None else now() + self._offset_s
