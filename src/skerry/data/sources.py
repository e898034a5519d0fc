"""Reads Parquet, CSV and NumPy files from end to end, a few megabytes at a time."""

import csv
import itertools
import tempfile
import zipfile
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any, TypeAlias

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet
from numpy.typing import NDArray

from skerry.errors import BadInput

SUFFIXES = (".parquet", ".pq", ".csv", ".tsv", ".npy", ".npz")
CHUNK_BYTES = 8 << 20
MOST_TITLE_LINES = 20

Column: TypeAlias = NDArray[Any] | pa.Array
Chunk = dict[str, Column]  # some rows of a file, by `column_key`


def column_key(name: str) -> str:
    return name.strip().casefold()


def label_file(path: Path, label: str) -> Path | None:
    """The file that holds the labels of a .npy file's rows, if there is one."""
    beside = path.parent / f"{label}.npy"
    return beside if path.suffix.lower() == ".npy" and beside.is_file() else None


def read_chunks(path: Path, label: str, scratch: Path) -> Iterator[Chunk]:
    """`label` tells a CSV file's header from the titles above it, and the labels beside a .npy file."""
    try:
        match path.suffix.lower():
            case ".parquet" | ".pq":
                yield from _read_parquet(path)
            case ".npy":
                labels = label_file(path, label)
                yield from _read_arrays(path, {"features": path} | ({label: labels} if labels else {}))
            case ".npz":
                with zipfile.ZipFile(path) as archive, tempfile.TemporaryDirectory(dir=scratch) as folder:
                    files = [Path(archive.extract(member, folder)) for member in archive.namelist()]
                    yield from _read_arrays(path, {file.stem: file for file in files})
            case _:
                yield from _read_csv(path, label)
    except (OSError, ValueError, EOFError, pa.ArrowException, zipfile.BadZipFile, csv.Error) as error:
        raise BadInput(
            f"{path}: cannot be read: {str(error).splitlines()[0][:200]}. Mend it, or save it again."
        ) from error


def _chunk(path: Path, columns: list[tuple[str, Column]]) -> Chunk:
    """Leaves out the columns that hold a table's row numbers, which pandas saves unnamed or under a name of its own."""
    chunk: Chunk = {}
    for name, column in columns:
        if (key := column_key(name)) in chunk:
            raise BadInput(f'{path}: the column "{name}" appears twice. Keep one.')
        if key and not key.startswith(("__index_level_", "unnamed: ")):
            chunk[key] = column
    return chunk


def _read_parquet(path: Path) -> Iterator[Chunk]:
    with pyarrow.parquet.ParquetFile(path, buffer_size=1 << 16, pre_buffer=False) as file:
        for batch in file.iter_batches(4096, use_threads=False):
            yield _chunk(path, list(zip(batch.schema.names, batch.columns, strict=True)))


def _read_arrays(path: Path, files: Mapping[str, Path]) -> Iterator[Chunk]:
    lengths = {name: len(np.atleast_1d(np.load(file, mmap_mode="r"))) for name, file in files.items()}
    if len(set(lengths.values())) != 1:
        raise BadInput(f"{path}: the arrays' lengths are {lengths}. Give each one entry for each row.")
    rows = max(lengths.values())
    step = max(1, CHUNK_BYTES * rows // sum(file.stat().st_size for file in files.values()))
    for first in range(0, rows, step):
        columns: list[tuple[str, Column]] = []
        for name, file in files.items():
            part = np.load(file, mmap_mode="r")[first : first + step]  # mapped anew, so that read pages are let go
            columns += [(field, part[field]) for field in part.dtype.names] if part.dtype.names else [(name, part)]
        yield _chunk(path, columns)


def _read_csv(path: Path, label: str) -> Iterator[Chunk]:
    """Every cell comes as trimmed text, so that no type is guessed from the first rows."""
    delimiter, header_lines, names = _find_header(path, label)
    places = [str(place) for place in range(len(names))]
    reader = pyarrow.csv.open_csv(
        path,
        pyarrow.csv.ReadOptions(use_threads=False, skip_rows=header_lines, column_names=places),
        pyarrow.csv.ParseOptions(delimiter=delimiter, newlines_in_values=True, invalid_row_handler=_skip_if_blank),
        pyarrow.csv.ConvertOptions(column_types=dict.fromkeys(places, pa.string())),
    )
    with reader:
        for batch in reader:
            columns = [pc.utf8_trim_whitespace(column) for column in batch.columns]
            filled = np.sum([pc.binary_length(column).to_numpy() for column in columns], 0) > 0
            if filled.any():
                kept = columns if filled.all() else [column.filter(filled) for column in columns]
                yield _chunk(path, list(zip(names, kept, strict=True)))


def _skip_if_blank(row: Any) -> str:
    return "error" if row.text.strip(" \t,;|\x1a") else "skip"


def _find_header(path: Path, label: str) -> tuple[str, int, list[str]]:
    """The first row that has the label's column tells the delimiter, the lines to skip and the columns' names."""
    try:
        with path.open(encoding="utf-8-sig") as file:
            lines = list(itertools.islice(file, MOST_TITLE_LINES))
    except UnicodeDecodeError:
        raise BadInput(f'{path}: this is not UTF-8 text. Save it as "CSV UTF-8".') from None
    for delimiter in ",;\t|":
        reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=True)
        for names in reader:
            if len(names) > 1 and column_key(label) in map(column_key, names):
                return delimiter, reader.line_num, names
    raise BadInput(f'{path}: no header has a column "{label}". Add a header, or name the column with label="...".')
