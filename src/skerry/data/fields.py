"""Turns one column of a file into numbers or times, with NaN for each gap, or says which cell is in the way.

A message names the cell's place and never its text, because messages leave the site and rows must not.
"""

import re
from collections.abc import Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from functools import cached_property
from pathlib import Path
from statistics import median
from typing import Any, NamedTuple, Self, TypeAlias

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from skerry.data.options import Options, column_key
from skerry.errors import BadInput, QuotingError
from skerry.fleet.units import list_names

Column: TypeAlias = NDArray[Any] | pa.Array

GAPS = ("", "-", "--", "?", "na", "n/a", "nan", "null", "none", "nat", "#n/a", "#div/0!", "#value!", "#num!")
BOOLEANS = {"true": "1", "false": "0", "yes": "1", "no": "0", "on": "1", "off": "0"}
_SURE_POINT = r"^\s*[-+]?(\d*\.(\d{0,2}|\d{4,})|(0?|\d{4,})\.\d{3}|\d*\.\d+[eE][-+]?\d+)\s*$"
_DATE = re.compile(
    r"(\d{1,4})([-./ ])(\d{1,2}|[A-Za-z]{3,9})[-./ ](\d{1,4})"
    r"(?:(,? |T)\d{1,2}:\d\d(:\d\d)?([.,]\d+)?( [AP]M)?( [A-Z]{3,4})?)?"
)
WHOLE_CODE = r"^(-?\d+)[.,]00?$"  # beside a gap, pandas writes 101 as 101.0
_DAYS_END = r"(\d,?[ T])24(:00(?::00(?:[.,]0+)?)?(?:$|[-+Z ]))"
_SHORTHANDS = {"%F": "%Y-%m-%d", "%T": "%H:%M:%S", "%R": "%H:%M", "%D": "%m/%d/%y", "%e": "%d"}  # of C's strptime
_ZONE_HOURS = {  # strptime reads only this machine's zone, and ignores it. CST and IST are several zones each
    0: "UTC GMT WET", 1: "CET MEZ WEST BST", 2: "CEST MESZ EET", 3: "EEST", 10: "AEST", 11: "AEDT",
    -4: "EDT", -5: "EST", -6: "MDT", -7: "MST PDT", -8: "PST",
}  # fmt: skip
_OFFSETS = {name: f"{hours:+03}00" for hours, names in _ZONE_HOURS.items() for name in names.split()}
_ZONE = re.compile(rf"(?<![A-Z])({'|'.join(_OFFSETS)})(?![A-Z])")
_COMPACT_ENDS = "%m%d%H%M%S", "%m%d%H%M", "%m%d%H", "%m%d"  # of stamps in digits, after the year


@dataclass(frozen=True)
class Chunk:
    """Some rows of a file."""

    file: Path
    columns: list[tuple[str, Column]]  # with the names as the file spells them
    delimiter: str | None
    left_out: NDArray[np.int64] | None  # for each row, how many of the file's lines were left out before it
    indexes: Sequence[tuple[str, Column]] = ()  # are read only if they are asked for

    @classmethod
    def of(
        cls,
        file: Path,
        columns: Iterable[tuple[str, Column]],
        delimiter: str | None = None,
        left_out: NDArray[np.int64] | None = None,
    ) -> Self:
        """Leaves out a table's row numbers, which pandas saves unnamed or under a name of its own."""
        named, indexes = list[tuple[str, Column]](), list[tuple[str, Column]]()
        for name, column in columns:
            if key := column_key(name):
                (indexes if re.fullmatch("__index_level_.*|unnamed: .*", key) else named).append((name, column))
        return cls(file, named, delimiter, left_out, indexes)

    def __len__(self) -> int:
        return len(self.columns[0][1]) if self.columns else 0

    def __getitem__(self, name: str) -> Column:
        """Letter case counts only where it tells two columns apart."""
        if not (found := self._by_key.get(column_key(name))):
            problem = f'{self.file}: there is no column "{name}".'
            raise QuotingError(f"{problem} It has: {list_names([each for each, _ in self.columns])}.", problem)
        exact = [column for spelling, column in found if spelling.strip() == name.strip()]
        if len(found) > 1 and len(exact) != 1:
            raise BadInput(f'{self.file}: the column "{name}" appears twice. Keep one.')
        return exact[0] if exact else found[0][1]

    @cached_property
    def _by_key(self) -> dict[str, list[tuple[str, Column]]]:
        found: dict[str, list[tuple[str, Column]]] = {}
        for name, column in (*self.columns, *self.indexes):
            found.setdefault(column_key(name), []).append((name, column))
        return found


class BadField(Exception):
    def __init__(self, row: int, problem: str) -> None:
        self.row, self.problem = row, problem


