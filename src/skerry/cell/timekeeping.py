"""Reading the run's clock again, whenever there is a reason to doubt it.

The reasons are that this machine's wall clock has stepped against its monotonic one, as after NTP or a suspend, that
something a peer has said does not fit, or that a member is up whom the last reading lacked, and could outvote it.
A site whose reading moves its clock tells its cell, since fellows that read earlier, or whose own clocks stood still,
would not notice that most clocks have changed.
"""

import asyncio

from skerry.budget.meter import Purpose
from skerry.cell.clock import RunClock
from skerry.cell.context import Context
from skerry.cell.poll import Poll
from skerry.fleet.cells import majority
from skerry.formats.messages import ClockMoved, Witness
from skerry.stopwatch import uptime_s
from skerry.waiting import until

LOOKS_A_RUN, LONGEST_LOOK_S = 256, 60.0
PAUSE_GROWTH = 1.25  # after each reading, so that a clock that keeps stepping costs few bytes


async def keep_clock_right(context: Context, clock: RunClock, offsets_s: list[float]) -> None:
    """`offsets_s` are the readings that it was set by."""
    look_s = min(LONGEST_LOOK_S, max(context.plan.link.patience_s, context.plan.cutoff_s / LOOKS_A_RUN))
    pause_s = context.plan.link.patience_s / 4
    fellows = [peer for peer in context.members if peer != context.me]
    while True:
        is_ahead = clock.elapsed_s() < clock.cutoff_s
        await until(lambda: clock.is_doubted, clock.doubted, timeout_s=look_s if is_ahead else None)
        has_stepped = clock.note_step()
        has_more = sum(map(context.peers.is_up, fellows)) > len(offsets_s)
        if has_stepped or (has_more and not _is_settled(context, clock, offsets_s)) or clock.is_doubted:
            clock.is_doubted = False
            while not (offsets_s := await _readings(context, clock)):
                await asyncio.sleep(pause_s := PAUSE_GROWTH * pause_s)
            if clock.set(offsets_s) and has_stepped:
                context.peers.tell(fellows, ClockMoved(), Purpose.UPKEEP)
            await asyncio.sleep(pause_s := PAUSE_GROWTH * pause_s)


def _is_settled(context: Context, clock: RunClock, offsets_s: list[float]) -> bool:
    """Whether most of the whole cell agreed with the run's clock, so that the others could not move it."""
    own_s = clock.wall_clock() - uptime_s()
    errors_s = (each - own_s + clock.error_s() for each in (own_s, *offsets_s))
    return sum(abs(each) <= context.plan.link.patience_s for each in errors_s) >= majority(len(context.members))


async def _readings(context: Context, clock: RunClock) -> list[float]:
    poll = Poll(context, Witness(0), Purpose.UPKEEP)
    await poll.run(lambda: poll.tally.has_majority() and poll.has_heard_enough_clocks(clock))
    return poll.clock_offsets_s()
