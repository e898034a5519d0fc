"""Virtual time, and an asyncio loop for each simulated process.

All loops share one `Timeline`, which runs one callback at a time and jumps over idle stretches. A loop of its own
lets a process be paused (its callbacks wait) or crashed (they never run, so neither does any `finally`).

A real process wakes up late, finds several sockets readable and timers due, and handles them all before any task that
they wake gets to run. With `burst_s`, a simulated one likewise wakes only at multiples of that time.

Callbacks take no time, unless a process has a `call_s`. Each then keeps it busy for that long, and what falls due
meanwhile waits. So work that is caused by lateness makes for more lateness, as on a crowded machine.

Two things would break replay, and are closed here. Tasks hash by their serial number instead of their address, so a
set of tasks has the same order in every run. And a crashed process's tasks stay referenced until the run is over, so
the garbage collector never gets to run their clean-up at a moment of its choosing.
"""

import asyncio
import contextlib
import heapq
import itertools
import math
from asyncio import events
from collections import deque
from collections.abc import Callable, Coroutine, Iterator
from functools import partial
from typing import Any

from skerry.stopwatch import Stopwatch

CALLS_A_SLICE = 50


class Call:
    """A scheduled callback; what asyncio calls a handle."""

    __slots__ = ("args", "callback", "due_s", "process")

    def __init__(self, process: "_Loop", callback: Callable[..., object], args: tuple[Any, ...], due_s: float) -> None:
        self.process = process
        self.callback: Callable[..., object] | None = callback
        self.args = args
        self.due_s = due_s

    def cancel(self) -> None:
        self.callback, self.args = None, ()

    def when(self) -> float:
        return self.due_s


class Livelock(Exception):
    """The run has made far more callbacks than it has any use for: something is spinning."""


class Timeline:
    def __init__(self) -> None:
        self.now_s = 0.0
        self.burst_s = 0.0
        self.calls_left = math.inf
        self.serials = itertools.count()
        self.ready: deque[Call] = deque()
        self.timers: list[tuple[float, float, int, Call]] = []
        self.processes: list[_Loop] = []
        self.errors: list[BaseException] = []
        self.nature = Process(self)  # runs the network, the disks and the faults, and never fails

    def at(self, time_s: float, callback: Callable[..., object], *args: object) -> Call:
        return self.nature.at(time_s, callback, *args)

    def after(self, delay_s: float, callback: Callable[..., object], *args: object) -> Call:
        return self.nature.at(self.now_s + delay_s, callback, *args)

    def run(self, until_s: float, stop: Callable[[], bool] = lambda: False) -> None:
        """Advance to `until_s`, or to the first instant at the end of which `stop()` holds."""
        try:
            self._run_ready()
            while self.timers and self.timers[0][0] <= until_s and not stop():
                wake_s, _, _, call = heapq.heappop(self.timers)
                if call.callback is not None and call.process.alive:
                    self.now_s = max(self.now_s, wake_s)
                    self.ready.append(call)
                    while self.burst_s and self.timers and self.timers[0][0] == wake_s:
                        self.ready.append(heapq.heappop(self.timers)[-1])
                    self._run_ready()
            if not stop():
                self.now_s = until_s
        finally:
            events._set_running_loop(None)

    def _run_ready(self) -> None:
        ready, running = self.ready, None
        while ready:
            self.calls_left -= 1
            if self.calls_left < 0:
                raise Livelock(f"sites are still busy at {self.now_s:.0f} s")
            call = ready.popleft()
            process = call.process
            if call.callback is None or not process.alive:
                continue
            if process.paused or process.is_busy:
                process.held.append(call)
                continue
            if process is not running:
                events._set_running_loop(running := process)
            call.callback(*call.args)
            if process.call_s:
                process.work(1)

    def unseen_errors(self) -> list[BaseException]:
        """Those that ended a task, and that nobody awaited."""
        for process in self.processes:
            if process.alive:
                process.prune()
        return self.errors

    def close(self) -> None:
        for process in self.processes:
            process.crash()
        for process in self.processes:
            process.bury()


class _Task(asyncio.Task[Any]):
    def __init__(self, coroutine: Coroutine[Any, Any, Any], process: "_Loop", **options: Any) -> None:
        self._serial = next(process.timeline.serials)
        super().__init__(coroutine, loop=process, **options)

    def __hash__(self) -> int:
        return self._serial


