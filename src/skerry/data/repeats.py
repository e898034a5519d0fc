"""Finds the readings that are there twice, and refuses files that do not show whether equal readings are copies.

Turbines in a stop read alike, and so do events of one date. So equal readings of one time are taken for copies only if
another file holds as many, if their file holds all readings of that time as many times over, or if they stand beside a
revision just after such a time. That too can be chance.
`Repeats.check` looks for its signs in the source as a whole: other readings of one time differ, and more often than
revised readings or a clock that is put back explain. Copies that change in step speak against chance.
Where the signs are there, and a file is plainly a farm's, its equal readings are all kept.
"""

from collections import Counter
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skerry.data.columns import Records, file_numbers
from skerry.data.options import Notes, Options
from skerry.data.timeline import MOST_CLASHING_SHARE, TWICE, has_gap
from skerry.errors import BadInput

ALIKE = "equal readings of one time, taken for readings of their own"
MOST_BYTES_A_TIME = 32 << 20
MOST_REVISED_SHARE = 0.01  # of the readings that have a time to themselves

Numbers = NDArray[np.int64]


class NoCopiesWithinFiles(Exception):
    """The readings that were thinned are several turbines' own, so the source must be read again."""


class _Farms:
    """Tells whether the files that seem to repeat themselves hold several turbines, which are alike at times.

    Most times of such a file have several readings and cannot be doubled. The others have no more readings than those,
    as copies would. Their values come again at other times, and never run through a change in step.
    """

    def __init__(self) -> None:
        self._lead: Counter[int] = Counter()  # by file: the times that cannot be doubled, less all others
        self._most: dict[bool, dict[int, int]] = {False: {}, True: {}}  # readings of a slot, by thinning and file
        self._has_steps, self._alike = False, Counter[bytes]()  # at how many times each thinned reading stands

    def add(self, files: Numbers, sizes: Numbers, is_thinned: NDArray[np.bool_]) -> None:
        """Each argument has an entry for each slot."""
        order = np.argsort(files, kind="stable")
        for slots in filter(len, np.split(order, np.flatnonzero(np.diff(files[order])) + 1)):
            file, own, thinned = int(files[slots[0]]), sizes[slots], is_thinned[slots]
            self._lead[file] += 2 * int(((own > 1) & ~thinned).sum()) - len(own)
            for kind, most in self._most.items():
                most[file] = int(own[thinned == kind].max(initial=most.get(file, 0)))

    def add_alike(self, times: Numbers, values: Numbers, contents: NDArray[Any]) -> None:
        self._has_steps = self._has_steps or _steps(times, values) > 0
        if not self._has_steps:
            self._alike.update(
                map(bytes, contents[values[_ranks(_numbered(times, values)) == 0]] if len(times) else ())
            )

    @property
    def explain_all(self) -> bool:
        thinned = {file: most for file, most in self._most[True].items() if most}
        is_chance = not self._has_steps and min(self._alike.values(), default=0) > 1
        return is_chance and all(
            self._lead[file] > 0 and most <= self._most[False][file] for file, most in thinned.items()
        )


class _Stretches:
    """Follows the stretches of time in which a file repeats one series, from each part into the next."""

    def __init__(self) -> None:
        self._open = np.zeros((3, 0), np.int64)  # the last part's slots that are in one

    def next_part(self, last_time: int) -> None:
        """Each part numbers its times from 1."""
        self._open[2] -= last_time
        self._open = self._open[:, self._open[2] == 0]

    def follow(self, slots: Numbers, begins: NDArray[np.bool_], goes_on: NDArray[np.bool_]) -> NDArray[np.bool_]:
        """Which slots are in a stretch. Each is a column of its file, turbine and time."""
        carried = self._open.shape[1]
        slots, begins = np.concatenate([self._open, slots], 1), np.append(np.ones(carried, bool), begins)
        order = np.lexsort(slots[::-1])
        is_next = np.append(False, (np.diff(slots[:, order]).T == (0, 0, 1)).all(1))
        is_linked = is_next & np.append(np.zeros(carried, bool), goes_on)[order]
        is_within = np.empty(len(order), bool)
        is_within[order] = begins[order][np.maximum.accumulate(np.where(is_linked, 0, np.arange(len(order))))]
        self._open = slots[:, is_within]
        return is_within[carried:]


