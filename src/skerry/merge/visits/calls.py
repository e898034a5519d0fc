"""Asking peers for what may not be there yet, and going on once most of it has come."""

import asyncio
from collections.abc import Mapping
from typing import Any

from msgspec.structs import replace

from skerry.budget.meter import Purpose
from skerry.cell.context import Context
from skerry.formats.messages import Hello, Standing
from skerry.formats.visit_messages import Fetch, Fetched, Offer
from skerry.net.patience import HANDSHAKE_ROUND_TRIPS
from skerry.net.transport import Unreachable
from skerry.waiting import Background, now, until

Payloads = tuple[bytes, ...]

CALL_BYTES = 16384  # more than one without a payload takes
WITNESSES, MOST_FAILURES = 4, 3
GRACE_SHARE = 0.5  # of the time that most have taken


class Calls:
    def __init__(self, context: Context, tasks: Background) -> None:
        self._context, self._peers, self._tasks = context, context.peers, tasks
        self._checking: asyncio.Task[bool] | None = None

    @property
    def purpose(self) -> Purpose:
        """A site that has spent aligning's bytes can still say so, and pass the baton on."""
        return Purpose.PASSES if self._context.account.ledger.align_room > CALL_BYTES else Purpose.UPKEEP

    @property
    def prompt_s(self) -> float:
        """Enough for a peer that is there to be dialled, and to answer."""
        context = self._context
        return max((HANDSHAKE_ROUND_TRIPS + 1.5) * context.plan.link.round_trip_s, context.patience_s / 4)

    async def fetch(self, peer: int, request: Fetch | Offer, gone: set[int], size_bytes: float = 0) -> Payloads | None:
        """None if the peer will have none, or is among the `gone`, which it may join. An own outage is waited out."""
        began, failures = now(), 0
        while peer not in gone and failures < MOST_FAILURES:
            hold_s, asked_at = max(self._context.patience_s / 2, (now() - began) / 4), now()
            asking = replace(request, hold_s=hold_s)
            try:
                answer = await self._peers.ask(
                    peer, asking, Fetched, self.purpose, hold_s=hold_s, expect_bytes=int(size_bytes)
                )
            except Unreachable:
                failures += 1
                was_reset = now() - asked_at < self._context.plan.link.patience_s and failures < MOST_FAILURES
                if await self._was_cut_off():
                    failures -= 1
                elif not was_reset:
                    gone.add(peer)
                continue
            if not answer.is_coming:
                return answer.payloads
        return None

    async def most(self, tasks: Mapping[asyncio.Task[Any], float], share: float) -> None:
        """Waits for this share of the tasks, by their weights, and then a little for the others that have any."""
        began, pending = now(), {task for task, weight in tasks.items() if weight and not task.done()}
        while pending and sum(tasks[task] for task in pending) > (1 - share) * sum(tasks.values()):
            _, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
        if pending:
            await asyncio.wait(pending, timeout=max(self.prompt_s, GRACE_SHARE * (now() - began)))

    async def _was_cut_off(self) -> bool:
        """Returns once the site is not."""
        if self._checking is None or self._checking.done():
            self._checking = self._tasks.spawn(self._check())
        return await asyncio.shield(self._checking)

    async def _check(self) -> bool:
        context, peers, began = self._context, self._peers, now()
        fellows, waits = [site for site in context.members if site != context.me], context.backoff(1)

        def is_heard() -> bool:
            return any(peers.heard_at(site, began) > began for site in fellows)

        while not is_heard():
            witnesses = sorted(context.random.sample(fellows, len(fellows)), key=peers.is_up)[-WITNESSES:]
            greetings = (peers.try_ask(site, Hello(peers.standing), Standing, self.purpose) for site in witnesses)
            pending = set(map(self._tasks.spawn, greetings))
            while pending and not is_heard():
                _, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            await until(is_heard, peers.changed, timeout_s=waits.delay_s())
        return now() - began > self.prompt_s


async def held(task: asyncio.Future[Payloads | None], hold_s: float) -> Fetched:
    """The answer to a peer that wants what the task makes."""
    await asyncio.wait([task], timeout=hold_s)
    return Fetched(task.result() if task.done() and not task.cancelled() else None, is_coming=not task.done())
