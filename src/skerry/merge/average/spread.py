"""Spread: getting every cell's decisions and the finished sum to this site.

A piece of the total is made in its home cell. In each other cell the piece's first worker pulls it from there. The
second pulls it from the first, and passes it on to the rest. That extra hop deals a seat's pieces out over the whole
cell: when a death delays one seat's sums in every cell, no member is left with all of its sending still to do. If the
second has failed, or is still busy with slices, a few other members each take a part of the cell.

None of this needs a quorum: a latecomer can get it all from any finished peer.
"""

from collections.abc import Iterable, Iterator

import msgspec

from skerry.budget.meter import Purpose
from skerry.cell.context import Context
from skerry.fleet.cells import rotated
from skerry.formats.manifest import Decision, total_weight
from skerry.formats.messages import Urgency
from skerry.formats.series import DECISION_BYTES, DECISIONS, decode_decisions, totals_series
from skerry.merge.average.decide import Decide
from skerry.merge.average.sum import Sum
from skerry.merge.pieces import routes
from skerry.merge.pieces.fetcher import PieceFetcher
from skerry.merge.pieces.piece_store import PieceStore
from skerry.net.health import Pace

SPARE_FORWARDERS = 4


class Spread:
    def __init__(self, context: Context, piece_store: PieceStore, decide: Decide, sums: Sum) -> None:
        self._context, self._piece_store, self._decide, self._sums = context, piece_store, decide, sums
        self._cell = context.topology.cell_of(context.me)
        passed_on = range(context.plan.merge.pieces) if len(context.topology.cells) > 1 else ()
        self._ranked = [self._rank_forwarders(piece) for piece in passed_on]
        self._busy: list[int] = []
        self.totals: PieceFetcher | None = None
        self.decisions = PieceFetcher(
            context,
            piece_store,
            DECISIONS,
            purpose=Purpose.DECIDE,
            piece_bytes=DECISION_BYTES * len(context.members),
            route=self._decisions_route,
            make=self._list_own_decisions,
        )

    async def decisions_of(self, cell: int) -> list[Decision]:
        (piece,) = await self.decisions.obtain([cell])
        return decode_decisions(piece)

    def open_totals(self, decisions: list[Decision]) -> PieceFetcher:
        context, merge, series = self._context, self._context.plan.merge, totals_series(decisions)
        self.totals = PieceFetcher(
            context,
            self._piece_store,
            series,
            purpose=Purpose.SPREAD,
            piece_bytes=merge.total_bytes / merge.pieces,
            route=self._route_to_total,
            rank=self._totals_rank,
            make=lambda pieces: self._sums.add_cells(series, total_weight(decisions), pieces),
        )
        if not context.is_associate:
            context.tasks.spawn(self._relieve_stragglers(self.totals))
        return self.totals

    async def _relieve_stragglers(self, totals: PieceFetcher) -> None:
        self._busy = await self._sums.stragglers()
        totals.move_from(self._busy)

    async def _list_own_decisions(self, _: list[int]) -> None:
        decisions = [await self._decide.decision(site) for site in self._context.members]
        await self._piece_store.put(DECISIONS, {self._cell: msgspec.msgpack.encode(decisions)})

    def _decisions_route(self, cell: int, owed: bool) -> Iterator[int]:
        """If the counterpart has failed, the next seat has one too, and needs no new connection."""
        context = self._context
        if context.is_associate:
            return routes.via_averaged(context, cell, routes.of_associate(context, 0))
        seat = context.topology.seat_of(context.me)
        members = [context.me] if cell == self._cell else rotated(context.topology.cells[cell], seat)
        if cell != self._cell and not owed:
            members.insert(1, rotated(context.members, seat)[1])
        return routes.via_averaged(context, cell, context.health.full_pace_first(members))

    def _route_to_total(self, piece: int, owed: bool) -> Iterable[int]:
        if self._context.is_associate:
            return routes.of_associate(self._context, piece)
        return routes.via_averaged(self._context, piece, self._totals_route(piece, owed))

    def _totals_route(self, piece: int, owed: bool) -> Iterator[int]:
        context, home = self._context, routes.home(self._context, piece)
        if not owed and (forwarders := self._forwarders(piece)) and not self._forwards(piece):
            yield forwarders[context.topology.seat_of(context.me) % len(forwarders)]
        for worker in routes.workers(context, self._cell, piece, owed):
            if worker == context.me and home != self._cell:
                yield from routes.workers(context, home, piece, owed)
            else:
                yield worker

    def _totals_rank(self, piece: int, owed: bool) -> Urgency:
        return Urgency.FORWARDING if self._forwards(piece) else Urgency.ADDING if owed else Urgency.SPREADING

    def _forwards(self, piece: int) -> bool:
        me = self._context.me
        return (
            bool(self._ranked)
            and me in self._ranked[piece]
            and me in (self._ranked[piece][0], *self._forwarders(piece))
        )

    def _rank_forwarders(self, piece: int) -> list[int]:
        """The first worker, the second, and its spares. Those differ for each of the pieces that one member passes."""
        topology = self._context.topology
        first, second, *others = topology.workers(self._cell, piece)
        return [first, second, *rotated(others, piece // topology.columns * SPARE_FORWARDERS)[:SPARE_FORWARDERS]]

    def _forwarders(self, piece: int) -> list[int]:
        """The members that pass a piece on to the rest of the cell. In a fleet of one cell, its maker does."""
        if not self._ranked:
            return []
        _, second, *spares = self._ranked[piece]
        return [second] if self._is_free(second) else list(filter(self._is_free, spares))

    def _is_free(self, member: int) -> bool:
        health = self._context.health
        return health.is_up(member) and health.pace(member) is not Pace.SLOW and member not in self._busy
