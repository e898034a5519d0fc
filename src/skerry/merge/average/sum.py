"""Sum: adding up the contributions, first within each cell and then across cells, one piece at a time.

Every sum is a pure function of the decisions and the piece, so any member can redo a dead member's work.
"""

from collections import Counter
from collections.abc import Callable, Sequence
from functools import partial
from itertools import filterfalse

from skerry.budget.meter import Purpose
from skerry.cell.context import Context
from skerry.formats.manifest import Decision, Record
from skerry.formats.messages import Urgency
from skerry.formats.series import cell_sum_series
from skerry.merge.keeping.copies import Copies
from skerry.merge.keeping.copy import Copy
from skerry.merge.learner import Offload
from skerry.merge.pieces import routes
from skerry.merge.pieces.fetcher import PieceFetcher
from skerry.merge.pieces.piece_store import PieceStore
from skerry.net.health import Pace
from skerry.tensors.codec import Codec
from skerry.waiting import change, now, until


class Sum:
    def __init__(
        self, context: Context, piece_store: PieceStore, copies: Copies, codec: Codec, offload: Offload
    ) -> None:
        self._context, self._piece_store, self._copies = context, piece_store, copies
        self._codec, self._offload = codec, offload
        self._cell = context.topology.cell_of(context.me)
        self._prefetched: dict[Copy, None] = {}  # a set that keeps its order
        self._awaited: list[set[int]] = []
        self._begun: set[int] = set()
        self._excluded: set[int] = set()
        self.by_cell: dict[int, PieceFetcher] = {}

    def own_pieces(self) -> list[int]:
        """The pieces that this site is the first to be asked for. A slow site leaves them to its substitutes."""
        if self._context.peers.averaged:
            return []
        context, seat = self._context, self._context.topology.seat_of(self._context.me)
        columns, pieces = context.topology.columns, context.plan.merge.pieces
        failed = () if context.defers_repairs() else set(filterfalse(context.health.is_working, context.members))
        seats = [s for s, site in enumerate(context.members[:columns]) if s == seat or site in failed]
        candidates = sorted(piece for s in seats for piece in range(s, pieces, columns))
        return [piece for piece in candidates if routes.first_worker(context, piece) == context.me]

    def awaited(self) -> list[int]:
        """The members whose work this site will redo, unless they return first."""
        return sorted(set().union(*self._awaited))

    def prefetch(self, record: Record, pieces: Sequence[int]) -> None:
        """Pull our pieces of a contribution, which need not be decided yet."""
        copy = self._copies.of(record)
        self._prefetched[copy] = None
        self._begun.update(pieces)
        if not copy.keeping:
            copy.sum_fetcher.want(pieces)

    def open_cell(self, cell: int, decisions: Sequence[Decision]) -> None:
        """Given a cell's decisions, its sums have a name and can be asked for."""
        context, merge = self._context, self._context.plan.merge
        records = [decision for decision in decisions if isinstance(decision, Record)]
        self._excluded.update({*context.topology.cells[cell]} - {record.site for record in records})
        self.by_cell[cell] = PieceFetcher(
            context,
            self._piece_store,
            cell_sum_series(cell, decisions),
            purpose=Purpose.SUM,
            piece_bytes=merge.total_bytes / merge.pieces,
            route=lambda piece, owed: routes.workers(context, cell, piece, owed),
            rank=lambda *_: Urgency.FORWARDING,
            make=lambda pieces: self._add_contributions(records, pieces),
        )
        self._start(cell, self.own_pieces())

    async def look_for_damage(self) -> None:
        """Ask for what has rotted here before asking for totals, so that a last holder knows to save its bytes."""
        pieces = self.own_pieces()
        for copy in [copy for copy in self._prefetched if copy.keeping or copy.record.site == self._context.me]:
            if copy.sum_fetcher.has(pieces) and len(await self._piece_store.get(copy.sum_fetcher.series, pieces)) < len(
                pieces
            ):
                copy.sum_fetcher.want(pieces)

    async def take_over(self) -> None:
        """Start on a failed member's pieces before anybody asks, and drop them if it returns. Runs until cancelled."""
        pieces = sorted(self._begun)  # a restarted site begins on these before it hears that its peers have finished
        while True:
            pieces, before = self.own_pieces(), pieces
            if pieces != before:
                for fetcher in (*self.by_cell.values(), *(copy.sum_fetcher for copy in self._prefetched)):
                    fetcher.withdraw(set(before) - set(pieces))
                for copy in self._prefetched:
                    self.prefetch(copy.record, pieces)
                for cell in self.by_cell:
                    self._start(cell, pieces)
            await change(self._context.peers.changed)

    async def stragglers(self) -> list[int]:
        """Wait until most members have sent us our pieces, and name those that still owe more than a whole slice."""
        context, looks = self._context, self._context.backoff(0.125, growth=1.05)
        while True:
            owed = Counter(source for copy in self._prefetched for source in copy.sum_fetcher.awaited_from())
            if len(owed) <= len(context.members) / 4:
                slice_pieces = context.plan.merge.pieces / context.topology.columns
                return [member for member in context.members if owed[member] > slice_pieces]
            await looks.sleep()

    def is_behind_most(self) -> bool:
        """Whether the cell has decided, and this site's pieces are still on their way from most other members."""
        sources = set().union(*(copy.sum_fetcher.flowing_from() for copy in self._prefetched))
        return self._cell in self.by_cell and 2 * len(sources) >= len(self._context.members)

    def _start(self, cell: int, pieces: list[int]) -> None:
        """Make our own cell's sums of these pieces; of another cell's, fetch those whose home is here."""
        self._begun.update(pieces)
        at_home = [piece for piece in pieces if routes.home(self._context, piece) == self._cell]
        self.by_cell[cell].want(pieces if cell == self._cell else at_home)

    async def add_cells(self, series: str, total_weight: int, pieces: list[int]) -> None:
        sums = [self.by_cell[cell] for cell in range(len(self._context.topology.cells))]
        await self._give_time_to(self._first_workers(pieces) if self._context.repair_s else set())
        await self._add(
            series,
            sums,
            pieces,
            max(1, routes.slice_batch(self._context) // len(sums)),  # this cell's share of a batch of slices
            lambda piece, addends: self._codec.add_sums(piece, addends, total_weight),
        )

    async def _add_contributions(self, records: list[Record], pieces: list[int]) -> None:
        context, weights = self._context, [record.weight for record in records]
        await self._give_time_to(self._first_workers(pieces))
        await self._add(
            self.by_cell[self._cell].series,
            [self._copies.of(record).sum_fetcher for record in records],
            pieces,
            routes.slice_batch(context),
            lambda piece, addends: self._codec.add_parts(piece, addends, weights),
        )

    def _first_workers(self, pieces: list[int]) -> set[int]:
        """The other members whose work these are. The cell has waited already for those that it has excluded."""
        context, health = self._context, self._context.health
        sites = {context.topology.workers(self._cell, piece)[0] for piece in pieces} - {context.me}
        return {site for site in sites - (self._excluded & health.down_since.keys()) if health.pace(site) is Pace.FULL}

    async def _give_time_to(self, absent: set[int]) -> None:
        """While repairs are deferred, wait until these members have been gone for at least two grace periods."""
        if not absent:
            return
        context = self._context
        gone_at = max(context.peers.heard_at(member, context.health.down_since.get(member, now())) for member in absent)
        left_s = gone_at + max(2 * context.grace_s, context.repair_s) - now()
        self._awaited.append(absent)
        try:
            await until(lambda: not context.defers_repairs(), context.peers.changed, timeout_s=left_s)
        finally:
            self._awaited.remove(absent)

    async def _add(
        self,
        series: str,
        addends: list[PieceFetcher],
        pieces: list[int],
        size: int,
        add: Callable[[int, list[bytes]], bytes],
    ) -> None:
        for fetcher in addends:
            fetcher.want(pieces)

        def add_batch(batch: list[int], rows: list[list[bytes]]) -> dict[int, bytes]:
            return {piece: add(piece, [row[place] for row in rows]) for place, piece in enumerate(batch)}

        try:
            for first in range(0, len(pieces), size):
                batch = pieces[first : first + size]
                rows = [await fetcher.obtain(batch) for fetcher in addends]
                await self._piece_store.put(series, await self._offload(partial(add_batch, batch, rows)))
        finally:
            for fetcher in addends:
                fetcher.withdraw(pieces)
