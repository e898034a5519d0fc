"""The highest baton that this site has heard of, and how batons spread.

Whoever makes a baton, or finds it at the end of its turn's log, tells its column, so every cell hears of it. Where a
whole cell must act on it, each member also tells the next two. `watch` makes up for any that are lost.
"""

import asyncio
from collections.abc import Callable, Iterable

import msgspec
from blake3 import blake3

from skerry.budget.meter import Purpose
from skerry.cell.context import Context
from skerry.fleet.cells import majority, rotated
from skerry.formats.align_messages import Baton, Handover, Look, Rank, Sight
from skerry.merge.align.turns.steering import open_to
from skerry.merge.pieces.piece_store import PieceStore
from skerry.waiting import Signal, until

SERIES = "baton"  # its one piece is the baton, and the furthest hand-over that the site holds
FELLOWS_TOLD = 2


def rank_of(baton: Baton) -> Rank:
    """An end outranks all turns, since a site that has left for the seal takes no more."""
    tag = int.from_bytes(blake3(msgspec.msgpack.encode(baton)).digest(4))
    passes = baton.handover.course.passes
    is_end = baton.turn is None and baton.number
    return Rank(True, passes, passes, tag) if is_end else Rank(False, baton.number, passes, tag)


class Batons:
    def __init__(self, context: Context, store: PieceStore, first: Baton, sight: Callable[[Rank], Sight]) -> None:
        self._context, self._store, self._sight = context, store, sight
        self.current, self.rank, self.held = first, rank_of(first), Handover()
        self._trades: dict[int, asyncio.Task[object]] = {}
        self.left: set[int] = set()  # peers that take no more part
        self.were_any_stuck = False  # of those
        self.writing: set[int] = set()  # those that have passes, and wait for a trainer
        self.left_with = Handover()  # the furthest that any has taken along
        self.changed, self.warned = Signal(), Signal()

    async def open(self) -> None:
        for stored in (await self._store.get(SERIES, [0])).values():
            baton, self.held = msgspec.msgpack.decode(stored, type=tuple[Baton, Handover])
            self.current, self.rank = baton, rank_of(baton)

    async def save(self) -> None:
        await self._store.put(SERIES, {0: msgspec.msgpack.encode((self.current, self.held))})

    def can_work(self) -> bool:
        """Whether a majority of the cell is there for a turn, as far as this site knows."""
        members = self._context.members
        return sum(self._context.peers.is_up(site) for site in set(members) - self.left) >= majority(len(members))

    def announce(self, baton: Baton) -> None:
        """A baton that this site has made or helped to make."""
        self._adopt(baton)
        if self.current == baton:
            neighbours = self._context.topology.neighbours(self._context.me)
            for peer in (peer for peer in neighbours if peer not in self._context.members):
                self._context.tasks.spawn(self._tell([peer], 1))

    def look_at_fellows(self, count: int) -> None:
        context = self._context
        fellows = rotated(context.members, context.topology.seat_of(context.me))[1:]
        context.tasks.spawn(self._tell(fellows, count, lacks_ours=False))

    def answer(self, request: Look) -> Sight:
        if request.baton:
            self._adopt(request.baton)
        if request.is_warning:  # after a long outage, members may be slow to notice that they are back
            self._context.peers.probe_again()
            self.warned.fire()
        sight = self._sight(self.rank)
        return msgspec.structs.replace(sight, baton=self.current) if self.rank > request.rank else sight

    async def look(self, peer: int, *, lacks_ours: bool = False, is_warning: bool = False) -> Sight | None:
        """Afterwards both sites follow the higher of their batons."""
        request = Look(self.rank, self.current if lacks_ours else None, is_warning)
        sight = await self._context.peers.try_ask(peer, request, Sight, Purpose.UPKEEP)
        if sight:
            (self.left.add if sight.has_left else self.left.discard)(peer)
            self.were_any_stuck |= sight.was_stuck
            (self.writing.add if sight.is_writing else self.writing.discard)(peer)
        if sight and sight.left_with and sight.left_with.course.passes > self.left_with.course.passes:
            self.left_with = sight.left_with
            self.changed.fire()
        if sight and sight.baton:
            self._adopt(sight.baton)
        is_behind = sight and sight.rank < request.rank and not lacks_ours
        return await self.look(peer, lacks_ours=True) if is_behind else sight

    async def trade(self, peer: int) -> None:
        """With a peer that names another turn."""
        if peer not in self._trades or self._trades[peer].done():
            self._trades[peer] = self._context.tasks.spawn(self.look(peer))
        await asyncio.shield(self._trades[peer])

    async def until_replaced(self, baton: Baton) -> None:
        await until(lambda: self.current is not baton, self.changed)

    def _adopt(self, baton: Baton) -> None:
        if (rank := rank_of(baton)) <= self.rank:
            return
        context, self.current, self.rank = self._context, baton, rank
        self.changed.fire()
        if baton.turn is None or context.topology.cell_of(context.me) in open_to(baton):
            self.look_at_fellows(FELLOWS_TOLD)

    async def _tell(self, peers: Iterable[int], count: int, *, lacks_ours: bool = True) -> None:
        """The first so many of them that answer."""
        rank, unasked = self.rank, filter(self._context.peers.is_up, peers)

        async def tell_one() -> None:
            for peer in unasked:
                if self.rank != rank or await self.look(peer, lacks_ours=lacks_ours):
                    return

        await asyncio.gather(*(tell_one() for _ in range(count)))
