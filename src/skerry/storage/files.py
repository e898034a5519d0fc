"""Files that are either whole or absent after a power cut."""

import glob
import itertools
import os
import secrets
import shutil
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

_ABANDONED_AFTER_S = 600


def write_atomically(path: Path, content: bytes, *, mode: int = 0o666, drafts: Path | None = None) -> None:
    """Replace `path` durably. `mode` is subject to the umask, as with `open`."""
    with replacing(path, mode=mode, drafts=drafts) as draft:
        draft.write_bytes(content)


@contextmanager
def replacing(path: Path, *, mode: int = 0o666, drafts: Path | None = None) -> Iterator[Path]:
    """Yield an empty file to write, which takes the place of `path` unless the block raises.

    The draft's folder is listed. So for one of thousands of files, give another on the same disk as `drafts`.
    """
    make_folder(path.parent)
    draft = (drafts or path.parent).joinpath(f".{path.name}.{secrets.token_hex(4)}.tmp")
    draft.touch(mode, exist_ok=False)
    created = draft.stat()
    _remove_drafts(draft.with_name(path.name), before_unix_s=created.st_mtime - _ABANDONED_AFTER_S)
    try:
        yield draft
        draft.chmod(created.st_mode)  # a writer may have put a file of its own in the draft's place
        sync(draft)
        draft.replace(path)
    finally:
        draft.unlink(missing_ok=True)
    sync(path.parent)


def make_folder(folder: Path) -> None:
    """Create a folder and its parents, and sync the entry of each new one."""
    if not folder.is_dir():
        make_folder(folder.parent)
        folder.mkdir(exist_ok=True)
        sync(folder.parent)


def unused_name(path: Path, why: str) -> Path:
    """Where to set a file aside, so that nothing is overwritten."""
    names = (path.with_name(f"{path.name}.{why}-{number}") for number in itertools.count(1))
    return next(name for name in names if not name.exists())


def remove(path: Path) -> None:
    """A file or a whole folder, if it is there."""
    if path.is_dir():
        shutil.rmtree(path)
    path.unlink(missing_ok=True)


def sync(path: Path) -> None:
    """Flush a file's content, or a folder's entries."""
    with opened(path) as descriptor:
        os.fsync(descriptor)


@contextmanager
def opened(path: Path) -> Iterator[int]:
    """A descriptor for a file, or for a folder, which `open` refuses."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def _remove_drafts(path: Path, before_unix_s: float) -> None:
    """Killed writers leave their drafts behind."""
    for draft in path.parent.glob(f".{glob.escape(path.name)}.*.tmp"):
        with suppress(FileNotFoundError):
            if draft.stat().st_mtime < before_unix_s:
                remove(draft)
