"""SIGTERM for a program that trains, and for none of the processes that it forks.

A site must stop when it is told to, whatever else handles the signal. So skerry's handler always comes first, and then
calls the one that the program or its framework has set.
"""

import os
import signal
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from types import FrameType
from typing import Any

SAME_SIGNAL_S = 2.0  # `timeout` sends one to the process, and another to its group

_forking = threading.local()
_handlers: list["_Handler"] = []  # the last is in force


class _Handler:
    def __init__(self, action: Callable[[], None] | None, displaced: Any) -> None:
        self._action, self._first_at_s, self._is_passing_on = action, float("inf"), False
        self.displaced = displaced

    @property
    def programs(self) -> Any:
        """The program's own handler."""
        return self.displaced.programs if isinstance(self.displaced, _Handler) else self.displaced

    def __call__(self, number: int, frame: FrameType | None) -> None:
        if self._is_passing_on:  # the program's handler calls the one that it found
            return
        self._first_at_s = min(self._first_at_s, time.monotonic())
        if time.monotonic() - self._first_at_s > SAME_SIGNAL_S:  # a second one ends a step that hangs
            _end_now()
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # torch raises from there once a loader's worker dies of it too
        if self._action:
            self._action()
        self._is_passing_on = True
        try:
            if callable(self.programs):
                self.programs(number, frame)
        finally:
            self._is_passing_on = False
        if not self._action:
            _end_now()


@contextmanager
def on_sigterm(action: Callable[[], None] | None = None) -> Iterator[None]:
    """Without an action the signal ends the program, which has nothing to save yet. It reaches only the main thread."""
    if threading.current_thread() is not threading.main_thread():
        yield
        return
    _handlers.append(handler := _Handler(action, signal.getsignal(signal.SIGTERM)))
    signal.signal(signal.SIGTERM, handler)
    try:
        yield
    finally:
        keep_sigterm()
        if handler in _handlers:  # a fork has dropped it
            _handlers.remove(handler)
            signal.signal(signal.SIGTERM, handler.displaced or signal.SIG_DFL)


def keep_sigterm() -> None:
    """Takes the signal back, if the program has set a handler since `on_sigterm`."""
    is_ours_to_set = _handlers and threading.current_thread() is threading.main_thread()
    if is_ours_to_set and (found := signal.getsignal(signal.SIGTERM)) is not _handlers[-1]:
        _handlers[-1].displaced = found
        signal.signal(signal.SIGTERM, _handlers[-1])


def drop_programs_handler() -> None:
    """For a framework whose handler would leave before skerry has written its checkpoint."""
    if threading.current_thread() is threading.main_thread():
        signal.signal(signal.SIGTERM, signal.SIG_DFL)


def _end_now() -> None:
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    signal.raise_signal(signal.SIGTERM)


def _before_fork() -> None:
    """A signal that came before the child has dropped the handler would be lost."""
    _forking.mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])


def _after_fork() -> None:
    signal.pthread_sigmask(signal.SIG_SETMASK, _forking.mask)


def _in_child() -> None:
    _handlers.clear()
    if isinstance(signal.getsignal(signal.SIGTERM), _Handler):
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
    _after_fork()


os.register_at_fork(before=_before_fork, after_in_parent=_after_fork, after_in_child=_in_child)
