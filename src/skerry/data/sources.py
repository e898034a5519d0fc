"""Reads a Parquet, NumPy, zip or text file from end to end, a few megabytes at a time."""

import lzma
import os
import shutil
import tempfile
import zipfile
import zlib
from collections.abc import Iterator, Mapping
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from urllib.parse import unquote

import numpy as np
import pyarrow as pa
import pyarrow.parquet

from skerry.data.compressed import uncompressed_name, unpacked
from skerry.data.delimited import read_delimited
from skerry.data.fields import Chunk, Column
from skerry.data.files import find_files, label_files
from skerry.data.options import Notes, Options, column_key
from skerry.data.snapshot import Snapshot
from skerry.data.summaries import Averages
from skerry.errors import BadInput, raise_if_of_disk

CHUNK_BYTES = 8 << 20
SPREADSHEETS = (".xls", ".xlsx", ".xlsm", ".ods")
DAMAGE = (ValueError, EOFError, RuntimeError, pa.ArrowException, zipfile.BadZipFile, zlib.error, lzma.LZMAError)


def read_chunks(
    path: Path, shown: Path, options: Options, notes: Notes, scratch: Path, snapshot: Snapshot, averages: Averages
) -> Iterator[Chunk]:
    """Messages call the file `shown`, which differs from `path` inside an archive."""
    inner = uncompressed_name(path)
    suffix = inner.suffix.lower()
    try:
        if suffix in SPREADSHEETS:
            raise BadInput(f"{shown}: a spreadsheet cannot be read. Save it as CSV, or move it away.")
        if inner != path and suffix in (".parquet", ".pq", ".npy", ".npz", ".zip"):
            with tempfile.TemporaryDirectory(dir=scratch) as folder:
                with snapshot.open(path) as packed, Path(folder, inner.name).open("wb") as plain:
                    shutil.copyfileobj(unpacked(path, packed), plain)
                yield from read_chunks(Path(folder, inner.name), shown, options, notes, scratch, snapshot, averages)
        elif _is_parquet(path):
            yield from _read_parquet(path, shown)
        elif suffix == ".npy":
            yield from _read_arrays(shown, {"features": path} | label_files(path, options))
        elif suffix in (".npz", ".zip"):
            with zipfile.ZipFile(path) as archive, tempfile.TemporaryDirectory(dir=scratch) as folder:
                members = [archive.extract(member, folder) for member in archive.infolist() if not member.is_dir()]
                if len(set(members)) < len(members):
                    raise BadInput(f"{shown}: several of its files have one name. Give each a name of its own.")
                if suffix == ".npz":
                    yield from _read_arrays(shown, {Path(name).stem: Path(folder, name) for name in archive.namelist()})
                else:
                    notes.add("empty files", not members, shown)
                    for member in find_files(folder, options, notes, may_be_empty=True):
                        inside = shown / member.relative_to(folder)
                        yield from read_chunks(member, inside, options, notes, scratch, snapshot, averages)
        else:
            with snapshot.open(path) as content:
                yield from read_delimited(unpacked(path, content), shown, options, notes, averages)
    except (OSError, *DAMAGE) as error:  # a library's own message may quote the file
        raise_if_of_disk(error, shown)
        cause = getattr(error, "strerror", None) or f"it is damaged, cut short, or no {path.suffix} file"
        raise BadInput(f"{shown}: cannot be read: {cause}. Mend it, or move it away.") from None


def _is_parquet(path: Path) -> bool:
    """pandas' manual writes a.parquet.gzip, and Athena gives its files no suffix."""
    if path.suffix:
        return path.suffix.lower() in (".parquet", ".pq") or ".parquet" in path.suffixes
    with suppress(OSError), path.open("rb") as file:  # reading it as text meets that error again
        return file.read(5) == b"PAR1\x15"  # a column may be called PAR1, but no control character follows it
    return False


def _read_parquet(path: Path, shown: Path) -> Iterator[Chunk]:
    with pyarrow.parquet.ParquetFile(path, buffer_size=1 << 16, pre_buffer=False) as file:
        for batch in file.iter_batches(8192, use_threads=False):
            chunk = Chunk.of(shown, zip(batch.schema.names, batch.columns, strict=True))
            yield replace(chunk, indexes=[*chunk.indexes, *_partitions(shown, batch)])


def _partitions(file: Path, batch: pa.RecordBatch) -> Iterator[tuple[str, Column]]:
    """A partitioned table keeps some columns in its folders' names, as in turbine=T1/part-0.parquet."""
    own = set(map(column_key, batch.schema.names))
    for name, value in dict(part.split("=", 1) for part in file.parent.parts if "=" in part).items():
        if column_key(name := unquote(name)) not in own:
            cell = None if value == "__HIVE_DEFAULT_PARTITION__" else unquote(os.fsencode(value))
            yield name, pa.repeat(pa.scalar(cell, pa.string()), len(batch))


def _read_arrays(shown: Path, files: Mapping[str, Path]) -> Iterator[Chunk]:
    lengths = {name: len(np.atleast_1d(np.load(file, mmap_mode="r"))) for name, file in files.items()}
    if len(set(lengths.values())) != 1:
        raise BadInput(f"{shown}: the arrays' lengths are {lengths}. Give each one entry for each row.")
    rows = max(lengths.values())
    step = max(1, CHUNK_BYTES * rows // sum(file.stat().st_size for file in files.values()))
    for first in range(0, rows, step):
        columns: list[tuple[str, Column]] = []
        for name, file in files.items():
            part = np.load(file, mmap_mode="r")[first : first + step]  # mapped anew, so that read pages are let go
            columns += [(field, part[field]) for field in part.dtype.names] if part.dtype.names else [(name, part)]
        yield Chunk.of(shown, columns)
