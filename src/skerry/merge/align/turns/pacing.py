"""How long a member waits, and how many more passes it can pay for. No I/O.

Waits follow the rounds that the site has seen, so they suit a fleet whose machines or links are slower than planned.
A slow or interrupted fleet is late, and makes all of its passes. Only churn, which never heals, makes time shorten a
turn, and never the closing.
"""

import math
from collections import deque
from collections.abc import Callable
from statistics import fmean, median_high

from skerry.formats.align import Turn
from skerry.formats.plan import AlignSchedule

ROUNDS_REMEMBERED, FEWEST_ROUNDS = 9, 3
OVERDUE = 1.5  # in typical rounds
SPARE_PASSES = 1  # a site aims to end with the bytes for this many, beyond what it may have to relay
LEAST_PASSES_MEASURED, COSTLY = 16, 1.25  # a site's share of the relaying varies from one pass to the next
UNEVEN = 1.25  # times the mean: what a site may have to relay where each has several slices
FIRST_WAIT, LATER_WAITS, WAIT_GROWTH = 0.9, 1 / 16, 1.4  # of a hand-over's planned time
CHURN_HANDOVER, CHURN_CLOSING, CHURN_SPARE = 1.4, 3.0, 0.03  # times their planned time, and of aligning's, for the rest
LONGEST_COUNTED, SLOW_MACHINES = 3.0, 1.5  # in planned passes: an outage, and a pace that churn does not explain
LEAST_SHARE = 0.5  # of its planned passes, which a turn makes however late that makes the fleet


class Pacing:
    """Of one turn. `slowness` is how much longer than planned the site's last passes took, if it has made any."""

    def __init__(
        self, plan: AlignSchedule, turn: Turn, patience_s: Callable[[], float], slowness: float | None
    ) -> None:
        self._plan, self._turn, self._patience_s, self._slowness = plan, turn, patience_s, slowness
        self.planned_s = plan.pass_s if len(turn.cells) <= plan.sums.width else plan.closing_pass_s
        self._durations_s: deque[float] = deque(maxlen=ROUNDS_REMEMBERED)
        self._all_s: list[float] = []
        self._first: tuple[int, int] | None = None  # a pass, and the bytes that were left after it
        self._pass_bytes: float = plan.pass_bytes
        size = plan.sums.each_pass
        self.relaying_bytes = plan.pass_bytes * (1 + max(UNEVEN, size.fan_in / size.slices)) / 2  # in one round

    @property
    def slowness(self) -> float | None:
        is_known = len(self._durations_s) >= FEWEST_ROUNDS
        return median_high(self._durations_s) / self.planned_s if is_known else self._slowness

    @property
    def typical_s(self) -> float:
        return self.planned_s * (self.slowness or 1)

    def note(self, tries: int, duration_s: float, room_bytes: int, *, has_waited: bool = False) -> None:
        """Passes may cost far more than planned, as on a path that loses packets or takes only small ones.

        One that `has_waited` for an absent site is not typical, or each such wait would make the next one longer.
        """
        self._all_s.append(min(duration_s, LONGEST_COUNTED * self.planned_s))
        if not has_waited:
            self._durations_s.append(duration_s)
        first_try, first_bytes = self._first = self._first or (tries, room_bytes)
        if tries - first_try >= LEAST_PASSES_MEASURED:
            mean_bytes = (first_bytes - room_bytes) / (tries - first_try)
            self._pass_bytes = mean_bytes if mean_bytes > COSTLY * self._plan.pass_bytes else self._plan.pass_bytes

    def overdue_s(self) -> float:
        """After this long, a site asks those that it waits for whether they are still there."""
        is_known = len(self._durations_s) >= FEWEST_ROUNDS
        return max(OVERDUE * self.typical_s, self._patience_s() / (8 if is_known else 2))

    def trainer_s(self, setbacks: int) -> float:
        """How long a pass waits for a trainer that is at work on it: longer each time that most were late."""
        return (self.overdue_s() + self._plan.gradient_s + self._patience_s()) * 2.0 ** min(setbacks, 8)

    def roll_call_s(self, round: int, waits: int, *, is_fetching: bool) -> float:
        """How long a roll call waits for a site to be ready. The first does not, and so finds the dead early."""
        if round == 1 and is_fetching:
            return FIRST_WAIT * self._plan.handover_s
        return max(self.typical_s, LATER_WAITS * self._plan.handover_s) * WAIT_GROWTH ** min(waits, 40) if round else 0

    def timely(self, cells: int) -> float:
        """Under churn: how many passes fit into the turn's share of aligning's time, at the pace so far."""
        plan, sums, all_s = self._plan, self._plan.sums, self._all_s
        if self._turn.is_closing or len(all_s) < ROUNDS_REMEMBERED or min(all_s) > SLOW_MACHINES * self.planned_s:
            return math.inf
        turns_s = (1 - CHURN_SPARE) * plan.duration_s - CHURN_CLOSING * sums.closing_passes * plan.closing_pass_s
        own_s = turns_s / sums.turns(cells) * len(self._turn.cells) / sums.width - CHURN_HANDOVER * plan.handover_s
        return max(LEAST_SHARE * sums.turn_passes, own_s / fmean(all_s))

    def affordable(self, room_bytes: int) -> float:
        """In passes, once the site has handed the model on, after this turn and for the closing."""
        handovers = 0 if self._turn.is_closing else 2 * self._plan.sums.handover_passes * self._plan.pass_bytes
        spare = SPARE_PASSES * (self._pass_bytes == self._plan.pass_bytes)  # a measured cost has the faults in it
        return max(0.0, (room_bytes - handovers - self.relaying_bytes) / self._pass_bytes - spare)
