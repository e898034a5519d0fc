"""`read_rows`: a site's files as a Dataset that never has to fit in memory.

Logs are written in time order, so a fault fills whole stretches of a file, and Parquet and CSV cannot be read a row at
a time. Shuffling within a buffer would feed a site one fault for hours. So the files are copied once, chunk by chunk,
into fixed-size records. After that any row is one read away: the shuffle is exact, any DataLoader works, and a position
in the data is just a number.
"""

import codecs
import fcntl
import logging
import os
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any, Literal

import msgspec
import numpy as np
from blake3 import blake3

from skerry.data import agreement
from skerry.data.copying import COPY_VERSION, RULES_VERSION, first_features, make_copy
from skerry.data.delimited import MOST_HEAD_LINES
from skerry.data.file_rows import FileRows
from skerry.data.files import find_files, label_files
from skerry.data.names import tell_names
from skerry.data.old_copies import clear_old_copies, note_source
from skerry.data.options import Notes, Options, column_key
from skerry.data.snapshot import FileChanged, Snapshot, wait_for_writer
from skerry.errors import BadInput
from skerry.fleet.units import parse_duration

READS_OF_CHANGING_FILES = 3

log = logging.getLogger(__name__)


def read_rows(
    source: str | Path,
    label: str | Sequence[str] | None = "label",
    *,
    features: Sequence[str] | Mapping[str, str] | None = None,
    classes: Sequence[str] | None = None,
    categories: Mapping[str, Sequence[str]] | None = None,
    regression: bool = False,
    dtype: str = "float32",
    missing: Literal["drop", "fill"] | None = None,
    missing_values: Sequence[str | float] | Mapping[str, Sequence[str | float] | str | float] = (),
    window: int | None = None,
    time: str | None = None,
    time_format: str | None = None,
    every: str | float | None = None,
    group: str | None = None,
    duplicates: Literal["drop", "keep"] | None = None,
    similar_names: Literal["same", "different"] | None = None,
    encoding: str = "utf-8",
    decimal: str | None = None,
    names: Sequence[str] | None = None,
    skip_lines: int = 0,
    cache: str | Path | None = None,
) -> FileRows:
    """A Dataset of (features, label) from a Parquet, CSV or NumPy file, a folder of them, or a pattern.

    Args:
        label: the labels' column, or a list of several. With None, a row is (features,), as for an autoencoder.
        features: the features' columns, in order. Without it all others, if they are in the order of their names.
            Where sites call a column differently, a dict from the fleet's name to this site's.
        classes: the names of all the fleet's classes, if the labels are not numbers from 0.
        categories: for each feature that holds words, all of the fleet's words. Each word becomes a feature of 0 or 1.
        regression: the labels are quantities, not classes.
        dtype: the features' type, such as "int64" for tokens.
        missing: "drop" leaves out rows with gaps. "fill" repeats a feature's last value, but never a label.
        missing_values: further ways in which the files write a gap, such as -9999. A dict gives them by column.
        window: a row is this many readings, of shape (window, features), with the label of the last.
        time: the column of times. Readings are put in its order, and no window spans a gap in it.
        time_format: how times are written, as for `strptime`, if not as in ISO 8601.
        every: the time between two readings of a window, such as "10 min". By default the files' median.
        group: the column that names each reading's turbine, or "<file>" or "<folder>". No window spans two.
        duplicates: for equal readings of one group and time that need not be copies. "drop" keeps one of them.
        similar_names: whether groups such as A1, A01 and A-1 are the "same" turbine or "different" ones.
        encoding: of text files.
        decimal: the decimal mark of text files.
        names: the columns of text files that have no header.
        skip_lines: how many lines at the top of each text file are a title, whatever they look like.
        cache: the folder for the copy, which is made again when the files change. By default ~/.cache/skerry.
    """
    by_column = missing_values if isinstance(missing_values, Mapping) else {}
    renamed = features if isinstance(features, Mapping) else {}
    try:
        options = Options(
            label=label if isinstance(label, str) else _listed(label),
            features=_listed(features.values() if isinstance(features, Mapping) else features),
            classes=_listed(classes),
            categories=_by_own_column("categories", categories or {}, renamed),
            regression=regression,
            dtype=np.dtype(dtype).name,
            missing=missing,
            missing_values=[] if by_column else _listed(missing_values) or [],
            missing_by_column=_by_own_column("missing_values", by_column, renamed),
            window=None if window is None else range(window).stop,
            time=time,
            time_format=time_format,
            every_s=parse_duration(every) if isinstance(every, str) else every,
            group=group,
            encoding=codecs.lookup(encoding).name,
            decimal=decimal,
            names=_listed(names),
            duplicates=duplicates,
            similar_names=similar_names,
            skip_lines=range(skip_lines).stop,
        )
        _check(options)
    except (LookupError, TypeError, ValueError) as error:
        raise BadInput(f"read_rows was given a wrong argument: {error}.") from None
    stated = list(map(str, features)) if isinstance(features, Mapping) else options.features
    tell_names(stated, options)
    if agreement.only_meaning.get():
        columns = stated or first_features(find_files(source, options, Notes()), options)
        raise agreement.MeaningFound(agreement.Meaning.of(columns, options))
    key = _digest([COPY_VERSION, str(Path(source or "").absolute()), options.stated])
    rows = _copy_of(source, key, options, cache)
    rows.columns = list(stated or rows.columns)
    tell_names(rows.columns, options)
    agreement.record(key, str(source), agreement.Meaning.of(rows.columns, options), stated is not None, rows.notes)
    for note in rows.notes:
        log.warning("%s: %s", source, note)
    return rows


