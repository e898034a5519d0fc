"""The observer's orders that a site has heard of, and how they spread from neighbour to neighbour.

A site tells each neighbour of a new order until that neighbour has answered. Its standing carries a mark of all that it
holds, so two sites that differ notice it at their next greeting, and trade. A site that starts also gets its cell's
orders with the votes that it catches up from, so an empty or old disk never makes it act against one.

A site obeys no key that it knows to be retired. But the fleet may have taken the order before that, and would go on
without this site. So it does obey once half of its cell, or neighbours in most cells, have passed that order on.

To add a kind of order, add its deed to `formats.orders`, and give `follow` a function that reads `deeds`.
"""

from collections.abc import Callable, Collection, Iterable
from contextlib import suppress
from typing import TypeVar

import msgspec

from skerry.budget.meter import Purpose
from skerry.cell.context import Context
from skerry.fleet.cells import majority
from skerry.formats.messages import OBSERVERS, Trade
from skerry.formats.orders import Admit, Deed, Order, Resume, mark_of
from skerry.net.transport import Refusal
from skerry.stopwatch import stopping_timers
from skerry.storage.disk import Disk
from skerry.waiting import until

D = TypeVar("D", bound=Deed)
KEY, OLD_KEY = "orders", "order"  # releases up to 0.14.0 kept one order to finish


class OrderLog:
    def __init__(
        self,
        context: Context,
        control_db: Disk,
        is_genuine: Callable[[Order], bool],
        is_for_this_run: Callable[[Order], bool],
    ) -> None:
        self._context, self._control_db = context, control_db
        self._is_genuine, self._is_for_this_run = is_genuine, is_for_this_run
        self._orders: dict[int, Order] = {}  # by id
        self._followers: list[Callable[[], None]] = []
        self._held: dict[int, set[int]] = {}  # by each peer, as it last said
        self._trading: set[int] = set()
        self._tellers: dict[int, set[int]] = {}  # of orders by a retired key
        context.peers.on_orders = self._compare

    @property
    def ids(self) -> tuple[int, ...]:
        return tuple(self._orders)

    def beyond(self, ids: Collection[int] = ()) -> tuple[Order, ...]:
        return tuple(order for each, order in self._orders.items() if each not in ids)

    def own_admission(self) -> tuple[Order, ...]:
        return tuple(
            each for each in self.beyond() if isinstance(each.deed, Admit) and each.deed.index == self._context.me
        )

    def deeds(self, kind: type[D]) -> list[D]:
        return [order.deed for order in self._orders.values() if isinstance(order.deed, kind)]

    def follow(self, obey: Callable[[], None]) -> None:
        """`obey` is called once the stored orders are read, and after each new one."""
        self._followers.append(obey)

    async def open(self, brought: Iterable[Order] = ()) -> None:
        """An order that was taken stands, even if its key has been retired since."""
        stored, old = await self._control_db.get([KEY, OLD_KEY])
        orders = msgspec.msgpack.decode(stored, type=list[Order]) if stored else [_upgraded(old)] if old else []
        self._obey(filter(self._is_for_this_run, [*orders, *brought]))

    async def take(self, peer: int, orders: Iterable[Order]) -> bool:
        """Returns whether it holds them all now."""
        unknown = [order for order in orders if order.id not in self._orders]
        if new := [order for order in unknown if self._is_genuine(order) or self._is_fleets(peer, order)]:
            self._held.setdefault(peer, set()).update(order.id for order in new)
            self._obey(new)
            me, directory, topology = self._context.me, self._context.peers.directory, self._context.topology
            associates = directory.hosted_by(me)
            if any(isinstance(order.deed, Resume) for order in new):  # a paused site never asks, and hosts may be gone
                associates = [each for each in directory.associates() if me in topology.neighbours(each)]
            for neighbour in *topology.neighbours(me), *associates:
                self._tell(neighbour, must=False)
            if not await self._save():
                self._context.tasks.spawn(self._keep_saving())
        return len(new) == len(unknown)

    async def insist(self, peer: int, orders: Iterable[Order]) -> None:
        if not await self.take(peer, orders):
            raise Refusal("the order was not signed for this run with the observer's present key")

    async def answer(self, peer: int, request: Trade) -> Trade:
        self._held[peer] = set(request.held)
        await (self.insist if peer in OBSERVERS else self.take)(peer, request.orders)
        return Trade(self.ids, self.beyond(request.held))

    async def _save(self) -> bool:
        with suppress(OSError):
            await self._control_db.put({KEY: msgspec.msgpack.encode(self.beyond())})
            return True
        return False

    async def _keep_saving(self) -> None:
        """A site that had spent an extension and then forgot it would be silent for good."""
        retries = self._context.disk_backoff(0.25)
        while not await self._save():
            await retries.sleep()

    def _obey(self, orders: Iterable[Order]) -> None:
        peers = self._context.peers
        self._orders |= {order.id: order for order in orders}
        peers.standing = msgspec.structs.replace(peers.standing, orders=mark_of(self._orders))
        for obey in self._followers:
            obey()

    def _is_fleets(self, peer: int, order: Order) -> bool:
        """Counts the peer among those who have taken the order."""
        if peer in OBSERVERS or not self._is_for_this_run(order):
            return False
        topology, members = self._context.topology, self._context.members
        tellers = self._tellers.setdefault(order.id, set())
        tellers.add(peer)
        cells = {topology.cell_of(teller) for teller in tellers.difference(members)}
        is_cells = len(tellers.intersection(members)) + 1 >= majority(len(members))
        return is_cells or len(cells) >= majority(len(topology.cells))

    def _compare(self, peer: int, mark: int) -> None:
        """Which orders the peer lacks is not known yet, so the trade begins without any."""
        if mark == mark_of(self._orders):
            self._held[peer] = set(self._orders)
        elif peer not in self._held or mark != mark_of(self._held[peer]):
            self._held[peer] = set(self._orders) if mark else set()
            self._tell(peer, must=True)

    def _tell(self, peer: int, *, must: bool) -> None:
        if peer not in self._trading:
            self._trading.add(peer)
            with stopping_timers(False):
                self._context.tasks.spawn(self._keep_trading(peer, must))

    async def _keep_trading(self, peer: int, must: bool) -> None:
        peers, retries, offered = self._context.peers, self._context.backoff(0.5), set[int]()
        while await until(lambda: peers.is_up(peer), peers.changed):
            if not (orders := self.beyond(self._held.get(peer, set()) | offered)) and not must:
                return self._trading.remove(peer)
            if reply := await peers.try_ask(peer, Trade(self.ids, orders), Trade, Purpose.UPKEEP):
                offered |= {order.id for order in orders if order.id not in reply.held}  # it has refused those
                self._held[peer], must = set(reply.held), False
                await self.take(peer, reply.orders)
            else:
                await retries.sleep()


def _upgraded(stored: bytes) -> Order:
    cutoff_s, certificate, signature, *terms = msgspec.msgpack.decode(stored)
    return msgspec.convert((("finish", cutoff_s, *terms), certificate, signature), Order)
