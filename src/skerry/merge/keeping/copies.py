"""What a keeper does: it takes on copies of its cell's contributions, fetches and checks them, and acknowledges them.

A keeper takes on only what it can afford to serve, and reports a decision only once that is on its disk.
"""

import asyncio

from skerry.budget.meter import Purpose
from skerry.cell.context import Context
from skerry.cell.voter import Voter
from skerry.errors import RunFailed
from skerry.fleet.cells import KEEPERS
from skerry.formats.manifest import Record, contribution_digest
from skerry.formats.messages import Hold, Keep, Kept
from skerry.formats.series import copy_series
from skerry.merge.keeping.copy import Copy
from skerry.merge.keeping.sender import Sender
from skerry.merge.learner import Offload
from skerry.merge.pieces.piece_store import PieceStore
from skerry.net.packets import Packets
from skerry.net.transport import Refusal
from skerry.waiting import Signal, until


class Copies:
    def __init__(self, context: Context, piece_store: PieceStore, voter: Voter, offload: Offload) -> None:
        self._context, self._piece_store, self._voter, self._offload = context, piece_store, voter, offload
        self.by_series: dict[str, Copy] = {}
        self.sender = Sender(context, voter, self.by_series)
        self.changed = Signal()

    def of(self, record: Record) -> Copy:
        series = copy_series(record.site, record.digest)
        if series not in self.by_series:
            self.by_series[series] = Copy(self._context, self._piece_store, record)
            self.changed.fire()
        return self.by_series[series]

    def whole_copy(self, site: int) -> Copy | None:
        return next((copy for copy in self.by_series.values() if copy.record.site == site and copy.is_whole()), None)

    def third_of(self, site: int) -> bytes | None:
        kept = (copy for copy in self.by_series.values() if copy.record.site == site and copy.keeping)
        return next((c.record.digest for c in kept if c.own_third() and c.keep_fetcher.has(c.own_third())), None)

    def is_behind_most(self) -> bool:
        """Whether its own contribution is decided, and most that it keeps are still coming from their sites."""
        kept = [copy for copy in self.by_series.values() if copy.keeping and not copy.is_decided()]
        behind = sum(copy.record.site in copy.keep_fetcher.flowing_from() for copy in kept)
        return 2 * behind > KEEPERS and isinstance(self._voter.decided(self._context.me), Record)

    def settle(self, site: int) -> None:
        """Act on a slot's decision: drop what lost, and restore our copy if we are named as a holder."""
        decision = self._voter.decided(site)
        winner = self.of(decision) if isinstance(decision, Record) else None
        for copy in self.by_series.values():
            if copy.record.site == site and copy is not winner:
                self._release(copy)
                copy.close()
        if winner and isinstance(decision, Record):
            winner.record = decision
            winner.set_keepers(decision.keepers)
            if self._context.me in decision.keepers and not self._context.peers.averaged and self._has_room_for(winner):
                self._keep(winner)

    async def answer(self, request: Keep) -> Kept:
        context, voter, record = self._context, self._voter, request.record
        if request.decided:
            voter.learn(record)
        decision = voter.decided(record.site)
        lost = decision and not (isinstance(decision, Record) and decision.digest == record.digest)
        if lost or not await voter.wait_to_catch_up():
            return Kept(willing=False, decided=decision)
        copy = self.of(record)
        if context.me not in request.keepers:
            if context.me not in copy.record.keepers and not copy.is_whole():
                self._release(copy)
            return Kept(willing=False)
        if not copy.keeping and not self._has_room_for(copy):
            return Kept(willing=False)
        copy.announced |= request.announced
        copy.set_keepers(request.keepers)
        self._keep(copy)
        await until(copy.is_whole, self.changed, timeout_s=request.hold_s)
        held = self._piece_store.held[copy.sum_fetcher.series]
        decision = voter.decided(record.site)
        cannot_pull = self._piece_store.failure or context.account.ledger.bulk_room <= 0
        if (decision and not await voter.write(record.site)) or (cannot_pull and len(held) < context.plan.merge.pieces):
            return Kept(willing=False)
        return Kept(True, len(held), copy.is_whole(), decision)

    async def hold(self, request: Hold) -> Kept:
        """See `dealing`."""
        pieces = request.pieces
        if any(piece >= self._context.plan.merge.pieces for piece in pieces):
            raise Refusal("there is no such piece")
        if not await self._voter.wait_to_catch_up() or self._voter.decided(request.record.site):
            return Kept(willing=False)
        fetcher = self.of(request.record).sum_fetcher
        fetcher.want(pieces)
        await until(lambda: fetcher.has(pieces), self._piece_store.changed[fetcher.series], timeout_s=request.hold_s)
        return Kept(not self._piece_store.failure, len(await self._piece_store.get(fetcher.series, pieces)))

    def _has_room_for(self, copy: Copy) -> bool:
        context, merge = self._context, self._context.plan.merge
        if copy.sum_fetcher.has(range(merge.pieces)):
            return True
        if self._piece_store.failure:
            return False
        needed_bytes = merge.contribution_bytes + merge.total_bytes  # to serve it, and to do our part in the spread
        if context.peers.standing.averaged:
            needed_bytes = Packets(context.plan.link.packet_overhead_bytes).ack_bytes(merge.contribution_bytes, 1)
        return context.account.affords(needed_bytes, Purpose.STORE, bulk=True)

    def _keep(self, copy: Copy) -> None:
        if not copy.keeping or (copy.keeping.done() and not copy.is_whole()):
            copy.keeping = self._context.tasks.spawn(self._fetch(copy))
            self.changed.fire()

    async def _fetch(self, copy: Copy) -> None:
        plan, fetcher = self._context.plan, copy.keep_fetcher
        if (third := copy.own_third()) and not copy.is_decided():  # it comes first, to get it off its site
            fetcher.want(third)
            head_start_s = plan.merge.store_s / KEEPERS - 3 * plan.link.round_trip_s
            await until(lambda: fetcher.has(third), self._piece_store.changed[fetcher.series], timeout_s=head_start_s)
        if copy.is_decided() and not fetcher.has(range(plan.merge.pieces)):
            await self._context.until_settled()
        watch = self._context.tasks.spawn(self._watch_relays(copy))
        try:
            pieces = await fetcher.obtain(range(plan.merge.pieces))
        finally:
            watch.cancel()
        if await self._offload(lambda: contribution_digest(pieces)) != copy.record.digest:
            raise RunFailed(f"the copy of {self._context.name(copy.record.site)} does not match its digest")
        copy.checked = True
        self.changed.fire()
        self._context.emit("holding", of=self._context.name(copy.record.site), digest=copy.record.digest.hex())

    async def _watch_relays(self, copy: Copy) -> None:
        """Until a keeper has it all, its site's death would lose the contribution, and cost the fleet a grace period.

        So where bytes allow, a late relay is not given the time that it takes to find out whether it is dead.
        """
        context, store_s = self._context, self._context.plan.merge.store_s
        looks = context.backoff(0.125, growth=1.2)
        await asyncio.sleep(store_s)
        while not copy.is_decided():
            quiet_s = context.slowness * store_s / 2 if context.has_ample_bytes() else context.stalled_s
            copy.bypass_silent_relays(quiet_s)
            await looks.sleep()

    def _release(self, copy: Copy) -> None:
        if copy.keeping:
            copy.keeping.cancel()
            copy.keeping = None
            copy.keep_fetcher.abandon()
