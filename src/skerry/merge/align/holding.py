"""How long the passes wait for absent sites. Both kinds of passes go by this. See journal/holding-the-passes.md.

Passes unlearn what only the absent know, and spend the bytes that would teach it again. Nobody can tell an outage from
a death, so they are put off for as long as they would still end in their time. A wrong guess costs only that time.
A class that would be lost is worth a run that is a few minutes late. For a common one, or for most of the weight,
the fleet waits until the deadline, and makes the passes afterwards.
"""

from collections.abc import Collection, Iterable

from skerry.cell.clock import RunClock
from skerry.cell.context import Context
from skerry.formats.class_shares import Present
from skerry.formats.lineage import MAY_MISS
from skerry.formats.manifest import Record
from skerry.formats.plan import AlignSchedule
from skerry.formats.status import Waiting
from skerry.formats.traces import Meeting
from skerry.merge.stakes import FEW_CLASSES, OWN_SHARE, SOLE_SHARE, Stake, Stakes
from skerry.waiting import now

HELD = "absent sites, before the passes go on"
PACED = "a slow link, whose site has classes that the others lack"
NO_MAJORITY, TOO_FEW = "a majority of the cells", "more members to be there and ready"
STALLS = NO_MAJORITY, TOO_FEW, "trainers that can go on"  # how the waits begin that no excuse can end
REBOOT_S = 180.0  # enough for machines to come back
REGION_SITES = 3  # so many that are absent from one turn stand for a like share of the other cells
MARGIN = 1.25  # on the wait and on the remaining passes, whose pace without the absent is not yet known


def spare_s(room_s: float, needed_s: float, held_s: float) -> float:
    """Of the room that is left after a wait of `held_s`."""
    return (room_s + held_s) / MARGIN - needed_s - held_s


class Waits:
    """For whom the passes wait, and for how long. The learning simulator uses it too.

    An excluded site's classes have got into the average by gossip, so those that `met` it know them. It has had one
    wait, and gets only spare time.

    `may_miss` is the share of the weight that gets no wait.
    """

    def __init__(
        self,
        schedule: AlignSchedule,
        records: Iterable[Record],
        may_miss: float,
        excused: Collection[int] = (),
        met: Iterable[tuple[int, Meeting]] = (),
    ) -> None:
        stakes = {each.site: Stake(each.weight, each.weight, each.classes) for each in records}
        gossiped = {site: Stake(0, each.rows, each.classes) for site, each in met}
        self._recorded, self._excused, self.may_miss = Stakes(stakes, may_miss), excused, may_miss
        self._known = Stakes(stakes | gossiped, may_miss) if gossiped else self._recorded
        self.least_s = min(REBOOT_S, 2 * schedule.duration_s)

    def wait_s(
        self, away: Collection[int], left_s: float, spare_s: float, held_s: float, among: Collection[int] = (),
        *, may_rest: bool = False,
    ) -> float:  # fmt: skip
        """For how much longer, with `left_s` until the deadline, of which the remaining passes can spare `spare_s`.

        While sites `may_rest`, their weight alone gets no spare time.
        """
        stakes, away = self._recorded, [site for site in away if site not in self._excused]
        sole, share = stakes.held(away, SOLE_SHARE), stakes.share(away)
        vague = share * stakes.are_classes_vague  # those rows may be of classes of their own too
        is_vital = share > 1 / 2 or sole.of_rows > FEW_CLASSES or vague > self.may_miss
        if is_vital or sole.classes:
            return max(0.0, self.least_s - held_s, left_s if is_vital else spare_s)
        is_much = share > self.may_miss * (stakes.share(among) if among and len(away) >= REGION_SITES else 1)
        is_awaited = (is_much and not may_rest) or vague > FEW_CLASSES or self.has_own_classes(away)
        return max(0.0, spare_s) if is_awaited else 0.0

    def has_own_classes(self, sites: Collection[int]) -> bool:
        return self._known.held(sites, OWN_SHARE).are_many

    def untaught(self, sites: Collection[int]) -> float:
        """Their share of the weight, plus one for each class of their own. It is the same at every site."""
        own = self._recorded.held(sites, OWN_SHARE)
        return self._recorded.share(sites) + len(own.classes) * own.are_many

    def present(self, away: Collection[int]) -> Present:
        return self._known.left_without(away) if self.has_own_classes(away) else ()


class Holding:
    """At one site, by its own clock."""

    def __init__(self, context: Context, schedule: AlignSchedule, clock: RunClock) -> None:
        self._context, self._schedule, self._clock, self._began_at = context, schedule, clock, 0.0
        self._may_miss = min(context.plan.may_miss, MAY_MISS)  # spare time is free, whatever the contract allows
        self._may_miss += context.plan.link.offline or 0  # those come back by themselves
        self.stakes = Waits(schedule, (), self._may_miss)  # until the site has the average
        self.changed = clock.moved  # also at any order

    def begin(self, records: Collection[Record], met: Collection[tuple[int, Meeting]]) -> None:
        self.stakes = Waits(self._schedule, records, self._may_miss, self._context.excuses.sites, met)
        self._began_at = now()

    def left_s(self) -> float:
        """Until the seal must begin its own wait for the absent. An order that met no wait asks to end now."""
        context, plan = self._context, self._context.plan
        elapsed_s = max(self._clock.elapsed_s(), plan.cutoff_s + now() - self._began_at)  # if the clock is far behind
        is_hurried = context.peers.standing.has_order and not context.excuses.were_asked
        is_hurried |= self._clock.cutoff_s < plan.cutoff_s
        return 0.0 if is_hurried else plan.duration_s + self._clock.terms.by_s - elapsed_s - 2 * context.grace_s

    def waiting(self, away: Iterable[int]) -> Waiting:
        return Waiting(HELD, self._context.names(sorted(away)))
