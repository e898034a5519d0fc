"""Rows that are far closer to one another than chance allows, in whatever order a site has them.

They are copies, noisy copies, or readings of one turbine in one state. A model that knows one by heart seems right
on the others. How fast the number of a row's neighbours grows, well away from it, tells how near the nearest should be.

A signature that recurs looks the same, and knowing that by heart is a real gain. So twins count only if they lie close
together in the site's order, as those of a log do, if they are exact copies, or if held-out rows show none.
"""

import math
from collections.abc import Callable, Sequence

import numpy as np
import numpy.typing as npt

from skerry.learning.align.contents import Contents, Values

MOST_TWINS, MOST_IN_A_SPELL = 64, 512  # any more are a state that recurs; the second holds if they lie close in time
GROUPS_A_SITE = 25  # at least
OUTER = 4  # times as many neighbours show the growth
UNLIKELY, LIKELY = 0.01, 1.0  # the neighbours that chance would put as near: to prove twins, and to be one of them
NEAR_COPY = 0.1  # of the squared distance to the last neighbour that could be a twin
PROBES = 64
LEAST_COPIED, LEAST_IN_ORDER, MOST_PROBES = 0.1, 0.25, 0.75  # the shares of those that must have twins, by their kind
IN_ORDER = 0.1  # of the rows, the median way to a twin; chance gives 0.29
MOST_OF_CLASS = 0.25  # a group with more of its class is what that class looks like
CATEGORIES, LEAST_COLUMNS = 32, 3  # a column with no more values is no measurement; rows of one category are no twins
FARTHEST = 4.0  # in spreads, so that no wild reading counts for more
SAMPLED_ROWS = 4096
ROUNDING = 1e-5

Indexes = npt.NDArray[np.int64]
Columns = npt.NDArray[np.bool_]


class Twins:
    def __init__(self, table: Values, classes: Indexes | None) -> None:
        self._table, self._classes, self._squares = table, classes, np.einsum("ij,ij->i", table, table)

    def of(self, row: int, chance: float = LIKELY, nearness: float = 1.0) -> Indexes:
        """Without the row itself."""
        found = self.near(self._table[row], chance, nearness)
        is_class = len(found) > MOST_OF_CLASS * len(self._kin(row))
        return found[:0] if is_class else found[found != row]

    def near(self, values: Values, chance: float, nearness: float) -> Indexes:
        rows, square = len(self._table), values @ values
        few, many = (min(most, rows // GROUPS_A_SITE) for most in (MOST_TWINS, MOST_IN_A_SPELL))
        if few < 2:
            return np.zeros(0, np.int64)
        distances = np.maximum(self._squares + square - 2 * (self._table @ values), ROUNDING * (1 + square))
        nearest = np.sort(np.partition(distances, OUTER * many)[: OUTER * many + 1])

        if not nearness:  # exact copies
            close = np.flatnonzero(distances <= nearest[few])
            copies: Indexes = close[(self._table[close] == values).all(1)]
            return copies if len(copies) <= few else copies[:0]

        def within(most: int) -> Indexes:
            edge, outer = nearest[most], nearest[OUTER * most]
            share = min(edge / outer, 0.9) ** math.log(most / chance, OUTER)
            return np.flatnonzero(distances < edge * min(share, nearness))

        spell = within(many)
        return spell if len(spell) > few and spell[-1] - spell[0] < rows / 2 else within(few)

    def are_in_order(self, probes: Sequence[int], besides: Sequence[int]) -> bool:
        """Rows that are only sorted by class are not."""
        found = ((row, self.of(row, UNLIKELY)) for row in probes)
        ways = [
            np.median(abs(twins - row)) / np.ptp(self._kin(row))
            for row, twins in found
            if not np.isin(twins, besides).all()
        ]
        return len(ways) > max(2, LEAST_IN_ORDER * len(probes)) and bool(np.median(ways) < IN_ORDER)

    def _kin(self, row: int) -> Indexes:
        classes = self._classes
        return np.arange(len(self._table)) if classes is None else np.flatnonzero(classes == classes[row])


def find_twins(
    contents: Contents, withheld: Sequence[int], untrained: Sequence[int], heldout: Callable[[], Values | None]
) -> Twins | None:
    """None unless withheld rows often have twins that train. It takes the table over."""
    table, probes = contents.table, withheld[:: math.ceil(len(withheld) / PROBES) or 1]
    classes = np.unique(table[:, -1], return_inverse=True)[1] if contents.has_classes else None
    step = math.ceil(len(table) / SAMPLED_ROWS)
    sample = np.ma.masked_invalid(table[::step].astype(np.float64))
    means, spreads = (each.filled(0).astype(np.float32) for each in (sample.mean(0), sample.std(0)))

    def standardized(values: Values) -> Values:
        with np.errstate(all="ignore"):
            values -= means
            values /= spreads
        return np.clip(np.nan_to_num(values, copy=False), -FARTHEST, FARTHEST, out=values)

    def among(columns: Columns) -> Twins:
        return whole if columns.all() else Twins(table[:, columns], classes)

    def are_copies(columns: Columns, nearness: float) -> bool:
        """A few must be set off clearly from all other rows, since any dense spot has some near ones."""
        twins = among(columns)
        found = {row: near for row in probes if not np.isin(near := twins.of(row, UNLIKELY, nearness), untrained).all()}
        clear = sum(len(twins.of(row, UNLIKELY)) <= len(near) + 1 for row, near in found.items())
        if len(found) <= max(1, MOST_PROBES * len(set(probes))) and clear <= max(1, LEAST_COPIED * len(probes)):
            return False
        if (others := heldout()) is None:
            return not nearness
        recurring = [len(twins.near(each, UNLIKELY, nearness)) > 0 for each in standardized(others)[:, columns]]
        return bool(np.mean(recurring) < len(found) / len(probes) / 2)

    whole, every = Twins(standardized(table), classes), np.ones(table.shape[1], bool)
    if whole.are_in_order(probes, untrained) or are_copies(every, 0.0):
        return whole
    is_measured = (np.diff(np.sort(table[::step], 0), axis=0) > 0).sum(0) >= CATEGORIES
    return among(is_measured) if is_measured.sum() >= LEAST_COLUMNS and are_copies(is_measured, NEAR_COPY) else None
