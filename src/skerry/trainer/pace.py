"""When each step is due on the run's clock, and when training is over. Here a step is an update of the weights.

Steps come in short bursts, a little ahead of an even pace, and each site's bursts fall at moments of its own. Sites
that share a processor then seldom interrupt each other, and most steps find their code and weights in its caches.
"""

from skerry.formats.plan import Plan
from skerry.planning.compute import site_updates

CATCH_UP_SPEED = 2  # a gossiping site makes up for lost time no faster than this, or it would drift from its peers
BACKLOG_SHARE = 1 / 64  # of the steps; a backlog this small is made up at once
MOST_BURST_STEPS, MOST_BURST_SHARE = 4, 1 / 512
NEARLY_DONE = 0.98
OVERTIME_S = 1.0
RECOVERY_STEPS = 32  # a rollback sooner than this after the last one shows that the trouble persists
FIRST_REST_SHARE = 1 / 1024  # of the training time


class Pace:
    def __init__(self, plan: Plan, index: int, rows: int = 1) -> None:
        self._plan, self._index, self._cutoff_s = plan, index, plan.cutoff_s
        self.plan_for(rows)
        self.end_s = plan.cutoff_s  # an order can move it, which cuts the planned course short
        self._gossips = plan.gossip.rounds > 0
        self._is_exact = plan.training.steps is not None and not self._gossips
        self._overtime_s = min(OVERTIME_S, plan.merge.grace_s / 4)
        self._not_before_s = self._rest_s = 0.0
        self._rolled_back_at = -RECOVERY_STEPS

    def plan_for(self, rows: int) -> None:
        self._steps = site_updates(self._plan, rows)
        self._burst_steps = min(MOST_BURST_STEPS, max(1, int(MOST_BURST_SHARE * (self._steps or 0))))
        self._offset_steps = self._burst_steps * self._index / len(self._plan.sites)

    def progress(self, done: int, elapsed_s: float) -> float:
        """With `steps` and no gossip this depends on the steps alone, so that a restart cannot change the weights."""
        by_clock = min(1.0, max(0.0, elapsed_s / self._cutoff_s))
        if not self._steps:
            return by_clock
        return max(done / self._steps, 0.0 if self._is_exact else by_clock)

    def due_s(self, done: int) -> float:
        """When to begin the next step."""
        early_steps = (done + self._offset_steps) % self._burst_steps
        planned_s = (done - early_steps) / self._steps * self._cutoff_s if self._steps else 0.0
        return min(self.end_s, max(planned_s, self._not_before_s))

    def note_step(self, elapsed_s: float) -> None:
        if self._steps is not None and self._gossips:
            earliest_s = max(self._not_before_s, elapsed_s - BACKLOG_SHARE * self._cutoff_s)
            self._not_before_s = earliest_s + self._cutoff_s / self._steps / CATCH_UP_SPEED

    def note_rollback(self, done: int, elapsed_s: float) -> None:
        """A site whose every try goes wrong rests for longer and longer, and meanwhile follows its peers by gossip."""
        persists, self._rolled_back_at = self.is_recovering(done), done
        self._rest_s = max(2 * self._rest_s, FIRST_REST_SHARE * self._cutoff_s) if persists else 0.0
        self._not_before_s = max(self._not_before_s, elapsed_s + self._rest_s)

    def is_recovering(self, done: int) -> bool:
        return done - self._rolled_back_at < RECOVERY_STEPS

    def is_over(self, done: int, elapsed_s: float) -> bool:
        """A site that is all but done gets a moment more, so that a hiccup does not decide how many steps it took."""
        if self._steps is None:
            return elapsed_s >= self.end_s
        overtime_s = self._overtime_s if done >= NEARLY_DONE * self._steps - 1 else 0.0
        return done >= self._steps or elapsed_s >= self.end_s + overtime_s
