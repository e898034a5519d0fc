"""Clears away the copies of rows that nobody reads any more, such as those of last month's folder.

Each copy has a lock file, which names its source and is written at each read. A copy can always be made again, and a
process that has one open goes on reading it.
"""

import fcntl
import os
import re
import shutil
import time
from contextlib import suppress
from pathlib import Path
from typing import IO

UNREAD_S = 14 * 24 * 3600
_LOCK = re.compile(r"[0-9a-f]{24}\.lock")


def note_source(lock: IO[bytes], source: str | Path) -> None:
    """For a pattern, the folder in which it begins."""
    path = Path(source or "").expanduser().absolute()
    with suppress(OSError):  # on a full disk, a copy that is there must still be read
        os.ftruncate(lock.fileno(), 0)
        os.write(lock.fileno(), bytes(next(each for each in (path, *path.parents) if os.path.lexists(each))))


def clear_old_copies(root: Path) -> None:
    """Those whose source is gone, or that have not been read for two weeks. One that is being made is left alone."""
    for path in (each for each in root.iterdir() if _LOCK.fullmatch(each.name)):
        with suppress(OSError), path.open("rb") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            is_gone = (source := lock.read()) and not os.path.lexists(source)
            if is_gone or time.time() - path.stat().st_mtime > UNREAD_S:
                shutil.rmtree(path.with_suffix(""))
