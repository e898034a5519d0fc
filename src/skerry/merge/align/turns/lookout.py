"""Which members to pass over at once, while sites keep leaving.

A failed call takes a whole patience, and more after short outages, which look like slow answers. Where sites leave
more often than that, the next one is gone before the last has been found, and no round ends. So a site on the alert
passes over a peer whose answer is a few usual answers late, if it has meanwhile heard from somebody else. The call goes
on, and the peer counts again once it is heard.

A wrong guess costs that peer a round or two, and the fleet a few bytes. A calm fleet makes no such guesses.
See journal/churn.md.
"""

import asyncio
import math
from collections import deque
from collections.abc import Awaitable, Callable
from typing import TypeVar

from skerry.budget.meter import Purpose
from skerry.cell.context import Context
from skerry.formats.messages import Hello, Standing
from skerry.net.patience import HANDSHAKE_ROUND_TRIPS
from skerry.waiting import Signal, now

T = TypeVar("T")
DOUBT_ANSWERS, DOUBT_PATIENCES = 2.4, 1 / 8  # whichever is longer
ANSWERS_REMEMBERED = 15
STRANGER_PATIENCES = 8  # a peer that has been quiet for so long may have to be dialled first
MOST_WITNESSES = 3  # that are greeted at one time


class Lookout:
    def __init__(self, context: Context, purpose: Callable[[], Purpose]) -> None:
        self._context, self._peers, self._link, self._purpose = context, context.peers, context.plan.link, purpose
        self._answers_s = deque([self._link.round_trip_s] * ANSWERS_REMEMBERED, ANSWERS_REMEMBERED)
        self._owed_since: dict[int, float] = {}  # a greeting's answer
        self._witnesses: set[int] = set()
        self._heard_at = self._witness_at = -math.inf  # when anybody was last heard, and last greeted as a witness
        self._timed_at = -math.inf
        self.silent: set[int] = set()
        self.is_alert = False
        self.leader: int | None = None  # a peer that has been seen in a later round
        self.changed = Signal()

    @property
    def look_s(self) -> float:
        """The time from one look to the next. A peer that is silent for two is passed over."""
        answer_s = max(self._link.round_trip_s, sorted(self._answers_s)[ANSWERS_REMEMBERED // 4])
        return max(DOUBT_ANSWERS * answer_s, DOUBT_PATIENCES * self._link.patience_s) / 2

    def alert(self) -> None:
        if not self.is_alert:
            self.is_alert = True
            self.changed.fire()

    def heard_from(self, peer: int) -> None:
        self._heard_at = now()
        self.forget(peer)

    def forget(self, peer: int) -> None:
        self._owed_since.pop(peer, None)
        if peer in self.silent:
            self.silent.remove(peer)
            self.changed.fire()

    def check_on(self, peer: int, quiet_s: float = 0) -> None:
        """Call at each look, for a peer that is waited for. It is greeted after a look's silence, or `quiet_s`."""
        heard_at, look_s = self._peers.heard_at(peer, -math.inf), 0.99 * self.look_s
        if peer in self.silent or not self._peers.is_up(peer) or now() - heard_at < max(look_s, quiet_s):
            return
        if (since := self._owed_since.get(peer, -math.inf)) <= heard_at:
            self._ask(peer)
        elif self._heard_at > since + self._link.round_trip_s / 2 and now() >= since + 2 * look_s:
            self.silent.add(peer)
            self.changed.fire()
        elif self._heard_at < since + self._link.round_trip_s / 2 and now() >= max(since, self._witness_at) + look_s:
            self._ask_witness()

    async def answer_of(self, peer: int, call: Callable[[], Awaitable[T]]) -> T | None:
        """None if the peer is down or falls silent."""
        if peer in self.silent or not self._peers.is_up(peer):
            return None
        if not self.is_alert:
            return await call()
        asking = asyncio.ensure_future(call())
        try:
            while not (await asyncio.wait([asking], timeout=self.look_s))[0]:
                self.check_on(peer)
                if peer in self.silent:
                    return None
            return asking.result()
        finally:
            asking.cancel()

    def _ask_witness(self) -> None:
        """Its answer tells a peer's outage from this site's own."""
        context, peers = self._context, self._peers
        fellows = [site for site in context.members if site != context.me and site not in self._owed_since]
        if (fellows := list(filter(peers.is_up, fellows))) and len(self._witnesses) < MOST_WITNESSES:
            witness, self._witness_at = max(fellows, key=lambda site: peers.heard_at(site, -math.inf)), now()
            self._witnesses.add(witness)
            self._ask(witness)

    def _ask(self, peer: int) -> None:
        is_stranger = now() - self._peers.heard_at(peer, -math.inf) > STRANGER_PATIENCES * self._link.patience_s
        self._owed_since[peer] = now() + is_stranger * HANDSHAKE_ROUND_TRIPS * self._link.round_trip_s
        self._context.tasks.spawn(self._greet(peer, is_timed=not is_stranger))

    async def _greet(self, peer: int, *, is_timed: bool) -> None:
        began = now()
        if await self._peers.try_ask(peer, Hello(self._peers.standing), Standing, self._purpose()):
            if is_timed and began > self._timed_at:  # so that an outage, which delays many answers, counts once
                self._answers_s.append(now() - began)
                self._timed_at = now()
            self._heard_at = now()
        self._witnesses.discard(peer)
        self.forget(peer)  # it has answered, or is down by now
