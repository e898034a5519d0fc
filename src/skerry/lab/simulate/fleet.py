"""The simulated sites, shared among worker processes that move in lock step."""

import multiprocessing
import pickle
import signal
import traceback
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import cached_property
from multiprocessing.connection import Connection
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

import torch
from threadpoolctl import threadpool_limits

from skerry.errors import BadInput, RunFailed
from skerry.lab.simulate.real import RealRun
from skerry.lab.simulate.site import Site
from skerry.lab.simulate.trial import Setup, Trial, set_up
from skerry.linux import keep_little_freed_memory

P = ParamSpec("P")
T = TypeVar("T")

KEPT_BYTES = 1 << 27  # of freed memory: faulting it in again would take a third of the time


class Shard:
    """One worker's sites. A stage may keep what it needs between calls in `notes`."""

    def __init__(self, setup: Setup, worker: int) -> None:
        keep_little_freed_memory(KEPT_BYTES)
        self.setup, self._indexes = setup, range(worker, setup.trained, _workers(setup.trial))
        self.notes: dict[Any, Any] = {}

    @cached_property
    def sites(self) -> dict[int, Site]:
        return {index: Site(self.setup, index) for index in self._indexes}


class Fleet:
    """A context manager. The calling process is the first worker.

    Functions reach the other workers by name, so they must be defined at the top level of a module, or be methods.
    """

    def __init__(self, setup: Setup) -> None:
        self.setup, self.workers = setup, _workers(trial := setup.trial)
        self._pipes: list[Connection] = []
        self._processes = []
        for worker in range(1, self.workers):
            ours, theirs = multiprocessing.Pipe()
            arguments = trial, setup.real, worker, theirs
            process = multiprocessing.get_context("spawn").Process(target=_serve, args=arguments)
            process.daemon = True
            process.start()
            theirs.close()
            self._pipes.append(ours)
            self._processes.append(process)
        self._shard = Shard(self.setup, 0)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for process in self._processes:
            process.kill()
            process.join()

    def each_site(self, function: Callable[Concatenate[Site, P], T], *args: P.args, **kwargs: P.kwargs) -> list[T]:
        """The results, in the order of the sites."""
        results = self.each_shard(_each_site, function, args, kwargs)
        return [results[index % self.workers][index // self.workers] for index in range(self.setup.trained)]

    def each_shard(self, function: Callable[Concatenate[Shard, P], T], *args: P.args, **kwargs: P.kwargs) -> list[T]:
        """For results that are too large to fetch from every site, and that a worker can add up first."""
        return self._call([(function, args, kwargs)] * self.workers)

    def scatter(self, function: Callable[[Shard, Any], T], arguments: Sequence[object]) -> list[T]:
        """Worker k gets argument k. It holds the sites whose index is k, modulo the number of workers."""
        return self._call([(function, (argument,), {}) for argument in arguments])

    def _call(self, calls: Sequence[tuple[Callable[..., T], tuple[Any, ...], dict[str, Any]]]) -> list[T]:
        (function, args, kwargs), *others = calls
        for pipe, call in zip(self._pipes, others, strict=True):
            pipe.send_bytes(pickle.dumps(call))  # `send` would open a file of shared memory for every tensor
        results = [function(self._shard, *args, **kwargs), *map(_answer, self._pipes)]
        for result in results:
            if isinstance(result, BadInput | RunFailed):
                raise result
        return results


def use_one_core() -> None:
    threadpool_limits(1)
    torch.set_num_threads(1)
    torch.set_flush_denormal(True)  # as a site's trainer does


def _workers(trial: Trial) -> int:
    return min(trial.workers, trial.sites)


def _each_site(shard: Shard, function: Callable[..., T], args: tuple[Any, ...], kwargs: dict[str, Any]) -> list[T]:
    return [function(site, *args, **kwargs) for site in shard.sites.values()]


def _answer(pipe: Connection) -> Any:
    try:
        return pickle.loads(pipe.recv_bytes())
    except (EOFError, ConnectionError):
        return RunFailed("A worker process was killed, as happens when memory runs out.")


def _serve(trial: Trial, real: RealRun | None, worker: int, pipe: Connection) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C reaches the first worker too, which ends the others
    use_one_core()
    shard = None
    with suppress(EOFError, ConnectionError):
        while True:
            call = pipe.recv_bytes()
            try:
                function, args, kwargs = pickle.loads(call)
                shard = shard or Shard(set_up(trial, real), worker)
                result = function(shard, *args, **kwargs)
            except BadInput as error:
                result = error
            except Exception:
                result = RunFailed(f"A worker failed.\n{traceback.format_exc()}")
            pipe.send_bytes(pickle.dumps(result))
