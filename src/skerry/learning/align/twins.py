"""Rows that are far closer to one another than chance allows, in whatever order a site has them.

They are copies, noisy copies, or readings of one turbine in one state. A model that knows one by heart seems right
on the others. How fast the number of a row's neighbours grows, well away from it, tells how near the nearest should be.

A signature that recurs looks the same, and knowing that by heart is a real gain. So twins count only if they lie close
together in the site's order, as those of a log do, or if they are near copies and held-out rows have none.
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
PROBES, LEAST_COPIED, LEAST_IN_ORDER = 64, 0.1, 0.25  # and the shares of them that must have twins
IN_ORDER = 0.1  # of the rows, the median way to a twin; chance gives 0.29
MOST_OF_CLASS = 0.25  # a group with more of its class is what that class looks like
FARTHEST = 4.0  # in spreads, so that no wild reading counts for more
SAMPLED_ROWS, SLOW_ROWS, SLOW = 4096, 32_768, 6.0  # the last in standard errors of a correlation
ROUNDING = 1e-5

Indexes = npt.NDArray[np.int64]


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
    sample = np.ma.masked_invalid(table[:: math.ceil(len(table) / SAMPLED_ROWS)].astype(np.float64))
    means, spreads = (each.filled(0).astype(np.float32) for each in (sample.mean(0), sample.std(0)))

    def standardized(values: Values) -> Values:
        with np.errstate(all="ignore"):
            values -= means
            values /= spreads
        return np.clip(np.nan_to_num(values, copy=False), -FARTHEST, FARTHEST, out=values)

    twins, is_slow = Twins(standardized(table), classes), _slow_columns(table)
    slow = [Twins(table[:, is_slow], classes)] if 2 < is_slow.sum() < (spreads > 0).sum() else []
    if ordered := next((each for each in (*slow, twins) if each.are_in_order(probes, untrained)), None):
        return ordered
    copied = sum(not np.isin(twins.of(row, UNLIKELY, NEAR_COPY), untrained).all() for row in probes)
    if copied <= max(1, LEAST_COPIED * len(probes)):
        return None
    if (others := heldout()) is None:
        return twins
    recurring = np.mean([len(twins.near(each, UNLIKELY, NEAR_COPY)) > 0 for each in standardized(others)])
    return twins if recurring < copied / len(probes) / 2 else None


def _slow_columns(table: Values) -> npt.NDArray[np.bool_]:
    """Those that are like themselves some rows later, however many. Fast sensors would hide how alike twins are."""
    rows = min(len(table), SLOW_ROWS)
    powers = abs(np.fft.rfft(table[:rows] - table[:rows].mean(0), 2 * rows, axis=0)) ** 2
    likeness = np.fft.irfft(powers, axis=0)
    return np.asarray(likeness[1 : rows // 4].max(0, initial=0) > SLOW / math.sqrt(rows) * likeness[0])
