"""What `read_rows` returns: rows or windows that are read from a copy, in any order."""

import bisect
import math
import os
import weakref
import zlib
from collections.abc import Iterator
from contextlib import suppress
from datetime import UTC, date
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import torch
from torch import Tensor

from skerry.data.batches import Table, add_counts, count_classes
from skerry.data.columns import Records
from skerry.data.copying import LENGTH_BYTES, START, Summary, checksum_of
from skerry.errors import BadInput
from skerry.fleet.units import parse_time

TIME_SAMPLES = 10_000  # from which `split` finds the time that holds out a share
SCAN_BYTES = 8 << 20

Span = tuple[int, int]  # of the copy's rows: the first, and the one past the last


class FileRows(Table):
    """`columns` names the features, in order. `notes` says which rows and files were left out, and why."""

    def __init__(self, path: Path, *, checks: bool = False) -> None:
        """With `checks`, reads the whole copy, and raises `msgspec.DecodeError` if it has gone bad."""
        self._path, self._descriptor = path, os.open(path, os.O_RDONLY)
        weakref.finalize(self, os.close, self._descriptor)
        end = os.fstat(self._descriptor).st_size - LENGTH_BYTES
        length = min(end, int.from_bytes(os.pread(self._descriptor, LENGTH_BYTES, end)))
        self.summary = msgspec.json.decode(os.pread(self._descriptor, length, end - length), type=Summary)
        if checks and self.summary.checksum != checksum_of(self._descriptor, end - length, self.summary):
            raise msgspec.DecodeError("its checksum is wrong")
        self.columns, self.notes = self.summary.columns, self.summary.notes
        self._record, self._readings_a_row = np.dtype(self.summary.fields), self.summary.window or 1
        self._fields = self._record.names or ()
        self._choose([(0, self.summary.rows)])

    def _choose(self, spans: list[Span]) -> None:
        self._spans = spans
        firsts, ends = np.array(spans).T
        self._ends = np.cumsum(ends - firsts)  # of each span, among our own rows
        self._shifts = ends - self._ends

    def _part(self, spans: list[Span]) -> "FileRows":
        """Of this very copy, though a newer one may have taken its name."""
        part = object.__new__(FileRows)
        vars(part).update(vars(self), _whole=self)  # which keeps the file open
        part._choose(spans)
        return part

    def __reduce__(self) -> tuple[Any, ...]:
        still_open = Path(f"/proc/{os.getpid()}/fd/{self._descriptor}")
        return _reopen, (self._path, still_open, self.summary.sources, self._spans)

    def __len__(self) -> int:
        return int(self._ends[-1])

    def take(self, indexes: Tensor) -> tuple[Any, ...]:
        records = self._records(indexes)
        parts = [records["features"] if self.summary.window else records["features"][:, 0]]
        if "label" in self._fields:
            parts.append(records["label"][:, -1])
        return tuple(torch.from_numpy(part.copy()) for part in parts)

    def moments(self, indexes: Tensor) -> Tensor:
        """For rows with times: a checksum of each one's group, and its time. Both outlast a change of the files."""
        records, names = self._records(indexes)[:, -1], self.summary.groups
        groups = [zlib.crc32(names[int(each)].encode()) for each in records["group"]] if names else [0] * len(records)
        return torch.from_numpy(np.stack([groups, records["time"]], 1, dtype=np.float64))

    def label_counts(self) -> Tensor | None:
        if self.summary.label_counts is None or len(self) == self.summary.rows:
            return None if self.summary.label_counts is None else torch.tensor(self.summary.label_counts)
        total = torch.zeros(0, dtype=torch.int64)
        for records in self.last_readings():
            counts = count_classes(torch.from_numpy(records["label"].copy()))
            total = total if counts is None else add_counts(total, counts)
        return total

    def last_readings(self) -> Iterator[Records]:
        """Of all rows, in order and in chunks. They hold a row's label, and its time and group if those are known."""
        step = max(1, SCAN_BYTES // self._record.itemsize)
        for first, end in self._spans:
            for row in range(first, end, step):
                yield from self._last_readings(row, min(row + step, end))

    def split(self, at: float | str | date = 0.1) -> tuple["FileRows", "FileRows"]:
        """The earlier rows and the later ones, such as for training and for holding out. No reading is in both.

        `at` is the later rows' share, or the time at which they begin. Without a `time` column, the later rows are that
        share of each group, which must stand in one file.
        """
        is_share, has_time = isinstance(at, float) and 0 < at < 1, self.summary.has_time
        series = list(self._series())
        if not (has_time or is_share or (isinstance(at, int) and len(series) == 1)):
            raise BadInput(f'split({at!r}) needs a column of times. Give read_rows time="...", or split by a share.')
        if not self.summary.knows_order:
            raise BadInput(
                f'split({at!r}) cannot know which file is the latest. Give read_rows time="...", or group="<file>" to '
                "hold out the end of each file."
            )
        cut = self._time_of_share(at) if isinstance(at, float) and is_share else _seconds(at)
        earlier: list[Span] = []
        later: list[Span] = []
        for first, end in series:
            if isinstance(at, float) and not has_time:
                count = max(end - first > 1, round(at * (end - first)))
                cut = self._value(end - count, "time", 0) if count else math.inf
            earlier.append((first, self._first_with(first, end, "time", cut, self._readings_a_row - 1)))
            later.append((self._first_with(first, end, "time", cut, 0), end))
        halves = self._part(earlier), self._part(later)
        for half, side in zip(halves, ("before", "after"), strict=True):
            if not len(half):
                raise BadInput(f"split({at!r}) leaves no rows {side} that time. Choose another.")
        return halves

    def _series(self) -> Iterator[Span]:
        """The rows of each group."""
        for first, end in self._spans:
            while first < end:
                last = self._first_with(first, end, "group", self._value(first, "group", 0) + 1, 0)
                yield first, last
                first = last

    def _time_of_share(self, share: float) -> float:
        indexes = np.linspace(0, len(self) - 1, min(len(self), TIME_SAMPLES)).round().astype(int)
        times = sorted(self._value(row, "time", 0) for row in self._in_copy(indexes))
        return times[-max(1, round(share * len(times)))]

    def _first_with(self, first: int, end: int, field: str, least: float, reading: int) -> int:
        """The first of these rows whose `reading` has a `field` of `least` or more."""
        return bisect.bisect_left(range(end), least, first, key=lambda row: self._value(row, field, reading))

    def _value(self, row: int, field: str, reading: int) -> float:
        if field not in self._fields:
            return row if field == "time" else 0
        return float(self._readings(self._first_reading(row) + reading, 1)[field][0])

    def _last_readings(self, first: int, end: int) -> Iterator[Records]:
        """Of consecutive rows, read in one go."""
        lasts = self._starts(first, end - first) if self.summary.window else np.arange(first, end)
        lasts = lasts + self._readings_a_row - 1
        if lasts[-1] - lasts[0] > 2 * len(lasts):  # few windows among many readings
            yield from self._last_readings(first, middle := (first + end) // 2)
            yield from self._last_readings(middle, end)
        else:
            whole = self._readings(lasts[0], lasts[-1] - lasts[0] + 1)
            yield whole if len(whole) == len(lasts) else whole[lasts - lasts[0]]

    def _records(self, indexes: Tensor) -> Records:
        """Each row's readings."""
        size = self._record.itemsize
        firsts = [self._first_reading(row) for row in self._in_copy(indexes.numpy())]
        read = b"".join([os.pread(self._descriptor, size * self._readings_a_row, first * size) for first in firsts])
        return np.frombuffer(read, self._record).reshape(-1, self._readings_a_row)

    def _in_copy(self, indexes: np.ndarray) -> list[int]:
        rows: list[int] = (indexes + self._shifts[self._ends.searchsorted(indexes, "right")]).tolist()
        return rows

    def _first_reading(self, row: int) -> int:
        return int(self._starts(row, 1)[0]) if self.summary.window else row

    def _starts(self, row: int, count: int) -> np.ndarray:
        offset = self.summary.readings * self._record.itemsize + row * START.itemsize
        return np.frombuffer(os.pread(self._descriptor, count * START.itemsize, offset), START)

    def _readings(self, first: int, count: int) -> Records:
        size = self._record.itemsize
        return np.frombuffer(os.pread(self._descriptor, count * size, first * size), self._record)


def _reopen(path: Path, still_open: Path, sources: str, spans: list[Span]) -> FileRows:
    """In another process. If the copy was replaced meanwhile, the process that read it still has it open."""
    for place in (path, still_open):
        with suppress(OSError, msgspec.DecodeError):
            if (rows := FileRows(place)).summary.sources == sources:
                return rows._part(spans)
    raise BadInput("These rows' files have changed since read_rows returned them. Call read_rows again.")


def _seconds(at: float | str | date) -> float:
    if isinstance(at, int | float):
        return at
    try:
        moment = parse_time(str(at))
    except ValueError:
        raise BadInput(f'split({at!r}): give a share such as 0.1, or a time such as "2026-11-01".') from None
    return moment.replace(tzinfo=moment.tzinfo or UTC).timestamp()
