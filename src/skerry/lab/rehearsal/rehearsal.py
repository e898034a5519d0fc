"""A whole fleet on this machine: plan it, provision it, run it, and sum it up."""

import os
from contextlib import ExitStack
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path

from rich.console import Console

from skerry.errors import BadInput
from skerry.fleet.bundle import PLAN_FILE, SITES_DIR, Bundle
from skerry.fleet.config import Fleet, with_budget
from skerry.fleet.roster import Site
from skerry.fleet.units import Budget
from skerry.formats.plan import Plan
from skerry.formats.score import numbers
from skerry.lab.rehearsal.baseline import Baseline, train_baseline
from skerry.lab.rehearsal.capacity_check import allow_for_crowding, capacity_warnings
from skerry.lab.rehearsal.faults import Faults
from skerry.lab.rehearsal.folder import OWN_FILES, own_folder
from skerry.lab.rehearsal.forks import Job, in_fork
from skerry.lab.rehearsal.launcher import LateStart, Launcher, Setup
from skerry.lab.rehearsal.likeness import plan_like_real, real_whole_passes
from skerry.lab.rehearsal.links import KernelLinks, Links
from skerry.lab.rehearsal.loop import Loop
from skerry.lab.rehearsal.progress import Display
from skerry.lab.rehearsal.survey import Survey, score_model, survey
from skerry.ops.provision import write_bundles
from skerry.storage.files import remove
from skerry.tasks.loading import FleetInfo
from skerry.tensors.files import write_state
from skerry.verify import record
from skerry.verify.record import RunRecord, write_json
from skerry.verify.summary import Summary, summarise

LAUNCHES, MORE_TIME = 3, 3


@dataclass(frozen=True)
class Options:
    faults: Faults = field(default_factory=Faults)
    duration_s: float | None = None  # in place of the fleet's, with link rates and all times scaled to match
    # The kernel then counts every header and resent packet, which checks the meter, and can drop packets. It is off
    # since it needs user namespaces and iproute2. Turn it on to judge bytes or loss: journal/rehearsal-launcher.md.
    kernel_links: bool = False
    loss: float = 0.0  # the share of packets that kernel links drop
    # As in `skerry node`, so a trainer can hang or die alone. It is off since each takes 240 MB, where a fork takes a
    # tenth of that. Turn it on for a few sites, to try a task as it will be deployed: journal/rehearsal-launcher.md.
    own_trainer_processes: bool = False
    baseline: bool = False
    budget: Budget | None = None  # in place of every site's
    loop: str | None = None  # a shell command that trains at each site, in place of the task
    tries_muon: bool = True  # in the baseline


def rehearse(fleet: Fleet, out: Path, options: Options, screen: Console) -> Summary:
    speedup = fleet.run.duration_s / (options.duration_s or fleet.run.duration_s)
    task = survey(fleet, own_loop=options.loop is not None)
    real_passes = real_whole_passes(fleet, options.budget, task.plan)
    fleet = sped_up(with_budget(fleet, options.budget) if options.budget else fleet, speedup)
    plan, difference = plan_like_real(fleet, real_passes, task.plan)
    if difference:
        screen.print(difference, markup=False)
    return run_plan(fleet, plan, task, out, replace(options, faults=replace(options.faults, speedup=speedup)), screen)


def run_plan(fleet: Fleet, plan: Plan, task: Survey, out: Path, options: Options, screen: Console) -> Summary:
    """Starts as soon as the sites can be ready, whatever the plan says."""
    plan = allow_for_crowding(plan, fleet, task)
    injections = options.faults.injections(plan)
    everyone = range(task.sites + len(plan.associates or ()))
    setup = Setup(out.absolute(), plan, everyone, injections, options.own_trainer_processes, task.start_gap_s)
    setup = replace(setup, loop=None if options.loop is None else Loop(options.loop))
    with own_folder(out, OWN_FILES, fleet), ExitStack() as jobs:
        for line in capacity_warnings(plan, task, out):
            screen.print(line)
        write_state(out / record.INITIAL_FILE, task.layout, task.initial)
        baseline = jobs.enter_context(_start_baseline(fleet, out, options.tries_muon)) if options.baseline else None
        peak_memory_bytes = _launch(fleet, setup, task.launch_s, options, screen)
        summary = conclude(out, fleet.run.task, peak_memory_bytes)
        if baseline and summary.finished:
            screen.print("Waiting for the baseline.")
            write_json(out / record.BASELINE_FILE, baseline.result())
    return summary


