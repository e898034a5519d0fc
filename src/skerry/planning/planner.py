"""Makes the plan, or refuses and names the budget or duration that would fit."""

import bisect
import dataclasses
import math
import statistics
from collections.abc import Callable
from functools import partial
from itertools import pairwise

import msgspec

from skerry.errors import BadInput
from skerry.fleet.cells import FEWEST_SITES
from skerry.fleet.config import Fleet
from skerry.fleet.overlay import check_one_relay
from skerry.fleet.units import format_bytes, format_duration, list_names
from skerry.formats.layout import Layout
from skerry.formats.plan import LEAST_OBSERVER_BYTES, Plan
from skerry.planning.billing import overlay_bytes, own_sendable_bytes, sendable_bytes, with_billing
from skerry.planning.buffers import check_buffers_fit, settles
from skerry.planning.choice import chosen
from skerry.planning.compute import plan_updates
from skerry.planning.core import with_core_of
from skerry.planning.gossip import PACED_SHARE
from skerry.planning.options import Option, Options
from skerry.planning.request import PlanRequest, request_of
from skerry.planning.serving import as_associate

LEAST_SHARE = 0.05  # of gossip and aligning, that the poorest site must be able to take on
LEAST_ROUNDS = 16  # and of gossip's rounds
LEAST_ROWS = 48  # that hide one of them from a peer: see journal/small-sites.md
RAISE = 1.04  # the steps in which a refusal looks for the budget or the duration that aligning needs
RAISES = 0, 1, 2, 4, 8, 16, 32, 64, 128, 192
MOST_ROUNDS = 2

_View = Callable[[PlanRequest], PlanRequest]


def make_plan(fleet: Fleet, layout: Layout, initial_digest: str, parent: str | None) -> Plan:
    try:
        check_one_relay(fleet.overlay)
        request = request_of(fleet, layout, initial_digest, parent)
        if request.steps == request.align_s == 0:
            raise BadInput("merge.align_time: with training.steps = 0, the passes are all that a run does. Delete it")
        if (metric := request.metric) and not (fleet.training.better or metric.is_direction_certain):
            raise BadInput(
                f'training.metric: the seal chooses the model by "{metric.name}", and that name does not say which way '
                'is better. Under [training], add better = "lower" for an error, or better = "higher" for a score'
            )
        return _aligning_plan(request) if request.align and request.align_s != 0 else plan_for(request)
    except BadInput as error:
        raise BadInput(f"{fleet.path}: {error}") from None


def plan_for(request: PlanRequest) -> Plan:
    """It leaves aligning out if that does not fit."""
    return chosen(request, _plan_as_asked)


def _aligning_plan(request: PlanRequest) -> Plan:
    is_whole = request.turns == "whole"
    if is_whole and len(request.cells) < 2:
        return plan_for(request)  # which refuses
    if (_aligns(request) if is_whole else _poorest_option(request).fits) and (plan := plan_for(request)).align:
        return plan
    raise BadInput(_refusal(request, _enough_to_align(request)))


def _plan_as_asked(request: PlanRequest) -> Plan:
    option = _poorest_option(request)
    if not option.fits:
        raise BadInput(_refusal(request, _enough_to_merge(request)))
    option = _for_the_usual_site(request) or option
    if request.align and request.turns == "whole" and not option.plan.align:
        raise BadInput(f'merge.turns: {_whole_problem(request)}, or set turns = "auto"')
    check_buffers_fit(request.layout, option.plan.gossip)
    plan = msgspec.structs.replace(
        with_billing(option.plan, request), layout=with_core_of(request.layout, option.plan.gossip)
    )
    updates = plan_updates(plan.gossip, plan.cutoff_s) if request.steps is None else None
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
    associates = tuple(as_associate(plan, site) for site in request.associates)
    plan = msgspec.structs.replace(plan, training=training, associates=associates or msgspec.UNSET)
    # Give the plan the types that it has once read from a bundle: 8 and 8.0 would not have the same digest.
    return msgspec.json.decode(msgspec.json.encode(plan), type=Plan)


def _option(request: PlanRequest, budget_bytes: int, bits: float | None) -> Option:
    return Options(request, sendable_bytes(request, budget_bytes)).at(bits)


