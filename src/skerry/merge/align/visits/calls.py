"""Asking peers for what may not be there yet, and going on once most of it has come.

A call takes a whole patience to fail, and more after outages, which look like slow answers. The longer a visit waits,
the more of its members leave meanwhile. So a peer that is waited for is greeted whenever it has been quiet, and is gone
if it does not answer as promptly as others do. A wrong guess costs some bytes, or one gradient.
"""

import asyncio
import math
from collections import Counter, deque
from collections.abc import Collection, Iterable, Mapping
from contextlib import suppress
from functools import partial
from itertools import filterfalse
from typing import Any

from msgspec.structs import replace

from skerry.budget.meter import Purpose
from skerry.cell.context import Context
from skerry.formats.messages import Hello, Standing
from skerry.formats.visit_messages import Copy, Course, Fetch, Fetched, Offer, Wanted
from skerry.merge.align.visits.course import LATE
from skerry.merge.align.visits.gauge import Gauge
from skerry.merge.keeping.sender import billed_bytes
from skerry.merge.pieces import resume
from skerry.net.patience import HANDSHAKE_ROUND_TRIPS
from skerry.net.transport import Unreachable
from skerry.waiting import Background, Backoff, Signal, change, now, race, until

Payloads = tuple[bytes, ...]

CALL_BYTES = 16384  # more than one without a payload takes
WITNESSES, MOST_FAILURES = 3, 3
GRACE_SHARE = 0.3  # of the time that most have taken
HURRIED_SHARE = 0.25  # of any grace
GREETINGS_REMEMBERED, PROMPT_GREETINGS = 15, 3
HOLD_PATIENCES = 2
STUCK_VISITS, LEAST_STUCK_S = 5, 120.0
GONE_PATIENCES = 2  # for which a peer is not asked again, unless it is heard


