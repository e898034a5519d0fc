"""Real rows that a site keeps from one run for the next, so that a model does not forget what is absent this month.

Each run writes one file at each site that accepts its rows: a sample of every class, from this month and those before.
A run with a parent adds the last file's rows to its own. They keep the use that they had, so a row that judged never
trains. They never leave the site. See journal/kept-rows.md.
"""

import math
import time
import zipfile
from collections.abc import Callable, Collection, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from pickle import UnpicklingError
from typing import Any, NamedTuple

import msgspec
import numpy as np
import torch
from msgspec.structs import replace
from numpy.typing import NDArray
from torch import Tensor
from torch.nn import functional

from skerry.data.batches import Data, row_count, take
from skerry.data.joined import Columns, appended, columns_of, joined, some_of
from skerry.data.nested import size_bytes
from skerry.data.skipping import Guarded
from skerry.formats.lineage import Names
from skerry.learning.edited import are_edited, moments_of
from skerry.storage.files import replacing
from skerry.storage.patience import patiently
from skerry.tasks.failures import describe_error
from skerry.tasks.lineage.sensors import mean_the_same, placed_by_names
from skerry.tasks.loading import Task
from skerry.tasks.objective import Objective
from skerry.tasks.undo import random_state_kept, seed_random_state
from skerry.tensors.scales import Floats
from skerry.validation.copies import MISLEADING
from skerry.validation.draw import GAP, JUDGES, STEERS, TRAINS
from skerry.validation.reading import Indexes, Reader
from skerry.validation.split import HEAVIEST, Cut

CLASS_ROWS, FEW_ROWS = 4096, 128
MOST_BYTES = 256 << 20
ROOM = {
    TRAINS: (65_536, 0.75),
    JUDGES: (2048, 0.2),
    STEERS: (512, 0.05),
}  # rows of all classes, and a share of those bytes
LEAST_DRAWS, MOST_DRAWS = 1 / 7, 1.0  # of kept rows for each of this month's, before scarce classes are topped up
LIFT = 0.5  # on top of the share of a class that has no new rows, since rows that the model knows push it less
NEW_SHARE, MOST_LIFT = 0.02, 8  # of a loop's draws for a new class, but at most so many times its own share
FILES_KEPT, FORMAT = 3, 2
CANNOT_KEEP = "it cannot keep rows from month to month: "
DONORS = 8192  # of this month's rows, which may give old ones the readings of a new sensor
READ_ROWS, READING_S = 256, 10.0  # at a time, and the time after which the rows that were read must do


class Kept(NamedTuple):
    """Each tensor and each column has an entry for each row."""

    columns: Columns
    groups: Tensor  # see `_Grouping`
    uses: Tensor
    ages: Tensor  # in runs
    shares: Tensor  # of its month's rows, which the kept rows of its group stand for
    moments: Tensor  # see `learning.edited`

    def some(self, places: Tensor) -> "Kept":
        return Kept(some_of(self.columns, places), *(each[places] for each in self[1:]))

    def thinned(self, row_bytes: float) -> "Kept":
        return self.some(_evenly(self.groups, self.uses, self.ages, row_bytes))


class WithKept(NamedTuple):
    data: Data
    cut: Cut
    problem: str | None = None
    store: Callable[[], str | None] | None = None  # writes this run's file, or returns why it cannot


