"""Chooses the features' columns, and turns each chunk of a file into records."""

import os
import re
import zlib
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from skerry.data import fields
from skerry.data.batches import MOST_CLASSES
from skerry.data.clocks import Clock
from skerry.data.fields import BadField, Chunk, Column, NotANumber, require
from skerry.data.files import folder_of
from skerry.data.options import BY_FILE, BY_FOLDER, Options, column_key
from skerry.errors import BadInput, QuotingError
from skerry.fleet.units import list_names

Records = NDArray[np.void]  # features, and as needed label, time, group, position, stretch and turbine

POSITIONS_A_FILE = 2**36  # a reading's position is its file's number times this, plus its row
POSITIONS_A_GAP = 2**56  # are added, so that the fullest of the readings that share a time comes first
LARGEST_EXACT_FLOAT = 2**53
_SUFFIX = r".?(id|name|no|nr|number|code)?\.?"
_SURE_TURBINE = re.compile(rf"(wind.?)?(turbine|wtg|wec|wea|anlage|unit|asset|device|machine|engine|station){_SUFFIX}")
_TURBINE = re.compile(rf"{_SURE_TURBINE.pattern}|serial{_SUFFIX}|id|name")  # the last three may number the rows
_MIXED = (
    '{}: the rows seem to be of several turbines. Name the column that tells them apart, as in group="{}". If each '
    'file or folder is one turbine\'s, pass group="<file>" or group="<folder>".'
)
_SIMILAR = (
    'differs from an earlier name only by zeros or marks, as A01 from A1. Pass similar_names="same" if such names are '
    'one turbine\'s, and similar_names="different" if not'
)
_GAP = 'is empty or not finite. Pass missing="drop" to leave such rows out, or missing="fill"'


