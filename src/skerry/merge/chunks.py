"""The lists of chunks that this site holds, and getting a list from those that hold it. See `formats.chunks`.

A list travels down the columns of the fleet: each cell that wants it pulls from others, which pass chunks on as they
arrive. Half of the chunks take one binary tree, and half another, whose inner nodes are the leaves of the first. So a
site sends the list once, however many want it. A site whose source is dead or slow turns to its own cell, whose uplinks
are idle. A chunk that the site holds in another list is not pulled at all.
"""

import asyncio
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial

from skerry.budget.meter import Purpose
from skerry.cell.context import Context
from skerry.fleet.cells import rotated
from skerry.formats.chunks import CHUNKS_PREFIX, chunks_series, entries_in, entry_of, index_of, name_of, size_of
from skerry.formats.messages import Pieces, Pull, Urgency
from skerry.merge.keeping.sender import billed_bytes
from skerry.merge.learner import Offload
from skerry.merge.pieces import routes
from skerry.merge.pieces.fetcher import PieceFetcher
from skerry.merge.pieces.piece_store import PieceStore
from skerry.merge.pieces.resume import shorten
from skerry.waiting import Signal, now, race, until

HELPERS = 8  # members that share the work of a source that has failed
FEWEST_BATCHES = 32  # a cell passes a batch on only once it has all of it
ROUND_TRIPS_A_BATCH = 2
SHORT_CHAIN = 6  # cells, for which two trees would be no quicker
LAGGING = 2.0  # times the planned time


def purpose_of(request: Pull) -> Purpose:
    return Purpose.HANDOVER if request.urgency is Urgency.ADDING else Purpose.SEAL