@dataclass(frozen=True)
class Keeping:
    """The first of the `earlier` files that is whole counts. Without a `path`, this month's rows are not kept."""

    path: Path | None = None
    earlier: Sequence[Path] = ()
    names: Names | None = None  # the plan's, since a loop reads its rows without the task
    lifts: bool = False  # new classes, as in a refresh
    excluded_in: Collection[str] = ()  # the runs in which the site may have refused its rows
    outdated: Path | None = None  # its last file, if it may use none

    def added_to(self, data: Data, cut: Cut, task: Task) -> WithKept:
        """Whatever goes wrong costs only the kept rows, and is returned as a problem."""
        found, problems = WithKept(data, cut), list[str]()
        if self.outdated and task.contract.earlier_rows:
            problems.append(f"it has no rows of the parent's run, and those in {self.outdated.name} may be out of date")
        if not (self.path or self.earlier):
            return found
        try:
            with random_state_kept():
                seed_random_state([0])
                new, places, read, row_bytes = _sample(data, cut, task.meaning)
                old, source = self._read(new, task, problems) if task.contract.earlier_rows else (None, None)
                if old and len((old := _that_are_gone(old, data, read, task).thinned(row_bytes)).uses):
                    wider = _cut_with(cut, old, new, places, row_count(data))
                    found = WithKept(
                        joined(data, old.columns, int(read[0])), wider.with_lifted() if self.lifts else wider
                    )
                    both = (torch.cat(pair) for pair in zip(old[1:], new[1:], strict=True))
                    new = Kept(appended(old.columns, new.columns), *both).thinned(row_bytes)
            if self.path:
                found = found._replace(store=partial(self._write, self.path, new, task, source))
        except Exception as error:
            problems.append(CANNOT_KEEP + describe_error(error))
        return found._replace(problem=next(iter(problems), None))

    def _read(self, new: Kept, task: Task, problems: list[str]) -> tuple[Kept | None, Path | None]:
        """Raises if the disk fails, so that no file is written which lacks the earlier months."""
        for path in self.earlier:
            try:
                stored = patiently(lambda: _load(path))  # noqa: B023
            except (zipfile.BadZipFile, UnpicklingError, RuntimeError):
                problems.append(f"the rows that it kept in {path.name} are damaged")
                continue
            old, before = _rows_in(stored, path.stem in self.excluded_in), msgspec.convert(stored["names"], Names)
            if not len(old.uses):
                continue
            if stored["predicts"] == task.kind and (columns := _fitted(old, before, new, self._names(task), task.kind)):
                return old._replace(columns=columns, ages=old.ages + 1), path
            problems.append(
                f"the rows that it kept in {path.name} have another form than this month's, so the model may forget "
                "them. Include earlier months' files once"
            )
            return None, path
        return None, None

    def _names(self, task: Task) -> Names:
        names = next(iter(task.names), self.names or Names(()))
        return replace(names, outputs=task.contract.names or names.outputs)

    def _write(self, path: Path, kept: Kept, task: Task, source: Path | None) -> str | None:
        try:
            names = msgspec.to_builtins(self._names(task))
            with replacing(path, mode=0o600) as draft:
                torch.save({"format": FORMAT, "predicts": task.kind, "names": names, "rows": kept._asdict()}, draft)
            for each in newest_first(path.parent)[FILES_KEPT:]:
                if each not in (path, source):
                    each.unlink()
        except Exception as error:
            return CANNOT_KEEP + describe_error(error)
        return None


def newest_first(folder: Path) -> list[Path]:
    return sorted(folder.glob("*.pt"), key=lambda path: -path.stat().st_mtime)


def _load(path: Path) -> Any:
    with zipfile.ZipFile(path) as archive:
        if archive.testzip():
            raise zipfile.BadZipFile
    return torch.load(path, weights_only=True)


def _rows_in(stored: Any, was_excluded: bool) -> Kept:
    """Format 1 has no moments, and was written before the site had checked its newest rows."""
    if stored["format"] > 1:
        return Kept(**stored["rows"])
    kept = Kept(**stored["rows"], moments=torch.full((len(stored["rows"]["ages"]), 2), math.nan, dtype=torch.float64))
    return kept.some(kept.ages.nonzero()[:, 0]) if was_excluded else kept