class Calls:
    def __init__(self, context: Context, tasks: Background) -> None:
        self._context, self._peers, self._link, self._tasks = context, context.peers, context.plan.link, tasks
        self._checking: asyncio.Task[float] | None = None
        self._greeting: dict[int, tuple[float, asyncio.Task[None]]] = {}
        self._greetings_s = deque([0.0] * GREETINGS_REMEMBERED, GREETINGS_REMEMBERED)
        self._greeted = Signal()
        self._visit_s, self._leisure, self._is_closing = 0.0, 1.0, False
        self._offline_s = 0.0  # in all
        self._due_at = 0.0  # the end of the current visit, if it takes the usual time
        self.gauge = Gauge()
        self.apart = set[int]()  # members that are down for this site, and have answered another
        self._asking = Counter[int]()
        self._gone_at: dict[int, float] = {}
        self.back_at = self._timed_at = -math.inf  # when the site's own last outage ended, and its last timed greeting

    def begin(self, course: Course) -> None:
        """A visit. When time is short, a pass is worth more than its last few members."""
        self._visit_s, self._leisure = course.visit_s, HURRIED_SHARE if course.trouble == LATE else 1.0
        self._is_closing, self._due_at = bool(course.closings), now() + course.visit_s + self.prompt_s

    @property
    def purpose(self) -> Purpose:
        """A site that has spent aligning's bytes can still say so, and pass the baton on."""
        return Purpose.PASSES if self._context.account.ledger.align_room > CALL_BYTES else Purpose.UPKEEP

    @property
    def dialling_s(self) -> float:
        return (HANDSHAKE_ROUND_TRIPS + 1.5) * self._link.round_trip_s

    @property
    def prompt_s(self) -> float:
        """Enough for a peer that is there to be dialled, and to answer."""
        usual_s = sorted(self._greetings_s)[-GREETINGS_REMEMBERED // 4]
        return max(self.dialling_s, self._link.patience_s / 3, PROMPT_GREETINGS * usual_s)

    @property
    def grace_s(self) -> float:
        """The least wait for stragglers."""
        return self._leisure * self.prompt_s

    async def fetch(
        self, peer: int, request: Fetch | Offer | Copy, size_bytes: float = 0,
        *, away_s: float = 0, is_due: asyncio.Event | None = None, begun: dict[int, bytes] | None = None,
    ) -> Payloads | None:  # fmt: skip
        """None if the peer will have none, has been gone for `away_s`, or is stuck with bulk.

        No run waits for a site that only relays, so that one is given up once a visit should have ended.

        The site waits out its own outages, and greets the peer only once the answer `is_due`. What has arrived of an
        answer that was cut off is left in `begun`. No peer sends that again, if its own answer starts the same way.
        """
        away_s = max(0.0, away_s - self.prompt_s)
        is_spare = self._peers.directory[peer].role == "relays"
        if (self._is_gone(peer) and now() >= self._gone_at[peer] + away_s) or (is_spare and now() >= self._due_at):
            return None
        self._asking[peer] += 1
        asking = asyncio.create_task(self._ask(peer, request, int(size_bytes), {} if begun is None else begun))
        try:
            limits = [self._until_stuck()] if size_bytes else []
            if is_spare:
                limits.append(asyncio.sleep(self._due_at - now()))
            if peer != self._context.me and away_s < math.inf:
                limits.append(self._until_given_up(peer, away_s, is_due))
            await race(asyncio.wait([asking]), *limits)
        finally:
            self._asking[peer] -= 1
            asking.cancel()
        await asyncio.wait([asking])  # which keeps what has arrived
        return None if asking.cancelled() else asking.result()

    def awaited(self) -> list[int]:
        return sorted(+self._asking)

    def is_there(self, peer: int) -> bool:
        """By the site's last call to it."""
        return self._gone_at.get(peer, -math.inf) <= self._peers.heard_at(peer, -math.inf)

    def has_missed_any(self, since: float) -> bool:
        """Whether the site has since found a peer gone, or has been offline itself."""
        return max([self.back_at, *self._gone_at.values()]) >= since

    async def until_any_is_back(self, peers: Collection[int], timeout_s: float) -> None:
        until_s = now() + timeout_s
        while now() < until_s and not any(map(self.is_there, peers)):
            for peer in peers:
                self._greet(peer)
            await change(self._greeted, deadline=min(until_s, now() + self.prompt_s))
            await asyncio.sleep(0 if any(map(self.is_there, peers)) else self._link.round_trip_s)

    async def reaches_quorum(self) -> bool:
        """Members that were down are given a moment to show that they are back."""
        context = self._context
        for site in () if context.reaches_quorum() else filterfalse(self._peers.is_up, context.members):
            self._greet(site)
        return await until(context.reaches_quorum, self._peers.changed, timeout_s=self.dialling_s)

    async def fetch_patiently(self, peer: int, request: Fetch, away_s: float) -> Payloads | None:
        """From a peer whose work is costly to redo, so it may be away for that long."""
        began = now()
        while (found := await self.fetch(peer, request)) is None and self._is_gone(peer):
            if now() > max(began, self.back_at, self._peers.heard_at(peer, began)) + away_s:
                break
            await asyncio.sleep(self.prompt_s)
        return found

    async def most(
        self,
        tasks: Mapping[asyncio.Task[Any], float],
        share: float,
        *,
        may_hurry: bool = True,
        grace: float = GRACE_SHARE,
    ) -> None:
        """Like `until_done`, but it then waits for the others: for the share `grace` of the time so far."""
        began = now()
        if pending := await until_done(tasks, share):
            took_s = now() - max(began, self.back_at)
            leisure = self._leisure if may_hurry else 1.0
            await asyncio.wait(pending, timeout=leisure * max(self.prompt_s, grace * took_s))

    async def _ask(
        self, peer: int, request: Fetch | Offer | Copy, size_bytes: int, begun: dict[int, bytes]
    ) -> Payloads | None:
        began, failures = now(), 0
        while failures < MOST_FAILURES:
            hold_s, asked_at, arrived = (
                max(HOLD_PATIENCES * self._context.patience_s, now() - began),
                now(),
                bytearray(),
            )
            if isinstance(request, Fetch):
                request = replace(request, begun={place: resume.describe(each) for place, each in begun.items()})
            answer = None
            try:
                with suppress(Unreachable):
                    answer = await self._peers.ask(
                        peer, replace(request, hold_s=hold_s), Fetched, self.purpose,
                        hold_s=hold_s, expect_bytes=size_bytes, arrived=arrived,
                    )  # fmt: skip
            finally:
                if answer is None:
                    begun |= resume.complete(resume.read_cut(bytes(arrived)), begun)
                self._count(peer, (answer.pieces or {}).values() if answer else [bytes(arrived)])
            if answer is None:
                failures += not arrived and await self._online_since(now()) < asked_at
            elif not answer.is_coming:
                if answer.pieces and isinstance(request, Fetch) and request.wanted is Wanted.UPDATES:
                    took_s = max(now() - asked_at - answer.held_s - self._link.round_trip_s, 0.001)
                    self.gauge.note(sum(map(len, answer.pieces.values())), now() - took_s, now())
                return replace(answer, pieces=answer.pieces and resume.complete(answer.pieces, begun)).payloads
        self._gone_at[peer] = now()
        return None

    def _count(self, peer: int, payloads: Iterable[bytes]) -> None:
        """For a bill of both directions. What the result's writer fetches, it makes up for by sending the result."""
        if peer != self._context.me and not self._is_closing:
            size_bytes = billed_bytes(self._context.plan, sum(map(len, payloads)))
            self._context.account.receive(round(size_bytes), Purpose.PASSES)

    def _is_gone(self, peer: int) -> bool:
        lately = now() - GONE_PATIENCES * self._link.patience_s
        return self._gone_at.get(peer, -math.inf) > max(lately, self._peers.heard_at(peer, lately))

    async def _until_stuck(self) -> None:
        """The site's own outages do not count."""
        due_at = now() - self._offline_s + STUCK_VISITS * self._visit_s + LEAST_STUCK_S
        while (left_s := due_at + self._offline_s - now()) > 0.001:
            await asyncio.sleep(left_s)
            await self._online_since(now())

    async def _until_given_up(self, peer: int, away_s: float, is_due: asyncio.Event | None) -> None:
        if is_due:
            await is_due.wait()
        while True:
            await self._until_gone(peer)
            gone_at = self._gone_at[peer]
            if away_s:
                await asyncio.sleep(gone_at + away_s - now())
            if self._peers.heard_at(peer, gone_at) <= gone_at:
                return

    async def _until_gone(self, peer: int) -> None:
        """The longer the wait, the rarer the greetings."""
        began = looked_at = now()
        while not self._is_gone(peer):
            quiet_since = max(looked_at, self._peers.quiet_since(peer, began))
            if (left_s := quiet_since + max(self.prompt_s, (quiet_since - began) / 8) - now()) > 0.001:
                await asyncio.sleep(left_s)
                continue
            asked_at, greeting = self._greet(peer)
            asked_at = max(asked_at, looked_at)
            await asyncio.wait([greeting], timeout=max(0, asked_at + self.prompt_s - now()))
            if self._peers.quiet_since(peer, began) < asked_at:
                back_at = await self._online_since(now() - self.prompt_s / 2)
                if back_at < asked_at - self.prompt_s and self._peers.quiet_since(peer, began) < asked_at:
                    self._gone_at[peer] = now()
            looked_at = now()

    def _greet(self, peer: int) -> tuple[float, asyncio.Task[None]]:
        """Unless a greeting is under way. Returns when it was sent."""

        async def greet() -> None:
            began = now()
            is_there = await self._peers.try_ask(peer, Hello(self._peers.standing), Standing, self.purpose) is not None
            if is_there and began > self._timed_at:  # so that an outage, which delays many answers, counts once
                self._greetings_s.append(now() - began)
                self._timed_at = now()
            self._greeted.fire()

        sent_at, greeting = self._greeting.get(peer, (0.0, None))
        if greeting is None or greeting.done() or sent_at < self.back_at:
            self._greeting[peer] = now(), self._tasks.spawn(greet())
        return self._greeting[peer]

    async def _online_since(self, moment: float) -> float:
        """Waits until a peer has been heard after that moment, and returns when the site's last outage ended."""
        if self._checking is None or self._checking.done():
            if self._has_heard_since(moment):
                return self.back_at
            self._checking = self._tasks.spawn(self._check())
        return await asyncio.shield(self._checking)

    def _has_heard_since(self, moment: float) -> bool:
        return any(self._peers.heard_at(site, moment) > moment for site in (*self._context.members, *+self._asking))

    async def _check(self) -> float:
        context, peers, began = self._context, self._peers, now()
        fellows = [site for site in context.members if site != context.me]
        waits = Backoff(self.prompt_s, context.random, growth=1.25, stalled_s=16 * self.prompt_s)
        is_heard = partial(self._has_heard_since, began)
        witnesses = sorted(fellows, key=lambda site: -peers.heard_at(site, -math.inf))[:WITNESSES]
        while not is_heard():
            for site in witnesses:
                self._greet(site)
            await until(is_heard, self._greeted, peers.changed, timeout_s=waits.delay_s())
            witnesses = context.random.sample(fellows, len(witnesses))
        if now() - began > self.prompt_s:
            self.back_at, self._offline_s = now(), self._offline_s + now() - began
        return self.back_at


async def until_done(tasks: Mapping[asyncio.Task[Any], float], share: float) -> set[asyncio.Task[Any]]:
    """Waits for this share of the tasks, by their weights. Returns the others that have any."""
    pending = {task for task, weight in tasks.items() if weight and not task.done()}
    while pending and math.fsum(tasks[task] for task in pending) > (1 - share) * sum(tasks.values()):
        _, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
    return pending


async def held(task: asyncio.Future[Payloads | None], hold_s: float) -> Fetched:
    """The answer to a peer that wants what the task makes."""
    await asyncio.wait([task], timeout=hold_s)
    return Fetched.of(None if task.cancelled() else task.result()) if task.done() else Fetched(is_coming=True)
