"""What each of the site's views is made of, and finding the newest view of a part whose states are out of reach.

A view has followed some state. That state's steps and members go with every update, so whatever goes on from a view
claims no more than is in it.
"""

import asyncio
from collections.abc import Collection, Sequence
from contextlib import suppress

import msgspec

from skerry.cell.context import Context
from skerry.fleet.cells import majority
from skerry.formats.visit_messages import Baton, Fetch, Wanted
from skerry.formats.visits import CHANGES_KEPT, Lineage, cell_of
from skerry.merge.align.visits.calls import Calls, Payloads
from skerry.merge.align.visits.states import LOST_VISITS, State
from skerry.merge.desk import Desk, ViewName
from skerry.merge.pieces.piece_store import PieceStore
from skerry.waiting import Signal, until

SERIES = "view-origins"
CATCH_UP_MATES = 2  # that are asked

_STATE = msgspec.msgpack.Decoder(State)
_ORIGINS = msgspec.msgpack.Decoder(list[State | None])  # None repeats the one before
_KEPT = msgspec.msgpack.Decoder(list[tuple[Lineage, State]])


class Views:
    """The site's own, and as an owner those of other cells. A visit's number says whose are meant."""

    def __init__(self, context: Context, store: PieceStore, desk: Desk, calls: Calls) -> None:
        self._context, self._store, self._desk, self._calls = context, store, desk, calls
        self._origins: dict[ViewName, list[tuple[Lineage, State]]] = {}  # several, since the view is saved apart
        self._unsaved: set[int] = set()
        self._changed = Signal()

    async def open(self) -> None:
        stored = await self._store.get(SERIES, sorted(self._store.held[SERIES]))
        self._origins = {ViewName(part): _KEPT.decode(each) for part, each in stored.items()}

    async def keep_saving(self) -> None:
        while await until(lambda: self._unsaved, self._changed):
            parts, self._unsaved = sorted(self._unsaved), set()
            origins = {part: msgspec.msgpack.encode(self._origins[ViewName(part)]) for part in parts}
            await self._store.put(SERIES, origins)

    def keep_only(self, parts: Collection[int]) -> None:
        """Of other cells' views."""
        self._origins = {name: each for name, each in self._origins.items() if name.cell is None or name.part in parts}
        self._desk.keep_only(parts)

    async def lineages(self, number: int, parts: Sequence[int]) -> tuple[Lineage, ...]:
        return tuple([await self._desk.lineage(self._name(number, part)) for part in parts])

    async def follow(self, number: int, part: int, state: State, coarseness: float) -> None:
        await self._desk.follow(name := self._name(number, part), state.message, coarseness)
        await self._note(name, state._replace(message=b"", mark=0))

    async def updates_since(self, parts: Sequence[int], request: Fetch) -> Payloads | None:
        """One for each part, and then their origins."""
        if max(parts, default=0) >= len(self._desk.lineages() or ()):
            return None
        pairs = list(zip(await self.lineages(request.number, parts), request.lineages, strict=False))
        if request.wanted is Wanted.NEWS and any(own.changes <= theirs.changes for own, theirs in pairs):
            return None
        theirs = [(self._name(request.number, part), each) for part, each in zip(parts, request.lineages, strict=False)]
        found = [(await self._origin(name), await self._desk.update_since(name, each)) for name, each in theirs]
        origins = [origin for origin, _ in found]
        brief = [None if each == last else each for each, last in zip(origins, [None, *origins], strict=False)]
        return *(update for _, update in found), msgspec.msgpack.encode(brief)

    async def copy(
        self, site: int, request: Fetch, parts: Sequence[int], size_bytes: float,
        away_s: float = 0, begun: dict[int, bytes] | None = None,
    ) -> bool:  # fmt: skip
        """Whether the peer has answered with the updates of those parts."""
        request = msgspec.structs.replace(request, lineages=await self.lineages(request.number, parts))
        found = await self._calls.fetch(site, request, size_bytes, away_s=away_s, begun=begun)
        with suppress(ValueError):
            (*updates, brief), origin = found or (), State()
            for part, update, told in zip(parts, updates, _ORIGINS.decode(brief), strict=True):
                await self._desk.apply(name := self._name(request.number, part), update)
                await self._note(name, origin := told or origin)
            return True
        return False

    async def catch_up(self, parts: Sequence[int], size_bytes: float, mates: Sequence[int]) -> None:
        """Fetch the changes that the site has missed, since a member with several would be late for its visit."""
        own_visit = self._context.topology.cell_of(self._context.me) + 1
        for site in mates[:CATCH_UP_MATES]:
            if await self.copy(site, Fetch(Wanted.NEWS, own_visit, which=tuple(parts)), parts, size_bytes):
                return

    async def answer(self, request: Fetch) -> Payloads | None:
        """To `Wanted.VIEWS_STEPS` and `Wanted.STATE_OF_VIEW`."""
        if max(request.which, default=0) >= len(self._desk.lineages() or ()):
            return None
        origins = {part: await self._origin(ViewName(part)) for part in request.which}
        if request.wanted is Wanted.VIEWS_STEPS:
            return (msgspec.msgpack.encode([each.steps for each in origins.values()]),)
        states = [each._replace(message=await self._desk.state_of_view(part)) for part, each in origins.items()]
        return tuple(map(msgspec.msgpack.encode, states))

    async def newest(self, baton: Baton, sizes_bytes: dict[int, float]) -> dict[int, State]:
        """Those parts as states. One is left out while a much newer view exists that does not come."""
        parts, states = list(sizes_bytes), dict[int, State]()
        steps = await self._survey(baton, parts)
        for place, part in enumerate(parts if steps else ()):
            request = Fetch(Wanted.STATE_OF_VIEW, baton.number, which=(part,), is_last=bool(baton.course.closings))
            sites = self._context.random.sample(list(steps), len(steps))
            sites.sort(key=lambda site: (-steps[site][place], site != self._context.me))
            for site in sites:
                if part not in states and steps[site][place] >= steps[sites[0]][place] - LOST_VISITS:
                    with suppress(ValueError):
                        (found,) = await self._ask(site, request, sizes_bytes[part]) or ()
                        states[part] = _STATE.decode(found)
        return states

    async def _survey(self, baton: Baton, parts: list[int]) -> dict[int, list[int]]:
        """The steps of sites' views. Cells are asked back along the ring, until some view has one of the last steps.

        If none is, a majority of the cells must have answered, or newer ones may lie beyond a split.
        """
        cells, own = self._context.topology.cells, self._context.topology.cell_of(self._context.me)
        request = Fetch(Wanted.VIEWS_STEPS, baton.number, which=tuple(parts))
        steps, answered = dict[int, list[int]](), 0
        least = [baton.holders[part][0].steps - 1 for part in parts]
        order = sorted(
            range(len(cells)), key=lambda cell: (cell not in baton.course.rota.lap, (own - cell) % len(cells))
        )
        for members in map(cells.__getitem__, order):
            asked = zip(members, await asyncio.gather(*(self._ask(site, request) for site in members)), strict=True)
            found = {site: msgspec.msgpack.decode(each[0], type=list[int]) for site, each in asked if each}
            steps |= found
            answered += len({*found, *filter(self._calls.is_there, members)}) >= majority(len(members))
            if all(any(each[place] >= count for each in steps.values()) for place, count in enumerate(least)):
                return steps
        return steps if answered >= majority(len(cells)) else {}

    async def _ask(self, site: int, request: Fetch, size_bytes: float = 0) -> Payloads | None:
        return await (
            self.answer(request) if site == self._context.me else self._calls.fetch(site, request, size_bytes)
        )

    def _name(self, number: int, part: int) -> ViewName:
        topology = self._context.topology
        cell = cell_of(number, len(topology.cells))
        return ViewName(part, None if cell == topology.cell_of(self._context.me) else cell)

    async def _origin(self, name: ViewName) -> State:
        """If a crash has lost that of the very view, an earlier one claims too little."""
        lineage, known = await self._desk.lineage(name), self._origins.get(name, [])
        earlier = [origin for each, origin in known if each.changes < lineage.changes]
        return dict(known).get(lineage) or [State(steps=max(0, lineage.changes - 1)), *earlier][-1]

    async def _note(self, name: ViewName, origin: State) -> None:
        known = {await self._desk.lineage(name): origin}
        self._origins[name] = [*(dict(self._origins.get(name, ())) | known).items()][-CHANGES_KEPT:]
        if name.cell is None:
            self._unsaved.add(name.part)
            self._changed.fire()
