"""What a site's last bytes are kept for. The budget is a hard cap, so a holder must sometimes turn a peer down.

An *orphan* is a copy whose other holders are out of reach or have lost it. From the most pressing: pieces of a decided
orphan that have yet to leave; those of an undecided one; the site's share of the sum and the spread; placing other
undecided contributions; and last, one more copy of a decided one. An answer is sent only if it leaves room for all
that comes before it.

The last holder of several contributions may be unable to afford sending them all. It then *collects*: it pulls the
cell's other contributions and makes the cell's sums itself, so that it sends one sum in place of each of its orphans.
"""

from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from skerry.budget.meter import Purpose
from skerry.cell.context import Context
from skerry.formats.plan import Plan
from skerry.merge.keeping.copy import Copy
from skerry.merge.pieces import routes
from skerry.net.health import CellState
from skerry.net.packets import Packets
from skerry.waiting import now

CALLS_SHARE = 0.045  # of the payload: requests, grants, tranches and TLS
SHORT_SHARE = 0.4  # of the merge's bytes; about what is left of them after a merge without faults
# What is left for whatever goes wrong next, in contributions:
ORPHAN_RESERVE = 0.5  # once the orphans have been sent
RESTORING_RESERVE = 1.25  # once one more copy has been made


def billed_bytes(plan: Plan, payload_bytes: float) -> float:
    return payload_bytes * (1 + CALLS_SHARE + Packets(plan.link.packet_overhead_bytes).two_way_share)


def defers_repairs(context: Context) -> bool:
    """Bytes are short and many members are down. Most will be back, so their work is not redone at once."""
    is_short = context.account.ledger.bulk_room < SHORT_SHARE * context.plan.budget.merge_bytes
    state = context.cell_state()
    return state is CellState.FLAPPING or (is_short and state is CellState.DEGRADED)


def spare_bytes(context: Context, copies: Iterable[Copy]) -> float:
    """What a site has beyond its own part in finishing the merge: its contribution once, the sum once, and orphans."""
    merge, ledger = context.plan.merge, context.account.ledger
    summing_bytes = max(0, billed_bytes(context.plan, merge.contribution_bytes) - ledger.by_purpose()[Purpose.SUM])
    owed_bytes = summing_bytes + billed_bytes(context.plan, merge.total_bytes)
    return ledger.bulk_room - owed_bytes - _only_here_bytes(context, filter(Copy.is_orphan, copies))


def _only_here_bytes(context: Context, orphans: Iterable[Copy]) -> float:
    merge = context.plan.merge
    pieces = sum(len(copy.only_here()) for copy in orphans)
    return billed_bytes(context.plan, pieces / merge.pieces * merge.contribution_bytes)


