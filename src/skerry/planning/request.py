"""What the planner is asked for, in plain numbers. A fleet file gives one, and so can a simulation."""

import math
from dataclasses import dataclass
from functools import cached_property
from typing import Literal

from msgspec import UNSET, UnsetType

from skerry.errors import BadInput
from skerry.fleet.cells import CELL_SIZE, Cells, deal
from skerry.fleet.config import Fleet, Precision, Turns
from skerry.fleet.roster import Site
from skerry.formats.gossip import Method
from skerry.formats.layout import Layout
from skerry.formats.plan import Kind, SitePlan, SiteRole, Withhold
from skerry.formats.score import Metric

USUAL_BUDGET_MODELS = 5
MANY_SITES = 128  # whose cells make so many passes in turn that the average counts for little
AMPLE_MODELS = 2500  # of all sites together, from which a bit of the result is worth its passes: journal/result-bits.md
LEAST_TRAINING_SHARE = 0.2  # of the duration
READING_SHARE, READING_S = 0.03, 600.0  # in its place with `steps = 0`, for sites to start and read their rows
POOR_SHARE = 0.2  # of the sites: these may have less than the budget that the plan is made for


@dataclass(frozen=True)
class Split:
    """How the bytes for learning are divided. Every run uses these defaults; see journal/budget-split.md."""

    gossip_share: float = 0.4  # of what gossip and aligning have together, once the commit and reserves are paid for
    least_width: int | None = None  # of a layer in the core, if not the usual
    passes: int = 256  # that a site takes part in, or up to half as many again with turns
    usual_models: float = 1.8  # past this allowance, passes grow in number as they grow in size
    width: int = 1  # the fewest cells in a turn
    laps: int | None = None  # None leaves them to the planner
    closing_share: float = 0.15  # of a site's passes. It is more where a turn has few sites, or a lap few turns
    few_sites: int = 24
    few_turns: int = 12
    fewest_turns: int = 3  # in a lap: two would not pay for their hand-overs
    correction_bits: float = 6.0  # on a usual budget
    whole_correction_bits: float = 4.5  # after whole passes among many sites. Their result has `FINAL_EXTRA_BITS` more
    state_share: float = 0.1  # the optimizer's state in a hand-over, against the correction
    whole_gossip_share: float = 0.04  # in place of `gossip_share`, where whole passes follow
    visit_rows: int = 0  # the most that a member takes in a whole pass; 0 goes by the model's size
    shift_cells: int = 4  # the fewest that rotate at a time in whole passes; with 0, all do (journal/shifts.md)
    shift_laps: int = 28  # the fewest with shifts. At 14, their fine changes would cost a sixth of the passes
    damped_shift_laps: int = 16  # in its place for a damped step, which gains more by them


