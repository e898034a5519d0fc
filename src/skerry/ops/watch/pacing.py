"""When each site is asked next, so that its share of the observer's allowance lasts for the whole run. No I/O.

Sites are asked at different times. Each tells of the turn and its loss, so these are far fresher than any one site.
Times count from the run's start. They decide only when bytes are spent, and never how many.
"""

import math
from dataclasses import dataclass

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from skerry.daemon.inspection import STATUS, answer_inspection
from skerry.daemon.snapshot import Snapshot
from skerry.formats.evidence import evidence_bytes
from skerry.formats.plan import Plan
from skerry.net.sockets.pauses import VISIT_BYTES

FRAMING = 1.15, 600  # at most what packets add to an answer: a factor, and bytes
RESET_BYTES = 150  # what a machine sends when nothing listens on the port
TRAINING_SHARE, PLANNED_SHARE = 0.35, 0.9  # of the looks: those before the cutoff, and those before the deadline
_GOLDEN = (math.sqrt(5) - 1) / 2


class Account(Struct, frozen=True):
    """What is known of one site, and what that has cost it."""

    asked_s: float | None = None
    heard_s: float | None = None
    finished_s: float | None = None  # when it first said so
    snapshot: Snapshot | None = None
    failure: str | None = None  # of the last look
    looks: int = 0
    reported_bytes: int = 0  # by the site in its last answer. That counts `status` and other observers too
    counted_bytes: int = 0  # the same, with what the site has forgotten since
    unreported_bytes: int = 0  # the most that it can have sent us after that count
    answer_bytes: int = 0
    look_bytes: int = VISIT_BYTES  # what the last look cost

    @property
    def spent_bytes(self) -> int:
        return self.counted_bytes + self.unreported_bytes

    @property
    def dearest_bytes(self) -> int:
        """Of a look that needs a new connection."""
        return VISIT_BYTES + self.answer_bytes

    @property
    def has_finished(self) -> bool:
        return self.finished_s is not None

    def charged(self, now_s: float) -> "Account":
        """Comes before the look, which a crash may keep from being counted."""
        unreported_bytes = self.unreported_bytes + self.dearest_bytes
        return replace(self, asked_s=now_s, looks=self.looks + 1, unreported_bytes=unreported_bytes)

    def failed(self, reason: str, *, is_closed: bool) -> "Account":
        refund_bytes = (self.dearest_bytes - RESET_BYTES) * is_closed
        return replace(self, failure=reason, unreported_bytes=self.unreported_bytes - refund_bytes)

    def answered(self, snapshot: Snapshot, now_s: float) -> "Account":
        reported_bytes = snapshot.site.bytes_by_purpose.get("observer", 0)
        more_bytes = reported_bytes - self.reported_bytes
        if more_bytes <= 0:  # it has lost its count
            more_bytes = max(reported_bytes, self.unreported_bytes)
        elif self.snapshot and self.snapshot.pid != snapshot.pid:  # a killed node loses the last of its count
            more_bytes = max(more_bytes, self.unreported_bytes)
        answer_bytes = int(FRAMING[0] * len(answer_inspection(STATUS, lambda: snapshot) or b"")) + FRAMING[1]
        return replace(
            self,
            heard_s=now_s,
            finished_s=(self.finished_s or now_s) if snapshot.site.phase == "finished" else None,
            snapshot=snapshot,
            failure=None,
            reported_bytes=reported_bytes,
            counted_bytes=self.counted_bytes + more_bytes,
            unreported_bytes=answer_bytes,
            answer_bytes=answer_bytes,
            look_bytes=min(max(more_bytes, answer_bytes // 2), VISIT_BYTES + answer_bytes),
        )


def share_bytes(plan: Plan, site: int) -> int:
    """Up to half of the site's allowance. The rest is for `status`, and for the evidence that `fetch` collects."""
    allowed_bytes = plan.observer_bytes(site)
    return max(allowed_bytes // 4, min(allowed_bytes // 2, allowed_bytes - evidence_bytes(plan, site)))


@dataclass(frozen=True)
class Pace:
    plan: Plan  # as ordered, and with its times put off by pauses
    every_s: float  # the least time between two looks at a site that answers, until the run has ended
    ended_s: float | None = None  # when a site was first seen to have finished
    paused_s: float | None = None  # in all, if the site that answered last is paused

    def due_s(self, site: int, account: Account) -> float | None:
        """None if the site is not to be asked again."""
        if not (looks := self.looks_left(site, account)) or self.has_said_all(account):
            return None
        patience_s = self.plan.link.patience_s
        if (asked_s := account.asked_s) is None:
            return 0.0
        chance = (site + account.looks * math.sqrt(2)) * _GOLDEN % 1
        done = self._share_at(asked_s)
        due_s = self._time_of(done + (1 - done) * (0.25 + 1.5 * chance) / max(2, looks))
        due_s = max(due_s, asked_s + self.every_s * (1 + chance))
        if looks == 1:  # kept to see the end. A run may be late, so the sites use theirs one after another
            due_s = max(due_s, self._time_of(PLANNED_SHARE + (1 - PLANNED_SHARE) * site / len(self.plan.everyone)))
        elif account.failure and account.unreported_bytes < account.dearest_bytes:  # only closed ports, which are cheap
            due_s = min(due_s, asked_s + max(patience_s, (asked_s - (account.heard_s or 0)) / 2))
        if self.paused_s is not None:  # which may last for any time
            due_s = max(due_s, asked_s + self.paused_s * (1 + chance) / 2)
        if self.ended_s is not None:  # sites leave soon after the end
            due_s = min(due_s, max(self.ended_s, asked_s) + max(min(patience_s, self.every_s), asked_s - self.ended_s))
        return due_s

    def limit_bytes(self, site: int, account: Account) -> int:
        """What `fetch --current` has taken comes out of the rest of the allowance first."""
        own_bytes = share_bytes(self.plan, site)
        fetched_bytes = account.snapshot.site.current_bytes if account.snapshot else 0
        return own_bytes + min(fetched_bytes, (self.plan.observer_bytes(site) - own_bytes) * 3 // 4)

    def looks_left(self, site: int, account: Account) -> int:
        """Any look may need a new connection, and must leave room for a last one that does too."""
        room_bytes = self.limit_bytes(site, account) - account.spent_bytes - account.dearest_bytes
        return (room_bytes >= 0) + max(0, (room_bytes - account.dearest_bytes) // account.look_bytes + 1)

    def has_said_all(self, account: Account) -> bool:
        """A site's scores and its own model come a little after the final model."""
        if not (account.has_finished and (snapshot := account.snapshot)):
            return False
        is_scored = snapshot.site.withheld or snapshot.withheld or snapshot.score
        return bool(account.failure or (is_scored and (snapshot.site.site_model or not self.plan.training.personalise)))

    def _share_at(self, time_s: float) -> float:
        """Of a site's looks. It never reaches 1, since a merge can be overdue for any time."""
        cutoff_s, deadline_s = self.plan.cutoff_s, self.plan.duration_s
        if time_s <= deadline_s:
            return float(np.interp(time_s, (0, cutoff_s, deadline_s), (0, TRAINING_SHARE, PLANNED_SHARE)))
        return 1 - (1 - PLANNED_SHARE) * (deadline_s - cutoff_s) / (time_s - cutoff_s)

    def _time_of(self, share: float) -> float:
        cutoff_s, deadline_s = self.plan.cutoff_s, self.plan.duration_s
        if share <= PLANNED_SHARE:
            return float(np.interp(share, (0, TRAINING_SHARE, PLANNED_SHARE), (0, cutoff_s, deadline_s)))
        return cutoff_s + (1 - PLANNED_SHARE) * (deadline_s - cutoff_s) / (1 - share)
