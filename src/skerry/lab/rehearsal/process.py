"""A site as a forked process, which the launcher can freeze, kill and measure. See `skerry.lab.rehearsal.forks`."""

import gc
import os
import resource
import signal
import sys
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path

from skerry import linux
from skerry.errors import BadInput, RunFailed, exit_status

_TRIM_EVERY_S = 10.0  # each time, the next step has to fault its gradients in again


class SiteProcess:
    """One incarnation of a site, in a process group of its own. `enter` runs first, with inherited files open."""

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
                linux.share_one_heap()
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

    def set_disk_full(self, full: bool) -> None:
        """Make every write to a file fail, by a limit on its size. Unlike a real full disk, that needs no privilege."""
        if self._status is None:
            most_bytes, hard_limit = resource.getrlimit(resource.RLIMIT_FSIZE)
            for pid in _family(self.pid):
                with suppress(ProcessLookupError):
                    resource.prlimit(pid, resource.RLIMIT_FSIZE, (0 if full else most_bytes, hard_limit))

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


def end_orphans() -> None:
    """Whatever the sites started and left behind, given `linux.adopt_orphans`."""
    with suppress(ChildProcessError):
        while True:
            for pid in list(_family(os.getpid()))[1:]:
                with suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
            os.wait()


def _family(pid: int) -> Iterator[int]:
    yield pid
    for children in Path(f"/proc/{pid}/task").glob("*/children"):
        with suppress(OSError):  # the thread has just ended
            for child in children.read_text().split():
                yield from _family(int(child))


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
