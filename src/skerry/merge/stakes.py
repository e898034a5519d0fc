"""What the fleet has at stake in sites that are away. The wait for them and the seal's verdict both go by this.

Nobody can know what the passes do to an absent site's rows. So only two recorded facts count: its weight, and how many
rows of each class it has. See journal/one-rule-for-absent-sites.md.
"""

from collections.abc import Collection, Mapping
from functools import cached_property
from typing import NamedTuple

import numpy as np

from skerry.formats.class_shares import MOST_EXACT, Present, decode_shares, names_all_classes
from skerry.formats.reporting import LEAST_CLASS_ROWS
from skerry.formats.tally import Floats

OWN_SHARE, SOLE_SHARE = 0.7, 0.95  # of a class's rows. Below the second, the other sites' rows still keep it
FEW_CLASSES = 0.02  # of all classes, or of all rows
MOST_TOLD_APART = 4096  # main classes. Any more share their places


class Stake(NamedTuple):
    weight: int  # with which the site has shaped the average
    rows: int
    classes: bytes = b""  # see `formats.class_shares`


class Held(NamedTuple):
    """Some classes, and how much of them lies with some sites."""

    classes: tuple[int, ...] = ()
    of_classes: float = 0.0  # as a share of the fleet's rows, if all classes count alike,
    of_rows: float = 0.0  # and if all rows do

    @property
    def are_many(self) -> bool:
        return max(self.of_classes, self.of_rows) > FEW_CLASSES


class Stakes:
    """`may_miss` is the share of the weight that the task's contract allows to go unheard."""

    def __init__(self, sites: Mapping[int, Stake], may_miss: float) -> None:
        self.sites, self.may_miss = sites, may_miss
        self.are_classes_vague = not all(names_all_classes(each.classes) for each in sites.values())
        self.width = MOST_TOLD_APART if self.are_classes_vague else MOST_EXACT

    def share(self, sites: Collection[int]) -> float:
        """Of the weight."""
        return sum(self.sites[site].weight for site in sites if site in self.sites) / (self._weight or 1)

    def held(self, sites: Collection[int], least_share: float | Floats) -> Held:
        """The classes of which these sites have more than that share. A few tiny ones do not count."""
        if not sites:
            return Held()
        theirs, everyones = self._rows_of(sites)
        found = theirs > least_share * everyones
        of_classes = (theirs[found] / everyones[found]).sum() / max(1, np.count_nonzero(everyones))
        of_rows = min(1.0, theirs[found].sum() / (sum(each.rows for each in self.sites.values()) or 1))
        held = Held(tuple(np.flatnonzero(found).tolist()), float(of_classes), float(of_rows))
        return held if held.are_many or theirs[found].max(initial=0) >= LEAST_CLASS_ROWS else Held()

    def left_without(self, sites: Collection[int]) -> Present:
        theirs, everyones = self._rows_of(sites)
        own = np.flatnonzero(theirs > OWN_SHARE * everyones)
        return tuple((int(each), round(1 - float(theirs[each] / everyones[each]), 6)) for each in own)

    def _rows_of(self, sites: Collection[int]) -> tuple[Floats, Floats]:
        """Of each class: those that the sites are known to have, and those that all sites have."""
        rows = (self._named[site] for site in sites if site in self._named)
        return sum(rows, np.zeros(self.width)), self._all_rows

    @cached_property
    def _weight(self) -> int:
        return sum(each.weight for each in self.sites.values())

    @cached_property
    def _named(self) -> dict[int, Floats]:
        told = ((site, each) for site, each in self.sites.items() if each.classes)
        return {site: each.rows * decode_shares(each.classes, self.width, surely=True) for site, each in told}

    @cached_property
    def _all_rows(self) -> Floats:
        rows = (each.rows * decode_shares(each.classes, self.width) for each in self.sites.values() if each.classes)
        return sum(rows, np.zeros(self.width))
