"""How long to wait for a peer, and when to dial it again. No I/O.

The plan's patience suits the planned link and an idle processor. On slower machines it would make healthy peers look
dead, and the work of replacing them would slow everybody further. So patience is the plan's or a multiple of the
delays that were lately measured, whichever is longer. A peer that is never heard from adds no measurement, so it is
given up as soon as ever: see journal/overload.md.
"""

import math
from collections import Counter
from collections.abc import Callable
from typing import NamedTuple

from skerry.formats.plan import Plan

LEAST_RETRY_BYTES = 30_000
HANDSHAKE_ROUND_TRIPS = 3
HANDSHAKE_BYTES, HANDSHAKE_PACKETS = 3000, 8
LEAST_HANDSHAKE_S, HANDSHAKE_PATIENCES = 60, 8
MARGIN = 3  # times a measured delay. A handler that waits for a share of its own patience must stay below one over this
HALF_LIFE = 8  # of a measured delay, in multiples of itself
RESETS_SHARE = 0.06  # of the merge's bytes
RESETS_GROWTH, LASTING = 4.0, 4  # a connection that lasts for so many pauses, or patiences, ends the pauses
SLOW_PEERS_SHARE = 0.25  # if more of the peers than this are slow, the others are taken to be as well


class _Delay(NamedTuple):
    took_s: float
    at_s: float

    def left_s(self, now_s: float) -> float:
        return self.took_s * math.pow(0.5, (now_s - self.at_s) / (HALF_LIFE * self.took_s))


class Patience:
    def __init__(self, planned_s: float, me: int, clock: Callable[[], float]) -> None:
        self.planned_s, self._me, self._clock = planned_s, me, clock
        self._longest: dict[int, _Delay] = {}  # of each site, if any was long enough to matter
        self._latest: dict[int, _Delay | None] = {}  # of each peer. After an outage, the next answers are prompt again
        self._common: _Delay | None = None

    def note(self, peer: int, took_s: float) -> None:
        """A peer's answer took this long."""
        self._latest[peer] = self._weigh(peer, took_s)
        if self._longest:
            now_s, few = self._clock(), max(1, int(SLOW_PEERS_SHARE * len(self._latest)))
            slow = sorted(filter(None, self._latest.values()), key=lambda delay: -delay.left_s(now_s))
            self._common = slow[few] if len(slow) > few else None

    def note_lag(self, late_s: float) -> None:
        """A timer of this site was so late."""
        self._weigh(self._me, late_s)

    @property
    def usual_s(self) -> float:
        """The patience with a peer that is no slower than the others."""
        return self.with_s(self._me)

    def with_s(self, peer: int) -> float:
        return self._as_of(self._clock(), peer) if self._longest else self.planned_s

    def extra_s(self, peer: int) -> float:
        return self.with_s(peer) - self.planned_s

    def _weigh(self, site: int, took_s: float) -> _Delay | None:
        """A delay may have been one pause or outage, so it counts for no more than the patience at its start."""
        if MARGIN * took_s <= self.planned_s:
            return None
        now_s = self._clock()
        delay = _Delay(min(took_s, self._as_of(now_s - took_s, site)), now_s)
        if site not in self._longest or delay.took_s > self._longest[site].left_s(now_s):
            self._longest[site] = delay
        return delay

    def _as_of(self, moment_s: float, peer: int) -> float:
        """An answer waits for the peer's processor and then for this site's."""
        delays = self._longest.get(peer), self._longest.get(self._me), self._common
        its_s, own_s, common_s = (each.left_s(moment_s) if each and each.at_s <= moment_s else 0 for each in delays)
        return max(self.planned_s, MARGIN * (own_s + max(its_s if peer != self._me else 0, common_s)))


def handshake_s(patience_s: float) -> float:
    """Giving up on a busy peer would only make both ends do the handshake again."""
    return max(LEAST_HANDSHAKE_S, HANDSHAKE_PATIENCES * patience_s)


