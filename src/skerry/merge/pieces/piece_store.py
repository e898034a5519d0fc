"""The pieces that this site holds. A piece counts as held only once it is on disk.

Some pieces are written again and again. Puts take effect in the order of their calls, however often each is tried.
"""

import asyncio
import math
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from contextlib import suppress

from skerry.cell.context import Context
from skerry.formats.series import piece_key
from skerry.storage.disk import Disk
from skerry.waiting import Signal, now, until

HANGS = "a write is taking very long"
TRIAL_KEY = "room"  # of no piece


class PieceStore:
    def __init__(self, context: Context, disk: Disk) -> None:
        self._context, self._disk = context, disk
        self.held: dict[str, set[int]] = defaultdict(set)
        self.begun: dict[str, dict[int, bytes]] = defaultdict(dict)  # in memory only: see `resume`
        self.changed: dict[str, Signal] = defaultdict(Signal)
        self.recovered = Signal()
        self.grew_at = 0.0
        self.failure: str | None = None  # why the latest write failed, if it did
        self.recovered_at = -math.inf
        self._unwritten = defaultdict[str, dict[object, dict[str, bytes]]](dict)  # the entries of each series' puts

    async def open(self) -> None:
        for key in await self._disk.keys():
            series, _, piece = key.rpartition("#")
            if piece.isdecimal():  # keys have no checksum
                self.held[series].add(int(piece))

    async def put(self, series: str, pieces: Mapping[int, bytes]) -> None:
        """Waits for as long as the disk is full. An earlier put that still waits takes on the newer values."""
        retries, puts, own = self._context.disk_backoff(0.5), self._unwritten[series], object()
        entries = {piece_key(series, piece): data for piece, data in pieces.items()}
        for earlier in puts.values():
            earlier.update({key: entries[key] for key in earlier.keys() & entries.keys()})
        puts[own] = entries
        try:
            while not await self._write(entries):
                await retries.sleep()
        finally:
            del puts[own]
        self.held[series].update(pieces)
        self.grew_at = now()
        for piece in self.begun[series].keys() & pieces:
            del self.begun[series][piece]
        self.changed[series].fire()

    async def keep_whole(self, series: str, count: int, remake: Callable[[], Awaitable[Sequence[bytes]]]) -> None:
        """Write all of a series again whenever some of it is missing, for as long as `remake` has it."""
        while await until(lambda: len(self.held[series]) < count, self.changed[series]) and (pieces := await remake()):
            await self.put(series, dict(enumerate(pieces)))
            self._context.emit("mended", series=series)

    def remember(self, series: str, pieces: Sequence[bytes]) -> asyncio.Task[None]:
        """Keep a series whole from memory, until the task is cancelled."""
        return self._context.tasks.spawn(self.keep_whole(series, len(pieces), lambda: asyncio.sleep(0, pieces)))

    async def drop(self, series: str, pieces: list[int] | None = None) -> None:
        """By default, the whole series. A disk that is too full even for this keeps them until the next start."""
        self.held[series].difference_update(list(self.held[series] if pieces is None else pieces))
        self.begun.pop(series, None)
        with suppress(OSError):  # the disk also knows the pieces whose `put` was cancelled
            keys = await self._disk.keys(f"{series}#") if pieces is None else [piece_key(series, n) for n in pieces]
            kept = {piece_key(series, piece) for piece in self.held[series]}  # put meanwhile
            await self._disk.drop([key for key in keys if key not in kept])

    async def _write(self, entries: Mapping[str, bytes]) -> bool:
        try:
            await self._put(entries)
        except OSError as error:
            if self.failure != str(error):
                self._context.emit("disk_error", cause=str(error))
            if not self.failure:
                self._context.tasks.spawn(self._wait_for_room(sum(map(len, entries.values()))))
            self.failure = str(error)
            return False
        if self.failure:
            self.failure, self.recovered_at = None, now()
            self.recovered.fire()
        return True

    async def _put(self, entries: Mapping[str, bytes]) -> None:
        """Peers would wait without end for pieces that are "on their way". A paused process uses up only one timer."""
        loop = asyncio.get_running_loop()
        timer: asyncio.TimerHandle

        def look(is_late: bool) -> None:
            nonlocal timer
            if not is_late:
                timer = loop.call_later(self._context.patience_s, look, True)
            elif not self.failure:
                self.failure = HANGS
                self._context.emit("disk_error", cause=HANGS)
                self._context.tasks.spawn(self._wait_for_room(sum(map(len, entries.values()))))

        timer = loop.call_later(self._context.patience_s, look, False)
        try:
            await self._disk.put(entries)
        finally:
            timer.cancel()

    async def _wait_for_room(self, size_bytes: int) -> None:
        """Nothing is pulled while the disk fails, and the write that found that out may have been cancelled.

        Its pieces may have been replaced or dropped since, so zeros are tried in their place.
        """
        retries = self._context.disk_backoff(0.5)
        while self.failure:
            await retries.sleep()
            if self.failure and await self._write({TRIAL_KEY: bytes(size_bytes)}):
                with suppress(OSError):
                    await self._disk.drop([TRIAL_KEY])

    async def get(self, series: str, pieces: Iterable[int]) -> dict[int, bytes]:
        """Those of the pieces that are held. One that turns out to be damaged is held no longer."""
        held = self.held.get(series, set())
        wanted = [piece for piece in pieces if piece in held]
        values = await self._disk.get([piece_key(series, piece) for piece in wanted]) if wanted else []
        found = {piece: value for piece, value in zip(wanted, values, strict=True) if value is not None}
        if len(found) < len(wanted):
            held.difference_update(set(wanted) - set(found))
            self.changed[series].fire()
        return found
