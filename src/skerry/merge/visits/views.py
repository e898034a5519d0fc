"""What each of the site's views is made of, and finding the newest view of a part whose states are out of reach.

A view has followed some state. That state's steps and members go with every update, so whatever goes on from a view
claims no more than is in it.
"""

import asyncio
from collections.abc import Sequence
from contextlib import suppress

import msgspec

from skerry.cell.context import Context
from skerry.fleet.cells import majority
from skerry.formats.visit_messages import Baton, Fetch, Wanted
from skerry.formats.visits import CHANGES_KEPT, Lineage
from skerry.merge.desk import Desk
from skerry.merge.pieces.piece_store import PieceStore
from skerry.merge.visits.calls import Calls, Payloads
from skerry.merge.visits.states import State
from skerry.waiting import Signal, until

SERIES = "view-origins"

_STATE = msgspec.msgpack.Decoder(State)
_ORIGINS = msgspec.msgpack.Decoder(list[State | None])  # None repeats the one before
_KEPT = msgspec.msgpack.Decoder(list[tuple[Lineage, State]])


class Views:
    def __init__(self, context: Context, store: PieceStore, desk: Desk, calls: Calls) -> None:
        self._context, self._store, self._desk, self._calls = context, store, desk, calls
        self._origins: dict[int, list[tuple[Lineage, State]]] = {}  # several, since the view is saved apart
        self._unsaved: set[int] = set()
        self._changed = Signal()

    async def open(self) -> None:
        stored = await self._store.get(SERIES, sorted(self._store.held[SERIES]))
        self._origins = {part: _KEPT.decode(each) for part, each in stored.items()}

    async def keep_saving(self) -> None:
        while await until(lambda: self._unsaved, self._changed):
            parts, self._unsaved = sorted(self._unsaved), set()
            await self._store.put(SERIES, {part: msgspec.msgpack.encode(self._origins[part]) for part in parts})

    async def follow(self, part: int, state: State) -> None:
        await self._desk.follow(part, state.message)
        self._note(part, state._replace(message=b""))

    async def updates_since(self, parts: Sequence[int], request: Fetch) -> Payloads | None:
        """One for each part, and then their origins."""
        if not (own := self._desk.lineages()) or max(parts, default=0) >= len(own):
            return None
        theirs = list(zip(parts, request.lineages, strict=False))
        if request.wanted is Wanted.NEWS and any(own[part].changes <= each.changes for part, each in theirs):
            return None
        found = [(self._origin(part), await self._desk.update_since(part, each)) for part, each in theirs]
        origins = [origin for origin, _ in found]
        brief = [None if each == last else each for each, last in zip(origins, [None, *origins], strict=False)]
        return *(update for _, update in found), msgspec.msgpack.encode(brief)

    async def apply(self, parts: Sequence[int], payloads: Payloads) -> None:
        """Raises ValueError unless they are the updates of those parts."""
        (*updates, brief), origin = payloads, State()
        for part, update, told in zip(parts, updates, _ORIGINS.decode(brief), strict=True):
            await self._desk.apply(part, update)
            self._note(part, origin := told or origin)

    async def answer(self, request: Fetch) -> Payloads | None:
        """To `Wanted.VIEWS_STEPS` and `Wanted.STATE_OF_VIEW`."""
        if max(request.which, default=0) >= len(self._desk.lineages() or ()):
            return None
        if request.wanted is Wanted.VIEWS_STEPS:
            return (msgspec.msgpack.encode([self._origin(part).steps for part in request.which]),)
        states = [self._origin(part)._replace(message=await self._desk.state_of_view(part)) for part in request.which]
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
                if part not in states and steps[site][place] >= steps[sites[0]][place] - len(baton.course.affords):
                    with suppress(ValueError):
                        (found,) = await self._ask(site, request, sizes_bytes[part]) or ()
                        states[part] = _STATE.decode(found)
        return states

    async def _survey(self, baton: Baton, parts: list[int]) -> dict[int, list[int]]:
        """The steps of sites' views. Cells are asked back along the ring, until some view is from the last lap.

        If none is, a majority of the cells must have answered, or newer ones may lie beyond a split.
        """
        cells, own = self._context.topology.cells, self._context.topology.cell_of(self._context.me)
        request = Fetch(Wanted.VIEWS_STEPS, baton.number, which=tuple(parts))
        steps, answered = dict[int, list[int]](), 0
        least = [baton.holders[part][0].steps - len(cells) for part in parts]
        for members in (cells[own - back] for back in range(len(cells))):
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

    def _origin(self, part: int) -> State:
        """If a crash has lost that of the very view, an earlier one claims too little."""
        lineages, known = self._desk.lineages(), self._origins.get(part, [])
        assert lineages
        earlier = [origin for each, origin in known if each.changes < lineages[part].changes]
        return dict(known).get(lineages[part]) or [State(steps=max(0, lineages[part].changes - 1)), *earlier][-1]

    def _note(self, part: int, origin: State) -> None:
        if lineages := self._desk.lineages():
            self._origins[part] = [*(dict(self._origins.get(part, ())) | {lineages[part]: origin}).items()]
            del self._origins[part][:-CHANGES_KEPT]
            self._unsaved.add(part)
            self._changed.fire()
