"""Whether this machine can carry a rehearsal, said before it begins."""

import os
import shutil
from collections.abc import Iterator
from pathlib import Path

from skerry.fleet.config import Fleet
from skerry.fleet.units import format_bytes, format_duration
from skerry.formats.plan import Plan
from skerry.gossip.schedule import DEFAULT_STEPS
from skerry.lab.survey import Survey, survey
from skerry.planning.forecast import forecast
from skerry.planning.planner import make_plan

HEADROOM = 1.3
TIMEOUTS_S = 12.0  # the part of the time after the cutoff that does not shrink when links speed up
LEAST_DURATION_S = 30.0
LONG_REHEARSAL_S = 3600.0
SITE_BYTES, MODELS_IN_MEMORY = 25_000_000, 7  # what one site's process holds, roughly


def fitting_duration_s(fleet: Fleet) -> float:
    """The shortest duration in which this machine comfortably takes all of the fleet's steps."""
    task = survey(fleet)
    return _fitting_duration_s(make_plan(fleet, task.layout, task.initial_digest, task.parent), task)


def outlook(plan: Plan, task: Survey, out: Path) -> Iterator[str]:
    sites, steps, model_bytes = len(plan.sites), plan.training.steps, plan.layout.model_bytes
    budget = format_bytes(min(site.budget_bytes for site in plan.sites))
    yield (
        f"{sites:,} sites train a model of {format_bytes(model_bytes)} for {format_duration(plan.cutoff_s)}, "
        f"on a budget of {budget} each."
    )
    remedy = f'--duration "{format_duration(_fitting_duration_s(plan, task))}"'
    if steps and task.training_s(steps) > plan.cutoff_s:
        yield (
            f"This machine is too small for that: with {task.cores:.1f} cores free, each site will take about "
            f"{int(plan.cutoff_s / task.training_s(1)):,} of its {steps:,} steps. Use {remedy}, or fewer --sites."
        )
    elif plan.duration_s > LONG_REHEARSAL_S:
        yield f"That is in real time. With {remedy}, links speed up to match and the bytes stay the same."
    needs = {
        "memory": (
            SITE_BYTES + MODELS_IN_MEMORY * model_bytes,
            os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE"),
        ),
        "disk": (forecast(plan).disk_bytes, shutil.disk_usage(out).free),
    }
    for what, (site_bytes, available_bytes) in needs.items():
        if sites * site_bytes > available_bytes:
            yield (
                f"The sites may need {format_bytes(sites * site_bytes)} of {what}, and there is "
                f"{format_bytes(available_bytes)}. Use --sites {available_bytes // site_bytes} or fewer."
            )


def _fitting_duration_s(plan: Plan, task: Survey) -> float:
    training_share = min(1.0, (plan.cutoff_s + TIMEOUTS_S) / plan.duration_s)
    needed_s = HEADROOM * task.training_s(plan.training.steps or DEFAULT_STEPS)
    return max(LEAST_DURATION_S, (needed_s + TIMEOUTS_S) / training_share)
