"""The finished rounds of one turn, in order.

A round is a pass or a *roll call*, which carries no gradients. Roll calls begin a turn, and go on until most members'
trainers are ready. More follow a pass that half of them missed, as after a power cut, or one that many dropped out of.
They also fill the time for which the passes are held: see `merge.align.holding`.
After the last pass they gather what the trainers made of it, and the last of them holds the next baton.

A round's totals depend on who answered in time, so they cannot be redone, only copied. Each prefix of the log is named
by its *lineage*, a chained digest of its bytes. Sites add their addends only under one lineage, so they never add
sketches of different bases. The log also says who is absent or slow, and which links are broken, so sites of one
lineage lay out the same trees.

The closing is also open to the members of dark cells. They begin as absent, and no majority counts them.

Rounds reach the disk in the background. A site that loses some in a crash fetches them again.
"""

import math
from collections import Counter
from collections.abc import Collection, Sequence
from dataclasses import dataclass, replace

import msgspec
from blake3 import blake3

from skerry.fleet.cells import majority
from skerry.formats.align_messages import Baton, Link, Sites, Total
from skerry.merge.pieces.piece_store import PieceStore
from skerry.waiting import Signal, until

LOGS_PREFIX = "align"
LINEAGE_BYTES = 8
LAST_PASSES, MISSED_PASSES = 16, 3
ROUNDS_IN_MEMORY = 4  # besides those that are not yet on disk; peers and the trainer ask for little else
SHORT_SHARE = 0.4  # of the members: fewer do not shorten a turn, but save their bytes
MANY_SHARE = 0.25  # of the members: more absent ones are worth a wait
UNREST_KEPT, CHURN = 63 / 64, 2.5  # from one round to the next, and the unrest that no single fault explains
FEW_SHARE = 0.1
MOST_SLOW_SHARE = 0.25  # if more links than these are slow, that is the usual speed

_decoder = msgspec.msgpack.Decoder(list[Total])


@dataclass(frozen=True)
class Position:
    """Where the turn stands after some rounds."""

    lineage: bytes = b""
    absent: frozenset[int] = frozenset()
    slow: frozenset[int] = frozenset()  # that relay nothing and seldom add, for one of the next two reasons
    slow_links: frozenset[int] = frozenset()
    saving: tuple[int, ...] = ()  # that are short of bytes, in the order in which they said so
    length: int = 0  # the passes that the turn will have made, by the last round
    broken: frozenset[Link] = frozenset()
    spent: frozenset[int] = frozenset()  # that have left for lack of bytes
    adders: frozenset[int] = frozenset()  # to any slice of the last round
    shapers: frozenset[int] = frozenset()  # to any pass
    lately: tuple[frozenset[int], ...] = ()  # to each of the last passes
    present: tuple[frozenset[int], ...] = ()  # in those: their adders, and slow sites that gathered for a later one
    is_roll_call: bool = True  # the next round is one
    waits: int = 0  # the roll calls that have just found too few ready
    ready: int = 0  # at the last roll call
    setbacks: int = 0  # passes that half of them missed
    tries: int = 0  # passes that count against the turn's
    was_empty: bool = False  # the last pass had no gradients
    passes: int = 0  # with gradients, which are the only rounds that trainers see
    applied: bytes = b""  # the lineage after the last of those
    progress: float = 0.0
    baton: Baton | None = None
    roll_calls: int = 0  # in a row
    leavers: frozenset[int] = frozenset()  # the last that were found missing
    unrest: float = 0.0  # the rounds that have lately found others missing
    lacks_trainers: bool = False  # at the last roll call
    ran_dry: bool = False  # which ended the passes
    awaited: frozenset[int] = frozenset()  # the passes are held for these
    excused: frozenset[int] = frozenset()  # and were for these, in vain
    joined: frozenset[int] = frozenset()  # of other cells or of none, that have ever been counted in

    @property
    def is_restless(self) -> bool:
        """Sites have left more than once, so more may."""
        return self.unrest > 1

    @property
    def is_churning(self) -> bool:
        """Sites keep leaving, so no wait would ever find them all there."""
        return self.unrest > CHURN

    @property
    def is_brisk(self) -> bool:
        return self.is_churning and not self.is_roll_call

    def void(self, passes: int) -> Total:
        """What the log holds for a slice that the next pass has left out, in a turn of so many."""
        return Total(b"", self.lineage, max(1, passes - self.tries), toggled=tuple(sorted(self.adders)))

    @property
    def finishers(self) -> list[int]:
        """Those that took part in half of the last passes. A slow site's few addends hold its gradients of all."""
        counts = Counter(site for present in self.present for site in present)
        adders = frozenset[int]().union(*self.lately)
        return [site for site in adders if 2 * counts[site] >= len(self.lately) or site in self.slow]


