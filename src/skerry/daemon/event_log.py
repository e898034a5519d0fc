"""`events.jsonl`: a site's history over all restarts, one JSON object a line."""

import os
import threading
import time
from collections import deque
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec

_MOST_UNWRITTEN_LINES = 10_000


class EventLog:
    """A crash or a full disk can tear the last line. It is cut off before the next is written.

    Lines for which there is no room wait in memory, and go out with the next one that fits.
    """

    def __init__(self, path: Path, site: str) -> None:
        self._file = path.open("a+b", buffering=0)
        self._site = site
        self._writing = threading.Lock()
        self._may_be_torn = True
        self._unwritten: deque[bytes] = deque(maxlen=_MOST_UNWRITTEN_LINES)

    def emit(self, event: str, /, **fields: object) -> None:
        """Safe in any thread."""
        line = msgspec.json.encode({"time": time.time(), "event": event, "site": self._site, **fields}) + b"\n"
        with self._writing:
            self._unwritten.append(line)
            self._flush()

    def close(self) -> None:
        with self._writing:
            self._flush()
            self._file.close()

    def _flush(self) -> None:
        with suppress(OSError):  # a full disk must not stop a site from voting and serving
            while self._unwritten:
                if self._may_be_torn:
                    self._drop_torn_line()
                self._may_be_torn = self._file.write(self._unwritten[0]) < len(self._unwritten[0])
                if self._may_be_torn:
                    return
                self._unwritten.popleft()

    def _drop_torn_line(self) -> None:
        size = self._file.seek(0, os.SEEK_END)
        if size and os.pread(self._file.fileno(), 1, size - 1) != b"\n":
            self._file.seek(0)
            self._file.truncate(self._file.read().rfind(b"\n") + 1)


def read_events(path: Path) -> Iterator[dict[str, Any]]:
    with suppress(FileNotFoundError), path.open("rb") as lines:
        yield from parse_events(lines)


def parse_events(lines: Iterable[bytes]) -> Iterator[dict[str, Any]]:
    """Skips lines that are torn, damaged, or still being written."""
    for line in lines:
        with suppress(msgspec.DecodeError, UnicodeDecodeError):
            if {"time", "event"} <= (event := msgspec.json.decode(line, type=dict[str, Any])).keys():
                yield event
