"""Getting the pieces of one series from whoever has them. Every transfer of the merge goes through a fetcher.

Each piece has a route: the sites to try, in order. The first that is up and has not lately turned us down is asked,
and may hold the request while it gets the piece itself. Where the route reaches this site, it makes the piece. Pieces
are pure functions of their names, so sites need not agree on who is dead, and making one twice is harmless. It does
cost bytes, so a site gives up making a piece as soon as somebody earlier on the route is back.

A piece is *owed* once a peer waits for it here. The route of an owed piece leads only to sites that rank before this
one in a fixed order, so sites never wait for each other in a circle.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Container, Coroutine, Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass

from msgspec.structs import replace

from skerry.budget.meter import COMMIT_PURPOSES, Purpose
from skerry.cell.context import Context
from skerry.formats.messages import Pieces, Pull, Urgency
from skerry.merge.pieces import resume
from skerry.merge.pieces.piece_store import PieceStore
from skerry.net.packets import Packets, is_long
from skerry.net.transport import Interrupted, Unreachable
from skerry.waiting import Background, Backoff, Signal, change, now, until

Route = Callable[[int, bool], Iterable[int]]  # takes a piece, and whether it is owed
Rank = Callable[[int, bool], Urgency]  # takes the same
Make = Callable[[list[int]], Coroutine[None, None, None]]  # puts the pieces in the piece store

PULLS_PER_SOURCE = 2  # one flowing, and one that hides the round trip. A long link's pace takes one more
LONG_HOLD_PATIENCES = 4
TROUBLED_BATCH_SHARE = 0.125


@dataclass
class _Transfer:
    source: int  # this site itself, for pieces that it is making
    urgency: Urgency
    pieces: list[int]
    task: asyncio.Task[object]
    hold_s: float


class PieceFetcher:
    def __init__(
        self,
        context: Context,
        piece_store: PieceStore,
        series: str,
        *,
        purpose: Purpose,
        piece_bytes: float,
        route: Route,
        rank: Rank = lambda *_: Urgency.ADDING,
        make: Make | None = None,
        batch: int | None = None,
        beside: "PieceFetcher | None" = None,
    ) -> None:
        """`beside` fetches the same series. A piece that is only being restored is left to it while it pulls that."""
        self._context, self._piece_store, self._route, self._rank, self._make = context, piece_store, route, rank, make
        self._piece_bytes, self._batch = piece_bytes, batch or context.plan.merge.batch_bytes / piece_bytes
        self._held = piece_store.held[series]
        self._wanted: dict[int, bool] = {}  # whether each is owed
        self._routed: dict[int, tuple[int | None, Urgency]] = {}  # each piece's source, until something changes
        self._transfers: list[_Transfer] = []
        self._stuck: list[int] = []  # pieces that had no source at the last look
        self._refused_until: dict[int, float] = {}
        stalled_s = context.stalled_s
        self._refusals: dict[int, Backoff] = defaultdict(lambda: context.backoff(0.5, stalled_s=stalled_s))
        self._recovered_at = context.peers.recovered_at
        self._holds: dict[int, Backoff] = defaultdict(lambda: context.backoff(0.5, 1.3, stalled_s))
        self._idle: set[int] = set()  # sources that have turned us down, or had nothing yet: one pull is enough
        self._pulls = PULLS_PER_SOURCE + is_long(
            context.plan.site(context.me).down_bytes_s, context.plan.link.round_trip_s
        )
        self._running = False
        self._moved_at = 0.0  # when a piece last arrived, or was first wanted
        self._changed, self._beside = Signal(), beside
        self._tasks = Background(context.tasks)
        self.series, self.purpose = series, purpose

    def want(self, pieces: Iterable[int], *, owed: bool = False) -> None:
        for piece in pieces:
            if piece not in self._held and self._wanted.get(piece) not in (True, owed):
                self._wanted[piece] = owed
                self._routed.pop(piece, None)
                self._changed.fire()
        if self._wanted and not self._running:
            self._running, self._moved_at = True, now()
            self._tasks.spawn(self._run())

    async def obtain(self, pieces: Sequence[int]) -> list[bytes]:
        def has_or_was_withdrawn() -> bool:
            missing = set(pieces) - self._held
            return not missing or not missing <= self._wanted.keys()

        while len(found := await self._piece_store.get(self.series, pieces if self.has(pieces) else ())) < len(pieces):
            self.want(pieces)
            await until(has_or_was_withdrawn, self._piece_store.changed[self.series], self._changed)
        return [found[piece] for piece in pieces]

    def has(self, pieces: Iterable[int]) -> bool:
        return self._held.issuperset(pieces)

    def withdraw(self, pieces: Iterable[int]) -> None:
        """Ask for these no more, unless a peer waits for them."""
        for piece in pieces:
            if not self._wanted.get(piece, True):
                del self._wanted[piece]
        self.reroute()

    def abandon(self) -> None:
        self._wanted.clear()
        for transfer in self._transfers:
            transfer.task.cancel()
        self.reroute()

    def reroute(self) -> None:
        self._routed.clear()
        self._changed.fire()

    def close(self) -> None:
        self._wanted.clear()
        self._tasks.stop()

    def is_open(self) -> bool:
        return not self._tasks.stopped

    def can_use(self, source: int) -> bool:
        return self._context.peers.is_up(source) and self._refused_until.get(source, 0) <= now()

    def awaited_from(self) -> list[int | None]:
        """The source of each piece that is still missing."""
        return [self._placed(piece)[0] for piece in self._wanted if piece not in self._held]

    def flowing_from(self) -> set[int]:
        """The peers that are being pulled from, and have not turned us down or kept us waiting."""
        return {transfer.source for transfer in self._transfers} - self._idle - {self._context.me}

    def move_from(self, sources: Container[int]) -> None:
        """Call this when routes have changed so as to spare these sites."""
        for transfer in self._transfers:
            if transfer.source in sources and self._source(transfer.pieces[0]) != transfer.source:
                transfer.task.cancel()
        self.reroute()

    def turn_to_averaged(self) -> None:
        """Why wait to learn whether a quiet source is dead, if a peer has everything?"""
        averaged = self._context.peers.averaged
        for transfer in self._transfers if any(map(self.can_use, averaged)) else ():
            if transfer.source not in (self._context.me, *averaged):
                self._pass_over(transfer.source)
                transfer.task.cancel()

    async def glean(self, sources: Iterable[int]) -> None:
        """Take what these sites happen to hold, on the route or not. They neither wait for a piece nor make it."""
        for source in sources:
            with suppress(Unreachable):
                for batch in self._batches([piece for piece in self._wanted if piece not in self._held]):
                    if found := (await self._ask(source, Urgency.SPREADING, batch, 0)).pieces:
                        await self._piece_store.put(self.series, found)
        self.reroute()

    def expects(self, piece: int) -> bool:
        return piece in self._held or (piece in self._wanted and self._source(piece) is not None)

    def blockers(self) -> list[int] | None:
        """The unreachable sites on the routes of pieces that nobody else can supply. None if there is no such piece."""
        stuck = [piece for piece in self._stuck if piece in self._wanted and not self.expects(piece)]
        routes = (site for piece in stuck for site in self._route(piece, self._wanted[piece]))
        return [site for site in dict.fromkeys(routes) if not self._context.peers.is_up(site)] if stuck else None

    def silent_sources(self, quiet_s: float) -> list[int]:
        """The peers that have been asked for pieces, if none has arrived for so long."""
        if now() - self._moved_at < quiet_s:
            return []
        return sorted({transfer.source for transfer in self._transfers} - {self._context.me})

    def _source(self, piece: int) -> int | None:
        return next(filter(self.can_use, self._route(piece, self._wanted.get(piece, False))), None)

    def _placed(self, piece: int) -> tuple[int | None, Urgency]:
        if piece not in self._routed:
            self._routed[piece] = self._source(piece), self._rank(piece, self._wanted[piece])
        return self._routed[piece]

    async def _run(self) -> None:
        needs_quorum = self.purpose in (Purpose.STORE, Purpose.SUM)  # the result may be fetched after the cell has gone
        await self._context.account.first_tranche(None if needs_quorum else self._context.patience_s)
        peers, inputs = self._context.peers, None
        while True:
            for piece in self._held.intersection(self._wanted):
                del self._wanted[piece]
            expiry = min((moment for moment in self._refused_until.values() if moment > now()), default=None)
            if inputs != (inputs := (peers.changed.times_fired, expiry)):
                self._routed.clear()
            self._dispatch()
            if not self._wanted:
                break
            beside = [self._beside._changed] if self._beside and self._beside._transfers else []
            await change(self._changed, *beside, peers.changed, self._piece_store.recovered, deadline=expiry)
        self._running = False

    def _dispatch(self) -> None:
        context = self._context
        if self._recovered_at != context.peers.recovered_at:
            self._recovered_at = context.peers.recovered_at
            self._start_afresh()
        for transfer in filter(self._is_misplaced, self._transfers):
            transfer.task.cancel()
        if self._piece_store.failure:  # what arrived now could not be kept
            return
        if self.purpose is Purpose.STORE and context.account.ledger.bulk_room <= 0:  # acknowledgements cost bytes too
            return
        under_way = {piece for transfer in self._transfers for piece in transfer.pieces}
        if self._beside:
            shared = self._beside._flowing() & self._wanted.keys()
            under_way.update(piece for piece in shared if self._rank(piece, self._wanted[piece]) is Urgency.RESTORING)
        queues: dict[tuple[int | None, Urgency], list[int]] = defaultdict(list)
        for piece in self._wanted:
            if piece not in under_way:
                queues[self._routed.get(piece) or self._placed(piece)].append(piece)
        self._stuck = []
        for (source, urgency), queue in queues.items():
            if source is None:
                self._stuck += queue
            elif source == context.me:
                assert self._make
                self._launch(source, urgency, queue, self._make(queue))
            else:
                busy = sum(transfer.source == source and transfer.urgency <= urgency for transfer in self._transfers)
                free = (1 if source in self._idle else self._pulls) - busy
                for _, batch in zip(range(free), self._batches(queue), strict=False):
                    hold_s = round(self._holds[source].delay_s(), 3)
                    self._launch(source, urgency, batch, self._pull(source, urgency, batch, hold_s), hold_s)

    def _flowing(self) -> set[int]:
        """The pieces being pulled, except from a source that has kept us waiting: another route may be quicker."""
        sources = self.flowing_from()
        return {piece for transfer in self._transfers if transfer.source in sources for piece in transfer.pieces}

    def _start_afresh(self) -> None:
        """Refusals and holds that grew long during an outage must not outlast it."""
        self._refused_until.clear()
        self._refusals.clear()
        self._holds.clear()
        for transfer in self._transfers:
            if transfer.hold_s > LONG_HOLD_PATIENCES * self._context.patience_s:
                transfer.task.cancel()

    def _is_misplaced(self, transfer: _Transfer) -> bool:
        """Whether the pieces are better had from elsewhere by now."""
        if transfer.source == self._context.me:
            missing = (piece for piece in transfer.pieces if piece not in self._held)
            return any(piece not in self._wanted or self._source(piece) != transfer.source for piece in missing)
        health = self._context.health
        if health.is_working(transfer.source) or (other := self._source(transfer.pieces[0])) in (transfer.source, None):
            return False
        # A slow source may be the last holder, and it pays again for whatever is under way when a pull is cancelled.
        return not (health.is_up(transfer.source) and other in self._idle and other in self._refused_until)

    def _batches(self, pieces: list[int]) -> Iterator[list[int]]:
        """Batches shrink after a restart and while many are absent, since a crash loses every unfinished batch."""
        context = self._context
        share = TROUBLED_BATCH_SHARE if context.health.has_many_absent() or context.peers.standing.late else 1
        size = max(1, int(share * self._batch))
        return (pieces[first : first + size] for first in range(0, len(pieces), size))

    def _launch(
        self, source: int, urgency: Urgency, pieces: list[int], work: Coroutine[None, None, None], hold_s: float = 0
    ) -> None:
        def ended(_: object) -> None:
            self._transfers.remove(transfer)
            self._changed.fire()

        transfer = _Transfer(source, urgency, pieces, self._tasks.spawn(work), hold_s)
        transfer.task.add_done_callback(ended)
        self._transfers.append(transfer)

    async def _pull(self, source: int, urgency: Urgency, pieces: list[int], hold_s: float) -> None:
        peers = self._context.peers
        try:
            answer = await self._ask(source, urgency, pieces, hold_s)
        except Interrupted:
            return
        except Unreachable:
            self._holds[source].reset()
            self._pass_over(source)  # even once it answers probes again: it may be only large answers that fail
            return
        peers.note(source, answer.standing)
        if answer.pieces:
            self._moved_at = now()
            self._idle.discard(source)
            self._holds[source].reset()
            self._refusals[source].reset()
            await self._piece_store.put(self.series, answer.pieces)
        elif not answer.coming or (self.purpose in COMMIT_PURPOSES and any(map(self.can_use, peers.averaged))):
            self._pass_over(source)  # why wait, if a peer has everything?
        else:
            self._idle.add(source)

    async def _ask(self, source: int, urgency: Urgency, pieces: list[int], hold_s: float) -> Pieces:
        """Keeps what has arrived if the call fails or is cancelled, and leaves it out of the next."""
        begun, arrived = self._piece_store.begun[self.series], bytearray()
        known = {piece: begun[piece] for piece in pieces if piece in begun}
        described = {piece: resume.describe(data) for piece, data in known.items()}
        request = Pull(self.series, pieces, hold_s, self.purpose is Purpose.STORE, urgency, described)
        expect_bytes = max(0, int(len(pieces) * self._piece_bytes) - sum(map(len, known.values())))
        if not self._count_received(expect_bytes):
            raise Unreachable("this site's bill has no room for them")
        try:
            answer = await self._context.peers.ask(
                source, request, Pieces, self.purpose, hold_s=hold_s, expect_bytes=expect_bytes, arrived=arrived
            )
        except (Unreachable, asyncio.CancelledError):
            self._count_received(min(0, len(arrived) - expect_bytes))
            if cut := resume.read_cut(bytes(arrived)):
                begun.update(resume.complete(cut, known))
                self._refusals[source].reset()
            raise
        self._count_received(min(0, len(answer.pieces) * self._piece_bytes - expect_bytes))
        return replace(answer, pieces=resume.complete(answer.pieces, known))

    def _count_received(self, payload_bytes: float) -> bool:
        header_share = Packets(self._context.plan.link.packet_overhead_bytes).header_share
        return self._context.account.receive(round(payload_bytes * (1 + header_share)), self.purpose)

    def _pass_over(self, source: int) -> None:
        self._idle.add(source)
        self._routed.clear()
        if self._refused_until.get(source, 0) <= now():
            self._refused_until[source] = now() + self._refusals[source].delay_s()