class Repeats:
    """Follows sorted readings. A slot is one time of one file, and of one turbine where the file names it."""

    def __init__(self, options: Options, notes: Notes, thins_files: bool) -> None:
        self._options, self._notes, self._thins_files, self._farms = options, notes, thins_files, _Farms()
        self._stretches = _Stretches()
        self._slots = self._lone_slots = self._mixed_slots = 0  # all, those of one reading, and of differing ones
        self._times = self._agreeing_times = self._disagreeing_times = 0  # the last two are in several files
        self._copies = self._common_copies = 0  # the latter equal a reading of another time too
        self._steps_within = self._steps_across = 0  # how often copies change together, in a file and in several
        self._shows_chance = False
        self._values: set[bytes] = set()  # enough of them to tell whether all are one
        self._thinned_file: int | None = None  # the first that repeats itself
        self._overlapping_file: int | None = None  # and the first that repeats another

    def without_copies(self, parts: Iterable[Records]) -> Iterator[Records]:
        waiting: Records | None = None  # the readings of the last time, which may go on in the next part
        for part in parts:
            records = part if waiting is None else np.concatenate([waiting, part])
            last = int(np.flatnonzero(_opens_time(records))[-1])
            last = last if records[last:].nbytes < MOST_BYTES_A_TIME else len(records)
            waiting = records[last:]
            if last:
                yield self._thin(records[:last])
                self._stretches.next_part(int(_opens_time(records[:last]).sum()))
        if waiting is not None and len(waiting):
            yield self._thin(waiting)

    def check(self, files: list[Path]) -> None:
        has_group = bool(self._options.group)
        are_common = 2 * self._common_copies > self._copies  # as in a stop, or with few values to choose from
        share = MOST_REVISED_SHARE if are_common else MOST_CLASHING_SHARE
        explained = share * self._lone_slots + MOST_CLASHING_SHARE * self._steps_within
        is_crowded = self._mixed_slots > (MOST_CLASHING_SHARE * self._slots if has_group else explained)
        lone_times = self._times - self._agreeing_times - self._disagreeing_times
        share = share if self._steps_across else MOST_REVISED_SHARE  # one or two rare copies may be chance
        files_differ = self._disagreeing_times > share * lone_times + MOST_CLASHING_SHARE * self._steps_across
        nothing_differs = len(self._values) == 1 and self._times > 1 and not has_group
        if self._thinned_file is not None and ((is_crowded and (self._shows_chance or are_common)) or nothing_differs):
            if self._farms.explain_all:
                raise NoCopiesWithinFiles
            file = files[self._thinned_file]
        elif self._overlapping_file is not None and ((files_differ and not has_group) or nothing_differs):
            file = files[self._overlapping_file]
        else:
            return
        advice = 'Name the column that tells readings of one time apart with group="..."'
        if not has_group:
            advice += ', or pass group="<file>" if each file is another turbine\'s'
            advice += ', or group="<folder>" if each folder holds one turbine'
        raise BadInput(
            f'{file}: equal readings share their "{self._options.time}", and may be copies or readings of their own. '
            f"{advice}. Without time=, every row counts."
        )

    def _thin(self, records: Records) -> Records:
        whole = np.flatnonzero(~has_gap(records, ["features", "label"]))  # the others are left out for their gaps
        times: Numbers = np.cumsum(_opens_time(records), dtype=np.int64)[whole]
        is_shared = np.bincount(times)[times] > 1
        lone = int((~is_shared).sum())
        self._times, self._slots, self._lone_slots = self._times + lone, self._slots + lone, self._lone_slots + lone
        self._farms.add(file_numbers(records)[whole[~is_shared]], np.ones(lone, np.int64), np.zeros(lone, bool))
        if len(whole) and len(self._values) < 2:
            contents = _contents(records[whole])
            self._values.update(map(bytes, [contents[0], *contents[contents != contents[0]][:1]]))
        if not len(shared := whole[is_shared]):
            return records
        readings, times = records[shared], times[is_shared]
        files, (distinct, values) = file_numbers(readings), np.unique(_contents(readings), return_inverse=True)
        turbines = readings["turbine"] if "turbine" in (readings.dtype.names or ()) else np.zeros_like(files)
        kept = self._within_files(times, files, turbines, values, distinct)
        kept[kept] = self._across_files(times[kept], files[kept], values[kept])
        self._copies += int((~kept).sum())
        self._common_copies += int((_distinct_by(values, times)[values[~kept]] > 1).sum())
        if self._options.window:  # which keeps one reading of each time anyway
            return records
        self._notes.add(TWICE, int((~kept).sum()))
        return np.delete(records, shared[~kept])

    def _within_files(
        self, times: Numbers, files: Numbers, turbines: Numbers, values: Numbers, contents: NDArray[Any]
    ) -> NDArray[np.bool_]:
        """Which readings stay, if each slot that is there several times over is there once."""
        slots = _numbered(times, files, turbines)
        kinds = _numbered(slots, values)
        counts, firsts = np.bincount(kinds), np.unique(kinds, return_index=True)[1]
        np.gcd.at(times_over := np.zeros(slots.max() + 1, np.int64), slots[firsts], counts)
        if not self._thins_files:
            times_over[:] = 1
        wanted, distinct = counts // times_over[slots[firsts]], np.bincount(slots[firsts])
        self._slots += len(distinct)
        self._lone_slots += int((np.bincount(slots) == 1).sum())
        self._mixed_slots += int((distinct > 1).sum())

        is_thinned = times_over[slots] > 1
        are_all_alike = is_thinned & (distinct[slots] == 1)
        self._shows_chance |= bool((wanted > 1).any() or are_all_alike.any())
        self._steps_within += _steps(times[are_all_alike], values[are_all_alike])
        places = np.stack([files, turbines, times])[:, np.unique(slots, return_index=True)[1]]
        may_be_revised = (times_over == 1) & (np.bincount(slots) > distinct)
        is_repeated = self._stretches.follow(places, (times_over > 1) & (distinct == 1), may_be_revised)
        wanted[is_repeated[slots[firsts]]] = 1
        self._notes.add(ALIKE, 0 if self._options.window else int((wanted - 1).sum()))
        self._farms.add(places[0], np.bincount(slots), times_over > 1)
        self._farms.add_alike(times[is_thinned], values[is_thinned], contents)
        if self._thinned_file is None and is_thinned.any():
            self._thinned_file = int(files[is_thinned][0])
        return np.asarray(_ranks(kinds) < wanted[kinds])

    def _across_files(self, times: Numbers, files: Numbers, values: Numbers) -> NDArray[np.bool_]:
        """Which readings stay, if a time keeps as many of a kind as any one file holds."""
        times = _numbered(times)
        readings = _numbered(times, values, _ranks(_numbered(times, files, values)))
        holders = _distinct_by(times, files)
        disagrees = np.bincount(times, np.bincount(readings)[readings] < holders[times]) > 0
        disagreeing, agrees = int(disagrees.sum()), ((holders > 1) & ~disagrees)[times]
        self._steps_across += _steps(times[agrees], values[agrees])
        self._times += len(holders)
        self._disagreeing_times += disagreeing
        self._agreeing_times += int((holders > 1).sum()) - disagreeing
        kept: NDArray[np.bool_] = _ranks(readings) == 0
        if self._overlapping_file is None and not kept.all():
            self._overlapping_file = int(files[~kept][0])
        return kept


