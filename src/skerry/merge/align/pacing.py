"""How long the align stage waits, and how many more rounds a site can afford. No I/O.

Waits follow the rounds that the site has seen, so they suit a fleet whose machines or links are slower than planned.
"""

from collections import deque
from statistics import median

from skerry.formats.plan import AlignSchedule

ROUNDS_REMEMBERED = 9
OVERDUE = 1.5  # in typical rounds
LISTENING_SHARE = 0.2  # of a pass's bytes: what it costs only to fetch the totals
SPARE_ROUNDS = 2  # the stage aims to end with the bytes and the time for this many to spare
LEAST_PASSES_MEASURED, COSTLY = 16, 1.25  # a site's share of the relaying varies from one pass to the next


class Pacing:
    def __init__(self, plan: AlignSchedule, patience_s: float) -> None:
        self._plan, self._patience_s = plan, patience_s
        self._durations_s: deque[float] = deque(maxlen=ROUNDS_REMEMBERED)
        self._pass_bytes: float = plan.pass_bytes
        self._first: tuple[int, int] | None = None  # a round, and the bytes that were left after it

    def note_bytes(self, round: int, left_bytes: int) -> None:
        """Passes may cost far more than planned, as on a path that loses packets or takes only small ones."""
        first_round, first_bytes = self._first = self._first or (round, left_bytes)
        if round - first_round >= LEAST_PASSES_MEASURED:
            mean_bytes = (first_bytes - left_bytes) / (round - first_round)
            self._pass_bytes = mean_bytes if mean_bytes > COSTLY * self._plan.pass_bytes else self._plan.pass_bytes

    def note(self, round: int, duration_s: float) -> None:
        if round:
            self._durations_s.append(duration_s)

    def typical_s(self, round: int) -> float:
        if not round:
            return self._plan.preview_s
        return median(self._durations_s) if self._durations_s else self._plan.pass_s

    def overdue_s(self, round: int) -> float:
        """After this long, a site asks those that it waits for whether they are still there."""
        return max(OVERDUE * self.typical_s(round), self._patience_s / 8)

    def trainer_s(self, round: int) -> float:
        """How long a site waits for its own trainer. Before the preview, a trainer also writes a checkpoint."""
        if not round:
            return 3 * self._patience_s + 8 * self._plan.gradient_s
        return self.overdue_s(round) + self._plan.gradient_s + self._patience_s

    def spare_rounds(self, progress: float, left_bytes: int) -> float:
        """How many passes the site could take full part in, and still fetch the totals of the rest."""
        return left_bytes / self._plan.pass_bytes - LISTENING_SHARE * (1 - progress) * self._plan.sums.passes

    def planned_left(self, round: int) -> int:
        return max(1, self._plan.sums.passes + 1 - round)

    def rounds_left(self, round: int, left_s: float, left_bytes: int) -> int:
        """Counting this one, and at least one."""
        by_time = left_s / self.typical_s(max(round, 1)) - SPARE_ROUNDS
        by_bytes = left_bytes / self._pass_bytes - SPARE_ROUNDS
        return max(1, int(min(self.planned_left(round), by_time, by_bytes)))
