"""Peak resident memory, as the kernel records it."""

import time
from contextlib import suppress
from pathlib import Path

from skerry.daemon.snapshot import read_snapshot

LOOK_EVERY_S = 0.5


def peak_memory_bytes(pid: int) -> int:
    return 1024 * int(Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")[2].split()[0])


def watch_daemons(folder: Path, until: Path) -> int:
    """The highest peak of any daemon in a rehearsal's folder, once the file `until` exists."""
    most_bytes = 0
    while not until.exists():
        for snapshot in filter(None, map(read_snapshot, folder.glob("sites/*/status.json"))):
            with suppress(OSError, IndexError):  # it has ended
                most_bytes = max(most_bytes, peak_memory_bytes(snapshot.pid))
        time.sleep(LOOK_EVERY_S)
    return most_bytes