class _Grouping:
    """A row's group is its rarest class, or the rarest of its flags that is in its less usual state, counted from 1.

    Any other row is in group 0. So are all rows of quantities.
    """

    def __init__(self, objective: Objective) -> None:
        self._objective, self._counts = objective, torch.zeros(0)

    def of(self, data: Data, indexes: Tensor) -> Iterator[tuple[Tensor, Tensor]]:
        """The usable rows, and their groups. A batch does not say which it lacks, so it is then read in parts."""
        if (batch := take(data, indexes)) is None:
            return
        if (data.last_rows if isinstance(data, Guarded) else len(indexes)) < len(indexes):
            for some in indexes.chunk(16):
                yield from self.of(data, some)
        elif self._objective.kind in ("classes", "flags"):
            yield indexes, self._groups(self._objective.targets(batch).cpu(), len(indexes))
        else:
            yield indexes, torch.zeros_like(indexes)

    def _groups(self, targets: Tensor, rows: int) -> Tensor:
        if len(targets) != rows:  # its first axis is that of time
            return torch.zeros(rows, dtype=torch.int64)
        if are_flags := self._objective.kind == "flags":
            targets = targets.reshape(rows, -1, targets.shape[-1] if targets.ndim > 1 else 1)
            targets = (2 * torch.arange(targets.shape[-1]) + (targets > 0.5)).where(targets.isfinite(), -1)
        codes = targets.reshape(rows, -1).long()
        counts = codes[codes >= 0].bincount(minlength=max(len(self._counts), int(codes.max()) + 2, 2))
        self._counts = counts + functional.pad(self._counts, (0, len(counts) - len(self._counts)))
        rarities, counts_as = self._counts[codes.clamp(min=0)], codes >= 0
        if are_flags:
            counts_as &= rarities < self._counts[codes.clamp(min=0) ^ 1]
        rarest = rarities.where(counts_as, math.inf).argmin(1, keepdim=True)
        return (1 + codes.gather(1, rarest)[:, 0]).where(counts_as.any(1), 0)


def few_of_each_group(data: Data, indexes: Tensor, objective: Objective) -> tuple[Tensor, Tensor]:
    """Some of these rows, and their groups."""
    read, groups = _grouped(data, objective, indexes[torch.randperm(len(indexes))])
    ranks, order = _ranks(groups).sort(stable=True)
    chosen = order[ranks < FEW_ROWS][: ROOM[JUDGES][0]]
    return read[chosen], groups[chosen]


def _grouped(data: Data, objective: Objective, *sets: Tensor) -> tuple[Tensor, Tensor]:
    """The rows that can be read in good time, and their groups."""
    grouping, parts = _Grouping(objective), list[tuple[Tensor, Tensor]]()
    for indexes in sets:
        end_s = time.monotonic() + READING_S
        for some in torch.split(indexes, READ_ROWS):
            if not len(some) or time.monotonic() > end_s:
                break
            parts += grouping.of(data, some)
    read, groups = map(torch.cat, zip(*parts, strict=True))
    return read, groups


def _sample(data: Data, cut: Cut, objective: Objective) -> tuple[Kept, Tensor, Tensor, float]:
    """Of this month's rows, with their indexes, all that were read, and a row's size.

    Of a slow Dataset it reads a random part.
    """
    uses = torch.full((row_count(data),), TRAINS, dtype=torch.uint8)
    uses[cut.untrained] = GAP
    if not (cut.doubt in MISLEADING or cut.may_have_trained):  # a later run would take them for unseen
        uses[cut.steering], uses[cut.judging] = STEERS, JUDGES
    order, sets = torch.randperm(len(uses)), (uses == TRAINS, (uses == JUDGES) | (uses == STEERS), uses == GAP)
    read, groups = _grouped(data, objective, *(order[each[order]] for each in sets))
    uses, row_bytes = uses[read], size_bytes(columns_of(data, read[:16])) / len(read[:16])
    shares = groups[uses == TRAINS].bincount(minlength=int(groups.max()) + 1) / (uses == TRAINS).sum()
    chosen = _evenly(groups, uses, ages := torch.zeros_like(read), row_bytes)
    columns = columns_of(data, read[chosen])
    kept = Kept(
        columns, groups[chosen], uses[chosen], ages[chosen], shares[groups[chosen]], moments_of(data, read[chosen])
    )
    return kept, read[chosen], read, row_bytes


