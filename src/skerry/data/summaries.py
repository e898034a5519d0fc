"""Finds the lines of a table that have a row's shape and are no readings, such as totals."""

import re
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from skerry.data.fields import GAPS
from skerry.data.header import STAMP
from skerry.data.options import Options, column_key
from skerry.errors import BadInput

MOST_FOOT_LINES = 10
_SUM = r"((grand|sub)[ -]?)?(totals?|sum|(gesamt|zwischen)?summe|gesamt)"
_TOTAL = rf"(?i)^\s*{_SUM}([^\pL\d_-]|$)|(^|\s){_SUM}[\s:]*$"  # a word of its own, first or last
_AVERAGE = r"(?i)(^|\s)(average|mean)[\s:]*$"
_STATISTIC = r"(?i)^\s*(min(imum)?|max(imum)?|avg|median|mittel(wert)?|std\.? ?(dev)?|count)[\s:.]*$"
_WEEKDAY = r"(mon|tue|wed|thu|fri|sat|sun)[a-z]*\.?,? +"
_MONTH_FIRST = r"(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*\.?[-/ ]+\d\d?(st|nd|rd|th)?[-/, ]+\d"
_TIME = rf"(?i)^\s*({_WEEKDAY})?({STAMP}|{_MONTH_FIRST})"


class AveragesAmongRows(Exception):
    """The averages that were taken for rows are not all that the source holds, so it must be read again."""


class Averages:
    """They are a source's rows if all its lines are called so, and in the same words. Then they sum up no others."""

    def __init__(self, may_be_rows: bool = True) -> None:
        self._wording: str | None = None if may_be_rows else ""  # as the first lines show it. Empty for other rows

    def are_rows(self, cells: Any) -> bool:
        """Is told the names of all lines, a block at a time."""
        if self._wording != "":
            cells = cells.filter(~_match(cells, _TOTAL) & ~_match(cells, r"(?i)^\s*(average|mean)[\s:]*$"))
            if not (_match(cells, _AVERAGE) & _match(cells, r"\d")).all():
                self.meet("")
            elif len(cells):
                wordings = pc.replace_substring_regex(cells, rf"{_TIME}|[\d\s]", "").unique().to_pylist()
                self.meet(wordings[0] if len(wordings) == 1 else "")
        return bool(self._wording)

    def meet(self, wording: str) -> None:
        if self._wording is None:
            self._wording = wording
        elif self._wording not in ("", wording):
            raise AveragesAmongRows


