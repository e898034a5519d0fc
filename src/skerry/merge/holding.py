"""How long the passes wait for absent sites. See journal/holding-the-passes.md.

Passes unlearn what only the absent know, and spend the bytes that would teach it again. Nobody can tell an outage from
a death, so they are put off for as long as they would still end in their time. A wrong guess costs only that time.
A class that would be lost is worth a run that is a few minutes late. For a common one, or for most of the weight,
the fleet waits until the deadline, and makes the passes afterwards.
"""

from collections.abc import Collection, Iterable, Mapping
from functools import cached_property

import numpy as np

from skerry.cell.clock import RunClock
from skerry.cell.context import Context
from skerry.formats.class_shares import MOST_EXACT, Present, decode_shares, names_all_classes
from skerry.formats.manifest import Record
from skerry.formats.plan import AlignSchedule
from skerry.formats.status import Waiting
from skerry.formats.tally import Floats
from skerry.formats.traces import Meeting
from skerry.waiting import now

HELD = "absent sites, before the passes go on"
PACED = "a slow link, whose site has classes that the others lack"
NO_MAJORITY, TOO_FEW = "a majority of the cells", "more members to be there and ready"
STALLS = NO_MAJORITY, TOO_FEW, "trainers that can go on"  # how the waits begin that no excuse can end
REBOOT_S = 180.0  # enough for machines to come back
MUCH_WEIGHT = 0.1
REGION_SITES = 3  # so many that are absent from one turn stand for a like share of the other cells
OWN_SHARE, SOLE_SHARE = 0.7, 0.95  # of a class's rows. Below the second, the others' rows still keep it
OWN_CLASSES = 0.02  # of all classes, or of all rows
MOST_TOLD_APART = 4096  # main classes. Any more share their places
MARGIN = 1.25  # on the wait and on the remaining passes, whose pace without the absent is not yet known


def spare_s(room_s: float, needed_s: float, held_s: float) -> float:
    """Of the room that is left after a wait of `held_s`."""
    return (room_s + held_s) / MARGIN - needed_s - held_s


class _Classes:
    def __init__(self, sites: dict[int, tuple[int, bytes]], *, surely: bool = False) -> None:
        """Each site's rows and their shares. Of classes that a record does not name, none counts `surely`."""
        self.vague = {site for site, (_, classes) in sites.items() if surely and not names_all_classes(classes)}
        width = MOST_TOLD_APART if self.vague else MOST_EXACT
        self.rows = {site: rows * decode_shares(each, width, surely=surely) for site, (rows, each) in sites.items()}
        self._all_rows = sum(self.rows.values(), np.zeros(width))
        self._unnamed_rows = sum(max(0.0, sites[site][0] - self.rows[site].sum()) for site in self.vague)

    def shares(self, sites: Collection[int], least_share: float) -> tuple[float, float]:
        """Of all classes and of all rows: the classes of which these sites have more than that share."""
        if not sites or not (own := self._held_by(sites) > least_share).any():
            return 0.0, 0.0
        rows = self._all_rows
        count = max(int(np.count_nonzero(rows)), MOST_EXACT * bool(self.vague))
        return float(own.sum() / count), float(rows[own].sum() / (rows.sum() + self._unnamed_rows))

    def left_without(self, sites: Collection[int]) -> Present:
        held = self._held_by(sites)
        return tuple((int(each), round(1 - float(held[each]), 6)) for each in np.flatnonzero(held > OWN_SHARE))

    def _held_by(self, sites: Collection[int]) -> Floats:
        rows = sum(self.rows[site] for site in sites if site in self.rows)
        return rows / np.where(self._all_rows, self._all_rows, 1)


