"""Whether a column is still in the unit that the parent knew: journal/bug-111-fault-forgotten.md.

A new scale under unchanged weights is right for a new unit, and blinds the model to any other column.
"""

import numpy as np

from skerry.tasks.scaling.meter import Flags, Values, are_codes
from skerry.tensors.scales import Floats

STALE_WIDER, STALE_NARROWER = 8.0, 64.0  # past these a column's scale no longer fits it
USUAL_SPREADS = 4.0  # from the parent's mean
MOST, SOME = 0.5, 0.02  # of the rows
LEARNED_WIDER = 64.0  # no layer trains on a column that is wider in most of its rows
OTHER_SHAPE, NEAR_ZERO = 3.0, 0.2  # a factor between two means in their own spreads, and a mean that is as good as 0
SAME_SHAPE = 1.5  # such a factor, within which a column has only been multiplied
SAME_DUTY = 1.3  # likewise, for one that mostly reads 0


def are_stale(scales: Floats, given: Floats) -> Flags:
    is_wider = np.hypot(scales[0] - given[0], scales[1]) > STALE_WIDER * given[1]
    return np.asarray(is_wider | (STALE_NARROWER * scales[1] < given[1]))


def in_parents_units(rows: Values, mean: Floats, spread: Floats, given: Floats) -> Flags:
    """A new unit moves every reading but 0, and leaves the mean at as many spreads. Spikes and weather do not."""
    is_usual, is_read = np.abs(rows - given[0]) < USUAL_SPREADS * given[1], np.isfinite(rows)
    most_stay = (is_usual & (rows != 0)).sum(0) > MOST * (is_read & (rows != 0)).sum(0)
    some_stay = (is_usual.sum(0) > SOME * is_read.sum(0)) & (
        np.hypot(mean - given[0], spread) < LEARNED_WIDER * given[1]
    )
    ours, theirs = np.abs(mean) / spread + NEAR_ZERO, np.abs(given[0]) / given[1] + NEAR_ZERO
    is_measured = (given[0] != 0) | (given[1] != 1)  # about standard readings get no scale of their own
    reshaped = np.maximum(ours / theirs, theirs / ours)
    has_calmed = is_measured & (reshaped > OTHER_SHAPE) & most_stay
    rests = (rows == 0).sum(0) > MOST * is_read.sum(0)
    is_stormy = some_stay & np.where(rests, ~_has_moved(rows, mean, spread, given), reshaped > SAME_SHAPE)
    return np.asarray(np.where(STALE_NARROWER * spread < given[1], has_calmed, most_stay | is_stormy))


def _has_moved(rows: Values, mean: Floats, spread: Floats, given: Floats) -> Flags:
    """Of a column that mostly reads 0: its other readings are as many as they were, and few are left at the old level.

    The parent's scales give that level, and the least share of rows that were not 0. No unit moves an error code.
    """
    size, square = np.abs(given[0]), given[0] ** 2 + given[1] ** 2
    left = (((rows != 0) & (np.abs(rows) * size < SAME_DUTY * square)) | are_codes(rows)).mean(0)
    ours, theirs = np.abs(mean) / spread, size / given[1]
    return np.asarray((left < MOST * size**2 / square) & (ours < SAME_DUTY * theirs) & (theirs < SAME_DUTY * ours))