def _evenly(groups: Tensor, uses: Tensor, ages: Tensor, row_bytes: float) -> Tensor:
    """The rows that there is room for. Groups take turns, and so do the months within each."""
    chosen = []
    for use, (most, share) in ROOM.items():
        rows = (uses == use).nonzero()[:, 0]
        rows = rows[_ranks(groups[rows] * (1 + ages.max()) + ages[rows]).argsort(stable=True)] if len(rows) else rows
        ranks, order = _ranks(groups[rows]).sort(stable=True)
        chosen.append(rows[order[ranks < CLASS_ROWS][: min(most, int(share * MOST_BYTES / max(row_bytes, 1)))]])
    return torch.cat(chosen)


def _ranks(keys: Tensor) -> Tensor:
    """How many before each have the same key."""
    ordered, order = keys.sort(stable=True)
    return torch.empty_like(order).scatter_(0, order, torch.arange(len(keys)) - torch.searchsorted(ordered, ordered))


def _fitted(old: Kept, before: Names, new: Kept, names: Names, kind: str | None) -> Columns | None:
    """Old rows in this month's form. New flags are down, and new sensors read as in the most similar new row."""
    if old.columns.keys() != new.columns.keys() or not mean_the_same(before, names):
        return None
    found = {name: old.columns[name] for name in new.columns}
    if len(found) == 2 and all(isinstance(each, Tensor) for each in (*found.values(), *new.columns.values())):
        (first, second), (features, labels), like = found, _pair(old), _pair(new)
        if kind == "flags" and labels.ndim <= like[1].ndim == 2 and (added := like[1].shape[1] - labels[0].numel()) > 0:
            found[second] = functional.pad(labels.reshape(len(labels), -1), (0, added))
        found[first] = placed = placed_by_names(features, before, names)
        if placed is not features and placed.shape[1:] == like[0].shape[1:]:
            is_new, targets = placed.isnan().all(0), kind == "quantities" and labels.shape[1:] == like[1].shape[1:]
            donors = new.some((new.uses == TRAINS).nonzero()[:DONORS, 0])
            parts = [(placed[:, ~is_new], _pair(donors)[0][:, ~is_new]), *[(labels, _pair(donors)[1])] * targets]
            placed[:, is_new] = _pair(donors)[0][_nearest(old.groups, donors, parts)][:, is_new].to(placed)
    pairs = ((found[name], each) for name, each in new.columns.items() if isinstance(each, Tensor))
    return found if all(isinstance(x, Tensor) and x.shape[1:] == y.shape[1:] for x, y in pairs) else None


def _pair(rows: Kept) -> list[Tensor]:
    return [torch.as_tensor(each) for each in rows.columns.values()]


def _nearest(groups: Tensor, donors: Kept, parts: list[tuple[Tensor, Tensor]]) -> Tensor:
    """A donor for each row, from its own group or else from the largest. Each part has the rows' values, and theirs."""
    points = []
    for ours, theirs in parts:
        both = torch.cat([ours, theirs]).reshape(len(ours) + len(theirs), -1).float().nan_to_num(0, 0, 0)
        points.append((both - both.mean(0)) / (both.std(0) + 1e-30) / both.shape[1] ** 0.5)
    ours, theirs = torch.split(torch.cat(points, 1), [len(groups), len(donors.groups)])
    groups = groups.where(torch.isin(groups, donors.groups), donors.groups[donors.shares.argmax()])
    chunks = zip(torch.split(ours, READ_ROWS), torch.split(groups, READ_ROWS), strict=True)
    distances = (torch.cdist(x, theirs).where(own[:, None] == donors.groups, math.inf) for x, own in chunks)
    return torch.cat([each.argmin(1) for each in distances])


