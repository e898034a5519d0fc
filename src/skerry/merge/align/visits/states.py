"""The newest state that this site has of each part, and bringing it up to a peer's.

A state is named by its steps and a checksum of the totals that it was stepped with. A peer that has one of the two
states before it is sent only the totals, and repeats those steps. Any other peer is sent the whole state.
"""

import zlib
from collections import defaultdict, deque
from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress
from typing import NamedTuple

import msgspec

from skerry.formats.align import bitmap, marked
from skerry.formats.visit_messages import Baton, Fetch, Holder, Wanted
from skerry.formats.visits import Lineage
from skerry.merge.align.visits.calls import Calls, Payloads
from skerry.merge.desk import Desk
from skerry.merge.pieces.piece_store import PieceStore
from skerry.waiting import Signal, until

SERIES = "part-states"
HOLDERS = 4  # that a baton lists for each part
TOTALS_KEPT = 2  # a whole state costs about as much as one more
DRIFTING_STEPS = 16  # for which a standby whose processor rounds otherwise may drift from its owner
LOST_VISITS = 4  # for which a part stands still before it goes on from a view, and the steps that it may go back


class State(NamedTuple):
    message: bytes = b""  # no bytes are the average
    steps: int = 0
    members: bytes = b""  # a bitmap of the sites whose gradients are in those
    finishers: bytes = b""  # and in the last of them, if they were of finishing visits
    mark: int = 0

    @property
    def lineage(self) -> Lineage:
        return Lineage(self.steps, self.mark)

    def stepped(self, message: bytes, total: bytes, senders: Collection[int], *, is_finishing: bool) -> "State":
        members, finishers = [*marked(self.members), *senders], [*marked(self.finishers), *senders] * is_finishing
        return State(message, self.steps + 1, bitmap(members), bitmap(finishers), zlib.crc32(total, self.mark))


class Dated(NamedTuple):
    number: int = 0  # of the visit that made it
    state: State = State()


class Step(NamedTuple):
    base: Lineage
    total: bytes


class _News(NamedTuple):
    dated: Dated  # without its message, if there are steps
    steps: tuple[Step, ...] = ()
    checksum: int = 0  # of the message that those have led to


_DATED, _NEWS = msgspec.msgpack.Decoder(Dated), msgspec.msgpack.Decoder(_News)


def with_holders(baton: Baton, parts: int, newest: Mapping[int, Sequence[Holder]]) -> tuple[tuple[Holder, ...], ...]:
    """`newest` has those that make or copy the states of the baton's visit, by part."""
    holders = list(baton.holders or ((),) * parts)
    for part, each in newest.items():
        sites = {holder.site for holder in each}
        holders[part] = (*each, *(older for older in holders[part] if older.site not in sites))[:HOLDERS]
    return tuple(holders)


def newest_holder(baton: Baton, part: int) -> Holder | None:
    return baton.holders[part][0] if baton.holders and baton.holders[part] else None


def steps_behind(baton: Baton, part: int, state: State) -> int:
    holder = newest_holder(baton, part)
    return holder.steps - state.steps if holder else 0


class States:
    def __init__(self, store: PieceStore, desk: Desk, calls: Calls) -> None:
        self._store, self._desk, self._calls = store, desk, calls
        self._unsaved: dict[int, bytes] = {}
        self._ages: dict[int, tuple[int, int]] = {}  # the number and the steps of each part's last put
        self._steps = defaultdict[int, deque[Step]](lambda: deque(maxlen=TOTALS_KEPT))  # that led to each state
        self._changed = Signal()

    async def get(self, parts: Sequence[int]) -> list[Dated]:
        unsaved = dict(self._unsaved)
        found = await self._store.get(SERIES, [part for part in parts if part not in unsaved]) | unsaved | self._unsaved
        return [_DATED.decode(found[part]) if part in found else Dated() for part in parts]

    def put(self, part: int, dated: Dated, steps: Sequence[Step] = ()) -> None:
        """With the steps that have led to it, if the site has made them. A later visit's may have come meanwhile."""
        number, made = self._ages.get(part, (0, 0))
        if dated.number < number and dated.state.steps <= made:
            return
        self._ages[part] = dated.number, dated.state.steps
        kept = self._steps[part]
        if not (steps and kept and _after(kept[-1]) == steps[0].base):
            kept.clear()
        kept.extend(steps)
        self._unsaved[part] = msgspec.msgpack.encode(dated)
        self._changed.fire()

    async def keep_saving(self) -> None:
        """No visit waits for the disk, since the standby has the state too."""
        while await until(lambda: self._unsaved, self._changed):
            await self._store.put(SERIES, saved := dict(self._unsaved))
            self._unsaved = {part: each for part, each in self._unsaved.items() if saved.get(part) is not each}

    async def answer(self, request: Fetch) -> Payloads | None:
        """To `Wanted.STATES` and `Wanted.STEP`. A part of which the site has no news gets no bytes."""
        news = []
        for part, theirs, own in zip(request.which, request.lineages, await self.get(request.which), strict=False):
            if request.wanted is Wanted.STEP and own.number < request.number:
                return None
            kept = tuple(self._steps[part])
            bases = [each.base for each in kept] if kept and _after(kept[-1]) == own.state.lineage else []
            if theirs == own.state.lineage or (request.wanted is Wanted.STATES and theirs.changes >= own.state.steps):
                news.append(b"")
            elif theirs in bases:
                brief = Dated(own.number, own.state._replace(message=b""))
                news.append(
                    msgspec.msgpack.encode(_News(brief, kept[bases.index(theirs) :], zlib.crc32(own.state.message)))
                )
            else:
                news.append(msgspec.msgpack.encode(_News(own)))
        return tuple(news)

    async def copy(self, site: int, request: Fetch, size_bytes: float, away_s: float = 0) -> bool:
        """Takes the peer's news of the parts in `request`. False if it has not answered with any."""
        bases = [each.state for each in await self.get(request.which)]
        request = msgspec.structs.replace(request, lineages=tuple(each.lineage for each in bases))
        found = await self._calls.fetch(site, request, size_bytes, away_s=away_s)
        with suppress(ValueError):
            told = zip(request.which, bases, found or (), strict=True)
            news = {part: await self._repeated(part, base, each) for part, base, each in told if each}
            for (part, (dated, steps, _)), own in zip(news.items(), await self.get(list(news)), strict=True):
                is_step = request.wanted is Wanted.STEP
                if dated.number > own.number if is_step else dated.state.steps > own.state.steps:
                    self.put(part, dated, steps)
            return True
        return False

    async def _repeated(self, part: int, base: State, payload: bytes) -> _News:
        (number, state), steps, checksum = _NEWS.decode(payload)
        message = base.message if steps else state.message
        for step in steps:
            message = await self._desk.step(part, message, step.total)
        if steps and zlib.crc32(message) != checksum and not state.steps % DRIFTING_STEPS:
            state = state._replace(mark=zlib.crc32(message))  # so the next one comes whole
        return _News(Dated(number, state._replace(message=message)), steps)


def _after(step: Step) -> Lineage:
    return Lineage(step.base.changes + 1, zlib.crc32(step.total, step.base.mark))
