"""The reference runs on one machine. Each verifies its answer, and prints its figures on the last line.

python -m benchmarks.fleet accuracy --sites 96 --seed 1
python -m benchmarks.fleet window --sites 600 --faults kill-in-commit --passes 0
python -m benchmarks.fleet real-size
"""

from collections.abc import Iterator
from dataclasses import replace
from functools import partial
from pathlib import Path

import click

from benchmarks.accuracy import accuracy
from benchmarks.figures import (
    COMMIT,
    budget_option,
    commit_figures,
    conclude,
    out_option,
    passes_option,
    rate_option,
    round_trip_option,
)
from benchmarks.memory import watch_daemons
from benchmarks.rehearsals import (
    FLEET,
    REAL_SIZE_FLEET,
    REAL_SIZE_STEPS,
    faults_of,
    run_folder,
    surveyed_plan,
    with_link,
    with_passes,
    with_steps,
)
from simulator.milestones import milestones
from skerry.cli.options import seed_option, sites_option
from skerry.cli.output import console
from skerry.fleet import units
from skerry.fleet.config import MergeTable, load_fleet
from skerry.fleet.units import Budget
from skerry.lab.rehearsal.forks import Job
from skerry.lab.rehearsal.rehearsal import Options, run_plan, with_budget
from skerry.planning.forecast import forecast
from skerry.verify.record import SUMMARY_FILE, RunRecord
from skerry.verify.summary import merge_window_s


@click.group()
def main() -> None:
    """The reference runs."""


main.add_command(accuracy)


@main.command()
@sites_option
@seed_option
@budget_option
@out_option
@click.option("--faults", "scenario", type=click.Choice(["none", "kill", "kill-in-commit", "slow"]), default="none")
@passes_option
@click.option("--steps", type=int, default=256, show_default=True, help="Of the planned 2,048. Under 8, no gossip.")
@click.option("--precision", help='Such as "4 bits".')
@rate_option
@round_trip_option
@click.option("--cell-size", type=int)
@click.option("--loss", type=units.parse_share, default="0%")
def window(
    sites: int | None,
    seed: int | None,
    budget: Budget,
    out: Path | None,
    scenario: str,
    passes: int | None,
    steps: int,
    precision: str | None,
    rate_bytes_s: float | None,
    round_trip_s: float | None,
    cell_size: int | None,
    loss: float,
) -> None:
    """The merge alone, on links that the kernel shapes to 500 kbit/s.

    kill: 5% of sites die at random moments of the merge. Half go silently and for good, and half restart after 10 s.
    kill-in-commit: the same, with all of the deaths before the average.
    slow: 5% of sites drop to a quarter of their speed at the cutoff; others_window_T leaves them out.
    """
    fleet = with_budget(load_fleet(FLEET, sites, seed), budget)
    merge = {key: value for key, value in {"precision": precision, "cell_size": cell_size}.items() if value}
    fleet = replace(with_link(fleet, rate_bytes_s, round_trip_s), merge=MergeTable.model_validate(merge))
    plan, surveyed = surveyed_plan(fleet)
    plan = with_passes(with_steps(plan, surveyed, steps), passes)
    expected = forecast(plan)
    kill = {"kind": "kill", "sites": "2.5%", "at": "cutoff", "spread": f"{expected.floor_s} s"}
    early = kill | {"spread": f"{expected.commit_floor_s} s"}
    faults = {
        "none": faults_of(),
        "kill": faults_of(kill | {"silent": True}, kill | {"lasts": "10s"}),
        "kill-in-commit": faults_of(early | {"silent": True}, early | {"lasts": "10s"}),
        "slow": faults_of({"kind": "slow", "sites": "5%", "at": "cutoff", "speed": "25%"}),
    }[scenario]
    options = Options(faults, kernel_links=True, loss=loss)
    with run_folder(out) as folder:
        summary = run_plan(fleet, plan, surveyed, folder, options, console(stderr=True))
        run = RunRecord(folder)
        struck = {fault.site for fault in run.faults}
        others_s = merge_window_s(run, [site for site in run.sites if site.name not in struck])
        figures = {
            "round_trip_s": plan.link.round_trip_s,
            "others_window_T": others_s and others_s / summary.T_s,
            **commit_figures(summary),
            "planned_commit_models": sum(expected.bytes_by_purpose[p] for p in COMMIT) / summary.model_bytes,
        }
        conclude(folder, summary, figures, milestones(partial(_first_times_t, run, summary.T_s)))


@main.command()
@seed_option
@out_option
def real_size(seed: int | None, out: Path | None) -> None:
    """The merge of 50M parameters on kernel links of 2 Mbit/s, with one of 8 sites lost silently in its middle half.

    It takes about 40 minutes. The daemons are forks of the launcher, so their peak includes its torch and its model.
    """
    fleet = load_fleet(REAL_SIZE_FLEET, seed=seed)
    plan, surveyed = surveyed_plan(fleet)
    plan, floor_s = with_steps(plan, surveyed, REAL_SIZE_STEPS), forecast(plan).floor_s
    middle_half = {"at": f"cutoff+{floor_s / 4} s", "spread": f"{floor_s / 2} s"}
    faults = faults_of({"kind": "kill", "sites": "12.5%", "silent": True} | middle_half)
    options = Options(faults, kernel_links=True, own_trainer_processes=True)
    with run_folder(out) as folder:
        (folder / SUMMARY_FILE).unlink(missing_ok=True)
        with Job(partial(watch_daemons, folder, until=folder / SUMMARY_FILE)) as watcher:
            summary = run_plan(fleet, plan, surveyed, folder, options, console(stderr=True))
            daemon_bytes = watcher.result()
        conclude(folder, summary, {"daemon_peak_GB": daemon_bytes / 1e9, **commit_figures(summary)})


def _first_times_t(run: RunRecord, model_time_s: float, name: str) -> Iterator[tuple[float, str]]:
    cutoff_unix_s = run.plan.start_unix_s + run.plan.cutoff_s
    for site in run.sites:
        if events := site.named(name):
            yield (events[0]["time"] - cutoff_unix_s) / model_time_s, site.name


if __name__ == "__main__":
    main()
