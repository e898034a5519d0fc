"""Looks for rows that were repeated on purpose, which no cut by structure keeps apart. It never changes the cut.

A model that knows a row by heart seems right on its copy. Rows that recur in real life, as alarm patterns do, are
copies too, and there that is a real gain. But they recur in every class, and some more often than others.
"""

import math
from contextlib import suppress

import numpy as np

from skerry.validation.draw import JUDGES, TRAINS, Uses
from skerry.validation.reading import Indexes, Reader, TooSlow

READING_S = 10.0
MOST_VALUES = 1 << 27  # of each class
MOST_COPIES = 64  # a row that comes more often is a state, as idling is
COPIED, DISTINCT = 0.75, 0.25  # of a class's rows that judge, which have a copy that trains
ALIKE = 0.9  # of those, which have the same number of copies
FEWEST_PROBES = 8

REMEDY = (
    "Give each row once, since rare classes are weighted for you, or add site_heldout(site) to the task. If such rows "
    'do recur in real life, write withhold = "rows" under [training]'
)


def are_repeated(reader: Reader, classes: Indexes, uses: Uses) -> bool:
    """Whether one class has copies where another has hardly any, or all rows have the same number of them."""
    shares, numbers = [], [np.zeros(0, np.int64)]
    with suppress(TooSlow):
        for kind in np.flatnonzero(np.bincount(classes[uses == JUDGES]) >= FEWEST_PROBES).tolist():
            rows = np.flatnonzero(classes == kind)
            rows = rows[(uses[rows] == JUDGES) | (np.arange(len(rows)) % _step(reader, len(rows)) == 0)]
            keys = reader.keys(rows, READING_S * len(rows) / len(classes) + 0.1)
            _, which, counts = np.unique(keys, return_inverse=True, return_counts=True)
            judged = which[uses[rows] == JUDGES]
            is_copied = np.isin(judged, which[uses[rows] == TRAINS])
            numbers.append(counts[judged[is_copied & (counts[judged] <= MOST_COPIES)]])
            is_varied = len(np.unique(judged)) >= FEWEST_PROBES
            shares.append((len(numbers[-1]) / len(judged) * is_varied, is_copied.mean()))
    if not any(copied >= COPIED for copied, _ in shares):
        return False
    counts = np.bincount(np.concatenate(numbers))
    return any(each <= DISTINCT for _, each in shares) or bool(counts.max() >= ALIKE * counts.sum())


def _step(reader: Reader, rows: int) -> int:
    return math.ceil(rows * reader.width / MOST_VALUES)