class Converter:
    """Converts a source's chunks, in order. With `missing`, a record holds NaN for each gap, in a float type."""

    def __init__(self, options: Options) -> None:
        self._options = options
        self.features = list(options.features or ())
        self.gaps: dict[str, int] = {}  # by column
        self.files: list[Path] = []  # by number
        self.clock = Clock(options)
        self._groups: dict[tuple[str, int], int] = {}
        self._spellings: dict[str, str] = {}  # the first of each group's name, by its plainest
        self._turbines: dict[str, set[str]] = {}  # the values of each unread column that may name one
        self._file, self._files_done, self._rows_done, self._has_decimal_point = Path(), -1, 0, False
        self._nameless_rows = 0
        self._marks: dict[str, dict[str, list[tuple[fields.Marked, str, Path]]]] = {}  # by column and mark
        self._kinds_of_time: set[bool] = set()
        self._read: set[str] = set()  # the keys of the columns
        self._nulls: dict[str, Path] = {}  # by column of words: the first table with a null in it
        self._blanks: set[str] = set()  # the columns in which a table has spelt a listed word that looks like a gap

    @property
    def group_names(self) -> list[str]:
        """By number. A file or folder goes by its place among the others, since all may move together."""
        names = [name for name, _ in self._groups] if self._options.group else []
        if names and self._options.group in (BY_FILE, BY_FOLDER):
            top = os.path.commonpath([Path(name).absolute().parent for name in names])
            return [os.fsencode(os.path.relpath(name, top)).decode(errors="replace") for name in names]
        return names

    @property
    def is_group_a_feature(self) -> bool:
        return bool(self._options.group and column_key(self._options.group) in map(column_key, self.features))

    @property
    def knows_order(self) -> bool:
        """Without times, nothing says in which order a turbine's files were written."""
        names = [name for name, _ in self._groups] or [""] * (self._files_done + 1)
        return bool(self._options.time) or len(set(names)) == len(names)

    def convert(self, chunk: Chunk) -> Records:
        options = self._options
        if chunk.file != self._file:
            self._file, self._files_done, self._rows_done = chunk.file, self._files_done + 1, 0
            self._has_decimal_point, self._turbines = False, self._turbines if options.time else {}
            self.files.append(chunk.file)
            self._check_columns(chunk)
            self._read = set(map(column_key, (*options.named_columns, *self.features)))
        self._check_points(chunk)
        self._check_marks(chunk)
        if options.joins_readings and not options.group:
            self._check_one_turbine(chunk)
        parts = [self._feature(chunk, name) for name in self.features]
        is_array = len(parts) == 1 and parts[0].ndim > 1
        record = {"features": parts[0] if is_array else _side_by_side(parts)}
        if isinstance(options.label, str):
            record["label"] = self._label(chunk, options.label)
        elif options.labels:
            record["label"] = _side_by_side([self._label(chunk, name) for name in options.labels])
        if options.needs_order:
            record |= self._order(chunk, record)
        self._rows_done += len(chunk)
        records = np.empty(len(chunk), [(name, values.dtype, values.shape[1:]) for name, values in record.items()])
        for name, values in record.items():
            records[name] = values
        return records

    def check(self) -> None:
        """Once all are read."""
        self.clock.check(self.files)
        for name, file in self._nulls.items():
            if name not in self._blanks:
                raise BadInput(
                    f'{file}: "{name}" has nulls, and never the listed word that is empty or looks like a gap. '
                    "Tools such as pandas save that word as null. If so, save the file with the word in place of "
                    f'each null. If the nulls are gaps, pass missing_values={{"{name}": "null"}}.'
                )

    def _positions(self, chunk: Chunk, name: str, known: Sequence[str], problem: str) -> NDArray[np.float64]:
        found = fields.positions(chunk[name], known, problem, options := self._options.for_column(name))
        like_gaps = fields.GAPS if name in options.labels else ("",)
        blanks = [place for place, word in enumerate(known) if column_key(word) in like_gaps]
        if blanks and not chunk.delimiter and "null" not in map(column_key, options.missing_values):
            self._blanks.update([name] if np.isin(found, blanks).any() else [])
            if getattr(chunk[name], "null_count", 0):
                self._nulls.setdefault(name, chunk.file)
        return found

    def _check_columns(self, chunk: Chunk) -> None:
        options = self._options
        for name in (*options.named_columns, *self.features):
            chunk[name]  # raises unless it is there once
        if options.features is not None:
            return
        taken = set(map(column_key, (*options.named_columns, *self.features)))
        others = [name for name, _ in chunk.columns if column_key(name) not in taken]
        if self.features and others:
            raise BadInput(
                f'{chunk.file}: the files before it have no column "{others[0]}". Choose with features=[...].'
            )
        self.features = self.features or self._in_name_order(chunk, others)

    def _in_name_order(self, chunk: Chunk, names: list[str]) -> list[str]:
        """A file's own order could differ from site to site, so only the order of the names is taken as meant."""
        if not names:
            raise BadInput(f"{chunk.file}: there are labels but no features. Add at least one other column.")
        usable = [name for name in names if self._holds_numbers(chunk, name)]
        in_order = sorted(names, key=lambda name: re.sub(r"\d+", lambda digits: digits[0].zfill(20), column_key(name)))
        if usable and usable != in_order:
            unusable = [name for name in names if name not in usable]
            cause = (
                f"{list_names(unusable, 5)} cannot be features" if unusable else "all sites need one order of columns"
            )
            raise BadInput(f"{chunk.file}: {cause}. Fix it by passing features={usable}.")
        return names

    def _holds_numbers(self, chunk: Chunk, name: str) -> bool:
        if column_key(name) in self._options.categories:
            return True
        try:
            fields.numbers(chunk[name][:100], self._options)
        except BadField as fault:
            return not isinstance(fault, NotANumber) or fault.row > 0
        return True

    def _check_points(self, chunk: Chunk) -> None:
        """Where the delimiter is no comma, a point may group thousands."""
        if self._options.decimal or chunk.delimiter in (None, ",") or self._has_decimal_point:
            return
        names = [*self.features, *self._options.labels]
        names += [self._options.time] if self._options.time and not self._options.time_format else []
        found = fields.doubtful_point([chunk[name] for name in names])
        if isinstance(found, tuple):
            problem = 'has a point that may group thousands. Pass decimal="," if it does, and decimal="." if not'
            raise self._fault(names[found[0]], found[1], problem)
        self._has_decimal_point = found

    def _check_marks(self, chunk: Chunk) -> None:
        """`decimal` holds for every file, so in one from another locale 21.577 would be read as 21577."""
        if not (self._options.decimal and chunk.delimiter) or self._rows_done:
            return
        marks = {name: fields.only_mark(chunk[name]) for name in (*self.features, *self._options.labels)}
        found = {name: each for name, each in marks.items() if each}
        for name, own in found.items() if len({each.mark for each in found.values()}) == 1 else ():
            seen = self._marks.setdefault(name, {".": [], ",": []})
            seen[own.mark].append((own, chunk.delimiter, chunk.file))
            for other, delimiter, file in seen["." if own.mark == "," else ","]:
                fractions, grouped = (own, other) if own.mark == self._options.decimal else (other, own)
                is_first = fractions is seen[fractions.mark][0][0]
                if is_first and not (delimiter == chunk.delimiter and grouped.groups_thousands_beside(fractions)):
                    raise BadInput(
                        f'{chunk.file}: the numbers of "{name}" have only "{own.mark}", and those in {file.name} only '
                        f'"{other.mark}". Save all files with one decimal mark, or read each kind by itself.'
                    )

    def _check_one_turbine(self, chunk: Chunk) -> None:
        """A column tells turbines apart if it is called so, or if a few words take turns in it."""
        for name, column in chunk.columns:
            is_named = bool(_TURBINE.fullmatch(column_key(name)))
            if column_key(name) in self._read or not (is_named or fields.is_text(column)):
                continue
            names, places = fields.distinct_names(column if is_named else column[:1000], self._options)
            count = len(names)
            take_turns = 1 < count <= len(places) / 3 and np.mean(places[count:] == places[:-count]) > 0.9
            if take_turns and np.mean(np.diff(places) != 0) > 0.9 and not self._holds_numbers(chunk, name):
                is_named = True
            if is_named and (count < len(places) or count == 1):  # or it numbers the rows
                self._turbines.setdefault(name, set()).update(names)
            if len(self._turbines.get(name, ())) > 1:
                raise QuotingError(*(_MIXED.format(chunk.file, shown) for shown in (name, "...")))

    def _feature(self, chunk: Chunk, name: str) -> NDArray[Any]:
        options = self._options.for_column(name)
        advice = f'Leave it out of features=[...], list its words with categories={{"{name}": [...]}}'
        with self._column(chunk, name, f"{advice}, or add the cell's text to missing_values=[...]") as column:
            if (known := options.categories.get(column_key(name))) is None:
                return self._stored(name, fields.numbers(column, options), options.dtype)
            found = self._positions(chunk, name, known, "is not one of its categories. Add it to categories=")
            one_hot = np.where(np.isnan(found)[:, None], np.nan, found[:, None] == np.arange(len(known)))
            return self._stored(name, one_hot, options.dtype)

    def _label(self, chunk: Chunk, name: str) -> NDArray[Any]:
        options = self._options.for_column(name)
        advice = (
            "Add the cell's text to missing_values=[...]"
            if options.regression
            else "List every class with classes=[...]"
        )
        with self._column(chunk, name, advice) as column:
            if options.classes is None:
                values = fields.numbers(column, options)
            else:
                values = self._positions(chunk, name, options.classes, "is not one of the classes. Add it to classes=")
            if options.regression:
                return self._stored(name, values, "float32")
            values = values.astype(np.float64)
            is_class = (values == values.round()) & (values >= 0) & (values < MOST_CLASSES)
            problem = "is not a class number. Pass regression=True for quantities, or count classes from 0"
            require(is_class | ~np.isfinite(values), problem)
            return self._stored(name, values.reshape(-1) if values.size == len(values) else values, "int64")

    def _order(self, chunk: Chunk, read: dict[str, NDArray[Any]]) -> dict[str, NDArray[Any]]:
        options = self._options
        first = self._files_done * POSITIONS_A_FILE + self._rows_done
        position = np.arange(first, first + len(chunk))
        time, names, places = position.astype(np.float64), [""], np.zeros(len(chunk))
        if options.time:
            with self._column(chunk, options.time, "Name a column of times") as column:
                time, is_number = fields.seconds(column, options.for_column(options.time))
                time = self._stored(options.time, time, "float64")
                self._kinds_of_time.update([is_number] if np.isfinite(time).any() else [])
                require([len(self._kinds_of_time) < 2], "is of another kind than earlier times. Write all alike")
            gaps = sum(np.isnan(values).reshape(len(chunk), -1).sum(1) for values in read.values())
            position = position + np.minimum(gaps, 127) * POSITIONS_A_GAP
        if options.group in (BY_FILE, BY_FOLDER):
            names = [str(chunk.file if options.group == BY_FILE else folder_of(chunk.file))]
        elif options.group:
            with self._column(chunk, options.group, "") as column:
                names, places = fields.distinct_names(column, options.for_column(options.group))
                self._check_spellings(names, places)
                places = self._stored(options.group, places, "float64")
        keys = [(name, 0 if options.time else self._files_done) for name in names]  # only times can order files
        numbers = np.array([*(self._groups.setdefault(key, len(self._groups)) for key in keys), np.nan], np.float32)
        order = {"time": time, "group": numbers[np.nan_to_num(places, nan=-1).astype(int)], "position": position}
        if options.time:
            with self._column(chunk, options.time, ""):
                self.clock.follow(time, order["group"], are_numbers=is_number, opens_file=not self._rows_done)
        if not options.time:  # so only this shows where a row was left out
            nameless = self._nameless_rows + np.cumsum(np.isnan(places))
            self._nameless_rows = int(nameless[-1])
            order["stretch"] = nameless + (0 if chunk.left_out is None else chunk.left_out)
        elif not options.group:
            order["turbine"] = self._named_turbines(chunk)
        return order

    def _check_spellings(self, names: list[str], places: NDArray[np.float64]) -> None:
        plain = [] if self._options.similar_names else fields.plain_names(pa.array(names, pa.string())).to_pylist()
        for place, key in enumerate(plain):
            if self._spellings.setdefault(key, names[place]) != names[place]:
                raise BadField(int(np.argmax(places == place)), _SIMILAR)

    def _named_turbines(self, chunk: Chunk) -> NDArray[np.int64]:
        """A number for each row, which differs where a column that is called after turbines does."""
        numbers = np.zeros(len(chunk), np.int64)
        for name, column in chunk.columns:
            if _SURE_TURBINE.fullmatch(column_key(name)) and column_key(name) not in self._read:
                with suppress(pa.ArrowException):  # a column of arrays names nothing
                    names, places = fields.distinct_names(column, self._options)
                    codes = np.array([*(zlib.crc32(f"{name}={each}".encode()) for each in names), 0])
                    numbers += codes[np.nan_to_num(places, nan=-1).astype(int)]
        return numbers

    def _stored(self, name: str, values: NDArray[Any], dtype: str) -> NDArray[Any]:
        with np.errstate(over="ignore", invalid="ignore"):
            cast = values.astype(dtype)
        is_float = cast.dtype.kind == "f"
        present = np.isfinite(cast if is_float else values)
        is_complete = present.all()
        if not is_complete and not self._options.missing:
            require(present, _GAP)
        if not is_float:
            require((cast == values) | ~present, f"does not fit in {dtype}. Pass another dtype")
            if self._options.missing or values.dtype.kind == "f":
                is_exact = ~present | (np.abs(values.astype(np.float64)) < LARGEST_EXACT_FLOAT)
                require(is_exact, f"is too large to stay exact in {dtype} beside gaps or fractions. Drop missing=")
            cast = values.astype(np.float64) if self._options.missing else cast
        if not is_complete:
            cast[~present] = np.nan
            self.gaps[name] = self.gaps.get(name, 0) + int((~present).reshape(len(present), -1).any(1).sum())
        return cast

    @contextmanager
    def _column(self, chunk: Chunk, name: str, advice_for_words: str) -> Iterator[Column]:
        try:
            yield chunk[name]
        except NotANumber as fault:
            raise self._fault(name, fault.row, f"{fault.problem}. {advice_for_words}") from None
        except BadField as fault:
            raise self._fault(name, fault.row, fault.problem) from None
        except pa.ArrowException:  # its message may quote the cell
            raise self._fault(name, 0, "is of a type that cannot be read. Save it as a number or as text") from None

    def _fault(self, name: str, row: int, problem: str) -> BadInput:
        return BadInput(f'{self._file}, data row {self._rows_done + row + 1}, column "{name}": the cell {problem}.')


def file_numbers(records: Records) -> NDArray[np.int64]:
    return np.asarray(records["position"] % POSITIONS_A_GAP // POSITIONS_A_FILE)


def _side_by_side(parts: list[NDArray[Any]]) -> NDArray[Any]:
    return np.concatenate([part.reshape(len(part), -1).T for part in parts]).T