class NotANumber(BadField):
    """The cell holds a word or a time. What helps depends on what the column is for."""


def require(sound: Any, problem: str) -> None:
    sound = np.asarray(sound)
    if not sound.all():
        raise BadField(int(np.argwhere(~sound)[0, 0]), problem)


def numbers(column: Column, options: Options) -> NDArray[Any]:
    """Of shape (rows, ...) for a column of arrays."""
    values = column if isinstance(column, np.ndarray) and column.dtype.kind in "biuf" else _parse(column, options)
    sentinels = []
    for text in options.missing_values:
        with suppress(ValueError):
            sentinels.append(float(text.replace(",", ".") if options.decimal == "," else text))
    stored = np.array(sentinels, values.dtype if values.dtype.kind == "f" else None)
    if values.dtype == np.float64:  # it may have been widened
        with np.errstate(over="ignore"):
            stored = np.append(stored, stored.astype(np.float32))
    if sentinels and (is_gap := np.isin(values, stored)).any():
        return np.where(is_gap, np.nan, values)
    return values


def _parse(given: Column, options: Options) -> NDArray[Any]:
    column = _arrow(given)
    if hasattr(column, "flatten") and not pa.types.is_struct(column.type):
        lengths = pc.list_value_length(column).fill_null(-1).to_numpy()
        require(lengths == max(lengths[0], 1), "has another length. Give all rows one shape")
        inner = _parse(column.flatten(), options)
        return inner.reshape(len(column), -1, *inner.shape[1:])
    if pa.types.is_temporal(column.type):
        raise NotANumber(0, "is a time")
    if pa.types.is_floating(column.type):
        return _numpy(column)
    if pa.types.is_decimal(column.type):  # a direct cast need not give the nearest float
        return _numpy(column.cast(pa.string()).cast(pa.float64()))
    if is_text(column) and options.missing_values:  # as the file writes them
        column = _present(pc.utf8_trim_whitespace(column), options)
    if is_text(column) and options.decimal == ",":
        column = pc.replace_substring(pc.replace_substring(_ungrouped(column, "."), ".", "!"), ",", ".")
    if np.dtype(options.dtype).kind in "iu" and (is_text(column) or pa.types.is_integer(column.type)):
        with suppress(pa.ArrowException):  # floats would round the large ones
            return _numpy(column.cast(pa.int64()))
    try:
        return _numpy(column.cast(pa.float64(), safe=False))
    except pa.ArrowException:
        if not is_text(column):
            raise NotANumber(0, "is not a number") from None
    return _numpy(_from_words(column, options))


def _from_words(column: Any, options: Options) -> Any:
    """The slower way, for a column with more in it than plain numbers."""
    words = _present(pc.ascii_lower(pc.utf8_trim_whitespace(column)), options)
    try:
        return words.cast(pa.float64())
    except pa.ArrowInvalid:
        words = pc.coalesce(pc.take(list(BOOLEANS.values()), pc.index_in(words, pa.array(BOOLEANS.keys()))), words)
        words = pc.replace_substring(_ungrouped(words, ",") if options.decimal == "." else words, "\u2212", "-")
    try:
        return words.cast(pa.float64())
    except pa.ArrowInvalid:
        row = _first_failure(words, pa.float64())
    if re.fullmatch(r"[-+]?[\d.,!'\s]+(e[-+]?\d+)?", str(words[row])):
        if options.decimal:
            raise BadField(
                row, f'is not a plain number with decimal="{options.decimal}". Mend it, or pass the other mark'
            )
        raise BadField(
            row, 'is not a plain number. Pass decimal="," or decimal="." to say which mark is the decimal one'
        )
    raise NotANumber(row, "is not a number")


def _ungrouped(column: Any, mark: str) -> Any:
    """From 1.500,5 to 1500,5, once the caller has said which mark is the decimal one."""
    marks = f"[{mark}' \u00a0\u202f]"
    grouped = pc.match_substring_regex(column, rf"^\s*[-+]?[1-9]\d{{0,2}}({marks}\d{{3}})+([^{mark}\d]\d*)?\s*$")
    if not pc.any(grouped).as_py():
        return column
    return pc.if_else(grouped, pc.replace_substring_regex(column, marks, ""), column)


def doubtful_point(columns: Sequence[Any]) -> tuple[int, int] | bool:
    """The column and row of a 1.500 that may mean 1500. Otherwise whether a cell proves that points are decimal."""
    if any(pc.any(pc.match_substring_regex(column, _SURE_POINT)).as_py() for column in columns):
        return True
    rows = (pc.index(pc.match_substring_regex(column, r"^\s*[-+]?\d+\.\d{3}\s*$"), True).as_py() for column in columns)
    return next(((place, row) for place, row in enumerate(rows) if row >= 0), False)


