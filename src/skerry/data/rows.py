"""`read_rows`: a site's files as a Dataset that never has to fit in memory.

Logs are written in time order, so a fault fills whole stretches of a file, and Parquet and CSV cannot be read a row at
a time. Shuffling within a window would feed a site one fault for hours. So the files are copied once, chunk by chunk,
into fixed-size records. After that any row is one read away: the shuffle is exact, any DataLoader works, and a position
in the data is just a number.

A copy is its records, then its `_Summary` as JSON, then that JSON's length in 8 bytes.
"""

import fcntl
import glob
import os
import re
import shutil
import weakref
from collections.abc import Sequence
from pathlib import Path
from typing import IO, Any

import msgspec
import numpy as np
import torch
from blake3 import blake3
from torch import Tensor

from skerry.data.batches import Table, add_counts
from skerry.data.columns import Columns, Converter
from skerry.data.sources import SUFFIXES, column_key, label_file, read_chunks
from skerry.errors import BadInput
from skerry.storage.files import replacing

COPY_VERSION = 1
LENGTH_BYTES = 8

Field = tuple[str, str, tuple[int, ...]]  # of a record: name, type and shape


class _Summary(msgspec.Struct):
    sources: str  # a digest of the files' names, sizes and times
    rows: int = 0
    columns: list[str] = []
    fields: list[Field] = []
    label_counts: list[int] | None = None


class FileRows(Table):
    """What `read_rows` returns. `columns` names the features, in order."""

    def __init__(self, copy: Path) -> None:
        self._copy, self._descriptor = copy, os.open(copy, os.O_RDONLY)
        weakref.finalize(self, os.close, self._descriptor)
        end = os.fstat(self._descriptor).st_size - LENGTH_BYTES
        length = min(end, int.from_bytes(os.pread(self._descriptor, LENGTH_BYTES, end)))
        self.summary = msgspec.json.decode(os.pread(self._descriptor, length, end - length), type=_Summary)
        self.columns = self.summary.columns
        self._record = np.dtype(self.summary.fields)

    def __reduce__(self) -> tuple[Any, ...]:
        return FileRows, (self._copy,)

    def __len__(self) -> int:
        return self.summary.rows

    def take(self, indexes: Tensor) -> tuple[Tensor, Tensor]:
        size = self._record.itemsize
        read = b"".join([os.pread(self._descriptor, size, index * size) for index in indexes.tolist()])
        records = np.frombuffer(read, self._record)
        return torch.from_numpy(records["features"].copy()), torch.from_numpy(records["label"].copy())

    def label_counts(self) -> Tensor | None:
        counts = self.summary.label_counts
        return None if counts is None else torch.tensor(counts)


