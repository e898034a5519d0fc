"""Forked processes that share the parent's torch, and that never outlive it.

A process that imports torch holds 240 MB; one forked after the import adds a tenth of that. Forking is only safe from
a parent that has run no thread pool and touched no GPU, so whatever calls the user's code runs in a fork too (`Job`).

The command forks a job that launches the rehearsal, and that job forks the sites. If the command dies, the kernel
sends the job SIGTERM, and it kills each site's process group. If the job dies, the kernel sends each site SIGKILL.
"""

import multiprocessing
import os
import signal
import time
from collections.abc import Callable
from contextlib import ExitStack
from multiprocessing.connection import Connection
from typing import Generic, Self, TypeVar

import torch
from threadpoolctl import threadpool_limits

from skerry import linux
from skerry.errors import BadInput, RunFailed

T = TypeVar("T")
_SPIN_S = 0.5


class Job(Generic[T]):
    """Runs `work` in a fork with one thread, while the block lasts. It may enter namespaces, and fork in its turn."""

    def __init__(self, work: Callable[[], T], *, has_gpu: bool = False) -> None:
        threadpool_limits(1)
        torch.set_num_threads(1)  # reaches threads that are yet to start, which the line above does not
        context = multiprocessing.get_context("fork")
        self._results, sender = context.Pipe(duplex=False)
        self._process = context.Process(target=_do_job, args=(work, sender, os.getpid(), has_gpu))
        self._process.start()
        sender.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._process.terminate()
        self._process.join()
        self._results.close()

    def has_ended(self, within_s: float) -> bool:
        return self._results.poll(within_s)

    def result(self) -> T:
        try:
            outcome: T | Exception = self._results.recv()
        except EOFError:
            self._process.join()
            raise RunFailed(f"A process of the rehearsal ended with status {self._process.exitcode}.") from None
        if isinstance(outcome, Exception):
            raise outcome
        return outcome


def in_fork(work: Callable[[], T], *, has_gpu: bool = False) -> T:
    with Job(work, has_gpu=has_gpu) as job:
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


def _do_job(work: Callable[[], object], results: Connection, parent: int, has_gpu: bool) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C reaches the parent too, which then ends the job
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    linux.follow_parent(parent, signal.SIGTERM)
    if not has_gpu:
        os.environ.setdefault("CUDA_VISIBLE_DEVICES", "")  # a context for each site would not fit on one GPU
    os.environ["OMP_NUM_THREADS"] = "1"
    linux.raise_file_limit()
    try:
        results.send(work())
    except (BadInput, RunFailed, OSError) as error:
        results.send(error)
