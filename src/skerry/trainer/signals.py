"""SIGTERM for a program that trains, and for none of the processes that it forks."""

import os
import signal
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

SAME_SIGNAL_S = 2.0  # `timeout` sends one to the process, and another to its group

_forking = threading.local()


class _Handler:
    def __init__(self, action: Callable[[], None]) -> None:
        self._action, self._first_at_s = action, float("inf")

    def __call__(self, *_: object) -> None:
        self._first_at_s = min(self._first_at_s, time.monotonic())
        if time.monotonic() - self._first_at_s > SAME_SIGNAL_S:  # a second one ends a step that hangs
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            signal.raise_signal(signal.SIGTERM)
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # torch raises from there once a loader's worker dies of it too
        self._action()


@contextmanager
def on_sigterm(action: Callable[[], None]) -> Iterator[None]:
    """Signals reach only the main thread. A program with a handler of its own keeps it."""
    if threading.current_thread() is not threading.main_thread() or signal.getsignal(signal.SIGTERM) != signal.SIG_DFL:
        yield
        return
    signal.signal(signal.SIGTERM, _Handler(action))
    try:
        yield
    finally:
        signal.signal(signal.SIGTERM, signal.SIG_DFL)


def _before_fork() -> None:
    """A signal that came before the child has dropped the handler would be lost."""
    _forking.mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])


def _after_fork() -> None:
    signal.pthread_sigmask(signal.SIG_SETMASK, _forking.mask)


def _in_child() -> None:
    if isinstance(signal.getsignal(signal.SIGTERM), _Handler):
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
    _after_fork()


os.register_at_fork(before=_before_fork, after_in_parent=_after_fork, after_in_child=_in_child)
