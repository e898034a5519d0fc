"""The pieces that this site holds. A piece counts as held only once it is on disk."""

from collections import defaultdict
from collections.abc import Iterable, Mapping

from skerry.cell.context import Context
from skerry.formats.series import piece_key
from skerry.storage.disk import Disk
from skerry.waiting import Signal


class PieceStore:
    def __init__(self, context: Context, disk: Disk) -> None:
        self._context, self._disk = context, disk
        self.held: dict[str, set[int]] = defaultdict(set)
        self.begun: dict[str, dict[int, bytes]] = defaultdict(dict)  # in memory only: see `resume`
        self.changed: dict[str, Signal] = defaultdict(Signal)
        self.recovered = Signal()
        self.failure: str | None = None  # why the latest write failed, if it did

    async def open(self) -> None:
        for key in await self._disk.keys():
            series, _, piece = key.rpartition("#")
            if piece.isdecimal():  # keys have no checksum
                self.held[series].add(int(piece))

    async def put(self, series: str, pieces: Mapping[int, bytes]) -> None:
        """Waits for as long as the disk is full."""
        retries = self._context.backoff(0.5, growth=1.5)
        while not await self._write({piece_key(series, piece): data for piece, data in pieces.items()}):
            await retries.sleep()
        self.held[series].update(pieces)
        for piece in self.begun[series].keys() & pieces:
            del self.begun[series][piece]
        self.changed[series].fire()

    async def _write(self, entries: Mapping[str, bytes]) -> bool:
        try:
            await self._disk.put(entries)
        except OSError as error:
            if self.failure != str(error):
                self._context.emit("disk_error", cause=str(error))
            if not self.failure:
                self._context.tasks.spawn(self._wait_for_room(entries))
            self.failure = str(error)
            return False
        if self.failure:
            self.failure = None
            self.recovered.fire()
        return True

    async def _wait_for_room(self, entries: Mapping[str, bytes]) -> None:
        """Nothing is pulled while the disk fails, and the write that found that out may have been cancelled."""
        retries = self._context.backoff(0.5, growth=1.5)
        while self.failure:
            await retries.sleep()
            await self._write(entries)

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
