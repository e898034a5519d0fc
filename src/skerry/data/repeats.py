"""Keeps one of the readings that are there twice, and refuses files in which equal readings need not be copies.

A reading's key is its group and its time. Equal readings of one key are copies, and differing ones are all kept. But
turbines in a stop read alike, and so do events of one date. So a source that has copies is refused if it also shows
that its key is none, unless `duplicates` says what they are:

- With `group`: a file repeats a reading, and over a quarter of the keys have differing readings within a file.
  Where times are bare dates, one such key is enough.
- Without it the files must be plainly one series. None may repeat a reading while any holds differing ones of one
  time, they must agree wherever they overlap, and the copies may not all be one value or name different turbines.
"""

from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skerry.data.columns import Records, file_numbers
from skerry.data.options import Notes, Options
from skerry.data.timeline import MOST_CLASHING_SHARE, TWICE, has_gap
from skerry.errors import BadInput

MOST_BYTES_A_TIME = 32 << 20

Numbers = NDArray[np.int64]


class Repeats:
    """Follows sorted readings. A slot is one key in one file."""

    def __init__(self, options: Options, notes: Notes) -> None:
        self._options, self._notes = options, notes
        self._slots = self._mixed_slots = 0  # all, and those with differing readings
        self._copying_file: int | None = None  # the first that holds any copy
        self._file_repeats = self._files_disagree = self._names_differ = self._copies_follow = False
        self._has_clock = False  # some time is no bare date
        self._copied: set[bytes] = set()  # enough of the copies to tell whether all are one value

    def without_copies(self, parts: Iterable[Records]) -> Iterator[Records]:
        waiting: Records | None = None  # the readings of the last time, which may go on in the next part
        for part in parts:
            records = part if waiting is None else np.concatenate([waiting, part])
            last = int(np.flatnonzero(_opens_key(records))[-1])
            last = last if records[last:].nbytes < MOST_BYTES_A_TIME else len(records)
            waiting = records[last:]
            if last:
                yield self._thin(records[:last])
        if waiting is not None and len(waiting):
            yield self._thin(waiting)

    def check(self, files: list[Path]) -> None:
        options = self._options
        if self._copying_file is None or options.duplicates or not (doubt := self._doubt()):
            return
        remedies = ['name the column that tells readings of one time apart with group="..."']
        if not options.group:
            remedies += ['pass group="<file>" if each file is another turbine\'s']
            remedies += ['group="<folder>" if each folder holds one turbine']
        remedies += ['duplicates="drop" if they are copies']
        remedies += [] if options.window else ['duplicates="keep" if every row counts']
        raise BadInput(
            f'{files[self._copying_file]}: equal readings share their "{options.time}", and may be copies or readings '
            f"of their own, since {doubt}. To say which, {', or '.join(remedies)}."
        )

    def _doubt(self) -> str | None:
        if self._names_differ:
            return "a column names different turbines for them"
        allowed = MOST_CLASHING_SHARE * self._slots if self._options.group and self._has_clock else 0
        if self._file_repeats and self._mixed_slots > allowed:
            return "differing readings share a time too"
        if self._options.group:
            return None
        if self._files_disagree:
            return "the files differ at some times that they share"
        return "all of them are alike, as in a stop" if self._copies_follow and len(self._copied) == 1 else None

    def _thin(self, records: Records) -> Records:
        self._has_clock = self._has_clock or bool((records["time"] % 86_400).any())
        whole = np.flatnonzero(~has_gap(records, ["features", "label"]))  # the others are left out for their gaps
        keys: Numbers = np.cumsum(_opens_key(records), dtype=np.int64)[whole]
        is_shared = np.bincount(keys)[keys] > 1
        self._slots += int((~is_shared).sum())
        if not len(shared := whole[is_shared]):
            return records
        is_copy = self._find_copies(records[shared], keys[is_shared])
        if self._options.window or self._options.duplicates == "keep":  # windows keep one reading of each time anyway
            return records
        self._notes.add(TWICE, int(is_copy.sum()))
        return np.delete(records, shared[is_copy])

    def _find_copies(self, readings: Records, keys: Numbers) -> NDArray[np.bool_]:
        files, (contents, values) = file_numbers(readings), np.unique(_contents(readings), return_inverse=True)
        slots, kinds = _numbered(keys, files), _numbered(keys, values)
        is_copy, is_repeat = ~_are_first(kinds), ~_are_first(_numbered(slots, values))
        self._slots += int(slots.max()) + 1
        self._mixed_slots += int((_distinct_by(slots, values) > 1).sum())
        self._files_disagree |= bool((_distinct_by(kinds, files)[kinds] < _distinct_by(keys, files)[keys]).any())
        if not is_copy.any():
            return is_copy
        if self._copying_file is None:
            self._copying_file = int(files[is_copy][0])
        self._file_repeats |= bool(is_repeat.any())
        if "turbine" in (readings.dtype.names or ()):
            self._names_differ |= bool((_distinct_by(kinds, readings["turbine"]) > 1).any())
        self._copies_follow |= bool((np.diff(keys[is_copy]) == 1).any())
        if len(self._copied) < 2:
            self._copied.update(map(bytes, contents[np.unique(values[is_copy])[:2]]))
        return is_copy


def _opens_key(records: Records) -> NDArray[np.bool_]:
    return np.append(True, (np.diff(records["time"]) != 0) | (np.diff(records["group"]) != 0))


def _contents(records: Records) -> NDArray[Any]:
    fields = [name for name in ("features", "label") if name in (records.dtype.names or ())]
    parts = [np.ascontiguousarray(records[name]).reshape(len(records), -1).view(np.uint8) for name in fields]
    content = np.concatenate(parts, 1)
    return content.view(f"V{content.shape[1]}").ravel()


def _numbered(*columns: Numbers) -> Numbers:
    """From 0, with one number for the places that are equal in all columns."""
    order = np.lexsort(columns[::-1])
    numbers = np.empty(len(order), np.int64)
    numbers[order] = np.cumsum(np.append(False, np.diff(np.stack(columns)[:, order]).any(0)))
    return numbers


def _are_first(numbers: Numbers) -> NDArray[np.bool_]:
    firsts = np.zeros(len(numbers), bool)
    firsts[np.unique(numbers, return_index=True)[1]] = True
    return firsts


def _distinct_by(numbers: Numbers, others: Numbers) -> Numbers:
    """For each number, how many different `others` go with it."""
    return np.bincount(numbers[_are_first(_numbered(numbers, others))])
