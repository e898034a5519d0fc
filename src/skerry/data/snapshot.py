"""One state of a source's files. A log may grow while it is read, and is then read up to the size that it had."""

import io
import os
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, BinaryIO

from blake3 import blake3

from skerry.errors import BadInput, raise_if_of_disk

EDGE_BYTES = 4096  # at each end of a file, by which it is known again once it has grown
LOG_GROWTH_BYTES = 16 << 10  # a file that gains more during one read, and over a hundredth, may be half-written
QUIET_S, LONGEST_WAIT_S = 1.0, 10.0
SHRUNK_QUIET_S, SHRUNK_LONGEST_WAIT_S = 10.0, 60.0

Stamp = tuple[int, int, int, int]


class Snapshot:
    def __init__(self, files: Iterable[Path]) -> None:
        with _reading():
            self.stamps = {file: _stamp(file) for file in files}
        self._edges: dict[Path, bytes] = {}

    def prepare(self) -> None:
        """Call it before the first file is read."""
        with _reading():
            self._edges = {file: self._ends_of(file) for file in self.stamps}

    def open(self, file: Path) -> BinaryIO:
        if file not in self.stamps:  # it was unpacked from one that is
            return file.open("rb")
        return io.BufferedReader(_Prefix(file.open("rb"), self.stamps[file][0]))

    def check(self, files: Iterable[Path]) -> None:
        """Raises unless these files hold what they held, or that and more."""
        for file in files:
            with _reading():
                then, now = self.stamps.get(file), _stamp(file)
                if now != then and not (then and now[0] > then[0] and self._ends_of(file) == self._edges[file]):
                    raise FileChanged(file)

    def grown(self) -> dict[Path, bool]:
        """The files that have grown, and for each whether by more than a log is likely to."""
        gains = {file: (_size(file) - stamp[0], stamp[0]) for file, stamp in self.stamps.items()}
        return {file: _is_fast(gain, size) for file, (gain, size) in gains.items() if gain > 0}

    def is_outgrown_by(self, new_files: Iterable[Path]) -> bool:
        return _is_fast(sum(map(_size, new_files)), sum(stamp[0] for stamp in self.stamps.values()))

    def _ends_of(self, file: Path) -> bytes:
        size = self.stamps[file][0]
        count = min(size, EDGE_BYTES)
        with file.open("rb") as opened:
            return blake3(b"".join(os.pread(opened.fileno(), count, start) for start in (0, size - count))).digest()


class FileChanged(Exception):
    def __init__(self, file: Path) -> None:
        self.file = file


def wait_for_writer(listing: Callable[[], Iterable[Path]], size_before: int) -> None:
    """An export that is being written looks like a log. One that was larger before is given longer to go on."""
    started = changed = time.monotonic()
    size = sum(map(_size, listing()))
    longest_s = SHRUNK_LONGEST_WAIT_S if size < size_before else LONGEST_WAIT_S
    while (now := time.monotonic()) - started < longest_s:
        if now - changed >= (SHRUNK_QUIET_S if size < size_before else QUIET_S):
            return
        time.sleep(QUIET_S / 10)
        if size != (size := sum(map(_size, listing()))):
            changed = time.monotonic()


def _is_fast(gain_bytes: int, size_bytes: int) -> bool:
    return gain_bytes > max(LOG_GROWTH_BYTES, size_bytes / 100)


def _size(file: Path) -> int:
    try:
        return file.stat().st_size
    except OSError:
        return 0


@contextmanager
def _reading() -> Iterator[None]:
    try:
        yield
    except FileNotFoundError as error:
        raise FileChanged(Path(error.filename)) from None
    except OSError as error:
        raise_if_of_disk(error, error.filename or "a data file")
        raise BadInput(
            f"{error.filename or 'A file'}: cannot be read: {error.strerror}. Mend it, or move it away."
        ) from None


def _stamp(file: Path) -> Stamp:
    """A tool can keep a file's size and its time of writing, but not its time of change."""
    status = file.stat()
    return status.st_size, status.st_mtime_ns, status.st_ctime_ns, status.st_ino


class _Prefix(io.RawIOBase):
    def __init__(self, file: io.BufferedReader, size: int) -> None:
        self._file, self._left = file, size

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        count = self._file.readinto(memoryview(buffer)[: self._left])
        self._left -= count
        return count

    def close(self) -> None:
        self._file.close()
        super().close()
