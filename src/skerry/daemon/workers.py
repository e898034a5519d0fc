"""Where a daemon has its jobs done: in a child process, or in a thread when a thousand sites share one machine."""

import asyncio
import gc
import os
import sys
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import Literal, NamedTuple

import msgspec
from msgspec import Struct

from skerry import linux
from skerry.fleet.bundle import Bundle

# A loop of the user's own has withheld none of the task's rows, so it is scored in another way.
Job = Literal["train", "score", "score_loop", "initial", "personalise", "start"]  # the last is a trial, for `doctor`
JOBS_PROGRAM = "skerry.trainer"  # takes JOB BUNDLE PARENT_PID, and prints a `Failure` or null as JSON


class Failure(Struct, frozen=True):
    """`problem` may leave the site. `detail` may quote a row, and so is only for the site's own terminal."""

    problem: str
    detail: str = ""
    cause: Literal["task", "data", "other"] = "other"  # a wrong task stays wrong, while data may be there later


RunJob = Callable[[Job, Bundle], Failure | None]


class Child(NamedTuple):
    pid: int
    verdict: int  # the descriptor of its output, which it touches while it reads rows

    @property
    def last_read_ns(self) -> int:
        return os.fstat(self.verdict).st_mtime_ns


async def in_process(job: Job, bundle: Bundle, on_start: Callable[[Child], None] = lambda _: None) -> Failure | None:
    """Cancelling this kills the child."""
    environment = {"OMP_WAIT_POLICY": "PASSIVE", **os.environ}  # paced steps leave gaps that threads would spin through
    linux.withhold_net_admin()  # the daemon needs it for its listener, but the task's code must not have it
    with linux.memory_file() as verdict:  # the disk may be full
        command = [sys.executable, "-P", "-m", JOBS_PROGRAM, job, str(bundle.path), str(os.getpid())]
        child = await asyncio.create_subprocess_exec(
            *command, stdin=asyncio.subprocess.DEVNULL, stdout=verdict, env=environment
        )
        try:
            on_start(Child(child.pid, verdict.fileno()))
            status = await child.wait()
        finally:
            if child.returncode is None:
                child.kill()
                await child.wait()
        verdict.seek(0)
        if text := verdict.read():
            return msgspec.json.decode(text, type=Failure | None)
    return Failure("the trainer was killed" if status < 0 else f"the trainer exited with status {status}")


async def in_thread(run_job: RunJob, job: Job, bundle: Bundle) -> Failure | None:
    """A thread cannot be killed. If this is cancelled, the job runs on until its link closes or the process ends."""
    outcome: Future[Failure | None] = Future()
    outcome.set_running_or_notify_cancel()

    def work() -> None:
        failure = run_job(job, bundle)
        gc.collect()  # a model and its optimizer sit in reference cycles
        outcome.set_result(failure)

    threading.Thread(target=work, name=f"skerry-{job}", daemon=True).start()
    return await asyncio.wrap_future(outcome)
