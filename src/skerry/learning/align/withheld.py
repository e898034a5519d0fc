"""Which of a site's training rows are withheld from its first step on.

Some *steer* the passes and pick the best one. They flatter what they have picked, so others *judge* it in the seal.
Rows that are added at the end change nothing for the earlier ones, and `recall` knows rows that have moved.

They must be as unseen as rows of another day or engine. Windows of a series share readings with their neighbours, and
a model can know a short series, such as one engine's life, by heart. So a short series is withheld whole, and of a long
one a stretch, with the windows around it left out of training too. Slow readings count as windows, and
a row's twins go with it, wherever they are.
"""

import bisect
import math
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from functools import partial
from itertools import groupby
from typing import Any, cast

import numpy as np
from torch.utils.data import IterableDataset, Subset

from skerry.data.batches import Data, row_count, unguarded
from skerry.learning.align.contents import Contents, Values, read_contents
from skerry.learning.align.likeness import Follows, first_copies, memory, windows
from skerry.learning.align.recall import Recall, WithheldRows
from skerry.learning.align.twins import PROBES, Indexes, Twins, find_twins
from skerry.tasks.loading import SiteInfo, Task
from skerry.tasks.undo import random_state_kept

BLOCK = 25  # of every so many rows, one steers and one judges
MORE_JUDGING = 2  # of each block, while the fleet has fewer than `FEW_FLEET_ROWS` to judge by
WINDOWS_SHARE = 0.08  # of whole series
SERIES_SHARE = 0.18  # that a site gives up for one whole series: a fleet judges badly by only a few
FLEET_ROWS, FEW_FLEET_ROWS = 8192, 256  # about as many as a fleet needs to tell two passes apart, and to show a gain
SITE_ROWS = 32  # the limit for each site is never below this
LONGEST_SERIES, FEWEST_SERIES = 2048, 3  # in windows, and at a site, for one to be withheld whole
TWINS_SHARE = 0.12  # of the rows, with all twins
FIRST_SHARES = 0.3, 0.4  # for the first run that judges, and with the first that steers
MOST_STREWN, MOST_COMPARISONS = 4, 1 << 30
READING_S, READING_AGAIN_S = 20.0, 120.0  # for all rows: the second once the site has relied on that

Heldout = Callable[[], Data | None]


def split_rows(
    data: Data, *, site: int, sites: int, seed: int, heldout: Heldout | None = None, recall: Recall | None = None
) -> tuple[Data, Subset[Any], Subset[Any]]:
    """The rows to train on, to steer by and to judge by. A stream has no indexes, so it withholds none."""
    if isinstance(data, IterableDataset):
        return data, Subset(data, []), Subset(data, [])
    steering, judging, untrained = withheld_rows(
        data, site=site, sites=sites, seed=seed, heldout=heldout, recall=recall
    )
    training = Subset(data, cast(Sequence[int], _Others(row_count(data), untrained)))
    return training, Subset(data, steering), Subset(data, judging)


def withheld_rows(
    data: Data,
    *,
    site: int,
    sites: int,
    seed: int,
    together: int = 1,
    heldout: Heldout | None = None,
    recall: Recall | None = None,
) -> WithheldRows:
    """Rows that are no windows go `together` in runs. A small site withholds only by chance, and at most half."""
    data, recall = unguarded(data), recall or Recall()
    lot, (window, follows) = recall.seed or [seed, site], windows(data)
    contents = read_contents(data, READING_AGAIN_S if recall.knows_rows else READING_S)
    must_judge = not recall.is_of_old or bool(contents and recall.knows_rows)
    drawn, stretch = _by_place(data, sites, lot, together, window, follows, must_judge)
    if contents and not follows:
        others = partial(_heldout_table, heldout, contents)
        if twins := find_twins(contents, drawn.steering + drawn.judging, drawn.untrained, others):
            drawn = _with_twins(drawn, twins, row_count(data), stretch, together, lot)
            recall.parent_knows_twins = recall.is_of_old
    return recall.settle(drawn, lot, contents.keys if contents else None)


