"""Guesses whether rows that judge have copies among those that train. It may warn or refuse, and never changes the cut.

A model that knows a row by heart seems right on its copy. That misleads where rows were repeated on purpose, or where
a log's states outlast the gaps. Where patterns recur in real life it is a real gain, and a shuffled log looks the same.
"""

import math

import numpy as np
from numpy.typing import NDArray

from skerry.validation.draw import JUDGES, STEERS, TRAINS, Uses
from skerry.validation.reading import Indexes, Reader, TooSlow

READING_S = 10.0
MOST_VALUES, MOST_PROBES = 1 << 27, 1024  # that are compared: in all, and rows that judge in a class that is sampled
MOST_COPIES = 64  # a row that comes more often is a state, as idling is
COPIED, DISTINCT = 0.75, 0.25  # of a class's rows that judge, which have a copy that trains
ALIKE = 0.9  # of those, which have the same number of copies
FEWEST_PROBES = 8
CHANCE_ROWS, BY_CHANCE = 256, 0.5  # that show how often readings agree; and the copies of a row that this may explain

PROBED_BLOCKS, PROBES, SIDE_ROWS, MOST_COLUMNS = 2, 32, 2048, 256
CLOSE, APART = 0.12, 0.3  # of the median squared distance: a near copy lies within the first, and no row in between
FEWEST_COLUMNS, FARTHEST = (
    6,
    4.0,
)  # fewer have close rows by chance; in spreads, which bounds a wild reading
MOST_OF_CLASS = 0.1  # a cluster with more of its class is what that class looks like
LINGERING, RECURRING = 0.25, 0.5  # of the probes
DEVIATIONS = 2.8  # in a sign test, which the fewest probes can just pass

REPEATED = (
    "its rows that judge have exact copies among those that train, so they cannot show a gain. Give each row once, "
    'and weight rare classes by metric = "balanced_accuracy" or in a loss of your own. Or add site_heldout(site) to '
    'the task. If such rows do recur in real life, write withhold = "rows" under [training]'
)
LINGERS = (
    "its rows stay alike for longer than the gaps around those that judge, so those cannot show a gain. Pass time= and "
    "group= to read_rows, or add site_heldout(site) to the task, with rows of a later time. To judge by them all the "
    'same, write withhold = "blocks" under [training]'
)
RECURS = (
    "its rows that judge have close copies among those that train. If they are a shuffled log, only the rows of a "
    'site_heldout(site) can show a gain. If patterns recur, write withhold = "rows" under [training]'
)
UNCHECKED = (
    "its rows were too slow to read to be checked for copies, so those that judge may flatter a model. Add "
    'site_heldout(site) to the task, or write withhold = "rows" or "blocks" under [training] if they have no copies'
)
MISLEADING = REPEATED, LINGERS  # such rows must not judge
DOUBTS = {"": "", "repeated": REPEATED, "lingers": LINGERS, "recurs": RECURS, "unchecked": UNCHECKED}  # as stored


def doubt_of(reader: Reader, classes: Indexes, uses: Uses) -> str:
    """Its name. Empty if there is none."""
    try:
        if _are_repeated(reader, classes, uses):
            return "repeated"
        beside, elsewhere = _close_copies(reader, classes, uses, JUDGES)
        if _linger(beside, elsewhere):
            return "lingers"
        # A few copies may be chance. The rows that steer lie nearer to those that train, and show whether they are.
        if beside.sum() > elsewhere.sum() and _linger(*_close_copies(reader, classes, uses, STEERS)):
            return "lingers"
        if len(beside) >= FEWEST_PROBES and (beside | elsewhere).mean() >= RECURRING:
            return "recurs"
    except TooSlow:
        return "unchecked"
    return ""


def _linger(beside: NDArray[np.bool_], elsewhere: NDArray[np.bool_]) -> bool:
    lead, by_chance = int(beside.sum() - elsewhere.sum()), DEVIATIONS * math.sqrt((beside != elsewhere).sum())
    return len(beside) >= FEWEST_PROBES and lead >= max(LINGERING * len(beside), by_chance)


