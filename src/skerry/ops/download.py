"""Pulling pieces from many sites at once, onto a disk, so that a download that is cut off loses nothing."""

import asyncio
from collections import deque
from collections.abc import Callable, Sequence

from skerry.daemon.calling import Caller
from skerry.formats.messages import Pieces, Pull
from skerry.formats.series import piece_key
from skerry.net.transport import Unreachable
from skerry.storage.disk import Disk

MOST_AT_ONCE = 64
TURNS_A_SOURCE = 8  # a cut loses what is in flight, so no source is asked for its whole share at once


class Downloader:
    def __init__(self, observer: Caller, disk: Disk, on_piece: Callable[[], None]) -> None:
        self._observer = observer
        self._disk = disk
        self._on_piece = on_piece
        self._turns = asyncio.Semaphore(MOST_AT_ONCE)

    async def get(self, series: str, pieces: Sequence[int], piece_bytes: int, sources: list[int]) -> dict[int, bytes]:
        """The pieces that the disk or any source has. Sources share the cost evenly, unless some are slow."""
        stored = await self._disk.get([piece_key(series, piece) for piece in pieces])
        held = {piece: content for piece, content in zip(pieces, stored, strict=True) if content is not None}
        for _ in held:
            self._on_piece()
        missing = deque(piece for piece in pieces if piece not in held)
        fitting = self._observer.plan.merge.batch_bytes // max(1, piece_bytes)
        batch_size = max(1, min(fitting, len(missing) // max(1, TURNS_A_SOURCE * len(sources))))

        async def take_turn(source: int) -> bool:
            """Whether the source is worth asking again."""
            async with self._turns:
                batch = [missing.popleft() for _ in range(min(batch_size, len(missing)))]
                arrived = await self._pull(source, series, batch, piece_bytes) if batch else {}
                held.update(arrived)
                missing.extend(piece for piece in batch if piece not in arrived)
                return bool(arrived) or not batch

        async def drain(source: int) -> bool:
            while missing:
                if not await take_turn(source):
                    return False
            return True

        while missing and sources:
            useful = await asyncio.gather(*map(drain, sources))
            sources = [source for source, again in zip(sources, useful, strict=True) if again]
        return held

    async def _pull(self, source: int, series: str, batch: list[int], piece_bytes: int) -> dict[int, bytes]:
        try:
            request = Pull(series, batch, hold_s=0)
            answer = await self._observer.ask(source, request, Pieces, expect_bytes=piece_bytes * len(batch))
        except Unreachable:
            return {}
        await self._disk.put({piece_key(series, piece): content for piece, content in answer.pieces.items()})
        for _ in answer.pieces:
            self._on_piece()
        return answer.pieces
