"""The few calls of Linux and its C library that Python 3.11's standard library lacks."""

import ctypes
import os
import signal

CLONE_NEWUSER = 0x10000000
CLONE_NEWNET = 0x40000000
_PR_SET_PDEATHSIG = 1


def unshare(flags: int) -> None:
    _call("unshare", flags)


def setns(descriptor: int) -> None:
    _call("setns", descriptor, 0)


def follow_parent(parent: int, last_signal: signal.Signals) -> None:
    """Have the kernel send this process `last_signal` when its parent ends, however that happens."""
    _call("prctl", _PR_SET_PDEATHSIG, int(last_signal), 0, 0, 0)
    if os.getppid() != parent:  # it ended before the call
        os.kill(os.getpid(), last_signal)


def release_free_memory() -> None:
    """glibc keeps what a process has freed unless it is asked. Other C libraries have no such call."""
    if trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        trim(0)


def _call(name: str, *arguments: int) -> None:
    if getattr(ctypes.CDLL(None, use_errno=True), name)(*map(ctypes.c_ulong, arguments)) != 0:
        number = ctypes.get_errno()
        raise OSError(number, f"{name}: {os.strerror(number)}")
