"""Plans for simulated fleets, from the shipped planner, so that its budgets and deadlines are on trial too."""

from contextlib import nullcontext
from dataclasses import dataclass
from dataclasses import replace as replaced
from random import Random
from typing import Literal
from unittest import mock

from msgspec import UNSET
from msgspec.structs import replace

from skerry.fleet.cells import CELL_SIZE, Topology
from skerry.fleet.config import Precision, Turns
from skerry.formats.layout import Layout, TensorSpec
from skerry.formats.plan import UNMETERED_BYTES, Plan, SitePlan, SiteRole
from skerry.formats.structure import Cut, Feed, Structure
from skerry.planning.planner import plan_for
from skerry.planning.request import PlanRequest, Split
from skerry.planning.serving import as_associate
from skerry.planning.visits import VisitCosts

START_UNIX_S = 1_800_000_000.0
HOUR_S = 3600.0
REGIONS = 4
ROWS = 1000  # of the model's one matrix
COARSE_BATCHES = 12
SMALL_TURNS = Split(few_sites=1, few_turns=2, fewest_turns=2, shift_laps=12)  # small runs take turns and shifts too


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
    turns: Turns = "sketch"
    is_standing: bool | None = None  # of the owners in whole passes; None leaves it to the planner
    offline: float = 0.0  # as told to the planner
    outage_s: float | None = None
    layer_width: int = 0  # of square layers, which have a core and so a small average. 0 gives one matrix
    poor_sites: int = 0  # the first so many have two fifths of the budget, and a quarter of the link
    shift_cells: int = Split.shift_cells
    hubs: int = 0  # the last so many are unmetered, and have 25 times the link
    roles: tuple[SiteRole, ...] = ()  # of associates in the plan. One that relays is unmetered too
    admitted: tuple[SiteRole, ...] = ()  # of those that only their own bundles know

    def plan(self) -> Plan:
        seating = mock.patch.object(VisitCosts, "is_standing", self.is_standing)
        with nullcontext() if self.is_standing is None else seating:
            plan = self._planned()
        assert plan.align or self.passes == 0, "the planner left aligning out"
        if self.coarse:
            pieces, batch_bytes = Topology(plan.cells).piece_count(1), plan.merge.contribution_bytes // COARSE_BATCHES
            plan = replace(plan, merge=replace(plan.merge, pieces=pieces, batch_bytes=batch_bytes))
        spare_bytes = round(self.spare_models * plan.layout.model_bytes)
        return replace(
            plan,
            sites=tuple(replace(site, budget_bytes=site.budget_bytes + spare_bytes) for site in plan.sites),
            admitted=tuple(as_associate(plan, site) for site in self._associates()[len(self.roles) :]) or UNSET,
            budget=replace(plan.budget, merge_bytes=plan.budget.merge_bytes + spare_bytes),
        )

    def _layout(self) -> Layout:
        if not (side := self.layer_width):
            return Layout((TensorSpec("weight", (ROWS, self.parameters // ROWS), "float32"),))
        names = [f"{layer}.weight" for layer in range(round(self.parameters / side**2))]
        cuts = tuple(Cut(name, rows=True, feeds=(Feed(0, 1, side),)) for name in names)
        return Layout(tuple(TensorSpec(name, (side, side), "float32") for name in names), Structure(cuts))

    def _associates(self) -> tuple[SitePlan, ...]:
        budget_bytes, rate_bytes_s = round(self.budget_models * self._layout().model_bytes), self.rate_bytes_s
        roles = enumerate((*self.roles, *self.admitted), self.sites)
        sites = (SitePlan(f"site-{n}", "", budget_bytes, rate_bytes_s, rate_bytes_s, role=role) for n, role in roles)
        return tuple(replace(_unmetered(site), role="relays") if site.role == "relays" else site for site in sites)

    def _planned(self) -> Plan:
        layout = self._layout()
        budget_bytes = round(self.budget_models * layout.model_bytes)
        sites = tuple(
            SitePlan(f"site-{index}", f"region-{index % REGIONS}", budget_bytes, self.rate_bytes_s, self.rate_bytes_s)
            for index in range(self.sites)
        )
        sites = (*map(_poor, sites[: self.poor_sites]), *sites[self.poor_sites :])
        sites = (*sites[: self.sites - self.hubs], *map(_unmetered, sites[self.sites - self.hubs :]))
        return plan_for(
            PlanRequest(
                name="simulated",
                sites=sites,
                associates=self._associates()[: len(self.roles)],
                layout=layout,
                initial_digest="",
                start_unix_s=START_UNIX_S,
                duration_s=self.duration_s,
                round_trip_s=self.round_trip_s,
                packet_overhead_bytes=self.packet_overhead_bytes,
                offline=self.offline,
                outage_s=self.outage_s,
                steps=self.steps,
                precision=self.precision,
                align=self.passes != 0,
                turns=self.turns,
                most_passes=self.passes,
                split=replaced(SMALL_TURNS, width=self.width, shift_cells=self.shift_cells),
                cell_size=self.cell_size,
                linger_s=self.linger_s,
                billing=self.billing,
            )
        )


def _poor(site: SitePlan) -> SitePlan:
    return SitePlan(site.name, site.region, site.budget_bytes * 2 // 5, site.up_bytes_s / 4, site.down_bytes_s / 4)


def _unmetered(site: SitePlan) -> SitePlan:
    return SitePlan(site.name, site.region, UNMETERED_BYTES, 25 * site.up_bytes_s, 25 * site.down_bytes_s)


def with_seating(setting: Setting, seed: int) -> Setting:
    """The planner would give models as small as these no standing owners, so most seeds insist on them."""
    return (
        replaced(setting, is_standing=Random(f"seating {seed}").random() < 0.75)
        if setting.turns == "whole"
        else setting
    )


def planned_passes(plan: Plan) -> int:
    assert plan.align
    return plan.align.passes(len(plan.cells))
