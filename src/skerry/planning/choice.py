"""Chooses among the plans for one request: the kind of passes, the cells' size, and the bytes that gossip keeps.

See journal/planning-visits.md, journal/useful-bytes.md and journal/small-models.md.
"""

import math
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace

from skerry.errors import BadInput
from skerry.formats.plan import Plan
from skerry.planning.align import LEAST_PASS_BYTES
from skerry.planning.request import MANY_SITES, PlanRequest
from skerry.planning.visits import directions

Planner = Callable[[PlanRequest], Plan]

ENOUGH_VISITS, ENOUGH_VISITS_IF_LARGE, ENOUGH_VISITS_IN_REFRESH = 300, 200, 80
LARGE_SITES, LARGE_VALUES = 512, 500_000
FEW_PASSES, AMPLE_PASSES = 600, 1500  # at the second, doubling them gains half as much as it does at first
SMALL_CELLS, LARGE_CELLS = (24, 20, 16), (48, 64, 96)
MEMBERS_WORTH, CUT_WORTH = 0.5, 0.33  # of doubling a pass's members, and a gradient's directions, by that measure
CLEARLY_BETTER = 1.04
SPENT_SHARE = 0.65  # of the budget. Many passes that spend less are short of time
FROZEN_SHARE = 0.1  # of a model's values. Less is taken for buffers
AMPLE_PASS_BYTES = 1.5 * LEAST_PASS_BYTES
LEAN_SHARES = 0.4, 0.3, 0.25, 0.2, 0.15, 0.1  # of gossip
LEAN_WIDTH = 32  # of a layer in the core. Weights outside it cost the commit nothing
LEAN_ROUNDS = 32  # in which sites must still agree on scales, buffers and scarce classes


def chosen(request: PlanRequest, plan_as_asked: Planner) -> Plan:
    """The same bytes buy several times as many sketched passes, which win where whole ones would be few."""
    if request.turns == "auto" and _may_suit_visits(request):
        enough = ENOUGH_VISITS_IF_LARGE if len(request.sites) >= LARGE_SITES else ENOUGH_VISITS
        enough = ENOUGH_VISITS_IN_REFRESH if request.steps == 0 else enough
        with suppress(BadInput):
            plan = plan_as_asked(replace(request, turns="whole"))
            if plan.align and plan.align.passes(len(plan.cells)) >= enough:
                return _with_best_cells(replace(request, turns="whole"), plan, plan_as_asked)
    if (plan := plan_as_asked(request)).align and plan.align.visits:
        return _with_best_cells(request, plan, plan_as_asked)
    takes_turns = request.align and request.turns in ("auto", "sketch") and len(request.sites) >= MANY_SITES
    may_yield = plan.gossip.rounds and not request.gossip_bytes
    return _with_ample_turns(request, plan, plan_as_asked) if takes_turns and may_yield else plan


def _with_best_cells(request: PlanRequest, usual: Plan, plan_as_asked: Planner) -> Plan:
    """A cell makes one pass. So small cells get more passes from few bytes, and large ones spend more in few hours.

    Small cells lose their majority more often, and large ones cost more handshakes. So either must clearly win.
    """
    if request.cell_size or request.parent or len(request.sites) < LARGE_SITES:
        return usual
    assert usual.align and usual.align.visits
    visits, best = usual.align.visits, usual
    is_hurried = visits.laps * visits.visit_bytes < SPENT_SHARE * request.usual_budget_bytes
    for size in SMALL_CELLS if visits.laps * len(usual.cells) < FEW_PASSES else LARGE_CELLS * is_hurried:
        with suppress(BadInput):
            plan = plan_as_asked(replace(request, cell_size=size))
            best = plan if _merit(plan) > CLEARLY_BETTER * _merit(best) else best
    return best


def _merit(plan: Plan) -> float:
    """Of whole passes. More of them gain less and less."""
    assert plan.align and plan.align.visits
    passes, members = plan.align.passes(len(plan.cells)), len(plan.sites) / len(plan.cells)
    worth = math.pow(members, MEMBERS_WORTH) * math.pow(directions(plan.layout, plan.align.visits.settings), CUT_WORTH)
    return worth * passes / (passes + AMPLE_PASSES)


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
