"""Choosing three keepers for a contribution, and seeing that they get it.

A substitute costs the holders a whole contribution, which is wasted if the keeper that it replaces comes back. So a
failed keeper is replaced at once only while failures are few. After a partition or a wave of restarts, the keepers
that were asked before get a grace period to return.

Two whole copies are enough for the decision, so a site that is short of bytes or whose third keeper is late goes on
with two. A site that cannot pay for two excludes itself, because its death would otherwise stop the fleet. But if most
of a cell is short that would leave no model, so each deals its pieces out instead, and its record names one keeper.
"""

import asyncio
import math
from collections.abc import Iterable

from skerry.budget.meter import Purpose
from skerry.cell.context import Context
from skerry.cell.voter import Voter
from skerry.fleet.cells import KEEPERS
from skerry.formats.manifest import Record
from skerry.formats.messages import Announce, Keep, Kept
from skerry.merge.keeping.copies import Copies
from skerry.merge.keeping.dealing import SPENT, Dealing
from skerry.merge.keeping.send_policy import Claim
from skerry.merge.learner import NothingToContribute
from skerry.merge.pieces.routes import eligible_keepers
from skerry.net.health import CellState, Pace
from skerry.waiting import Backoff, Signal, change, now, race, until


class Placement:
    """One effort to have three keepers hold a contribution or, once it is decided, acknowledge it."""

    def __init__(self, context: Context, voter: Voter, copies: Copies, record: Record, *, decided: bool) -> None:
        self._context, self._voter, self._sender = context, voter, copies.sender
        self._copy = copies.of(record)
        self._record, self._decided = record, decided
        self._candidates = eligible_keepers(context, record) if decided else context.topology.keepers(record.site)
        self._asked = set(self._candidates[:KEEPERS])
        self._free_until = float("-inf")  # to replace keepers, however unsettled the cell
        self._moved_at = now()
        self._copies_wanted = KEEPERS
        self._third_due = math.inf  # when the decision stops waiting for a third copy
        self._done: list[int] = []
        self._unwilling: set[int] = set()
        self._replaced = False  # a keeper, part-way through
        is_late = context.peers.standing.late and context.health.pace(context.me) is not Pace.FULL
        self._announced, self._due = decided, now() + (0 if is_late else context.plan.merge.store_s)
        self._changed = Signal()

    async def run(self) -> tuple[int, ...]:
        """The keepers. Before the decision two will do, if the cell has had no third for the grace period."""
        listening = self._context.tasks.spawn(self._forgive_at_news())
        try:
            keepers = await self._place()
        finally:
            listening.cancel()
        if self._decided or sum(keeper in self._done for keeper in keepers) >= KEEPERS - 1:
            return keepers
        await Dealing(self._context, self._sender, self._copy).run()
        return (max(keepers, key=self._progress),)

    async def _forgive_at_news(self) -> None:
        """A decision shows that the cell works again, however long the waits have grown while it did not."""
        while await change(self._voter.changed):
            if self._unwilling and len(self._choose()) < self._copies_wanted:
                self._unwilling.clear()
                self._changed.fire()

    async def _place(self) -> tuple[int, ...]:
        context = self._context
        retries, wait_s = context.backoff(1), max(context.grace_s, context.repair_s)
        asked: tuple[int, ...] = ()
        waits_until = -math.inf
        pauses = context.backoff(0.05, growth=1.5)
        while True:
            if context.peers.standing.averaged:  # there is no hurry, and a keeper that flaps must not drain the site
                await pauses.sleep()
            if self._decided:
                await context.account.until_room()
            keepers = self._choose()
            dropped = [keeper for keeper in asked if keeper not in keepers]
            context.peers.tell(dropped, Keep(self._record, self._decided, keepers, 0), Purpose.STORE)
            self._asked.update(keepers)
            if not self._decided and self._record.site == context.me:
                self._copy.keepers = keepers
            asked, self._replaced = keepers, self._replaced or not all(map(context.health.is_working, dropped))
            enough = self._until_enough()
            await race(self._ask_all(keepers), self._choice_differs(keepers), enough, self._forgive(keepers, retries))
            if self._choose() != keepers or not (set(keepers) <= set(self._done) or self._is_enough()):
                continue  # the choice may have changed, and changed back
            if len(keepers) == KEEPERS or self._is_enough():
                return keepers
            if now() > waits_until + wait_s:  # or else the wait goes on: a keeper that flaps must not renew it
                waits_until = now() + wait_s
            if await self._choice_differs(keepers, timeout_s=waits_until - now()):
                continue
            waits_until = -math.inf
            if not context.reaches_quorum():
                await until(context.reaches_quorum, context.peers.changed)
                retries.reset()
            else:
                self._free_until = now() + context.grace_s
                if self._choose() == keepers and len(keepers) == KEEPERS - 1 and not self._decided:
                    return keepers
            wait_s = max(context.grace_s, context.repair_s, retries.delay_s())
            self._unwilling.clear()

    async def _forgive(self, keepers: tuple[int, ...], retries: Backoff) -> None:
        """While keepers are lacking, ask the unwilling again: they may only have been catching up. Never returns."""
        while len(keepers) < self._copies_wanted and self._unwilling:
            await asyncio.sleep(max(self._context.grace_s, retries.delay_s()))
            self._unwilling.clear()
            self._changed.fire()
        await asyncio.Event().wait()

    def _is_enough(self) -> bool:
        """A third copy need not hold up the decision: to lose the contribution still takes four failures in all."""
        context = self._context
        if self._decided or self._record.site != context.me:
            return False
        if sum(keeper in self._done for keeper in self._choose()) >= KEEPERS - 1:
            return self._replaced or self._copies_wanted < KEEPERS or now() >= self._third_due
        return self._is_starved() and self._sender.is_cell_short() and bool(self._choose())

    async def _until_enough(self) -> None:
        """Raises `NothingToContribute` if this site's own contribution can get no further for lack of bytes."""
        context = self._context
        while not self._is_enough():
            if self._is_starved() and not self._sender.is_cell_short() and context.reaches_quorum():
                raise NothingToContribute(SPENT)
            await change(self._changed, deadline=self._third_due if self._third_due > now() else None)

    def _is_starved(self) -> bool:
        """Whether this site's own contribution has stopped moving, with no bytes left to send it."""
        context, merge = self._context, self._context.plan.merge
        if self._decided or self._record.site != context.me or now() - self._moved_at < context.grace_s:
            return False
        self._sender.review()
        is_unkept = context.peers.standing.short and len(self._choose()) < KEEPERS - 1 and self._sender.is_cell_short()
        return is_unkept or not self._sender.affords(Claim.OWN, min(merge.batch_bytes, merge.contribution_bytes))

    def _may_replace(self) -> bool:
        context = self._context
        if context.peers.standing.averaged and now() > self._moved_at + context.plan.merge.store_deadline_s:
            return True  # a cell may stay degraded for good
        if not ((context.cell_state() is CellState.STEADY and not context.repair_s) or now() < self._free_until):
            return False
        if self._record.site != context.me or self._decided:  # the whole cell pays for a decided one
            return True
        if len(self._able(self._asked)) < KEEPERS - 1:
            return True
        return self._sender.affords(Claim.RESTORE, context.plan.merge.contribution_bytes)

    def _able(self, keepers: Iterable[int]) -> list[int]:
        """An acknowledgement outlasts its keeper."""
        is_up = self._context.peers.is_up
        return [k for k in keepers if (self._decided and k in self._done) or (is_up(k) and k not in self._unwilling)]

    def _announce(self, keepers: tuple[int, ...]) -> None:
        """If the decision is late, let the cell start pulling without it, so that no link idles."""
        context = self._context
        if not self._announced and now() >= self._due + context.patience_s / 2:
            self._announced = True
            context.peers.tell(context.members, Announce(self._record, keepers), Purpose.STORE)

    def _choose(self) -> tuple[int, ...]:
        """Whoever is furthest along, in the fixed order of preference."""
        if not self._decided and self._record.site == self._context.me and not self._sender.affords(Claim.RELAY, 0):
            self._copies_wanted = KEEPERS - 1  # for good, since a copy that is begun and dropped is wasted
        may_replace = self._may_replace()
        candidates = self._candidates
        if self._context.peers.standing.averaged:  # nobody will look for the copy now, so any member can keep it
            candidates = list(dict.fromkeys([*candidates, *self._context.topology.keepers(self._record.site)]))
        usable = self._able(keeper for keeper in candidates if may_replace or keeper in self._asked)
        ranked = sorted(usable, key=self._rank)
        return tuple(keeper for keeper in usable if keeper in ranked[: self._copies_wanted])

    def _rank(self, keeper: int) -> tuple[bool, bool, bool, int]:
        """A keeper that has restarted still has its pieces, and so is taken back."""
        is_slow = self._context.health.pace(keeper) is Pace.SLOW
        return keeper not in self._done, keeper not in self._record.keepers, is_slow, -self._progress(keeper)

    def _progress(self, keeper: int) -> int:
        return self._copy.progress.get(keeper, 0)

    async def _choice_differs(self, keepers: tuple[int, ...], timeout_s: float | None = None) -> bool:
        signals = self._changed, self._context.peers.changed
        return await until(lambda: self._choose() != keepers, *signals, timeout_s=timeout_s)

    async def _ask_all(self, keepers: tuple[int, ...]) -> None:
        await asyncio.gather(*(self._ask(keeper, keepers) for keeper in keepers if keeper not in self._done))

    def _can_wait(self, keeper: int, keepers: tuple[int, ...]) -> bool:
        """Where two will do for the decision, a substitute or a restarted keeper gets its copy afterwards."""
        if self._decided or not self._replaced or self._record.site != self._context.me or len(keepers) < KEEPERS:
            return False
        usual, pace = self._candidates[:KEEPERS], self._context.health.pace
        behind = [other for other in reversed(keepers) if other not in usual or pace(other) is not Pace.FULL]
        return keeper == min(behind, key=self._progress, default=None)

    async def _ask(self, keeper: int, keepers: tuple[int, ...]) -> None:
        context, record = self._context, self._record
        while self._can_wait(keeper, keepers) and (wait_s := self._moved_at + context.stalled_s - now()) > 0:
            await asyncio.sleep(max(wait_s, context.patience_s))
        holds, moved_at = context.backoff(0.5, growth=1.3), now()
        while True:
            request = Keep(record, self._decided, keepers, round(holds.delay_s(), 3), self._announced)
            asking = context.peers.try_ask(keeper, request, Kept, Purpose.STORE, hold_s=request.hold_s)
            kept = await asyncio.shield(context.tasks.spawn(asking))  # or each new choice would restart its timeout
            if kept and kept.decided:
                self._voter.learn(kept.decided)
            if kept and kept.pieces_held > self._progress(keeper):
                holds.reset()
                self._moved_at = moved_at = now()
            # Its disk may be full, say. That another keeper is done shows that the fault is not the source's.
            is_stuck = kept and not kept.whole and self._done and now() - moved_at > context.stalled_s
            if not kept or not kept.willing or is_stuck:
                if context.peers.is_up(keeper):
                    self._unwilling.add(keeper)
                self._changed.fire()
                await asyncio.sleep(context.grace_s)  # `run` chooses again, unless the keeper is back before it looks
                continue
            self._copy.progress[keeper] = kept.pieces_held
            self._announce(keepers)
            if kept.whole and (kept.decided == record or not self._decided):
                self._done.append(keeper)
                if len(self._done) == KEEPERS - 1:
                    self._third_due = max(self._due, now() + context.patience_s / 2)
                if self._decided:
                    context.emit("acknowledged_by", keeper=context.name(keeper), digest=record.digest.hex())
                self._changed.fire()
                return
            self._changed.fire()
