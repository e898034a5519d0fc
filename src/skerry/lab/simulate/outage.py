"""Sites that leave in the passes and come back, and the time for which the fleet waits for them."""

from collections.abc import Mapping

from skerry.formats.lineage import MAY_MISS
from skerry.formats.manifest import Record
from skerry.lab.simulate.trial import Setup
from skerry.merge.align.holding import Waits
from skerry.merge.align.visits.course import MOST_SHARE


class Outage:
    def __init__(self, setup: Setup, records: Mapping[int, Record]) -> None:
        assert setup.align
        self._settings, sites = setup.trial.whole, setup.trial.sites
        self._sites = set(range(sites - round(self._settings.away * sites), sites))
        self.stakes = Waits(setup.align, records.values(), min(setup.may_miss, MAY_MISS))
        self.calm_s, self.held_s = setup.align.expected_s * (MOST_SHARE if setup.align.visits else 1), 0.0
        self._is_over = False  # for good, though the progress may go back

    @property
    def course(self) -> tuple[float, bool]:
        """All that changes."""
        return self.held_s, self._is_over

    @course.setter
    def course(self, course: tuple[float, bool]) -> None:
        self.held_s, self._is_over = course

    def away(self, progress: float) -> set[int]:
        self._is_over |= progress >= self._settings.away_until and self._left_s(progress) < 1e-6
        return set() if self._is_over or progress < self._settings.away_from else self._sites

    def wait(self, progress: float, most_s: float) -> tuple[float, set[int]]:
        """Returns how long it took, and who is back."""
        away = self.away(progress)
        took_s = min(most_s, self._left_s(progress)) if away and progress >= self._settings.away_until else most_s
        self.held_s += took_s
        return took_s, away - self.away(progress)

    def _left_s(self, progress: float) -> float:
        return (self._settings.away_from + self._settings.away_for - progress) * self.calm_s - self.held_s