def _opens_time(records: Records) -> NDArray[np.bool_]:
    return np.append(True, (np.diff(records["time"]) != 0) | (np.diff(records["group"]) != 0))


def _contents(records: Records) -> NDArray[Any]:
    fields = [name for name in ("features", "label") if name in (records.dtype.names or ())]
    parts = [np.ascontiguousarray(records[name]).reshape(len(records), -1).view(np.uint8) for name in fields]
    content = np.concatenate(parts, 1)
    return content.view(f"V{content.shape[1]}").ravel()


def _numbered(*columns: Numbers) -> Numbers:
    """From 0, with one number for the places that are equal in all columns."""
    order = np.lexsort(columns[::-1])
    numbers = np.empty(len(order), np.int64)
    numbers[order] = np.cumsum(np.append(False, np.diff(np.stack(columns)[:, order]).any(0)))
    return numbers


def _steps(times: Numbers, values: Numbers) -> int:
    """How often three times in a row differ in their highest value, as neither a stop nor an alarm makes them."""
    tops = np.maximum.reduceat(values, np.flatnonzero(np.diff(times, prepend=-1)))
    return int(((tops[:-2] != tops[1:-1]) & (tops[1:-1] != tops[2:]) & (tops[:-2] != tops[2:])).sum())


def _ranks(numbers: Numbers) -> Numbers:
    """How often each number has come before."""
    counts, ranks = np.bincount(numbers), np.empty(len(numbers), np.int64)
    ranks[np.argsort(numbers, kind="stable")] = np.arange(len(numbers)) - np.repeat(np.cumsum(counts) - counts, counts)
    return ranks


def _distinct_by(numbers: Numbers, others: Numbers) -> Numbers:
    """For each number, how many different `others` go with it."""
    return np.bincount(numbers[_ranks(_numbered(numbers, others)) == 0])
