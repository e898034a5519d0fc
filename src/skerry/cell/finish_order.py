"""The observer's order to end training early, and how it spreads from neighbour to neighbour.

An order moves the run's cutoff, and a quick one also closes aligning. Of two orders a quick one wins, and then the
earlier cutoff, so all sites come to agree. A site that has not heard yet is like one whose clock is slow: it may be
late for the merge, but it votes as ever.

A site tells each neighbour until that neighbour has answered. One that loses the order with its disk greets its
neighbours without `Standing.has_order`, and is told again.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress

import msgspec

from skerry.budget.meter import Purpose
from skerry.cell.clock import RunClock
from skerry.cell.context import Context
from skerry.formats.messages import Finish, FinishReply, Order
from skerry.net.transport import Refusal
from skerry.storage.disk import Disk
from skerry.waiting import until

KEY = "order"


class FinishOrder:
    def __init__(
        self, context: Context, clock: RunClock, control_db: Disk, is_genuine: Callable[[Order], bool]
    ) -> None:
        self._context, self._clock, self._control_db, self._is_genuine = context, clock, control_db, is_genuine
        self._order: Order | None = None
        self._untold: set[int] = set()
        self.quick = asyncio.Event()

    async def open(self, is_for_this_run: Callable[[Order], bool]) -> None:
        """An order that was taken stands, even if its key has been retired since."""
        (stored,) = await self._control_db.get([KEY])
        if stored and is_for_this_run(order := msgspec.msgpack.decode(stored, type=Order)):
            self._obey(order)

    def spread(self) -> None:
        for peer in self._context.topology.neighbours(self._context.me):
            self.tell(peer)

    def tell(self, peer: int) -> None:
        if self._order and peer not in self._untold:
            self._untold.add(peer)
            self._context.tasks.spawn(self._keep_telling(peer))

    async def answer(self, request: Finish) -> FinishReply:
        if request.order:
            if not self._is_genuine(request.order):
                raise Refusal("the order was not signed for this run with the observer's present key")
            await self._take(request.order)
        clock, standing = self._clock, self._context.peers.standing
        elapsed_s, aligning = clock.elapsed_s() if clock.is_agreed else None, standing.averaged and not standing.sealed
        return FinishReply(clock.cutoff_s, elapsed_s, aligning, self.quick.is_set())

    async def _take(self, order: Order) -> None:
        if self._order is None or (not order.quick, order.cutoff_s) < (not self._order.quick, self._order.cutoff_s):
            self._obey(order)
            self._context.emit("finish_ordered", cutoff_s=self._clock.cutoff_s, quick=order.quick)
            self.spread()
            with suppress(OSError):  # on a full disk, the neighbours remember it
                await self._control_db.put({KEY: msgspec.msgpack.encode(order)})

    def _obey(self, order: Order) -> None:
        self._order, peers = order, self._context.peers
        self._clock.advance_cutoff(order.cutoff_s)
        if order.quick:
            self.quick.set()
        peers.standing = msgspec.structs.replace(peers.standing, has_order=True)

    async def _keep_telling(self, peer: int) -> None:
        peers, retries = self._context.peers, self._context.backoff(0.5)
        while True:
            await until(lambda: peers.is_up(peer), peers.changed)
            sent = self._order
            reply = await peers.try_ask(peer, Finish(sent), FinishReply, Purpose.UPKEEP)
            if reply is None:
                await retries.sleep()
            elif sent is self._order:
                return self._untold.remove(peer)
