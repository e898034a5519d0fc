"""Getting each piece of a contribution onto a second disk, where its site cannot pay for keepers.

Each piece goes to the member that will add it, so these are bytes that the sum needs anyway. The pieces that the site
would add itself go to the member that would take over from it.
"""

import asyncio
from collections import defaultdict

from skerry.budget.meter import Purpose
from skerry.cell.context import Context
from skerry.formats.messages import Hold, Kept
from skerry.merge.keeping.copy import Copy
from skerry.merge.keeping.send_policy import Claim
from skerry.merge.keeping.sender import Sender
from skerry.merge.learner import NothingToContribute
from skerry.merge.pieces import routes
from skerry.waiting import now, until

SPENT = "its budget was spent"


class Dealing:
    def __init__(self, context: Context, sender: Sender, copy: Copy) -> None:
        self._context, self._sender, self._copy = context, sender, copy
        self._holders: dict[int, int] = {}  # of each piece
        self._refused_at: dict[int, float] = {}
        self._progress: dict[int, tuple[int, float]] = {}  # how many pieces each member has, and since when

    async def run(self) -> None:
        """Returns once every piece is on the disk of a member that answers. Raises `NothingToContribute`."""
        context, merge = self._context, self._context.plan.merge
        self._copy.dealing = True
        holds = context.backoff(0.5, growth=1.3)
        while hands := self._hands():
            hold_s, held = round(holds.delay_s(), 3), len(self._holders)
            due_at = now() + hold_s
            await asyncio.gather(*(self._ask(member, pieces, hold_s) for member, pieces in hands.items()))
            if len(self._holders) > held:
                holds.reset()
                continue
            batch_bytes = routes.slice_batch(context) * merge.contribution_bytes / merge.pieces
            if self._refused_at and not self._sender.affords(Claim.SHARE, batch_bytes) and context.reaches_quorum():
                raise NothingToContribute(SPENT)
            await until(lambda: self._hands() != hands, context.peers.changed, timeout_s=max(0, due_at - now()))

    def _hands(self) -> dict[int, list[int]]:
        """The pieces that are only here, by whom to ask. A member that has refused or stalled goes to the back."""
        context, hands = self._context, defaultdict(list)
        for piece in range(context.plan.merge.pieces):
            if piece not in self._holders or not context.peers.is_up(self._holders[piece]):
                workers = routes.workers(context, context.topology.cell_of(context.me), piece, owed=False)
                hands[min((worker for worker in workers if worker != context.me), key=self._rank)].append(piece)
        return hands

    def _rank(self, member: int) -> tuple[bool, float]:
        return not self._context.peers.is_up(member), self._refused_at.get(member, 0)

    async def _ask(self, member: int, pieces: list[int], hold_s: float) -> None:
        if not self._context.peers.is_up(member):
            return
        request = Hold(self._copy.record, pieces, hold_s)
        kept = await self._context.peers.try_ask(member, request, Kept, Purpose.STORE, hold_s=hold_s)
        if not kept:
            return
        held, since = self._progress.get(member, (-1, 0.0))
        if kept.pieces_held == len(pieces):
            self._holders.update(dict.fromkeys(pieces, member))
            self._progress.pop(member, None)
        elif not kept.willing or (kept.pieces_held == held and now() - since > self._context.stalled_s):
            self._refused_at[member] = now()
            self._progress.pop(member, None)
        elif kept.pieces_held != held:
            self._progress[member] = kept.pieces_held, now()
