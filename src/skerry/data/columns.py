"""Chooses the features' columns, and turns each chunk of a file into records."""

import re
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skerry.data import cells
from skerry.data.batches import MOST_CLASSES
from skerry.data.cells import BadCell, Chunk, Column, NotANumber, require
from skerry.data.options import BY_FILE, BY_FOLDER, Options, column_key
from skerry.errors import BadInput
from skerry.fleet.units import list_names

Records = NDArray[np.void]  # features, and as needed label, time, group and position

POSITIONS_A_FILE = 2**36  # a reading's position is its file's number times this, plus its row
_GAP = 'is empty or not finite. Pass missing="drop" to leave such rows out, or missing="fill"'


class Converter:
    """Converts a source's chunks, in order. With `missing`, a record holds NaN for each gap, in a float type."""

    def __init__(self, options: Options) -> None:
        self._options = options
        self.features = list(options.features or ())
        self.gaps: dict[str, int] = {}  # by column
        self._groups: dict[str, int] = {}
        self._file, self._files_done, self._rows_done, self._has_decimal_point = Path(), -1, 0, False

    def convert(self, chunk: Chunk) -> Records:
        options = self._options
        if chunk.file != self._file:
            self._file, self._files_done, self._rows_done = chunk.file, self._files_done + 1, 0
            self._has_decimal_point = False
            self._check_columns(chunk)
        self._check_points(chunk)
        parts = [self._feature(chunk, name) for name in self.features]
        is_array = len(parts) == 1 and parts[0].ndim > 1
        fields = {"features": parts[0] if is_array else _side_by_side(parts)}
        if isinstance(options.label, str):
            fields["label"] = self._label(chunk, options.label)
        elif options.labels:
            fields["label"] = _side_by_side([self._label(chunk, name) for name in options.labels])
        if options.needs_order:
            fields |= self._order(chunk)
        self._rows_done += len(chunk)
        records = np.empty(len(chunk), [(name, values.dtype, values.shape[1:]) for name, values in fields.items()])
        for name, values in fields.items():
            records[name] = values
        return records

    def _check_columns(self, chunk: Chunk) -> None:
        options = self._options
        for name in (*options.named_columns, *self.features):
            if column_key(name) not in chunk.columns:
                raise BadInput(f'{chunk.file}: there is no column "{name}". It has: {list_names(chunk.names)}.')
        if options.features is not None:
            return
        taken = set(map(column_key, (*options.named_columns, *self.features)))
        others = [name for name in chunk.names if column_key(name) not in taken]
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
            cells.numbers(chunk.columns[column_key(name)][:100], self._options)
        except BadCell as fault:
            return not isinstance(fault, NotANumber) or fault.row > 0
        return True

    def _check_points(self, chunk: Chunk) -> None:
        """Where the delimiter is no comma, a point may group thousands."""
        if self._options.decimal or chunk.delimiter in (None, ",") or self._has_decimal_point:
            return
        names = [*self.features, *self._options.labels]
        found = cells.doubtful_point([chunk.columns[column_key(name)] for name in names])
        if isinstance(found, tuple):
            problem = 'has a point that may group thousands. Pass decimal="," if it does, and decimal="." if not'
            raise self._fault(names[found[0]], found[1], problem)
        self._has_decimal_point = found

    def _feature(self, chunk: Chunk, name: str) -> NDArray[Any]:
        options = self._options
        advice = f'Leave it out of features=[...], list its words with categories={{"{name}": [...]}}'
        with self._column(chunk, name, f"{advice}, or add the cell's text to missing_values=[...]") as column:
            if (known := options.categories.get(column_key(name))) is None:
                return self._stored(name, cells.numbers(column, options), options.dtype)
            found = cells.positions(column, known, "is not one of its categories. Add it to categories=", options)
            one_hot = np.where(np.isnan(found)[:, None], np.nan, found[:, None] == np.arange(len(known)))
            return self._stored(name, one_hot, options.dtype)

    def _label(self, chunk: Chunk, name: str) -> NDArray[Any]:
        options = self._options
        advice = (
            "Add the cell's text to missing_values=[...]"
            if options.regression
            else "List every class with classes=[...]"
        )
        with self._column(chunk, name, advice) as column:
            if options.classes is None:
                values = cells.numbers(column, options)
            else:
                values = cells.positions(
                    column, options.classes, "is not one of the classes. Add it to classes=", options
                )
            if options.regression:
                return self._stored(name, values, "float32")
            values = values.astype(np.float64)
            is_class = (values == values.round()) & (values >= 0) & (values < MOST_CLASSES)
            problem = "is not a class number. Pass regression=True for quantities, or count classes from 0"
            require(is_class | ~np.isfinite(values), problem)
            return self._stored(name, values.reshape(-1) if values.size == len(values) else values, "int64")

    def _order(self, chunk: Chunk) -> dict[str, NDArray[Any]]:
        options = self._options
        first = self._files_done * POSITIONS_A_FILE + self._rows_done
        position = np.arange(first, first + len(chunk))
        time, names, places = position.astype(np.float64), [""], np.zeros(len(chunk))
        if options.time:
            with self._column(chunk, options.time, "Name a column of times") as column:
                time = self._stored(options.time, cells.seconds(column, options), "float64")
        if options.group in (BY_FILE, BY_FOLDER):
            names = [str(chunk.file if options.group == BY_FILE else chunk.file.parent)]
        elif options.group:
            with self._column(chunk, options.group, "") as column:
                names, places = cells.distinct_names(column)
                places = self._stored(options.group, places, "float64")
        numbers = np.array([*(self._groups.setdefault(name, len(self._groups)) for name in names), np.nan], np.float32)
        return {"time": time, "group": numbers[np.nan_to_num(places, nan=-1).astype(int)], "position": position}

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
            cast = values.astype(np.float64) if self._options.missing else cast
        if not is_complete:
            cast[~present] = np.nan
            self.gaps[name] = self.gaps.get(name, 0) + int((~present).reshape(len(present), -1).any(1).sum())
        return cast

    @contextmanager
    def _column(self, chunk: Chunk, name: str, advice_for_words: str) -> Iterator[Column]:
        try:
            yield chunk.columns[column_key(name)]
        except NotANumber as fault:
            raise self._fault(name, fault.row, f"{fault.problem}. {advice_for_words}") from None
        except BadCell as fault:
            raise self._fault(name, fault.row, fault.problem) from None

    def _fault(self, name: str, row: int, problem: str) -> BadInput:
        return BadInput(f'{self._file}, data row {self._rows_done + row + 1}, column "{name}": the cell {problem}.')


def _side_by_side(parts: list[NDArray[Any]]) -> NDArray[Any]:
    return np.concatenate([part.reshape(len(part), -1).T for part in parts]).T
