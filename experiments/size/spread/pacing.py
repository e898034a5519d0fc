"""Which machine does what, and how many rows each member has time for. No I/O."""

from collections import defaultdict
from statistics import median

FIXED_ROWS = 7000  # that would take as long as a member's view and its coding
FEWEST_ROWS, ROUND_ROWS = 1024, 256
SLOWER = 1.35  # than its twin, which then takes the gradients
MISSED = 1.15  # times the wait: how long a member that missed the pass is taken to have needed


class Pacing:
    def __init__(self, places):
        self.takers = [1 + 2 * place for place in range(places)]  # of each place's gradients
        self.gone, self.swaps = set(), 0
        self._forward_s, self._row_s = defaultdict(float), {}  # of a row, by rank

    def twin(self, rank):
        return rank + 1 if rank % 2 else rank - 1

    def timed_forward(self, rank, row_s):
        self._forward_s[rank] += (row_s - self._forward_s[rank]) * (0.35 if self._forward_s[rank] else 1)

    def timed_visit(self, rank, rows, took_s, *, has_missed=False):
        row_s = took_s * (MISSED if has_missed else 1) / (FIXED_ROWS + rows)
        before = self._row_s.get(rank, row_s)
        self._row_s[rank] = before + (row_s - before) * (0.6 if row_s > before else 0.3)
        if has_missed:
            self._forward_s[rank] *= MISSED

    def swap(self):
        for place, rank in enumerate(self.takers):
            twin = self.twin(rank)
            if twin not in self.gone and (
                rank in self.gone or self._forward_s[rank] > SLOWER * self._forward_s[twin] > 0
            ):
                self.takers[place], self.swaps = twin, self.swaps + 1
                self._row_s.pop(rank, None)

    def rows(self, rank, time_s, most):
        """For the usual machine, if the rank is None."""
        row_s = self._row_s.get(rank) or median(self._row_s.values() or [time_s / (FIXED_ROWS + most / 4)])
        return min(most, max(FEWEST_ROWS, int((time_s / row_s - FIXED_ROWS) / ROUND_ROWS) * ROUND_ROWS))

    def owners(self, groups):
        """Two for each group, of which one is in the quicker half. The last group is the smallest."""
        ranks = sorted({*self.takers} - self.gone, key=lambda rank: self._row_s.get(rank, 0) or 1)
        return [
            tuple({ranks[each % len(ranks)], ranks[(2 * groups - 1 - each) % len(ranks)]}) for each in range(groups)
        ]

    def slowness(self):
        """Of the slowest machine and the slowest that takes gradients, against the median."""
        usual = median(self._forward_s.values() or [1]) or 1
        every, takers = (
            max((self._forward_s[k] for k in each), default=0) for each in ([*self._forward_s], self.takers)
        )
        return round(every / usual, 1), round(takers / usual, 1), round(1 / usual)
