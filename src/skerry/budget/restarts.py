"""A site that keeps restarting pays in time, and not in bytes. See journal/bug-restarts-run-dry.md.

Each start costs the site and its neighbours handshakes, and forfeits a tranche. After a few, the starts that open a
socket must be ever further apart. The others are silent, and cost nothing. One that outlives those before it by far
shows that the fault has gone, and waits no longer. The wall clock decides only how long a pause is.
"""

import asyncio
import math
from collections.abc import Callable
from contextlib import suppress

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from skerry.budget.ledger import Ledger
from skerry.formats.events import Emit
from skerry.formats.plan import Plan
from skerry.storage.disk import Disk

KEY = "restarts"
PAUSE = "a pause before it calls anyone, as it keeps restarting"
LEAST_FREE, FREE_SHARE = 6, 0.05  # starts, and the part of the budget that may pay for more
BRIEF_PATIENCES = 2  # a shorter life gets next to nothing done
OUTLIVING, GROWTH, MOST_GROWTHS = 3.0, 4.0, 16


class _Starts(Struct, frozen=True):
    count: float  # of the costly ones. A run's duration forgives as many as are free
    spoke_unix_s: float  # when the last one opened its sockets
    began_unix_s: float
    longest_s: float = 0.0  # from one start to the next, since then


class Restarts:
    def __init__(self, plan: Plan, index: int, control_db: Disk, wall_clock: Callable[[], float], emit: Emit) -> None:
        self._plan, self._control_db, self._wall_clock, self._emit = plan, control_db, wall_clock, emit
        start_bytes = (plan.budget.margin_bytes + plan.budget.tranche_bytes) / 2
        self._free = max(LEAST_FREE, FREE_SHARE * plan.site(index).budget_bytes / start_bytes)
        self.is_pausing = False

    async def pause(self, ledger: Ledger) -> None:
        """Comes before the site sends or reserves anything."""
        (stored,), began_s, patience_s = (
            await self._control_db.get([KEY]),
            self._wall_clock(),
            self._plan.link.patience_s,
        )
        if not stored:
            return await self._write(_Starts(0, began_s, began_s))
        last = msgspec.msgpack.decode(stored, type=_Starts)
        silent_s, longest_s = max(0.0, began_s - last.spoke_unix_s), max(last.longest_s, began_s - last.began_unix_s)
        count = max(0.0, last.count - self._free * longest_s / self._plan.duration_s)
        is_brief = longest_s < BRIEF_PATIENCES * patience_s
        is_costly = is_brief or ledger.is_short
        gap_s = math.inf if is_brief else BRIEF_PATIENCES * patience_s * GROWTH ** (1 + count - self._free)
        pause_s = min(gap_s - silent_s, max(patience_s, OUTLIVING * longest_s))
        if is_costly and count >= self._free and pause_s > 0:
            self.is_pausing = True
            self._emit("waiting", what=PAUSE, sites=())
            await self._write(replace(last, began_unix_s=began_s, longest_s=longest_s))
            await asyncio.sleep(pause_s)
            self.is_pausing = False
        await self._write(_Starts(min(count + is_costly, self._free + MOST_GROWTHS), self._wall_clock(), began_s))

    async def _write(self, starts: _Starts) -> None:
        with suppress(OSError):  # a site that cannot count its bytes is silent anyway
            await self._control_db.put({KEY: msgspec.msgpack.encode(starts)})
