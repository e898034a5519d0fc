"""What a member says for itself in each round of its turn, and what the root makes of all that members said."""

import math
from collections.abc import Callable, Collection, Container
from functools import partial

from msgspec.structs import replace

from skerry.budget.meter import Purpose
from skerry.cell.context import Context
from skerry.formats.align import Turn
from skerry.formats.align_messages import Addend, Link, SliceName
from skerry.formats.plan import AlignSchedule
from skerry.merge.align.holding import REBOOT_S, Holding
from skerry.merge.align.turns.log import SHORT_SHARE, Log, Position
from skerry.merge.align.turns.pacing import Pacing
from skerry.merge.align.turns.trainer_port import TrainerPort
from skerry.waiting import Signal, now, until

READY_SHARES = {0: 0.9, 6: 0.75, 12: 0.5, 20: 1e-9}  # of those that expect to be, from so many roll calls on
CHURN_WAITS = 6  # are skipped under churn, since some sites are always on their way back
RETURNS = 4  # the waits begin again whenever a site returns, but take at most this many times as many roll calls
SLOW_SITES_EVERY = 8  # passes: only those wait for slow links, whose gradients meanwhile gather in their remainders
POOR_SHARE, POOR_PASSES = 0.9, 3  # a site that can pay for less of its passes, and lacks more, counts as slow
CALL_BYTES = 4096  # more than one without a payload takes
SHAPER_VOTES = 1000  # only a loop that still runs can put its constraints on the model


def shortfall(whole: Addend) -> int | None:
    """The passes that members want, if enough of them want fewer than planned."""
    is_short = whole.short and whole.short >= SHORT_SHARE * (len(whole.adders) + len(whole.idle))
    return round(whole.left / whole.short) if is_short else None


