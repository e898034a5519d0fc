"""Forked processes that share the parent's torch, and that never outlive it.

A process that imports torch holds 240 MB; one forked after the import adds a tenth of that. Forking is only safe from
a parent that has run no thread pool and touched no GPU, so whatever calls the user's code runs in a fork too (`Job`).

The command forks a job that conducts the rehearsal, and that job forks the sites. If the command dies, the kernel
sends the job SIGTERM, and it kills each site's process group. If the job dies, the kernel sends each site SIGKILL.
"""

import gc
import multiprocessing
import os
import resource
import signal
import sys
import threading
import time
import traceback
from collections.abc import Callable
from contextlib import ExitStack, suppress
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Generic, Self, TypeVar

import torch
from threadpoolctl import threadpool_limits

from skerry import linux
from skerry.errors import BadInput, RunFailed, exit_status

T = TypeVar("T")
_SPIN_S = 0.5
_TRIM_EVERY_S = 3.0


class Job(Generic[T]):
    """Runs `work` in a fork with one thread, while the block lasts. It may enter namespaces, and fork in its turn."""

    def __init__(self, work: Callable[[], T]) -> None:
        threadpool_limits(1)
        torch.set_num_threads(1)  # reaches threads that are yet to start, which the line above does not
        context = multiprocessing.get_context("fork")
        self._results, sender = context.Pipe(duplex=False)
        self._process = context.Process(target=_do_job, args=(work, sender, os.getpid()))
        self._process.start()
        sender.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._process.terminate()
        self._process.join()
        self._results.close()

    def result(self) -> T:
        try:
            outcome: T | Exception = self._results.recv()
        except EOFError:
            self._process.join()
            raise RunFailed(f"A process of the rehearsal ended with status {self._process.exitcode}.") from None
        if isinstance(outcome, Exception):
            raise outcome
        return outcome


def in_fork(work: Callable[[], T]) -> T:
    with Job(work) as job:
        return job.result()


def free_cores(wanted: int) -> float:
    """How many cores that many busy processes get now. A container's quota and other programs both lower it."""
    with ExitStack() as stack:
        jobs = [stack.enter_context(Job(_spin)) for _ in range(min(wanted, len(os.sched_getaffinity(0))))]
        return sum(job.result() for job in jobs)


def _spin() -> float:
    began_s, began_cpu_s = time.monotonic(), time.process_time()
    while (elapsed_s := time.monotonic() - began_s) < _SPIN_S:
        pass
    return (time.process_time() - began_cpu_s) / elapsed_s


def _do_job(work: Callable[[], object], results: Connection, parent: int) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C reaches the parent too, which then ends the job
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    linux.follow_parent(parent, signal.SIGTERM)
    os.environ.setdefault("CUDA_VISIBLE_DEVICES", "")  # a context for each site would not fit on one GPU
    os.environ["OMP_NUM_THREADS"] = "1"
    linux.raise_file_limit()
    try:
        results.send(work())
    except (BadInput, RunFailed, OSError) as error:
        results.send(error)


class SiteProcess:
    """One life of a site, in a process group of its own. `enter` runs first, while inherited files are still open."""

    def __init__(self, enter: Callable[[], None], run: Callable[[], int], log: Path) -> None:
        parent = os.getpid()
        gc.freeze()  # or the child's collector would write to, and so copy, every page of objects
        self._status: int | None = None
        self.pid = os.fork()
        if self.pid == 0:
            try:
                linux.follow_parent(parent, signal.SIGKILL)
                enter()
                _detach(log)
                threading.Thread(target=_keep_small, daemon=True).start()
                os._exit(_run_to_end(run))
            finally:
                os._exit(1)
        with suppress(ProcessLookupError):
            os.setpgid(self.pid, self.pid)

    def send(self, number: signal.Signals) -> None:
        if self._status is None:
            with suppress(ProcessLookupError):
                os.killpg(self.pid, number)

    def stop(self) -> None:
        """Returns once the site is frozen."""
        if self._status is None:
            self.send(signal.SIGSTOP)
            os.waitid(os.P_PID, self.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def terminate(self) -> None:
        """Asks the daemon alone, which dismisses its trainer."""
        if self._status is None:
            os.kill(self.pid, signal.SIGTERM)

    def kill(self) -> int:
        """Ends the site and whatever it started. Returns its exit status, which is minus the number of a signal."""
        if self._status is None:
            self.send(signal.SIGKILL)
            self._status = os.waitstatus_to_exitcode(os.waitpid(self.pid, 0)[1])
        return self._status

    def has_ended(self) -> bool:
        return self._status is not None or bool(os.waitid(os.P_PID, self.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT))

    def footprint(self) -> tuple[int, int]:
        """Its bytes of memory, with shared pages split among their users, and its open sockets."""
        memory_bytes = sockets = 0
        folder = Path(f"/proc/{self.pid}")
        with suppress(OSError):  # it has just ended
            lines = (folder / "smaps_rollup").read_text().splitlines()
            memory_bytes = 1024 * sum(int(line.split()[1]) for line in lines if line.startswith("Pss:"))
            sockets = sum(file.is_socket() for file in (folder / "fd").iterdir())
        return memory_bytes, sockets


def _detach(log: Path) -> None:
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
    output = os.open(log, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
    os.dup2(output, 1)
    os.dup2(output, 2)
    os.closerange(3, resource.getrlimit(resource.RLIMIT_NOFILE)[0])
    sys.stdout = sys.stderr = os.fdopen(2, "w", buffering=1)


def _keep_small() -> None:
    while True:
        time.sleep(_TRIM_EVERY_S)
        linux.release_freed_memory()


def _run_to_end(run: Callable[[], int]) -> int:
    try:
        return run()
    except (BadInput, RunFailed) as error:
        print(error)
        return exit_status(error)
    except Exception:
        traceback.print_exc()
        return 1
