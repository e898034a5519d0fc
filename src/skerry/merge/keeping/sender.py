"""Applies `send_policy` to this site: each answer's claim, the site's debts, and what has been sent."""

import math
from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from skerry.budget.meter import Purpose
from skerry.cell.context import Context
from skerry.cell.voter import Voter
from skerry.fleet.cells import KEEPERS
from skerry.formats.plan import Plan
from skerry.merge.keeping.copy import Copy
from skerry.merge.keeping.send_policy import Claim, Debts, held_back_bytes
from skerry.net.packets import Packets
from skerry.waiting import now

CALLS_SHARE = 0.045  # of the payload: requests, grants, tranches and TLS
LATE_DOWNLOADS = 1.5  # that a cell keeps bytes for: for each member that has not finished, and for one more
EXPECTED_RESTARTS = 2  # still to come, in a cell of which many members are absent or have just restarted


def billed_bytes(plan: Plan, payload_bytes: float) -> float:
    return payload_bytes * (1 + CALLS_SHARE + Packets(plan.link.packet_overhead_bytes).two_way_share)


class Sender:
    def __init__(self, context: Context, voter: Voter, copies: Mapping[str, Copy]) -> None:
        self._context, self._voter, self._copies = context, voter, copies
        plan = context.plan
        self._rate_bytes_s = plan.site(context.me).up_bytes_s
        self._copy_bytes = billed_bytes(plan, plan.merge.contribution_bytes)
        self._sum_bytes = billed_bytes(plan, plan.merge.total_bytes)
        self._restart_bytes = plan.budget.margin_bytes + plan.budget.tranche_bytes
        self._sent_by = 0.0  # when the answers given so far should have left, and so have been charged
        self._latecomer = context.me, -math.inf  # the last that it served alone, and when
        self._unclaimed_since: float | None = None  # bytes are being held back, and nobody has come for them
        self._first_asked_at: dict[tuple[int, int, int], float] = {}  # by keeper, contributor and piece, once sealed

    def take(self, peer: int, series: str, answer: Mapping[int, bytes], purpose: Purpose) -> bool:
        """Whether to send these pieces, or the rests of them. If so, they count as sent."""
        context, account, copy = self._context, self._context.account, self._copies.get(series)
        pieces = [max(key, ~key) for key in answer]
        cost = billed_bytes(context.plan, sum(map(len, answer.values())))
        if account.would_stall(int(cost), context.patience_s):
            return False  # or the answer would look like a broken link
        queued_bytes = max(0, self._sent_by - now()) * self._rate_bytes_s
        if copy and copy.is_decided():
            self._infer_losses(peer, copy)
        if not account.affords(int(cost + queued_bytes), purpose, bulk=True):
            return False
        self.review()
        needed_bytes = cost + queued_bytes + self._held_back_bytes(peer, copy, pieces, purpose)
        if account.affords(int(needed_bytes), purpose, bulk=True):
            self._unclaimed_since = None
        elif purpose is Purpose.STORE or not self._has_held_back_in_vain():
            return False
        self._sent_by = now() + (queued_bytes + cost) / self._rate_bytes_s
        if copy:
            copy.sent.append((peer, purpose, pieces))
        return True

    def review(self) -> None:
        """A site that cannot pay for both its own copies and its share says so, and its peers take over the share."""
        context, peers = self._context, self._context.peers
        if not (peers.standing.short or self._voter.decided(context.me) or context.has_ample_bytes()):
            debts = self._debts()
            if context.account.ledger.bulk_room < debts.total - debts.rescues:
                context.emit("short")
                standing = replace(peers.standing, short=True)
                if not context.health.has_many_absent():  # or its peers are no better off, and moving work wastes bytes
                    standing = replace(standing, slow=True, late=False)
                peers.share_standing(standing, Purpose.STORE)

    def holding_back_s(self) -> float:
        """In how long it will spend its bytes on the spread, unless somebody wants its last copies."""
        since, deadline_s = self._unclaimed_since, self._context.plan.merge.store_deadline_s
        return 0.0 if since is None else max(0.0, since + deadline_s - now())

    def affords(self, claim: Claim, payload_bytes: float) -> bool:
        """Whether the policy would now let the site send this much."""
        needed_bytes = billed_bytes(self._context.plan, payload_bytes) + self._by_policy(claim, self._debts())
        return needed_bytes <= self._context.account.ledger.bulk_room

    def is_cell_short(self) -> bool:
        """Whether most of the members that are up have said that they are short."""
        peers = self._context.peers
        members = list(filter(peers.is_up, self._context.members))
        return 2 * sum(member in peers.short for member in members) > len(members)

    def has_the_turn(self, peer: int) -> bool:
        """The only site with the result may have bytes for one download. Shared out, they would finish nobody's."""
        context, peers = self._context, self._context.peers
        own = peers.standing
        has_restarted = own.averaged and own.slow
        is_past_the_spread = has_restarted or (own.sealed and context.plan.align)
        rivals = peers.sealed if own.sealed else peers.averaged
        if not is_past_the_spread or any(map(peers.is_up, rivals)):
            return True
        first, served_at = self._latecomer
        is_short = context.account.ledger.bulk_room < 2 * (context.account.ledger.seal_bytes or self._sum_bytes)
        if is_short and first != peer and peers.is_up(first) and now() < served_at + context.stalled_s:
            return False
        self._latecomer = peer, now()
        return True

    def _held_back_bytes(self, peer: int, copy: Copy | None, pieces: list[int], purpose: Purpose) -> float:
        context = self._context
        if context.peers.standing.averaged:  # a peer that lacks the result, or will lose it, has the better claim
            averaged = sum(member in context.peers.averaged for member in context.members) + 1
            downloads = LATE_DOWNLOADS * (len(context.members) - averaged + 1) / averaged
            is_shared = context.peers.standing.sealed and any(map(context.peers.is_up, context.peers.sealed))
            if is_shared and copy and self._has_no_other_source(peer, copy, pieces):
                return 0
            seal_bytes = 0 if is_shared else context.account.ledger.seal_bytes
            sum_bytes = self._sum_bytes + context.account.ledger.excess_bytes
            return max(min(downloads, LATE_DOWNLOADS) * sum_bytes, seal_bytes) if purpose is Purpose.STORE else 0
        if context.has_ample_bytes():
            return 0
        claim = self._claim(peer, copy, pieces, purpose)
        debts = self._debts(rescues_up_to=copy if claim is Claim.RESCUE else None)
        expects_orphans = purpose is Purpose.SPREAD and (debts.last_copies or debts.rescues)
        return self._by_policy(claim, debts) + (self._sum_bytes if expects_orphans else 0)

    def _has_no_other_source(self, keeper: int, copy: Copy, pieces: list[int]) -> bool:
        """A keeper that is refused tries all other holders, so it comes back much later only for what they lack."""
        asked_at = min(self._first_asked_at.setdefault((keeper, copy.record.site, piece), now()) for piece in pieces)
        return now() > asked_at + self._context.stalled_s

    def _by_policy(self, claim: Claim, debts: Debts) -> float:
        contribution_bytes = self._context.plan.merge.contribution_bytes
        return held_back_bytes(claim, debts, contribution_bytes, cell_is_short=self.is_cell_short())

    def _claim(self, peer: int, copy: Copy | None, pieces: list[int], purpose: Purpose) -> Claim:
        if not copy:
            return Claim.LAST_COPY if purpose is Purpose.SUM else Claim.SHARE
        is_last = copy.is_orphan() and not copy.only_here().isdisjoint(pieces)
        if purpose is not Purpose.STORE:
            return Claim.LAST_COPY if is_last and copy.is_decided() else Claim.SHARE
        if copy.is_decided():
            return Claim.RESTORE
        if copy.record.site == self._context.me:
            return Claim.OWN if peer in copy.best_keepers() and not copy.dealing else Claim.RELAY
        peers, site = self._context.peers, copy.record.site
        if peers.is_up(site) and site not in peers.short:
            return Claim.RELAY
        return Claim.RESCUE if is_last else Claim.STAND_IN

    def _debts(self, rescues_up_to: Copy | None = None) -> Debts:
        """Rescues are made one after the other, so one need not leave room for those after it."""
        context = self._context
        orphans = list(filter(Copy.is_orphan, self._copies.values()))
        rescues = [copy for copy in orphans if not copy.is_decided() and copy.record.site != context.me]
        summing_bytes = max(0, self._copy_bytes - context.account.ledger.by_purpose()[Purpose.SUM])
        return Debts(
            last_copies=self._only_here_bytes(filter(Copy.is_decided, orphans)),
            own=0 if self._voter.decided(context.me) else self._own_copies_left() * self._copy_bytes,
            rescues=self._only_here_bytes(rescues[: rescues.index(rescues_up_to) + 1] if rescues_up_to else rescues),
            share=summing_bytes + self._sum_bytes,
            restarts=EXPECTED_RESTARTS * self._restart_bytes if context.health.has_many_absent() else 0,
        )

    def _own_copies_left(self) -> float:
        """How many whole copies the site must still send, if its keepers pass nothing on to each other."""
        own = [copy for copy in self._copies.values() if copy.record.site == self._context.me]
        if any(copy.dealing for copy in own):
            return 0
        held = max((sum(copy.progress.get(keeper, 0) for keeper in copy.best_keepers()) for copy in own), default=0)
        return KEEPERS - 1 - held / self._context.plan.merge.pieces

    def _only_here_bytes(self, orphans: Iterable[Copy]) -> float:
        return sum(len(copy.only_here()) for copy in orphans) / self._context.plan.merge.pieces * self._copy_bytes

    def _infer_losses(self, peer: int, asked_for: Copy) -> None:
        """A lost disk is silent. A site that asks for its own contribution has probably lost its copies too."""
        if peer == asked_for.record.site:
            for copy in self._copies.values():
                copy.note_loss(peer)
        elif peer in asked_for.other_holders():
            asked_for.note_loss(peer)

    def _has_held_back_in_vain(self) -> bool:
        """The pieces that the site saves its bytes for may have been added already, from another holder."""
        self._unclaimed_since = self._unclaimed_since or now()
        return now() - self._unclaimed_since > self._context.plan.merge.store_deadline_s
