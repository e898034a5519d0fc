"""A disk that takes time to sync, and that can fill up, rot, be torn, or go back in time."""

import asyncio
import errno
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from random import Random

from simulator.loop import Process


class Platter:
    """What survives a crash. A value of None is one that fails its checksum."""

    def __init__(self) -> None:
        self.values: dict[str, bytes | None] = {}
        self.history: list[tuple[float, Mapping[str, bytes | None]]] = []
        self.full = False

    def write(self, time_s: float, entries: Mapping[str, bytes | None]) -> None:
        self.values.update(entries)
        self.history.append((time_s, entries))

    def as_of(self, time_s: float) -> "Platter":
        """A backup taken then."""
        backup = Platter()
        for written_s, entries in self.history:
            if written_s <= time_s:
                backup.write(written_s, entries)
        return backup

    def corrupt(self, time_s: float, share: float, random: Random) -> None:
        self.write(time_s, {key: None for key in self.values if random.random() < share})


class SimulatedDisk:
    """One process's `Disk`. A write is on the platter only once its sync has ended."""

    def __init__(
        self, platter: Platter, process: Process, sync_s: Callable[[], float], crash_point: Callable[[str], None]
    ) -> None:
        self._platter = platter
        self._process = process
        self._timeline = process.timeline
        self._sync_s = sync_s
        self._crash_point = crash_point
        self._unsynced: deque[Mapping[str, bytes]] = deque()
        self._idle_at_s = 0.0

    async def put(self, entries: Mapping[str, bytes]) -> None:
        self._idle_at_s = max(self._idle_at_s, self._timeline.now_s) + self._sync_s()
        if self._platter.full:
            await self._turn()
            raise OSError(errno.ENOSPC, "No space left on device")
        self._unsynced.append(dict(entries))
        self._timeline.at(self._idle_at_s, self._sync)
        self._crash_point("write")
        await self._turn()

    async def drop(self, keys: Sequence[str]) -> None:
        await self._turn()
        for key in keys:
            self._platter.values.pop(key, None)

    async def get(self, keys: Sequence[str]) -> list[bytes | None]:
        await self._turn()
        return [self._platter.values.get(key) for key in keys]

    async def keys(self, prefix: str = "") -> list[str]:
        await self._turn()
        return sorted(key for key in self._platter.values if key.startswith(prefix))

    def tear(self) -> None:
        """Ruin the values that were being overwritten, old and new alike."""
        if self._unsynced:
            self._platter.write(self._timeline.now_s, dict.fromkeys(self._unsynced[0]))

    def _sync(self) -> None:
        if self._process.alive:
            self._platter.write(self._timeline.now_s, self._unsynced.popleft())
            self._crash_point("sync")

    def _turn(self) -> asyncio.Future[None]:
        return self._process.sleep_until(max(self._idle_at_s, self._timeline.now_s) + 1e-6)
