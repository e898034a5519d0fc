"""Copying rounds from members that are further on, and giving up rounds that the others did not keep.

Two totals for one slice can exist, as when a paused root wakes up after a substitute has made one. Only a lineage that
a majority follows can grow, so the longer log wins. If two are equally long and neither grows, the higher digest wins.
"""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial

from skerry.cell.context import Context
from skerry.formats.align_messages import AlignReply, PollTotal, SliceName, Total
from skerry.merge.align.turns.log import Log
from skerry.merge.align.turns.lookout import Lookout
from skerry.waiting import Signal, now

ALERT_TRIES = 3  # members that are asked before the leader, while sites keep leaving


class CatchUp:
    def __init__(
        self,
        context: Context,
        log: Log,
        tag: int,
        slices: int,
        ask: Callable[[int, PollTotal], Awaitable[AlignReply | None]],
        lookout: Lookout,
    ) -> None:
        self._lookout = lookout
        self._context, self._log, self._tag, self._slices, self._ask = context, log, tag, slices, ask
        self._leader: int | None = None  # a peer whose log is to be copied
        self._target = 0  # the length of that log
        self._forked_at: int | None = None  # a round before which the leader's log differs from ours
        self._retries = context.backoff(1 / 32)
        self.missing: int | None = None  # the last round that no member gave
        self.round_began = 0.0
        self.changed = Signal()

    @property
    def is_due(self) -> bool:
        return self._leader is not None

    def note(self, peer: int, name: SliceName, reply: AlignReply) -> None:
        """Learn from any reply where the peer stands. One round ahead is no more than the usual race."""
        log = self._log
        if name.round < len(log) or not (name.lineage is None or log.has_lineage(name.round, name.lineage)):
            return
        if reply.forked:
            is_tied = reply.rounds == len(log) and now() - self.round_began > self._context.patience_s
            if reply.rounds <= len(log) and not (is_tied and reply.lineage > log.end.lineage):
                return
            self._forked_at = name.round
        elif reply.rounds < len(log) + (1 if self.is_due else 2):
            return
        if reply.forked or reply.rounds > self._target or not self.is_due:
            self._leader, self._target = peer, reply.rounds
        self.changed.fire()

    def take_back(self, round: int, peer: int) -> None:
        """Give up the log from this round on."""
        if round < len(self._log) and not self.is_due:
            self._leader, self._target, self._forked_at = peer, 0, round + 1
            self.changed.fire()

    async def run(self) -> None:
        """Until the log is as long as the leader's, or the leader fails. The next round is fetched meanwhile."""
        log, following = self._log, None
        while self._leader is not None and (len(log) < self._target or self._forked_at is not None):
            if self._forked_at is not None:
                log.truncate(self._forked_at - 1)
                self._forked_at, following = None, None
            slices = 1 if log.end.is_roll_call else self._slices
            fetching = following or self._fetch_round(len(log), log.end.lineage, slices)
            is_settled = len(log) + 2 < self._target  # a round is rarely taken back once another follows it
            is_foreseen = is_settled and (not log.end.is_roll_call or log.end.awaited)
            following = self._fetch_round(len(log) + 1, None, slices) if is_foreseen else None
            fetched = (await fetching)[:slices]
            totals = [total for total in fetched if total and total.lineage == log.end.lineage]
            if len(totals) == slices:
                log.append(totals)
                self._retries.reset()
            elif all(fetched):  # they were fetched ahead, and not all follow from our log
                following = None
            elif self._forked_at is None:
                self.missing = len(log)
                await self._retries.sleep()
                break
        self._leader = None

    def _fetch_round(self, round: int, lineage: bytes | None, slices: int) -> asyncio.Future[list[Total | None]]:
        return asyncio.gather(*(self._fetch(SliceName(self._tag, round, slice, lineage)) for slice in range(slices)))

    async def _fetch(self, name: SliceName) -> Total | None:
        """From any member that is far enough, so that no one budget pays for it all."""
        context, end, least_rounds = self._context, self._log.end, min(self._target, name.round + 2)
        members = [site for site in context.members if site not in (context.me, *end.absent, *end.slow)]
        for peer in context.random.sample(members, min(ALERT_TRIES if self._lookout.is_alert else 1, len(members))):
            if total := await self._try(peer, PollTotal(name, least_rounds)):
                return total
        return None if self._leader is None else await self._try(self._leader, PollTotal(name))

    async def _try(self, peer: int, request: PollTotal) -> Total | None:
        reply = await self._lookout.answer_of(peer, partial(self._ask, peer, request))
        return reply.total if reply else None
