"""How much a site's `doctor` may send. It comes out of gossip, never out of the merge or the reserves.

A new or old disk does not know what the site has spent. So the members of its cell say so in their answers, and what
they said is kept for the next time. What is sent before any has answered stays within the plan's margin.
"""

import time
from contextlib import suppress

from skerry.daemon.doctor_usage import DoctorUsage
from skerry.fleet.bundle import Bundle
from skerry.ops.overview import own_snapshot
from skerry.storage.records import Record

LEAST_SHARE = 1 / 3  # of what a run asks for, which has room for retries


class DoctorLimit:
    def __init__(self, bundle: Bundle, usage: DoctorUsage) -> None:
        self._bundle, self._owed_bytes = bundle, usage.owed_bytes()
        self._record = Record(usage.folder / "heard.json", bundle.stamp)
        self._heard = {"spent_bytes": 0, "owed_bytes": 0}
        with suppress(OSError):
            self._heard = self._record.read() or self._heard

    def for_this_run(self, wanted_bytes: int) -> tuple[int, str | None]:
        """The bytes, or why there are none. The first few runs may use aligning's, in case the plan has no gossip."""
        bundle, snapshot = self._bundle, own_snapshot(self._bundle)
        held = bundle.plan.budget.scaled(budget_bytes := bundle.plan.site(bundle.index).budget_bytes)
        spent_bytes = max(self._heard["spent_bytes"], snapshot.site.bytes_spent if snapshot else 0) + self._owed_bytes
        held_bytes = held.untouched_bytes + held.last_reserve_bytes + held.merge_bytes * (not bundle.is_associate)
        room_bytes = max(budget_bytes, snapshot.site.budget_bytes if snapshot else 0) - held_bytes  # once extended
        spare_bytes = budget_bytes - held_bytes - held.seal_bytes - held.observer_bytes - held.align_bytes
        limit_bytes = min(wanted_bytes, max(spare_bytes, min(room_bytes, wanted_bytes)) - spent_bytes)
        if limit_bytes < LEAST_SHARE * wanted_bytes:
            return 0, "asking them again would use up bytes that the merge needs; see `skerry status`"
        is_blind = not bundle.is_occupied and time.time() > bundle.plan.start_unix_s
        if is_blind and self._owed_bytes - self._heard["owed_bytes"] > held.margin_bytes // 2:
            return 0, "asking them again might pass the budget; start the node, which learns what the site has spent"
        return limit_bytes, None

    def note(self, spent_bytes: list[int], sent_bytes: int) -> None:
        """Takes what each member that answered has recorded, and what this run has sent."""
        if spent_bytes:
            most_bytes = max(self._heard["spent_bytes"], *spent_bytes)
            with suppress(OSError):
                self._record.write({"spent_bytes": most_bytes, "owed_bytes": self._owed_bytes + sent_bytes})
