"""What the planner is asked for, in plain numbers. A fleet file gives one, and so can a simulation."""

from dataclasses import dataclass
from functools import cached_property
from typing import Literal

from skerry.fleet.cells import CELL_SIZE, Cells, deal
from skerry.fleet.config import Fleet, Precision
from skerry.formats.gossip import Method
from skerry.formats.layout import Layout
from skerry.formats.plan import SitePlan
from skerry.formats.score import Metric


@dataclass(frozen=True, kw_only=True)
class PlanRequest:
    """None leaves a choice to the planner."""

    name: str
    sites: tuple[SitePlan, ...]
    layout: Layout
    initial_digest: str
    duration_s: float
    round_trip_s: float
    seed: int = 0
    start_unix_s: float = 0.0
    parent: str | None = None
    packet_overhead_bytes: int = 0
    congestion: Literal["cubic", "bbr", "reno"] = "cubic"
    billing: Literal["sent", "both"] = "sent"
    relays: int = 0  # of the overlay
    steps: int | None = None
    batch_size: int = 32
    metric: Metric | None = None
    least_rows: int | None = None
    standardize: bool = True
    checkpoint_every_s: float | None = None
    gossip_method: Method = "sketch"
    gossip_bytes: int | None = None
    gossip_core: bool = True
    precision: Precision | None = None
    align: bool = True
    most_passes: int | None = None  # a simulation of faults needs few
    cell_size: int = CELL_SIZE
    grace_s: float | None = None
    linger_s: float | None = None

    @cached_property
    def cells(self) -> Cells:
        return deal([site.region for site in self.sites], self.cell_size)


def request_of(fleet: Fleet, layout: Layout, initial_digest: str, parent: str | None) -> PlanRequest:
    model_bytes = layout.model_bytes
    return PlanRequest(
        name=fleet.run.name,
        sites=tuple(
            SitePlan(site.name, site.region, site.budget.to_bytes(model_bytes), site.up_bytes_s, site.down_bytes_s)
            for site in fleet.sites
        ),
        layout=layout if fleet.training.standardize else layout.unscaled,
        initial_digest=initial_digest,
        duration_s=fleet.run.duration_s,
        round_trip_s=fleet.link.round_trip_s,
        seed=fleet.run.seed,
        start_unix_s=fleet.run.start.unix_s,
        parent=parent,
        packet_overhead_bytes=fleet.link.packet_overhead_bytes,
        congestion=fleet.link.congestion,
        billing=fleet.link.billing,
        relays=len(fleet.overlay.relays) if fleet.overlay else 0,
        steps=fleet.training.steps,
        batch_size=fleet.training.batch_size,
        least_rows=fleet.training.least_rows,
        standardize=fleet.training.standardize,
        metric=fleet.training.headline,
        checkpoint_every_s=fleet.training.checkpoint_every_s,
        gossip_method=fleet.gossip.method,
        gossip_bytes=fleet.gossip.budget.to_bytes(model_bytes) if fleet.gossip.budget else None,
        gossip_core=fleet.gossip.core,
        precision=fleet.merge.precision,
        align=fleet.merge.align,
        cell_size=fleet.merge.cell_size,
        grace_s=fleet.merge.grace_s,
        linger_s=fleet.merge.linger_s,
    )
