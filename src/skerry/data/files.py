"""Finds the files of a source. Every file in a folder counts, unless it is hidden, a backup or the system's own."""

import fnmatch
import re
import stat
from collections.abc import Iterator
from pathlib import Path

from skerry.data.compressed import uncompressed_name
from skerry.data.options import Notes, Options
from skerry.errors import BadInput, raise_if_of_disk

BACKUP = re.compile(r"#?(.+?)(~|#|\.~\d+~|[._-](?:bak\d*|bkp|backup|orig|save|te?mp|part|partial|crdownload))", re.I)
HIDDEN, _HIDDEN_NOTE = (".", "~$"), "hidden files and folders, not read"
UNCOMMITTED, _UNCOMMITTED_NOTE = "_temporary", "folders that a Spark or Hadoop job has not committed, not read"
SYSTEM_FILES = ("_success", "_metadata", "_common_metadata", "thumbs.db", "desktop.ini", "__macosx", "lost+found")


def folder_of(file: Path) -> Path:
    """An archive's members are read as if they were unpacked beside it."""
    parents = [parent for parent in file.parents if parent.suffix.lower() == ".zip" or ".zip." in parent.name.lower()]
    archives = {len(parent.parts) - 1 for parent in parents if not parent.is_dir()}
    return Path(*(part for depth, part in enumerate(file.parent.parts) if depth not in archives))


def label_files(path: Path, options: Options) -> dict[str, Path]:
    """The files that hold the labels, times and groups of a .npy file's rows."""
    beside = {name: path.parent / f"{name}.npy" for name in (*options.labels, *options.ordering_columns)}
    if path.suffix.lower() != ".npy" or path in beside.values():
        return {}
    return {name: file for name, file in beside.items() if file.is_file()}


def find_files(source: str | Path, options: Options, notes: Notes, *, may_be_empty: bool = False) -> list[Path]:
    if not source:
        raise BadInput("read_rows was given no path. Fill in this site's `data` column in the roster.")
    given = Path(source).expanduser()
    path = given.absolute()
    try:
        matches = _matches(Path(given.anchor).absolute(), given.parts[bool(given.anchor) :], notes)
        found = {file.resolve(): file for match in matches for file in _files_in(match, notes)}
    except OSError as error:
        raise_if_of_disk(error, error.filename or path)
        raise BadInput(f"{error.filename}: {error.strerror}. Make it readable, or move it away.") from None
    beside = [labels for file in found.values() for labels in label_files(file, options).values()]
    files = sorted(set(found.values()) - set(beside))
    for file in files[:]:
        if (backup := BACKUP.fullmatch(file.name)) and _has_original(file, file.parent / backup[1], files):
            files.remove(file)
            notes.add("backups of other files, not read", file=file)
    if not (files or may_be_empty):
        left_out = "".join(f"; {note}" for note in notes.sentences())
        raise BadInput(f"{path}: no Parquet, CSV or NumPy file is there{left_out}. Check the path.")
    _refuse_doubles(files, options)
    return files


def _matches(path: Path, pattern: tuple[str, ...], notes: Notes) -> Iterator[Path]:
    """As `glob`, but a folder that cannot be read raises, and a name that exists as it is written is no pattern."""
    if not pattern:
        yield path
        return
    if not stat.S_ISDIR(path.stat().st_mode):
        return
    part, rest = pattern[0], pattern[1:]
    try:
        (path / part).lstat()
    except FileNotFoundError:
        if not re.search(r"[*?[]", part):
            return
    else:
        yield from _matches(path / part, rest, notes)
        return
    if part == "**":
        yield from _matches(path, rest, notes)
    for entry in sorted(path.iterdir()) if rest or part != "**" else ():
        if entry.name.lower() in SYSTEM_FILES or not fnmatch.fnmatchcase(entry.name, part):
            continue
        if entry.name.startswith(HIDDEN) and not part.startswith(HIDDEN):
            notes.add(_HIDDEN_NOTE, file=entry)
        elif entry.name == UNCOMMITTED:
            notes.add(_UNCOMMITTED_NOTE, file=entry)
        else:
            yield from _matches(entry, pattern if part == "**" else rest, notes)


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
        if entry.name.startswith(HIDDEN):
            notes.add(_HIDDEN_NOTE, file=entry)
        elif entry.name == UNCOMMITTED:
            notes.add(_UNCOMMITTED_NOTE, file=entry)
        else:
            yield from _files_in(entry, notes)


def _has_original(backup: Path, original: Path, files: list[Path]) -> bool:
    """Of a.csv, that may be a.csv.bak or a.bak."""
    return any(file != backup and original in (file, file.with_suffix("")) for file in files)


def _refuse_doubles(files: list[Path], options: Options) -> None:
    plain: dict[Path, Path] = {}
    labelled: dict[Path, Path] = {}
    for file in files:
        inner = file.with_suffix("") if file.suffix.lower() == ".zip" else uncompressed_name(file)
        if (twin := plain.setdefault(inner, file)) != file:
            raise BadInput(f"{file}: {twin.name} is there too, so its rows would count twice. Keep one.")
        for labels in label_files(file, options).values():
            if labelled.setdefault(labels, file) != file:
                raise BadInput(
                    f"{file.parent}: several .npy files share {labels.name}. Name one, or give each a folder."
                )