def own_heldout(task: Callable[[], Task], site: SiteInfo) -> Heldout:
    """Read only if needed. The fleet's held-out rows would say nothing of what recurs at one site."""
    return lambda: task().site_heldout(site) if task().has_site_heldout else None


def _heldout_table(heldout: Heldout | None, contents: Contents) -> Values | None:
    """Of a few held-out rows, if they have the form of the others."""
    with suppress(Exception), random_state_kept():
        if heldout and (data := heldout()) is not None:
            some = Subset(unguarded(data), range(0, row_count(data), math.ceil(row_count(data) / PROBES)))
            found = read_contents(some, READING_AGAIN_S, contents.table.shape[1])
            return found.table if found and found.width == contents.width else None
    return None


def _by_place(
    data: Data, sites: int, seed: list[int], together: int, window: int, follows: Follows | None, must_judge: bool
) -> tuple[WithheldRows, int]:
    """With the length of a stretch. Stopped runs have trained on all other rows, so the draw must not change.

    The seal needs most sites to judge. So one with room for few stretches that has drawn none takes its first rows.
    """
    rows, most = row_count(data), max(SITE_ROWS, FLEET_ROWS / sites)
    if follows and (found := _whole_series(rows, most, follows, seed, must_judge)):
        return found, 1
    window = window if follows else memory(data)
    margin, run = window - 1, math.ceil(window / 4)
    if together > 1 and not follows:
        margin, run = together * math.ceil(margin / together), together
    stretch, most_runs = run + 2 * margin, math.ceil(most / run)
    steering, judging, *more = _drawn(rows // stretch, 2 + MORE_JUDGING, seed)
    spare, least_runs = np.concatenate(more), 1 if follows else math.ceil(FEW_FLEET_ROWS / sites / run)
    if margin and not len(steering) and len(judging) + len(spare) > 1:  # a site may have room for only a few stretches
        steering, spare = spare[-1:], spare[:-1]
    if (margin or (must_judge and run > 1)) and not (len(judging) or len(spare)):
        steering, judging = judging, steering
    judging = np.concatenate([judging, spare[: max(0, least_runs - len(judging))]])
    judging = judging[: min(most_runs, rows // stretch // 2)]
    steering = steering[: min(most_runs, rows // stretch // 2 - len(judging))]
    if must_judge and not (len(judging) or len(steering)) and 1 < stretch <= rows // 2:
        return WithheldRows([], list(range(run)), list(range(run + margin))), run + margin

    def indexes(stretches: Indexes, first: int, count: int) -> list[int]:
        return cast(list[int], (stretch * np.sort(stretches)[:, None] + first + np.arange(count)).ravel().tolist())

    untrained = indexes(np.concatenate([steering, judging]), 0, stretch)
    found = WithheldRows(indexes(steering, margin, run), indexes(judging, margin, run), untrained)
    firsts = first_copies(data) if stretch == 1 else None
    return found if firsts is None else _with_copies(found, firsts), stretch


def _with_twins(
    drawn: WithheldRows, twins: Twins, rows: int, stretch: int, together: int, seed: list[int]
) -> WithheldRows:
    """As many of the drawn runs as a site can spare with all of their twins. None that steers is a judge's twin.

    A run's rank goes by its place alone, so that rows which are added at the end leave the others' order as it was.
    """
    is_out, tried, is_full = np.zeros((2, rows), bool), 0, False  # the first by use
    judging, steering = kept = list[int](), list[int]()

    def ranked(indexes: list[int]) -> list[list[int]]:
        runs = {place: list(run) for place, run in groupby(indexes, lambda row: row // stretch)}
        return [runs[place] for place in sorted(runs, key=lambda at: np.random.default_rng([*seed, 2, at]).random())]

    turns = sorted(
        (turn, use, run)
        for use, each in enumerate((drawn.judging, drawn.steering))
        for turn, run in enumerate(ranked(each))
    )

    def taken(run: list[int], use: int, together: int, share: float) -> bool:
        near = np.unique(np.concatenate([run, *(twins.of(row) for row in set(run))]))
        batches = (together * np.unique(near // together)[:, None] + np.arange(together)).ravel()
        if len(batches) <= MOST_STREWN * len(near):  # or else these rows are in no order that a batch could carry on
            near = batches[batches < rows]
        near = np.union1d(near, run[0] // stretch * stretch + np.arange(stretch))
        is_gone = is_out[0] | is_out[1]
        if fits := is_gone[near].all() or is_gone.sum() + (~is_gone[near]).sum() <= share * rows:
            is_out[use, near] = True
        return bool(fits)

    for _, use, whole in turns:
        run = [row for row in whole if not is_out[1 - use, row]]
        if not run or (is_full and not is_out[use, run].all()):
            continue
        tried += len(run)
        if not kept[use]:  # a small site gives up more for its first, or makes do with a part of it
            parts = (run, together), (run[: math.ceil(len(run) / MOST_STREWN)], 1)
            kept[use].extend(next((part for part, size in parts if taken(part, use, size, FIRST_SHARES[use])), ()))
        elif tried * rows <= MOST_COMPARISONS and taken(run, use, together, 0 if is_full else TWINS_SHARE):
            kept[use].extend(run)
        else:
            is_full = all(kept)
    return WithheldRows(sorted(steering), sorted(judging), np.flatnonzero(is_out.any(0)).tolist())


def _with_copies(drawn: WithheldRows, firsts: Indexes) -> WithheldRows:
    """A row goes by its first copy alone, or those that are repeated most would seldom train. It keeps its weight."""
    steering, judging = (np.sort(firsts[np.isin(firsts, rows)]).tolist() for rows in drawn[:2])
    return WithheldRows(steering, judging, np.flatnonzero(np.isin(firsts, drawn.untrained)).tolist())


def repeats_of(indexes: Iterable[int]) -> float:
    """How many of these make one observation, on average."""
    counts = Counter(indexes).values()
    return sum(count * count for count in counts) / sum(counts) if counts else 1.0


def _drawn(places: int, lists: int, seed: list[int]) -> list[Indexes]:
    """Disjoint lists with one place of each block, in a random order. More places only add to each list."""
    blocks = math.ceil(places / BLOCK)
    offsets, ranks = np.random.default_rng(seed).random((blocks, 2)).T
    starts, offsets = BLOCK * np.argsort(ranks), (BLOCK * offsets[np.argsort(ranks)]).astype(np.int64)
    drawn = (starts + (offsets + number * (BLOCK // lists)) % BLOCK for number in range(lists))
    return [each[each < places] for each in drawn]


def _whole_series(rows: int, most: float, follows: Follows, seed: list[int], must_judge: bool) -> WithheldRows | None:
    """None if they are too long. One half steers, and chance says which, since a series' ends may differ."""
    (places,), (chance, side) = _drawn(rows, 1, seed), np.random.default_rng([*seed, 1]).random(2)
    if not (len(places) and (series := _series_at(int(places[0]), rows, follows))):
        return None
    wanted = max(min(1, SERIES_SHARE * rows / len(series)), min(WINDOWS_SHARE * rows, 2 * most) / len(series))
    count = max(must_judge, int(wanted + chance))
    untrained = sorted({row for at in places[:count].tolist() for row in _series_at(at, rows, follows)})
    kept = untrained[:: math.ceil(len(untrained) / (2 * most)) or 1]
    first, second = kept[: len(kept) // 2], kept[len(kept) // 2 :]
    return WithheldRows(first, second, untrained) if side < 0.5 else WithheldRows(second, first, untrained)


def _series_at(row: int, rows: int, follows: Follows) -> range:
    """Empty if it is too long to withhold."""
    first, end, longest = row, row + 1, min(LONGEST_SERIES, rows // FEWEST_SERIES)
    while first and end - first <= longest and follows(first):
        first -= 1
    while end < rows and end - first <= longest and follows(end):
        end += 1
    return range(first, end if end - first <= longest else first)


class _Others:
    """The indexes that are not left out, without a list of them: a site may have many millions."""

    def __init__(self, rows: int, left_out: list[int]) -> None:
        self._places = range(rows - len(left_out))
        self._others_before = [index - place for place, index in enumerate(left_out)]

    def __len__(self) -> int:
        return len(self._places)

    def __getitem__(self, place: int) -> int:
        return self._places[place] + bisect.bisect_right(self._others_before, self._places[place])
