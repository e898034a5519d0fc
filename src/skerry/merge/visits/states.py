"""The newest state that this site has made of each part, and fetching a part's state from those that hold one."""

import asyncio
from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from skerry.formats.align import bitmap, marked
from skerry.formats.visit_messages import Baton, Fetch, Holder, Wanted
from skerry.merge.pieces.piece_store import PieceStore
from skerry.merge.visits.calls import Calls, Payloads
from skerry.waiting import Signal, until

SERIES = "part-states"
DOWNLOADS = 4  # at a time, since an outage loses those under way
HOLDERS = 4  # that a baton lists for each part
LOST_VISITS = 6  # or a lap, which is what going on from a view loses


class State(NamedTuple):
    message: bytes = b""
    steps: int = 0
    members: bytes = b""  # a bitmap of the sites whose gradients are in those
    finishers: bytes = b""  # and in the last of them, if they were of finishing visits

    def stepped(self, message: bytes, senders: Collection[int], *, is_finishing: bool) -> "State":
        finishers = [*marked(self.finishers), *senders] if is_finishing else []
        return State(message, self.steps + 1, bitmap([*marked(self.members), *senders]), bitmap(finishers))


_DATED = msgspec.msgpack.Decoder(tuple[int, State])  # with the number of the visit that made it


def with_holders(baton: Baton, parts: int, owners: Mapping[int, Holder]) -> tuple[tuple[Holder, ...], ...]:
    """`owners` make the states of the baton's visit, by part."""
    holders = list(baton.holders or ((),) * parts)
    for part, owner in owners.items():
        holders[part] = (owner, *(each for each in holders[part] if each.site != owner.site))[:HOLDERS]
    return tuple(holders)


def lost_visits(baton: Baton) -> int:
    return max(LOST_VISITS, len(baton.course.affords))


def _recent_holders(baton: Baton, part: int) -> list[Holder]:
    """If few sites own a part, its last holders go back further than the views do."""
    holders = baton.holders[part] if baton.holders else ()
    return [each for each in holders if each.steps >= holders[0].steps - lost_visits(baton)]


def last_owners(baton: Baton) -> dict[int, Holder]:
    """By part, those of the last visit that had any. Only their steps are waited for, since an earlier one is stuck."""
    newest = {part: each[0] for part, each in enumerate(baton.holders) if each}
    number = max((each.number for each in newest.values()), default=0)
    return {part: each for part, each in newest.items() if each.number == number}


class States:
    def __init__(self, store: PieceStore, calls: Calls) -> None:
        self._store, self._calls = store, calls
        self._unsaved: dict[int, bytes] = {}
        self._changed = Signal()

    def put(self, number: int, states: Mapping[int, State]) -> None:
        self._unsaved |= {part: msgspec.msgpack.encode((number, state)) for part, state in states.items()}
        self._changed.fire()

    async def keep_saving(self) -> None:
        """No visit waits for the disk, since losing a state costs only one step."""
        while await until(lambda: self._unsaved, self._changed):
            await self._store.put(SERIES, saved := dict(self._unsaved))
            self._unsaved = {part: each for part, each in self._unsaved.items() if saved.get(part) is not each}

    async def get(self, number: int, parts: Sequence[int]) -> Payloads | None:
        unsaved = self._unsaved
        found = await self._store.get(SERIES, [part for part in parts if part not in unsaved]) | unsaved
        states = tuple(found[part] for part in parts if part in found and _DATED.decode(found[part])[0] >= number)
        return states if len(states) == len(parts) else None

    async def fetch(self, baton: Baton, sizes_bytes: Mapping[int, float]) -> dict[int, State]:
        """The newest state in reach, of each of those parts that has any."""
        holders = {part: _recent_holders(baton, part) for part in sizes_bytes}
        states = {part: State() for part in sizes_bytes if not holders[part]}
        downloads, stepping = asyncio.Semaphore(DOWNLOADS), set(last_owners(baton).values())

        async def ask(parts: Sequence[int], holder: Holder) -> None:
            request = Fetch(Wanted.STATES, holder.number, which=tuple(parts), is_urgent=True)
            request = replace(request, awaits_step=holder in stepping)
            async with downloads:
                size_bytes = sum(sizes_bytes[part] for part in parts)
                found = await self._calls.fetch(holder.site, request, size_bytes, redo_bytes=size_bytes)
            for part, (made_in, state) in zip(parts, map(_DATED.decode, found or ()), strict=False):
                if made_in < baton.number:  # or this visit's gradients would be applied twice
                    states[part] = state
            await ask_next(parts)

        async def ask_next(parts: Sequence[int]) -> None:
            by_holder = defaultdict(list)
            for part in parts:
                if part not in states and holders[part]:
                    by_holder[holders[part].pop(0)].append(part)
            await asyncio.gather(*map(ask, by_holder.values(), by_holder))

        await ask_next(list(sizes_bytes))
        return states