class SendPolicy:
    def __init__(self, context: Context, copies: Mapping[str, Copy]) -> None:
        self._context, self._copies = context, copies
        self._rate_bytes_s = context.plan.sites[context.me].up_bytes_s
        self._reserve_bytes = ORPHAN_RESERVE * context.plan.merge.contribution_bytes
        self._sum_bytes = billed_bytes(context.plan, context.plan.merge.total_bytes)
        self._sent_by = 0.0  # when the answers given so far should have left, and so have been charged
        self._unclaimed_since: float | None = None  # bytes are being held back, and nobody has come for them

    def take(self, peer: int, series: str, answer: Mapping[int, bytes], purpose: Purpose) -> bool:
        """Whether to send these pieces, or the rests of them. If so, they count as sent."""
        account, copy = self._context.account, self._copies.get(series)
        pieces = [max(key, ~key) for key in answer]
        cost = billed_bytes(self._context.plan, sum(map(len, answer.values())))
        if account.would_stall(int(cost), self._context.patience_s):
            return False  # or the answer would look like a broken link
        queued_bytes = max(0, self._sent_by - now()) * self._rate_bytes_s
        if copy and copy.is_decided():
            self._infer_losses(peer, copy)
            self._consider_collecting(copy, account.ledger.bulk_room - queued_bytes)
        if not account.affords(int(cost + queued_bytes), purpose, bulk=True):
            return False
        if account.affords(int(cost + queued_bytes + self._held_back_bytes(copy, pieces, purpose)), purpose, bulk=True):
            self._unclaimed_since = None
        elif purpose is Purpose.STORE or not self._has_held_back_in_vain():
            return False
        self._sent_by = now() + (queued_bytes + cost) / self._rate_bytes_s
        if copy:
            copy.sent.append((peer, purpose, pieces))
        return True

    def _infer_losses(self, peer: int, asked_for: Copy) -> None:
        """A lost disk is silent. A site that asks for its own contribution has probably lost its copies too."""
        if peer == asked_for.record.site:
            for copy in self._copies.values():
                copy.note_loss(peer)
        elif peer in asked_for.other_holders():
            asked_for.note_loss(peer)

    def _consider_collecting(self, asked_for: Copy, room_bytes: float) -> None:
        """Not while failures look brief. A site that is cut off sees orphans everywhere."""
        context = self._context
        if not (
            asked_for.is_orphan()
            and context.reaches_quorum()
            and (asked_for.lost_by or context.cell_state() is not CellState.FLAPPING)
        ):
            return
        if routes.collectors(context, context.topology.cell_of(context.me)):
            return
        orphans = [copy for copy in self._copies.values() if copy.is_decided() and copy.is_orphan()]
        sending_bytes = _only_here_bytes(context, orphans)
        pulled_bytes = (len(context.members) - len(orphans)) * context.plan.merge.contribution_bytes
        share = len(set().union(*map(Copy.only_here, orphans))) / context.plan.merge.pieces
        acks_bytes = pulled_bytes * Packets(context.plan.link.packet_overhead_bytes).two_way_share
        collecting_bytes = share * (self._sum_bytes + acks_bytes)
        reserve_bytes = self._reserve_bytes if asked_for.lost_by else 0  # those that are only down may be back
        if collecting_bytes < room_bytes < sending_bytes + reserve_bytes and collecting_bytes < sending_bytes:
            context.emit("collecting")
            context.peers.share_standing(replace(context.peers.standing, collecting=True), Purpose.SUM)

    def _has_held_back_in_vain(self) -> bool:
        """The pieces that we save our bytes for may have been added already, from another holder."""
        self._unclaimed_since = self._unclaimed_since or now()
        return now() - self._unclaimed_since > self._context.plan.merge.store_deadline_s

    def _held_back_bytes(self, copy: Copy | None, pieces: Iterable[int], purpose: Purpose) -> float:
        context, merge = self._context, self._context.plan.merge
        is_cell_sum = purpose is Purpose.SUM and not copy  # to refuse one is to have it made again
        if is_cell_sum or context.peers.standing.finished:
            return 0
        if context.peers.standing.collecting:
            return context.account.ledger.bulk_room
        orphans = sorted(filter(Copy.is_orphan, self._copies.values()), key=self._rank)
        if copy in orphans:
            is_new = not copy.only_here().isdisjoint(pieces)
            if copy.is_decided() and purpose is Purpose.SUM:
                return 0 if is_new else _only_here_bytes(context, filter(Copy.is_decided, orphans))
            if not copy.is_decided() and purpose is Purpose.STORE and is_new:  # all of it, or none
                return _only_here_bytes(context, orphans[: orphans.index(copy) + 1]) + self._reserve_bytes
        if copy and purpose is Purpose.STORE:
            owed_bytes = context.account.ledger.bulk_room - spare_bytes(context, orphans)
            return owed_bytes + copy.is_decided() * RESTORING_RESERVE * merge.contribution_bytes
        collecting_bytes = self._sum_bytes if purpose is Purpose.SPREAD else 0  # more may turn out to be orphans
        return _only_here_bytes(context, orphans) + self._reserve_bytes + collecting_bytes if orphans else 0

    def _rank(self, copy: Copy) -> tuple[bool, bool]:
        return not copy.is_decided(), copy.record.site != self._context.me