def conclude(out: Path, task_ref: str, peak_memory_bytes: int) -> Summary:
    """Score the final model of a run that has ended, and write its summary."""
    run = RunRecord(out)
    fleet = FleetInfo(len(run.sites), run.plan.seed)
    holder = run.finished[0] if run.finished else run.sites[0]
    real = Bundle.open(holder.folder).settings.target_range
    score, average_score = (
        score_model(task_ref, fleet, path, run.plan.kind, real) if path.is_file() else {}
        for path in (holder.final_path, holder.average_path)
    )
    summary = summarise(run, score, average_score, peak_memory_bytes)
    write_json(out / record.SUMMARY_FILE, summary)
    return summary


def sped_up(fleet: Fleet, speedup: float) -> Fleet:
    """Every time is shorter and every link faster by this factor, so that the run lasts as many T as before."""

    def shorter(table: object, *keys: str) -> dict[str, float]:
        return {key: value / speedup for key in keys if (value := getattr(table, key))}

    def faster(site: Site) -> Site:
        return replace(site, up_bytes_s=site.up_bytes_s * speedup, down_bytes_s=site.down_bytes_s * speedup)

    # A timeout that shrank with the rest would be shorter than this machine's own delays: the planner picks anew.
    timeouts = {"grace_s": None, "linger_s": None} if speedup > 1 else {}
    align_time = (span := fleet.merge.align_time) and replace(span, seconds=span.seconds / speedup)
    return replace(
        fleet,
        run=fleet.run.model_copy(update=shorter(fleet.run, "duration_s")),
        training=fleet.training.model_copy(update=shorter(fleet.training, "checkpoint_every_s")),
        link=fleet.link.model_copy(update=shorter(fleet.link, "round_trip_s")),
        merge=fleet.merge.model_copy(update={"align_time": align_time, **timeouts}),
        sites=tuple(map(faster, fleet.sites)),
        associates=tuple(map(faster, fleet.associates)),
    )


def _launch(fleet: Fleet, setup: Setup, start_in_s: float, options: Options, screen: Console) -> int:
    """A plan fixes its start before any site runs. If that turns out too soon, all we can do is begin again."""
    for _ in range(LAUNCHES - 1):
        try:
            return in_fork(
                partial(_run_sites, fleet, replace(setup, must_be_punctual=True), start_in_s, options, screen)
            )
        except LateStart:
            screen.print("The sites were not ready in time. Starting again, with longer to get ready.")
            remove(setup.folder / SITES_DIR)
            remove(setup.folder / record.FAULTS_FILE)
            start_in_s *= MORE_TIME
    return in_fork(partial(_run_sites, fleet, setup, start_in_s, options, screen))


def _run_sites(fleet: Fleet, setup: Setup, start_in_s: float, options: Options, screen: Console) -> int:
    links = KernelLinks(setup.plan, options.loss) if options.kernel_links else Links(setup.plan)
    addresses = links.addresses()

    def provision() -> Plan:
        plan = write_bundles(fleet, setup.plan, setup.folder, addresses, start_in_s)
        write_json(setup.folder / PLAN_FILE, plan)
        return plan

    return Launcher(setup, links, Display(screen)).run(provision)


def _start_baseline(fleet: Fleet, out: Path, tries_muon: bool) -> Job[Baseline]:
    info = FleetInfo(len(fleet.sites), fleet.run.seed)
    if not numbers(
        score_model(
            fleet.run.task,
            info,
            out / record.INITIAL_FILE,
            fleet.training.loss,
            fleet.training.target_range,
        )
    ):
        raise BadInput(f"{fleet.run.task}: a baseline needs a score. Give the task heldout() rows.")

    def train() -> Baseline:
        if len(os.sched_getaffinity(0)) < 2 * len(fleet.sites):
            os.nice(19)  # the sites have a clock to keep up with
        return train_baseline(fleet, tries_muon=tries_muon)

    return Job(train)
