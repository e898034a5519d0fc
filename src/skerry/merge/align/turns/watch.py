"""Noticing that a turn cannot end, and making a baton that goes round the trouble.

The cell whose turn comes next looks at the working cell a few times a turn. The others look only if no new baton comes,
the further ones later. A site acts on what it has found twice in a row, and only while a majority of its own cell and
a majority of the cells can work. So the smaller side of a split, or a fleet without power, just waits.

A cell without trainers is skipped like a dark one, but only by a site that has a trainer. Any site may act, and many do
at once. They mostly make the same baton. If not, the highest wins.

Whatever else stops a turn, members that reach each other and see no log grow for a long time leave for the seal. News
of a peer that is back, or catching up, earns more time. Under churn there is always such news, so that has a limit too.
"""

import asyncio
import math
from collections.abc import Callable
from dataclasses import dataclass

from skerry.budget.meter import Purpose
from skerry.cell.context import Context
from skerry.fleet.cells import majority, rotated
from skerry.formats.align_messages import AskHeld, Baton, Handover, Sight
from skerry.formats.status import Waiting
from skerry.merge.align.holding import NO_MAJORITY, REBOOT_S
from skerry.merge.align.turns.attendance import Part
from skerry.merge.align.turns.batons import Batons
from skerry.merge.align.turns.rounds import Rounds
from skerry.merge.align.turns.trainer_port import TrainerPort
from skerry.waiting import Backoff, now, until

WITNESSES = 6  # members, spread over its regions, that must all fail before a cell counts as dark
LOOKS_A_TURN = 4
LEAST_PATIENCES = 2  # between two looks
LATE, STUCK = 1.5, 3  # in usual turns
MOST_STANDSTILLS = 4  # in one round, whatever the news


@dataclass(frozen=True)
class Finding:
    dark: tuple[int, ...]
    handover: Handover  # to go on from
    is_hopeless: bool = False  # the seal has a quorum, but the turn is stuck, or too many have left for the seal
    lacks_trainers: bool = False


