"""A read error says nothing about a file, so it is waited out before a site goes on without that file."""

import asyncio
import time
from collections.abc import Callable, Iterator
from typing import TypeVar

READ_PATIENCE_S = 300.0  # after which a read error is taken for a bad sector, and costs what a damaged file does
FIRST_PAUSE_S, LONGEST_PAUSE_S = 0.1, 5.0
_ABSENT = FileNotFoundError, NotADirectoryError

T = TypeVar("T")


def pauses() -> Iterator[float]:
    """Between tries of a read, for as long as its error may yet pass."""
    gives_up_at_s, pause_s = time.monotonic() + READ_PATIENCE_S, FIRST_PAUSE_S
    while time.monotonic() < gives_up_at_s:
        yield pause_s
        pause_s = min(2 * pause_s, LONGEST_PAUSE_S)


def patiently(read: Callable[[], T]) -> T:
    """Raises a read error only once it has lasted."""
    for pause_s in pauses():
        try:
            return read()
        except _ABSENT:
            raise
        except OSError:
            time.sleep(pause_s)
    return read()


async def patiently_in_thread(read: Callable[[], T]) -> T:
    """Likewise, but it holds no thread while it waits, and can be cancelled."""
    for pause_s in pauses():
        try:
            return await asyncio.to_thread(read)
        except _ABSENT:
            raise
        except OSError:
            await asyncio.sleep(pause_s)
    return await asyncio.to_thread(read)
