"""A site's node and its `doctor` take turns on the site's port, by locking the bundle's folder.

Nodes share the lock, because `Bundle.occupy` is what turns a second one away.
"""

import fcntl
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from skerry.linux import try_lock
from skerry.storage.files import opened


@contextmanager
def kept_for_node(bundle_path: Path, on_wait: Callable[[], None]) -> Iterator[None]:
    """Waits for a doctor that has the port, and keeps others off it."""
    with opened(bundle_path) as folder:
        if not try_lock(folder, fcntl.LOCK_SH):
            on_wait()
            fcntl.flock(folder, fcntl.LOCK_SH)
        yield


@contextmanager
def borrowed(bundle_path: Path) -> Iterator[bool]:
    """Yields whether this doctor may listen on the port until the block ends."""
    with opened(bundle_path) as folder:
        yield try_lock(folder, fcntl.LOCK_EX)
