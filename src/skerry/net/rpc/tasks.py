"""Tasks that nobody awaits, and that end with their connection or transport."""

import asyncio
from collections.abc import Coroutine
from contextlib import suppress


class Tasks(set[asyncio.Task[None]]):
    """Those still running. Any error but the `expected` ones goes to the event loop's handler."""

    def __init__(self, *expected: type[Exception]) -> None:
        super().__init__()
        self._expected = expected

    def spawn(self, work: Coroutine[None, None, None]) -> asyncio.Task[None]:
        task = asyncio.create_task(work)
        self.add(task)
        task.add_done_callback(self._reap)
        return task

    def _reap(self, task: asyncio.Task[None]) -> None:
        self.discard(task)
        with suppress(asyncio.CancelledError, *self._expected):
            task.result()