class Marked(NamedTuple):
    """Numbers that all have one mark, which may group thousands or be the decimal one."""

    mark: str
    size: float  # their median, if it is the decimal one
    digits: int  # the most that follow it

    def groups_thousands_beside(self, fractions: Self) -> bool:
        """Whether they have other digits than those fractions, and would be much smaller as fractions."""
        return self.digits == 3 != fractions.digits and fractions.size > 3 * self.size


def only_mark(column: Any) -> Marked | None:
    """If many of a column's numbers have one mark, and none has the other."""
    counts = {mark: pc.sum(pc.match_substring(column, mark), min_count=0).as_py() for mark in ".,"}
    if min(counts.values()) or max(counts.values()) < 8:
        return None
    cells = column.filter(pc.match_substring(column, mark := max(counts, key=counts.__getitem__)))[:1000].to_pylist()
    parts = [found.groups() for cell in cells if (found := re.search(r"(\d*)[.,](\d+)", cell))] or [("0", "0")]
    return Marked(mark, median(float(".".join(each)) for each in parts), max(len(each[1]) for each in parts))


def positions(column: Column, known: Sequence[str], problem: str, options: Options) -> NDArray[np.float64]:
    """Each cell's position among the `known` names."""
    words, names = _folded(_arrow(column)), _folded(pa.array(known, pa.string()))
    if (found := pc.index_in(words, names)).null_count:
        words, names = (
            pc.replace_substring_regex(each, WHOLE_CODE, r"\1") for each in (_present(words, options), names)
        )
        found = pc.coalesce(found, pc.index_in(words, names))
    require(pc.or_(found.is_valid(), _present(words, options).is_null()), problem)
    return _numpy(found.cast(pa.float64()))


def distinct_names(column: Column, options: Options) -> tuple[list[str], NDArray[np.float64]]:
    """The names that occur, and each cell's position among them. 1, 01 and 1.0 are one name, as are T1 and t1."""
    spelt = _arrow(column).cast(pa.string()).dictionary_encode()
    words = _present(_folded(spelt.dictionary), options)
    words = _present(pc.replace_substring_regex(words, r"^(-?)0*(\d+)([.,]0+)?$", r"\1\2"), options)
    if options.similar_names == "same":
        words = plain_names(words)
    encoded = words.dictionary_encode()
    return encoded.dictionary.to_pylist(), _numpy(encoded.indices.take(spelt.indices).cast(pa.float64()))


def plain_names(names: Any) -> Any:
    """Without the marks and zeros before a number, so that t01, t-1 and t1 are alike."""
    return pc.replace_substring_regex(names, r"^([\pL\pM]+)[ _-]*0*(\d+)$", r"\1\2")


def seconds(given: Column, options: Options) -> tuple[NDArray[np.float64], bool]:
    """Seconds since 1970, with UTC for times that name no zone, and whether they are plain numbers, such as cycles.

    Those stay as they are.
    """
    column, ends_day = _arrow(given), np.zeros(1, bool)
    if not is_text(column) and not pa.types.is_temporal(column.type) and not options.time_format:
        column = pa.array(numbers(column, options).astype(np.float64))
    elif not pa.types.is_temporal(column.type):
        words = _present(pc.utf8_trim_whitespace(column.cast(pa.string())), options)
        if options.time_format:
            column = _stated_times(words, options.time_format)
        else:
            ends_day = _numpy(pc.match_substring_regex(words, _DAYS_END).fill_null(False))
            words = pc.replace_substring_regex(words, _DAYS_END, r"\100\2") if ends_day.any() else words
            column = _times(words, options)
    if pa.types.is_temporal(column.type):
        require([not pa.types.is_time(column.type)], "is a time of day. Name a column that has the date too")
        kind = pa.duration("us") if pa.types.is_duration(column.type) else pa.timestamp("us")
        column = column.cast(kind, safe=False).cast(pa.int64()).cast(pa.float64(), safe=False)
        return _numpy(pc.divide(column, 1e6)) + 86_400 * ends_day, False
    if options.window and (form := _compact_format(_numpy(column))):
        raise BadField(0, f'is a date in digits, so each new day would look like a gap. Pass time_format="{form}"')
    return _numpy(column), True


def _stated_times(words: Any, stated: str) -> Any:
    form = re.sub("%.", lambda code: _SHORTHANDS.get(code[0], code[0]), stated)
    half_days = form.replace("%H", "%I") if "%p" in form else form  # beside %H, strptime ignores a PM
    midnight = re.sub(r"(?<=%[dmYybB])[ ,T]+%[HI](\W*%[MSfp])+$", "", form)  # a spreadsheet leaves that time off

    def parse(word: str) -> datetime | None:
        if found := parsed_time(word, half_days) or parsed_time(word, form) or parsed_time(word, midnight):
            return found
        found = parsed_time(re.sub(_DAYS_END, r"\g<1>00\2", word), form)
        return found and found + timedelta(days=1)

    distinct = words.dictionary_encode()  # pyarrow is quicker, but takes 26 for a year and 31 February for a day
    times = pa.array(map(parse, distinct.dictionary.to_pylist()), pa.timestamp("us")).take(distinct.indices)
    require(pc.equal(times.is_valid(), words.is_valid()), f'does not fit time_format="{stated}". Change that')
    return times


