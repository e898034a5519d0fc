"""Whether this machine can carry a rehearsal, said before it begins, and what a plan must allow for that."""

import os
import shutil
from collections.abc import Iterator
from pathlib import Path

from msgspec.structs import replace

from skerry.fleet.config import Fleet
from skerry.fleet.units import format_bytes, format_duration
from skerry.formats.plan import AlignSchedule, Plan
from skerry.lab.rehearsal.survey import Survey, survey
from skerry.planning.align import CALM_SHARE, WHOLE_MERGE_SHARE, work_s
from skerry.planning.forecast import forecast
from skerry.planning.options import MERGE_SHARE
from skerry.planning.request import LEAST_TRAINING_SHARE
from skerry.planning.visits import CODING_S_A_VALUE

HEADROOM = 1.3
TIMEOUTS_S = 12.0  # the part of the time after the cutoff that does not shrink when links speed up
LEAST_DURATION_S = 30.0
LONG_REHEARSAL_S = 3600.0
CHECKPOINT_MODELS, DISK_BYTES_S = 2, 50e6
SITE_BYTES, MODELS_IN_MEMORY = 35_000_000, 14  # what one site's process holds at most, roughly


def fitting_duration_s(fleet: Fleet) -> float:
    """The shortest duration in which this machine comfortably takes all of the fleet's steps."""
    task = survey(fleet)
    return _fitting_duration_s(task.plan(fleet), task)


def allow_for_crowding(plan: Plan, fleet: Fleet, task: Survey) -> Plan:
    """Real sites share no processor and no disk, so work takes longer here. Patience with a peer follows by itself."""
    crowded_s = max(0.0, task.merge_s - forecast(plan).commit_floor_s)
    all_checkpoints_s = task.sites * CHECKPOINT_MODELS * plan.layout.model_bytes / DISK_BYTES_S
    checkpoint_every_s = fleet.training.checkpoint_every_s or max(plan.training.checkpoint_every_s, all_checkpoints_s)
    return replace(
        plan,
        align=plan.align and _crowded_align(plan.align, plan, task),
        training=replace(plan.training, checkpoint_every_s=checkpoint_every_s),
        merge=replace(
            plan.merge,
            store_s=plan.merge.store_s + crowded_s / 4,
            store_deadline_s=plan.merge.store_deadline_s + 4 * crowded_s,
        ),
    )


def _crowded_align(align: AlignSchedule, plan: Plan, task: Survey) -> AlignSchedule:
    """Sites that share processors get the passes that real ones would, however late that makes them.

    Only the cells whose turn it is compute, so a turn is far less crowded than the closing and the seal.
    """
    sums, cells, batch_rows = align.sums, len(plan.cells), plan.training.batch_size
    members = task.sites * sums.width // cells

    def more_s(seconds: float, sites: int) -> float:
        return seconds if sites > task.cores else 0.0

    pass_s, closing_s = (more_s(task.pass_s(batch_rows, sites), sites) for sites in (members, task.sites))
    handover_s, seal_s = (more_s(task.handover_s(sites), sites) for sites in (members, task.sites))
    late_s = sums.turns(cells) * (sums.turn_passes * pass_s + handover_s) + sums.closing_passes * closing_s + 2 * seal_s
    if visits := align.visits:
        visit_s = more_s(task.visit_s(batch_rows, members, visits.rows), members)
        late_s += (visits_s := visits.laps * cells * visit_s)
        visits = replace(
            visits,
            visit_s=visits.visit_s + visit_s,
            gradient_s=visits.gradient_s + visit_s,
            duration_s=visits.duration_s + 2 * HEADROOM * visits_s,
        )
    return replace(
        align,
        visits=visits,
        duration_s=align.duration_s + 2 * HEADROOM * late_s,
        expected_s=align.expected_s + late_s,
        pass_s=align.pass_s + pass_s,
        closing_pass_s=align.closing_pass_s + closing_s,
        handover_s=align.handover_s + max(handover_s, seal_s / 2),
        seal_s=align.seal_s + seal_s,
    )


def capacity_warnings(plan: Plan, task: Survey, out: Path) -> Iterator[str]:
    sites, steps, model_bytes = len(plan.sites), task.least_steps(plan.training), plan.layout.model_bytes
    budget = format_bytes(forecast(plan).budget_bytes)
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
    """Faster links leave a pass's own work as long as it was, so the plan needs room for that, or it drops passes."""
    merge_share, each_s = MERGE_SHARE, work_s(plan.layout)
    if plan.align and plan.align.visits:
        merge_share, each_s = WHOLE_MERGE_SHARE, 2 * (each_s + CODING_S_A_VALUE * plan.layout.size) / CALM_SHARE
    training_share = min(1 - merge_share * bool(plan.align), (plan.cutoff_s + TIMEOUTS_S) / plan.duration_s)
    training_s = HEADROOM * task.training_s(task.least_steps(plan.training))
    passes = plan.align.passes(len(plan.cells)) if plan.align else 0
    aligning_s = HEADROOM * passes * each_s
    return max(
        LEAST_DURATION_S,
        (training_s + TIMEOUTS_S) / max(training_share, LEAST_TRAINING_SHARE),
        aligning_s / merge_share,
    )
