"""The cut on disk, and what it says of the rows that a site has at a later start or in a later run."""

import zlib
from base64 import b64decode
from collections import Counter
from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple

import msgspec
import numpy as np
from msgspec import Struct

from skerry.formats.plan import Withhold
from skerry.validation.draw import JUDGES, NEW, TRAINS, Uses
from skerry.validation.marks import Marks, stride_of
from skerry.validation.reading import COPY_BITS, Indexes, Reader
from skerry.validation.structure import Structure

_USES_OF_0_7 = np.dtype([("key", "<u8"), ("use", "u1"), ("listed", "u1")])

FEWEST_STRAYS = 2  # marked rows that are met where they do not belong. One may be a copy


class Series(Struct):
    """The uses of one group's rows, by their times, or else by their numbers within it."""

    starts: list[float]  # of each run of one use
    uses: list[int]
    last: float


class StoredCut(Struct):
    seed: list[int]
    by_place: bytes = b""  # each row's use, compressed. Empty if that is unknown
    marks: Marks | None = None
    by_name: dict[str, Series] = {}  # where `read_rows` knows times, or whole groups are withheld
    has_times: bool = False
    is_by_groups: bool = False
    withhold: Withhold | None = None
    scored: list[int] | None = None  # the rows that the seal scores
    weights: list[float] = []
    parent_has_seen: bool = False  # rows that are withheld may have trained an earlier run
    doubt: str = ""  # why they may not be unseen even in this one
    copies: str = ""  # what `copies.doubt_of` has found

    @classmethod
    def decode(cls, fields: dict[str, Any]) -> "StoredCut":
        """Before 0.8.0 it listed each row's key and use, in order. Of a large or slow Dataset it listed none."""
        if "is_of_old" not in fields:
            return msgspec.convert(fields, cls)
        rows, seed = np.frombuffer(b64decode(fields["uses"]), _USES_OF_0_7), fields["seed"] or []
        if not len(rows):
            return cls(seed)
        stride = stride_of(len(rows))
        marks = Marks(stride, (rows["key"][::stride] >> np.uint64(COPY_BITS)).tolist())
        return cls(seed, packed(rows["use"]), marks, parent_has_seen=fields["parent_knows_twins"])

    @property
    def uses(self) -> Uses:
        return np.frombuffer(zlib.decompress(self.by_place) if self.by_place else b"", np.uint8)


class Past(NamedTuple):
    uses: Uses  # of the present rows
    is_sure: bool  # that none of those which are `NEW` has trained


def packed(uses: Uses) -> bytes:
    return zlib.compress(uses.tobytes(), 1)


def series_of(structure: Structure, uses: Uses) -> dict[str, Series]:
    """Rows that share a time cannot be told apart later, so they all count as the one that was used most."""
    found = {}
    for name, rows in _members(structure).items():
        rows = rows[np.argsort(_times(structure, rows), kind="stable")]  # parts may be joined in any order
        times = _times(structure, rows)
        firsts = np.flatnonzero(np.diff(times, prepend=-np.inf))
        most = np.maximum.reduceat(uses[rows], firsts)
        changes = np.flatnonzero(np.diff(most, prepend=NEW))
        found[name] = Series(times[firsts[changes]].tolist(), most[changes].tolist(), float(times[-1]))
    return found


def past_of(cut: StoredCut, reader: Reader, structure: Structure) -> Past:
    """By names and times, or else by places, which may all have shifted, as when the oldest rows are pruned."""
    uses, old, marks = np.full(reader.rows, NEW, np.uint8), cut.uses, cut.marks
    if marks is None:
        return Past(uses, False)
    members = _members(structure) if cut.by_name and cut.has_times == (structure.times is not None) else {}
    if known := members.keys() & cut.by_name.keys():
        for name in known:
            series, times = cut.by_name[name], _times(structure, members[name])
            found = np.array(series.uses, np.uint8)[(np.searchsorted(series.starts, times, "right") - 1).clip(0)]
            if not cut.is_by_groups or TRAINS in series.uses:
                found[(times < series.starts[0]) | (times > series.last)] = NEW
            uses[members[name]] = found
        if len(known) < len(cut.by_name) and (uses == NEW).any() and marks.found(reader, np.flatnonzero(uses == NEW)):
            return Past(uses, False)  # they were renamed
        strays = (marks.found(reader, rows) for use in (NEW, JUDGES) if len(rows := np.flatnonzero(uses == use)))
        if sum(old[then] > uses[now] for some in strays for then, now in some) < FEWEST_STRAYS:
            return Past(uses, True)
        return Past(uses, False) if cut.is_by_groups else _rotated(uses, old, members, partial(marks.found, reader))
    if marks.hold(reader, 0):
        uses[: len(old)] = old[: reader.rows]
        return Past(uses, True)
    met = marks.found(reader, np.arange(reader.rows))
    for shift, _ in Counter(then - now for then, now in met).most_common(1):
        first, end = max(0, -shift), min(reader.rows, len(old) - shift)
        has_strays = any(not first <= now < end and not first <= then - shift < end for then, now in met)
        if not has_strays and marks.hold(reader, shift):
            uses[first:end] = old[first + shift : end + shift]
            return Past(uses, True)
    return Past(uses, not met)


def _rotated(
    uses: Uses, old: Uses, members: dict[str, Indexes], found: Callable[[Indexes], list[tuple[int, int]]]
) -> Past:
    """When logs are rotated, a name's rows go to a new name, or to another old one. They keep their order and uses."""
    for rows in members.values():
        met = found(rows)
        if any(old[then] > uses[now] for then, now in met):
            if len(shifts := {then - now for then, now in met}) > 1:
                return Past(uses, False)
            places = rows + shifts.pop()
            uses[rows] = np.where((places >= 0) & (places < len(old)), old[places.clip(0, len(old) - 1)], NEW)
    return Past(uses, True)


def _members(structure: Structure) -> dict[str, Indexes]:
    if not structure.names or structure.groups is None:
        return {"": np.arange(structure.rows)} if structure.times is not None else {}
    parts = np.split(np.argsort(structure.groups, kind="stable"), np.bincount(structure.groups).cumsum()[:-1])
    return {name: rows for name, rows in zip(structure.names, parts, strict=False) if len(rows)}


def _times(structure: Structure, rows: Indexes) -> np.ndarray:
    return np.arange(len(rows), dtype=np.float64) if structure.times is None else structure.times[rows]
