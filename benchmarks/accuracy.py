"""The gap to centralized accuracy, on real node processes."""

import shutil
import sys
from dataclasses import replace
from pathlib import Path

import click

from benchmarks.figures import budget_option, conclude, out_option
from benchmarks.rehearsals import FLEET, faults_of, run_folder, surveyed_plan
from skerry.cli.options import duration_option, seed_option, sites_option
from skerry.cli.output import console
from skerry.fleet.config import load_fleet
from skerry.fleet.units import Budget
from skerry.formats.plan import Plan
from skerry.formats.score import IN_POINTS
from skerry.lab.rehearsal.baseline import Baseline
from skerry.lab.rehearsal.capacity_check import allow_for_crowding, fitting_duration_s
from skerry.lab.rehearsal.faults import Faults
from skerry.lab.rehearsal.rehearsal import Options, run_plan, sped_up, with_budget
from skerry.planning.forecast import forecast
from skerry.verify.record import BASELINE_FILE, read_json
from skerry.verify.summary import Summary

KILLED_SHARE = 0.05
BASELINES = Path(__file__).with_name("baselines")


@click.command()
@sites_option
@seed_option
@budget_option
@duration_option
@out_option
@click.option("--task", default="skerry.tasks.turbine", show_default=True)
@click.option("--steps", type=int, help="In place of the reference fleet's.")
@click.option("--baseline", type=click.Path(exists=True, path_type=Path), help="In place of a stored one.")
@click.option("--align/--no-align", default=True, show_default=True)
@click.option("--kill/--no-kill", default=True, show_default=True)
@click.option("--own-loop", is_flag=True, help="Train with AdamW in a loop of the user's own.")
def accuracy(
    sites: int | None,
    seed: int | None,
    budget: Budget,
    duration_s: float | None,
    out: Path | None,
    task: str,
    steps: int | None,
    baseline: Path | None,
    align: bool,
    kill: bool,
    own_loop: bool,
) -> None:
    """A whole run, squeezed into the time that this machine needs, with 5% of sites killed for good in the merge."""
    fleet = with_budget(load_fleet(FLEET, sites, seed), budget)
    fleet = replace(
        fleet,
        run=fleet.run.model_copy(update={"task": task}),
        training=fleet.training.model_copy(update={"steps": steps or fleet.training.steps}),
        merge=fleet.merge.model_copy(update={"align": align}),
    )
    fleet = sped_up(fleet, fleet.run.duration_s / (duration_s or fitting_duration_s(fleet)))
    plan, surveyed = surveyed_plan(fleet)
    faults = _kills(allow_for_crowding(plan, fleet, surveyed)) if kill else Faults()
    baseline = baseline or stored_baseline(task, len(plan.sites), plan.seed)
    script = Path(__file__).with_name("own_loop.py")
    loop = f"{sys.executable} {script} {task} {{bundle}} {{index}} {{count}} {{seed}} {fleet.training.steps}"
    options = Options(faults, baseline=not baseline, loop=loop if own_loop else None)
    with run_folder(out) as folder:
        summary = run_plan(fleet, plan, surveyed, folder, options, console(stderr=True))
        if baseline:
            shutil.copyfile(baseline, folder / BASELINE_FILE)
        best = read_json(folder / BASELINE_FILE, Baseline)
        conclude(folder, summary, gaps(summary, best))


def stored_baseline(task: str, sites: int, seed: int) -> Path | None:
    path = BASELINES / f"{task.removeprefix('skerry.tasks.')}-{sites}-{seed}.json"
    return path if path.exists() else None


def gaps(summary: Summary, best: Baseline) -> dict[str, float | None]:
    names = [name for name in IN_POINTS if name in summary.score and name in best.score]
    keys = {"accuracy": "gap", "balanced_accuracy": "balanced_gap"}
    gaps = {keys.get(name, f"{name}_gap"): best.score[name] - summary.score[name] for name in names}
    return {name: summary.score[name] for name in names} | gaps


def _kills(plan: Plan) -> Faults:
    """A third of them in each stage of the merge. A small fleet's only one dies while it aligns."""
    sites = len(plan.sites)
    killed, commit_s = max(1, round(KILLED_SHARE * sites)), forecast(plan).commit_floor_s
    stages = [(killed, "cutoff", commit_s)]
    if align := plan.align:
        third = killed // 3
        stages = [
            (third, "cutoff", commit_s),
            (killed - 2 * third, "averaged", align.expected_s),
            (third, "sealing", 0),
        ]
    return faults_of(
        *(
            {"kind": "kill", "sites": f"{100 * count / sites}%", "at": at, "spread": f"{spread_s} s"}
            for count, at, spread_s in stages
            if count
        )
    )
