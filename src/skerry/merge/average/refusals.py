"""How many rows each member has that the run's scales do not suit.

A site's exclusion records them for `verify`. Its cell remembers them too, since the site may be down at the cutoff.
"""

import asyncio

import msgspec

from skerry.budget.meter import Purpose
from skerry.cell.context import Context
from skerry.formats.messages import Refused
from skerry.merge.learner import Learner
from skerry.merge.pieces.piece_store import PieceStore
from skerry.waiting import race, until

REFUSALS = "refusals"  # the series whose piece n has the rows of site n


class Refusals:
    def __init__(self, context: Context, store: PieceStore, learner: Learner) -> None:
        self._context, self._store, self._learner = context, store, learner
        self.rows: dict[int, int] = {}

    def note(self, site: int, rows: int) -> None:
        self.rows[site] = rows
        self._context.tasks.spawn(self._store.put(REFUSALS, {site: msgspec.msgpack.encode(rows)}))

    async def run(self) -> None:
        """Until cancelled."""
        context, stored = self._context, await self._store.get(REFUSALS, self._context.members)
        self.rows = {site: msgspec.msgpack.decode(piece, type=int) for site, piece in stored.items()} | self.rows
        while True:
            await race(
                self._follow_trainer(), *(self._tell(peer) for peer in context.members if context.me in self.rows)
            )

    async def _follow_trainer(self) -> None:
        self.note(self._context.me, await self._learner.new_refusal(self.rows.get(self._context.me, 0)))

    async def _tell(self, peer: int) -> None:
        """Once it is up. This never returns."""
        context, peers = self._context, self._context.peers
        notice, retries = Refused(self.rows[context.me]), context.backoff(1, growth=1.5)
        while peer != context.me and not await peers.try_ask(peer, notice, bool, Purpose.DECIDE):
            await retries.sleep()
            await until(lambda: peers.is_up(peer), peers.changed)
        await asyncio.Future()
