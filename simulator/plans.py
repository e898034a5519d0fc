"""Plans for simulated fleets, from the shipped planner, so that its budgets and deadlines are on trial too."""

from dataclasses import dataclass
from typing import Literal

from msgspec.structs import replace

from skerry.fleet.cells import CELL_SIZE, Topology
from skerry.fleet.config import Precision
from skerry.formats.layout import Layout, TensorSpec
from skerry.formats.plan import Plan, SitePlan
from skerry.formats.visits import VisitPlan
from skerry.planning.planner import plan_for
from skerry.planning.request import PlanRequest, Split

START_UNIX_S = 1_800_000_000.0
HOUR_S = 3600.0
REGIONS = 4
ROWS = 1000  # of the model's one matrix
COARSE_BATCHES = 12


@dataclass(frozen=True)
class Setting:
    sites: int
    cell_size: int = CELL_SIZE
    parameters: int = 1_000_000
    budget_models: float = 5.0
    precision: Precision | None = None
    rate_bytes_s: float = 62_500.0
    round_trip_s: float = 0.1
    packet_overhead_bytes: int = 0
    duration_s: float = HOUR_S
    linger_s: float | None = None
    steps: int | None = 96  # they bound the rounds of gossip
    passes: int | None = 0  # the most; 0 does not align, and None leaves it to the planner
    width: int = 1  # the fewest cells in a turn
    coarse: bool = False  # the fewest pieces, in large batches: the same bytes in far fewer messages
    spare_models: float = 0.0  # added to each budget after planning, and only for the merge
    billing: Literal["sent", "both"] = "sent"
    laps: int | None = 0  # the most, of whole passes; 0 takes sketched turns, and None leaves them to the planner
    closes: bool = False  # whole passes are followed by sketched ones of all sites

    def plan(self) -> Plan:
        plan = self._planned()
        assert plan.align or self.passes == 0, "the planner left aligning out"
        if self.laps != 0:
            plan = _with_visits(plan, self.laps, self.closes)
        if self.coarse:
            pieces, batch_bytes = Topology(plan.cells).piece_count(1), plan.merge.contribution_bytes // COARSE_BATCHES
            plan = replace(plan, merge=replace(plan.merge, pieces=pieces, batch_bytes=batch_bytes))
        spare_bytes = round(self.spare_models * plan.layout.model_bytes)
        return replace(
            plan,
            sites=tuple(replace(site, budget_bytes=site.budget_bytes + spare_bytes) for site in plan.sites),
            budget=replace(plan.budget, merge_bytes=plan.budget.merge_bytes + spare_bytes),
        )

    def _planned(self) -> Plan:
        layout = Layout((TensorSpec("weight", (ROWS, self.parameters // ROWS), "float32"),))
        budget_bytes = round(self.budget_models * layout.model_bytes)
        sites = tuple(
            SitePlan(f"site-{index}", f"region-{index % REGIONS}", budget_bytes, self.rate_bytes_s, self.rate_bytes_s)
            for index in range(self.sites)
        )
        return plan_for(
            PlanRequest(
                name="simulated",
                sites=sites,
                layout=layout,
                initial_digest="",
                start_unix_s=START_UNIX_S,
                duration_s=self.duration_s,
                round_trip_s=self.round_trip_s,
                packet_overhead_bytes=self.packet_overhead_bytes,
                steps=self.steps,
                precision=self.precision,
                align=self.passes != 0,
                most_passes=self.passes,
                split=Split(width=self.width, few_sites=1, few_turns=2, fewest_turns=2),  # small fleets take turns too
                cell_size=self.cell_size,
                linger_s=self.linger_s,
                billing=self.billing,
            )
        )


def planned_passes(plan: Plan) -> int:
    assert plan.align
    cells = len(plan.cells)
    return plan.align.sums.passes(cells) + (plan.align.visits.laps * cells if plan.align.visits else 0)


def _with_visits(plan: Plan, most_laps: int | None, closes: bool) -> Plan:
    align, weights, members = plan.align, plan.layout.size, len(plan.cells[0])
    assert align
    change, gradient, state = (round(bits * weights / 8) for bits in (1.5, 0.6, 10))
    visit_bytes = round(1.12 * (change + gradient + state / members)) + 1200 * members
    closing_passes = 8 * closes
    closing_bytes = closes * round(1.2 * (closing_passes * align.pass_bytes + align.sums.handover_bytes))
    laps = min(most_laps or 1000, int(0.95 * (align.allowance_bytes - closing_bytes) / visit_bytes))
    visit_s = 1.4 * visit_bytes / plan.sites[0].up_bytes_s + 12 * plan.link.round_trip_s + 2e-7 * weights
    duration_s = max(align.duration_s, 1.2 * laps * len(plan.cells) * visit_s)
    visits = VisitPlan(laps, change, gradient, state, visit_bytes, closing_bytes, visit_s, visit_s / 4, duration_s, 256)
    sums = replace(align.sums, laps=0, turn_passes=0, closing_passes=closing_passes, width=len(plan.cells))
    expected_s = laps * len(plan.cells) * visit_s + closing_passes * align.closing_pass_s + 2 * align.handover_s
    return replace(plan, align=replace(align, sums=sums, visits=visits, expected_s=expected_s, duration_s=duration_s))
