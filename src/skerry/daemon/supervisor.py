"""Runs a whole site: the daemon in this process, and beside it a trainer, which is started again whenever it fails."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

from skerry import linux
from skerry.cell.run_task import RunTask
from skerry.daemon.daemon import Daemon, run_daemon
from skerry.daemon.site_model import ensure_site_model
from skerry.daemon.trainer_server import AWAY
from skerry.daemon.workers import Child, Failure, Job, RunJob, in_process, in_thread
from skerry.errors import BadInput, QuotingError, shareable
from skerry.fleet.bundle import Bundle
from skerry.formats.site_model import SiteModel
from skerry.net.link_emulator import EmulatedLink
from skerry.waiting import race, until

FIRST_RETRY_S = 1.0
LONGEST_RETRY_S, LONGEST_RETRY_SHARE = 1800.0, 1 / 32  # of the training time
MERGE_RETRY_S = 120.0  # the longest past the cutoff, since the seal may wait for only ten minutes
HUNG_AFTER_TIMEOUTS = 60  # ten minutes at least, and twice as many after each trainer that was killed
BUSY_TIMEOUT = 1 / 6  # what one counts while a trainer that has not joined is at work
IDLE_SHARE = 0.005  # of a processor
HUNG = Failure("the trainer hung, and was killed")

Worker = Callable[[Job, Bundle], Awaitable[Failure | None]]


def run_site(
    bundle: Bundle,
    run_job: RunJob | None = None,
    wall_clock: Callable[[], float] = time.time,
    link: EmulatedLink | None = None,
    *,
    waits_for_data: bool = True,
) -> int:
    """Returns the exit status: 3 if the site holds a final model that it was excluded from, and otherwise 0.

    Call it on the main thread, which takes SIGTERM. The other arguments are for rehearsals: `run_job` trains in a
    thread in place of a child process, `wall_clock` and `link` inject faults, and a site that does not wait for its
    data ends at once if it cannot read it.
    """
    supervisor = Supervisor(partial(in_thread, run_job) if run_job else in_process, waits_for_data)
    return run_daemon(bundle, supervisor.run, wall_clock, link)


@dataclass(frozen=True)
class Supervisor:
    worker: Worker
    waits_for_data: bool

    async def run(self, daemon: Daemon) -> None:
        if not daemon.bundle.has_rows:
            return await self._derive_initial_weights(daemon)
        await race(self._keep_training(daemon), daemon.site.finished.wait())
        await daemon.site.finished.wait()
        if daemon.task.is_stale:  # its scores would be of another task
            return
        if not daemon.folder.score.exists() and (failure := await self.worker("score", daemon.bundle)):
            daemon.emit("score_failed", problem=failure.problem)
        daemon.snapshot()  # which logs the score
        if daemon.bundle.plan.training.personalise:
            await self._personalise(daemon)

    async def _derive_initial_weights(self, daemon: Daemon) -> None:
        """The result arrives as a change from them. That is all that a site without rows needs its task for."""
        await daemon.parent.is_here.wait()
        if not daemon.folder.joined.exists():
            if (
                (failure := await self.worker("initial", daemon.bundle))
                and failure.cause == "task"
                and not daemon.task.is_stale
            ):
                raise QuotingError(failure.detail, failure.problem)
            with suppress(OSError):  # from now on, the daemon derives them whenever they are missing
                daemon.folder.joined.touch()

    async def _personalise(self, daemon: Daemon) -> None:
        try:
            made = await ensure_site_model(daemon.bundle, partial(self.worker, "personalise", daemon.bundle))
        except (BadInput, OSError) as error:
            daemon.site_model = SiteModel(None, f"it could not be written: {shareable(error)}", has_failed=True)
        else:
            daemon.site_model = made
        daemon.emit("personalised", kept=daemon.site_model.kept, reason=daemon.site_model.reason)

    async def _keep_training(self, daemon: Daemon) -> None:
        """Nobody is there to restart a trainer. Past the cutoff, a run that does not align needs only initial weights.

        Only a task that is wrong from the first start ends the site. Data may yet be mounted, and a disk be cleared.
        A stale site starts only a first trainer, which derives the initial weights. The next waits for a new bundle.
        """
        plan, site, trainer, task = daemon.bundle.plan, daemon.site, daemon.trainer, daemon.task
        longest_s = max(FIRST_RETRY_S, min(LONGEST_RETRY_S, LONGEST_RETRY_SHARE * plan.cutoff_s))
        fatal_causes = ("task",) if self.waits_for_data else ("task", "data")
        retry_s, most_timeouts = FIRST_RETRY_S, HUNG_AFTER_TIMEOUTS
        await daemon.parent.is_here.wait()
        while True:
            began_s, had = time.monotonic(), (task.own_digest, task.digest)
            if failure := await self._train(daemon, most_timeouts):
                most_timeouts *= 2 if failure is HUNG else 1  # it may only be slow
                if failure.cause in fatal_causes and not (daemon.folder.joined.exists() or task.is_stale):
                    raise QuotingError(failure.detail, failure.problem)
                trainer.record_failure(failure.problem)
            if time.monotonic() - began_s > LONGEST_RETRY_S:
                retry_s = FIRST_RETRY_S
            pause_s = min(retry_s, MERGE_RETRY_S + max(0, site.clock.cutoff_s - site.clock.elapsed_s()))
            if await until(partial(_has_changed, task, had), task.changed, timeout_s=pause_s):
                retry_s = FIRST_RETRY_S
            await until(lambda: not task.is_stale, task.changed)
            retry_s = min(2 * retry_s, longest_s)
            past_cutoff = site.caught_up.is_set() and site.clock.elapsed_s() >= site.clock.cutoff_s
            is_over = (past_cutoff and not plan.align) or trainer.status.state == "done"
            has_initial = is_over and await asyncio.to_thread(daemon.folder.initial_weights, plan) is not None
            if trainer.dismissed or has_initial:
                return

    async def _train(self, daemon: Daemon, most_timeouts: int) -> Failure | None:
        """One run of the trainer. A process that hangs is killed, which a thread cannot be. Reading rows is no hang."""
        if self.worker is not in_process:
            return await self.worker("train", daemon.bundle)
        children: list[Child] = []
        job, trainer = asyncio.ensure_future(in_process("train", daemon.bundle, children.append)), daemon.trainer
        timeouts = used_s = 0.0  # counted, not timed, because the whole machine may have been asleep
        trainer.has_process, reads = True, list[int]()
        try:
            while timeouts < most_timeouts:
                await asyncio.wait([job], timeout=trainer.patience_s)
                if job.done():
                    return job.result()
                before_s, used_s = used_s, sum(linux.processor_s(child.pid) for child in children)
                reads_before, reads = reads, [child.last_read_ns for child in children]
                has_read = bool(reads_before) and reads != reads_before
                trainer.is_idle = not has_read and used_s - before_s < IDLE_SHARE * trainer.patience_s
                state = None if has_read else trainer.status.state
                timeouts = timeouts + 1 if state == "stalled" else timeouts + BUSY_TIMEOUT if state in AWAY else 0
            return HUNG
        finally:
            trainer.has_process = trainer.is_idle = False
            job.cancel()
            await asyncio.wait([job])


def _has_changed(task: RunTask, had: tuple[str, str]) -> bool:
    return (task.own_digest, task.digest) != had