class Log:
    def __init__(self, store: PieceStore, tag: int, lit: frozenset[int], dark: frozenset[int]) -> None:
        """`lit` are the members of the turn's cells, and `dark` the others that may join it."""
        self._store, self.lit, self.series = store, lit, f"{LOGS_PREFIX}/{tag}"
        self._recent: dict[bytes, list[Total]] = {}  # by the lineage after them
        self._unsaved: dict[int, bytes] = {}
        self.positions = [Position(absent=dark)]  # before each round, and after the last
        self.pass_rounds: list[int] = []
        self.changed = Signal()

    def __len__(self) -> int:
        return len(self.positions) - 1

    @property
    def end(self) -> Position:
        return self.positions[-1]

    def has_lineage(self, round: int, lineage: bytes | None) -> bool:
        return round <= len(self) and lineage in (None, self.positions[round].lineage)

    def has_applied(self, passes: int, lineage: bytes) -> bool:
        return not passes or (passes <= self.end.passes and self.has_lineage(self.pass_rounds[passes - 1] + 1, lineage))

    def after_pass(self, passes: int) -> Position:
        return self.positions[self.pass_rounds[passes - 1] + 1] if passes < self.end.passes else self.end

    def missed(self, position: Position) -> frozenset[int]:
        """The absent sites that are worth a wait, if there are many."""
        missed = (position.absent - position.spent) & self.lit
        return missed if len(missed) > max(1, MANY_SHARE * len(self.lit)) else frozenset()

    def lacking(self, adders: Collection[int], fetching: Collection[int]) -> frozenset[int]:
        """The sites that the passes may be held for, if the next round has these adders.

        A slow site's gradients gather for a later pass, but one that is still `fetching` the weights takes none.
        """
        end = self.end
        if end.is_roll_call:
            return end.awaited.difference(adders, end.spent)
        count = (LAST_PASSES if end.is_churning else MISSED_PASSES) - 1
        watched = self.lit if len(end.lately) >= count else self.lit & end.absent  # those since before the turn
        unheard = watched.difference(adders, *end.lately[-count:])
        return unheard.difference(end.spent, end.excused, end.slow.difference(end.absent, fetching))

    async def open(self) -> None:
        while (entry := await self._entry(len(self))) is not None:
            if (totals := _decoder.decode(entry))[0].lineage != self.end.lineage:  # left over from a fork
                return
            self._advance(entry, totals)

    def append(self, totals: list[Total]) -> None:
        assert all(total.lineage == self.end.lineage for total in totals)
        entry = self._unsaved[len(self)] = _encode(totals)
        self._advance(entry, totals)

    def truncate(self, rounds: int) -> None:
        del self.positions[rounds + 1 :]
        del self.pass_rounds[self.end.passes :]
        self.changed.fire()

    async def totals(self, round: int) -> list[Total] | None:
        """None if the disk has damaged them, or the round has meanwhile been taken back."""
        if totals := self._recent.get(self.positions[round + 1].lineage):
            return totals
        entry = await self._entry(round)
        if entry is None or not self.has_lineage(round + 1, lineage := _lineage_after(entry)):
            return None
        return self._remember(lineage, _decoder.decode(entry))

    async def keep_saving(self) -> None:
        while await until(lambda: self._unsaved, self.changed):
            saving = dict(self._unsaved)
            await self._store.put(self.series, saving)
            self._unsaved = {round: entry for round, entry in self._unsaved.items() if saving.get(round) is not entry}

    async def _entry(self, round: int) -> bytes | None:
        return self._unsaved.get(round) or (await self._store.get(self.series, [round])).get(round)

    def _remember(self, lineage: bytes, totals: list[Total]) -> list[Total]:
        self._recent[lineage] = totals
        if len(self._recent) > ROUNDS_IN_MEMORY:
            del self._recent[next(iter(self._recent))]
        return totals

    def _advance(self, entry: bytes, totals: list[Total]) -> None:
        end, lineage, lit = self.end, _lineage_after(entry), self.lit
        leavers = _leavers(totals, max(2, FEW_SHARE * len(lit)) if end.is_churning else math.inf)
        absent = _changed(end.absent, [each.back for each in totals], [leavers, *(each.leaving for each in totals)])
        toggled = {site for each in totals for site in each.slow}
        slow_links = end.slow_links ^ toggled if toggled else end.slow_links
        if len(slow_links & lit) > MOST_SLOW_SHARE * len(lit):
            slow_links -= lit
        toggled = {site for each in totals for site in each.saving}
        saving = *(site for site in end.saving if site not in toggled), *sorted(toggled.difference(end.saving))
        kept = 1 if end.awaited else UNREST_KEPT
        links = {link for each in totals for link in each.links}
        changes = {each.toggled for each in totals}
        adders = frozenset[int]().union(*(end.adders.symmetric_difference(each) for each in changes))
        end = replace(
            end,
            lineage=lineage,
            roll_calls=end.roll_calls + 1 if end.is_roll_call else 0,
            leavers=leavers or end.leavers,
            joined=_changed(end.joined, [], [{*each.back} - lit for each in totals if each.back]),
            unrest=kept * end.unrest + (any(each.unsettles for each in totals) and not leavers <= end.leavers),
            absent=absent if len(lit - absent) >= majority(len(lit)) else absent - lit,  # or none could finish
            slow=_spared(lit, saving, slow_links),
            slow_links=slow_links,
            saving=saving,
            length=end.tries + min(total.left for total in totals),
            broken=end.broken ^ links if links else end.broken,
            spent=_changed(end.spent, [], [each.leaving for each in totals]),
            adders=end.adders if adders == end.adders else adders,
        )
        end = _after_roll_call(end, totals[0]) if end.is_roll_call else _after_pass(end, totals)
        awaited = frozenset(site for each in totals for site in each.awaited if end.progress < 1)
        end = replace(end, awaited=awaited, excused=(end.excused | (end.awaited - awaited)) - adders)
        if awaited or (self.missed(end) and not self.missed(self.end) and not end.is_churning):
            end = replace(end, is_roll_call=True)
        if len(end.spent & lit) >= SHORT_SHARE * len(lit):
            end = replace(end, is_roll_call=True, progress=1.0)
        if end.passes > len(self.pass_rounds):
            self.pass_rounds.append(len(self))
        self.positions.append(end)
        self._remember(lineage, totals)
        self.changed.fire()


