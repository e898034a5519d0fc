"""What a site's rows say of themselves: their classes, times and groups, and which are windows of one series."""

import dataclasses
import math
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray
from torch.utils.data import ConcatDataset, Subset

from skerry.data.copying import Summary
from skerry.data.file_rows import FileRows
from skerry.validation.labels import READING_S, Labels
from skerry.validation.reading import Indexes, Reader, TooSlow

MOST_CLASSES = 4096
MOST_LEVELS = 16  # a quantity with no more values is a class
TAIL, FEWEST_IN_TAIL = 0.01, 4  # of a quantity's rows, at each end
PROBES = 8
MOST_COMPARED_VALUES = 1 << 29


@dataclass(frozen=True)
class Structure:
    """Each array has an entry for each row."""

    rows: int
    kinds: Indexes  # its class or rarest flag, or whether its target is low, usual or high. No kind may be lost
    has_classes: bool = False  # so each kind gives its own share
    window: int = 1  # how many rows in a row share a reading
    groups: Indexes | None = None
    names: tuple[str, ...] = ()  # of the groups, if `read_rows` knows them. Others are series of windows
    times: NDArray[np.float64] | None = None
    is_group_a_feature: bool = False  # so the model must meet each


class _Overlap(NamedTuple):
    """A window's values at `later` are the next one's at `earlier`."""

    window: int
    earlier: tuple[int, ...]
    later: tuple[int, ...]


class _Files(NamedTuple):
    """Rows that `read_rows` has made. Each column has an entry for each row, and the "group" numbers the `names`."""

    columns: dict[str, NDArray[Any]]
    names: list[str]
    summary: Summary


def structure_of(reader: Reader, labels: Labels | None = None) -> Structure:
    """`read_rows` knows its own labels. Other rows are all of one kind unless they come with `labels`."""
    found = _of_files(reader, files) if (files := _files_in(reader.whole)) else _of_rows(reader)
    if labels is None:
        return found
    values = labels.values if reader.places is None else labels.values[reader.places]
    kinds, has_classes = _kinds(reader.rows, values, labels.are_classes)
    return dataclasses.replace(found, kinds=kinds, has_classes=has_classes)


def _of_rows(reader: Reader) -> Structure:
    found = Structure(reader.rows, np.zeros(reader.rows, np.int64))
    if not (overlap := _overlap(reader)):
        return found
    is_whole = reader.chosen is None or (np.diff(reader.chosen) == 1).all()  # a missing window looks like a series' end
    with suppress(TooSlow):
        if is_whole and reader.rows * reader.width <= MOST_COMPARED_VALUES:
            found = dataclasses.replace(found, groups=_series(reader, overlap))
    return dataclasses.replace(found, window=overlap.window)


def _files_in(data: object) -> _Files | None:
    if type(data) is Subset and (whole := _files_in(data.dataset)):
        rows = np.asarray(data.indices, int)
        if whole.summary.window and (np.diff(rows) < 0).any():  # gaps go by which windows are neighbours
            return None
        return whole._replace(columns={name: each[rows] for name, each in whole.columns.items()})
    if type(data) is ConcatDataset:
        parts = [*filter(None, map(_files_in, data.datasets))]
        return _joined(parts) if len(parts) == len(data.datasets) else None
    if not isinstance(data, FileRows):
        return None
    wanted = {name: (kind, shape) for name, kind, shape in data.summary.fields if name != "features"}
    columns = {name: np.empty((len(data), *shape), kind) for name, (kind, shape) in wanted.items()}
    done = 0
    for records in data.last_readings() if wanted else ():
        for name, column in columns.items():
            column[done : done + len(records)] = records[name]
        done += len(records)
    return _Files(columns, [*data.summary.groups], data.summary)


def _joined(parts: list[_Files]) -> _Files | None:
    """Parts without groups may run side by side, so each counts as one. None is withheld whole unless the user says."""
    summary = parts[0].summary
    if len({(each.summary.has_time, each.summary.window, bool(each.names)) for each in parts}) > 1:
        return None
    if not (summary.has_time or parts[0].names):
        return None
    names, groups = list[str](), []
    for number, (columns, own, _) in enumerate(parts):
        groups.append(len(names) + (columns["group"].astype(np.int64) if own else np.zeros(len(columns["time"]), int)))
        names += own or [f"part {number}"]
    shared = set(parts[0].columns).intersection(*(each.columns for each in parts))
    columns = {name: np.concatenate([each.columns[name] for each in parts]) for name in shared}
    must_train = any(each.summary.is_group_a_feature or not each.names for each in parts)
    return _Files(columns | {"group": np.concatenate(groups)}, names, replace(summary, is_group_a_feature=must_train))


