"""What a site does about the observer's orders to pause, resume and extend.

The run's clock leaves out the pauses as the orders state them, so it is the same at a site that was away for them. The
site's own waits stand still from when it hears of a pause until it hears of its end. Meanwhile it puts off its calls
and its answers, except those that spread orders or let a site catch up. A site that has not heard of a pause is like
one whose clock is fast, and one that has not heard of the end is like one that is frozen.
"""

import asyncio
from collections.abc import Callable

from skerry.cell.clock import RunClock
from skerry.cell.context import Context
from skerry.cell.order_log import OrderLog
from skerry.formats.orders import Extend, Pause, Purchase, Resume, Terms
from skerry.stopwatch import Stopwatch, stopping_timers
from skerry.waiting import change, until


class Steering:
    def __init__(self, context: Context, clock: RunClock, log: OrderLog, buy: Callable[[Terms], Purchase]) -> None:
        self._context, self._clock, self._log, self._buy = context, clock, log, buy
        log.follow(self._obey)

    def _obey(self) -> None:
        context, log = self._context, self._log
        terms = Terms.of([*log.deeds(Pause), *log.deeds(Resume), *log.deeds(Extend)])
        before, self._clock.terms = self._clock.terms, terms
        budget_bytes = terms.cap_bytes(context.plan.site(context.me))
        if (terms.by_s, terms.budget_bytes) != (before.by_s, before.budget_bytes):
            self._clock.purchase = self._buy(terms)
            context.account.ledger.extend(budget_bytes)
            context.account.review()
            context.emit("extended", by_s=terms.by_s, budget_bytes=budget_bytes)
        self._clock.moved.fire()

    async def run(self) -> None:
        """Sites stop and start at the ordered moment. One with a slow clock waits only as long as the notice."""
        clock, peers, notice_s = self._clock, self._context.peers, self._context.plan.link.patience_s

        def is_due() -> bool:
            return clock.terms.is_paused and not (peers.standing.sealed or peers.sealed)  # the run has ended

        with stopping_timers(False):
            while True:
                if is_due() == peers.is_paused:
                    await change(clock.moved, peers.changed)
                    continue
                begin_s, end_s = clock.terms.pauses[-1]
                if (wait_s := min(notice_s, (begin_s if is_due() else end_s) - clock.since_start_s())) > 0:
                    await until(lambda: is_due() == peers.is_paused, clock.moved, timeout_s=wait_s)
                if is_due() != peers.is_paused:
                    self._set_paused(is_due())

    def _set_paused(self, is_paused: bool) -> None:
        if isinstance(loop := asyncio.get_running_loop(), Stopwatch):
            (loop.stop_time if is_paused else loop.start_time)()
        self._context.peers.set_paused(is_paused)
        self._context.emit("paused" if is_paused else "unpaused", elapsed_s=self._clock.elapsed_s())
        self._clock.moved.fire()
