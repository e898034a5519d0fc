"""Finds the lines of a table that have a row's shape and are no readings, such as totals."""

import re
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from skerry.data.fields import GAPS
from skerry.data.header import STAMP
from skerry.data.options import Options, column_key

MOST_FOOT_LINES = 10


class Summaries:
    """They begin with a word where rows begin with a time, or end the file and lack a time or number that rows have.

    A line with a word among its values is none: it may be the header of columns in another order.
    """

    def __init__(self, names: list[str], first_row: list[str], options: Options) -> None:
        keys, time = list(map(column_key, names)), column_key(options.time or "")
        read = {*map(column_key, [*options.named_columns, *(options.features or names)])} - {""}
        words = {*options.categories, *map(column_key, options.ordering_columns)}
        words |= set(map(column_key, options.labels if options.classes else ()))
        stamps = (place for place, cell in enumerate(first_row[: len(names)]) if re.match(STAMP, cell))
        self._key = next(stamps, 0)  # the column that tells
        self._can_tell = keys[self._key] not in read - {time}
        self._tells_anywhere = self._key == 0 and keys[0] not in read
        self._values = [place for place, key in enumerate(keys) if key in read - words]
        self._rows = self._rows_with_digits = self._rows_with_stamps = self._last_run = 0

    def among(self, table: Any, is_last: bool) -> NDArray[np.bool_]:
        found = np.zeros(table.num_rows, bool)
        if not self._can_tell:
            return found
        cells = table.column(self._key)
        has_digit = _match(cells, r"\d")
        self._rows += len(cells)
        self._rows_with_digits += int(has_digit.sum())
        self._rows_with_stamps += int(_match(cells, rf"^\s*(?:{STAMP})").sum())
        if self._tells_anywhere and 2 * self._rows_with_stamps > self._rows:
            found = self._in_short_runs(_are_words(cells) & ~_match(cells, STAMP))
        foot = self._rows - self._rows_with_digits
        if is_last and 0 < foot <= min(MOST_FOOT_LINES, self._rows_with_digits) and not has_digit[-foot:].any():
            found[-foot:] |= len(table.column(0)[-foot:].unique()) == foot
        if found.any():
            for values in table.select(self._values).columns:
                found[found] = ~_are_words(values.filter(found))
        return found

    def _in_short_runs(self, words: NDArray[np.bool_]) -> NDArray[np.bool_]:
        """A long run of them is rows, whose times may be written as Jan 14 2026."""
        runs = np.cumsum(~words)
        lengths = np.bincount(runs, words, minlength=1)
        lengths[0] += self._last_run
        self._last_run = int(lengths[-1])
        return np.array(words & (lengths[runs] <= MOST_FOOT_LINES))


def _match(cells: Any, pattern: str) -> NDArray[np.bool_]:
    return np.array(pc.match_substring_regex(cells, pattern), bool)


def _are_words(cells: Any) -> NDArray[np.bool_]:
    is_gap = pc.is_in(pc.utf8_lower(pc.utf8_trim_whitespace(cells)), pa.array(GAPS))
    return np.array(pc.and_not(pc.match_substring_regex(cells, r"^\s*\pL"), is_gap), bool)