@dataclass(frozen=True, kw_only=True)
class PlanRequest:
    """None leaves a choice to the planner."""

    name: str
    sites: tuple[SitePlan, ...]
    layout: Layout
    initial_digest: str
    duration_s: float
    round_trip_s: float
    associates: tuple[SitePlan, ...] = ()
    seed: int = 0
    start_unix_s: float = 0.0
    parent: str | None = None
    packet_overhead_bytes: int = 0
    offline: float = 0.0  # the share of the time, for the mean site
    outage_s: float | None = None  # how long that is at a time
    congestion: Literal["cubic", "bbr", "reno"] = "cubic"
    billing: Literal["sent", "both"] = "sent"
    relays: int = 0  # of the overlay
    steps: int | None = None
    batch_size: int = 32
    metric: Metric | None = None
    least_rows: int | None = None
    withhold: Withhold | None = None
    standardize: bool = True
    loss: Kind | None = None
    keep_outliers: tuple[str, ...] = ()
    personalise: bool = False
    checkpoint_every_s: float | None = None
    gossip_method: Method = "sketch"
    gossip_bytes: int | None = None
    gossip_core: bool = True
    trained_core_values: int | None = None  # in a salvage, whose checkpoints have moved only within that core
    precision: Precision | None = None
    align: bool = True
    turns: Turns = "auto"
    align_s: float | None = None
    split: Split = Split()
    most_passes: int | None = None  # a simulation of faults needs few
    cell_size: int | None = None
    grace_s: float | None = None
    linger_s: float | None = None

    @cached_property
    def cells(self) -> Cells:
        return deal([site.region for site in self.sites], self.cell_size or CELL_SIZE)

    @cached_property
    def usual_budget_bytes(self) -> int:
        metered = sorted(site.budget_bytes for site in self.sites if not site.is_unmetered)
        if not metered:
            raise BadInput("every site is unmetered, so nothing sizes the plan. Leave one budget empty in the roster")
        return metered[int(POOR_SHARE * len(metered))]

    @property
    def least_training_s(self) -> float:
        usual_s = LEAST_TRAINING_SHARE * self.duration_s
        return min(usual_s, max(READING_S, READING_SHARE * self.duration_s)) if self.steps == 0 else usual_s

    @property
    def gossip_share(self) -> float:
        return self.split.whole_gossip_share if self.turns == "whole" else self.split.gossip_share

    @property
    def correction_bits(self) -> float:
        """One more for each doubling of the budget. Each bit of the result costs whole passes 0.08 models."""
        models = self.usual_budget_bytes / self.layout.model_bytes
        is_lean = self.turns == "whole" and (len(self.sites) >= MANY_SITES or self.steps == 0)
        bits, least = (self.split.whole_correction_bits, 0.5) if is_lean else (self.split.correction_bits, 1.0)
        bits += is_lean and models * len(self.sites) >= AMPLE_MODELS
        return bits + round(math.log2(min(max(least, models / USUAL_BUDGET_MODELS), 8)), 1)


def site_plan(site: Site, model_bytes: int, role: SiteRole | UnsetType = UNSET) -> SitePlan:
    budget_bytes = site.budget.to_bytes(model_bytes)
    return SitePlan(site.name, site.region, budget_bytes, site.up_bytes_s, site.down_bytes_s, role=role)


def request_of(fleet: Fleet, layout: Layout, initial_digest: str, parent: str | None) -> PlanRequest:
    model_bytes = layout.model_bytes
    return PlanRequest(
        name=fleet.run.name,
        sites=tuple(site_plan(site, model_bytes) for site in fleet.sites),
        associates=tuple(site_plan(site, model_bytes, site.role) for site in fleet.associates),
        layout=layout if fleet.training.standardize else layout.unscaled,
        initial_digest=initial_digest,
        duration_s=fleet.run.duration_s,
        round_trip_s=fleet.link.round_trip_s,
        seed=fleet.run.seed,
        start_unix_s=fleet.run.start.unix_s,
        parent=parent,
        packet_overhead_bytes=fleet.link.packet_overhead_bytes,
        offline=fleet.link.offline,
        outage_s=fleet.link.outage_s,
        congestion=fleet.link.congestion,
        billing=fleet.link.billing,
        relays=len(fleet.overlay.relays) if fleet.overlay else 0,
        steps=fleet.training.steps,
        batch_size=fleet.training.batch_size,
        least_rows=fleet.training.least_rows,
        withhold=fleet.training.withhold,
        standardize=fleet.training.standardize,
        loss=fleet.training.loss,
        keep_outliers=fleet.training.keep_outliers,
        personalise=fleet.training.personalise,
        metric=fleet.training.headline,
        checkpoint_every_s=fleet.training.checkpoint_every_s,
        gossip_method=fleet.gossip.method,
        gossip_bytes=fleet.gossip.budget.to_bytes(model_bytes) if fleet.gossip.budget else None,
        gossip_core=fleet.gossip.core,
        precision=fleet.merge.precision,
        align=fleet.merge.align,
        turns=fleet.merge.turns,
        align_s=fleet.merge.align_time.to_seconds(fleet.run.duration_s) if fleet.merge.align_time else None,
        cell_size=fleet.merge.cell_size if "cell_size" in fleet.merge.model_fields_set else None,
        grace_s=fleet.merge.grace_s,
        linger_s=fleet.merge.linger_s,
    )
