"""Copies a source's rows, once, into one file of fixed-size records.

A copy is its records, then the first record of each window as 8 bytes, then its `Summary` as JSON, then that JSON's
length in 8 bytes. Windows share their records, so they add 8 bytes each however long they are.
"""

import itertools
import os
import re
import shutil
import tempfile
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import IO

import msgspec
import numpy as np
from blake3 import blake3

from skerry.data.columns import Converter, Records
from skerry.data.fields import Chunk
from skerry.data.files import label_files
from skerry.data.options import BY_FILE, BY_FOLDER, Notes, Options
from skerry.data.repeats import Repeats
from skerry.data.snapshot import Snapshot
from skerry.data.sources import read_chunks
from skerry.data.summaries import Averages, AveragesAmongRows
from skerry.data.timeline import Timeline, Windows, has_gap
from skerry.errors import BadInput, QuotingError
from skerry.fleet.units import list_names
from skerry.storage.files import opened, replacing

COPY_VERSION = 6
RULES_VERSION = 6  # of which lines are rows. Raising it replaces each copy, where a new COPY_VERSION adds one
COMPARED_ROWS = 32  # at the top of each file
LENGTH_BYTES = 8
CHECKED_BYTES = 1 << 20  # at a time
START = np.dtype("<i8")

Field = tuple[str, str, tuple[int, ...]]  # of a record: name, type and shape


class Summary(msgspec.Struct):
    sources: str  # a digest of the files' names and stamps
    readings: int = 0
    rows: int = 0  # the readings, or their windows
    window: int | None = None
    columns: list[str] = []
    fields: list[Field] = []
    label_counts: list[int] | None = None
    notes: list[str] = []
    has_time: bool = False
    groups: list[str] = []  # their names, by number. Without times, a name has a number for each of its files
    is_group_a_feature: bool = False
    knows_order: bool = True  # of each group's rows
    checksum: str = ""  # of all that comes before the summary, and of its other fields


def make_copy(copy: Path, sources: str, source: str, files: list[Path], snapshot: Snapshot, options: Options) -> None:
    try:
        _copy(copy, sources, source, files, snapshot, options, Averages())
    except AveragesAmongRows:
        _copy(copy, sources, source, files, snapshot, options, Averages(may_be_rows=False))


def _copy(
    copy: Path,
    sources: str,
    source: str,
    files: list[Path],
    snapshot: Snapshot,
    options: Options,
    averages: Averages,
) -> None:
    shutil.rmtree(copy.parent)  # an older copy, or what a crash left of one
    copy.parent.mkdir(0o700)
    notes, converter = Notes(), Converter(options)
    with replacing(copy) as draft, draft.open("wb") as out, tempfile.TemporaryDirectory(dir=copy.parent) as scratch:
        writer = _Writer(out, Summary(sources, window=options.window, has_time=bool(options.time)), options, notes)
        read = _records(_chunks(files, snapshot, options, notes, Path(scratch), averages), converter, options)
        chunks = _without_copies(read, options, notes)
        if options.needs_order:
            repeats = Repeats(options, notes)
            _write_in_order((each for _, each in chunks), writer, repeats, source, options, notes, Path(scratch))
            repeats.check(converter.files)
        else:
            for _, records in chunks:
                writer.write(records[writer.usable(records)] if options.missing else records)
        gaps = [f"{name} {count:,}" for name, count in sorted(converter.gaps.items(), key=lambda gap: -gap[1])]
        if not writer.summary.rows:
            if gaps:
                raise BadInput(
                    f"{source}: every row has a gap ({list_names(gaps, 5)}). Leave out the emptiest columns."
                )
            raise BadInput(f"{source}: there are no rows. Give the site data, or take it off the roster.")
        writer.summary.columns, writer.summary.knows_order = converter.features, converter.knows_order
        writer.summary.groups, writer.summary.is_group_a_feature = converter.group_names, converter.is_group_a_feature
        writer.summary.notes = notes.sentences() + [f"gaps by column: {list_names(gaps, 5)}"] * bool(gaps)
        out.flush()
        with opened(draft) as descriptor:
            writer.summary.checksum = checksum_of(descriptor, out.tell(), writer.summary)
        text = msgspec.json.encode(writer.summary)
        out.write(text + len(text).to_bytes(LENGTH_BYTES))


def checksum_of(descriptor: int, size_bytes: int, summary: Summary) -> str:
    digest = blake3(msgspec.json.encode(msgspec.structs.replace(summary, checksum="")))
    for start in range(0, size_bytes, CHECKED_BYTES):
        digest.update(os.pread(descriptor, min(CHECKED_BYTES, size_bytes - start), start))
    return digest.hexdigest(8)


def first_features(files: list[Path], options: Options) -> list[str]:
    """The columns that `make_copy` would take as features, from the first rows alone."""
    converter = Converter(options)
    with tempfile.TemporaryDirectory() as scratch:
        chunks = (read_chunks(file, file, options, Notes(), Path(scratch), Snapshot([]), Averages()) for file in files)
        if next(_records(itertools.chain.from_iterable(chunks), converter, options), None) is None:
            raise BadInput(f"{files[0]}: there are no rows.")
    return converter.features


