"""`events.jsonl`: a site's history over all of its lives, one JSON object a line."""

import os
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec


class EventLog:
    def __init__(self, path: Path, site: str) -> None:
        self._file = path.open("a+b", buffering=0)
        self._site = site
        self._drop_torn_line()

    def emit(self, event: str, /, **fields: object) -> None:
        """Safe in any thread: a line is appended in one write."""
        line = msgspec.json.encode({"time": time.time(), "event": event, "site": self._site, **fields})
        with suppress(OSError):  # a full disk must not stop a site from voting and serving what it holds
            self._file.write(line + b"\n")

    def close(self) -> None:
        self._file.close()

    def _drop_torn_line(self) -> None:
        """Cut off what a crash left of its last line, so that every line of the file parses."""
        size = self._file.seek(0, os.SEEK_END)
        if size and os.pread(self._file.fileno(), 1, size - 1) != b"\n":
            self._file.seek(0)
            self._file.truncate(self._file.read().rfind(b"\n") + 1)


def read_events(path: Path) -> Iterator[dict[str, Any]]:
    """Skips lines that are torn, or still being written."""
    with suppress(FileNotFoundError), path.open("rb") as lines:
        for line in lines:
            with suppress(msgspec.DecodeError):
                yield msgspec.json.decode(line, type=dict[str, Any])
