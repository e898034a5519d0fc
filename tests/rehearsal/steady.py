"""`skerry`, changed to keep a rehearsal's story the same on a busy machine: `python steady.py CHANGE local ...`.

A rehearsal measures the machine once, and then runs by the wall clock. Each change takes one race with that clock
out of a test that is not about speed.
"""

import asyncio
import math
import sys
import time
from multiprocessing import RawValue

from msgspec.structs import replace

from skerry.cell.clock import RunClock
from skerry.cli.main import main
from skerry.daemon.daemon import Daemon
from skerry.lab.rehearsal import rehearsal
from skerry.lab.rehearsal.launcher import Launcher

LOOK_EVERY_S = 0.1
CRAWL = 0.1  # of the usual pace, so that a trainer that never catches up still lets the run end
MOST_LAG = 0.1  # of the training time


def all_whole_passes():
    """None is left out to end in time."""
    allow_for_crowding = rehearsal.allow_for_crowding

    def with_time_to_spare(*arguments):
        plan = allow_for_crowding(*arguments)
        visits = plan.align.visits and replace(plan.align.visits, duration_s=3600.0)
        return replace(plan, align=replace(plan.align, visits=visits))

    rehearsal.allow_for_crowding = with_time_to_spare


def faults_outlast_the_majority():
    """A fault lasts as long as it should, and then until most sites have finished."""
    end = Launcher._end

    def end_later(launcher, injection):
        sites = launcher._sites.values()
        if 2 * sum(site.stage == "finished" for site in sites) > len(sites):
            return end(launcher, injection)
        launcher._agenda.enter(1, 0, launcher._end, (injection,))

    Launcher._end = end_later


def patient_clock(restart_s="0"):
    """The run's clock crawls while a trainer falls behind with its steps, or takes longer than this to restart."""
    lost_s, behind_at = RawValue("d", 0), RawValue("d", -math.inf)
    elapsed_s, tick, begin, ticked_at = RunClock.elapsed_s, Launcher._tick, Daemon.__init__, None

    def tick_and_crawl(launcher):
        nonlocal ticked_at
        if ticked_at is None:  # each launch is a process of its own
            lost_s.value = 0
        elif behind_at.value > ticked_at - 5 * LOOK_EVERY_S:
            lost_s.value += (1 - CRAWL) * (time.monotonic() - ticked_at)
            launcher._last_progress_unix_s = time.time()
        ticked_at = time.monotonic()
        tick(launcher)

    async def watch(daemon):
        clock, plan = daemon.site.clock, daemon.bundle.plan
        began_s, missed_s = clock.elapsed_s(), None
        ready_s = began_s + float(restart_s) if began_s > 0 else 0
        while (now_s := clock.elapsed_s()) < plan.cutoff_s:
            status = daemon.trainer.status
            if daemon.site.caught_up.is_set():
                daemon.trainer.set_clock(now_s, clock.cutoff_s)
            lag_s = now_s - status.steps / plan.training.steps * plan.cutoff_s
            if missed_s is None and status.state == "training":
                missed_s = lag_s if began_s > 0 else 0  # while it was down
            if now_s > ready_s if missed_s is None else lag_s > missed_s + MOST_LAG * plan.cutoff_s:
                behind_at.value = time.monotonic()
            await asyncio.sleep(LOOK_EVERY_S)

    def begin_and_watch(daemon, *arguments):
        begin(daemon, *arguments)
        daemon.watching = asyncio.create_task(watch(daemon))

    RunClock.elapsed_s = lambda clock: elapsed_s(clock) - lost_s.value
    Launcher._tick, Daemon.__init__ = tick_and_crawl, begin_and_watch


if __name__ == "__main__":
    change, *arguments = sys.argv.pop(1).split()
    globals()[change](*arguments)
    main(prog_name="skerry")