class _Loop(asyncio.BaseEventLoop):
    """One process's event loop. Its monotonic clock has an origin of its own, and runs on through a pause."""

    def __init__(self, timeline: Timeline, origin_s: float = 0.0) -> None:
        super().__init__()
        self.timeline = timeline
        self.origin_s = origin_s
        self.alive = True
        self.paused = self.is_busy = False
        self.call_s = 0.0
        self._owed_calls = 0
        self.held: list[Call] = []
        self._tasks: list[_Task] = []
        self._prune_at = 64
        vars(self).update(get_debug=bool, create_future=partial(asyncio.Future, loop=self))  # these run no Python
        timeline.processes.append(self)

    def pause(self) -> None:
        self.paused = True

    def resume(self) -> None:
        self.paused = False
        self._release()

    def work(self, calls: int) -> None:
        """Take the processor time of this many callbacks. It is paid in slices, as a scheduler hands it out."""
        self._owed_calls += calls if self.call_s else 0
        if self._owed_calls >= CALLS_A_SLICE and not self.is_busy:
            self.timeline.after(self._owed_calls * self.call_s, self._end_slice)
            self.is_busy, self._owed_calls = True, 0

    def _end_slice(self) -> None:
        self.is_busy = False
        self._release()

    def _release(self) -> None:
        self.timeline.ready.extend(self.held)
        self.held.clear()

    def crash(self) -> None:
        if self.alive:
            self.prune()
            self.alive = False

    def bury(self) -> None:
        """Unwind what a crash left standing, now that nothing it does can matter."""
        with self.running():
            while self._tasks:
                coroutine = self._tasks.pop().get_coro()
                with contextlib.suppress(BaseException):
                    while coroutine is not None:
                        coroutine.throw(GeneratorExit())
        self.close()

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        previous = events._get_running_loop()
        events._set_running_loop(self)
        try:
            yield
        finally:
            events._set_running_loop(previous)

    def sleep_until(self, time_s: float) -> asyncio.Future[None]:
        """Like `asyncio.sleep`, but to a time on the timeline."""
        future: asyncio.Future[None] = self.create_future()
        self.at(time_s, settle, future, None)
        return future

    def at(self, time_s: float, callback: Callable[..., object], *args: object) -> Call:
        return self._add_timer(time_s + self.origin_s, callback, args)

    def time(self) -> float:
        return self.timeline.now_s + self.origin_s

    def call_soon(self, callback: Any, *args: Any, context: Any = None) -> Call:  # type: ignore[override]
        if context is not None:
            callback, args = context.run, (callback, *args)
        self.timeline.ready.append(call := Call(self, callback, args, 0.0))
        return call

    def call_later(self, delay: float, callback: Any, *args: Any, context: Any = None) -> Call:  # type: ignore[override]
        if context is not None:
            callback, args = context.run, (callback, *args)
        return self._add_timer(self.timeline.now_s + self.origin_s + delay, callback, args)

    def _add_timer(self, when: float, callback: Callable[..., object], args: tuple[Any, ...]) -> Call:
        call = Call(self, callback, args, when)
        # A real timer fires a little late. Firing exactly on time would leave rounding to decide who is overdue.
        timeline = self.timeline
        wake_s = due_s = when - self.origin_s + 1e-6
        if timeline.burst_s and self is not timeline.nature and due_s < math.inf:
            wake_s = math.ceil(due_s / timeline.burst_s) * timeline.burst_s
        heapq.heappush(timeline.timers, (wake_s, due_s, next(timeline.serials), call))
        return call

    def run_in_executor(self, executor: Any, func: Any, *args: Any) -> asyncio.Future[Any]:  # type: ignore[override]
        """No thread is started. As in one, the work is done even if its caller is cancelled."""

        def work() -> None:
            try:
                settle(future, func(*args))
            except Exception as error:
                settle(future, error)

        future: asyncio.Future[Any] = self.create_future()
        self.call_soon(work)
        return future

    def create_task(self, coro: Any, **options: Any) -> asyncio.Task[Any]:
        if len(self._tasks) >= self._prune_at:
            self.prune()
        self._tasks.append(task := _Task(coro, self, **options))
        return task

    def prune(self) -> None:
        for task in self._tasks:
            if task.done() and task._log_traceback and (error := task.exception()):
                self.timeline.errors.append(error)
        self._tasks = [task for task in self._tasks if not task.done()]
        self._prune_at = 2 * len(self._tasks) + 64

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        """Reached only from finalisers, whose timing is not replayable. `prune` finds the same errors."""


class Process(Stopwatch, _Loop):  # type: ignore[misc]
    """As in a daemon, `skerry pause` can stop its time."""


def settle(future: asyncio.Future[Any], outcome: object) -> None:
    """Give a future its result or exception, unless its waiter has gone."""
    if future.done():
        return
    if isinstance(outcome, BaseException):
        future.set_exception(outcome)
    else:
        future.set_result(outcome)