def _of_files(reader: Reader, files: _Files) -> Structure:
    summary = files.summary
    columns = {name: each if reader.chosen is None else each[reader.chosen] for name, each in files.columns.items()}
    labels = columns["label"].reshape(reader.rows, -1) if "label" in columns else None
    names, numbers = np.unique(files.names or [""], return_inverse=True)
    return Structure(
        reader.rows,
        *_kinds(reader.rows, labels, summary.label_counts is not None),
        summary.window or 1,
        numbers[columns["group"].astype(np.int64)] if files.names else None,
        tuple(names.tolist()) if files.names else (),
        columns["time"] if summary.has_time else None,
        summary.is_group_a_feature,
    )


def _kinds(rows: int, labels: NDArray[Any] | None, is_whole: bool) -> tuple[Indexes, bool]:
    if labels is None:
        return np.zeros(rows, np.int64), False
    if labels.shape[1] > 1 and ((labels == 0) | (labels == 1)).all():
        by_rarity = labels[:, np.argsort(labels.sum(0), kind="stable")] == 1
        return np.where(by_rarity.any(1), by_rarity.argmax(1) + 1, 0), True
    last = np.nan_to_num(labels[:, -1].astype(np.float64) if labels.dtype == bool else labels[:, -1])
    levels = np.unique(last)
    if labels.shape[1] == 1 and len(levels) <= (MOST_CLASSES if is_whole else MOST_LEVELS):
        return np.searchsorted(levels, last), True
    if rows * TAIL < FEWEST_IN_TAIL:
        return np.zeros(rows, np.int64), False
    low, high = np.quantile(last, [TAIL, 1 - TAIL], method="nearest")
    return (last < low) + 2 * (last > high), False


def _overlap(reader: Reader) -> _Overlap | None:
    """Windows that were cut by hand are known by their equal values. Each axis of a row is tried for time."""
    if not reader.parts or reader.rows < 2:
        return None
    number = int(np.argmax([part.size for part in reader.parts]))
    part, first = reader.parts[number], sum(each.size for each in reader.parts[:number])
    places = first + np.arange(part.size).reshape(part.shape)
    found = Counter[tuple[int, int]]()
    for index in np.unique(np.linspace(1, reader.rows - 1, PROBES, dtype=int)).tolist():
        before, after = reader.values(np.array([index - 1, index]))[:, places]
        for axis, size in enumerate(part.shape):
            ours, theirs = np.moveaxis(before, axis, 0), np.moveaxis(after, axis, 0)
            may_match = np.flatnonzero((ours[: size // 2 + 1] == theirs[0]).reshape(size // 2 + 1, -1).all(1))
            step = next((each for each in may_match.tolist() if (ours[each:] == theirs[: size - each]).all()), 0)
            if step and (size - step == 1 or (ours[step:] != ours[step]).any()):  # any two rows may share their zeros
                found[axis, step] += 1
    if not found or 2 * max(found.values()) < PROBES:
        return None
    [((axis, step), _)] = found.most_common(1)
    places = np.moveaxis(places, axis, 0)
    return _Overlap(math.ceil(len(places) / step), tuple(places[:-step].ravel()), tuple(places[step:].ravel()))


def _series(reader: Reader, overlap: _Overlap) -> Indexes:
    """The number of each window's series."""
    breaks, tail = [], np.zeros(len(overlap.later), np.uint32)
    for values in reader.chunks(np.arange(reader.rows), READING_S):
        bits = values.view(np.uint32)  # so that a gap equals itself
        tails = np.concatenate([tail[None], bits[:, overlap.later]])
        breaks.append((tails[:-1] != bits[:, overlap.earlier]).any(1))
        tail = tails[-1]
    return np.concatenate([[0], np.concatenate(breaks)[1:].cumsum()])
