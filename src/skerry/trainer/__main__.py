"""`python -m skerry.trainer JOB BUNDLE PARENT_PID`: the child process in which a daemon has a job done."""

import importlib.util
import os
import signal
import sys
import time
from functools import lru_cache

import msgspec

from skerry import linux
from skerry.daemon.workers import Failure, Job
from skerry.fleet.bundle import Bundle

EXIT_S = 5


def main(job: Job, bundle_path: str, parent_pid: int) -> None:
    linux.follow_parent(parent_pid, signal.SIGKILL)
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C reaches the daemon too, which has us stop between steps
    with os.fdopen(os.dup(sys.stdout.fileno()), "wb") as verdict:
        os.dup2(sys.stderr.fileno(), sys.stdout.fileno())  # what a task prints must not mix with results
        if job == "start":
            task = Bundle.open(bundle_path).task
            is_there = task.endswith(".py") or importlib.util.find_spec(task.partition(".")[0])
            verdict.write(msgspec.json.encode(None if is_there else Failure(f"the task {task} is not installed")))
            return
        from skerry.data.skipping import Guarded  # imports torch, which takes seconds
        from skerry.trainer.jobs import run_job

        touch = lru_cache(1)(lambda second: os.utime(verdict.fileno()))
        Guarded.on_row = lambda: touch(int(time.monotonic()))
        verdict.write(msgspec.json.encode(run_job(job, Bundle.open(bundle_path), use_gpu=True)))
    signal.signal(signal.SIGALRM, signal.SIG_DFL)
    signal.alarm(EXIT_S)  # Python would wait for ever for a thread that the task has left running


if __name__ == "__main__":
    main(msgspec.convert(sys.argv[1], Job), sys.argv[2], int(sys.argv[3]))
