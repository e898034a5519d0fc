"""Finds the files of a source. Every file in a folder counts, unless it is hidden, a backup or the system's own."""

import bz2
import glob
import gzip
import lzma
import re
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pyarrow as pa

from skerry.data.options import Notes, Options
from skerry.errors import BadInput

DECOMPRESSORS: dict[str, Callable[[Path], Any]] = {
    ".gz": gzip.open,
    ".bz2": bz2.open,
    ".xz": lzma.open,
    ".zst": lambda path: pa.input_stream(path, "zstd"),
    ".lz4": lambda path: pa.input_stream(path, "lz4"),
}
BACKUP = re.compile(r"#?(.+?)(~|#|\.~\d+~|[._-](?:bak\d*|bkp|backup|orig|save|te?mp|part|partial|crdownload))", re.I)
SYSTEM_FILES = ("_success", "_metadata", "_common_metadata", "thumbs.db", "desktop.ini", "__macosx", "lost+found")


def uncompressed_name(path: Path) -> Path:
    return path.with_suffix("") if path.suffix.lower() in DECOMPRESSORS else path


def open_bytes(path: Path) -> Any:
    decompress = DECOMPRESSORS.get(path.suffix.lower())
    return decompress(path) if decompress else path.open("rb")


def label_files(path: Path, options: Options) -> dict[str, Path]:
    """The files that hold the labels, times and groups of a .npy file's rows."""
    if path.suffix.lower() != ".npy":
        return {}
    beside = {name: path.parent / f"{name}.npy" for name in (*options.labels, *options.ordering_columns)}
    return {name: file for name, file in beside.items() if file.is_file()}


def find_files(source: str | Path, options: Options, notes: Notes) -> list[Path]:
    if not source:
        raise BadInput("read_rows was given no path. Fill in this site's `data` column in the roster.")
    path = Path(source).expanduser().absolute()
    matches = [path] if path.exists() else map(Path, glob.glob(str(path), recursive=True))  # noqa: PTH207 - skips hidden
    try:
        found = {file.resolve(): file for match in matches for file in _files_in(match, notes)}
    except OSError as error:
        raise BadInput(f"{error.filename}: {error.strerror}. Make it readable, or move it away.") from None
    beside = [labels for file in found.values() for labels in label_files(file, options).values()]
    files = sorted(set(found.values()) - set(beside))
    for file in files[:]:
        if (backup := BACKUP.fullmatch(file.name)) and _has_original(file, file.parent / backup[1], files):
            files.remove(file)
            notes.add("backups of other files, not read", file=file)
    if not files:
        left_out = "".join(f"; {note}" for note in notes.sentences())
        raise BadInput(f"{path}: no Parquet, CSV or NumPy file is there{left_out}. Check the path.")
    _refuse_doubles(files, options)
    return files


def _files_in(path: Path, notes: Notes) -> Iterator[Path]:
    if path.name.lower() in SYSTEM_FILES:
        return
    if not path.is_dir():
        if path.stat().st_size:
            yield path
        else:
            notes.add("empty files", file=path)
        return
    for entry in sorted(path.iterdir()):
        if entry.name.startswith((".", "~$")):
            notes.add("hidden files and folders, not read", file=entry)
        else:
            yield from _files_in(entry, notes)


def _has_original(backup: Path, original: Path, files: list[Path]) -> bool:
    """Of a.csv, that may be a.csv.bak or a.bak."""
    return any(file != backup and original in (file, file.with_suffix("")) for file in files)


def _refuse_doubles(files: list[Path], options: Options) -> None:
    plain: dict[Path, Path] = {}
    labelled: dict[Path, Path] = {}
    for file in files:
        if (twin := plain.setdefault(uncompressed_name(file), file)) != file:
            raise BadInput(f"{file}: {twin.name} is there too, so its rows would count twice. Keep one.")
        for labels in label_files(file, options).values():
            if labelled.setdefault(labels, file) != file:
                raise BadInput(
                    f"{file.parent}: several .npy files share {labels.name}. Name one, or give each a folder."
                )
