"""The observer's order to end training early, and how it spreads from neighbour to neighbour.

An order moves the run's cutoff, and a quick one also closes aligning. Of two orders the more drastic wins, and then
the earlier cutoff, the higher number, and the one that excuses more sites, so all sites come to agree. A site that has
not heard yet is like one whose clock is slow: it may be late for the merge, but it votes as ever.

An excused site that is in the passes again tells its neighbours, and those in other cells tell theirs.

A site tells each neighbour until that neighbour has answered. One that loses the order with its disk greets its
neighbours without `Standing.has_order`, and is told again.

A site obeys no key that it knows to be retired. But the fleet may have taken the order before that, and would merge
without this site. So it does obey once half of its cell, or neighbours in most cells, have passed that order on.
"""

import asyncio
from collections.abc import Callable, Collection
from contextlib import suppress

import msgspec

from skerry.budget.meter import Purpose
from skerry.cell.clock import RunClock
from skerry.cell.context import Context
from skerry.fleet.cells import majority
from skerry.formats.messages import OBSERVERS, Finish, FinishReply, Order, Readiness
from skerry.net.transport import Refusal
from skerry.storage.disk import Disk
from skerry.waiting import change, until

KEY, RETURNED_KEY = "order", "order/returned"


class FinishOrder:
    def __init__(
        self, context: Context, clock: RunClock, control_db: Disk, is_genuine: Callable[[Order], bool]
    ) -> None:
        self._context, self._clock, self._control_db, self._is_genuine = context, clock, control_db, is_genuine
        self._order: Order | None = None
        self._untold: set[int] = set()
        self._tellers: dict[Order, set[int]] = {}  # of orders by a retired key
        self._is_for_this_run: Callable[[Order], bool] = lambda _: False
        self.quick, self.gives_up = asyncio.Event(), asyncio.Event()
        self.readiness: Callable[[], Readiness] = lambda: "ready"

    async def open(self, is_for_this_run: Callable[[Order], bool]) -> None:
        """An order that was taken stands, even if its key has been retired since."""
        self._is_for_this_run = is_for_this_run
        stored, returned = await self._control_db.get([KEY, RETURNED_KEY])
        if stored and is_for_this_run(order := msgspec.msgpack.decode(stored, type=Order)):
            self._obey(order)
            self._context.excuses.sites -= msgspec.msgpack.decode(returned, type=set[int]) if returned else set()

    async def keep_spreading(self) -> None:
        while True:
            self._spread()
            await change(self._context.excuses.withdrawn)
            await self._save()

    def _spread(self) -> None:
        for peer in self._context.topology.neighbours(self._context.me):
            self.tell(peer)

    def tell(self, peer: int) -> None:
        if self._order and peer not in self._untold:
            self._untold.add(peer)
            self._context.tasks.spawn(self._keep_telling(peer))

    async def answer(self, peer: int, request: Finish, *, held_for: Collection[int], is_stalled: bool) -> FinishReply:
        if request.order:
            if not (self._is_genuine(request.order) or self._is_fleets(peer, request.order)):
                raise Refusal("the order was not signed for this run with the observer's present key")
            await self._take(request.order)
            await self._readmit(peer, request)
        clock, standing = self._clock, self._context.peers.standing
        elapsed_s, aligning = clock.elapsed_s() if clock.is_agreed else None, standing.averaged and not standing.sealed
        down = [member for member in self._context.members if not self._context.peers.is_up(member)]
        awaited = () if standing.sealed or self._context.reaches_quorum() else tuple(down)
        stage = clock.cutoff_s, elapsed_s, aligning, self.quick.is_set(), awaited, self.readiness()
        missed = () if awaited else held_for  # a site that is cut off misses all others
        absent = tuple(sorted({*missed, *self._context.excuses.sites}))
        number = self._order.number if self._order else 0
        return FinishReply(*stage, bool(held_for), standing.has_order, absent, number, is_stalled, tuple(down))

    async def _readmit(self, peer: int, request: Finish) -> None:
        excuses = self._context.excuses
        if request.order == self._order and not excuses.sites.isdisjoint(request.returned):
            excuses.sites.difference_update(request.returned)
            if peer not in self._context.members:
                self._spread()
            await self._save()

    def _news(self) -> Finish:
        excused = self._order.excused if self._order else ()
        return Finish(self._order, tuple(site for site in excused if site not in self._context.excuses.sites))

    async def _save(self) -> None:
        encode = msgspec.msgpack.encode
        with suppress(OSError):  # on a full disk, the neighbours remember it
            await self._control_db.put({KEY: encode(self._order), RETURNED_KEY: encode(self._news().returned)})

    def _is_fleets(self, peer: int, order: Order) -> bool:
        """Counts the peer among those who have taken the order."""
        if peer in OBSERVERS or not self._is_for_this_run(order):
            return False
        topology, members = self._context.topology, self._context.members
        tellers = self._tellers.setdefault(order, set())
        tellers.add(peer)
        cells = {topology.cell_of(teller) for teller in tellers.difference(members)}
        is_cells = len(tellers.intersection(members)) + 1 >= majority(len(members))
        return order == self._order or is_cells or len(cells) >= majority(len(topology.cells))

    def _prevails(self, order: Order) -> bool:
        """The same order by a new key does too, since every site takes that one."""
        if (held := self._order) is None:
            return True
        new, old = (
            (not each.gives_up, not each.quick, each.cutoff_s, -each.number, -len(each.excused))
            for each in (order, held)
        )
        return new < old or (new == old and self._is_genuine(order) and not self._is_genuine(held))

    async def _take(self, order: Order) -> None:
        if self._prevails(order):
            self._obey(order)
            self._context.emit("finish_ordered", cutoff_s=self._clock.cutoff_s, quick=order.quick)
            self._spread()
            await self._save()

    def _obey(self, order: Order) -> None:
        self._order, peers, excuses = order, self._context.peers, self._context.excuses
        excuses.were_asked = bool(order.number or order.excused)
        if excuses.were_asked:
            excuses.sites.clear()
            excuses.sites.update(order.excused)
        self._clock.advance_cutoff(order.cutoff_s)
        if order.quick:
            self.quick.set()
        if order.gives_up:
            self.gives_up.set()
        peers.standing = msgspec.structs.replace(peers.standing, has_order=True)

    async def _keep_telling(self, peer: int) -> None:
        peers, retries = self._context.peers, self._context.backoff(0.5)
        while True:
            await until(lambda: peers.is_up(peer), peers.changed)
            sent = self._news()
            reply = await peers.try_ask(peer, sent, FinishReply, Purpose.UPKEEP)
            if reply is None:
                await retries.sleep()
            elif sent == self._news():
                return self._untold.remove(peer)
