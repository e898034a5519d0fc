"""Runs a whole site: the daemon in this process, and beside it a trainer for the bundle's task."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Literal

from skerry.daemon.daemon import Daemon, run_daemon
from skerry.errors import BadInput
from skerry.fleet.bundle import Bundle
from skerry.net.link_emulator import EmulatedLink
from skerry.trainer.workers import Failure, Job, in_process, in_thread
from skerry.waiting import race

FIRST_RETRY_S = 1.0
LONGEST_RETRY_S = 1800.0
HUNG_AFTER_PATIENCES = 60  # ten minutes at least

Worker = Callable[[Job, Bundle], Awaitable[Failure | None]]


def run_site(
    bundle: Bundle,
    trainer: Literal["process", "thread"] = "process",
    wall_clock: Callable[[], float] = time.time,
    link: EmulatedLink | None = None,
) -> int:
    """Returns the exit status: 3 if the site holds a final model that it was excluded from, and otherwise 0.

    Call it on the main thread, which takes SIGTERM. `wall_clock` and `link` let a rehearsal inject faults.
    """
    return run_daemon(bundle, partial(_supervise, in_thread if trainer == "thread" else in_process), wall_clock, link)


async def _supervise(worker: Worker, daemon: Daemon) -> None:
    await race(_keep_training(worker, daemon), daemon.site.finished.wait())
    await daemon.site.finished.wait()
    if not daemon.folder.score.exists() and (failure := await worker("score", daemon.bundle)):
        daemon.emit("score_failed", problem=failure.problem)
    daemon.snapshot()  # which logs the score


async def _keep_training(worker: Worker, daemon: Daemon) -> None:
    """Nobody is there to restart a trainer that failed. After the cutoff, one is needed only for initial weights."""
    plan, site, desk = daemon.bundle.plan, daemon.site, daemon.desk
    retry_s = FIRST_RETRY_S
    while True:
        began_s = time.monotonic()
        if failure := await _train(worker, daemon):
            if failure.bad_input and not daemon.folder.joined.exists():
                raise BadInput(failure.problem)
            desk.record_failure(failure.problem)
        if time.monotonic() - began_s > LONGEST_RETRY_S:
            retry_s = FIRST_RETRY_S
        await asyncio.sleep(retry_s)
        retry_s = min(2 * retry_s, LONGEST_RETRY_S)
        past_cutoff = site.caught_up.is_set() and site.clock.elapsed_s() >= plan.cutoff_s
        is_over = past_cutoff or desk.status.state == "done"
        if desk.dismissed or (is_over and await asyncio.to_thread(daemon.folder.initial_weights, plan) is not None):
            return


async def _train(worker: Worker, daemon: Daemon) -> Failure | None:
    """One life of the trainer. A process that hangs is killed, which a thread cannot be."""
    job, desk = asyncio.ensure_future(worker("train", daemon.bundle)), daemon.desk
    stalled_looks = 0  # counted, not timed, because the whole machine may have been asleep
    try:
        while stalled_looks < HUNG_AFTER_PATIENCES or worker is in_thread:
            await asyncio.wait([job], timeout=desk.patience_s)
            if job.done():
                return job.result()
            stalled_looks = stalled_looks + 1 if desk.status.state == "stalled" else 0
        return Failure("the trainer hung, and was killed")
    finally:
        job.cancel()
        await asyncio.wait([job])
