"""Makes the plan, or refuses and names the budget or duration that would fit."""

import bisect
import dataclasses
import math
from collections.abc import Callable

import msgspec

from skerry.errors import BadInput
from skerry.fleet.cells import FEWEST_SITES
from skerry.fleet.config import Fleet
from skerry.fleet.overlay import check_one_relay
from skerry.fleet.units import format_bytes, format_duration
from skerry.formats.layout import Layout
from skerry.formats.plan import LEAST_OBSERVER_BYTES, Plan
from skerry.planning.billing import own_sendable_bytes, sendable_bytes, with_billing
from skerry.planning.buffers import check_buffers_fit, settles
from skerry.planning.choice import chosen
from skerry.planning.compute import plan_updates
from skerry.planning.core import with_core_of
from skerry.planning.gossip import PACED_SHARE
from skerry.planning.options import Option, Options
from skerry.planning.request import PlanRequest, request_of

LEAST_SHARE = 0.05  # of gossip and aligning, that the poorest site must be able to take on
LEAST_ROUNDS = 16  # and of gossip's rounds
LEAST_ROWS = 48  # that hide one of them from a peer: see journal/small-sites.md
RAISE, MOST_RAISES = 1.04, 60  # in which a refusal looks for the budget or the duration that aligning needs


def make_plan(fleet: Fleet, layout: Layout, initial_digest: str, parent: str | None) -> Plan:
    try:
        check_one_relay(fleet.overlay)
        request = request_of(fleet, layout, initial_digest, parent)
        return _aligning_plan(request) if _must_align(request) else plan_for(request)
    except BadInput as error:
        raise BadInput(f"{fleet.path}: {error}") from None


def plan_for(request: PlanRequest) -> Plan:
    """It leaves aligning out if that does not fit."""
    return chosen(request, _plan_as_asked)


def _aligning_plan(request: PlanRequest) -> Plan:
    plan = plan_for(request) if (option := _poorest_option(request)).fits else None
    problem = "" if plan and plan.align else _refusal(request, option, aligning=True)
    if problem or not plan:
        raise BadInput(problem)
    return plan


def _plan_as_asked(request: PlanRequest) -> Plan:
    option = _poorest_option(request)
    if not option.fits:
        raise BadInput(_refusal(request, option))
    option = _for_the_usual_site(request) or option
    if request.align and request.turns == "whole" and not option.plan.align:
        raise BadInput(f'merge.turns: {_whole_problem(request)}, or set turns = "auto"')
    check_buffers_fit(request.layout, option.plan.gossip)
    plan = msgspec.structs.replace(
        with_billing(option.plan, request), layout=with_core_of(request.layout, option.plan.gossip)
    )
    updates = None if request.steps else plan_updates(plan.gossip, plan.cutoff_s)
    training = msgspec.structs.replace(
        plan.training,
        updates=updates,
        metric=request.metric,
        least_rows=request.least_rows or LEAST_ROWS,
        withhold=request.withhold or msgspec.UNSET,
        loss=request.loss,
        standardize=request.standardize,
        keep_outliers=request.keep_outliers,
        personalise=request.personalise or msgspec.UNSET,
    )
    plan = msgspec.structs.replace(plan, training=training)
    # Give the plan the types that it has once read from a bundle: 8 and 8.0 would not have the same digest.
    return msgspec.json.decode(msgspec.json.encode(plan), type=Plan)


def _option(request: PlanRequest, budget_bytes: int, bits: float | None) -> Option:
    return Options(request, sendable_bytes(request, budget_bytes)).at(bits)


def _poorest_option(request: PlanRequest) -> Option:
    return _option(request, min(site.budget_bytes for site in request.sites), _bits(request))