def verdict(turn: Turn, end: Position, whole: Addend) -> tuple[int, bool]:
    """How many passes the turn has left, and whether the next round must wait for more members to be ready."""
    wanted, ready = shortfall(whole), len(whole.adders)
    left = 0 if end.progress >= 1 else turn.passes - end.tries if wanted is None else wanted
    if not end.is_roll_call or (not left and end.progress < 1):
        return left, False
    waited = CHURN_WAITS + end.roll_calls if end.is_churning else max(end.waits, end.roll_calls // RETURNS)
    share = min(share for waits, share in READY_SHARES.items() if waits <= waited)
    share = share if end.lineage else 1  # the first roll call has waited for nobody
    must_wait = ready < share * (ready + whole.coming) or (not ready and 2 * whole.untended > len(whole.idle))
    return left if ready or must_wait else 0, must_wait


def lacks_trainers(end: Position, whole: Addend) -> bool:
    """Whether a roll call has found none that is ready or coming, and not because members want no more passes."""
    is_wanted = end.progress >= 1 or shortfall(whole) != 0
    return end.is_roll_call and is_wanted and not (whole.adders or whole.coming)


class Part:
    """A site's part in aligning, whichever turn it is."""

    def __init__(
        self,
        context: Context,
        schedule: AlignSchedule,
        is_overdue: Callable[[], bool],
        holding: Holding,
        spare_s: Callable[[float], float],
    ) -> None:
        self.is_overdue, self.holding, self._spare_s = is_overdue, holding, spare_s
        self.held_s = 0.0  # for which its turns have waited for absent sites
        owed_bytes = schedule.pass_bytes // 16  # for acknowledging the totals that it has asked for already
        self._ledger, self._overdraft_bytes = context.account.ledger, context.plan.budget.margin_bytes - owed_bytes
        self._least_room_bytes, self.began_at = 0, -math.inf
        self._context, self._schedule = context, schedule
        self._excluded: Container[int] = ()
        self._missed_at: dict[int, float] = {}  # when a turn first lacked each, since it was last heard
        self.has_average = self.is_leaving = False
        self.was_restless = False  # the site's last turn
        self.is_closing = False  # by the observer's order
        self.is_replacing = False  # the present turn is: see `steering.is_replacement`
        self.changed = Signal()

    @property
    def ends_turn(self) -> bool:
        return self.is_closing and not self.is_replacing

    def begin(self, excluded: Container[int]) -> None:
        self.has_average, self.began_at, self._excluded = True, now(), excluded
        room_bytes = 0 if self._ledger.is_inherited else min(0, self._ledger.align_room)  # or restarts would renew it
        self._least_room_bytes = room_bytes - self._overdraft_bytes
        self.changed.fire()

    def awaited_until(self, site: int) -> float:
        """A site is awaited from when it is missed, since an outage or an idle cell says nothing about it.

        One that is not in the average has had one wait, so a second takes only time that the plan has to spare.
        """
        schedule, heard_at = self._schedule, self._context.peers.heard_at(site, -math.inf)
        if site not in self._excluded or heard_at > self.began_at:
            if self._missed_at.get(site, -math.inf) <= max(heard_at, self.began_at):
                self._missed_at[site] = now()
            return self._missed_at[site] + self.holding.stakes.least_s
        if heard_at > -math.inf:
            heard_at = max(heard_at, self._context.health.down_since.get(site, heard_at))
        return heard_at + min(REBOOT_S, schedule.duration_s - schedule.expected_s)

    def hold_s(self, away: Collection[int], so_far_s: float = 0, among: Collection[int] = ()) -> float:
        """For how much longer the passes may be held for these sites."""
        if self.is_closing or not away:
            return 0.0
        held_s = self.held_s + so_far_s
        return self.holding.stakes.wait_s(away, self.holding.left_s(), self._spare_s(held_s), held_s, among)

    def leave(self) -> None:
        """For lack of bytes."""
        self.is_leaving = True
        self.changed.fire()

    def purpose_of(self, payload: bytes) -> Purpose:
        """A site that has spent aligning's bytes can make a few calls more, to say so and thereby end the turn."""
        if payload or self._ledger.align_room > CALL_BYTES:
            return Purpose.PASSES
        if self.has_average and self._ledger.align_room < self._least_room_bytes:
            self.leave()
        return Purpose.UPKEEP


class Attendance:
    def __init__(
        self,
        context: Context,
        schedule: AlignSchedule,
        turn: Turn,
        owed_passes: float,
        log: Log,
        port: TrainerPort,
        pacing: Pacing,
        part: Part,
    ) -> None:
        """`owed_passes` is what the course expects the site to pay for from now on, in the sense of `affordable`."""
        self._opened_at = now()
        self._context, self._turn, self._owed_passes, self._log, self._port = context, turn, owed_passes, log, port
        self._schedule, self.pacing, self._part = schedule, pacing, part
        self.longest_s = 100 * schedule.duration_s  # that a parent may hold a call: polls find one that has died
        self.is_fetching = False  # the hand-over
        self.fetched_slowly = False
        self._is_needed = self._was_held = False
        self._down: set[int] = set()  # at its last addend
        self._held_down, self._returned_at = set[int](), -math.inf  # of the awaited sites
        self._absences = self._rounds_absent = 0
        self._changed = Signal()

    @property
    def is_awake(self) -> bool:
        """A site that is known to be out of bytes leaves the turn, unless the others cannot go on without it."""
        end = self._log.end
        return self._is_needed or end.progress >= 1 or self._context.me not in end.spent or self._can_pay(1)

    @property
    def is_untended(self) -> bool:
        """Passes that were made wait for a trainer without end. A turn that has none waits until the deadline."""
        end, port = self._log.end, self._port
        if end.progress >= 1:
            return port.owes_result
        offer, is_overdue = port.current(), self._part.is_overdue() or self._part.is_closing
        is_awaited = offer.has_failed and not is_overdue if offer else bool(end.passes) or not is_overdue
        return port.has_work and is_awaited and self._left() > 0

    async def until_awake(self) -> None:
        await until(lambda: self.is_awake, self._changed)

    def wake(self) -> None:
        self._is_needed = True
        self._changed.fire()

    def wants_addends(self) -> bool:
        return self._can_pay(1) and not self._part.ends_turn

    def guests(self) -> frozenset[int]:
        end = self._log.end
        is_last = self._turn.is_closing and end.progress >= 1  # or the slow would have to download the result
        is_for_all = is_last if end.is_roll_call else end.tries % SLOW_SITES_EVERY == 0
        return end.absent if is_for_all or not end.slow else end.absent | end.slow

    def overdue_s(self) -> float:
        end = self._log.end
        waits_for_slow = not end.slow <= self.guests()
        return self.pacing.overdue_s() * (1 + waits_for_slow) + (self._roll_call_s() if end.is_roll_call else 0)

    def due_s(self) -> float:
        return self._roll_call_s() if self._log.end.is_roll_call else self.pacing.typical_s

    async def addends(self, names: list[SliceName]) -> list[Addend]:
        """A member of a cell that was dark can neither shorten the closing nor make it wait."""
        addends, is_lit = await self._addends(names), self._context.me in self._log.lit
        return addends if is_lit else [replace(each, short=0, left=0, coming=0) for each in addends]

    async def _addends(self, names: list[SliceName]) -> list[Addend]:
        me, end = self._context.me, self._log.end
        if end.is_roll_call:
            return [await self._answer_roll_call(names[0])]
        offer = (
            await self._port.offer(self.pacing.trainer_s(end.setbacks))
            if me not in self.guests()
            else self._port.current()
        )
        is_adding = offer and self.wants_addends() and me not in end.slow.intersection(self.guests())
        payloads = offer.addends if offer and offer.addends and is_adding else [b""] * len(names)
        if any(payloads) and end.lately and me in end.lately[-1] and not self._is_slow():
            self._context.excuses.withdraw(me)
        own = self._own(names[0], is_ready=any(payloads))
        return [replace(own, name=name, payload=payload) for name, payload in zip(names, payloads, strict=True)]

    async def _answer_roll_call(self, name: SliceName) -> Addend:
        end, port, part = self._log.end, self._port, self._part

        port.forgive()
        if end.awaited and self._context.me not in end.absent:
            await self._hold()

        def is_coming() -> bool:
            if end.progress >= 1:
                return bool(end.passes) and not port.result() and (self.is_fetching or port.may_come())
            is_waiting = not part.has_average or self.is_fetching or (not port.current() and port.may_come())
            return (is_waiting or self._misses_many()) and self._left() > 0

        timeout_s = 0 if end.awaited else min(self._roll_call_s(), self._wait_for_many_s() or math.inf)
        is_dry = end.lacks_trainers and end.waits  # so the roll calls would follow each other without a pause
        signals = port.changed, part.changed
        await until(lambda: not (is_coming() or (is_dry and self.is_untended)), *signals, timeout_s=timeout_s)
        offer, result = port.current(), port.result()
        if end.progress < 1:
            is_ready = bool(offer and offer.addends) and not self._misses_many()
            is_awaited = self._context.me not in end.slow or not self.is_fetching  # a slow link would take too long
            declines = self._context.me in end.awaited and bool(offer and not (offer.addends or offer.has_failed))
            own = replace(self._own(name, is_ready=is_ready), gone=(self._context.me,) * declines)
            return replace(own, coming=int(is_coming() and is_awaited), untended=int(self.is_untended))
        affordable, owed = self._affordable(), self._owed_passes - end.tries
        is_short = affordable < owed - 1
        is_last = self._turn.is_closing or part.is_closing  # so the seal pays for spreading it
        result = result if is_last or self._can_pay(self._schedule.sums.handover_bytes) else None
        votes = SHAPER_VOTES if self._context.me in end.shapers else 1
        return replace(
            self._own(name, is_ready=bool(result)),
            short=int(is_short),
            left=round(max(0, owed - affordable)) * is_short,  # once the passes are over, how many it lacks
            coming=int(is_coming()),
            untended=int(self.is_untended),
            late=int(self._timely() < self._turn.passes),
            results=(replace(result, votes=votes),) if result else (),
            affords=int(affordable) if part.has_average else None,
        )

    def awaited(self, whole: Addend, so_far_s: float) -> frozenset[int]:
        """For whom the passes are held after this round. A root that lacks the average leaves that to the next."""
        log, part = self._log, self._part
        lacking = log.lacking(whole.adders, whole.fetching)
        lacking |= self._joining().difference(whole.adders)
        lacking = lacking.difference(whole.leaving, whole.gone * log.end.is_roll_call)
        is_worth = part.hold_s(lacking, so_far_s, log.lit) if part.has_average else log.end.is_roll_call
        return lacking if is_worth else frozenset()

    def _joining(self) -> frozenset[int]:
        """Members of dark cells, once one is back in the closing, which might end before they have caught up."""
        end, dark = self._log.end, self._log.positions[0].absent
        if end.is_roll_call or dark <= end.absent:
            return frozenset()
        return frozenset(filter(self._context.peers.is_up, dark - end.shapers - end.excused - end.spent))

    async def _hold(self) -> None:
        """Until it is worth asking again. A site that has returned needs a few roll calls to catch up."""
        log, part, peers = self._log, self._part, self._context.peers
        down = {site for site in log.end.awaited if not peers.is_up(site)}
        hold_s = partial(part.hold_s, log.end.awaited, among=log.lit)
        self._returned_at = now() if self._held_down - down else self._returned_at
        self._held_down, signals = down, (peers.changed, part.changed, part.holding.changed)
        timeout_s = min(self._roll_call_s(), hold_s(), self.pacing.typical_s + (now() - self._returned_at) / 2)

        def has_news() -> bool:
            offer = self._port.current() if self._context.me in log.end.awaited else None
            return bool(offer and not offer.has_failed) or any(map(peers.is_up, down)) or not hold_s()

        await until(has_news, self._port.changed, *signals, timeout_s=timeout_s)

    def _misses_many(self) -> bool:
        return self._wait_for_many_s() > 0

    def _wait_for_many_s(self) -> float:
        return max(0, max(map(self._part.awaited_until, self.missed()), default=-math.inf) - now())

    def missed(self) -> frozenset[int]:
        """Passes would unlearn what only the absent know, so they wait a while unless those are long gone."""
        end, excused = self._log.end, self._context.excuses.sites
        missed = () if end.is_churning or end.awaited else self._log.missed(end) - end.excused - excused
        return frozenset(site for site in missed if self._part.awaited_until(site) > now())

    def _roll_call_s(self) -> float:
        has_handover = self._turn.number > 0 and self._log.end.progress < 1
        return self.pacing.roll_call_s(len(self._log), self._log.end.waits, is_fetching=has_handover)

    def _own(self, name: SliceName, *, is_ready: bool) -> Addend:
        me, end, left = (self._context.me,), self._log.end, self._left()
        is_short = left < self._turn.passes - end.tries
        is_needed = me[0] in end.saving and me[0] not in end.slow  # for a majority, so it outvotes the others
        votes = is_short * (len(self._log.lit) ** 2 if is_needed else 1)
        is_leaving = me[0] not in end.spent and not self._can_pay(self.pacing.relaying_bytes)
        return Addend(
            name,
            b"",
            adders=me if is_ready else (),
            idle=() if is_ready else me,
            short=votes,
            left=left * votes,
            leaving=me if is_leaving else (),
            back=me if self._asks_to_return() else (),
            slow=me if (me[0] in end.slow_links) != self._is_slow() else (),
            saving=me if (me[0] in end.saving) != self._is_saving() else (),
            links=self._changed_links(),
            fetching=me if self.is_fetching else (),
        )

    def _changed_links(self) -> tuple[Link, ...]:
        """A link is broken if this site cannot reach a member that the others hear, at a roll call or twice running."""
        me, end = self._context.me, self._log.end
        listed = {other for site, other in end.broken if site == me}
        if listed and self._was_held and not end.awaited:  # its probes have grown as rare as the hold was long
            self._context.peers.probe_again()
        self._was_held = bool(end.awaited)
        was_down, self._down = self._down, set(self._context.health.down_since)
        down = self._down if end.is_roll_call and not end.is_restless else self._down & (was_down | listed)
        heard = {site for site in down if site in end.adders or (site in self._log.lit and site not in end.absent)}
        return tuple((me, other) for other in sorted((heard - listed) | (listed - down)))

    def _left(self) -> int:
        """A site that is short of bytes takes the same share off all of its turns."""
        end, offer = self._log.end, self._port.current()
        if self._part.ends_turn or (offer and offer.done):
            return 0
        share = min(1.0, self._affordable() / max(1.0, self._owed_passes - end.tries))
        left = max(0, math.floor(share * (self._turn.passes - end.tries) + 0.5))
        return int(min(left, max(1, self._timely() - end.tries)))

    def _timely(self) -> float:
        return self.pacing.timely(len(self._context.topology.cells)) if self._log.end.is_churning else math.inf

    def _affordable(self) -> float:
        """Until the site has the average, the commit's bytes are held back.

        Under churn a site will miss some passes, for which it sends no addend, and that is half of what one costs.
        """
        room_bytes, log = self._context.account.ledger.align_room, self._log
        away = len((log.end.absent - log.end.spent) & log.lit) / len(log.lit) if log.end.is_churning else 0
        return self.pacing.affordable(room_bytes) / (1 - away / 2) if self._part.has_average else math.inf

    def _can_pay(self, amount: float) -> bool:
        room_bytes = self._context.account.ledger.align_room
        return not self._part.has_average or room_bytes >= max(amount, self._schedule.pass_bytes)

    def sets_pace(self) -> bool:
        return self._has_slow_link() and self._is_worth_the_wait()

    def _has_slow_link(self) -> bool:
        """A slow fetch may have met an outage, so it does not count against a site that passes would be held for."""
        was_slow = self.fetched_slowly and not (self._log.end.is_churning or self._part.hold_s([self._context.me]))
        return was_slow or self._context.peers.is_own_link_slow()

    def _is_slow(self) -> bool:
        """A slow site is heard only in a few passes, so a late fetch does not make one of a site that is awaited."""
        is_fetching = self.is_fetching and not (self._log.end.is_roll_call or self._part.hold_s([self._context.me]))
        return is_fetching or (self._has_slow_link() and not self._is_worth_the_wait())

    def _is_worth_the_wait(self) -> bool:
        """Its classes would be unlearned, so the passes go at its pace for as long as they would be held for it."""
        me = [self._context.me]
        return self._part.holding.stakes.has_own_classes(me) and self._part.hold_s(me) > 0

    def _is_saving(self) -> bool:
        """Until it can pay for all the rest, since passes after its last would unlearn what only it knows."""
        end, affordable = self._log.end, self._affordable()
        owed = (self._owed_passes - end.tries) * (end.length - end.tries) / max(1, self._turn.passes - end.tries)
        return affordable < (owed if self._context.me in end.saving else min(POOR_SHARE * owed, owed - POOR_PASSES))

    def _asks_to_return(self) -> bool:
        """A site that keeps dropping out stays away for longer each time, unless others do so too."""
        if self._context.me not in self._log.end.absent:
            self._rounds_absent = 0
            return False
        self._absences += not self._rounds_absent
        self._rounds_absent += 1
        end = self._log.end
        is_due = end.is_churning or bool(end.awaited) or self._rounds_absent >= 1 << self._absences - 1
        return is_due and self._can_pay(2 * self.pacing.relaying_bytes) and not self._is_still_dark()

    def _is_still_dark(self) -> bool:
        """To one of the closing's cells. Counted in, it would get a place in the trees, and hold up every round."""
        context, log = self._context, self._log
        column = log.lit.intersection(context.topology.neighbours(context.me)) - log.end.absent
        if context.me in log.lit:
            return False
        context.peers.call_roll(now() - self._opened_at, Purpose.UPKEEP, column)  # after an outage, all are presumed up
        heard = [site for site in column if context.peers.heard_at(site, -math.inf) >= self._opened_at]
        return sum(map(context.peers.is_up, heard)) < len(column)
