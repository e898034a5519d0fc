"""Turns a file's columns into features and labels, or says which cell is in the way."""

from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from skerry.data.batches import MOST_CLASSES
from skerry.data.sources import Chunk, Column, column_key
from skerry.errors import BadInput


@dataclass(frozen=True)
class Columns:
    """The arguments of `read_rows` that say how to read a row."""

    label: str
    features: Sequence[str] | None
    classes: Sequence[str] | None
    regression: bool
    dtype: str
    decimal: str


class Converter:
    """Converts one file's chunks, in order."""

    def __init__(self, path: Path, columns: Columns) -> None:
        self._path, self._columns, self._rows_done = path, columns, 0

    def convert(self, chunk: Chunk, features: Sequence[str]) -> tuple[NDArray[Any], NDArray[Any]]:
        for name in (self._columns.label, *features):
            if column_key(name) not in chunk:
                raise BadInput(f'{self._path}: there is no column "{name}". It has: {", ".join(list(chunk)[:12])}.')
        if not features:
            raise BadInput(f"{self._path}: there are labels but no features. Add at least one other column.")
        labels = self._labels(chunk[column_key(self._columns.label)])
        parts = [self._numbers(name, chunk[column_key(name)], self._columns.dtype) for name in features]
        self._rows_done += len(labels)
        if len(parts) == 1 and parts[0].ndim > 1:
            return parts[0], labels
        return np.concatenate([part.reshape(len(labels), -1).T for part in parts]).T, labels

    def _labels(self, column: Column) -> NDArray[Any]:
        name, classes = self._columns.label, self._columns.classes
        if classes is not None:
            numbers = pc.index_in(_folded(column), _folded(classes))
            self._require(name, column, numbers.is_valid(), "is not one of the classes. Add it to classes=[...]")
            column = numbers
        if self._columns.regression:
            return self._numbers(name, column, "float32")
        values = self._numbers(name, column, "float64")
        is_class = (values == values.round()) & (values >= 0) & (values < MOST_CLASSES)
        self._require(
            name, column, is_class, "is not a class number. Count from 0, or pass classes= or regression=True"
        )
        return values.astype(np.int64).reshape(-1) if values.size == len(values) else values.astype(np.int64)

    def _numbers(self, name: str, column: Column, dtype: str) -> NDArray[Any]:
        if isinstance(column, np.ndarray) and column.dtype.kind in "biuf":
            values = column
        else:
            values = self._from_arrow(name, pa.array(column) if isinstance(column, np.ndarray) else column)
        with np.errstate(over="ignore", invalid="ignore"):
            cast = values.astype(dtype)
        self._require(name, column, np.isfinite(cast), "is missing or not finite. Drop or fill such rows")
        if cast.dtype.kind != "f":
            self._require(name, column, cast == values, f"does not fit in {dtype}. Pass another dtype")
        return cast

    def _from_arrow(self, name: str, column: Any) -> NDArray[Any]:
        if pa.types.is_dictionary(column.type):
            column = column.dictionary_decode()
        if hasattr(column, "flatten") and not pa.types.is_struct(column.type):
            lengths = pc.list_value_length(column).fill_null(-1).to_numpy()
            self._require(name, column, lengths == max(lengths[0], 1), "has another length. Give all rows one shape")
            inner = self._from_arrow(name, column.flatten())
            return inner.reshape(len(column), -1, *inner.shape[1:])
        if pa.types.is_temporal(column.type):
            raise BadInput(f'{self._path}: the column "{name}" holds times. Leave it out with features=[...].')
        cells = column
        if self._columns.decimal == "," and pa.types.is_string(column.type):
            cells = pc.replace_substring(pc.replace_substring(column, ".", "?"), ",", ".")
        try:
            numbers: NDArray[Any] = cells.cast(pa.float64(), safe=False).to_numpy(zero_copy_only=False)
        except pa.ArrowException:
            row = next(row for row in range(len(cells)) if not _is_number(cells[row]))
            raise self._fault(name, column, row, self._why_not_a_number(name, str(column[row]))) from None
        return numbers

    def _why_not_a_number(self, name: str, cell: str) -> str:
        if not cell:
            return "is empty. Drop or fill such rows"
        if any(map(str.isdigit, cell)) and set(cell) <= set("0123456789+-eE.,' \u00a0\u202f"):
            return 'is not a plain number. Save it without grouped digits, and pass decimal="," for decimal commas'
        if name == self._columns.label:
            return "is not a number. List every class of the fleet with classes=[...]"
        return "is not a number. Mend it, or leave the column out with features=[...]"

    def _require(self, name: str, column: Column, sound: Any, problem: str) -> None:
        sound = np.asarray(sound)
        if not sound.all():
            raise self._fault(name, column, int(np.argwhere(~sound)[0, 0]), problem)

    def _fault(self, name: str, column: Column, row: int, problem: str) -> BadInput:
        place = f'{self._path}, data row {self._rows_done + row + 1}, column "{name}"'
        return BadInput(f"{place}: {str(column[row])[:40]!r} {problem}.")


def _folded(names: Any) -> Any:
    return pc.utf8_lower(pc.utf8_normalize(pc.utf8_trim_whitespace(pa.array(names).cast(pa.string())), "NFKD"))


def _is_number(cell: Any) -> bool:
    try:
        cell.cast(pa.float64())
    except pa.ArrowException:
        return False
    return True
