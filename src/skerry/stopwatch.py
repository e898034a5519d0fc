"""An event loop whose time can stand still, so that a pause stops every wait of every protocol, however it is written.

While the loop is stopped, its `time` does not move. A timer that was set under `stopping_timers()` waits with it, and
so do those of any task that was started there. All other timers run in real time, as sockets and orders need.
"""

import asyncio
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import Context, ContextVar, copy_context
from typing import Any

_STOPS: ContextVar[bool] = ContextVar("stops", default=False)


@contextmanager
def stopping_timers(do_stop: bool = True) -> Iterator[None]:
    before = _STOPS.get()
    _STOPS.set(do_stop)
    try:
        yield
    finally:
        _STOPS.set(before)


def uptime_s() -> float:
    """Monotonic seconds, with those of pauses."""
    loop = asyncio.get_running_loop()
    return loop.uptime_s() if isinstance(loop, Stopwatch) else loop.time()


class Stopwatch(asyncio.AbstractEventLoop):
    """List it before the class of a loop that does not read its own `time`."""

    _stopped_at: float | None = None
    _lost_s = 0.0
    _parked: list["_Timer"]

    def stop_time(self) -> None:
        if self._stopped_at is None:
            self._stopped_at, self._parked = self.time(), []

    def start_time(self) -> None:
        if self._stopped_at is not None:
            self._lost_s, self._stopped_at = self.uptime_s() - self._stopped_at, None
            while self._parked:
                self._parked.pop(0).arm()

    def uptime_s(self) -> float:
        return super().time()

    def time(self) -> float:
        return super().time() - self._lost_s if self._stopped_at is None else self._stopped_at

    def call_at(self, when: float, callback: Any, *args: Any, context: Context | None = None) -> Any:  # type: ignore[override]
        return self.call_later(when - self.time(), callback, *args, context=context)

    def call_later(self, delay: float, callback: Any, *args: Any, context: Context | None = None) -> Any:  # type: ignore[override]
        if _STOPS.get():
            return _Timer(self, self.time() + delay, callback, args, context or copy_context())
        return self._call_really(delay, callback, *args, context=context)

    def _call_really(self, delay: float, callback: Any, *args: Any, context: Context | None) -> asyncio.TimerHandle:
        return super().call_later(delay, callback, *args, context=context)


class _Timer:
    __slots__ = ("_args", "_callback", "_context", "_due_s", "_handle", "_loop", "_lost_s")

    def __init__(
        self, loop: Stopwatch, due_s: float, callback: Callable[..., object], args: tuple[Any, ...], context: Context
    ) -> None:
        self._loop, self._due_s, self._args, self._context = loop, due_s, args, context
        self._callback: Callable[..., object] | None = callback
        self._handle: asyncio.TimerHandle | None = None
        self.arm()

    def arm(self) -> None:
        loop, self._lost_s = self._loop, self._loop._lost_s
        if self._callback:
            self._handle = loop._call_really(self._due_s - loop.time(), self._fire, context=self._context)

    def cancel(self) -> None:
        if self._handle:
            self._handle.cancel()
        self._callback, self._args, self._handle = None, (), None

    def _fire(self) -> None:
        loop, self._handle = self._loop, None
        if loop._stopped_at is not None:
            loop._parked.append(self)
        elif loop._lost_s != self._lost_s:
            self.arm()
        elif self._callback:
            self._callback(*self._args)