def _poorest_option(request: PlanRequest) -> Option:
    return _option(request, _least_bytes(request), _bits(request))


def _for_the_usual_site(request: PlanRequest) -> Option | None:
    """More gossip trains a larger core, whose commit costs every site more. So the poorest may allow only less."""
    poorest_bytes = _least_bytes(request)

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
    if budgets and (usual := bearable(budgets[0])):
        return usual
    too_high = bisect.bisect_left(budgets, True, key=lambda budget_bytes: bool(bearable(budget_bytes)))
    return next(filter(None, map(bearable, budgets[too_high:])), None)


def commit_bits(sites: int) -> float:
    """For each value of a contribution. Rounding errors cancel among many sites, and passes mend what is left."""
    return math.log2(1 + 56 / math.sqrt(sites))


def _bits(request: PlanRequest) -> float | None:
    if request.steps == 0:
        return 0.0
    if request.precision is None:
        return round(commit_bits(len(request.sites)), 1)
    return None if request.precision == "lossless" else request.precision


def _refusal(request: PlanRequest, enough: PlanRequest) -> str:
    problems, merges = [], _poorest_option(request).fits
    if _least_bytes(enough) > _least_bytes(request):
        problems.append(_budget_problem(request, _least_bytes(enough)))
    if enough.duration_s > request.duration_s:
        slowest = min(request.sites, key=lambda site: min(site.up_bytes_s, site.down_bytes_s))
        problems.append(
            f"run.duration: {format_duration(request.duration_s)} is too short to train and then merge over a link of"
            f" {format_bytes(min(slowest.up_bytes_s, slowest.down_bytes_s))}/s."
            f" Make it at least {format_duration(_rounded_up(enough.duration_s))}."
        )
    if request.align_s and enough.align_s and enough.align_s > request.align_s:
        problems.append(
            f"merge.align_time: {format_duration(request.align_s)} is too short for aligning."
            f" Make it at least {format_duration(_rounded_up(enough.align_s))}."
        )
    problems = problems or ["run.budget and run.duration leave no room for aligning. Raise both by far."]
    if merges and request.turns == "whole":
        problems.append('Or set turns = "auto" under [merge], whose passes may need less.')
    elif merges and request.steps != 0:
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
    if _aligns(_unhurried(request)):
        return f"too few whole passes fit the time. Raise {'merge.align_time' if request.align_s else 'run.duration'}"
    is_usual_enough = _aligns(_unhurried(_with_at_least(request, request.usual_budget_bytes)))
    place = _budgets_below(request, request.usual_budget_bytes) if is_usual_enough else "run.budget"
    return f"the budget pays for too few whole passes. Raise {place}"


def _budget_problem(request: PlanRequest, least_bytes: int) -> str:
    bits = (option := _poorest_option(request)).plan.merge.bits
    merge = "a lossless merge" if bits is None else f"a merge in {bits:g} bits"
    gossip = f" and {format_bytes(request.gossip_bytes)} of gossip" if request.gossip_bytes else " and a useful model"
    needs = merge + gossip if option.spare_bytes < 0 and bits != 0 else "aligning"
    return (
        f"{_budgets_below(request, least_bytes)}: {format_bytes(_least_bytes(request))} cannot pay for {needs}."
        f" Make it at least {format_bytes(_rounded_up(least_bytes))}"
        f" ({_rounded_up(least_bytes / request.layout.model_bytes):g} models)."
    )


def _budgets_below(request: PlanRequest, least_bytes: int) -> str:
    poor = [site for site in request.sites if site.budget_bytes < least_bytes]
    common_bytes = statistics.mode(sorted((site.budget_bytes for site in request.sites), reverse=True))
    others = list_names([site.name for site in poor if site.budget_bytes != common_bytes])
    return " and ".join(["run.budget"] * (common_bytes < least_bytes) + [f"the budget of {others}"] * bool(others))


def _enough_to_merge(request: PlanRequest) -> PlanRequest:
    def pays(budget_bytes: int) -> bool:
        return _option(request, budget_bytes, _bits(request)).spare_bytes >= 0

    least_bytes, least_s = _least_bytes(request), _poorest_option(request).least_duration_s
    least_bytes = least_bytes if pays(least_bytes) else bisect.bisect_left(range(2**50), True, least_bytes, key=pays)
    return _lasting(_with_at_least(request, least_bytes), max(request.duration_s, least_s))


