"""What associates cost: the members that give them the result, and themselves."""

from collections.abc import Iterator

from msgspec.structs import replace

from skerry.errors import BadInput
from skerry.fleet.units import format_bytes, list_names
from skerry.formats.plan import Plan, SitePlan
from skerry.planning.costs import Costs
from skerry.tensors.correction import correction_bytes

SPARE = 1.25  # members that are down leave their part to the others
STARTS = 2  # of an associate, each with handshakes and calls to its whole cell


def result_bytes(plan: Plan) -> int:
    """The average and the correction, as payload."""
    return plan.merge.total_bytes + (correction_bytes(plan.layout, plan.align.sums.final_bits) if plan.align else 0)


def members_part_bytes(costs: Costs, result_bytes: int, associates: int) -> int:
    """In a cell that has so many."""
    download_bytes = SPARE * costs.bulk_bytes(result_bytes, costs.batch_bytes) / costs.columns
    return round(associates * (download_bytes + STARTS * (costs.handshake_bytes + 4 * costs.call_bytes)))


def serving_bytes(plan: Plan, associates: int) -> int:
    return members_part_bytes(_costs(plan), result_bytes(plan), associates) if associates else 0


def receiving_bytes(plan: Plan) -> int:
    """What a site without rows sends in a run without faults."""
    costs = _costs(plan)
    return costs.catch_up_bytes + costs.download_bytes(result_bytes(plan)) + 4 * costs.neighbours * costs.call_bytes


def as_associate(plan: Plan, site: SitePlan) -> SitePlan:
    """With what it may send of its stated budget. Raises `BadInput` if that is too little for its role."""
    ways, budget = 2 if plan.link.billing == "both" else 1, plan.budget
    download_bytes = (ways - 1) * _costs(plan).bulk_bytes(result_bytes(plan), plan.merge.batch_bytes)
    least_bytes = budget.untouched_bytes + budget.last_reserve_bytes + STARTS * receiving_bytes(plan) + download_bytes
    unsent_bytes = ways * plan.link.overlay_bytes + download_bytes
    if site.budget_bytes < (least_bytes := ways * least_bytes + unsent_bytes):
        raise BadInput(
            f"the budget of {site.name}: {format_bytes(site.budget_bytes)} is too little for a site that {site.role}. "
            f"Make it at least {format_bytes(1.05 * least_bytes)}."
        )
    sendable_bytes = (site.budget_bytes - unsent_bytes) // ways
    return replace(site, budget_bytes=sendable_bytes, stated_budget_bytes=site.budget_bytes if unsent_bytes else None)


def role_notes(plan: Plan) -> Iterator[str]:
    names = {role: [site.name for site in plan.everyone if site.role == role] for role in ("receives", "relays")}
    if names["receives"]:
        yield (
            f"These only get the final model, and each sends about {format_bytes(receiving_bytes(plan))} for it:"
            f" {list_names(names['receives'])}. What the others send them is in the spread above."
        )
    if names["relays"] and not (plan.align and plan.align.visits and plan.align.visits.hub_share):
        yield (
            f"The plan gains nothing from {list_names(names['relays'])}. To save the others' bytes, a relay needs whole"
            " passes, no cap, and a link that is several times as quick as theirs."
        )


def _costs(plan: Plan) -> Costs:
    return Costs.of(plan.sites, plan.cells, plan.link.round_trip_s, plan.link.packet_overhead_bytes)
