"""Where a daemon has its jobs done: in a child process, or in a thread when a thousand sites share one machine.

As a program, `python -m skerry.trainer.workers JOB BUNDLE PARENT_PID` is that child. Only the jobs import torch.
"""

import asyncio
import gc
import os
import signal
import sys
import tempfile
import threading
from concurrent.futures import Future
from typing import Literal

import msgspec
from msgspec import Struct

from skerry import linux
from skerry.fleet.bundle import Bundle

Job = Literal["train", "score"]


class Failure(Struct, frozen=True):
    problem: str
    bad_input: bool = False


async def in_process(job: Job, bundle: Bundle) -> Failure | None:
    """Cancelling this kills the child."""
    environment = {"OMP_WAIT_POLICY": "PASSIVE", **os.environ}  # paced steps leave gaps that threads would spin through
    linux.withhold_net_admin()  # the daemon needs it for its door, but the task's code must not have it
    with tempfile.TemporaryFile() as verdict:
        command = [sys.executable, "-P", "-m", __name__, job, str(bundle.path), str(os.getpid())]
        child = await asyncio.create_subprocess_exec(
            *command, stdin=asyncio.subprocess.DEVNULL, stdout=verdict, env=environment
        )
        try:
            status = await child.wait()
        finally:
            if child.returncode is None:
                child.kill()
                await child.wait()
        verdict.seek(0)
        if text := verdict.read():
            return msgspec.json.decode(text, type=Failure | None)
    return Failure("the trainer was killed" if status < 0 else f"the trainer exited with status {status}")


async def in_thread(job: Job, bundle: Bundle) -> Failure | None:
    """A thread cannot be killed. If this is cancelled, the job runs on until its link closes or the process ends."""
    outcome: Future[Failure | None] = Future()
    outcome.set_running_or_notify_cancel()

    def work() -> None:
        from skerry.trainer.jobs import run_job

        failure = run_job(job, bundle, use_gpu=False)
        gc.collect()  # a model and its optimizer sit in reference cycles
        outcome.set_result(failure)

    threading.Thread(target=work, name=f"skerry-{job}", daemon=True).start()
    return await asyncio.wrap_future(outcome)


def _child(job: Job, bundle_path: str, parent_pid: int) -> None:
    linux.follow_parent(parent_pid, signal.SIGKILL)
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C reaches the daemon too, which has us stop between steps
    with os.fdopen(os.dup(sys.stdout.fileno()), "wb") as verdict:
        os.dup2(sys.stderr.fileno(), sys.stdout.fileno())  # what a task prints must not mix with results
        from skerry.trainer.jobs import run_job

        verdict.write(msgspec.json.encode(run_job(job, Bundle.open(bundle_path), use_gpu=True)))


if __name__ == "__main__":
    _child(msgspec.convert(sys.argv[1], Job), sys.argv[2], int(sys.argv[3]))