def _close_copies(reader: Reader, classes: Indexes, uses: Uses, use: int) -> NDArray[np.bool_]:
    """For some rows of that use: whether one trains beside their block, and whether one does elsewhere."""
    withheld, training = np.flatnonzero(uses == use), np.flatnonzero(uses == TRAINS)
    columns = np.unique(np.linspace(0, reader.width - 1, MOST_COLUMNS, dtype=int))
    places, side = np.searchsorted(training, withheld), min(SIDE_ROWS, len(training) // 6)
    blocks, sizes = np.unique(places, return_counts=True)
    found = [np.zeros((2, 0), bool)]
    for place in blocks[np.argsort(-sizes, kind="stable")[: PROBED_BLOCKS * (side > 0)]].tolist():
        probes, beside = _spread(withheld[places == place], PROBES), training[max(0, place - side) : place + side]
        others = np.concatenate([training[: max(0, place - side)], training[place + side :]])
        rows = np.concatenate([probes, beside, others[np.linspace(0, len(others) - 1, 2 * side, dtype=int)]])
        values = np.concatenate([chunk[:, columns] for chunk in reader.chunks(rows, READING_S)])
        values = np.nan_to_num(values.astype(np.float64), posinf=0, neginf=0)
        low, middle, high = np.quantile(values, [0.02, 0.5, 0.98], axis=0)
        if (high > low).sum() < FEWEST_COLUMNS:
            break
        values = ((values - middle)[:, high > low] / (high - low)[high > low] * 4).clip(-FARTHEST, FARTHEST)
        ours, theirs = values[: len(probes)], values[len(probes) :]
        distances = (ours**2).sum(1)[:, None] + (theirs**2).sum(1) - 2 * ours @ theirs.T
        is_kin = classes[probes][:, None] == classes[rows[len(probes) :]]
        is_close, is_near = (is_kin & (distances < each * np.median(distances)) for each in (CLOSE, APART))
        is_clear = (is_near.sum(1) == is_close.sum(1)) & (is_close.sum(1) <= MOST_OF_CLASS * is_kin.sum(1))
        found.append(np.stack([part.any(1) & is_clear for part in np.split(is_close, [len(beside)], 1)]))
    return np.concatenate(found, 1)


def _spread(rows: Indexes, most: int) -> Indexes:
    return rows[:: math.ceil(len(rows) / most) or 1]


def _are_repeated(reader: Reader, classes: Indexes, uses: Uses) -> bool:
    """Whether one class has copies where another has hardly any, or all rows have the same number of them."""
    shares, numbers = [], [np.zeros(0, np.int64)]
    for kind in (kinds := np.flatnonzero(np.bincount(classes[uses == JUDGES]) >= FEWEST_PROBES).tolist()):
        rows = np.flatnonzero(classes == kind)
        if len(rows) > (most := math.ceil(MOST_VALUES / len(kinds) / reader.width)):
            rows = np.union1d(_spread(rows[uses[rows] == JUDGES], MOST_PROBES), _spread(rows, most))
        keys = reader.keys(rows, READING_S * len(rows) / len(classes) + 0.1)
        _, which, counts = np.unique(keys, return_inverse=True, return_counts=True)
        judged = which[uses[rows] == JUDGES]
        is_copied = np.isin(judged, which[uses[rows] == TRAINS])
        numbers.append(counts[judged[is_copied & (counts[judged] <= MOST_COPIES)]])
        is_varied = len(np.unique(judged)) >= FEWEST_PROBES
        is_varied = is_varied and (is_copied.mean() < COPIED or _copies_by_chance(reader, rows) < BY_CHANCE)
        shares.append((len(numbers[-1]) / len(judged) * is_varied, is_copied.mean()))
    if not any(copied >= COPIED for copied, _ in shares):
        return False
    counts = np.bincount(np.concatenate(numbers))
    return any(each <= DISTINCT for _, each in shares) or bool(counts.max() >= ALIKE * counts.sum())


def _copies_by_chance(reader: Reader, rows: Indexes) -> float:
    """How many a row has among these if its columns agree independently, as few rounded readings often do."""
    some, chance = np.random.default_rng(0).choice(rows, min(len(rows), CHANCE_ROWS), replace=False), 1.0
    for column in np.concatenate([*reader.chunks(some, READING_S)]).T:
        counts = np.unique(column, return_counts=True)[1]
        if not (chance := chance * int(counts @ (counts - 1)) / (len(some) * (len(some) - 1))):
            break
    return len(rows) * chance
