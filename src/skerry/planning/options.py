"""The plan that follows from one precision: the commit is set aside first, and gossip and aligning share the rest.

From the top of the budget down: the margin, the last reserve, the seal, the observer, the commit with its slack,
upkeep, aligning, gossip. Aligning follows the commit, so it is also planned on the slack that the commit should leave.
All sites follow one plan. Its commit suits the slowest link, and a poor or slow site takes a smaller part in the rest.
"""

import math
from dataclasses import dataclass, replace

import msgspec

from skerry.budget.meter import Purpose
from skerry.fleet.cells import Topology
from skerry.formats.gossip import GossipPlan
from skerry.formats.layout import Layout
from skerry.formats.learning import DEFAULT_LEARNING
from skerry.formats.plan import LEAST_OBSERVER_BYTES, AlignSchedule, BudgetPlan, LinkPlan, MergePlan, Plan, TrainingPlan
from skerry.planning.align import AlignCosts, schedule_align
from skerry.planning.buffers import held_in
from skerry.planning.core import with_core
from skerry.planning.costs import Costs
from skerry.planning.gossip import gossip_bytes, plan_gossip
from skerry.planning.request import LEAST_TRAINING_SHARE, PlanRequest
from skerry.planning.serving import members_part_bytes
from skerry.tensors.sizes import Sizes

PIECES_A_COLUMN, ENOUGH_PIECES = 8, 128
MOST_VALUES_A_PIECE = 65536
GOSSIP_OVER_MERGE = 0.85  # sites that die gossip but never merge, and passes may end early
MOST_WAITING_SHARE = 0.05  # of the duration: what may be set aside for a site that is slow to store
RESTARTS = 4  # of a site inside the commit, that its slack pays for
MOST_RESTARTS_SHARE = 0.06  # of the bytes that would otherwise go to learning
WIPES, FORGOTTEN_CHECKS = 64, 8  # empty disks at a site that is spent, and runs of `doctor` that were lost with one
MOST_WIPES_SHARE = 0.005  # of the budget; a smaller one leaves both to the margin
SNAPSHOT_BITS = 2  # a site's model loses 0.2 points at this precision, and 4 at 1 bit
SNAPSHOT_ALLOWANCE = 1.8  # times its payload: for headers, for `status`, and the quarter that is kept for the merge
LEAST_LEARNING_MODELS = 0.25  # for gossip and aligning: with less, a core learns little (journal/least-budget.md)
MERGE_SHARE = 0.25  # of the duration
SHORT_MERGE_S = 600.0  # a shorter merge leaves the wait for failed sites out of its share


@dataclass(frozen=True)
class Option:
    plan: Plan
    spare_bytes: int  # negative if the budget is too small
    least_duration_s: float
    learning_bytes: int  # what the commit and the reserves leave for gossip and aligning
    upkeep_bytes: int  # of one start, which even a site that sends little pays

    @property
    def fits(self) -> bool:
        return self.spare_bytes >= 0 and self.least_duration_s <= self.plan.duration_s