def _enough_to_align(request: PlanRequest) -> PlanRequest:
    """A larger budget can take longer to merge, and a longer run pays more for its overlay. So this may go round."""

    def works(view: _View, tried: PlanRequest) -> bool:
        least_bytes, least_s = _least_bytes(tried), tried.duration_s
        printed = _with_at_least(request, least_bytes, _rounded_up(least_bytes))
        printed = _lasting(printed, _rounded_up(least_s)) if least_s > request.duration_s else printed
        if tried.align_s and tried.align_s != request.align_s:
            printed = _aligning_for(printed, _rounded_up(tried.align_s))
        return _aligns(view(tried)) and _aligns(view(printed))

    def richer(start: PlanRequest, view: _View) -> PlanRequest:
        least_bytes = _least_bytes(start)
        return _raised(lambda factor: _with_at_least(start, math.ceil(factor * least_bytes)), partial(works, view))

    def longer(start: PlanRequest) -> PlanRequest:
        view = partial(_with_overlay_paid, start)
        return _raised(lambda factor: _lasting(start, factor * start.duration_s), partial(works, view))

    def with_more_align_time(start: PlanRequest, align_s: float) -> PlanRequest:
        return _raised(lambda factor: _aligning_for(start, factor * align_s), partial(works, _endless))

    enough = richer(_enough_to_merge(request), _unhurried)
    enough = with_more_align_time(enough, request.align_s) if request.align_s else enough
    for _ in range(MOST_ROUNDS):
        if works(_as_it_is, enough := richer(longer(enough), _as_it_is)):
            return enough
    return _enough_to_merge(request)


def _raised(by: Callable[[float], PlanRequest], works: Callable[[PlanRequest], bool]) -> PlanRequest:
    """One that was seen to work, or else the first. More is not always better: a larger core costs the commit more."""
    for below, above in pairwise((-1, *RAISES)):
        if works(by(RAISE**above)):
            step = bisect.bisect_left(range(above), True, below + 1, key=lambda each: works(by(RAISE**each)))
            return by(RAISE**step)
    return by(1)


def _aligns(request: PlanRequest) -> bool:
    option = _poorest_option(request)
    return option.fits and bool((_for_the_usual_site(request) or option).plan.align)


def _least_bytes(request: PlanRequest) -> int:
    return min(site.budget_bytes for site in request.sites)


def _with_at_least(request: PlanRequest, least_bytes: int, raised_bytes: float = 0) -> PlanRequest:
    raised = partial(msgspec.structs.replace, budget_bytes=round(raised_bytes) or least_bytes)
    sites = (raised(site) if site.budget_bytes < least_bytes else site for site in request.sites)
    return dataclasses.replace(request, sites=tuple(sites))


def _lasting(request: PlanRequest, duration_s: float) -> PlanRequest:
    return dataclasses.replace(request, duration_s=duration_s)


def _as_it_is(request: PlanRequest) -> PlanRequest:
    return request


def _with_overlay_paid(shorter: PlanRequest, request: PlanRequest) -> PlanRequest:
    """As in the `shorter` run, so that more time costs no bytes."""
    billed_bytes = overlay_bytes(shorter) * (2 if request.billing == "both" else 1)
    sites = (msgspec.structs.replace(site, budget_bytes=site.budget_bytes - billed_bytes) for site in request.sites)
    return dataclasses.replace(request, sites=tuple(sites), relays=0)


def _aligning_for(request: PlanRequest, align_s: float | None) -> PlanRequest:
    return dataclasses.replace(request, align_s=align_s)


def _endless(request: PlanRequest) -> PlanRequest:
    return _lasting(_with_overlay_paid(request, request), 1000 * request.duration_s)


def _unhurried(request: PlanRequest) -> PlanRequest:
    return _aligning_for(_endless(request), None)


def _rounded_up(amount: float) -> float:
    """High enough that the figure still fits after being printed with two or three digits."""
    return float(f"{amount * 1.03:.3g}")
