"""The arithmetic of the byte cap, with no I/O.

`spent` is an upper bound on what the site has sent in all of its incarnations. Two marks run ahead of it: `reserved` is
on the site's own disk, and `witnessed` is recorded by a majority of its cell. A new incarnation starts from the higher
mark, so a restart forfeits what was open, and no empty or old disk resets the count.

Bulk bytes never pass the witnessed mark. Control bytes may, because asking for a tranche takes some; they stay under
the reserved mark, and the plan's margin covers those that a lost disk forgets.

From the top, the budget is: the margin, the last reserve, the seal, the observer's share, the commit, aligning, and
gossip. The commit may spend all below the last reserve. Aligning gets what the commit leaves below the observer's
share.
"""

import math
from collections import Counter

from msgspec.structs import replace

from skerry.budget.meter import EARLIER_PURPOSES, Purpose
from skerry.formats.plan import BudgetPlan, is_unmetered

STRANGERS_SHARE, WATCHING_SHARE = 0.01, 0.005
UPKEEP_SHARE = 0.06  # of aligning's bytes, which can shrink, may pay for upkeep before gossip loses its last rounds
SMALLEST_TRANCHE_SHARE = 0.125  # of the planned one
FORFEIT_SHARE = 0.2  # of what is left for a stage of the merge: the most that one restart in it may forfeit
RESULT_SHARE = 0.25  # of the commit's bytes: over one download of the average, which a finished site keeps for `fetch`
_PULLED = Purpose.STORE, Purpose.SUM, Purpose.SPREAD, Purpose.SEAL
_VISITING = Purpose.PASSES, Purpose.HANDOVER
_RATIONED = {Purpose.GOSSIP, Purpose.PASSES, Purpose.HANDOVER, *EARLIER_PURPOSES, Purpose.OBSERVER, Purpose.STRANGERS}


