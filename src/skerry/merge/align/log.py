"""The finished rounds of the align stage, in order.

A round's totals depend on who answered in time, so they cannot be redone, only copied. Each prefix of the log is named
by its *lineage*, a chained digest of its bytes. Sites add their addends only under one lineage, so they never add
sketches of different bases. The log also says who is absent, so sites of one lineage lay out the same trees.

Rounds reach the disk in the background. A site that loses some in a crash fetches them again.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import msgspec
from blake3 import blake3

from skerry.fleet.cells import majority
from skerry.formats.messages import Total
from skerry.merge.pieces.piece_store import PieceStore
from skerry.waiting import Signal, until

SERIES = "align"
LINEAGE_BYTES = 8
ROUNDS_IN_MEMORY = 4  # besides those that are not yet on disk; peers and the trainer ask for little else

_decoder = msgspec.msgpack.Decoder(tuple[bytes, list[Total]])


@dataclass(frozen=True)
class Position:
    """Where the stage stands after some rounds."""

    lineage: bytes = b""
    absent: frozenset[int] = frozenset()
    progress: float = 0.0
    elapsed_s: float = 0.0  # on the run's clock, when the last of the rounds was added up
    was_empty: bool = False  # no site added anything to the last of them


class Log:
    def __init__(self, store: PieceStore, sites: int) -> None:
        self._store, self._sites = store, sites
        self._recent: dict[int, bytes] = {}
        self._unsaved: dict[int, bytes] = {}
        self.positions = [Position()]  # before each round, and after the last
        self.changed = Signal()

    def __len__(self) -> int:
        return len(self.positions) - 1

    @property
    def end(self) -> Position:
        return self.positions[-1]

    @property
    def is_complete(self) -> bool:
        return self.end.progress >= 1

    def has_lineage(self, round: int, lineage: bytes | None) -> bool:
        return round <= len(self) and lineage in (None, self.positions[round].lineage)

    async def open(self) -> None:
        while (entry := await self._entry(len(self))) is not None:
            lineage, totals = _decoder.decode(entry)
            if lineage != self.end.lineage:  # left over from a fork
                return
            self._advance(entry, totals)

    def append(self, totals: Sequence[Total]) -> None:
        assert all(total.lineage == self.end.lineage for total in totals)
        round = len(self)
        entry = self._recent[round] = self._unsaved[round] = msgspec.msgpack.encode((self.end.lineage, totals))
        self._recent.pop(round - ROUNDS_IN_MEMORY, None)
        self._advance(entry, totals)

    def truncate(self, rounds: int) -> None:
        del self.positions[rounds + 1 :]
        self.changed.fire()

    async def totals(self, round: int) -> list[Total] | None:
        """None if the disk has damaged them, or the round has meanwhile been taken back."""
        entry = await self._entry(round)
        if entry is None or not self.has_lineage(round + 1, _lineage_after(entry)):
            return None
        return _decoder.decode(entry)[1]

    async def keep_saving(self) -> None:
        while await until(lambda: self._unsaved, self.changed):
            saving = dict(self._unsaved)
            await self._store.put(SERIES, saving)
            self._unsaved = {round: entry for round, entry in self._unsaved.items() if saving.get(round) is not entry}

    async def _entry(self, round: int) -> bytes | None:
        return (
            self._recent.get(round) or self._unsaved.get(round) or (await self._store.get(SERIES, [round])).get(round)
        )

    def _advance(self, entry: bytes, totals: Sequence[Total]) -> None:
        absent = self.end.absent.difference(*(total.back for total in totals)).union(*(each.missing for each in totals))
        if self._sites - len(absent) < majority(self._sites):  # no round could finish without some of them
            absent = frozenset()
        progress, elapsed_s = max(each.progress for each in totals), max(each.elapsed_s for each in totals)
        was_empty = not any(total.payload for total in totals)
        self.positions.append(Position(_lineage_after(entry), absent, progress, elapsed_s, was_empty))
        self.changed.fire()


def _lineage_after(entry: bytes) -> bytes:
    return blake3(entry).digest(LINEAGE_BYTES)
