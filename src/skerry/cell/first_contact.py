"""An incarnation's first call, which goes to one member only.

A site with an empty or old disk cannot know that its budget is spent until a member tells it. Dialling all of its
neighbours first would cost a handshake each, in every such incarnation. So it asks one member at a time, and calls
nobody else until one has answered. It starts with the next seat, which is also the first to hear of each tranche.

If the whole cell stays silent, it may have finished and gone. The site may then ask other cells for the result. It
waits only one turn of its members for that, if it has the result itself or a neighbour says that it has.
"""

import itertools

from skerry.budget.meter import Purpose
from skerry.cell.context import Context
from skerry.cell.order_log import OrderLog
from skerry.fleet.cells import rotated
from skerry.formats.messages import Incarnation, Join, Memory, Vote
from skerry.waiting import Signal, now, until


class FirstContact:
    def __init__(self, context: Context, orders: OrderLog) -> None:
        self._context, self._orders = context, orders
        self._others = rotated(context.members, context.topology.seat_of(context.me))[1:]
        self._asking: set[int] = set()
        self._callers: dict[int, bool] = {}  # whether each has been called back
        self._memory: Memory | None = None
        self._changed = Signal()

    def heard_from(self, peer: int) -> None:
        if peer in self._others and peer not in self._callers:
            self._callers[peer] = False
            self._changed.fire()

    async def run(self, incarnation: Incarnation) -> Memory:
        """What the first member to answer remembers. After one turn each, members are asked less and less often."""
        context = self._context
        pauses = context.backoff(0.25, growth=1.2)
        turns = enumerate(itertools.cycle(self._others))
        silent_at = now() + context.plan.merge.store_deadline_s
        while not self._memory:
            if now() > silent_at:
                context.peers.may_call_others.set()
            if (caller := self._next_caller()) is None:
                turn, member = next(turns)
            else:
                turn, member, self._callers[caller] = 0, caller, True
            self._asking.add(member)
            context.tasks.spawn(self._ask(member, incarnation))
            await until(lambda: self._memory or not self._asking, self._changed, timeout_s=context.patience_s / 2)
            if turn == len(self._others) - 1:
                context.tasks.spawn(self._turn_to_others())
            if turn >= len(self._others) - 1:
                await until(self._has_news, self._changed, timeout_s=pauses.delay_s())
        return self._memory

    async def _turn_to_others(self) -> None:
        """A pull from a member must be able to fail, or it would never go to the neighbour that has the result."""
        peers = self._context.peers
        await until(lambda: peers.sealed or peers.standing.sealed, peers.changed)
        if not self._memory:  # or the meter is about to be corrected
            peers.may_call_others.set()
            if not peers.standing.sealed:
                peers.may_call_members.set()

    def _next_caller(self) -> int | None:
        return next((peer for peer, called_back in self._callers.items() if not called_back), None)

    def _has_news(self) -> bool:
        return self._memory is not None or self._next_caller() is not None

    async def _ask(self, member: int, incarnation: Incarnation) -> None:
        request = Join(incarnation, self._orders.ids, self._orders.own_admission())
        vote = await self._context.peers.try_ask(member, request, Vote, Purpose.UPKEEP)
        await self._orders.take(member, vote.orders if vote else ())
        self._asking.discard(member)
        if vote and not self._memory:
            self._memory = vote.memory or Memory({}, {}, {})  # a member that is in the next run has none
        self._changed.fire()