class Ledger:
    def __init__(
        self,
        plan: BudgetPlan,
        budget_bytes: int,
        lead_bytes: float = math.inf,
        *,
        bills_both: bool = False,
        visits: bool = False,
    ) -> None:
        """`lead_bytes` is what the site can send while it waits for its next tranche.

        With `visits`, aligning leaves the observer's whole allowance, used or not, as a part of a latecomer's download.
        """
        self._plan, self._lead_bytes = plan.scaled(budget_bytes), lead_bytes
        self.budget_bytes = budget_bytes
        self._strangers_cap = int(budget_bytes * STRANGERS_SHARE)
        self._control_limit = budget_bytes - plan.untouched_bytes
        self._bulk_limit = self._control_limit - plan.last_reserve_bytes
        self._overshoot_bytes = max(plan.margin_bytes, min(plan.last_reserve_bytes, plan.tranche_bytes // 2))
        self._inherited = 0  # the part of `spent` that earlier incarnations account for
        self._earlier: Counter[Purpose] = Counter()
        self._least_tranche = self._step = int(plan.tranche_bytes * SMALLEST_TRANCHE_SHARE)
        self._merging = self._aligning = self._finished = False
        self._earlier_traffic_bytes = 0  # of this incarnation, before it finished
        self._forgiven_bytes = 0  # that the observer had beyond its allowance, before the newest file
        self._is_downloading = False  # the observer has asked for that file
        self.spent = self.reserved = self.witnessed = 0
        self.has_forgotten: bool | None = None  # ever, on this disk. None until the cell has recorded a tranche
        self.excess_bytes = 0  # what the finished sum costs to send beyond the plan's figure: uneven weights add some
        self.serving_bytes = 0  # for its part in giving its cell's associates the result
        self.prepaid = 0  # the part of `spent` that has not been sent: see `budget.prepaid`
        self._bills_both, self._visits = bills_both, visits
        self._received, self._surcharges = Counter[bool](), Counter[bool]()  # by whether in passes: see `receive`
        self.this_incarnation: Counter[Purpose] = Counter()

    def open(self, reserved: int, earlier: dict[Purpose, int]) -> None:
        """Start from what the disk says."""
        self.spent = self.reserved = self._inherited = reserved
        self._earlier = Counter(earlier)

    def extend(self, budget_bytes: int) -> None:
        """Raise the cap. The new bytes are for aligning, and a few for watching it."""
        more_bytes, plan = max(0, budget_bytes - self.budget_bytes), self._plan
        watching_bytes = int(WATCHING_SHARE * more_bytes)
        align_bytes = plan.align_bytes + more_bytes - watching_bytes
        self._plan = replace(plan, align_bytes=align_bytes, observer_bytes=plan.observer_bytes + watching_bytes)
        self.budget_bytes += more_bytes
        self._control_limit += more_bytes
        self._bulk_limit += more_bytes

    def catch_up(self, witnessed: int, forgotten_incarnations: int = 0) -> bool:
        """Take in the cell's mark, and return whether the disk had forgotten it.

        Another incarnation then put it there, and may have sent everything below it. If that one was then cut off, its
        calls and retransmissions went above the mark, so an allowance for them is charged too.
        An incarnation that the cell remembers and the disk does not may have died before any mark covered its start.
        """
        known = self.recorded
        has_forgotten = witnessed > (known and known + self._plan.tranche_bytes)  # the disk may lag by one tranche
        if witnessed > known:
            self.spent = witnessed + max(0, self.spent - known)
            self._inherited = witnessed
        if has_forgotten:
            self.has_forgotten = True
            self.spent += max(0, min(self._overshoot_bytes, self._bulk_limit - self.spent))
        self.spent += forgotten_incarnations * self._plan.margin_bytes // 2
        return has_forgotten

    def charge(self, amount: int, purpose: Purpose) -> None:
        self.spent += amount
        self.this_incarnation[purpose] += amount
        if self._surcharges[purpose in _VISITING]:
            self.receive(0, purpose)

    def receive(self, amount: int, purpose: Purpose) -> bool:
        """Count pieces that are to be pulled, or take back those that never came. False if the bill has no room.

        Where both ways are billed, the budget is half of the bill, since the plan has a site send as much as it gets.
        After a restart it may get the same pieces again, and an owner in whole passes always gets more than it sends.
        So half of what those get beyond what they send is charged.
        """
        purposes = _VISITING if (is_visiting := purpose in _VISITING) else _PULLED
        if not self._bills_both or purpose not in purposes:
            return True
        unmatched_bytes = self._received[is_visiting] + amount - sum(self.this_incarnation[each] for each in purposes)
        more_bytes = (is_visiting or self.is_inherited) * max(0, unmatched_bytes // 2) - self._surcharges[is_visiting]
        if amount > 0 and more_bytes > max(0, self.bulk_room) and not is_visiting:  # those have come already
            return False
        self._received[is_visiting] += amount
        self._surcharges[is_visiting] += more_bytes
        self.spent += more_bytes
        return True

    def by_purpose(self) -> Counter[Purpose]:
        """The bytes of all incarnations that the disk remembers, without what they forfeited."""
        return self._earlier + self.this_incarnation

    @property
    def is_inherited(self) -> bool:
        """Whether the ledger knows of any earlier incarnation. A damaged disk may have lost it, and kept the rest."""
        return bool(self._inherited)

    @property
    def recorded(self) -> int:
        """The highest mark that the cell has recorded for this incarnation, or that the incarnation started from."""
        return max(self._inherited, self.witnessed)

    @property
    def used(self) -> int:
        """The most that the site may have sent."""
        return self.spent - self.prepaid

    @property
    def has_calls_to_spare(self) -> bool:
        return self.bulk_room > (-self._plan.last_reserve_bytes // 2 if self._finished else 0)

    @property
    def bulk_room(self) -> int:
        return self._bulk_limit - (self.used if self._finished else self.spent)

    @property
    def seal_bytes(self) -> int:
        """Enough for the seal, or else to give a latecomer both files."""
        return self._plan.seal_bytes and self._plan.seal_bytes + self.excess_bytes

    @property
    def align_room(self) -> int:
        """What the site can spend without touching the seal's bytes, the observer's, or those of a commit to come."""
        kept_bytes = self._plan.observer_bytes if self._visits and self._aligning else self._unused(Purpose.OBSERVER)
        room = self.bulk_room - self.seal_bytes - self.serving_bytes - max(0, kept_bytes)
        return room + (self._plan.released_bytes or 0) if self._aligning else room - self._plan.merge_bytes

    @property
    def is_short(self) -> bool:
        """Whether half of aligning's bytes are gone, or all that is not the commit's.

        A site that starts does not know its stage yet, but bytes for passes show that the commit is paid for.
        """
        freed_bytes = self._plan.merge_bytes if self._earlier[Purpose.PASSES] and not self._aligning else 0
        return self.align_room + freed_bytes < self._plan.align_bytes // 2

    def affords(self, amount: int, purpose: Purpose, *, bulk: bool) -> bool:
        return amount <= self._room(purpose, bulk)

    def spares(self, amount: int, purpose: Purpose) -> bool:
        """Before the end, only gossip's bytes and the observer's own are spare."""
        is_observer = purpose is Purpose.OBSERVER
        if not self._finished:
            return amount <= (
                min(self.bulk_room, self._unused(purpose)) if is_observer else self._room(Purpose.GOSSIP, False)
            )
        result_bytes = self.seal_bytes + self.serving_bytes + int(RESULT_SHARE * self._plan.merge_bytes)
        return amount <= max(self.bulk_room - self.prepaid - result_bytes, self._unused(purpose) if is_observer else 0)

    def covers(self, amount: int, *, bulk: bool) -> bool:
        """Whether a later incarnation would count these bytes, were the site to crash right after sending them."""
        mark = self.witnessed if bulk else max(self.reserved, self.witnessed)
        return self.spent + amount <= mark or is_unmetered(self._control_limit)

    @property
    def has_outrun_its_marks(self) -> bool:
        """An incarnation that has had a tranche may be about to hear of the next, so it may go a little further."""
        return not self.covers(-self._plan.margin_bytes // 2 if self.witnessed else 1, bulk=False)

    @property
    def is_bulk_recorded(self) -> bool:
        """Whether the cell's mark covers all that is spent below the last reserve, and so all that is prepaid."""
        return self.witnessed >= min(self.spent, self._bulk_limit)

    def start_merge(self) -> None:
        self._merging = True
        if not self.is_inherited:
            self._least_tranche = self._plan.tranche_bytes

    def start_aligning(self) -> None:
        """The site has the average."""
        self._merging = self._aligning = True
        self._forgive_observer(is_downloading=False)

    def finish(self) -> None:
        """Tranches start small again, since little may follow."""
        self._merging, self._aligning, self._finished = True, False, True
        self._forgive_observer(is_downloading=False)
        self._least_tranche, self._earlier_traffic_bytes = self._step, self.this_incarnation.total()

    def begin_download(self) -> None:
        """The observer asks for a piece of the result. The looks that it took before do not count against that."""
        if not self._is_downloading:
            self._forgive_observer(is_downloading=True)

    def _forgive_observer(self, *, is_downloading: bool) -> None:
        self._forgiven_bytes, self._is_downloading = max(0, -self._unused(Purpose.OBSERVER)), is_downloading

    def prepay(self, amount: int) -> None:
        self.spent += amount
        self.prepaid += amount

    def vouch(self) -> None:
        """Take all that is spent as recorded, though only the site's own disk has it. See `budget.prepaid`."""
        self._inherited = max(self._inherited, self.spent)

    def next_draw(self, waiting_bytes: int, *, is_alone: bool) -> int:
        """How many prepaid bytes to draw now. A site that is not alone draws only when it has nothing else."""
        mark = self.recorded if is_alone and waiting_bytes else self._bulk_limit
        lacking_bytes = self.spent + waiting_bytes - min(mark, self._bulk_limit)
        is_stalled = is_alone and waiting_bytes and not self.covers(waiting_bytes, bulk=True)
        return min(self.prepaid, max(0, lacking_bytes) + self._step) if lacking_bytes > 0 or is_stalled else 0

    def draw(self, amount: int) -> None:
        """An earlier mark has covered these bytes, so they can be sent below it."""
        self.spent -= amount
        self.prepaid -= amount
        self.witnessed = self.recorded

    def next_reservation(self, waiting_bytes: int) -> int | None:
        """The mark to write to disk now, if one is due. It follows the cell's, in case a restart reaches nobody.

        Its lead grows with the incarnation's traffic, so that a short one forfeits next to nothing.
        """
        mark = max(self.reserved, self.witnessed)
        size = min(self._step, max(self._plan.margin_bytes // 8, self._traffic_bytes // 4))
        return self._next_mark(mark, size, waiting_bytes) or (mark if mark > self.reserved else None)

    def next_tranche(self, waiting_bytes: int) -> int | None:
        """The mark to ask the cell for now, if one is due.

        Tranches start small and grow with the incarnation's traffic, so that a site that keeps crashing forfeits
        little.
        They shrink again near the commit's bytes, and as those run low.
        """
        if self.spent > self._bulk_limit:  # only control bytes are left, and the margin covers a few of those
            mark = min(self.spent, self._control_limit)
            return mark if self.witnessed < max(self._bulk_limit, mark - self._plan.margin_bytes // 4) else None
        size = max(self._least_tranche, min(self._plan.tranche_bytes, self._traffic_bytes))
        room = self.align_room if self._aligning else self.bulk_room
        forfeitable = max(4 * self._step, int(FORFEIT_SHARE * room) if self._merging else self.align_room)
        if self._merging and self.is_inherited:  # one restart makes more likely, and this size is best for about four
            forfeitable = 4 * self._step
        waiting_bytes = max(0, min(waiting_bytes, self._bulk_limit - self.spent))
        return self._next_mark(self.witnessed, min(size, forfeitable), waiting_bytes)

    @property
    def _traffic_bytes(self) -> int:
        return self.this_incarnation.total() - self._earlier_traffic_bytes

    def _next_mark(self, mark: int, size: int, waiting_bytes: int) -> int | None:
        needed = self.spent + waiting_bytes
        small = min(size, self._plan.last_reserve_bytes // 8)  # no restart may forfeit much of the last reserve
        size = max(small, min(size, self._bulk_limit - needed))
        wanted = min(needed + size, self._control_limit)
        return wanted if mark < min(needed + min(size // 2, self._lead_bytes), wanted) else None

    def _room(self, purpose: Purpose, bulk: bool) -> int:
        bulk_room = self.bulk_room
        if purpose not in _RATIONED:
            return bulk_room if bulk else self._control_limit - self.spent
        match purpose:
            case Purpose.GOSSIP:
                upkeep_bytes = self._earlier[Purpose.UPKEEP] + self.this_incarnation[Purpose.UPKEEP]
                lent_bytes = min(upkeep_bytes, int(UPKEEP_SHARE * self._plan.align_bytes))
                return self.align_room - self._plan.align_bytes + lent_bytes
            case Purpose.PASSES | Purpose.HANDOVER:
                return self.align_room
            case Purpose.EARLIER_RUN | Purpose.EARLIER_OBSERVER if bulk and self._finished:
                return bulk_room - self._download_bytes  # one download of this run's result comes first
            case Purpose.EARLIER_OBSERVER if bulk:  # only its first download may take aligning's bytes
                gossip_bytes = 0 if self._merging else self._room(Purpose.GOSSIP, bulk)
                return min(self.align_room, max(gossip_bytes, self._download_bytes - self.by_purpose()[purpose]))
            case Purpose.EARLIER_RUN | Purpose.EARLIER_OBSERVER:
                return self.align_room if bulk else bulk_room
            case Purpose.OBSERVER if self._finished and not bulk:  # passing the result on may have taken its share
                return max(bulk_room, min(self._unused(purpose), bulk_room + self._plan.last_reserve_bytes // 2))
            case Purpose.OBSERVER if self._finished:  # only its first download may take a latecomer's bytes
                return max(bulk_room - self._download_bytes, min(bulk_room, self._first_download_bytes()))
            case Purpose.OBSERVER if self._aligning:  # for one `fetch` of the average; mere looks must pause
                return min(bulk_room - self.seal_bytes, self._first_download_bytes() if bulk else bulk_room)
            case Purpose.OBSERVER if not self._merging:  # keep some for asking why a merge has stalled
                return min(bulk_room, self._unused(purpose) - self._plan.observer_bytes // 4)
            case _:
                return min(bulk_room, self._unused(purpose))

    @property
    def _download_bytes(self) -> int:
        """Ample for sending the result once."""
        return max(self.seal_bytes, int(RESULT_SHARE * self._plan.merge_bytes))

    def _first_download_bytes(self) -> int:
        """What the observer has left of its allowance and one download, counted from when it asked for the file."""
        return self._unused(Purpose.OBSERVER) + self._forgiven_bytes + self._download_bytes

    def _unused(self, purpose: Purpose) -> int:
        cap = self._plan.observer_bytes if purpose is Purpose.OBSERVER else self._strangers_cap
        return cap - self._earlier[purpose] - self.this_incarnation[purpose]
