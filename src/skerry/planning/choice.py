"""Chooses among the plans for one request: the kind of passes, and how much of the bytes gossip keeps.

See journal/planning-visits.md and journal/small-models.md.
"""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace

from skerry.errors import BadInput
from skerry.formats.plan import Plan
from skerry.planning.align import LEAST_PASS_BYTES
from skerry.planning.request import PlanRequest

Planner = Callable[[PlanRequest], Plan]

MANY_SITES = 128  # whose cells make so many passes in turn that the average counts for little
ENOUGH_VISITS, ENOUGH_VISITS_IF_LARGE = 300, 200
LARGE_SITES, LARGE_VALUES = 512, 500_000
FROZEN_SHARE = 0.1  # of a model's values. Less is taken for buffers
AMPLE_PASS_BYTES = 1.5 * LEAST_PASS_BYTES
LEAN_SHARES = 0.4, 0.3, 0.25, 0.2, 0.15, 0.1  # of gossip
LEAN_WIDTH = 32  # of a layer in the core. Weights outside it cost the commit nothing
LEAN_ROUNDS = 32  # in which sites must still agree on scales, buffers and scarce classes


def chosen(request: PlanRequest, plan_as_asked: Planner) -> Plan:
    """The same bytes buy several times as many sketched passes, which win where whole ones would be few."""
    if request.turns == "auto" and _may_suit_visits(request):
        enough = ENOUGH_VISITS_IF_LARGE if len(request.sites) >= LARGE_SITES else ENOUGH_VISITS
        with suppress(BadInput):
            plan = plan_as_asked(replace(request, turns="whole"))
            if plan.align and plan.align.passes(len(plan.cells)) >= enough:
                return plan
    plan = plan_as_asked(request)
    takes_turns = request.align and request.turns in ("auto", "sketch") and len(request.sites) >= MANY_SITES
    may_yield = plan.gossip.rounds and not request.gossip_bytes
    return _with_ample_turns(request, plan, plan_as_asked) if takes_turns and may_yield else plan


def _may_suit_visits(request: PlanRequest) -> bool:
    """Sketched passes keep what a frozen backbone knows, and win on small models and with BatchNorm."""
    layout, trained = request.layout, request.layout.plain.trained
    is_frozen = trained < (1 - FROZEN_SHARE) * layout.size
    has_statistics = any(tensor.name.endswith("running_var") for tensor in layout.tensors)
    is_large = len(request.sites) >= MANY_SITES and trained >= LARGE_VALUES
    return is_large and not (is_frozen or has_statistics)


def _with_ample_turns(request: PlanRequest, usual: Plan, plan_as_asked: Planner) -> Plan:
    """Fixed costs leave a small model few passes, of the least size. Gossip and the commit then yield to them."""
    best = usual
    for share in (each for each in LEAN_SHARES if each <= request.gossip_share):
        if best.align and best.align.sums.each_pass.total_bytes >= AMPLE_PASS_BYTES:
            break
        split = replace(request.split, gossip_share=share, least_width=LEAN_WIDTH)
        with suppress(BadInput):
            plan = plan_as_asked(replace(request, split=split))
            if plan.gossip.rounds >= min(usual.gossip.rounds, LEAN_ROUNDS) and _turns_bytes(plan) > _turns_bytes(best):
                best = plan
    return best


def _turns_bytes(plan: Plan) -> int:
    """What all passes carry, or 0 if cells take no turns."""
    align = plan.align
    return align.passes(len(plan.cells)) * align.sums.each_pass.total_bytes if align and align.sums.laps else 0
