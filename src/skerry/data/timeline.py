"""Puts readings in order of group and time on disk, fills their gaps, and finds the windows, in flat memory.

The records wait in files of `PART_BYTES`. Sorting is a sample sort: each part is sorted and cut at the same splitters,
and the pieces between two splitters make a new part. A part is deleted once it is used, so the disk holds one copy.
"""

import itertools
import math
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skerry.data.columns import POSITIONS_A_GAP, Records, file_numbers
from skerry.data.options import Notes, Options
from skerry.errors import BadInput

PART_BYTES = 32 << 20
SAMPLES_A_PART = 256
TWICE = "readings that are there twice, kept once"
KEY = np.dtype([("group", "f4"), ("time", "f8"), ("position", "i8")])
JITTER = 0.5  # of the usual interval
MOST_CLASHING_SHARE = 0.25  # a clock that is put back repeats an hour, but two turbines repeat every time


def has_gap(records: Records, fields: Iterable[str]) -> NDArray[np.bool_]:
    gaps = np.zeros(len(records), bool)
    for name in set(fields).intersection(records.dtype.names or ()):
        if records[name].dtype.kind == "f":
            gaps |= np.isnan(records[name]).any(tuple(range(1, records[name].ndim)))
    return gaps


class Timeline:
    def __init__(self, chunks: Iterable[Records], folder: Path) -> None:
        self._paths = (folder / f"part-{number}" for number in itertools.count())
        self._parts: list[Path] = []
        self._samples: list[Records] = []
        waiting: list[Records] = []
        for records in chunks:
            self._dtype = records.dtype
            waiting.append(records)
            if sum(each.nbytes for each in waiting) >= PART_BYTES:
                self._add_part(waiting)
        self._add_part(waiting)
        if any(before[-1].item() > after[0].item() for before, after in itertools.pairwise(self._samples)):
            self._sort_across_parts()

    def _add_part(self, waiting: list[Records]) -> None:
        if sum(map(len, waiting)):
            records = _sorted(np.concatenate(waiting))
            self._parts.append(next(self._paths))
            _write(records, self._parts[-1])
            self._samples.append(_keys(records[np.linspace(0, len(records) - 1, SAMPLES_A_PART).astype(int)]))
        waiting.clear()

    def _sort_across_parts(self) -> None:
        splitters = np.sort(np.concatenate(self._samples))[SAMPLES_A_PART::SAMPLES_A_PART]
        unsorted, self._parts = self._parts, [next(self._paths) for _ in self._parts]
        for path in unsorted:
            records = self._read(path)
            path.unlink()
            for target, piece in zip(
                self._parts, np.split(records, _keys(records).searchsorted(splitters)), strict=True
            ):
                _write(piece, target, "ab")
        self._parts = [path for path in self._parts if path.stat().st_size]
        for path in self._parts:
            _write(_sorted(self._read(path)), path)

    def _read(self, path: Path) -> Records:
        return np.fromfile(path, self._dtype)

    def usual_interval(self) -> float:
        """The median time from one reading of a group to its next."""
        intervals, weights = [np.zeros(0)], [np.zeros(0)]
        for path in self._parts:
            records = self._read(path)
            steps = np.diff(records["time"])[np.diff(records["group"]) == 0]
            steps = np.sort(steps[steps > 0])
            intervals.append(steps[:: math.ceil(len(steps) / 1000) or 1].copy())
            weights.append(np.full(len(intervals[-1]), len(steps) / max(1, len(intervals[-1]))))
        every = np.concatenate(intervals)
        return (
            float(np.quantile(every, 0.5, method="inverted_cdf", weights=np.concatenate(weights))) if len(every) else 1
        )

    def fill(self) -> None:
        """A gap takes its group's last value before it. Gaps at a group's start take the first value after them."""
        unfilled = set(range(len(self._parts)))
        for direction in (1, -1):
            carried: Records | None = None
            for number in range(len(self._parts))[::direction]:
                if unfilled.isdisjoint({number, number + direction}):
                    carried = None
                    continue
                records = self._read(self._parts[number])
                if _carry_forward(records[::direction], carried):
                    _write(records, self._parts[number])
                if not has_gap(records, ["features"]).any():
                    unfilled.discard(number)
                carried = records[::direction][-1:].copy()

    def drain(self) -> Iterator[Records]:
        for path in self._parts:
            records = self._read(path)
            path.unlink()
            yield records


def _write(records: Records, path: Path, mode: str = "wb") -> None:
    with path.open(mode) as file:
        file.write(np.ascontiguousarray(records).data)


def _keys(records: Records) -> Records:
    return records[["group", "time", "position"]].astype(KEY)


def _sorted(records: Records) -> Records:
    order = np.lexsort((records["position"], records["time"], records["group"]))
    return records if (np.diff(order) == 1).all() else _rows(records, order)


def _rows(records: Records, chosen: NDArray[Any]) -> Records:
    """`records[chosen]`, copied as plain bytes, which is several times as quick as field by field."""
    rows: Records = records.view(f"V{records.itemsize}")[chosen].view(records.dtype)
    return rows


