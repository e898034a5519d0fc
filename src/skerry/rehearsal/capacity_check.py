"""Whether this machine can carry a rehearsal, said before it begins, and what a plan must allow for that."""

import os
import shutil
from collections.abc import Iterator
from pathlib import Path

from msgspec.structs import replace

from skerry.fleet.config import Fleet
from skerry.fleet.units import format_bytes, format_duration
from skerry.formats.plan import AlignSchedule, Plan
from skerry.planning.align_schedule import MOST_TIME_SHARE, SHORT_RUN_SHARE
from skerry.planning.forecast import forecast
from skerry.planning.planner import make_plan
from skerry.rehearsal.survey import Survey, survey

HEADROOM = 1.3
TIMEOUTS_S = 12.0  # the part of the time after the cutoff that does not shrink when links speed up
LEAST_DURATION_S = 30.0
SHORT_REHEARSAL_S = 60.0  # one this short keeps to its deadline, so that its faults strike what they were timed for
LONG_REHEARSAL_S = 3600.0
CHECKPOINT_MODELS, DISK_BYTES_S = 2, 50e6
SITE_BYTES, MODELS_IN_MEMORY = 25_000_000, 8  # what one site's process holds, roughly


def fitting_duration_s(fleet: Fleet) -> float:
    """The shortest duration in which this machine comfortably takes all of the fleet's steps."""
    task = survey(fleet)
    return _fitting_duration_s(make_plan(fleet, task.layout, task.initial_digest, task.parent), task)


def allow_for_crowding(plan: Plan, fleet: Fleet, task: Survey) -> Plan:
    """Real sites share no processor and no disk. Here, a peer that waits for its turn at one must not seem dead."""
    crowded_s = max(0.0, task.merge_s - forecast(plan).commit_floor_s)
    all_checkpoints_s = task.sites * CHECKPOINT_MODELS * plan.layout.model_bytes / DISK_BYTES_S
    checkpoint_every_s = fleet.training.checkpoint_every_s or max(plan.training.checkpoint_every_s, all_checkpoints_s)
    return replace(
        plan,
        align=plan.align and _crowded_align(plan.align, plan, task),
        link=replace(plan.link, patience_s=plan.link.patience_s + crowded_s / 4),
        training=replace(plan.training, checkpoint_every_s=checkpoint_every_s),
        merge=replace(
            plan.merge,
            store_s=plan.merge.store_s + crowded_s / 4,
            grace_s=plan.merge.grace_s + (0 if fleet.merge.grace_s else crowded_s / 2),
            store_deadline_s=plan.merge.store_deadline_s + 4 * crowded_s,
        ),
    )


def _crowded_align(align: AlignSchedule, plan: Plan, task: Survey) -> AlignSchedule:
    """Sites that share processors get the passes that real ones would, even if that nearly doubles a long run."""
    if task.sites <= task.cores:
        return align
    crowded_s = task.pass_s(plan.training.batch_size)
    align = replace(align, preview_s=align.preview_s + 4 * crowded_s, pass_s=align.pass_s + crowded_s)
    wanted_s = min(2 * HEADROOM * align.expected_s, plan.duration_s - SHORT_REHEARSAL_S)
    return replace(align, duration_s=max(align.duration_s, wanted_s))


def capacity_warnings(plan: Plan, task: Survey, out: Path) -> Iterator[str]:
    sites, steps, model_bytes = len(plan.sites), task.least_steps(plan.training), plan.layout.model_bytes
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
    if task.merge_s > 1.5 * forecast(plan).commit_floor_s:
        yield "The merge will be limited by this machine's processor, so its window says nothing about the links."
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
    align_s = plan.align.duration_s if plan.align else 0.0
    training_share = min(1.0, (plan.cutoff_s + align_s + TIMEOUTS_S) / plan.duration_s)
    needed_s = HEADROOM * task.training_s(task.least_steps(plan.training))
    if plan.align:
        aligning_s = HEADROOM * plan.align.sums.passes * task.pass_s(plan.training.batch_size)
        needed_s = max(needed_s / (1 - SHORT_RUN_SHARE), aligning_s / MOST_TIME_SHARE)
    return max(LEAST_DURATION_S, (needed_s + TIMEOUTS_S) / training_share)