def _times(words: Any, options: Options) -> Any:
    kinds = (pa.timestamp("ns"), pa.timestamp("ns", "UTC"))
    for kind in kinds:
        with suppress(pa.ArrowInvalid):
            return words.cast(kind)
    try:
        return pa.array(numbers(words, options).astype(np.float64))
    except BadField as fault:
        row = max(fault.row, *(_first_failure(words, kind) for kind in kinds))
        if options.decimal is None and re.fullmatch(r"\d+,\d+", str(words[row])):
            raise
    raise BadField(row, f"is not an ISO 8601 time. Say how it is written, as in {_likely_formats(str(words[row]))}")


def parsed_time(word: str, time_format: str) -> datetime | None:
    try:
        if time_format == "%s":
            return datetime.fromtimestamp(int(word), UTC)
        if "%Z" in time_format and "%z" not in time_format and (zone := _ZONE.search(word)):
            word, time_format = word.replace(zone[0], _OFFSETS[zone[0]]), time_format.replace("%Z", "%z")
        return datetime.strptime(word, time_format)
    except (ValueError, OverflowError, re.error):
        return None


def _compact_format(stamps: NDArray[np.float64]) -> str | None:
    """The format of numbers that are all dates, such as 2026030114. A year of two digits takes many to be sure of."""
    words = [f"{stamp:.0f}" for stamp in np.unique(stamps[np.isfinite(stamps)])[:200]]
    for year, fewest, opening in (("%Y", 1, "19|20"), ("%y", 100, "")):
        for form in (year + end for end in _COMPACT_ENDS if len(words) >= fewest):
            digits = len(form) + 2 * (year == "%Y")
            if all(len(word) == digits and re.match(opening, word) and parsed_time(word, form) for word in words):
                return form
    return None


def _likely_formats(cell: str) -> str:
    if not (found := _DATE.fullmatch(cell)):
        return 'time_format="%d/%m/%Y %H:%M"'
    first, mark, month, last, space, with_seconds, fraction, half_day, zone = found.groups()
    rest = ":%S" * bool(with_seconds) + (f"{fraction[0]}%f" if fraction else "") + " %p" * bool(half_day)
    clock = f"{space}{'%I' if half_day else '%H'}:%M{rest}{' %Z' * bool(zone)}" if space else ""
    year = "%Y" if len(last) == 4 else "%y"
    orders = [("%Y", "%m", "%d")] if len(first) == 4 else [("%d", "%m", year), ("%m", "%d", year)]
    formats = [f'time_format="{mark.join(order)}{clock}"' for order in orders]
    return " or ".join(formats) if month.isdigit() else formats[0].replace("%m", "%b")


def is_text(column: Column) -> bool:
    return isinstance(column, pa.Array) and pa.types.is_string(column.type)


def _arrow(column: Column) -> Any:
    if isinstance(column, np.ndarray) and column.dtype.kind in "mM":
        column = column.astype(f"{column.dtype.kind}8[us]")  # pyarrow has no minutes or hours
    array = pa.array(column) if isinstance(column, np.ndarray) else column
    array = array.dictionary_decode() if pa.types.is_dictionary(array.type) else array
    return array.cast(pa.string()) if array.type in (pa.large_string(), pa.string_view(), pa.binary()) else array


def _numpy(array: Any) -> NDArray[Any]:
    values: NDArray[Any] = array.to_numpy(zero_copy_only=False)
    return values


def _present(words: Any, options: Options) -> Any:
    """With null for each way of writing a gap."""
    gaps = pa.array([*GAPS, *(text.strip().lower() for text in options.missing_values)])
    return pc.if_else(pc.is_in(pc.utf8_lower(words), gaps), None, words)


def _folded(names: Any) -> Any:
    return pc.utf8_lower(pc.utf8_normalize(pc.utf8_trim_whitespace(names.cast(pa.string())), "NFKD"))


def _first_failure(words: Any, kind: Any) -> int:
    """The first row that cannot be cast to `kind`, by bisection."""
    low, high = 0, len(words) - 1
    while low < high:
        middle = (low + high) // 2
        try:
            words[low : middle + 1].cast(kind)
            low = middle + 1
        except pa.ArrowInvalid:
            high = middle
    return low