def _carry_forward(records: Records, carried: Records | None) -> bool:
    """Fills in place, from the `carried` record before these. Returns whether there was a gap."""
    features, groups = records["features"], records["group"]
    gaps = np.isnan(features)
    if carried is not None and carried["group"][0] == groups[0]:
        features[0] = np.where(gaps[0], carried["features"][0], features[0])
    rows, columns = np.divmod(np.flatnonzero(gaps), gaps[0].size)
    by_column = np.argsort(columns, kind="stable")
    rows, columns = rows[by_column], columns[by_column]
    opens_group = (np.diff(groups, prepend=np.nan) != 0)[rows]
    opens_run = opens_group | (np.diff(rows, prepend=-2) != 1) | (np.diff(columns, prepend=-1) != 0)
    sources = (rows - ~opens_group)[opens_run][np.cumsum(opens_run) - 1]  # the row before each run of gaps
    cells = np.unravel_index(columns, gaps.shape[1:])
    features[rows, *cells] = features[sources, *cells]
    return bool(len(rows))


class Windows:
    """Follows sorted readings, and tells at which of those that it keeps a window starts."""

    def __init__(self, options: Options, interval: float, notes: Notes) -> None:
        self._options, self._interval, self._notes = options, interval, notes
        self._last: Records | None = None  # the last reading seen
        self._run = 0  # how many unbroken readings end with that one
        self._seen = self._kept = self._clashes = self._long_runs = self._breaks = 0
        self._files = self._changes_of_file = 0

    def advance(self, records: Records, is_usable: NDArray[np.bool_]) -> tuple[Records, NDArray[np.int64]]:
        """The readings to keep, and the starts of the windows that end in them, counted over all readings kept."""
        window = self._options.window or 1
        before = np.concatenate([records[:1] if self._last is None else self._last, records[:-1]])
        step = np.where(records["group"] == before["group"], records["time"] - before["time"], np.inf)
        step[0] = np.inf if self._last is None else step[0]
        self._last, self._seen = records[-1:].copy(), self._seen + len(records)

        is_repeat, is_copy = step == 0, np.zeros(len(records), bool)
        is_copy[is_repeat] = _add_nothing(records[is_repeat], before[is_repeat])
        self._clashes += int((is_repeat & ~is_copy).sum())
        files = file_numbers(records)
        changes_file, self._files = files != file_numbers(before), max(self._files, files.max() + 1)
        self._changes_of_file += int((changes_file & ~is_repeat & ~np.roll(is_repeat, 1)).sum())
        if not self._options.window:  # so several readings may share a time, such as a date
            is_emptier = records["position"] - before["position"] > POSITIONS_A_GAP // 2
            is_repeat = is_copy = is_copy & is_emptier
        self._notes.add(TWICE, int((is_copy & is_usable).sum()))
        follows = np.abs(step - self._interval) <= JITTER * self._interval
        if self._options.time:
            self._breaks += int((~follows & (step > 0) & (step < np.inf)).sum())
        else:
            follows = (step < np.inf) & (records["stretch"] == before["stretch"])

        # A copy changes nothing. Any other reading that is left out ends the run.
        keep = is_usable & ~is_repeat
        kept = np.cumsum(keep)
        origins = np.where(~is_copy & ~(keep & follows), kept - keep, -self._run)
        runs = kept - np.maximum.accumulate(origins)
        starts = self._kept + kept[keep & (runs >= window)] - window
        self._long_runs += int((keep & (runs == window)).sum())
        self._run, self._kept = int(runs[-1]), self._kept + int(kept[-1])
        return _rows(records, keep), starts

    def finish(self, source: str, windows: int) -> None:
        options = self._options
        most = MOST_CLASHING_SHARE * self._seen if options.joins_readings or options.window else math.inf
        interleave = self._changes_of_file > 4 * self._files + self._seen / 100
        if not options.group and self._clashes <= most and options.joins_readings and interleave:
            raise BadInput(
                f"{source}: the files' times interleave. If each file is one turbine's, pass group=\"<file>\". "
                'If all are one turbine\'s, pass group="<folder>".'
            )
        if self._clashes > most and (options.window or not options.group):
            raise BadInput(
                f'{source}: {self._clashes:,} readings share their "{options.time}" with another. If they are of '
                'several turbines, name the column that tells them apart with group="...", or pass group="<file>".'
            )
        if not options.window:
            self._notes.add("differing readings that share their time with another, all kept", self._clashes)
            return
        self._notes.add("readings that share their time with another, left out", self._clashes)
        apart = f" at intervals of {self._interval:g} (seconds, for dates)" if options.time else ""
        if self._kept and not windows:
            raise BadInput(f"{source}: no {options.window} readings follow each other{apart}. Pass a shorter window.")
        if self._breaks * (options.window - 1) > windows / 4:
            self._notes.add("gaps in time, which no window spans", self._breaks)
        if options.window > 1 and not (options.time or options.group):
            self._notes.add("windows of rows as they stand in a file, for want of time= and group=", windows)
        in_windows = windows + self._long_runs * (options.window - 1)
        self._notes.add("readings in stretches too short for a window, left out", self._kept - in_windows)


def _add_nothing(records: Records, others: Records) -> NDArray[np.bool_]:
    """Whether each value is a gap, or is the other's."""
    equal = np.ones(len(records), bool)
    for name in {"features", "label"}.intersection(records.dtype.names or ()):
        ours, theirs = records[name], others[name]
        equal &= ((ours == theirs) | (ours != ours)).all(tuple(range(1, ours.ndim)))
    return equal