def crossing_s(plan: Plan) -> float:
    """How long a site lets a peer's dial wait for its own to that peer, which may be stuck in a firewall."""
    return HANDSHAKE_ROUND_TRIPS * plan.link.round_trip_s + plan.link.patience_s / 8


def retry_bytes(plan: Plan) -> int:
    """About two handshakes with every neighbour."""
    return max(LEAST_RETRY_BYTES, plan.budget.margin_bytes)


class Resets:
    """Limits the bytes of handshakes whose connections broke at once. Past a share, each lengthens a pause."""

    def __init__(self, plan: Plan, is_short: Callable[[], bool]) -> None:
        """They count only while the site `is_short`: while it has no bytes for passes, but only those to finish."""
        self._is_short = is_short
        allowed_bytes = max(retry_bytes(plan), RESETS_SHARE * (plan.budget.merge_bytes + plan.budget.align_bytes))
        self._left = allowed_bytes / HANDSHAKE_BYTES
        self._patience_s = plan.link.patience_s
        self._made_s: dict[int, float] = {}  # each connection that is not known to be broken
        self._pause_s: dict[int, float] = {}
        self._next_s: dict[int, float] = {}

    def may_dial(self, peer: int, now_s: float) -> bool:
        """Whoever asks has lost the connection."""
        self._note_broken(peer, now_s)
        return not self.is_paused(peer, now_s)

    def is_paused(self, peer: int, now_s: float) -> bool:
        return now_s < self._next_s.get(peer, -math.inf)

    def note_connected(self, peer: int, now_s: float) -> None:
        self._note_broken(peer, now_s)
        self._made_s[peer] = now_s

    def _note_broken(self, peer: int, now_s: float) -> None:
        if peer not in self._made_s:
            return
        pause_s = self._pause_s.pop(peer, self._patience_s / RESETS_GROWTH)
        if now_s - self._made_s.pop(peer) < LASTING * max(self._patience_s, pause_s) and self._is_short():
            self._left -= 1
            if self._left < 0:
                self._pause_s[peer] = RESETS_GROWTH * pause_s
                self._next_s[peer] = now_s + self._pause_s[peer]


class Redials:
    """Limits the bytes of dials that were in vain.

    Up to the allowance, callers choose when to try again. Past it, each dial in vain doubles the pause before the next
    to that peer, which leaves some twenty dials for the longest outage. The peer may call at any time. A long time
    without a failure shortens the pauses again, or one long outage would make every later one as long.
    """

    def __init__(self, plan: Plan, is_short: Callable[[], bool] = lambda: False) -> None:
        self._left_bytes, self._patience_s = retry_bytes(plan), plan.link.patience_s
        self._overdrafts: Counter[int] = Counter()
        self._next_s: dict[int, float] = {}
        self._connected_s: dict[int, float] = {}  # since when no dial has failed
        self._resets = Resets(plan, is_short)

    def may_dial(self, peer: int, now_s: float) -> bool:
        return self._resets.may_dial(peer, now_s) and not self.is_paused(peer, now_s)

    def is_paused(self, peer: int, now_s: float) -> bool:
        return self._resets.is_paused(peer, now_s) or now_s < self._next_s.get(peer, -math.inf)

    def note_connected(self, peer: int, now_s: float, *, is_visitor: bool = False) -> None:
        if peer in self._next_s:  # what kept it away may have kept the others away
            self._next_s.clear()
        self._connected_s.setdefault(peer, now_s)
        if not is_visitor:
            self._resets.note_connected(peer, now_s)

    def note_in_vain(self, peer: int, cost_bytes: int, now_s: float) -> None:
        lasted_s = now_s - self._connected_s.pop(peer, now_s)
        self._overdrafts[peer] = max(0, self._overdrafts[peer] - 2 * int(math.log2(1 + lasted_s / self._patience_s)))
        self._left_bytes -= cost_bytes
        if self._left_bytes < 0:
            self._next_s[peer] = now_s + self._patience_s * 2 ** self._overdrafts[peer]
            self._overdrafts[peer] += 1