def _after_roll_call(end: Position, total: Total) -> Position:
    is_over = end.progress >= 1 or not total.left
    waits = end.waits + 1 if total.must_wait and not total.back else 0
    end = replace(end, is_roll_call=is_over or total.must_wait, waits=waits, ready=len(end.adders), baton=total.baton)
    end = replace(end, lacks_trainers=total.lacks_trainers)
    end = replace(end, ran_dry=total.lacks_trainers) if is_over and end.progress < 1 else end
    return replace(end, progress=1.0) if is_over else end


def _after_pass(end: Position, totals: Sequence[Total]) -> Position:
    """A pass without gradients counts only if the last one had none either, so that a turn always ends."""
    left, is_empty = min(total.left for total in totals), not any(total.payload for total in totals)
    is_thin = 2 * len(end.adders) < end.ready
    if not is_empty or end.was_empty or not left:
        end = replace(end, tries=end.tries + 1, progress=1.0 if left <= 1 else end.progress + (1 - end.progress) / left)
    end = replace(end, is_roll_call=end.progress >= 1 or is_thin, setbacks=end.setbacks + is_thin, was_empty=is_empty)
    if is_empty:
        return end
    shapers = end.shapers if end.adders <= end.shapers else end.shapers | end.adders
    lately = (*end.lately, end.adders)[-LAST_PASSES:]
    gathering = (end.slow - end.absent) & end.present[-1] if end.present else frozenset()
    present = (*end.present, end.adders | gathering if gathering else end.adders)[-LAST_PASSES:]
    return replace(end, passes=end.passes + 1, applied=end.lineage, shapers=shapers, lately=lately, present=present)


def _spared(lit: frozenset[int], saving: Sites, slow_links: frozenset[int]) -> frozenset[int]:
    """A majority must be left. A slow link that is not spared costs only time, so those that save come first."""
    if not saving:
        return slow_links
    wishing = dict.fromkeys([*saving, *sorted(slow_links)])
    return frozenset(wishing).difference([site for site in wishing if site in lit][len(lit) - majority(len(lit)) :])


def _leavers(totals: Sequence[Total], most: float) -> frozenset[int]:
    """A slice that alone misses more than `most` had a relay that was itself cut off for a moment."""
    counts = Counter(site for each in totals for site in each.missing)
    trusted = {site for each in totals if len(each.missing) <= most for site in each.missing}
    return frozenset(site for site, count in counts.items() if site in trusted or 2 * count > len(totals))


def _changed(sites: frozenset[int], out: list[Sites], into: Sequence[Collection[int]]) -> frozenset[int]:
    """The same object if nothing changes, since a long turn has a thousand positions."""
    return sites.difference(*out).union(*into) if any(out) or any(into) else sites


def _encode(totals: list[Total]) -> bytes:
    """Without unused later fields, so that a copy of a round that an earlier release logged has the same lineage."""
    later = ((each.saving, each.awaited, each.lacks_trainers, each.unsettles, each.links, True) for each in totals)
    unused = ([*map(bool, fields)].index(True) for fields in later)
    return msgspec.msgpack.encode(
        [msgspec.structs.astuple(each)[: -count or None] for each, count in zip(totals, unused, strict=True)]
    )


def _lineage_after(entry: bytes) -> bytes:
    return blake3(entry).digest(LINEAGE_BYTES)