class Stakes:
    """What each site has put into the average: its weight, and its mix of classes if that is known.

    An excluded site's classes have got there by gossip, so those that `met` it know them. It has had one wait, and gets
    only spare time.
    """

    def __init__(
        self,
        schedule: AlignSchedule,
        weights: Mapping[int, int],
        classes: Mapping[int, bytes],
        excused: Collection[int] = (),
        met: Collection[tuple[int, Meeting]] = (),
    ) -> None:
        self._weights, self._classes, self._excused, self._met = weights, classes, excused, met
        self.least_s = min(REBOOT_S, 2 * schedule.duration_s)

    def wait_s(
        self, away: Collection[int], left_s: float, spare_s: float, held_s: float, among: Iterable[int] = ()
    ) -> float:
        """For how much longer, with `left_s` until the deadline, of which the remaining passes can spare `spare_s`."""
        away = [site for site in away if site not in self._excused]
        classes, rows = self._named.shares(away, SOLE_SHARE)
        unnamed = self._weight(self._named.vague.intersection(away)) / (self._weight(self._weights) or 1)
        is_vital = rows > OWN_CLASSES or 2 * self._weight(away) > self._weight(self._weights)
        is_vital |= unnamed > MUCH_WEIGHT  # those rows may be of classes of their own too
        if is_vital or classes > OWN_CLASSES:
            return max(0.0, self.least_s - held_s, left_s if is_vital else spare_s)
        is_sample = among and len(away) >= REGION_SITES
        is_much = self._weight(away) > MUCH_WEIGHT * self._weight(among if is_sample else self._weights)
        return max(0.0, spare_s) if is_much or unnamed > OWN_CLASSES or self.has_own_classes(away) else 0.0

    def has_own_classes(self, sites: Collection[int]) -> bool:
        return max(self._known.shares(sites, OWN_SHARE)) > OWN_CLASSES

    def own_share(self, sites: Collection[int]) -> float:
        """Of all classes, unless they are too few to matter. It is the same at every site."""
        shares = self._recorded.shares(sites, OWN_SHARE)
        return shares[0] * (max(shares) > OWN_CLASSES)

    def present(self, away: Collection[int]) -> Present:
        return self._known.left_without(away) if self.has_own_classes(away) else ()

    def _weight(self, sites: Iterable[int]) -> int:
        return sum(self._weights.get(site, 0) for site in sites)

    @property
    def _contributed(self) -> dict[int, tuple[int, bytes]]:
        return {site: (self._weights[site], each) for site, each in self._classes.items() if each}

    @cached_property
    def _named(self) -> _Classes:
        """It overrates what is a site's own, so it decides only how long the absent are awaited."""
        return _Classes(self._contributed, surely=True)

    @cached_property
    def _recorded(self) -> _Classes:
        return _Classes(self._contributed)

    @cached_property
    def _known(self) -> _Classes:
        met = {site: (each.rows, each.classes) for site, each in self._met if each.classes}
        return _Classes(self._contributed | met)


class Holding:
    """At one site, by its own clock."""

    def __init__(self, context: Context, schedule: AlignSchedule, clock: RunClock) -> None:
        self._context, self._schedule, self._clock, self._began_at = context, schedule, clock, 0.0
        self.stakes = Stakes(schedule, {}, {})  # until the site has the average
        self.changed = clock.moved  # also at any order

    def begin(self, records: Collection[Record], met: Collection[tuple[int, Meeting]]) -> None:
        weights, classes = {each.site: each.weight for each in records}, {each.site: each.classes for each in records}
        self.stakes = Stakes(self._schedule, weights, classes, self._context.excuses.sites, met)
        self._began_at = now()

    def left_s(self) -> float:
        """Until the seal must begin its own wait for the absent. An order that met no wait asks to end now."""
        context, plan = self._context, self._context.plan
        elapsed_s = max(self._clock.elapsed_s(), plan.cutoff_s + now() - self._began_at)  # if the clock is far behind
        is_hurried = context.peers.standing.has_order and not context.excuses.were_asked
        is_hurried |= self._clock.cutoff_s < plan.cutoff_s
        return 0.0 if is_hurried else plan.duration_s - elapsed_s - 2 * context.grace_s

    def waiting(self, away: Iterable[int]) -> Waiting:
        return Waiting(HELD, self._context.names(sorted(away)))
