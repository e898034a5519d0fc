"""What a plan should cost and how long it should take, if nothing fails."""

import math
from collections.abc import Mapping
from dataclasses import dataclass
from statistics import median

import numpy as np

from skerry.budget.meter import Purpose
from skerry.fleet.cells import KEEPERS, failures_survived, lost_disks_survived, majority
from skerry.fleet.units import Price
from skerry.formats.plan import Plan, SitePlan
from skerry.planning.align import AlignCosts
from skerry.planning.costs import Costs
from skerry.planning.gossip import gossip_bytes
from skerry.planning.serving import receiving_bytes, result_bytes, serving_bytes
from skerry.tensors.sizes import Sizes

SPARE_COPIES = 2  # that a keeper may take on for failed peers
STATES_ON_DISK = 13  # the initial, average, current and final models, and the two checkpoints kept between writes
DATABASE_OVERHEAD = 1.25
PROGRAM_BYTES = 560_000_000  # of a daemon and a trainer. journal/memory.md counts the copies that they hold
DAEMONS_MODELS, TRAINING_MODELS, TRAINING_CORES, WHOLE_MODELS, SKETCH_MODELS = 4, 4, 7.5, 6.5, 9
ROUNDS_IN_MEMORY, PASSES_IN_MEMORY, MOST_OF_PASSES_BYTES = 16, 350, 750_000_000  # fitted to `benchmarks.memory`

Bill = tuple[float, float]  # as forecast, and if all that is allowed were sent


@dataclass(frozen=True)
class Forecast:
    """Bytes are for one site, as billed."""

    model_bytes: int
    budget_bytes: int  # that the plan is made for. A few sites may have less
    bytes_by_purpose: dict[str, int]  # that the mean site sends; it receives as much
    sent_bytes: int
    merge_bytes: int
    merge_share_of_bytes: float
    busiest_merge_bytes: int
    repair_bytes: int  # held back beyond the busiest site's merge
    reserve_bytes: int  # the margin, the last reserve and the observer's allowance
    unspent_bytes: int  # of that budget: neither planned nor held back
    useful_bytes: int  # of whole passes: gradients and changes, without their packets
    link_share: float  # of the merge, for which the mean site's uplink is busy
    gradients_share: float  # and its machine at most takes gradients for whole passes
    model_time_s: float  # T: the time to send one model on the slowest uplink
    floor_s: float  # of the whole merge, as is the window
    window_s: float
    commit_floor_s: float
    commit_window_s: float
    disk_bytes: int
    memory_bytes: int  # besides the site's data and a batch's activations
    quorum: int  # in the smallest cell, as are the next two
    failures_survived: int
    lost_disks_survived: int


def forecast(plan: Plan) -> Forecast:
    costs = Costs.of(plan.sites, plan.cells, plan.link.round_trip_s, plan.link.packet_overhead_bytes)
    sizes = Sizes.of(plan)
    merge = costs.merge_bytes(sizes, plan.merge.batch_bytes, busiest=False)
    served_bytes = len(plan.associates or ()) * costs.bulk_bytes(result_bytes(plan), costs.batch_bytes) // costs.sites
    merge[Purpose.SPREAD] += served_bytes
    aligning, align_s, align_floor_s = {}, 0.0, 0.0
    if plan.align:
        align = AlignCosts.of(plan.layout, plan.sites, costs, plan.align.sums.correction_bits)
        aligning, align_s, align_floor_s = (
            align.by_purpose(plan.align),
            plan.align.expected_s,
            align.floor_s(plan.align),
        )
    align_bytes = sum(aligning.values())
    merge_bytes = sum(merge.values()) + align_bytes
    busiest_bytes = sum(costs.merge_bytes(sizes, plan.merge.batch_bytes, busiest=True).values()) + served_bytes
    gossiped_bytes = gossip_bytes(plan.gossip, plan.link.packet_overhead_bytes)
    upkeep_bytes = costs.upkeep_bytes(gossiped_bytes + merge_bytes, plan.budget.tranche_bytes)
    by_purpose = {Purpose.UPKEEP: upkeep_bytes, Purpose.GOSSIP: gossiped_bytes, **merge, **aligning}
    budget_bytes = plan.budget.usual_bytes or min(site.budget_bytes for site in plan.sites)
    reserve_bytes = plan.budget.untouched_bytes + plan.budget.last_reserve_bytes + plan.budget.observer_bytes
    floor_s = costs.floor_s(sizes, plan.merge.batch_bytes)
    commit_window_s = costs.window_s(floor_s, plan.merge.pieces)
    held_bytes = plan.budget.merge_bytes + plan.budget.align_bytes + plan.budget.seal_bytes
    held_bytes += serving_bytes(plan, math.ceil(len(plan.associates or ()) / len(plan.cells)))
    visits, window_s = plan.align and plan.align.visits, align_s + commit_window_s
    return Forecast(
        model_bytes=plan.layout.model_bytes,
        budget_bytes=budget_bytes,
        bytes_by_purpose={purpose.name.lower(): amount for purpose, amount in by_purpose.items()},
        sent_bytes=sum(by_purpose.values()),
        merge_bytes=merge_bytes,
        merge_share_of_bytes=merge_bytes / sum(by_purpose.values()),
        busiest_merge_bytes=busiest_bytes + align_bytes,
        repair_bytes=held_bytes - busiest_bytes - align_bytes,
        reserve_bytes=reserve_bytes,
        unspent_bytes=max(0, budget_bytes - reserve_bytes - held_bytes - gossiped_bytes - upkeep_bytes),
        useful_bytes=visits.laps * (visits.change_bytes + visits.gradient_bytes) if visits else 0,
        link_share=merge_bytes / median(site.up_bytes_s for site in plan.sites) / window_s,
        gradients_share=visits.laps * min(visits.gradient_s, visits.visit_s) / window_s if visits else 0.0,
        model_time_s=plan.layout.model_bytes / min(site.up_bytes_s for site in plan.sites),
        floor_s=floor_s + align_floor_s,
        window_s=window_s,
        commit_floor_s=floor_s,
        commit_window_s=commit_window_s,
        disk_bytes=_disk_bytes(plan, sizes.cell_sum_bytes(costs.members)),
        memory_bytes=_memory_bytes(plan),
        quorum=majority(costs.columns),
        failures_survived=failures_survived(costs.columns),
        lost_disks_survived=lost_disks_survived(costs.columns),
    )