@dataclass
class _Download:
    upstreams: list[list[int]]  # that pieces take in turn: each leads from the site before this one back to a holder
    helpers: list[int]
    others: Callable[[], Iterable[int]]
    fetcher: PieceFetcher = field(init=False)
    batch: int = 1
    is_lagging: bool = False

    def upstream(self, piece: int) -> list[int]:
        return self.upstreams[piece % len(self.upstreams)]

    def route(self, piece: int, _: bool) -> Iterator[int]:
        helpers = rotated(self.helpers, piece // self.batch)
        yield from helpers[:1] if self.is_lagging else ()
        yield from (*self.upstream(piece)[:1], *helpers, *self.upstream(piece)[1:])
        yield from self.others()

    def is_coming(self, piece: int) -> bool:
        """Only from upstream, so that sites never wait for each other in a circle."""
        return next(filter(self.fetcher.can_use, self.route(piece, False)), None) in self.upstream(piece)


class Chunks:
    def __init__(self, context: Context, store: PieceStore, offload: Offload) -> None:
        self._context, self._store, self._offload = context, store, offload
        self._indexes: dict[str, list[bytes]] = {}
        self._downloads: dict[str, _Download] = {}
        self._kept: set[str] = set()
        self._remembered: dict[str, asyncio.Task[None]] = {}
        self._changed = Signal()
        self.last_served_at = float("-inf")

    async def open(self) -> None:
        """Call once the piece store is open."""
        for series in self._all_series():
            for index in (await self._store.get(series, [0])).values():
                self._indexes[series] = entries_in(index)

    async def put(self, chunks: Sequence[bytes]) -> bytes:
        """Returns the list's name, once it is on disk."""
        index = await self._offload(partial(index_of, chunks))
        series = chunks_series(name := name_of(index))
        await self._store.put(series, dict(enumerate([index, *chunks])))
        self._indexes[series] = entries_in(index)
        return name

    def remember(self, name: bytes, chunks: Sequence[bytes]) -> None:
        """Keep one list whole from memory, in place of the last, since every disk that has a model may rot at once."""
        self._forget(list(self._remembered))
        series = chunks_series(name)
        self._remembered[series] = self._store.remember(series, [b"".join(self._indexes[series]), *chunks])

    def holds(self, name: bytes) -> bool:
        return self.missing(name) == 0

    def missing(self, name: bytes) -> int | None:
        """How many chunks the site lacks. None until it has the index."""
        series = chunks_series(name)
        entries = self._indexes.get(series)
        return None if entries is None else len(entries) + 1 - len(self._store.held[series])

    async def read(self, name: bytes) -> list[bytes] | None:
        """None unless the whole list is here, and sound."""
        series = chunks_series(name)
        pieces = await self._store.get(series, range(len(self._store.held[series]))) if self.holds(name) else {}
        return list(pieces.values())[1:] if self.holds(name) and pieces else None

    async def obtain(
        self,
        name: bytes,
        purpose: Purpose,
        holders: Sequence[int],
        takers: Sequence[int] | None = None,
        also: Callable[[], Iterable[int]] = tuple,
        maker: int | None = None,
        spared: Collection[int] = (),
    ) -> list[bytes]:
        """Waits for as long as it takes. `holders` are the cells that made the list, and `takers` those that want it
        now, by default all. `also` gives more sites to try. It needs no quorum.

        Members of the holders may lack a few chunks too. Those come from the `maker`, down two trees of its cell,
        in which the `spared` members pass nothing on.
        """
        series = chunks_series(name)
        while (chunks := await self.read(name)) is None:
            download = self._downloads[series] = self._sources(holders, takers, also, maker, spared)
            try:
                await self._download(name, purpose, download)
            finally:
                download.fetcher.close()
                if self._downloads.get(series) is download:
                    del self._downloads[series]
        if purpose is Purpose.SEAL:
            self.remember(name, chunks)
        return chunks

    def blockers(self, name: bytes) -> list[int] | None:
        """The unreachable sources of a list that nobody else supplies. None unless its download is stuck."""
        download = self._downloads.get(chunks_series(name))
        return download.fetcher.blockers() if download else None

    def keep(self, name: bytes) -> None:
        """Until the daemon ends, `drop_all_but` spares this list."""
        self._kept.add(chunks_series(name))

    async def drop_all_but(self, names: Collection[bytes]) -> None:
        for series in self._all_series():
            if series not in {*self._kept, *self._downloads, *map(chunks_series, names)}:
                self._indexes.pop(series, None)
                self._forget({series} & self._remembered.keys())
                await self._store.drop(series)

    async def answer(self, request: Pull) -> Pieces:
        """To a pull of a series that begins with `CHUNKS_PREFIX`."""
        context, series, wanted = self._context, request.series, request.pieces

        def has_all() -> bool:
            return self._store.held.get(series, set()).issuperset(wanted)

        def is_coming() -> bool:
            download = None if self._store.failure else self._downloads.get(series)  # a full disk takes nothing in
            return download is not None and all(map(download.is_coming, wanted[:1]))

        if not has_all() and series not in self._indexes:  # the asker may have heard of the list a moment before us
            hold_s = min(request.hold_s, context.patience_s / 4)
            await until(lambda: series in self._downloads, self._changed, timeout_s=hold_s)
        if is_coming():
            await until(has_all, self._store.changed[series], timeout_s=request.hold_s)
        pieces = shorten(await self._store.get(series, wanted), request.begun)
        cost_bytes = int(billed_bytes(context.plan, sum(map(len, pieces.values()))))
        is_stalled = context.account.would_stall(cost_bytes, context.patience_s)
        if is_stalled or not context.account.affords(cost_bytes, purpose_of(request), bulk=True):
            return Pieces({}, False, context.peers.standing)
        if pieces:
            self.last_served_at = now()
        return Pieces(pieces, is_coming(), context.peers.standing)

    def _forget(self, remembered: Iterable[str]) -> None:
        for series in remembered:
            self._remembered.pop(series).cancel()

    def _all_series(self) -> list[str]:
        return [series for series, held in self._store.held.items() if held and series.startswith(CHUNKS_PREFIX)]

    def _sources(
        self, holders: Sequence[int], takers: Sequence[int] | None, also: Callable[[], Iterable[int]],
        maker: int | None, spared: Collection[int],
    ) -> _Download:  # fmt: skip
        context, cells = self._context, self._context.topology.cells
        own, seat = context.topology.cell_of(context.me), context.topology.seat_of(context.me)
        if context.is_associate:
            return _Download([[]], rotated(context.members, seat), lambda: (*also(), *routes.of_associate(context, 0)))
        chain = [*holders, *(cell for cell in takers or range(len(cells)) if cell not in holders)]
        place = chain.index(own) if own in chain else len(chain)
        paths = [chain[place % len(holders) : place : len(holders)][::-1] if holders else []]
        if len(holders) == 1 and place > 1 and len(chain) > SHORT_CHAIN:  # the second cell has the first copy
            paths = [[*path, chain[0]] for path in _ancestors(own, chain[1], chain[2:])]
        upstreams = [[cells[cell][seat] for cell in path if seat < len(cells[cell])] for path in paths]
        if maker is not None and own in (*holders, context.topology.cell_of(maker)):
            members = context.topology.members(maker)
            mate, others = members[seat % len(members)], rotated(members, members.index(maker))[1:]
            paths = _ancestors(mate, maker, [site for site in others if site not in spared])
            upstreams = [[site for site in (mate, *path) if site != context.me] for path in paths]
        fellows = rotated(context.members, seat)[1:]
        column = [site for site in context.topology.neighbours(context.me) if site not in context.members]
        makers = [site for cell in holders[:1] if cell != own for site in rotated(cells[cell], seat)[:HELPERS]]
        rest = *fellows[HELPERS:], *column, *makers
        return _Download(upstreams, fellows[:HELPERS], lambda: (*also(), *rest))

    async def _download(self, name: bytes, purpose: Purpose, download: _Download) -> None:
        """Whatever does not match its digest is thrown away."""
        context, store, series = self._context, self._store, chunks_series(name)
        urgency = Urgency.ADDING if purpose is Purpose.HANDOVER else Urgency.SPREADING
        fetcher = partial(
            PieceFetcher, context, store, series, purpose=purpose, route=download.route, rank=lambda *_: urgency
        )
        download.fetcher = fetcher(piece_bytes=1)
        self._changed.fire()
        (index,) = await download.fetcher.obtain([0])
        if name_of(index) != name:
            return await store.drop(series)
        entries = self._indexes[series] = entries_in(index)
        await self._copy_known(series)
        site, size_bytes = context.plan.site(context.me), max(1, sum(map(size_of, entries)))
        least_bytes = ROUND_TRIPS_A_BATCH * context.plan.link.round_trip_s * site.down_bytes_s
        batch_bytes = min(context.plan.merge.batch_bytes, max(size_bytes / FEWEST_BATCHES, least_bytes))
        download.batch = max(1, round(len(entries) * batch_bytes / size_bytes))
        download.fetcher.close()
        download.fetcher = fetcher(piece_bytes=size_bytes / max(1, len(entries)), batch=download.batch)
        pieces, batch_bytes = range(1, len(entries) + 1), download.batch * size_bytes / max(1, len(entries))
        batch_s = len(download.upstreams) * batch_bytes / site.down_bytes_s  # in two trees, a source serves two sites
        await race(download.fetcher.obtain(pieces), self._watch_pace(name, download, batch_s))
        chunks = await store.get(series, pieces)
        wrong = await self._offload(lambda: [key for key, each in chunks.items() if entry_of(each) != entries[key - 1]])
        if wrong:
            await store.drop(series, wrong)
        else:
            context.emit("chunks_fetched", bytes=size_bytes, has_lagged=download.is_lagging)

    async def _copy_known(self, series: str) -> None:
        wanted = self._indexes[series]
        for other, entries in list(self._indexes.items()):
            same = {n for n, (a, b) in enumerate(zip(wanted, entries, strict=False), 1) if a == b}
            if pieces := await self._store.get(other, sorted(same - self._store.held[series])):
                await self._store.put(series, pieces)

    async def _watch_pace(self, name: bytes, download: _Download, batch_s: float) -> None:
        """Runs until cancelled. Each cell upstream delays the first batch by one batch and a round trip."""
        hop_s = batch_s + self._context.plan.link.round_trip_s
        await asyncio.sleep((1 + max(map(len, download.upstreams))) * hop_s)
        while not download.is_lagging:
            before = self.missing(name) or 0
            await asyncio.sleep(LAGGING * 3 * batch_s)
            download.is_lagging = before - (self.missing(name) or 0) < 3 * download.batch
        download.fetcher.reroute()
        await asyncio.Future()


def _ancestors(node: int, root: int, others: Sequence[int]) -> list[list[int]]:
    """In each of two binary trees of the others under the root, the nearest first. Any other node is a leaf of both."""
    paths = []
    for heap in [root, *others], [root, *reversed(others)]:
        place = heap.index(node) if node in heap else len(heap) + node % len(heap)
        paths.append([heap[place >> level] for level in range(1, place.bit_length() + 1)])
    return paths