def _for_the_usual_site(request: PlanRequest) -> Option | None:
    """More gossip trains a larger core, whose commit costs every site more. So the poorest may allow only less."""
    poorest_bytes = min(site.budget_bytes for site in request.sites)

    def bearable(budget_bytes: int) -> Option | None:
        if not (option := _option(request, budget_bytes, _bits(request))).fits:
            return None
        budget = msgspec.structs.replace(option.plan.budget, usual_bytes=sendable_bytes(request, budget_bytes))
        plan = msgspec.structs.replace(option.plan, budget=budget)
        own_bytes, gossip = own_sendable_bytes(plan, request, poorest_bytes), plan.gossip
        share = budget.share(own_bytes)
        watching_bytes = budget.scaled(own_bytes).observer_bytes - share * budget.observer_bytes
        rounds = share * gossip.rounds - ((1 - share) * option.upkeep_bytes + watching_bytes) / (
            gossip.round_bytes or 1
        )
        if share < LEAST_SHARE or (gossip.rounds and rounds < min(LEAST_ROUNDS, gossip.rounds / 4)):
            return None
        if own_bytes - budget.essential_bytes < LEAST_OBSERVER_BYTES + option.upkeep_bytes:
            return None
        return dataclasses.replace(option, plan=plan) if settles(request.layout, gossip, PACED_SHARE * rounds) else None

    budgets = range(request.usual_budget_bytes, poorest_bytes, -max(1, request.usual_budget_bytes // 100))
    too_high = bisect.bisect_left(budgets, True, key=lambda budget_bytes: bool(bearable(budget_bytes)))
    return next(filter(None, map(bearable, (*budgets[:1], *budgets[too_high:]))), None)


def commit_bits(sites: int) -> float:
    """For each value of a contribution. Rounding errors cancel among many sites, and passes mend what is left."""
    return math.log2(1 + 56 / math.sqrt(sites))


def _bits(request: PlanRequest) -> float | None:
    if request.precision is None:
        return round(commit_bits(len(request.sites)), 1)
    return None if request.precision == "lossless" else request.precision


def _refusal(request: PlanRequest, option: Option, *, aligning: bool = False) -> str:
    problems, poorest_bytes = [], min(site.budget_bytes for site in request.sites)
    if option.spare_bytes < 0 or (aligning and _aligning_bytes(request, poorest_bytes)):
        problems.append(_budget_problem(request, option.plan.merge.bits, aligning))
    least_s = (aligning and _aligning_s(request, option.least_duration_s)) or option.least_duration_s
    if least_s > request.duration_s:
        slowest = min(request.sites, key=lambda site: min(site.up_bytes_s, site.down_bytes_s))
        problems.append(
            f"run.duration: {format_duration(request.duration_s)} is too short to train and then merge over a link of"
            f" {format_bytes(min(slowest.up_bytes_s, slowest.down_bytes_s))}/s."
            f" Make it at least {format_duration(_rounded_up(least_s))}."
        )
    if problems and option.fits:
        problems.append(
            "Or set align = false under [merge] to take the plain average, which can be useless if sites' data differ."
        )
    return " ".join(problems)


def _whole_problem(request: PlanRequest) -> str:
    if len(request.cells) < 2:
        sites = len(request.sites)
        remedy = (
            f"Set cell_size = {sites // 2}" if sites >= 2 * FEWEST_SITES else f"Use {2 * FEWEST_SITES} sites or more"
        )
        return f"whole passes go from cell to cell, and these {sites} sites form only one. {remedy}"
    if _option(_unhurried(request), request.usual_budget_bytes, _bits(request)).plan.align:
        return f"too few whole passes fit the time. Raise {'merge.align_time' if request.align_s else 'run.duration'}"
    return "the budget pays for too few whole passes. Raise run.budget"


def _budget_problem(request: PlanRequest, bits: float | None, aligning: bool) -> str:
    poorest = min(request.sites, key=lambda site: site.budget_bytes)
    least_bytes = bisect.bisect_left(
        range(2**50), True, poorest.budget_bytes, key=lambda budget: _option(request, budget, bits).spare_bytes >= 0
    )
    is_common = all(site.budget_bytes == poorest.budget_bytes for site in request.sites)
    place = "run.budget" if is_common else f"the budget of {poorest.name}"
    merge = "a lossless merge" if bits is None else f"a merge in {bits:g} bits"
    gossip = f" and {format_bytes(request.gossip_bytes)} of gossip" if request.gossip_bytes else " and a useful model"
    needs = "aligning" if least_bytes == poorest.budget_bytes else merge + gossip
    least_bytes = (aligning and _aligning_bytes(request, least_bytes)) or least_bytes
    return (
        f"{place}: {format_bytes(poorest.budget_bytes)} cannot pay for {needs}."
        f" Make it at least {format_bytes(_rounded_up(least_bytes))}"
        f" ({_rounded_up(least_bytes / request.layout.model_bytes):g} models)."
    )


def _must_align(request: PlanRequest) -> bool:
    """Unless the user has divided the bytes or the time by hand. See journal/bug-123-plans-without-aligning.md."""
    return request.align and not (request.gossip_bytes or request.precision) and request.align_s is None


def _aligning_bytes(request: PlanRequest, budget_bytes: int) -> int | None:
    """The larger budget that aligning needs, if it needs one."""
    if _aligns(_unhurried(request), budget_bytes):
        return None
    return _raised(budget_bytes, lambda each: _aligns(_unhurried(request), each))


def _aligning_s(request: PlanRequest, least_s: float) -> int | None:
    """And the longer duration."""
    budget_bytes, start_s = request.usual_budget_bytes, max(least_s, request.duration_s)
    if _aligns(request, budget_bytes) or not _aligns(_unhurried(request), budget_bytes):
        return None
    return _raised(start_s, lambda each: _aligns(dataclasses.replace(request, duration_s=each), budget_bytes))


def _aligns(request: PlanRequest, budget_bytes: float) -> bool:
    option = _option(request, round(budget_bytes), _bits(request))
    return option.fits and bool(option.plan.align)


def _raised(amount: float, is_enough: Callable[[float], bool]) -> int | None:
    """Tried in turn, since more gossip trains a larger core, whose commit can again leave aligning too little."""
    larger = (math.ceil(amount * RAISE**step) for step in range(1, MOST_RAISES))
    return next((each for each in larger if is_enough(each) and is_enough(_rounded_up(each))), None)


def _unhurried(request: PlanRequest) -> PlanRequest:
    return dataclasses.replace(request, duration_s=1000 * request.duration_s, align_s=None)


def _rounded_up(amount: float) -> float:
    """High enough that the figure still fits after being printed with two or three digits."""
    return float(f"{amount * 1.03:.3g}")