def _sites_bill(plan: Plan, expected: Forecast, site: SitePlan, price: Price, billing: str) -> Bill:
    """A member receives as much as it sends."""
    ways, most_bytes = 2 if billing == "both" else 1, site.budget_bytes + plan.link.overlay_bytes
    sent_bytes = receiving_bytes(plan) if site.role else expected.sent_bytes
    if site.role == "relays" and plan.align and plan.align.visits:  # it goes on for as long as it has bytes
        sent_bytes += plan.align.visits.laps * plan.align.visits.change_bytes * len(plan.sites)
    download_bytes = (ways - 1) * result_bytes(plan) * bool(site.role)
    per_byte = 0.0 if site.is_unmetered else price.per_byte
    return per_byte * (ways * min(sent_bytes, most_bytes) + download_bytes), per_byte * (
        ways * most_bytes + download_bytes
    )


def sites_bills(plan: Plan, expected: Forecast, prices: Mapping[str, Price], billing: str) -> dict[str, Bill]:
    return {s.name: _sites_bill(plan, expected, s, prices[s.name], billing) for s in plan.everyone if s.name in prices}


def fleets_bill(plan: Plan, expected: Forecast, prices: Mapping[str, Price], billing: str) -> Bill:
    """Of the sites that have a price."""
    bills = sites_bills(plan, expected, prices, billing).values()
    return sum(likely for likely, _ in bills), sum(most for _, most in bills)


def billed_budget_bytes(plan: Plan) -> int:
    """That the plan is made for."""
    if usual_bytes := plan.budget.usual_bytes:
        return (usual_bytes + plan.link.overlay_bytes) * (2 if plan.link.billing == "both" else 1)
    return min(site.billed_budget_bytes for site in plan.sites)


def _memory_bytes(plan: Plan) -> int:
    layout, align = plan.layout, plan.align
    models = TRAINING_MODELS + TRAINING_CORES * sum(tensor.moving for tensor in layout.tensors) / layout.size
    stages = [models * layout.model_bytes + ROUNDS_IN_MEMORY * plan.gossip.round_bytes]
    if align and align.visits and not align.sums.closing_passes:
        stages.append(WHOLE_MODELS * layout.model_bytes)
    elif align:
        passes_bytes = min(PASSES_IN_MEMORY * align.sums.each_pass.total_bytes, MOST_OF_PASSES_BYTES)
        stages.append(SKETCH_MODELS * layout.model_bytes + passes_bytes)
    return round(PROGRAM_BYTES + DAEMONS_MODELS * layout.model_bytes + max(stages))


def _disk_bytes(plan: Plan, cell_sum_bytes: int) -> int:
    state_bytes = sum(tensor.size * np.dtype(tensor.dtype).itemsize for tensor in plan.layout.tensors)
    copies = 1 + KEEPERS + SPARE_COPIES
    pieces_bytes = (
        copies * plan.merge.contribution_bytes + cell_sum_bytes + plan.merge.total_bytes + plan.budget.align_bytes // 2
    )
    return round(STATES_ON_DISK * max(state_bytes, plan.layout.model_bytes) + DATABASE_OVERHEAD * pieces_bytes)
