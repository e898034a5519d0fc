"""A few of a site's rows, by which a later start can tell whether its rows are where they were.

Every so many rows one is marked. So that many rows in a row hold a mark if they are old ones, and show how far they
have moved. Both take about the square root of the rows to read.
"""

import copy
import math
from collections import Counter

import numpy as np
from msgspec import Struct

from skerry.validation.reading import Indexes, Keys, Reader, keys_of

PROBES = 16
TREND_BITS = 48
MOST_EDITED = 0.02  # of the marks, and one more
LEAST_DISTINCT = 0.9  # of the marks, for a key that is met elsewhere to be the same row and not one that recurs


class Marks(Struct):
    stride: int
    values: list[int]  # a key of each marked row
    trends: list[int] = []  # and one of how the next few rows rise and fall, which new units do not change
    width: int = 0  # to which rows were cut or padded. That goes by the first row, which may be another later

    @classmethod
    def of(cls, reader: Reader) -> "Marks":
        stride = stride_of(reader.rows)
        values, trends = _keys(reader, np.arange(0, reader.rows, stride))
        return cls(stride, values.tolist(), trends.tolist(), reader.width)

    def hold(self, reader: Reader, shift: int) -> bool:
        """Whether the old rows that are left all lie this many places earlier."""
        places = self.stride * np.arange(len(self.values)) - shift
        numbers = np.flatnonzero((places >= 0) & (places < reader.rows))
        values, trends = _keys(self._as_then(reader), places[numbers])
        is_same = values == np.array(self.values, np.uint64)[numbers]
        if _tell(self.trends):
            is_same |= trends == np.array(self.trends, np.uint64)[numbers]
        return bool((~is_same).sum() <= min(MOST_EDITED * len(numbers) + 1, len(numbers) / 4 - 0.25))

    def found(self, reader: Reader, among: Indexes) -> list[tuple[int, int]]:
        """The marked rows that a sample of these meets, each with its old place and its new one."""
        firsts = np.linspace(0, max(0, len(among) - self.stride), PROBES, dtype=int)
        probed = among[np.unique((firsts[:, None] + np.arange(self.stride)).clip(0, len(among) - 1))]
        met = set()
        values, trends = _keys(reader := self._as_then(reader), probed)
        is_whole = probed + _run_rows(reader) <= reader.rows  # a trend that the end cuts short is like any other such
        for marked, keys, rows in (self.values, values, probed), (self.trends, trends[is_whole], probed[is_whole]):
            counts = Counter(marked if _tell(marked) else ())
            places = {key: self.stride * number for number, key in enumerate(marked) if counts[key] == 1}
            met |= {(places[key], row) for key, row in zip(keys.tolist(), rows.tolist(), strict=True) if key in places}
        return sorted(met)

    def _as_then(self, reader: Reader) -> Reader:
        if self.width and not reader.is_array:
            reader = copy.copy(reader)
            reader.width = self.width
        return reader


def stride_of(rows: int) -> int:
    return math.ceil(math.sqrt(rows) / 2)


def _tell(keys: list[int]) -> bool:
    return len(set(keys)) > LEAST_DISTINCT * len(keys)


def _run_rows(reader: Reader) -> int:
    return 1 + math.ceil(TREND_BITS / min(max(reader.width, 1), TREND_BITS))


def _keys(reader: Reader, rows: Indexes) -> tuple[Keys, Keys]:
    if not len(rows):
        return np.zeros(0, np.uint64), np.zeros(0, np.uint64)
    columns = np.unique(np.linspace(0, reader.width - 1, TREND_BITS, dtype=int))
    runs = (rows[:, None] + np.arange(_run_rows(reader))).clip(max=reader.rows - 1)
    needed = np.unique(runs)
    keys, values = zip(*((keys_of(chunk), chunk[:, columns]) for chunk in reader.chunks(needed)), strict=True)
    runs = np.searchsorted(needed, runs)
    readings = np.concatenate(values)[runs]
    rises = (readings[:, 1:] > readings[:, :-1]).reshape(len(rows), -1)
    return np.concatenate(keys)[runs[:, 0]], keys_of(rises.astype(np.uint32))
