"""One contribution as this site sees it: who holds it, and whom to ask for each piece.

The three keepers of a contribution each pull a third of it from its site and the rest from each other. Every link
then carries as much as if sites sent three whole copies, but a contribution outlives its site three times sooner, and
a site on a slow link sends it only once.

A copy that is made late comes from the whole cell instead: each member has pulled its pieces to add them, and passes
them on. So the mates of a dead or wiped keeper, who already have its pieces to serve, do not also send a contribution
each to a substitute.
"""

import asyncio
from collections.abc import Iterator
from functools import partial

from skerry.budget.meter import Purpose
from skerry.cell.context import Context
from skerry.fleet.cells import KEEPERS, rotated
from skerry.formats.manifest import Record
from skerry.formats.messages import Urgency
from skerry.formats.series import copy_series
from skerry.merge.pieces.fetcher import PieceFetcher
from skerry.merge.pieces.piece_store import PieceStore
from skerry.merge.pieces.routes import eligible_keepers, first_worker, keeping_batch, slice_batch
from skerry.net.health import Pace


class Copy:
    def __init__(self, context: Context, piece_store: PieceStore, record: Record) -> None:
        self._context = context
        self.record = record
        self.relays = tuple(context.topology.keepers(record.site)[:KEEPERS])  # a substitute is too far behind to be one
        self.keepers = record.keepers or self.relays
        self.keeping: asyncio.Task[object] | None = None
        self.checked = False  # whether the pieces matched the digest
        self.announced = False  # whether the cell has been told to pull its pieces
        self.dealing = False  # whether this site, whose it is, has given up on keepers
        self.sent: list[tuple[int, Purpose, list[int]]] = []  # to whom, what for, and which pieces
        self.progress: dict[int, int] = {}  # how many pieces each keeper had, when this site last asked it
        self.lost_by: set[int] = set()
        self._bypassed: set[int] = set()  # keepers that answer, but have passed nothing on
        self._routed_for: object = None  # a keeper is asked again and again, and routing every piece is costly
        series, merge = copy_series(record.site, record.digest), context.plan.merge
        fetcher = partial(
            PieceFetcher, context, piece_store, series, piece_bytes=merge.contribution_bytes / merge.pieces
        )
        # There are two fetchers, because a holder that is short of bytes serves the sum before a keeper.
        self.sum_fetcher = fetcher(purpose=Purpose.SUM, route=self._adding_route, batch=slice_batch(context))
        self.keep_fetcher = fetcher(
            purpose=Purpose.STORE,
            route=self._keeping_route,
            rank=self._keeping_rank,
            batch=keeping_batch(context),
            beside=self.sum_fetcher,
        )

    def set_keepers(self, keepers: tuple[int, ...]) -> None:
        self.keepers = keepers
        if self._routed_for != (inputs := (keepers, self.announced, self.is_decided())):
            self._routed_for = inputs
            self.sum_fetcher.reroute()
            self.keep_fetcher.reroute()

    def is_whole(self) -> bool:
        return self.checked and self.sum_fetcher.has(range(self._context.plan.merge.pieces))

    def own_third(self) -> range:
        """The pieces that this site gets from their source and passes on, if it is one of the first three keepers."""
        me, pieces = self._context.me, self._context.plan.merge.pieces
        return range(self.relays.index(me), pieces, KEEPERS) if me in self.relays else range(0)

    def best_keepers(self) -> list[int]:
        """The two reachable keepers that are furthest along. A decision needs only those."""
        reachable = filter(self._context.peers.is_up, self.keepers)
        return sorted(reachable, key=lambda keeper: -self.progress.get(keeper, 0))[: KEEPERS - 1]

    def is_arriving(self) -> bool:
        """Whether a peer does well to wait for pieces here: we can get them from nearer their source."""
        me, site = self._context.me, self.record.site
        sources = [site] if me in self.relays else [site, *self._original_keepers()]
        return bool(self.keeping) and site != me and any(map(self.keep_fetcher.can_use, sources))

    def is_decided(self) -> bool:
        return bool(self.record.keepers)

    def comes_from_cell(self) -> bool:
        is_behind = self._context.me not in self.relays or self._context.peers.standing.late
        return self.is_decided() or (self.announced and is_behind)

    def is_orphan(self) -> bool:
        """Whether all of it is here, and those who held it first are out of reach or have lost it."""
        if any(map(self._context.peers.is_up, self.other_holders())):
            return False
        return self.sum_fetcher.is_open() and self.sum_fetcher.has(range(self._context.plan.merge.pieces))

    def other_holders(self) -> set[int]:
        """The others that held it first, and are not known to have lost it."""
        return {self.record.site, *self._original_keepers()} - {self._context.me} - self.lost_by

    def note_loss(self, peer: int) -> None:
        if self.is_decided() and peer not in self.lost_by:
            self.lost_by.add(peer)
            self.sent = [answer for answer in self.sent if answer[0] != peer]

    def only_here(self) -> set[int]:
        """The pieces of an orphan that have yet to leave. Before the decision, only keepers count."""
        pieces = set(range(self._context.plan.merge.pieces))
        for peer, purpose, sent in self.sent:
            if self._context.peers.is_up(peer) and (self.is_decided() or purpose is Purpose.STORE):
                pieces.difference_update(sent)
        return pieces

    def bypass_silent_relays(self, quiet_s: float) -> None:
        """Turn to the contribution's site, unless that is silent too. A relay cannot tell that its downlink crawls."""
        silent, site = self.keep_fetcher.silent_sources(quiet_s), self.record.site
        if silent and site not in silent and self._context.health.is_working(site):
            self._bypassed.update(silent)
            self.keep_fetcher.move_from(silent)

    def close(self) -> None:
        self.sum_fetcher.close()
        self.keep_fetcher.close()

    def _adding_route(self, piece: int, _: bool) -> Iterator[int]:
        originals, substitutes = self._original_keepers(), self._substitutes()
        holders = [self.record.site, *rotated(originals, piece), *rotated(substitutes, piece)]
        if len(substitutes) > len(originals) and piece % self._context.topology.columns % 2:
            holders.insert(0, substitutes[0])  # the decision waited for its copy, and the group's last two are busy
        holders.sort(key=lambda holder: self._context.health.pace(holder) is Pace.SLOW)
        return self._with_spares(holders, piece)

    def _keeping_route(self, piece: int, owed: bool) -> Iterator[int]:
        context, substitutes = self._context, rotated(self._substitutes(), piece)
        turn = piece + piece // context.topology.columns * self.is_decided()  # or one holder has all of a dead seat's
        first = [] if owed else [self._relay(turn)]
        if context.me in substitutes and not owed:  # or each would pull all of it from what may be its last holder
            first.insert(0, substitutes[0])
        first = [keeper for keeper in first if keeper not in self._bypassed]
        holders = [*first, self.record.site, *rotated(self._original_keepers(), piece), *substitutes]
        if (self.announced or self.is_decided()) and not owed:
            holders.insert(0 if self.comes_from_cell() else len(holders), first_worker(context, piece))
        if self.is_decided() and not owed:  # another member may have added it, and its holders be out of bytes
            holders += context.topology.workers(context.topology.cell_of(context.me), piece)[: KEEPERS + 1]
        return self._with_spares(holders, piece)

    def _keeping_rank(self, _: int, owed: bool) -> Urgency:
        return Urgency.RESTORING if self.is_decided() and not owed else Urgency.KEEPING

    def _relay(self, piece: int) -> int:
        """The keeper that gets a piece from its site. The others share a failed one's third."""
        working = list(filter(self._context.health.is_working, self._original_keepers()))
        if (usual := self.relays[piece % KEEPERS]) in working:
            return usual
        return working[piece // KEEPERS % len(working)] if working else self.record.site

    def _substitutes(self) -> list[int]:
        return [keeper for keeper in self.keepers if keeper not in self.relays]

    def _original_keepers(self) -> list[int]:
        return [keeper for keeper in self.keepers if keeper in self.relays]

    def _with_spares(self, holders: list[int], piece: int) -> Iterator[int]:
        """The route is lazy, because it is read for every piece at every change, and rarely beyond its first site."""
        me = self._context.me
        yield from (holder for holder in holders if holder != me)
        if self.is_decided():
            yield from (spare for spare in eligible_keepers(self._context, self.record) if spare != me)
        if len(self.record.keepers) == 1:  # it was dealt out
            topology = self._context.topology
            yield from (member for member in topology.workers(topology.cell_of(me), piece) if member != me)