def _that_are_gone(old: Kept, data: Data, read: Tensor, task: Task) -> Kept:
    """Not those that are among this month's rows too, or that the user has edited, retired or put out of range.

    What is left of a month stands for only so much of it.
    """
    reader = Reader(both := joined(data, old.columns, int(read[0])))
    places = torch.arange(row_count(data), row_count(both))
    keys, read_keys = reader.keys(places.numpy()), reader.keys(read.numpy())
    lines = old.groups * (1 + old.ages.max()) + old.ages
    weights = old.shares / lines.bincount()[lines]
    unwanted = np.isin(keys, read_keys) | are_edited(old.moments, old.ages, weights, keys, data, read, read_keys)
    is_gone = torch.from_numpy(~(unwanted | _are_of(old.groups, task.contract.retired, task)))
    if task.targets.has_limits and not isinstance(data, Guarded):  # which sees to that itself
        is_gone &= ~task.targets.outside(take(both, places))
    left = lines.bincount(is_gone.to(old.shares)) / lines.bincount()
    return old._replace(shares=old.shares * left[lines]).some(is_gone.nonzero()[:, 0])


def _are_of(groups: Tensor, outputs: Collection[int], task: Task) -> NDArray[np.bool_]:
    return np.isin((groups.numpy() - 1) // (2 if task.kind == "flags" else 1), list(outputs))


def _cut_with(cut: Cut, old: Kept, new: Kept, places: Tensor, own_rows: int) -> Cut:
    """Kept rows count in the scores, and in steering, as much as they do in training."""
    training, old_places = own_rows - len(cut.untrained), own_rows + torch.arange(len(old.uses))
    draws = min(max(int((old.uses == TRAINS).sum()) / training, LEAST_DRAWS), MOST_DRAWS)
    of_old, of_new, lifts = _wanted(old, new, draws)
    steering = _drawn(*_counted(old, old_places, STEERS, len(cut.steering) * of_old))
    judging, weights = _counted(old, old_places, JUDGES, max(1, len(cut.judging)) * of_old)
    more = _counted(old, old_places, TRAINS, training * of_old), _counted(new, places, TRAINS, training * of_new)
    all_weights = np.concatenate([cut.weights, weights.clip(1e-3, HEAVIEST)])
    return cut._replace(
        steering=np.concatenate([cut.steering, np.unique(steering)]),
        judging=np.concatenate([cut.judging, judging]),
        weights=all_weights / (all_weights.mean() if len(all_weights) else 1),
        evenly=np.concatenate([cut.evenly, np.unique(_drawn(judging, weights))]),
        untrained=np.concatenate([cut.untrained, old_places]),
        more=np.concatenate([_drawn(*each) for each in more]),
        lifted=_drawn(*_counted(new, places, TRAINS, training * lifts)),
    )


def _wanted(old: Kept, new: Kept, draws: float) -> tuple[Floats, Floats, Floats]:
    """How many kept rows of each group train for each row of this month, and how many more of this month's own.

    A group then counts as it does in this month or as it did before, whichever is more. The third is `Cut.lifted`.
    """
    width = 1 + int(max(old.groups.max(), new.groups.max()))
    now = np.zeros(width)
    now[new.groups.numpy()] = new.shares
    before = (old.groups.bincount(old.shares, width) / old.groups.bincount(minlength=width).clamp(1)).numpy()
    before = before / max(1, before.sum())
    fall, rise = (before - now).clip(0), (now - before).clip(0)
    lifts = (1 + draws) * (np.minimum(NEW_SHARE, MOST_LIFT * now) - now).clip(0) * (before == 0)
    months = float(torch.unique(torch.stack([old.groups, old.ages, old.shares], 1), dim=0)[:, 2].sum())
    least = min(draws, months) * before / max(1e-9, before.sum())  # a part of a month counts as it did in that month
    wanted = draws * before + fall + LIFT * (1 + draws) * fall**2 / before.clip(1e-9)
    return np.maximum(wanted, least), draws * rise, lifts


def _counted(rows: Kept, places: Tensor, use: int, totals: Floats) -> tuple[Indexes, Floats]:
    """The rows of one use, by their groups, and how often each counts if every group is to have its total."""
    groups, order = rows.groups[rows.uses == use].sort(stable=True)
    counts = groups.bincount(minlength=len(totals)).clamp(1).numpy()
    return places[rows.uses == use][order].numpy(), (totals / counts)[groups.numpy()]


def _drawn(rows: Indexes, times: Floats) -> Indexes:
    return rows.repeat(np.diff(times.cumsum().round(), prepend=0).astype(np.int64))