def _listed(names: Iterable[object] | str | float | None) -> list[str] | None:
    if names is None:
        return None
    if isinstance(names, set | frozenset):
        raise ValueError("a set has another order at each site; pass a list")
    return [str(names)] if isinstance(names, str | int | float) else [str(name) for name in names]


def _by_own_column(argument: str, given: Mapping[str, Any], renamed: Mapping[str, str]) -> dict[str, list[str]]:
    """`given` may go by the fleet's names, or by this site's."""
    lists = {column_key(name): _listed(each) or [] for name, each in given.items()}
    own = {column_key(str(name)): column_key(str(column)) for name, column in renamed.items()}
    as_fleets = {own.get(name, name): each for name, each in lists.items()}
    as_sites = {name if name in own.values() else own.get(name, name): each for name, each in lists.items()}
    only_fleets, only_sites = lists.keys() & (own.keys() - own.values()), lists.keys() & ({*own.values()} - own.keys())
    if as_fleets != as_sites and bool(only_fleets) == bool(only_sites):
        raise ValueError(
            f"a name in {argument} is the fleet's for one column and this site's for another; in features={{...}}, "
            "give the fleet names that no file has for another column"
        )
    return as_fleets if only_fleets else as_sites


def _check(options: Options) -> None:
    if not all(isinstance(name, str | None) for name in (options.time, options.group)):
        raise ValueError("time= and group= each name one column; join a date and a time of day in the files")
    if options.missing not in (None, "drop", "fill"):
        raise ValueError(f'missing={options.missing!r}; pass "drop" or "fill"')
    if options.decimal not in (None, ".", ","):
        raise ValueError(f'decimal={options.decimal!r}; pass "." or ","')
    if options.duplicates not in (None, "drop", "keep"):
        raise ValueError(f'duplicates={options.duplicates!r}; pass "drop" or "keep"')
    if options.similar_names not in (None, "same", "different"):
        raise ValueError(f'similar_names={options.similar_names!r}; pass "same" or "different"')
    if options.duplicates == "keep" and options.window:
        raise ValueError('a window holds one reading of each time; tell them apart with group="...", not duplicates=')
    if not 0 <= options.skip_lines < MOST_HEAD_LINES:
        raise ValueError(f"skip_lines={options.skip_lines}; pass 0 to {MOST_HEAD_LINES - 1}")
    if options.window is not None and options.window < 1:
        raise ValueError(f"window={options.window}; pass 1 or more")
    for name in options.missing_by_column.keys() - map(column_key, options.named_columns):
        raise ValueError(f'missing_values has the column "{name}"; name it in features=[...] too')
    for words in (options.classes or (), *options.categories.values()):
        if len(set(map(column_key, words))) < len(words):
            raise ValueError("a class or category is listed twice, whatever its letter case; list each once")
    if options.features == []:
        raise ValueError("features=[]; name at least one column")
    if not options.time and (options.every_s or options.time_format or options.duplicates):
        raise ValueError('duplicates=, every= and time_format= need a column of times; name it with time="..."')