class Options:
    def __init__(self, request: PlanRequest, budget_bytes: int) -> None:
        self._request = request
        self._budget_bytes = budget_bytes
        self._costs = costs = Costs.of(
            request.sites, request.cells, request.round_trip_s, request.packet_overhead_bytes
        )
        fewest = min(PIECES_A_COLUMN * costs.columns, ENOUGH_PIECES)
        fewest = max(fewest, math.ceil(request.layout.size / MOST_VALUES_A_PIECE))
        self._pieces = Topology(request.cells).piece_count(1 if request.steps == 0 else fewest)
        self._batch_bytes = costs.batch_bytes
        self._align = AlignCosts.of(request.layout, request.sites, costs, request.correction_bits)
        # Two losses in a row silence a TCP connection for nine round trips.
        patience_s = 10 * costs.round_trip_s + 3 + 200_000 / costs.rate_bytes_s
        self._link = LinkPlan(request.round_trip_s, request.packet_overhead_bytes, patience_s, request.congestion)
        self._link = msgspec.structs.replace(self._link, offline=request.offline or msgspec.UNSET)
        self._grace_s = request.grace_s or max(2.5 * patience_s, 0.2 * request.layout.model_bytes / costs.rate_bytes_s)

    def at(self, bits: float | None) -> Option:
        """The commit's size depends on the core, and the core on what the commit leaves for gossip.

        A small core makes the commit cheap, but is no way to fit a budget that leaves next to nothing for learning.
        """
        option = self._with_core(bits, aligning=self._request.align)
        if self._request.align and not option.plan.align:
            option = self._with_core(bits, aligning=False)
        lacking_bytes = round(LEAST_LEARNING_MODELS * self._request.layout.model_bytes) - option.learning_bytes
        learns = not self._request.trained_core_values and bits != 0
        if learns and lacking_bytes > 0 and option.spare_bytes >= 0 and self._at(bits, 0, False).spare_bytes < 0:
            return replace(option, spare_bytes=-lacking_bytes)
        return option

    def _with_core(self, bits: float | None, *, aligning: bool) -> Option:
        """Twice round that circle, from the smallest core, gives one that is only a little smaller than it could be."""
        if not (core_values := self._request.trained_core_values):
            largest = self._at(bits, 1, aligning).plan.gossip.core_values or 0
            core_values = self._at(bits, largest, aligning).plan.gossip.core_values or 0
        option = self._at(bits, core_values, aligning)
        if not (option.plan.gossip.rounds or self._request.trained_core_values):
            return self._at(bits, 0, aligning)
        least_width = self._request.split.least_width or msgspec.UNSET
        gossip = msgspec.structs.replace(option.plan.gossip, core_values=core_values, least_width=least_width)
        return replace(option, plan=msgspec.structs.replace(option.plan, gossip=gossip))

    def _at(self, bits: float | None, core_values: int, aligning: bool) -> Option:
        request, costs = self._request, self._costs
        layout = with_core(request.layout, core_values or None, request.split.least_width)
        sizes = Sizes(layout, bits, self._pieces)
        budget = self._budget(sizes, aligning)
        window_s = costs.window_s(costs.floor_s(sizes, self._batch_bytes), self._pieces)
        merge, closing_s = self._closing(self._merge(bits, sizes), window_s)
        commit_s = request.duration_s - closing_s

        held_back_bytes = budget.untouched_bytes + budget.last_reserve_bytes + budget.merge_bytes
        held_back_bytes += budget.observer_bytes + budget.seal_bytes
        result_bytes = sizes.total_bytes(costs.sites) + self._align.final_bytes * aligning
        held_back_bytes += members_part_bytes(costs, result_bytes, math.ceil(len(request.associates) / costs.cells))
        upkeep_bytes = costs.upkeep_bytes(self._budget_bytes, budget.tranche_bytes)
        left_bytes = self._budget_bytes - held_back_bytes - upkeep_bytes
        budget, extra_bytes = self._with_extras(budget, layout, sizes, left_bytes - (request.gossip_bytes or 0))
        left_bytes -= extra_bytes
        commit_bytes = sum(costs.merge_bytes(sizes, self._batch_bytes, busiest=False).values())
        slack_bytes = budget.merge_bytes - sum(costs.merge_bytes(sizes, self._batch_bytes, busiest=True).values())
        align_s = self._align_s(closing_s, window_s) if aligning and left_bytes > 0 else 0.0
        lead_bytes = commit_bytes - upkeep_bytes
        gossip, align = self._share(left_bytes, slack_bytes, lead_bytes, budget.observer_bytes, commit_s, align_s)
        align_bytes = max(0, align.allowance_bytes - slack_bytes) if align else 0
        cutoff_s = commit_s - (align.duration_s if align else 0)
        if request.steps == 0:  # late sites get what time the passes cannot use, up to that of a run which trains
            cutoff_s = min(cutoff_s, LEAST_TRAINING_SHARE * request.duration_s)
        spare_bytes = left_bytes - align_bytes - (request.gossip_bytes or self._gossip_bytes(gossip))
        watching_bytes = budget.observer_bytes + max(0, min(spare_bytes // 4, self._budget_bytes // 20))
        budget = msgspec.structs.replace(budget, observer_bytes=watching_bytes, align_bytes=align_bytes)
        return Option(
            self._plan(cutoff_s, gossip, align, merge, budget),
            spare_bytes=spare_bytes,
            least_duration_s=closing_s / (1 - request.least_training_s / request.duration_s),
            learning_bytes=left_bytes,
            upkeep_bytes=costs.catch_up_bytes,
        )

    def _with_extras(self, budget: BudgetPlan, layout: Layout, sizes: Sizes, free_bytes: int) -> tuple[BudgetPlan, int]:
        """Set aside what a run can do without, as far as it has bytes free, and return how much that took.

        The cost of restarts does not shrink with the contribution, as that of repairs does, so they get more slack. A
        last holder gets one contribution that it may have wasted. The observer gets enough for a snapshot. What
        uneven weights add to the total would otherwise come out of the slack for repairs, which is always larger.
        """
        free_bytes = max(0, free_bytes)
        restart_bytes = self._costs.catch_up_bytes + budget.tranche_bytes // 2
        slack_bytes = min(RESTARTS * restart_bytes, round(MOST_RESTARTS_SHARE * free_bytes))
        slack_bytes += min(self._costs.bulk_bytes(sizes.contribution_bytes, self._batch_bytes), free_bytes // 3)
        slack_bytes += min(self._costs.bulk_bytes(sizes.uneven_bytes(), self._batch_bytes), free_bytes // 6)
        snapshot_bytes = round(SNAPSHOT_ALLOWANCE * Sizes(layout, SNAPSHOT_BITS, 1).contribution_bytes)
        lacking_bytes = min(snapshot_bytes, self._budget_bytes // 40) - budget.observer_bytes
        watching_bytes = max(0, min(lacking_bytes, free_bytes // 4))
        merge_bytes, observer_bytes = budget.merge_bytes + slack_bytes, budget.observer_bytes + watching_bytes
        budget = msgspec.structs.replace(budget, merge_bytes=merge_bytes, observer_bytes=observer_bytes)
        return budget, slack_bytes + watching_bytes

    def _closing(self, merge: MergePlan, window_s: float) -> tuple[MergePlan, float]:
        """How long before the run's deadline the commit begins, and the storing deadline that fits into that time.

        A long run can afford to wait out the whole storing deadline. A short one cannot, so it excludes sooner a site
        that has only itself to blame.
        """
        after_exclusion_s = window_s - merge.store_s / 2 + 2 * self._link.patience_s
        ample_s = min(merge.store_deadline_s + after_exclusion_s, MOST_WAITING_SHARE * self._request.duration_s)
        closing_s = max(2 * window_s + self._grace_s + self._link.patience_s, ample_s)
        return msgspec.structs.replace(merge, own_fault_deadline_s=closing_s - after_exclusion_s), closing_s

    def _align_s(self, closing_s: float, window_s: float) -> float:
        """The most time for aligning and the seal."""
        duration_s, asked_s = self._request.duration_s, self._request.align_s
        most_s = duration_s - self._request.least_training_s
        merge_s = most_s if self._request.turns == "whole" or self._request.steps == 0 else MERGE_SHARE * duration_s
        usual_s = max(merge_s - closing_s, min(merge_s, SHORT_MERGE_S) - window_s)
        return min(usual_s if asked_s is None else asked_s, most_s - closing_s)

    def _share(
        self, left_bytes: int, slack_bytes: int, lead_bytes: int, observer_bytes: int, commit_s: float, align_s: float
    ) -> tuple[GossipPlan, AlignSchedule | None]:
        """Divide what is left between gossip and aligning. What either has no use for goes to the other.

        `lead_bytes` is how far the commit alone outweighs upkeep. Gossip stays below that plus aligning, so the merge
        has most of the bytes, unless the user sets gossip's budget.
        """
        request, costs = self._request, self._costs

        def gossip_within(allowance_bytes: float, align: AlignSchedule | None) -> GossipPlan:
            if align:
                merge_bytes = lead_bytes + sum(self._align.by_purpose(align).values())
                allowance_bytes = min(allowance_bytes, GOSSIP_OVER_MERGE * merge_bytes)
            cutoff_s = commit_s - (align.duration_s if align else 0)
            return self._gossip(request.gossip_bytes or max(0, int(allowance_bytes)), cutoff_s)

        def align_beside(gossip: GossipPlan) -> AlignSchedule | None:
            allowance_bytes = left_bytes + slack_bytes - (request.gossip_bytes or self._gossip_bytes(gossip))
            return schedule_align(request, costs, allowance_bytes, align_s, observer_bytes)

        share_bytes = min(left_bytes, request.gossip_share * (left_bytes + slack_bytes))
        align = align_beside(gossip_within(share_bytes, None)) if align_s > 0 else None
        align = align and align_beside(gossip_within(share_bytes, align))
        return gossip_within(left_bytes - max(0, align.allowance_bytes - slack_bytes if align else 0), align), align

    def _gossip_bytes(self, gossip: GossipPlan) -> int:
        return gossip_bytes(gossip, self._request.packet_overhead_bytes)

    def _budget(self, sizes: Sizes, aligning: bool) -> BudgetPlan:
        costs = self._costs
        fault_free_bytes = sum(costs.merge_bytes(sizes, self._batch_bytes, busiest=True).values())
        redial_bytes = costs.neighbours * costs.handshake_bytes
        # A restart forfeits the open tranche, and each tranche costs a round of calls: the root balances the two.
        balanced_bytes = math.sqrt(2 * self._budget_bytes * costs.witness_bytes)
        in_flight_bytes = min(3 * costs.rate_bytes_s * costs.round_trip_s, self._budget_bytes / 16)
        tranche_bytes = round(max(in_flight_bytes, 12 * costs.witness_bytes, balanced_bytes))
        # Only control packets go out of the last reserve. But bulk sent just before it may all be sent again.
        margin_bytes = costs.resent_bytes(bulk=False) + 2 * costs.catch_up_bytes
        queued_bytes = min(round(costs.rate_bytes_s * (costs.round_trip_s + 1)), tranche_bytes)
        result_bytes = sizes.total_bytes(costs.sites) + (self._align.final_bytes if aligning else 0)
        finishing_bytes = 2 * costs.download_bytes(result_bytes) + 2 * redial_bytes
        wipes_bytes = WIPES * (costs.handshake_bytes + costs.call_bytes) + FORGOTTEN_CHECKS * costs.doctor_bytes
        return BudgetPlan(
            margin_bytes=margin_bytes,
            last_reserve_bytes=max(finishing_bytes, costs.resent_bytes(bulk=True) + queued_bytes - margin_bytes),
            merge_bytes=fault_free_bytes + costs.repair_bytes(sizes, self._batch_bytes),
            observer_bytes=max(LEAST_OBSERVER_BYTES, self._budget_bytes // 200),
            tranche_bytes=tranche_bytes,
            seal_bytes=self._align.seal_bytes(sizes.total_bytes(costs.sites)) if aligning else 0,
            released_bytes=self._align.released_bytes(sizes.total_bytes(costs.sites)) if aligning else msgspec.UNSET,
            wipes_bytes=wipes_bytes if wipes_bytes <= MOST_WIPES_SHARE * self._budget_bytes else msgspec.UNSET,
        )

    def _merge(self, bits: float | None, sizes: Sizes) -> MergePlan:
        request, costs = self._request, self._costs
        store_bytes = costs.merge_bytes(sizes, self._batch_bytes, busiest=True)[Purpose.STORE]
        store_s = store_bytes / costs.rate_bytes_s + 4 * costs.round_trip_s
        return MergePlan(
            bits=bits,
            pieces=self._pieces,
            contribution_bytes=sizes.contribution_bytes,
            total_bytes=sizes.total_bytes(costs.sites),
            batch_bytes=self._batch_bytes,
            store_s=store_s,
            grace_s=self._grace_s,
            store_deadline_s=6 * store_s + 4 * self._grace_s,
            linger_s=max(30.0, request.duration_s / 3) if request.linger_s is None else request.linger_s,
            stays_until_told=request.linger_s is None,
        )

    def _gossip(self, allowance_bytes: int, cutoff_s: float) -> GossipPlan:
        request = self._request
        if cutoff_s <= 0 or request.steps == 0:
            return GossipPlan()
        return plan_gossip(
            request.layout,
            request.gossip_method,
            allowance_bytes,
            training_s=cutoff_s,
            steps=request.steps,
            core=request.gossip_core,
            round_trip_s=request.round_trip_s,
            up_bytes_s=(self._costs if held_in(request.layout) else self._align.costs).rate_bytes_s,
            packet_overhead_bytes=request.packet_overhead_bytes,
        )

    def _plan(
        self, cutoff_s: float, gossip: GossipPlan, align: AlignSchedule | None, merge: MergePlan, budget: BudgetPlan
    ) -> Plan:
        request = self._request
        checkpoint_every_s = request.checkpoint_every_s or min(max(cutoff_s / 30, 2.0), 600.0)
        return Plan(
            name=request.name,
            seed=request.seed,
            start_unix_s=float(request.start_unix_s),
            cutoff_s=cutoff_s,
            duration_s=float(request.duration_s),
            sites=request.sites,
            cells=request.cells,
            layout=request.layout,
            initial_digest=request.initial_digest,
            parent=request.parent,
            link=self._link,
            training=TrainingPlan(request.steps, request.batch_size, checkpoint_every_s),
            gossip=gossip,
            align=align,
            merge=merge,
            budget=budget,
            learning=DEFAULT_LEARNING,
        )
