"""What a site's last bytes are kept for. The budget is a hard cap, so a holder must sometimes turn a peer down.

From the most pressing: pieces of a decided contribution that are only here; those of an undecided one; the site's
share of the sum and the spread; placing other undecided contributions; and last, one more copy of a decided one. An
answer is sent only if it leaves room for all that comes before it.
"""

from collections.abc import Iterable, Mapping

from skerry.budget.meter import Purpose
from skerry.cell.context import Context
from skerry.fleet.cells import KEEPERS
from skerry.merge.copies import Copy
from skerry.waiting import now

FRAMING_SHARE = 0.1


class Thrift:
    def __init__(self, context: Context, copies: Mapping[str, Copy]) -> None:
        self._context, self._copies = context, copies
        self._rate_bytes_s = context.plan.sites[context.me].up_bytes_s
        self._sent_by = 0.0  # when the answers given so far should have left, and so have been charged

    def take(self, peer: int, series: str, pieces: Mapping[int, bytes], purpose: Purpose) -> bool:
        """Whether to send these pieces. If so, they count as sent."""
        account, copy = self._context.account, self._copies.get(series)
        cost = sum(map(len, pieces.values())) * (1 + FRAMING_SHARE)
        if account.would_stall(int(cost), self._context.patience_s):
            return False  # or the answer would look like a broken link
        queued_bytes = max(0, self._sent_by - now()) * self._rate_bytes_s
        held_back_bytes = self._held_back_bytes(copy, pieces, purpose)
        if not account.affords(int(cost + queued_bytes + held_back_bytes), purpose, bulk=True):
            return False
        self._sent_by = now() + (queued_bytes + cost) / self._rate_bytes_s
        if copy:
            copy.sent.append((peer, purpose, list(pieces)))
        return True

    def _held_back_bytes(self, copy: Copy | None, pieces: Iterable[int], purpose: Purpose) -> float:
        context, merge = self._context, self._context.plan.merge
        if context.peers.standing.finished:
            return 0
        orphans = sorted(filter(Copy.is_orphan, self._copies.values()), key=self._rank)
        repairs_bytes = merge.contribution_bytes / 2
        if copy in orphans:
            is_new = not copy.only_here().isdisjoint(pieces)
            if copy.is_decided() and purpose is Purpose.SUM:
                return 0 if is_new else self._only_here_bytes(filter(Copy.is_decided, orphans))
            if not copy.is_decided() and purpose is Purpose.STORE and is_new:  # all of it, or none
                return self._only_here_bytes(orphans[: orphans.index(copy) + 1]) + repairs_bytes
        if copy and purpose is Purpose.STORE:
            return self._only_here_bytes(orphans) + self._share_bytes() + copy.is_decided() * repairs_bytes
        return self._only_here_bytes(orphans) + repairs_bytes if orphans else 0

    def _rank(self, copy: Copy) -> tuple[bool, bool]:
        return not copy.is_decided(), copy.record.site != self._context.me

    def _only_here_bytes(self, orphans: Iterable[Copy]) -> float:
        merge = self._context.plan.merge
        pieces = sum(len(copy.only_here()) for copy in orphans)
        return pieces / merge.pieces * merge.contribution_bytes * (1 + FRAMING_SHARE)

    def _share_bytes(self) -> float:
        """What is left of our part in serving each copy here to the members that lack it, and in the spread."""
        context, merge = self._context, self._context.plan.merge
        held = 1 + len({copy.record.site for copy in self._copies.values() if copy.keeping})
        share = 1 / (KEEPERS + 1) - 1 / len(context.members)
        spent = context.account.ledger.by_purpose()
        planned_bytes = held * share * merge.contribution_bytes + merge.total_bytes
        return max(0, planned_bytes - spent[Purpose.SUM] - spent[Purpose.SPREAD])
