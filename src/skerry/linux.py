"""What skerry asks of Linux and its C library about a process."""

import ctypes
import fcntl
import os
import resource
import signal
import time
from contextlib import suppress
from pathlib import Path
from typing import IO

_PR_SET_PDEATHSIG, _PR_SET_TIMERSLACK, _PR_SET_CHILD_SUBREAPER, _PR_CAP_AMBIENT = 1, 29, 36, 47
_PR_CAP_AMBIENT_LOWER, _CAP_NET_ADMIN = 3, 12
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8
_MFD_CLOEXEC = 1
_CGROUP = Path("/sys/fs/cgroup")
_libc = ctypes.CDLL(None, use_errno=True)


def follow_parent(parent: int, last_signal: signal.Signals) -> None:
    """Have the kernel send this process `last_signal` when its parent ends, however that happens."""
    call("prctl", _PR_SET_PDEATHSIG, int(last_signal), 0, 0, 0)
    if os.getppid() != parent:  # it ended before the call
        os.kill(os.getpid(), last_signal)


def adopt_orphans() -> None:
    """From now on, a descendant whose parent ends becomes this process's child, whatever session it is in."""
    call("prctl", _PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)


def withhold_net_admin() -> None:
    """Keep the CAP_NET_ADMIN that the systemd unit grants, but pass it to no program that this thread starts."""
    with suppress(OSError):  # a kernel without ambient capabilities has none to pass on
        call("prctl", _PR_CAP_AMBIENT, _PR_CAP_AMBIENT_LOWER, _CAP_NET_ADMIN, 0, 0)


def let_timers_slip(most_s: float) -> None:
    """This thread's timers may then fire this much later, along with whatever wakes it next."""
    call("prctl", _PR_SET_TIMERSLACK, round(most_s * 1e9), 0, 0, 0)


def processor_s(pid: int) -> float:
    """What a process has used so far, with all of its threads. 0 once it has ended."""
    clock = ctypes.c_int()
    with suppress(OSError):
        if _libc.clock_getcpuclockid(pid, ctypes.byref(clock)) == 0:
            return time.clock_gettime(clock.value)
    return 0.0


def process_age_s() -> float:
    """How long ago this process began."""
    started_ticks = int(Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()[19])
    return time.clock_gettime(time.CLOCK_BOOTTIME) - started_ticks / os.sysconf("SC_CLK_TCK")


def uncontended_s() -> float:
    """A clock that stops while this thread waits for a processor, and runs while it waits for a device or a disk."""
    with suppress(OSError):
        running_ns, queued_ns, _ = map(int, Path("/proc/thread-self/schedstat").read_bytes().split())
        if running_ns or queued_ns:
            return time.monotonic() - queued_ns / 1e9
    return time.thread_time()  # the kernel does not tell


def usable_cores() -> int:
    """A container's quota counts too."""
    cores = len(os.sched_getaffinity(0))
    with suppress(OSError, ValueError):
        quota, period = map(int, (_CGROUP / "cpu.max").read_text().split())
        return max(1, min(cores, round(quota / period)))
    return cores


def free_memory_bytes() -> int:
    """With what caches would give up. A container's limit counts too."""
    free_bytes = 1024 * _figure(Path("/proc/meminfo"), "MemAvailable:")
    with suppress(OSError, ValueError):
        return min(free_bytes, int((_CGROUP / "memory.max").read_text()) - _figure(_CGROUP / "memory.stat", "anon"))
    return free_bytes


def _figure(path: Path, name: str) -> int:
    words = path.read_text().split()
    return int(words[words.index(name) + 1])


def raise_file_limit() -> None:
    """To the most that this process may have open."""
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))


def try_lock(file: IO[str] | IO[bytes] | int, kind: int) -> bool:
    """Take a shared or exclusive `flock`, unless that would mean waiting."""
    with suppress(BlockingIOError):
        fcntl.flock(file, kind | fcntl.LOCK_NB)
        return True
    return False


def memory_file() -> IO[bytes]:
    """A file that needs no disk. A Python that was built against an old C library has no `os.memfd_create`."""
    if (descriptor := _libc.memfd_create(b"skerry", _MFD_CLOEXEC)) < 0:
        raise _error("memfd_create")
    return os.fdopen(descriptor, "w+b")


def share_one_heap() -> None:
    """Let threads reuse each other's freed memory. Call it before any is started."""
    _libc.mallopt(_M_ARENA_MAX, 1)


def keep_little_freed_memory(most_bytes: int) -> None:
    """A larger block goes back to the kernel as soon as it is freed, and has to be faulted in again."""
    _libc.mallopt(_M_MMAP_THRESHOLD, most_bytes)
    _libc.mallopt(_M_TRIM_THRESHOLD, 2 * most_bytes)


def release_freed_memory() -> None:
    _libc.malloc_trim(0)


def call(name: str, *arguments: int) -> None:
    if getattr(_libc, name)(*map(ctypes.c_ulong, arguments)) != 0:
        raise _error(name)


def _error(name: str) -> OSError:
    number = ctypes.get_errno()
    return OSError(number, f"{name}: {os.strerror(number)}")
