"""Ways to wait that cost nothing, and that run the same on a real and on a virtual clock."""

import asyncio
import math
from collections.abc import Callable, Coroutine
from random import Random
from typing import Any, TypeVar

T = TypeVar("T")
STALLED_GROWTH = 3.0


def now() -> float:
    """Monotonic seconds."""
    return asyncio.get_running_loop().time()


class AwakeClock:
    """Seconds for which this process has run, to judge others by. Beside `run`, a pause counts for two ticks."""

    def __init__(self, tick_s: float, clock: Callable[[], float] = now) -> None:
        self._tick_s, self._clock = tick_s, clock
        self._paused_s, self._stops_at = 0.0, math.inf

    def __call__(self) -> float:
        return min(self._clock(), self._stops_at) - self._paused_s

    async def run(self) -> None:
        try:
            while True:
                self._stops_at = self._clock() + 2 * self._tick_s
                await asyncio.sleep(self._tick_s)
                self._paused_s += max(0, self._clock() - self._stops_at)
        finally:
            self._stops_at = math.inf


class Signal:
    """Wakes whoever waits for some state to change. Waiters look at the state again themselves."""

    def __init__(self) -> None:
        self.waiters: dict[asyncio.Future[bool], None] = {}  # a set that keeps its order
        self.times_fired = 0

    def fire(self) -> None:
        self.times_fired += 1
        for waiter in self.waiters:
            _wake(waiter, True)


def _wake(waiter: asyncio.Future[bool], fired: bool) -> None:
    if not waiter.done():
        waiter.set_result(fired)


async def change(*signals: Signal, deadline: float | None = None) -> bool:
    """Wait for any of the signals. Returns False if the deadline came first."""
    loop = asyncio.get_running_loop()
    waiter: asyncio.Future[bool] = loop.create_future()
    timer = None if deadline is None else loop.call_later(max(deadline - loop.time(), 0.001), _wake, waiter, False)
    for signal in signals:
        signal.waiters[waiter] = None
    try:
        return await waiter
    finally:
        for signal in signals:
            signal.waiters.pop(waiter, None)
        if timer:
            timer.cancel()


async def until(holds: Callable[[], object], *signals: Signal, timeout_s: float | None = None) -> bool:
    """Wait until a condition holds, which only the signals can bring about. Returns whether it does."""
    deadline = None if timeout_s is None else now() + timeout_s
    while not holds() and await change(*signals, deadline=deadline):
        pass
    return bool(holds())


async def race(*rivals: Coroutine[Any, Any, object]) -> None:
    """Run coroutines until one ends, and cancel the others."""
    tasks = [asyncio.create_task(rival) for rival in rivals]
    try:
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        ended = [task for task in tasks if not task.cancel()]
    for task in ended:
        task.result()


class Backoff:
    """Delays that grow up to `longest_s`, so that the cost of retrying is logarithmic in the length of an outage.

    Once they pass `stalled_s`, they grow faster. None is shorter than `first_s`, which may change meanwhile.
    """

    def __init__(
        self,
        first_s: float | Callable[[], float],
        random: Random,
        growth: float = 2.0,
        stalled_s: float = math.inf,
        longest_s: float = 1e8,
    ) -> None:
        self._first_s, self._next_s = first_s if callable(first_s) else lambda: first_s, 0.0
        self._random = random
        self._growth, self._stalled_s, self._longest_s = growth, stalled_s, longest_s

    def delay_s(self) -> float:
        self._next_s = max(self._next_s, self._first_s())
        delay_s = self._next_s * self._random.uniform(0.7, 1.3)
        growth = STALLED_GROWTH if self._next_s > self._stalled_s else self._growth
        self._next_s = min(self._next_s * growth, self._longest_s)
        return delay_s

    async def sleep(self) -> None:
        await asyncio.sleep(self.delay_s())

    def reset(self) -> None:
        self._next_s = 0.0


class Background:
    """Tasks that are stopped together. An exception in any of them is a broken invariant, and stops the site."""

    def __init__(self, parent: "Background | None" = None) -> None:
        self._tasks: dict[asyncio.Task[object], None] = {}
        self._children: list[Background] = []
        self._errors: list[BaseException] = parent._errors if parent else []
        self._failed: Signal = parent._failed if parent else Signal()
        self.stopped: bool = parent.stopped if parent else False
        if parent:
            parent._children = [*(child for child in parent._children if not child.stopped), self]

    def spawn(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        task = asyncio.create_task(work)
        self._tasks[task] = None
        task.add_done_callback(self._ended)
        if self.stopped:
            task.cancel()
        return task

    def stop(self) -> None:
        self.stopped = True
        for task in self._tasks:
            task.cancel()
        for child in self._children:
            child.stop()

    def fail(self, error: BaseException) -> None:
        self._errors.append(error)
        self._failed.fire()

    async def failure(self) -> None:
        """Raise the first exception of any task in this family."""
        await until(lambda: self._errors, self._failed)
        raise self._errors[0]

    def _ended(self, task: asyncio.Task[object]) -> None:
        del self._tasks[task]
        if not task.cancelled() and (error := task.exception()):
            self.fail(error)
