"""Putting one request to the cell, for as long as it takes to get enough votes."""

from collections import defaultdict
from collections.abc import Callable

from skerry.budget.meter import Purpose
from skerry.cell.clock import RunClock
from skerry.cell.context import Context
from skerry.cell.tally import Tally
from skerry.cell.voter import VoteRequest
from skerry.fleet.cells import majority, rotated
from skerry.formats.messages import Vote
from skerry.stopwatch import uptime_s
from skerry.waiting import Backoff, Signal, change, now

SPARE_VOTERS = 2


class Poll:
    def __init__(self, context: Context, request: VoteRequest, purpose: Purpose) -> None:
        self._context, self._request, self._purpose = context, request, purpose
        self._asking: set[int] = set()
        self._retry_at = dict.fromkeys(context.members, 0.0)
        self._retries: dict[int, Backoff] = defaultdict(lambda: context.backoff(0.5, growth=1.5))
        self._began = self.voted_at = now()
        self._answered = Signal()
        self.tally = Tally(context.members)
        self.refusal: Vote | None = None
        self._clock_offsets_s: dict[int, float] = {}  # one for each other member, however often it answers
        self.clock_error_s = 0.0  # the most by which one may be off

    def is_exhausted(self) -> bool:
        """Every member has voted, or has had its chance to."""
        return len(self.tally.votes) == len(self._retry_at) or now() >= self._began + self._context.patience_s

    def clock_offsets_s(self) -> list[float]:
        """None at all, unless they make a majority with this site's own."""
        is_enough = len(self._clock_offsets_s) + 1 >= majority(len(self._context.members))
        return list(self._clock_offsets_s.values()) if is_enough else []

    def has_heard_enough_clocks(self, clock: RunClock) -> bool:
        """Where clocks differ, the wrong ones may only have been quicker to answer."""
        return self.is_exhausted() or clock.are_alike(list(self._clock_offsets_s.values()), self.clock_error_s)

    async def run(self, enough: Callable[[], bool], *, narrow: bool = False) -> bool:
        """Returns False as soon as a member refuses. A narrow poll asks few more than a majority, at first."""
        context = self._context
        seat = context.topology.seat_of(context.me)
        members = context.health.full_pace_first(rotated(context.members, seat))
        widen_at = self._began + context.patience_s / 2 if narrow else self._began
        while not self.refusal and not enough():
            free = len(members) if now() >= widen_at else majority(len(members)) + SPARE_VOTERS
            moments = [widen_at, self._began + context.patience_s]
            for member in [member for member in members if context.peers.is_up(member)][:free]:
                if member in self._asking or self.tally.is_sound(member):
                    continue
                if now() >= self._retry_at[member]:
                    self._asking.add(member)
                    context.tasks.spawn(self._ask(member))
                moments.append(self._retry_at[member])
            deadline = min((moment for moment in moments if moment > now()), default=None)
            await change(self._answered, context.peers.changed, deadline=deadline)
        return not self.refusal

    async def _ask(self, member: int) -> None:
        context, asked_at, began_s = self._context, now(), uptime_s()
        vote = await context.peers.try_ask(member, self._request, Vote, self._purpose)
        self._asking.remove(member)
        took_s = uptime_s() - began_s
        if vote and vote.granted:
            self.tally.add(member, vote)
            self.voted_at = max(self.voted_at, asked_at)  # at the earliest
            if member != context.me and vote.clock_unix_s is not None and took_s < context.patience_s:
                # From the call's middle, so that a reading is wrong by at most half of the call's time.
                self._clock_offsets_s[member] = vote.clock_unix_s - began_s - took_s / 2
                self.clock_error_s = max(self.clock_error_s, took_s / 2)
        elif vote and (vote.incarnation or vote.memory):
            self.refusal = vote
        if context.peers.is_up(member):  # otherwise its probes do the backing off
            self._retry_at[member] = now() + self._retries[member].delay_s()
        self._answered.fire()