def read_rows(
    source: str | Path,
    label: str = "label",
    *,
    features: Sequence[str] | None = None,
    classes: Sequence[str] | None = None,
    regression: bool = False,
    dtype: str = "float32",
    decimal: str = ".",
    cache: str | Path | None = None,
) -> FileRows:
    """A Dataset of (features, label) from a Parquet, CSV or NumPy file, a folder of them, or a pattern.

    Args:
        label: the labels' column: in a .npz file an array, and for a .npy file a field or LABEL.npy beside it.
        features: the features' columns, in order. Without it all others, if they are in the order of their names.
        classes: the names of all the fleet's classes, if the labels are not numbers from 0.
        regression: the labels are quantities, not classes.
        dtype: the features' type, such as "int64" for tokens.
        decimal: the decimal mark of a CSV file.
        cache: the folder for the copy, which is made again when the files change. By default ~/.cache/skerry.
    """
    files = _find_files(source, label)
    columns = Columns(label, _listed(features), _listed(classes), regression, np.dtype(dtype).name, decimal)
    stamps = [(str(file), file.stat().st_size, file.stat().st_mtime_ns) for file in _with_label_files(files, label)]
    sources = _digest(stamps)
    root = Path(cache or Path(os.environ.get("XDG_CACHE_HOME") or "~/.cache", "skerry")).expanduser()
    folder = root / _digest([COPY_VERSION, str(Path(source).absolute()), columns])
    try:
        folder.mkdir(0o700, parents=True, exist_ok=True)
        with folder.with_suffix(".lock").open("w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            return _open_copy(folder / "rows", sources) or _make_copy(folder / "rows", sources, files, columns)
    except OSError as error:
        raise BadInput(f"Cannot copy {source} into {root}: {error.strerror}. Pass another folder as cache=.") from error


def _listed(names: Sequence[str] | None) -> list[str] | None:
    return None if names is None else [names] if isinstance(names, str) else [str(name) for name in names]


def _digest(value: object) -> str:
    return blake3(msgspec.json.encode(value)).hexdigest(12)


def _find_files(source: str | Path, label: str) -> list[Path]:
    if not source:
        raise BadInput("read_rows was given no path. Fill in this site's `data` column in the roster.")
    path = Path(source).expanduser().absolute()
    if path.is_file():
        return [path]
    pattern = f"{glob.escape(str(path))}/**" if path.is_dir() else str(path)
    found = map(Path, glob.glob(pattern, recursive=True))  # noqa: PTH207 - this one skips hidden files
    files = sorted(f for f in found if f.suffix.lower() in SUFFIXES and f.is_file() and f.name != f"{label}.npy")
    if not files:
        raise BadInput(f"{path}: no Parquet, CSV or NumPy file is there. Check the path.")
    return files


def _with_label_files(files: list[Path], label: str) -> list[Path]:
    """Every file that the rows depend on."""
    beside = [labels for file in files if (labels := label_file(file, label))]
    if len(set(beside)) < len(beside):
        raise BadInput(f"{beside[0].parent}: several .npy files share {label}.npy. Name one, or give each a folder.")
    return files + beside


def _open_copy(copy: Path, sources: str) -> FileRows | None:
    try:
        rows = FileRows(copy)
    except (OSError, msgspec.DecodeError):
        return None
    return rows if rows.summary.sources == sources else None


def _make_copy(copy: Path, sources: str, files: list[Path], columns: Columns) -> FileRows:
    shutil.rmtree(copy.parent)  # an older copy, or what a crash left of one
    copy.parent.mkdir(0o700)
    summary = _Summary(sources)
    with replacing(copy) as draft, draft.open("wb") as out:
        for file in files:
            _append(file, columns, summary, out, copy.parent)
        if not summary.rows:
            raise BadInput(f"{files[0]}: there are no rows. Give the site data, or take it off the roster.")
        text = msgspec.json.encode(summary)
        out.write(text + len(text).to_bytes(LENGTH_BYTES))
    return FileRows(copy)


def _append(file: Path, columns: Columns, summary: _Summary, out: IO[bytes], scratch: Path) -> None:
    converter = Converter(file, columns)
    for chunk in read_chunks(file, columns.label, scratch):
        others = [name for name in chunk if name != column_key(columns.label)]
        summary.columns = summary.columns or list(columns.features or _in_name_order(file, others))
        if not columns.features and (extra := set(others) - set(summary.columns)):
            raise BadInput(f'{file}: the files before it have no column "{min(extra)}". Choose with features=[...].')
        features, labels = converter.convert(chunk, summary.columns)
        fields = [("features", features.dtype.str, features.shape[1:]), ("label", labels.dtype.str, labels.shape[1:])]
        summary.fields = summary.fields or fields
        if fields != summary.fields:
            raise BadInput(
                f"{file}: rows of shape {fields[0][2]} follow rows of {summary.fields[0][2]}. Make them alike."
            )
        records = np.empty(len(labels), fields)
        records["features"], records["label"] = features, labels
        out.write(records.data)
        summary.rows += len(labels)
        if not columns.regression:
            so_far = torch.tensor(summary.label_counts or [], dtype=torch.int64)
            summary.label_counts = add_counts(so_far, torch.from_numpy(np.bincount(labels.ravel()))).tolist()


def _in_name_order(file: Path, names: list[str]) -> list[str]:
    """No site sees another's files, so columns in an order of one file's own could differ between sites unnoticed."""
    if names != sorted(names, key=lambda name: re.sub(r"\d+", lambda digits: digits[0].zfill(20), name)):
        raise BadInput(f"{file}: every site must read the columns in one order. Fix it by passing features={names}.")
    return names
