"""Answering pulls: from the piece store, and by fetching or making what a peer waits for."""

import asyncio
from collections.abc import Callable, Coroutine
from functools import partial

from skerry.budget.meter import Purpose
from skerry.cell.context import Context
from skerry.cell.voter import Voter
from skerry.formats.messages import Pieces, Pull, Urgency
from skerry.formats.plan import OBSERVER
from skerry.formats.series import COPY_PREFIX, DECISIONS, SEAL, TOTALS_PREFIX
from skerry.merge.keeping.copies import Copies
from skerry.merge.pieces.fetcher import PieceFetcher
from skerry.merge.pieces.piece_store import PieceStore
from skerry.merge.pieces.resume import shorten
from skerry.net.transport import Refusal
from skerry.waiting import Signal, now, until


def purpose_of(peer: int, request: Pull) -> Purpose:
    if peer == OBSERVER:
        return Purpose.OBSERVER
    if request.series == DECISIONS:
        return Purpose.DECIDE
    if request.series == SEAL:
        return Purpose.SEAL
    if request.series.startswith(TOTALS_PREFIX):
        return Purpose.SPREAD
    return Purpose.STORE if request.keeping else Purpose.SUM


class Server:
    def __init__(
        self,
        context: Context,
        piece_store: PieceStore,
        voter: Voter,
        copies: Copies,
        fetcher: Callable[[str], PieceFetcher | None],
        learn_from: Callable[[int], Coroutine[None, None, None]],
    ) -> None:
        """`fetcher` finds the decisions, a cell's sums or the totals by name, once this site knows that name."""
        self._context, self._piece_store, self._voter = context, piece_store, voter
        self._copies, self._fetcher, self._learn_from = copies, fetcher, learn_from
        self.opened = Signal()  # fire it when `fetcher` knows a new name, or when the site has finished
        self.last_served_at = float("-inf")

    async def answer(self, peer: int, request: Pull) -> Pieces:
        context, purpose = self._context, purpose_of(peer, request)
        count = len(context.topology.cells) if request.series == DECISIONS else context.plan.merge.pieces
        if len(request.pieces) > count or any(piece >= count for piece in request.pieces):
            raise Refusal("there is no such piece")
        if not await self._is_willing(purpose):
            return Pieces({}, False, context.peers.standing)
        deadline = now() + request.hold_s
        coming = peer != OBSERVER and request.hold_s > 0 and await self._wait_for(peer, request)
        pieces = shorten(await self._piece_store.get(request.series, request.pieces), request.begun)
        if (
            pieces
            and request.series not in (DECISIONS, SEAL)
            and not self._copies.sender.take(peer, request.series, pieces, purpose)
        ):
            put_off_s = self._copies.sender.holding_back_s() if purpose is Purpose.SPREAD else 0.0
            await asyncio.sleep(min(put_off_s, deadline - now()))
            return Pieces({}, put_off_s > 0, context.peers.standing)
        if pieces:
            self.last_served_at = now()
        return Pieces(pieces, coming, context.peers.standing)

    async def _is_willing(self, purpose: Purpose) -> bool:
        """A finished site takes no more part in the sum. It can pay for the result without its cell."""
        if self._context.peers.standing.averaged:
            return purpose is not Purpose.SUM
        return purpose is Purpose.DECIDE or await self._voter.wait_to_catch_up()

    async def _wait_for(self, peer: int, request: Pull) -> bool:
        """Hold the request until the pieces are here. Returns whether those still missing are on their way."""
        context, series = self._context, request.series
        deadline = now() + request.hold_s

        def held() -> int:
            return len(self._piece_store.held.get(series, set()).intersection(request.pieces))

        if held() == len(request.pieces) or context.peers.standing.averaged or self._piece_store.failure:
            return False
        if not await (
            self._expect_copy(request) if series.startswith(COPY_PREFIX) else self._expect_named(peer, request)
        ):
            return False
        arrived = self._piece_store.changed[series]
        if await until(held, arrived, timeout_s=deadline - now()):  # the rest may be close behind
            wait_s = min(deadline - now(), context.patience_s / 8)
            await until(lambda: held() == len(request.pieces), arrived, timeout_s=wait_s)
        return True

    async def _expect_copy(self, request: Pull) -> bool:
        copies = self._copies

        def is_kept() -> bool:
            return request.series in copies.by_series and bool(copies.by_series[request.series].keeping)

        if request.keeping and not is_kept():  # it gets only what we are pulling anyway, to add
            copy = copies.by_series.get(request.series)
            is_expected = bool(copy and all(map(copy.sum_fetcher.expects, request.pieces)))
            if request.urgency is Urgency.RESTORING or (copy and is_expected and not copy.is_decided()):
                return is_expected
        if request.keeping:  # a fellow keeper may have been asked a moment before us
            await until(is_kept, copies.changed, timeout_s=min(request.hold_s, self._context.patience_s / 4))
        copy = copies.by_series.get(request.series)
        if not copy or not copy.is_arriving():
            return False
        # An owed piece comes straight from its site, which may be slow. Only a peer that we ask can close a circle.
        copy.keep_fetcher.want(request.pieces, owed=request.keeping or copy.comes_from_cell())
        return True

    async def _expect_named(self, peer: int, request: Pull) -> bool:
        """A peer may learn a name before we do, from decisions that are on their way to us too, or that we missed."""
        context, deadline = self._context, now() + request.hold_s
        is_known = partial(self._fetcher, request.series)
        if not await until(is_known, self.opened, timeout_s=min(request.hold_s, context.proposal_s)):
            if peer in context.members:
                context.tasks.spawn(self._learn_from(peer))
            await until(is_known, self.opened, timeout_s=deadline - now())
        if fetcher := self._fetcher(request.series):
            fetcher.want(request.pieces, owed=True)
        return True
