"""What a run came to, beside its plan."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise
from statistics import fmean, median

from simulator.fleet import Fleet
from simulator.plans import HOUR_S, planned_passes
from simulator.visit_checks import sealed_states
from skerry.budget.meter import Purpose
from skerry.formats.visits import VisitPlan
from skerry.planning.forecast import forecast

STAGES = "offered", "calling", "followed", "updated", "sent", "gathered", "stepped"


def summary(fleet: Fleet) -> Iterator[str]:
    plan, sites = fleet.plan, len(fleet.plan.sites)
    if plan.align and fleet.finals:
        manifest, finished_s = fleet.finals[0].manifest, [event.time_s for event in fleet.events("finished")] or [0]
        passes = sum(correction.passes for correction in manifest.corrections)
        yield f"{passes} of {planned_passes(plan)} passes; cut short: {manifest.cut_short}"
        yield (
            f"{sum(bool(each.final) for each in fleet.machines)} sites have finished, the first at"
            f" {finished_s[0] / HOUR_S:.2f} h and the last at {finished_s[-1] / HOUR_S:.2f} h"
            f" (cutoff {plan.cutoff_s / HOUR_S:.2f} h, deadline {plan.duration_s / HOUR_S:.2f} h)"
        )
    if plan.align and plan.align.visits:
        yield from _visits(fleet, plan.align.visits)
    sent: Counter[Purpose] = sum(fleet.network.sent_bytes, Counter())
    planned_bytes = forecast(plan).bytes_by_purpose
    for purpose, amount in sorted(sent.items()):
        name, most = purpose.name.lower(), max(each[purpose] for each in fleet.network.sent_bytes)
        yield (
            f"{name:>9}: {amount / sites / 1e6:.2f} MB a site, at most {most / 1e6:.2f}"
            f" (forecast {planned_bytes.get(name, 0) / 1e6:.2f})"
        )


def _visits(fleet: Fleet, plan: VisitPlan) -> Iterator[str]:
    began_s = sorted({event.fields["number"]: event.time_s for event in reversed(fleet.events("visit"))}.values())
    if gaps_s := [later - earlier for earlier, later in pairwise(began_s)]:
        yield (
            f"{len(gaps_s)} visits in {sum(gaps_s):.0f} s of {plan.duration_s:.0f}: median {median(gaps_s):.1f} s,"
            f" mean {sum(gaps_s) / len(gaps_s):.1f}, longest {max(gaps_s):.0f} (planned {plan.visit_s:.1f})"
        )
    yield "seconds from the roster, for the first, the median and the last site: " + "; ".join(_stages(fleet))
    yield ", ".join(f"{len(fleet.events(f'visit_{name}'))} {name}" for name in ("skipped", "revived", "state_lost"))
    newest = {state.part: state for state in sorted(fleet.annals.states, key=lambda state: state.steps)}
    if states := sealed_states(fleet, fleet.finals[0].manifest) if fleet.finals else [*newest.values()]:
        steps, gradients = [state.steps for state in states], sum(state.gradients for state in states)
        mean_steps = fmean(steps, [fleet.annals.sizes[state.part] for state in states])
        yield (
            f"{len(states)} parts took {min(steps)} to {max(steps)} steps, the mean weight"
            f" {mean_steps:.1f}; {gradients / max(1, sum(steps)):.1f} members a step, of"
            f" {len(fleet.plan.sites) / len(fleet.plan.cells):.1f}; {sum(state.restarts for state in states)} restarts"
        )
        yield (
            f"{sum(state.stale for state in states) / max(1, gradients):.1%} of gradients were taken at a stale view,"
            f" {sum(state.behind for state in states) / max(1, gradients):.2f} steps behind in the mean of all and"
            f" at most {max(state.most_behind for state in states)}"
        )


def _stages(fleet: Fleet) -> Iterator[str]:
    """Medians over the visits."""
    began_s = {event.fields["number"]: event.time_s for event in reversed(fleet.events("visit"))}
    for stage in STAGES:
        times_s = defaultdict[int, list[float]](list)
        for event in fleet.events(f"visit_{stage}"):
            if (number := event.fields["number"]) in began_s:
                times_s[number].append(event.time_s - began_s[number])
        if times_s:
            columns = zip(*((min(each), median(each), max(each)) for each in times_s.values()), strict=True)
            yield stage + "".join(f" {median(column):.0f}" for column in columns)