def _copy_of(source: str | Path, key: str, options: Options, cache: str | Path | None) -> FileRows:
    root = Path(cache or Path(os.environ.get("XDG_CACHE_HOME") or "~/.cache", "skerry")).expanduser().absolute()
    try:
        root.mkdir(parents=True, exist_ok=True)
        with (root / key).with_suffix(".lock").open("ab") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            note_source(lock, source)
            if not (root / key).exists():
                clear_old_copies(root)
            (root / key).mkdir(0o700, exist_ok=True)
            sizes: dict[Path, int] = {}  # the largest that each file has had
            for reads_left in reversed(range(READS_OF_CHANGING_FILES)):
                try:
                    return _current_copy(source, root / key / "rows", options, sizes)
                except FileChanged as change:
                    changed = change.file
                if reads_left:
                    wait_for_writer(lambda: _files_now(source, options), sum(sizes.values()))
    except OSError as error:
        raise BadInput(f"Cannot copy {source} into {root}: {error.strerror}. Pass another folder as cache=.") from error
    raise BadInput(f"{changed} was replaced or rewritten each time that it was read. Read a copy that stands still.")


def _current_copy(source: str | Path, copy: Path, options: Options, sizes: dict[Path, int]) -> FileRows:
    is_first = not sizes
    files = find_files(source, options, notes := Notes())
    snapshot = Snapshot(_with_labels(files, options))
    sizes |= {file: max(stamp[0], sizes.get(file, 0)) for file, stamp in snapshot.stamps.items()}
    sources = _digest([RULES_VERSION, *((bytes(file), stamp) for file, stamp in snapshot.stamps.items())])
    if (rows := _open_copy(copy, sources)) is None:
        snapshot.prepare()
        if moved := set(find_files(source, options, Notes())) ^ set(files):
            raise FileChanged(min(moved))
        try:
            make_copy(copy, sources, str(source), files, snapshot, options)
        except BadInput:
            snapshot.check(snapshot.stamps)  # which would be the true cause
            raise
        rows = FileRows(copy)
    for file, is_fast in snapshot.grown().items():
        if is_fast and is_first:
            raise FileChanged(file)
        notes.add("files that grew during the read, read as far as they went at its start", file=file)
    for file in sorted(sizes.keys() - snapshot.stamps.keys()):
        notes.add("files that were removed or renamed during the read", file=file)
    new_files = [file for file in _files_now(source, options) if file not in snapshot.stamps]
    if is_first and snapshot.is_outgrown_by(new_files):
        raise FileChanged(new_files[0])
    for file in new_files:
        notes.add("files that appeared during the read, not read", file=file)
    rows.notes = notes.sentences() + rows.notes
    return rows


def _files_now(source: str | Path, options: Options) -> list[Path]:
    try:
        return _with_labels(find_files(source, options, Notes()), options)
    except BadInput:  # as for a folder that has just been cleared
        return []


def _with_labels(files: list[Path], options: Options) -> list[Path]:
    return files + [labels for file in files for labels in label_files(file, options).values()]


def _digest(value: object) -> str:
    return blake3(msgspec.json.encode(value)).hexdigest(12)


def _open_copy(copy: Path, sources: str) -> FileRows | None:
    try:
        rows = FileRows(copy, checks=True)
    except (OSError, UnicodeDecodeError, msgspec.DecodeError):
        return None
    return rows if rows.summary.sources == sources else None