class Watch:
    def __init__(
        self, context: Context, batons: Batons, part: Part, port: TrainerPort, is_lost: Callable[[], bool]
    ) -> None:
        """`is_lost` says that the site cannot get the hand-over from anybody."""
        self._context, self._batons, self._part, self._is_lost = context, batons, part, is_lost
        self._port, self._awake_s = port, port.awake_s
        self._cell, self._cells = context.topology.cell_of(context.me), len(context.topology.cells)
        assert context.plan.align
        # Among many cells a skipped one is hardly missed, and makes up for it later. Among three it is worth a wait.
        self._grace_s = min(REBOOT_S, context.plan.align.duration_s * (2 / self._cells) ** 2)
        self.waiting: Waiting | None = None
        self.is_stuck = False  # or nearly, so that this is why fellows leave
        self._standstill: tuple[object, float] | None = None  # what the last look saw, and since when
        self._stood = 0, 0.0  # in which round, and for how long with a quorum
        self._looked_at = 0.0
        self._skipped: set[int] = set()  # cells that were waited for in vain, and have made no turn since

    async def run(self, baton: Baton, rounds: Rounds | None, usual_s: float) -> Finding:
        """`rounds` are the site's own, if it has the turn."""
        assert baton.turn
        context, found, self.waiting, self._standstill = self._context, None, None, None
        self._stood = 0, 0.0
        self._skipped = self._skipped.difference(model.cells if (model := baton.handover.model) else ()) | {*baton.dark}
        period_s = max(LEAST_PATIENCES * context.patience_s, usual_s / LOOKS_A_TURN)
        order = [cell for cell in rotated(range(self._cells), baton.turn.cells[-1] + 1) if cell not in baton.dark]
        distance = 0 if rounds else order.index(self._cell) if self._cell in order else self._cells
        waits = Backoff(period_s, context.random, growth=1.0 if rounds else 2.0 if distance else 1.2)
        found_at = math.inf
        await self._sleep(LATE * usual_s + distance * period_s if distance else waits.delay_s())
        while True:
            finding = await self._look(baton, rounds, max(REBOOT_S, STUCK * usual_s))
            if finding and finding == found:
                return finding
            if rounds and not self.waiting:
                waits = Backoff(period_s, context.random)  # its looks cost nothing meanwhile
            # Its grace begins with the first finding, so no outage counts, and ends with the look that confirms one.
            awake_s = self._awake_s()
            found_at = min(found_at, awake_s) if finding else math.inf
            due_at = found_at + self._grace_s - period_s
            if finding and not finding.is_hopeless:
                away = [site for cell in {*finding.dark} - self._skipped for site in context.topology.cells[cell]]
                due_at = due_at if away or not finding.lacks_trainers else found_at
                if hold_s := self._part.hold_s({*away} - self._batons.left, awake_s - found_at):
                    self.waiting, due_at = self._part.holding.waiting(away), max(due_at, awake_s + hold_s - period_s)
            is_due = finding and (not finding.dark or awake_s >= due_at)
            if found := finding if is_due else None:
                self._warn(found.dark)
            due_s = max(period_s, due_at - awake_s)
            if await self._sleep(period_s if found else min(due_s, waits.delay_s())):
                waits.reset()

    async def _sleep(self, duration_s: float) -> bool:
        """Returns whether an outage has ended, or a warning or an order has come, which cuts a long sleep short."""
        peers, part = self._context.peers, self._part
        warned, excused = self._batons.warned, self._context.excuses.sites
        before = (peers.recovered_at, warned.times_fired), (part.is_closing, peers.standing.has_order, len(excused))
        least_s = LEAST_PATIENCES * self._context.patience_s
        deadline = now() + (min(duration_s, 2 * least_s) if part.is_closing and not self.waiting else duration_s)
        await asyncio.sleep(min(least_s, deadline - now()))

        def has_news() -> bool:
            is_ordered = (part.is_closing, peers.standing.has_order, len(excused)) != before[1]
            return (self.waiting is not None and (peers.recovered_at, warned.times_fired) != before[0]) or is_ordered

        return await until(
            has_news, peers.changed, part.changed, part.holding.changed, warned, timeout_s=deadline - now()
        )

    async def _look(self, baton: Baton, rounds: Rounds | None, stuck_s: float) -> Finding | None:
        assert baton.turn
        context, cells, is_lost = self._context, baton.turn.cells, self._is_lost()
        before, self._standstill = self._standstill, None
        if rounds and rounds.attendance.is_awake:
            is_well = not rounds.is_stalled() and not is_lost
        else:
            sight = await self._sight(self._cell if rounds else cells[0])
            is_well = bool(sight and not sight.is_stalled and (rounds or not self._may_relieve(baton, sight)))
        if is_well:
            self.waiting, self.is_stuck = None, False
            return None
        if rounds:
            rounds.attendance.wake()
        fellows = [site for site in context.members if site != context.me and context.peers.is_up(site)]
        nearby = await asyncio.gather(*map(self._batons.look, fellows))
        if not context.reaches_quorum():
            self.waiting = Waiting("a quorum of its cell", context.names_down(context.members))
            return None
        if not self._batons.can_work():
            self.waiting = Waiting("members that still have bytes for aligning", self._unable(self._cell))
            return Finding((self._cell,), baton.handover, is_hopeless=True)
        others = [cell for cell in range(self._cells) if cell != self._cell]
        sights = dict(zip(others, await asyncio.gather(*map(self._sight, others)), strict=True))
        is_dry = not rounds and any(self._may_relieve(baton, sights.get(cell)) for cell in cells)
        dark = tuple(cell for cell in others if not sights[cell])
        silent = self._unable(*dark)
        if self._cells - len(dark) < majority(self._cells):
            self.waiting = Waiting(NO_MAJORITY, silent)
            silent_cells = sum(self._batons.left.isdisjoint(context.topology.cells[cell]) for cell in dark)
            is_hopeless = self._cells - silent_cells >= majority(self._cells)
            return Finding(dark, baton.handover, is_hopeless) if is_hopeless else None
        self.waiting = Waiting(f"turn {baton.turn.number + 1}", silent or self._unable(*cells))
        if is_dry:
            return Finding(tuple(sorted({*dark, *cells})), baton.handover, lacks_trainers=True)
        if is_lost and rounds and not rounds.log.end.passes:
            handover = await self._furthest_held(fellows, dark)
            if handover.course.passes < baton.handover.course.passes:
                return Finding(dark, handover)
        lit = [sight for cell in cells if (sight := sights.get(cell))]
        is_stalled = rounds.is_stalled() if rounds else any(sight.is_stalled for sight in lit)
        dark_count = len(set(cells).intersection(dark))
        if dark_count and (is_stalled or 2 * dark_count >= len(cells)):
            return Finding(dark, baton.handover)
        if not (rounds and is_stalled):
            return None
        seen = context.peers.recovered_at, len(rounds.log), sum(each.rounds for each in (*nearby, *lit) if each)
        _, since = self._standstill = before if before and before[0] == seen else (seen, self._awake_s())
        awake_s, earlier_s = self._awake_s(), self._stood[1] if self._stood[0] == len(rounds.log) else 0.0
        self._stood = len(rounds.log), earlier_s + (min(awake_s - self._looked_at, stuck_s / 2) if before else 0)
        self._looked_at, stood_s = awake_s, max(awake_s - since, self._stood[1] / MOST_STANDSTILLS)
        self.is_stuck = stood_s > stuck_s / 2
        return Finding((), baton.handover, is_hopeless=True) if stood_s > stuck_s else None

    def _may_relieve(self, baton: Baton, sight: Sight | None) -> bool:
        """After an order no turn would follow, so the first one's passes are all that the fleet can have."""
        has_trainer, is_last = self._port.is_at_rest, self._part.is_closing and not baton.handover.model
        return bool(sight and sight.lacks_trainers) and has_trainer and not is_last

    async def _sight(self, cell: int) -> Sight | None:
        """From a member that finds its cell able to work. The site's counterpart is asked first, and then strangers."""
        context, witnesses = self._context, self._witnesses(cell)
        for some in witnesses[:1], witnesses[1:2], witnesses[2:]:
            sights = await asyncio.gather(*map(self._batons.look, filter(context.peers.is_up, some)))
            if able := [sight for sight in sights if sight and sight.is_able]:
                return able[0]
        return None

    def _unable(self, *cells: int) -> tuple[str, ...]:
        """Those of their members that are down or have left; or else the ones that say that their cell cannot go on."""
        context = self._context
        sites = [site for cell in cells for site in context.topology.cells[cell]]
        gone = [site for site in sites if site in self._batons.left or not context.peers.is_up(site)]
        return context.names(gone or (self._witnesses(cell)[0] for cell in cells))

    def _witnesses(self, cell: int) -> list[int]:
        context = self._context
        members = rotated(context.topology.cells[cell], context.topology.seat_of(context.me))
        return [site for site in members if site != context.me][:: max(1, len(members) // WITNESSES)]

    def _warn(self, dark: tuple[int, ...]) -> None:
        """A cell may only seem dark, since it or this site has not yet noticed the end of an outage."""
        self._context.peers.probe_again()
        for site in (site for cell in dark for site in self._witnesses(cell)[:2]):
            self._context.tasks.spawn(self._batons.look(site, is_warning=True))

    async def _furthest_held(self, fellows: list[int], dark: tuple[int, ...]) -> Handover:
        """Of the fellows, and of the column in other cells. If any holds the one in question, it is not lost.

        Its makers may be cut off only from this cell. So one site of the column is asked to fetch it, and pass it on.
        """
        context, topology = self._context, self._context.topology
        column = [site for site in topology.neighbours(context.me) if topology.cell_of(site) not in (self._cell, *dark)]
        column = list(filter(context.peers.is_up, column))
        asks = {peer: AskHeld(should_fetch=peer in column[:1]) for peer in (context.me, *fellows, *column)}
        held = await asyncio.gather(*(context.peers.try_ask(*each, Handover, Purpose.UPKEEP) for each in asks.items()))
        return max([Handover(), *filter(None, held)], key=lambda handover: handover.course.passes)