class Summaries:
    """They lack the time that rows have, or end the file and lack a time or number that rows have.

    Many such lines in a row must be called totals, or they could as well be rows, and are refused.
    A line with a word among its values is none: it may be the header of columns in another order.
    """

    def __init__(
        self, shown: Path, names: list[str], first_row: list[str], options: Options, averages: Averages
    ) -> None:
        keys, time = list(map(column_key, names)), column_key(options.time or "")
        read = {*map(column_key, [*options.named_columns, *(options.features or names)])} - {""}
        words = {*options.categories, *map(column_key, options.ordering_columns)}
        words |= set(map(column_key, options.labels if options.classes else ()))
        stamps = (place for place, cell in enumerate(first_row[: len(names)]) if re.match(STAMP, cell))
        self._shown, self._key = shown, next(stamps, 0)  # the column that tells
        self._can_tell = keys[self._key] not in read - {time}
        self._is_unread = keys[self._key] not in read
        self._values = [place for place, key in enumerate(keys) if key in read - words]
        has_digits = bool(first_row and re.search(r"\d", first_row[self._key]))
        self._is_timed = keys[self._key] == time != "" or bool(first_row and re.match(_TIME, first_row[self._key]))
        inputs = read - set(map(column_key, options.ordering_columns))
        self._captions = [place for place in {0, self._key} if has_digits and keys[place] not in inputs]
        self._averages = averages
        self._sums, self._largest, self._is_in_sums = np.zeros(2), np.zeros(2), False  # since the last sums
        self._has_plain_numbers = True  # in every row so far
        self._rows = self._rows_with_digits = self._rows_with_stamps = self._last_run = self._foot = 0

    def among(self, table: Any, is_last: bool) -> NDArray[np.bool_]:
        found = np.zeros(table.num_rows, bool)
        rows_are_averages = self._averages.are_rows(table.column(self._key))
        if not self._can_tell:
            return found
        is_time = _match(table.column(self._key), _TIME)
        for place in self._captions:
            found |= _are_called(table.column(place), rows_are_averages) & (~is_time | (place == self._key))
        is_called = found.copy()
        firsts, cells = table.select([0, self._key]).filter(~found).columns
        found[~found] = self._unlike_rows(firsts, cells, is_time[~found], is_last)
        if self._is_timed and self._is_unread and self._values:
            found[~found] = self._blank_sums(
                table.select([self._key, self._values[0], self._values[-1]]).filter(~found)
            )
        self._has_plain_numbers &= bool(_match(table.column(self._key).filter(~found), r"^\s*\d+\s*$").all())
        if found.any():
            for values in table.select(self._values).columns:
                found[found] = ~_are_words(values.filter(found))
            if not self._is_timed and self._could_be_rows(table, found & is_called, is_last):
                raise BadInput(
                    f"{self._shown}: column {self._key + 1} has names with a number and a word such as Total, so their "
                    'lines may be totals or readings. To read them, name that column with group="...". To leave them '
                    'out, also pass missing="drop" and those names in missing_values=[...], or delete them.'
                )
        return found

    def _blank_sums(self, table: Any) -> NDArray[np.bool_]:
        """A row may lack a date too. So a line without one must add up the rows before it, or follow one that does."""
        is_blank, values = _match(table.column(0), r"^\s*$"), np.stack([*map(_amounts, table.columns[1:])], 1)
        found, start = np.zeros(len(values), bool), 0
        for line in (*np.flatnonzero(is_blank).tolist(), len(values)):
            self._sums += values[start:line].sum(0)
            self._largest = np.maximum(self._largest, np.abs(values[start:line]).max(0, initial=0))
            self._is_in_sums, start = self._is_in_sums and line == start, line
            if line == len(values):
                break
            adds_up = np.isclose(values[line], self._sums, rtol=1e-3) & (np.abs(self._sums) > 4 * self._largest)
            if adds_up.any() or (self._is_in_sums and found[:line][-MOST_FOOT_LINES:].sum() < MOST_FOOT_LINES):
                self._sums, self._largest, self._is_in_sums = np.zeros(2), np.zeros(2), True
                found[line], start = True, line + 1
        return found

    def _could_be_rows(self, table: Any, is_called: NDArray[np.bool_], is_last: bool) -> bool:
        """Whether such a line has a number in its name, and a value, and is no footer under plain numbers."""
        lines = table.filter(is_called)
        if self._rows and self._has_plain_numbers and is_last:  # a turbine's name would come again
            is_in_foot = np.arange(table.num_rows)[is_called] >= table.num_rows - MOST_FOOT_LINES
            if len(lines.column(self._key).filter(is_in_foot).unique()) == is_in_foot.sum():
                lines = lines.filter(~is_in_foot)
        has_value = np.full(lines.num_rows, not self._values)
        for values in lines.select(self._values).columns:
            has_value |= ~_are_gaps(values)
        return bool((_match(lines.column(self._key), r"\d") & has_value).any())

    def _unlike_rows(self, firsts: Any, cells: Any, is_time: NDArray[np.bool_], is_last: bool) -> NDArray[np.bool_]:
        found, has_digit = np.zeros(len(cells), bool), _match(cells, r"\d")
        self._rows += len(cells)
        self._rows_with_digits += int(has_digit.sum())
        self._rows_with_stamps += int(is_time.sum())
        has_times = 2 * self._rows_with_stamps > self._rows
        if has_times and self._is_unread and self._key == 0:
            found = _are_words(cells) & ~is_time
            lengths = np.bincount(np.cumsum(~found), found, minlength=1)
            lengths[0] += self._last_run
            self._last_run = int(lengths[-1])
            self._refuse_many(int(lengths.max()))
        elif has_times and self._is_unread:  # a later column may hold a date that some turbines lack, as of a service
            found = _match(cells, _STATISTIC)
        self._foot = int(has_digit[::-1].argmax()) if has_digit.any() else self._foot + len(cells)
        if is_last and 0 < (foot := self._foot) == self._rows - self._rows_with_digits:
            if has_times and self._is_unread:
                self._refuse_many(foot)
            if foot <= min(MOST_FOOT_LINES, self._rows_with_digits):
                found[-foot:] |= len(firsts[-foot:].unique()) == foot
        return found

    def _refuse_many(self, lines: int) -> None:
        if lines > MOST_FOOT_LINES:
            raise BadInput(
                f"{self._shown}: over {MOST_FOOT_LINES} lines in a row lack the time that others have in column "
                f"{self._key + 1}, and may be totals or readings. Give them times, or leave them out: begin them with "
                '#, or pass time="..." and missing="drop", with any words in missing_values=[...].'
            )


def _match(cells: Any, pattern: str) -> NDArray[np.bool_]:
    return np.array(pc.match_substring_regex(cells, pattern), bool)


def _are_called(cells: Any, rows_are_averages: bool) -> NDArray[np.bool_]:
    is_average = _match(cells, _AVERAGE)
    return _match(cells, _TOTAL) | (is_average & ~_match(cells, r"\d") if rows_are_averages else is_average)


def _amounts(cells: Any) -> NDArray[np.float64]:
    """With 0 for whatever is no plain number."""
    cells = pc.replace_substring(pc.utf8_trim_whitespace(cells), ",", ".")
    return np.array(pc.if_else(_match(cells, r"^-?\d+(\.\d+)?$"), cells, "0").cast(pa.float64()))


def _are_gaps(cells: Any) -> NDArray[np.bool_]:
    return np.array(pc.is_in(pc.utf8_lower(pc.utf8_trim_whitespace(cells)), pa.array(GAPS)), bool)


def _are_words(cells: Any) -> NDArray[np.bool_]:
    return _match(cells, r"^\s*\pL") & ~_are_gaps(cells)