def _chunks(
    files: list[Path], snapshot: Snapshot, options: Options, notes: Notes, scratch: Path, averages: Averages
) -> Iterator[Chunk]:
    for file in files:
        for chunk in read_chunks(file, file, options, notes, scratch, snapshot, averages):
            if not chunk.delimiter:
                averages.meet("")
            yield chunk
        snapshot.check([file, *label_files(file, options).values()])


def _records(chunks: Iterable[Chunk], converter: Converter, options: Options) -> Iterator[tuple[Path, Records]]:
    first = None
    for chunk in filter(len, chunks):
        try:
            records = converter.convert(chunk)
        except BadInput as error:
            if options.features or options.names or not chunk.delimiter:
                raise
            # The message may name the file's columns, and those may be a row that was mistaken for the header.
            place = re.match(rf"{re.escape(str(chunk.file))}, data row \d+", str(error))
            shared = f"{place[0] if place else chunk.file} is refused. `skerry doctor` at the site says why."
            raise QuotingError(str(error), shared) from None
        first = records.dtype if first is None else first
        if records.dtype != first:
            shapes = records.dtype["features"].shape, first["features"].shape
            raise BadInput(f"{chunk.file}: rows of shape {shapes[0]} follow rows of {shapes[1]}. Make them alike.")
        yield chunk.file, records
    converter.check()


def _without_copies(
    chunks: Iterable[tuple[Path, Records]], options: Options, notes: Notes
) -> Iterator[tuple[Path, Records]]:
    """Refuses a file that begins with the same varied rows as one of a like name, unless times will show repeats."""
    tops: dict[bytes, Path] = {}
    last = None
    for file, records in chunks:
        top, is_first, last = records[:COMPARED_ROWS], file != last, file
        if is_first and (not options.time or options.group in (BY_FILE, BY_FOLDER)):
            rows = [row.tobytes() for row in top["features"]]
            is_varied = len(set(rows)) > max(2, len(rows) / 4)
            if is_varied and (twin := tops.setdefault(blake3(b"".join(rows)).digest(), file)) != file:
                stem, name = sorted((each.name.partition(".")[0] for each in (twin, file)), key=len)
                if re.search(rf"{re.escape(stem)}(?!\d)", name):
                    raise BadInput(f"{file} and {twin} begin with the same rows, which would count twice. Keep one.")
                notes.add("files that begin with the same rows as another, read all the same", file=file)
        yield file, records


class _Writer:
    def __init__(self, out: IO[bytes], summary: Summary, options: Options, notes: Notes) -> None:
        self.out, self.summary, self._options, self._notes = out, summary, options, notes
        label = "float32" if options.regression else "int64"
        self._types = {"features": options.dtype, "label": label, "time": "float64", "group": "float32"}

    def usable(self, records: Records, fields: Iterable[str] = ("features", "label")) -> np.ndarray:
        gaps = has_gap(records, fields) if self._options.missing else np.zeros(len(records), bool)
        self._notes.add("rows with a gap, left out", int(gaps.sum()))
        return ~gaps

    def write(self, records: Records, row_ends: np.ndarray | None = None) -> None:
        """`row_ends` are the places among `records` at which a row ends, if not all."""
        summary, present = self.summary, records.dtype.names or ()
        names = [name for name in self._types if name in present]
        summary.fields = [(name, np.dtype(self._types[name]).str, records.dtype[name].shape) for name in names]
        stored = records[names].astype(np.dtype(summary.fields), copy=False)
        self.out.write(stored.data)
        summary.readings += len(records)
        summary.rows += len(records if row_ends is None else row_ends)
        if "label" in present and not self._options.regression:
            so_far = summary.label_counts or []
            labels = stored["label"] if row_ends is None else stored["label"][row_ends]
            counts = np.bincount(labels.ravel(), minlength=len(so_far))
            counts[: len(so_far)] += np.array(so_far, int)
            summary.label_counts = counts.tolist()


def _write_in_order(
    chunks: Iterable[Records],
    writer: _Writer,
    repeats: Repeats,
    source: str,
    options: Options,
    notes: Notes,
    scratch: Path,
) -> None:
    def placed(records: Records) -> Records:
        has_place = writer.usable(records, ("time", "group"))
        records = records if has_place.all() else records[has_place]
        if options.missing == "fill":
            notes.add("rows with a gap in their features", int(has_gap(records, ["features"]).sum()))
        return records

    timeline = Timeline(map(placed, chunks), scratch)
    if options.missing == "fill":
        timeline.fill()
    windows = Windows(options, options.every_s or (timeline.usual_interval() if options.window else 1), notes)
    with (scratch / "starts").open("w+b") as all_starts:
        parts = timeline.drain()
        for records in repeats.without_copies(parts) if options.time else parts:
            kept, starts = windows.advance(records, writer.usable(records))
            writer.write(kept, starts + (options.window or 1) - 1 - writer.summary.readings)
            all_starts.write(starts[: None if options.window else 0].astype(START).data)
        windows.finish(source, writer.summary.rows)
        all_starts.seek(0)
        shutil.copyfileobj(all_starts, writer.out)
