"""What a site does about the observer's orders to end training early.

An order moves the run's cutoff, and a quick one also closes aligning. Of two orders the more drastic wins, and then
the earlier cutoff, the higher number, and the one that excuses more sites, so all sites come to agree. A site that has
not heard yet is like one whose clock is slow: it may be late for the merge, but it votes as ever.

An excused site that is in the passes again tells its neighbours, and those in other cells tell theirs.
"""

import asyncio
from collections.abc import Callable, Collection

import msgspec

from skerry.budget.meter import Purpose
from skerry.cell.clock import RunClock
from skerry.cell.context import Context
from skerry.cell.order_log import OrderLog
from skerry.formats.messages import Finish, FinishReply, Readiness
from skerry.formats.orders import End, Order
from skerry.storage.disk import Disk
from skerry.waiting import change, until

RETURNED_KEY = "order/returned"


class FinishOrder:
    def __init__(self, context: Context, clock: RunClock, control_db: Disk, log: OrderLog) -> None:
        self._context, self._clock, self._control_db, self._log = context, clock, control_db, log
        self._order: Order | None = None
        self._end: End | None = None  # its deed
        self._untold: set[int] = set()
        self._retries = context.disk_backoff(0.25)
        self._is_open = self._will_save = False
        self.quick, self.gives_up = asyncio.Event(), asyncio.Event()
        self.readiness: Callable[[], Readiness] = lambda: "ready"
        log.follow(self._obey)

    async def open(self) -> None:
        """Call once the log is open."""
        self._is_open = True
        if returned := (await self._control_db.get([RETURNED_KEY]))[0]:
            self._context.excuses.sites -= msgspec.msgpack.decode(returned, type=set[int])

    async def keep_spreading(self) -> None:
        while True:
            self._spread()
            await change(self._context.excuses.withdrawn)
            await self._save()

    def _spread(self) -> None:
        for peer in self._context.topology.neighbours(self._context.me):
            self.tell(peer)

    def tell(self, peer: int) -> None:
        """Of the excused sites that have returned."""
        if self._news().returned and peer not in self._untold:
            self._untold.add(peer)
            self._context.tasks.spawn(self._keep_telling(peer))

    async def answer(self, peer: int, request: Finish, *, held_for: Collection[int], is_stalled: bool) -> FinishReply:
        if request.order:
            await self._log.insist(peer, [request.order])
            await self._readmit(peer, request.order, request.returned)
        clock, standing = self._clock, self._context.peers.standing
        elapsed_s, aligning = clock.elapsed_s() if clock.is_agreed else None, standing.averaged and not standing.sealed
        down = [member for member in self._context.members if not self._context.peers.is_up(member)]
        awaited = () if standing.sealed or self._context.reaches_quorum() else tuple(down)
        stage = clock.cutoff_s, elapsed_s, aligning, self.quick.is_set(), awaited, self.readiness()
        missed = () if awaited else held_for  # a site that is cut off misses all others
        absent = tuple(sorted({*missed, *self._context.excuses.sites}))
        number = self._end.number if self._end else 0
        reply = FinishReply(*stage, bool(held_for), absent, number, is_stalled, tuple(down))
        spent_bytes = self._context.account.ledger.used
        return msgspec.structs.replace(reply, since_start_s=clock.since_start_s(), spent_bytes=spent_bytes)

    async def _readmit(self, peer: int, order: Order, returned: Collection[int]) -> None:
        excuses = self._context.excuses
        if order.deed == self._end and not excuses.sites.isdisjoint(returned):
            excuses.sites.difference_update(returned)
            if peer not in self._context.members:
                self._spread()
            await self._save()

    def _news(self) -> Finish:
        excused = self._end.excused if self._end else ()
        return Finish(self._order, tuple(site for site in excused if site not in self._context.excuses.sites))

    async def _save(self) -> None:
        """Nobody waits for a full disk."""
        try:
            await self._control_db.put({RETURNED_KEY: msgspec.msgpack.encode(self._news().returned)})
        except OSError:
            if not self._will_save:
                self._will_save = True
                self._context.tasks.spawn(self._save_later())

    async def _save_later(self) -> None:
        await self._retries.sleep()
        self._will_save = False
        await self._save()

    def _obey(self) -> None:
        end, peers, excuses = (
            min(self._log.deeds(End), key=_rank, default=None),
            self._context.peers,
            self._context.excuses,
        )
        if end is None or end == self._end:
            return
        self._end, self._order = end, next(order for order in self._log.beyond() if order.deed == end)
        excuses.were_asked = bool(end.number or end.excused)
        if excuses.were_asked:
            excuses.sites.clear()
            excuses.sites.update(end.excused)
        self._clock.advance_cutoff(end.cutoff_s)
        if end.quick:
            self.quick.set()
        if end.gives_up:
            self.gives_up.set()
        peers.standing = msgspec.structs.replace(peers.standing, has_order=True)
        if self._is_open:
            self._context.emit("finish_ordered", cutoff_s=self._clock.cutoff_s, quick=end.quick)
            self._context.tasks.spawn(self._save())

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


def _rank(end: End) -> tuple[object, ...]:
    return not end.gives_up, not end.quick, end.cutoff_s, -end.number, -len(end.excused), end.excused
